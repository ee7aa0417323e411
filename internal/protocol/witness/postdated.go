package witness

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxIssueLead is orderset.MaxIssueLead in milliseconds.
	maxIssueLead = int64(orderset.MaxIssueLead / time.Millisecond)
	// minPlausibleTime is 2020-01-01 in Unix milliseconds. An earlier clock was never set, so it calls no order postdated.
	minPlausibleTime = 1_577_836_800_000
	// certainClockCount clocks are not expected to be wrong alike, whereas two are after a power cut at their site.
	certainClockCount = 3
	// minDoubtInterval limits the rounds that issue times start, and thereby the share of time in which orders wait for them.
	minDoubtInterval = time.Minute
	// catchUpDuration is the period within which the sequence of arrival says nothing about that of publication.
	catchUpDuration = 2 * time.Minute
)

var (
	// ErrPostdated means that most of the clocks, and at least two, put an order's issue time over
	// orderset.MaxIssueLead in the future.
	ErrPostdated = errors.New("order is issued in the future")
	// ErrClocksAwaited means that the witnesses' clocks have yet to assess an order's issue time.
	ErrClocksAwaited = errors.New("the witnesses' clocks have not answered yet")
)

// postdatedOrders is what a peer knows about orders whose issue times are ahead of the clocks.
type postdatedOrders struct {
	isSaveDue bool
	// provisionalLeads holds, for each provisional discount, the milliseconds from the order's arrival to its issue time.
	provisionalLeads orderset.Discounts
	// doubtedSubjects holds the subject hashes of the headers that wait for the clocks.
	doubtedSubjects map[uint64]bool
	// highestDoubted is the highest issue time that has started a round, so a replayed header starts none.
	highestDoubted int64
}

// countLaggingClocks returns the number of clocks that put issuedAt over maxIssueLead after the monotonic time at,
// or 0 unless they are a majority.
func (s *Service) countLaggingClocks(now, at time.Duration, issuedAt int64) int {
	count, isDecisive := s.countClocks(now, at, func(wallTime int64) bool { return isLagging(wallTime, issuedAt, maxIssueLead) })
	if !isDecisive {
		return 0
	}
	return count
}

func isLagging(wallTime, issuedAt, tolerance int64) bool {
	return wallTime >= minPlausibleTime && issuedAt > wallTime+tolerance
}

// isIssueTimeDoubtful reports whether a known clock is behind issuedAt by more than signers accept, and is not outvoted.
func (s *Service) isIssueTimeDoubtful(now time.Duration, issuedAt int64) bool {
	tolerance := record.MaxClockSkew.Milliseconds()
	laggingCount, _ := s.countClocks(now, now, func(wallTime int64) bool { return isLagging(wallTime, issuedAt, tolerance) })
	_, isOutvoted := s.countClocks(now, now, func(wallTime int64) bool { return issuedAt <= wallTime+tolerance })
	return laggingCount > 0 && !isOutvoted
}

// LimitIssueTime returns issuedAt, or the median of the known clocks if it is over orderset.MaxIssueLead ahead of them all.
func (s *Service) LimitIssueTime(now time.Duration, issuedAt int64) int64 {
	if count, _ := s.countClocks(now, now, func(wallTime int64) bool { return isLagging(wallTime, issuedAt, maxIssueLead) }); count > len(s.clock.samples) {
		return s.clock.readMedian(now)
	}
	return issuedAt
}

// CheckIssueTime returns ErrClocksAwaited, or an error that wraps ErrPostdated, if an order must not enter the network here.
func (s *Service) CheckIssueTime(now time.Duration, issuedAt int64) error {
	if s.CheckWallClock(now); s.IsDoubting(now) && issuedAt < s.config.OrderSet.WindowStart() {
		return ErrClocksAwaited // They may move the window back.
	} else if !s.isIssueTimeDoubtful(now, issuedAt) || s.config.IsWallClockTrusted && issuedAt <= s.readWallClock(now)+maxIssueLead {
		return nil
	}
	if s.startDoubtRound(now); s.IsDoubting(now) {
		return ErrClocksAwaited
	}
	count := s.countLaggingClocks(now, now, issuedAt)
	if count == 0 {
		return nil
	}
	formatTime := func(milliseconds int64) string { return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339) }
	return fmt.Errorf("%w: issued_at %s is over %v ahead of %d of the %d clocks of this peer and its witnesses (%s); "+
		"correct the clock of the machine that drafted it, then create and sign a new order; "+
		"if those clocks are wrong instead, correct them, or set clock.trusted at this peer",
		ErrPostdated, formatTime(issuedAt), orderset.MaxIssueLead, count, len(s.clock.samples)+1, formatTime(s.clock.readMedian(now)))
}

// HandleIssueTime asks further witnesses if a verified header is ahead of a known clock, since one of the two is wrong.
func (s *Service) HandleIssueTime(now time.Duration, header *record.Header) {
	p, c := &s.postdated, &s.clock
	if s.isIssueTimeDoubtful(now, header.IssuedAt) {
		if header.IssuedAt > p.highestDoubted {
			p.highestDoubted = header.IssuedAt
			s.startDoubtRound(now)
		}
	} else if len(c.samples) > 0 || s.config.WallClock == nil || s.readWallClock(now) >= minPlausibleTime {
		return
	}
	if now < max(c.doubtUntil, c.holdUntil) {
		if p.doubtedSubjects == nil {
			p.doubtedSubjects = map[uint64]bool{}
		}
		p.doubtedSubjects[orderset.HashSubject(header.Subject)] = true
	}
}

// IsWriteHeld reports whether order must not reach the log yet, because it or another order of its subject may be postdated.
func (s *Service) IsWriteHeld(order *record.VerifiedOrder) bool {
	return len(s.postdated.doubtedSubjects) > 0 && s.postdated.doubtedSubjects[orderset.HashSubject(order.Header().Subject)]
}

// IsDoubting reports whether the clocks may be about to discount an issue time.
func (s *Service) IsDoubting(now time.Duration) bool { return now < s.clock.doubtUntil }

// DiscountNewOrder assesses an order that is being accepted, unless the end of a doubt will.
func (s *Service) DiscountNewOrder(now time.Duration, entry *orderset.Entry) {
	s.CheckWallClock(now)
	s.reviseProvisionalDiscounts(now, entry)
	if s.IsDoubting(now) || s.config.OrderSet.Index().GetDiscounts()[entry.ID] > 0 {
		return
	}
	if discount := s.ComputeDiscount(now, entry); discount > 0 {
		s.classifyDiscount(now, entry)
		s.recordDiscounts(now, orderset.Discounts{entry.ID: discount})
	}
}

// getArrivalTime returns the latest monotonic time at which entry can have arrived.
func (s *Service) getArrivalTime(entry *orderset.Entry) time.Duration {
	if entry.IsAcceptedSinceStart {
		return time.Duration(entry.ArrivedAt) * time.Millisecond
	}
	return s.startedAt
}

// wasAheadAtDelivery reports whether the device's clock called an order of an earlier run postdated when it was delivered.
func wasAheadAtDelivery(entry *orderset.Entry) bool {
	return !entry.IsAcceptedSinceStart && entry.IssuedAt > entry.ArrivedAt+maxIssueLead
}

// ComputeDiscount returns the discount of entry, or 0, by the known clocks. A postdated order ranks above those of its subject that
// arrived before it, and below those that were issued after its arrival.
func (s *Service) ComputeDiscount(now time.Duration, entry *orderset.Entry) int64 {
	return s.computeDiscountAfter(now, entry, nil)
}

// computeDiscountAfter is ComputeDiscount after changes that the index does not have yet.
func (s *Service) computeDiscountAfter(now time.Duration, entry *orderset.Entry, changes orderset.Discounts) int64 {
	arrivedAt := s.getArrivalTime(entry)
	clockCount := s.countLaggingClocks(now, arrivedAt, entry.IssuedAt)
	if clockCount == 0 || clockCount < certainClockCount && !entry.IsAcceptedSinceStart && !wasAheadAtDelivery(entry) {
		return 0
	}
	if s.readWallClock(now) < minPlausibleTime { // A device without a clock has only its witnesses.
		clockCount++
	}
	arrivalTime := s.clock.readMedian(arrivedAt)
	isCertain := wasAheadAtDelivery(entry) || entry.IsAcceptedSinceStart && clockCount >= certainClockCount ||
		entry.IssuedAt > arrivalTime+orderset.Retention.Milliseconds()
	isInSequence := !entry.IsAcceptedSinceStart || entry.Origin != orderset.OriginCatchUp
	var effectiveTime int64
	switch {
	case entry.IsAcceptedSinceStart && isInSequence && (isCertain || s.config.IsReconciled(now)):
		effectiveTime = arrivalTime - maxIssueLead
	case !isCertain: // This keeps the sequence of all orders if the clocks are slow instead.
		effectiveTime = arrivalTime + maxIssueLead
	case !isInSequence:
		effectiveTime = min(s.findStatedEffectiveTime(entry), arrivalTime)
	}
	limit := entry.IssuedAt - 1
	for other := range s.config.OrderSet.Index().Descending(orderset.Range{To: orderset.MaxKey}) {
		if other.SubjectHash != entry.SubjectHash || other.ID == entry.ID {
			continue
		}
		discount, isChanged := changes[other.ID]
		if !isChanged {
			discount = s.config.OrderSet.Index().GetDiscounts()[other.ID]
		}
		// Postdated orders keep their signed sequence among themselves.
		switch {
		case other.IssuedAt > entry.IssuedAt && discount > 0:
			limit = min(limit, other.IssuedAt-discount)
		case other.IssuedAt <= entry.IssuedAt && (discount > 0 || hasArrivedBefore(other, entry, isInSequence)):
			effectiveTime = max(effectiveTime, other.IssuedAt-discount)
		case other.IssuedAt > arrivalTime && !s.isIssueTimeDoubtful(now, other.IssuedAt):
			limit = min(limit, other.IssuedAt-1) // A correction has arrived before the clocks' answers.
		}
	}
	return entry.IssuedAt - min(effectiveTime, limit)
}

func hasArrivedBefore(first, second *orderset.Entry, isInSequence bool) bool {
	if first.IsAcceptedSinceStart != second.IsAcceptedSinceStart {
		return second.IsAcceptedSinceStart
	}
	return first.ArrivedAt < second.ArrivedAt && isInSequence || first.ArrivedAt < second.ArrivedAt-catchUpDuration.Milliseconds()
}

// reviewDiscounts applies new samples to the held orders. It withdraws a discount only if the clocks that caused it
// were wrong, and not because the signed time has come.
func (s *Service) reviewDiscounts(now time.Duration) {
	orders, changes := s.config.OrderSet, orderset.Discounts{}
	for id := range orders.Index().GetDiscounts() {
		entry, isHeld := orders.Index().Find(id)
		_, isRefuted := s.countClocks(now, s.getArrivalTime(&entry), func(wallTime int64) bool { return entry.IssuedAt <= wallTime+maxIssueLead })
		if isHeld && isRefuted && !wasAheadAtDelivery(&entry) {
			changes[id] = 0
		}
	}
	var candidates []orderset.Entry
	from := orderset.Key{IssuedAt: s.clock.readMedian(s.startedAt) + maxIssueLead}
	for entry := range orders.Index().Descending(orderset.Range{From: from, To: orderset.MaxKey}) {
		if orders.Index().GetDiscounts()[entry.ID] == 0 {
			candidates = append(candidates, *entry)
		}
	}
	for _, entry := range slices.Backward(candidates) { // Each depends on those with lower issue times.
		if discount := s.computeDiscountAfter(now, &entry, changes); discount > 0 {
			s.classifyDiscount(now, &entry)
			changes[entry.ID] = discount
		}
	}
	if len(changes) > 0 {
		s.recordDiscounts(now, changes)
		s.config.OnWindowChanged(now)
	}
}

func (s *Service) recordDiscounts(now time.Duration, changes orderset.Discounts) {
	s.config.OrderSet.SetDiscounts(s.config.OrderSet.Index().GetDiscounts().Merge(changes))
	s.postdated.isSaveDue = true
	for id, discount := range changes {
		if discount > 0 {
			s.config.Logger.Warn("order is issued in the future, so its issue time is discounted", "order_id", id.String())
		} else {
			delete(s.postdated.provisionalLeads, id)
		}
	}
	s.config.OnEligibilityChanged()
	s.wakeAt(now)
}

func (s *Service) saveDiscounts() {
	if p := &s.postdated; p.isSaveDue {
		p.isSaveDue = false
		s.config.SaveState(orderset.DiscountsStateName, s.encodeDiscounts())
	}
}

// startDoubtRound asks the witnesses until certainClockCount clocks agree, unless it has lately.
func (s *Service) startDoubtRound(now time.Duration) {
	if c := &s.clock; now >= c.doubtedAt+minDoubtInterval {
		s.startClockRound(now)
		c.doubtedAt, c.doubtUntil = now, s.computeClockDeadline(now)
	}
}
