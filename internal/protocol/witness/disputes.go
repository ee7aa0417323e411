package witness

import (
	"bytes"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// While a dispute lasts, the witnesses are asked again after a delay that grows by disputeDelayFactor from minDisputeDelay.
	minDisputeDelay    = 15 * time.Second
	disputeDelayFactor = 4
	// minRankingReviewInterval lets the orders of a catch-up share one scan of the index.
	minRankingReviewInterval = 250 * time.Millisecond
)

// Dispute names a postdated order that is current at this device, and a superseded one that may be its correction.
// With IsReversed, the possible correction is current, although the device's own clock makes it a predecessor.
type Dispute struct {
	Postdated, Superseded record.OrderID
	IsReversed            bool
}

// invalidateRanking schedules reviewRanking, unless no order is known to be postdated.
func (s *Service) invalidateRanking(now time.Duration) {
	p := &s.postdated
	hasStatements := slices.ContainsFunc(s.contacts.list, func(w *contact) bool { return len(w.corrections) > 0 || len(w.discounts) > 0 })
	if len(s.config.OrderSet.Index().GetDiscounts()) > 0 || hasStatements || p.hasDiscountedOrders || len(p.disputes) > 0 {
		p.reviewAt = min(p.reviewAt, now+minRankingReviewInterval)
		s.wakeAt(p.reviewAt)
	}
}

// advanceDisputes starts a round for each new dispute, and repeats it while any remains.
func (s *Service) advanceDisputes(now time.Duration) {
	p := &s.postdated
	if now >= p.reviewAt {
		s.reviewRanking(now)
	}
	if now >= p.disputeRoundAt {
		if !s.IsDoubting(now) {
			s.forceDoubtRound(now)
		}
		p.disputeRoundAt, p.disputeDelay = now+wire.AddJitter(s.config.Random, p.disputeDelay), min(disputeDelayFactor*p.disputeDelay, disputedClockInterval)
	}
	s.wakeAt(min(p.reviewAt, p.disputeRoundAt))
}

func (s *Service) reviewRanking(now time.Duration) {
	p, disputes := &s.postdated, s.listDisputes(now)
	isNew := func(dispute Dispute) bool { return !slices.Contains(p.disputes, dispute) }
	if len(disputes) == 0 {
		p.disputeRoundAt = wire.Never
	} else if slices.ContainsFunc(disputes, isNew) {
		p.disputeRoundAt, p.disputeDelay = max(now, s.clock.doubtedAt+minEscalationDelay), minDisputeDelay
	}
	p.disputes, p.correctedOrders, p.reviewAt = disputes, s.listCorrectedOrders(), wire.Never
	p.hasDiscountedOrders = len(s.listDiscountedOrders(s.config.OrderSet.Index().GetDiscounts())) > 0
}

// listUnstatedOrders returns the orders that are still ahead, if a witness may have had no room to state their discounts.
func (s *Service) listUnstatedOrders(now time.Duration) (entries []*orderset.Entry) {
	if !slices.ContainsFunc(s.contacts.list, func(w *contact) bool { return len(w.discounts) >= maxStatedDiscountCount }) {
		return nil
	}
	for entry := range s.config.OrderSet.Index().Descending(orderset.Range{From: orderset.Key{IssuedAt: s.clock.readMedian(now)}, To: orderset.MaxKey}) {
		if s.isStillAhead(now, entry) {
			entries = append(entries, new(*entry))
		}
	}
	return entries
}

func (s *Service) listDisputes(now time.Duration) (disputes []Dispute) {
	index, stated, targets := s.config.OrderSet.Index(), s.listStatedCorrections(), s.config.Certificate.ListTargets()
	if s.contacts.usesNeighbors() { // Anyone can become a neighbor.
		stated = nil
	}
	discounts := index.GetDiscounts()
	findLatest := func(setpoints []*orderset.Entry, isSelected func(*orderset.Entry) bool) (latest *orderset.Entry) {
		for _, entry := range setpoints {
			if entry.Targets.Matches(targets) && isSelected(entry) && (latest == nil || discounts.IsLater(entry, latest)) {
				latest = entry
			}
		}
		return latest
	}
	isUnstated, candidates := map[record.OrderID]bool{}, s.listUnstatedOrders(now)
	for _, entry := range candidates {
		isUnstated[entry.ID] = true
	}
	for _, setpoints := range listSetpoints(index, append(candidates, s.listDiscountedOrders(discounts.Merge(stated))...)...) {
		current := findLatest(setpoints, func(*orderset.Entry) bool { return true })
		other := findLatest(setpoints, func(entry *orderset.Entry) bool {
			return discounts[entry.ID] == 0 && stated[entry.ID] == 0 && !isUnstated[entry.ID]
		})
		if other != nil && other == current {
			previous := findLatest(setpoints, func(entry *orderset.Entry) bool { return entry != current })
			if previous != nil && orderset.Discounts(nil).IsLater(previous, current) && s.isDiscountContradicted(now, previous) {
				disputes = append(disputes, Dispute{Postdated: previous.ID, Superseded: current.ID, IsReversed: true})
			}
		}
		if other == nil || other == current || other.Generation < current.Generation {
			continue
		}
		isStatedAsCorrected := stated[current.ID] > 0 && stated.GetEffectiveTime(current) < other.IssuedAt
		if isStatedAsCorrected || (discounts[current.ID] > 0 || isUnstated[current.ID]) && s.mayBeCorrection(other, current) {
			disputes = append(disputes, Dispute{Postdated: current.ID, Superseded: other.ID})
		}
	}
	slices.SortFunc(disputes, func(a, b Dispute) int { return bytes.Compare(a.Postdated[:], b.Postdated[:]) })
	return disputes
}

// isDiscountContradicted reports whether the device's own clock had reached the issue time of a discounted entry at its arrival.
// That is no contradiction for an order that may have been caught up after its issue time.
func (s *Service) isDiscountContradicted(now time.Duration, entry *orderset.Entry) bool {
	ownArrivalTime := entry.ArrivedAt
	if entry.IsAcceptedSinceStart {
		ownArrivalTime = s.readWallClock(now) - (now - s.getArrivalTime(entry)).Milliseconds()
	}
	return entry.IssuedAt <= ownArrivalTime+record.MaxClockSkew.Milliseconds() && (hasArrivedLive(entry) || s.clock.readMedian(now) < entry.IssuedAt-record.MaxClockSkew.Milliseconds())
}

// mayBeCorrection reports whether nothing shows that other preceded postdated, which supersedes it.
func (s *Service) mayBeCorrection(other, postdated *orderset.Entry) bool {
	hasArrivedLater := s.getArrivalTime(other) > s.getArrivalTime(postdated)
	switch {
	case s.config.OrderSet.Index().GetDiscounts().GetEffectiveTime(postdated) <= other.IssuedAt: // Only the signed sequence ranks them.
		return true
	case hasArrivedLive(other) && hasArrivedLater:
		return true
	case hasArrivedLive(postdated) && !hasArrivedLater:
		return false
	}
	arrivedAt := max(s.getArrivalTime(other), s.getArrivalTime(postdated))
	informed := slices.DeleteFunc(s.contacts.listDistinct(), func(w *contact) bool {
		return w.corrections == nil || w.correctionsAt < arrivedAt || len(w.corrections) >= maxStatedCorrectionCount
	})
	return len(informed) < min(requiredStatementCount, s.contacts.count())
}
