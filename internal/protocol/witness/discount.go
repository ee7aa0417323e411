package witness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// Discounts keep two invariants:
//
//  1. An effective time is never before a time at which this peer, or two witnesses, held the order. With correct clocks,
//     it is thus an upper bound of the real issue time.
//  2. The orders of a subject keep their signed sequence, except where isCorrection proves the reverse. Slow clocks
//     thus lower effective times without reordering them.

// DiscountNewOrder assesses an order that is being accepted, and ranks the discounted orders of its subject against it.
func (s *Service) DiscountNewOrder(now time.Duration, entry *orderset.Entry) {
	s.CheckWallClock(now)
	s.invalidateRanking(now)
	if _, isCorrected := s.findCorrectedTime(now, entry); !isCorrected && s.IsDoubting(now) { // Its end calls reviewDiscounts.
		s.recordDiscounts(now, s.computeSequenceChanges(now, entry, s.config.OrderSet.Index().GetDiscounts()[entry.ID]))
	} else {
		s.recordDiscounts(now, s.ComputeDiscountChanges(now, entry))
	}
}

// ComputeDiscountChanges returns the discounts that the acceptance of entry changes, by the known clocks.
func (s *Service) ComputeDiscountChanges(now time.Duration, entry *orderset.Entry) orderset.Discounts {
	index := s.config.OrderSet.Index()
	discount := index.GetDiscounts()[entry.ID]
	effectiveTime, isCorrected := s.findCorrectedTime(now, entry)
	if !isCorrected {
		bound, isPostdated := s.findIssueTimeBound(now, entry)
		if !isPostdated || discount > 0 {
			return s.computeSequenceChanges(now, entry, discount)
		}
		effectiveTime = s.computeEffectiveTime(now, entry, bound, listSetpoints(index, entry)[entry.SubjectHash], index.GetDiscounts())
	}
	discount = entry.IssuedAt - effectiveTime
	changes := orderset.Discounts{}
	if maps.Copy(changes, s.computeSequenceChanges(now, entry, discount)); discount > 0 {
		changes[entry.ID] = discount
	}
	return changes
}

// getArrivalTime returns the latest monotonic time at which entry can have arrived.
func (s *Service) getArrivalTime(entry *orderset.Entry) time.Duration {
	if entry.IsAcceptedSinceStart {
		return time.Duration(entry.ArrivedAt) * time.Millisecond
	}
	return s.startedAt
}

// findIssueTimeBound returns the earliest Unix time, in milliseconds, at which a postdated entry is known to have existed.
func (s *Service) findIssueTimeBound(now time.Duration, entry *orderset.Entry) (bound int64, isPostdated bool) {
	arrivedAt := s.getArrivalTime(entry)
	if stated, isStated := s.findStatedTime(entry, func(w *contact) orderset.Discounts { return w.discounts }); isStated && s.isStillAhead(now, entry) {
		return min(stated, s.clock.readMedian(arrivedAt)), true
	}
	clockCount := s.countLaggingClocks(now, arrivedAt, entry.IssuedAt)
	wasCurrentAtDelivery := !entry.IsAcceptedSinceStart && entry.IssuedAt <= entry.ArrivedAt+maxIssueLead
	if clockCount == 0 || clockCount < certainClockCount && wasCurrentAtDelivery {
		return 0, false
	}
	return s.clock.readMedian(arrivedAt), true
}

// isIssueTimeReached reports whether most of the clocks accept entry's issue time at the monotonic time at.
func (s *Service) isIssueTimeReached(now, at time.Duration, entry *orderset.Entry) bool {
	_, isReached := s.countClocks(now, at, func(wallTime int64) bool { return entry.IssuedAt <= wallTime+record.MaxClockSkew.Milliseconds() })
	return isReached
}

// isStillAhead reports whether entry's issue time is in the future by the device's clock, which must not be outvoted.
// The median replaces a clock that was never set, and an untrusted one that certainClockCount lagging clocks outvote.
func (s *Service) isStillAhead(now time.Duration, entry *orderset.Entry) bool {
	wallTime, tolerance := s.readWallClock(now), record.MaxClockSkew.Milliseconds()
	laggingCount, isDecisive := s.countClocks(now, now, func(clockTime int64) bool { return isLagging(clockTime, entry.IssuedAt, tolerance) })
	if wallTime < minPlausibleTime || isDecisive && laggingCount >= certainClockCount && !s.config.IsWallClockTrusted {
		wallTime = s.clock.readMedian(now)
	}
	return isLagging(wallTime, entry.IssuedAt, tolerance) && !s.isIssueTimeReached(now, now, entry)
}

// isCorrection reports whether other was issued between effectiveTime, that of postdated, and its own arrival. Once the signed
// time of postdated has come, nothing proves that: effectiveTime may stem from slow clocks that have since been corrected.
// The witnesses' statements then decide.
func (s *Service) isCorrection(now time.Duration, other, postdated *orderset.Entry, effectiveTime int64) bool {
	if correctedTime, isCorrected := s.findCorrectedTime(now, postdated); isCorrected && other.IssuedAt > correctedTime {
		return true
	}
	arrivalTime := s.clock.readMedian(s.getArrivalTime(other))
	latestIssueTime := arrivalTime
	if other.IsAcceptedSinceStart && other.Origin != orderset.OriginCatchUp { // A catch-up brings predecessors last.
		latestIssueTime += record.MaxClockSkew.Milliseconds()
	}
	return effectiveTime < min(other.IssuedAt, arrivalTime) && other.IssuedAt <= latestIssueTime && s.isStillAhead(now, postdated)
}

// computeEffectiveTime raises bound to the effective times of entry's signed predecessors among setpoints, up to the first correction.
func (s *Service) computeEffectiveTime(now time.Duration, entry *orderset.Entry, bound int64, setpoints []*orderset.Entry, discounts orderset.Discounts) int64 {
	for _, other := range listPredecessorsAbove(entry, bound, setpoints, discounts) {
		if discounts[other.ID] == 0 && s.isCorrection(now, other, entry, bound) {
			break
		}
		bound = discounts.GetEffectiveTime(other)
	}
	return bound
}

// computeSequenceChanges returns the changes that raise the discounted orders that entry, with entryDiscount, would outrank
// against their signed times. It omits an order if entry or an order below entry is its correction.
func (s *Service) computeSequenceChanges(now time.Duration, entry *orderset.Entry, entryDiscount int64) orderset.Discounts {
	index := s.config.OrderSet.Index()
	discounts := index.GetDiscounts()
	if len(discounts) == 0 || entry.OneShot {
		return nil
	}
	entryTime, changes := entry.IssuedAt-entryDiscount, orderset.Discounts{}
	for later := range index.Descending(orderset.Range{From: orderset.Key{IssuedAt: entry.IssuedAt}, To: orderset.MaxKey}) {
		laterTime := discounts.GetEffectiveTime(later)
		if laterTime >= entryTime || !orderset.Discounts(nil).IsLater(later, entry) || entryDiscount == 0 && s.isCorrection(now, entry, later, laterTime) {
			continue
		}
		corrections := listPredecessorsAbove(later, laterTime, listSetpoints(index, entry)[entry.SubjectHash], discounts)
		if len(corrections) == 0 || discounts.GetEffectiveTime(corrections[0]) >= entryTime {
			changes[later.ID] = later.IssuedAt - entryTime
		}
	}
	return changes
}

// listSetpoints returns the held orders of the subjects of entries, except one-shot commands, by subject hash.
func listSetpoints(index *orderset.Index, entries ...*orderset.Entry) map[uint64][]*orderset.Entry {
	setpoints := map[uint64][]*orderset.Entry{}
	for _, entry := range entries {
		setpoints[entry.SubjectHash] = nil
	}
	if len(entries) == 0 {
		return setpoints
	}
	for entry := range index.Descending(orderset.Range{To: orderset.MaxKey}) {
		if listed, isSelected := setpoints[entry.SubjectHash]; isSelected && !entry.OneShot {
			setpoints[entry.SubjectHash] = append(listed, new(*entry))
		}
	}
	return setpoints
}

// listPredecessorsAbove returns the setpoints that precede entry as signed, and whose effective times exceed minTime, lowest first.
func listPredecessorsAbove(entry *orderset.Entry, minTime int64, setpoints []*orderset.Entry, discounts orderset.Discounts) (predecessors []*orderset.Entry) {
	for _, other := range setpoints {
		if orderset.Discounts(nil).IsLater(entry, other) && discounts.GetEffectiveTime(other) > minTime {
			predecessors = append(predecessors, other)
		}
	}
	slices.SortFunc(predecessors, func(a, b *orderset.Entry) int {
		return cmp.Compare(discounts.GetEffectiveTime(a), discounts.GetEffectiveTime(b))
	})
	return predecessors
}

// reviewDiscounts applies new samples to the held orders.
func (s *Service) reviewDiscounts(now time.Duration) {
	s.invalidateRanking(now)
	s.applyStatedCorrections(now)
	if s.withdrawRefutedDiscounts(now)+s.discountHeldOrders(now) > 0 {
		s.config.OnWindowChanged(now)
	}
}

// isDiscountRefuted is false for the orders of earlier runs, whose arrival the present clocks cannot date.
func (s *Service) isDiscountRefuted(now time.Duration, entry *orderset.Entry) bool {
	return entry.IsAcceptedSinceStart && s.isIssueTimeReached(now, s.getArrivalTime(entry), entry)
}

func (s *Service) withdrawRefutedDiscounts(now time.Duration) (changeCount int) {
	index, changes := s.config.OrderSet.Index(), orderset.Discounts{}
	var refuted []orderset.Entry
	for id := range index.GetDiscounts() {
		if entry, isHeld := index.Find(id); isHeld && s.isDiscountRefuted(now, &entry) {
			changes[id], refuted = 0, append(refuted, entry)
		}
	}
	slices.SortFunc(refuted, func(a, b orderset.Entry) int { return cmp.Compare(a.IssuedAt, b.IssuedAt) })
	s.recordDiscounts(now, changes)
	for _, entry := range refuted {
		s.recordDiscounts(now, s.computeSequenceChanges(now, &entry, 0))
	}
	return len(changes)
}

// discountHeldOrders only lowers effective times.
func (s *Service) discountHeldOrders(now time.Duration) (changeCount int) {
	index := s.config.OrderSet.Index()
	var candidates []*orderset.Entry
	var bounds []int64
	for entry := range index.Descending(orderset.Range{From: orderset.Key{IssuedAt: s.clock.readMedian(s.startedAt)}, To: orderset.MaxKey}) {
		if bound, isPostdated := s.findIssueTimeBound(now, entry); isPostdated {
			candidates, bounds = append(candidates, new(*entry)), append(bounds, bound)
		}
	}
	if len(candidates) == 0 {
		return 0
	}
	setpoints, discounts, changes := listSetpoints(index, candidates...), index.GetDiscounts().Merge(nil), orderset.Discounts{}
	for candidateIndex, entry := range slices.Backward(candidates) { // Each depends on those with lower issue times.
		discount := entry.IssuedAt - s.computeEffectiveTime(now, entry, bounds[candidateIndex], setpoints[entry.SubjectHash], discounts)
		if discount > discounts[entry.ID] {
			discounts[entry.ID], changes[entry.ID] = discount, discount
		}
	}
	s.recordDiscounts(now, changes)
	return len(changes)
}

func (s *Service) recordDiscounts(now time.Duration, changes orderset.Discounts) {
	if len(changes) == 0 {
		return
	}
	previous := s.config.OrderSet.Index().GetDiscounts()
	s.config.OrderSet.SetDiscounts(previous.Merge(changes))
	s.postdated.isSaveDue = true
	s.invalidateRanking(now)
	for id := range changes {
		if previous[id] == 0 {
			s.config.Logger.Warn("order is issued in the future, so its issue time is discounted", "order_id", id.String())
		}
	}
	s.config.OnEligibilityChanged()
	s.wakeAt(now)
}

func (s *Service) saveDiscounts() {
	if p := &s.postdated; p.isSaveDue {
		p.isSaveDue = false
		s.config.SaveState(orderset.DiscountsStateName, s.config.OrderSet.Index().GetDiscounts().Encode())
	}
}
