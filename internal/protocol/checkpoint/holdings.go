package checkpoint

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxArrivalCount limits holdings.arrivals.
	maxArrivalCount = 48
	// maxSurplusCandidateCount limits the orders among which those are sought that a witness did not have yet.
	// A search tries at most 924 subsets, so a 32-bit checksum matches by chance once in 4 million searches.
	maxSurplusCandidateCount = 12
	// evaluationDelay lets the orders of a catch-up share one comparison.
	evaluationDelay = 250 * time.Millisecond
)

// holdings remembers the orders whose headers a peer has verified last, oldest first.
type holdings struct{ arrivals []arrival }

type arrival struct {
	key      orderset.Key
	checksum uint32
	// acceptedAt is valid if isAccepted: the peer holds the body too.
	acceptedAt time.Duration
	isAccepted bool
	// isNew means that it was accepted, and not as part of a backlog.
	isNew bool
}

func convertSummary(summary orderset.Summary) Digest {
	return Digest{summary.Count, summary.Checksum()}
}

func (c *Checkpoint) getRange() orderset.Range {
	return orderset.Range{
		From: orderset.Key{IssuedAt: orderset.ComputeWindowStart(c.NewestIssuedAt)}, To: orderset.Key{IssuedAt: c.NewestIssuedAt + 1},
	}
}

func (s *Service) describeHead() (generation, headPrefix uint32) {
	head := s.config.Chain.Chain().HeadHash()
	return s.config.Chain.Chain().Generation(), binary.BigEndian.Uint32(head[:])
}

// HandleVerified takes a verified header into account.
func (s *Service) HandleVerified(now time.Duration, order *record.VerifiedOrder) {
	s.recordArrival(now, order)
}

func (s *Service) handleAccepted(now time.Duration, write orderset.Write) {
	a := s.recordArrival(now, write.Order)
	a.isAccepted, a.acceptedAt = true, now
	// A new order comes by catch-up too, if the neighbors have withheld it. Few peers would fetch a head from before the window.
	a.isNew = write.Origin != orderset.OriginCatchUp || a.key.IssuedAt >= s.config.OrderSet.WindowStart() &&
		s.GetStatus(now).IsCurrent && s.config.Transfer.CountListed() < MaxPrefixCount
	if a.isNew {
		s.escapeState.probationOrderCount = max(s.escapeState.probationOrderCount-1, 0)
		s.sendNotices(now, *a)
		s.expectNotices(now, a.key.Prefix)
	}
	s.creditOffers(now, a.key.Prefix)
	s.wakeAt(now + evaluationDelay)
}

func (s *Service) recordArrival(now time.Duration, order *record.VerifiedOrder) *arrival {
	for _, w := range s.streams {
		if len(w.pending) > 0 && w.pending[0].deficit > MaxPrefixCount {
			s.wakeAt(now + evaluationDelay)
		} else if len(w.pending) > 0 {
			s.wakeAt(now)
		}
	}
	h, id := &s.holdings, order.ID()
	key := orderset.Key{IssuedAt: order.Header().IssuedAt, Prefix: id.Prefix()}
	if index := slices.IndexFunc(h.arrivals, func(a arrival) bool { return a.key == key }); index >= 0 {
		return &h.arrivals[index]
	}
	if len(h.arrivals) == maxArrivalCount {
		h.arrivals = slices.Delete(h.arrivals, 0, 1)
	}
	var summary orderset.Summary
	summary.Add(&id)
	h.arrivals = append(h.arrivals, arrival{key: key, checksum: summary.Checksum()})
	return &h.arrivals[len(h.arrivals)-1]
}

func (s *Service) hasAcceptedSince(since time.Duration) bool {
	return slices.ContainsFunc(s.holdings.arrivals, func(a arrival) bool { return a.isAccepted && a.acceptedAt > since })
}

// listRecentPrefixes returns the latest new orders that were accepted after since.
func (s *Service) listRecentPrefixes(since time.Duration) (prefixes []uint64) {
	for _, a := range slices.Backward(s.holdings.arrivals) {
		isInWindow := a.key.IssuedAt >= s.config.OrderSet.WindowStart() // A peer refuses an older head of another target.
		if a.isNew && a.acceptedAt > since && isInWindow && !s.isPruned(a.key.Prefix) && len(prefixes) < MaxPrefixCount {
			prefixes = append(prefixes, a.key.Prefix)
		}
	}
	return prefixes
}

// isPruned reports whether a checkpoint must not name an order, since no peer that lacks it could satisfy that checkpoint.
func (s *Service) isPruned(prefix uint64) bool {
	id, _ := s.config.OrderSet.FindByPrefix(prefix)
	entry, _ := s.config.OrderSet.Index().Find(id)
	return entry.Pruned
}

// listMissingPrefixes returns the orders that c names, and that this peer has neither verified nor refused.
func (s *Service) listMissingPrefixes(c *Checkpoint) (missing []uint64) {
	for _, prefix := range c.Prefixes {
		if !s.config.Transfer.HasHeader(prefix) && !s.config.Transfer.IsRefused(prefix) {
			missing = append(missing, prefix)
		}
	}
	return missing
}

// computeSurplus returns the digest of this peer's verified headers in the range of c, minus that of c.
func (s *Service) computeSurplus(c *Checkpoint) Digest {
	summary := s.config.OrderSet.HeldIndex().Summarize(c.getRange())
	for listing := range s.config.Transfer.Listings(c.getRange()) {
		if s.config.Transfer.HasHeader(listing.ID.Prefix()) {
			summary.Add(&listing.ID)
		}
	}
	return convertSummary(summary).subtract(c.Digest)
}

// countDeficit returns 0 if this peer has the chain and every header that c covers, apart from residual.
// Otherwise it returns an estimate of the number of records that it lacks.
func (s *Service) countDeficit(c *Checkpoint, residual Digest) (deficit int, isExact bool) {
	surplus := s.computeSurplus(c)
	deficit = len(s.listMissingPrefixes(c))
	if generation, headPrefix := s.describeHead(); generation < c.Generation ||
		generation == c.Generation && headPrefix != c.HeadPrefix {
		deficit++
	}
	if deficit == 0 && s.isExplainedSurplus(c, surplus, residual) {
		return 0, surplus == Digest{}
	}
	return max(deficit, residual.Count-surplus.Count, 1), false
}

// isExplainedSurplus reports whether surplus is recent, with or without residual.
func (s *Service) isExplainedSurplus(c *Checkpoint, surplus, residual Digest) bool {
	return s.isRecentSurplus(c, surplus) || s.isRecentSurplus(c, surplus.subtract(residual))
}

// isRecentSurplus reports whether surplus consists of orders that have lately arrived here, and that c does not name.
func (s *Service) isRecentSurplus(c *Checkpoint, surplus Digest) bool {
	if surplus.Count <= 0 {
		return surplus == Digest{}
	}
	var checksums []uint32
	var latest Digest
	// A header whose body never comes stays for longer than any arrival.
	if convertSummary(s.config.OrderSet.HeldIndex().Summarize(c.getRange())) == c.Digest {
		return true
	}
	for _, a := range slices.Backward(s.holdings.arrivals) {
		if c.getRange().Contains(a.key) && !slices.Contains(c.Prefixes, a.key.Prefix) && s.config.Transfer.HasHeader(a.key.Prefix) {
			checksums = append(checksums, a.checksum)
			if latest = (Digest{latest.Count + 1, latest.Checksum + a.checksum}); latest == surplus {
				return true
			}
		}
	}
	return hasSubset(checksums[:min(len(checksums), maxSurplusCandidateCount)], surplus)
}

// hasSubset reports whether some target.Count of checksums add up to target.Checksum.
func hasSubset(checksums []uint32, target Digest) bool {
	if target.Count == 0 || target.Count > len(checksums) {
		return target == Digest{}
	}
	return hasSubset(checksums[1:], target.subtract(Digest{1, checksums[0]})) || hasSubset(checksums[1:], target)
}
