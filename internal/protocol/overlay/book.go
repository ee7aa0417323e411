package overlay

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// poolLimits limits the address book's entries in each stratum. The hub pool of a hub is twice as large.
// The public pool must hold a relay on this peer's side of any partition, so it is the largest.
var poolLimits = stratumCounts{20, 56, 16, 16}

const (
	// gossipQuota limits the untested entries of one pool that come from one ordinary peer.
	gossipQuota = 4
	// sourceLocal marks entries that this peer has seen itself without choosing them: they share one quota.
	sourceLocal = record.MaxSerial + 1
	// unknownSerial is the serial number of a configured address before its first handshake.
	unknownSerial = record.MaxSerial + 1
	// maxFailureCount failures end the preference for a former neighbor.
	maxFailureCount = 250
)

// candidate is an entry of the address book, or a configured address.
type candidate struct {
	descriptor
	linkKey      *[32]byte // of a configured address, after its first handshake
	failedAt     time.Duration
	heardAt      time.Duration // last answer of any kind; 0 if there was none
	rank         uint32        // private keyed hash of the serial number; lower is preferred
	source       uint32        // serial number of the peer that supplied the entry
	population   uint32        // for a bootstrap peer: the recent size of its registry
	failureCount uint8         // consecutive failures and refusals
	isTrusted    bool          // sampled from the registry of a bootstrap peer
	isFormer     bool          // was a chosen neighbor until an outage or a restart
	isContested  bool          // a clone of this peer has taken its link
	// retakenCount counts the links that were taken back from a clone, whose last report came at cloneReportedAt.
	retakenCount    uint8
	cloneReportedAt time.Duration
	isOnTrial       bool          // its attempt opens a link on trial
	inUse           bool          // has an attempt or a link that this peer dialed
	isOwn           bool          // a configured address whose latest handshake reached this peer itself
	pollAt          time.Duration // earliest time of the next poll
	falseHintCount  uint8
}

// setIdentity records the device that has answered at a configured address.
func (c *candidate) setIdentity(certificate *record.Certificate) {
	c.serial, c.linkKey = certificate.Serial, &certificate.LinkKey
}

func (c *candidate) hasIdentity(certificate *record.Certificate) bool {
	return c.serial == certificate.Serial && c.linkKey != nil && *c.linkKey == certificate.LinkKey
}

func (c *candidate) recordFailure(now time.Duration) {
	c.failedAt, c.failureCount = now, min(c.failureCount+1, maxFailureCount)
}

// getRetryTime returns the end of c's exponential backoff.
func (c *candidate) getRetryTime(maxDelay time.Duration) time.Duration {
	if c.failureCount == 0 {
		return 0
	}
	return c.failedAt + min(time.Second/2<<min(c.failureCount-1, 16), maxDelay)
}

// getRetryOrder orders candidates whose backoff has ended; lower goes first. It favors those that were heard
// recently, since after a radio fade they are alive, and is bounded so that the others do not starve.
func (c *candidate) getRetryOrder() time.Duration {
	if c.heardAt == 0 {
		return c.failedAt + urgentRetryDelay
	}
	return c.failedAt + min((c.failedAt-c.heardAt)/4, urgentRetryDelay)
}

// addressBook is a bounded sample of the fleet. No ordinary peer can displace an entry that has not failed,
// nor more than a third of the public relays that bootstrap peers have sampled.
type addressBook struct {
	candidates []*candidate
	limits     stratumCounts
	rankKey    [16]byte
}

func (b *addressBook) computeRank(serial uint32) uint32 {
	var input [len(b.rankKey) + 4]byte
	copy(input[:], b.rankKey[:])
	binary.BigEndian.PutUint32(input[len(b.rankKey):], serial)
	digest := sha256.Sum256(input[:])
	return binary.BigEndian.Uint32(digest[:])
}

func (b *addressBook) findCandidate(serial uint32) *candidate {
	for _, c := range b.candidates {
		if c.serial == serial {
			return c
		}
	}
	return nil
}

func (b *addressBook) removeCandidate(c *candidate) {
	b.candidates = slices.DeleteFunc(b.candidates, func(other *candidate) bool { return other == c })
}

// addDescriptor offers d to the book. quota limits the entries of d's pool that come from source.
// It returns the new or updated entry, or nil if the book is unchanged.
func (b *addressBook) addDescriptor(d descriptor, source uint32, isTrusted bool, quota int) *candidate {
	if known := b.findCandidate(d.serial); known != nil {
		return b.updateCandidate(known, d, source, isTrusted)
	}
	entry := candidate{descriptor: d, rank: b.computeRank(d.serial), source: source, isTrusted: isTrusted}
	var size, sourceCount, formerCount, gossipCount int
	for _, c := range b.candidates {
		if c.stratum == d.stratum {
			size++
			sourceCount += int(encodeBool(c.source == source))
			formerCount += int(encodeBool(c.isFormer))
			gossipCount += int(encodeBool(!c.isTrusted))
		}
	}
	if size < b.limits[d.stratum] && sourceCount < quota {
		b.candidates = append(b.candidates, new(entry))
		return b.candidates[len(b.candidates)-1]
	}
	// In an outage every honest entry fails, and attackers supply the gossip.
	keepsTrusted := !isTrusted && d.stratum <= stratumPublic && gossipCount >= size/3
	var victim *candidate
	for _, c := range b.candidates {
		if c.stratum != d.stratum || c.inUse || sourceCount >= quota && c.source != source ||
			c.isFormer && formerCount <= size/4 || c.isTrusted && keepsTrusted {
			continue
		}
		if (c.failureCount > 0 || isTrusted) && isWorse(c, &entry) && (victim == nil || isWorse(c, victim)) {
			victim = c
		}
	}
	if victim != nil {
		*victim = entry
	}
	return victim
}

// updateCandidate takes a new route to a known identity from a trusted source, or if the known route has failed.
// The failure count of an untrusted update stays, so repeating an advertisement gains nothing.
func (b *addressBook) updateCandidate(known *candidate, d descriptor, source uint32, isTrusted bool) *candidate {
	if isTrusted && !known.isTrusted {
		known.source, known.isTrusted = source, true
	}
	isSame := known.address == d.address && slices.Equal(known.rendezvous, d.rendezvous)
	if known.inUse || !isTrusted && (isSame || known.failureCount < 2 || known.isFormer) {
		return nil
	}
	if isTrusted && !isSame {
		known.failureCount = 0
	}
	known.address, known.rendezvous = d.address, d.rendezvous
	if known.stratum != d.stratum && isTrusted && (d.stratum != stratumPublic || known.stratum != stratumHub) {
		b.moveCandidate(known, d.stratum)
	}
	return known
}

// moveCandidate moves c to the pool of s, and reports whether that had room.
func (b *addressBook) moveCandidate(c *candidate, s stratum) bool {
	if b.countPool(s) >= b.limits[s] {
		return false
	}
	if c.stratum = s; s == stratumHub || s == stratumPublic {
		c.rendezvous = nil
	}
	return true
}

func (b *addressBook) countPool(s stratum) (count int) {
	for _, c := range b.candidates {
		count += int(encodeBool(c.stratum == s))
	}
	return count
}

// isWorse orders entries for eviction and selection: by failures, then by trust, then by rank.
func isWorse(a, b *candidate) bool {
	switch {
	case a.failureCount != b.failureCount:
		return a.failureCount > b.failureCount
	case a.isTrusted != b.isTrusted:
		return b.isTrusted
	}
	return a.rank > b.rank
}
