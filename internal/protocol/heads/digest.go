package heads

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// A witness invites comparisons whose lists take up to listingUplinkShare of its uplink, with a burst of listingBurstTime.
	listingUplinkShare = 0.1
	listingBurstTime   = 10 * time.Second
	// recentTime exceeds the width of any known time, so an order that may follow a fence has a recent rank.
	recentTime = time.Minute
	// maxCachedListCount limits Comparer.universalLists.
	maxCachedListCount = 4
)

// Digest describes the heads of one station in a scope without Scope.IsFleet. Equal digests spare it a comparison and its link.
type Digest struct {
	Scope
	Fingerprint uint64
}

// Append appends the encoding of d.
func (d *Digest) Append(encoded []byte) []byte {
	encoded = binary.AppendUvarint(append(encoded, wire.EncodeFlags(d.IsBeforeOnly)), uint64(d.Before))
	return binary.BigEndian.AppendUint64(encoded, d.Fingerprint)
}

// ReadDigest is the inverse of Digest.Append.
func ReadDigest(reader *wire.Reader) (d Digest) {
	reader.Flags(&d.IsBeforeOnly)
	d.Before, d.Fingerprint = readTime(reader, record.MaxVersion), reader.Uint64()
	return d
}

// Verdict is a witness's answer to a Digest. A receiver treats a value that it does not know like VerdictDifferent.
type Verdict uint8

// The values of Verdict.
const (
	VerdictNone Verdict = iota // The witness serves no heads now.
	VerdictEqual
	VerdictDifferent
	// VerdictDeferred means that they differ, and that the witness has invited as many comparisons as it can serve.
	VerdictDeferred
)

// universalList holds the heads without a target, which are most of every station's list, by descending rank.
type universalList struct {
	headList
	key     universalKey
	summary orderset.Summary
}

// universalKey is the same for two fence times between which no order was issued, as those of a mass recovery are.
type universalKey struct {
	before, all                          orderset.Summary
	chain                                record.Hash
	amendments                           uint64
	isBeforeOnly, hasUnsealed, isForSelf bool
}

// listStationHeads returns the heads of a device with targets, in two parts: this peer's own, or else those that it serves.
func (c *Comparer) listStationHeads(now time.Duration, targets []string, scope Scope, isForSelf bool) (*universalList, []Head) {
	isIncluded, index := scope.isServed, c.config.OrderSet.Index()
	key := universalKey{
		before: index.Summarize(orderset.Range{To: orderset.Key{IssuedAt: scope.Before}}), chain: c.config.Chain.Chain().HeadHash(),
		amendments: c.config.Chain.GetAmendmentDigest(), isBeforeOnly: scope.IsBeforeOnly, hasUnsealed: scope.includesUnsealed(),
		isForSelf: isForSelf,
	}
	if !scope.IsBeforeOnly {
		key.all = index.Summarize(orderset.Range{To: orderset.MaxKey})
	}
	if isForSelf {
		isIncluded = c.isOwned
	}
	c.expireLists(now)
	cachedIndex := slices.IndexFunc(c.universalLists, func(list *universalList) bool { return list.key == key })
	if cachedIndex < 0 {
		list := &universalList{headList: c.listHeads(now, orderset.Scope{}, scope, isIncluded), key: key}
		list.summary = summarizeHeads(list.heads, orderset.AnyTime)
		c.universalLists = slices.Insert(c.universalLists[:min(len(c.universalLists), maxCachedListCount-1)], 0, list)
		cachedIndex, c.examinedCount = 0, c.examinedCount+len(list.heads)
		c.wakeAt(list.expiresAt)
	}
	targeted := c.listHeads(now, orderset.Scope{Targets: targets, OmitsUniversal: true}, scope, isIncluded).heads
	c.examinedCount += len(targeted)
	return c.universalLists[cachedIndex], targeted
}

func (c *Comparer) expireLists(now time.Duration) {
	c.universalLists = slices.DeleteFunc(c.universalLists, func(list *universalList) bool { return now >= list.expiresAt })
}

func (u *universalList) mergeHeads(targeted []Head) []Head {
	if len(targeted) == 0 {
		return u.heads
	}
	merged, universal := make([]Head, 0, len(targeted)+len(u.heads)), u.heads
	for _, head := range targeted {
		lower := selectBelow(universal, head.Rank)
		merged, universal = append(append(merged, universal[:len(universal)-len(lower)]...), head), lower
	}
	return append(merged, universal...)
}

func (u *universalList) computeFingerprint(salt uint32, targeted []Head) uint64 {
	summary := u.summary
	for index := range targeted {
		summary.Add(&targeted[index].Rank.ID)
	}
	return hashSummary(salt, &summary)
}

// BuildDigest describes this peer's heads.
func (c *Comparer) BuildDigest(now time.Duration, scope Scope, salt uint32) Digest {
	universal, targeted := c.listStationHeads(now, c.config.Targets, scope, true)
	c.isDigestStale = false
	return Digest{scope, universal.computeFingerprint(salt, targeted)}
}

// GetRecentRank returns a rank below those of the orders that are issued after a fence at the time before.
func (c *Comparer) GetRecentRank(before int64) record.Rank {
	return record.Rank{Generation: c.config.Chain.Chain().Generation(), Version: max(before-recentTime.Milliseconds(), 0)}
}

// computeRecentFingerprint covers the heads from GetRecentRank up.
func (c *Comparer) computeRecentFingerprint(universal *universalList, targeted []Head, scope Scope, salt uint32) uint64 {
	bound := c.GetRecentRank(scope.Before)
	selectRecent := func(heads []Head) []Head { return heads[:len(heads)-len(selectBelow(heads, bound))] }
	return computeFingerprint(salt, slices.Concat(selectRecent(universal.heads), selectRecent(targeted)))
}

// HasRecentHeads reports whether this peer has those heads of a witness that has deferred a digest with scope and salt.
func (c *Comparer) HasRecentHeads(now time.Duration, scope Scope, salt uint32, recentFingerprint uint64) bool {
	universal, targeted := c.listStationHeads(now, c.config.Targets, scope, true)
	return scope.Before != 0 && !scope.IsBeforeOnly &&
		c.computeRecentFingerprint(universal, targeted, scope, salt) == recentFingerprint
}

// IsDeferring reports whether this witness has invited as many comparisons as it can serve.
func (c *Comparer) IsDeferring(now time.Duration) bool {
	return c.server.invitationBudget.Available(now) < 0
}

// CompareDigest answers the digest of a station. It lists headCount heads. recentFingerprint goes with VerdictDeferred.
// A slow station is never deferred, since it needs the ranks of a list to run its setpoints during a long catch-up.
func (c *Comparer) CompareDigest(
	now time.Duration, station *record.Certificate, digest Digest, salt uint32,
) (verdict Verdict, recentFingerprint uint64, headCount int) {
	if c.examinedCount = 0; !c.config.CanServe() {
		return VerdictNone, 0, 0
	}
	universal, targeted := c.listStationHeads(now, station.ListTargets(), digest.Scope, false)
	if universal.computeFingerprint(salt, targeted) == digest.Fingerprint {
		return VerdictEqual, 0, c.examinedCount
	}
	rate, budget := listingUplinkShare*float64(c.config.Endpoint.GetAccessEstimate().Uplink), &c.server.invitationBudget
	budget.SetLimits(now, wire.NewBudget(rate, rate*listingBurstTime.Seconds()))
	if c.IsDeferring(now) && !link.ConvertClass(station.Link).IsSlow() {
		if !digest.IsBeforeOnly && digest.Before != 0 {
			recentFingerprint = c.computeRecentFingerprint(universal, targeted, digest.Scope, salt)
		}
		return VerdictDeferred, recentFingerprint, c.examinedCount
	}
	budget.Charge(now, min(float64(minBurstBytes+headSize*(len(universal.heads)+len(targeted))), budget.Available(now)+rate))
	return VerdictDifferent, 0, c.examinedCount
}

// HandleEqualDigest takes VerdictEqual for a digest that was built under the chain with the given head.
func (c *Comparer) HandleEqualDigest(now time.Duration, scope Scope, chainHash record.Hash) {
	c.markCompared(chainHash)
	c.repairedAt, c.isRequested = now, c.isRequested && c.isDigestStale
	c.config.OnRepaired(scope)
}
