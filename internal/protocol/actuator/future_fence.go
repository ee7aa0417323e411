package actuator

import "marrowbasin.example/quorumcast/internal/protocol/decision"

// lowerFutureFences does for the fences of a what fence.Tracker.LowerFutureFence does for the device's.
// It reports whether one has changed.
func (s *Set) lowerFutureFences(a *actuator) (isLowered bool) {
	lowerFence := func(fenceTime *int64) {
		if s.lowerFutureDate(fenceTime) {
			isLowered = true
			s.markDefinition(a)
		}
	}
	lowerFence(&a.FenceTime)
	for index := range a.PastViews {
		lowerFence(&a.PastViews[index].EndedAt)
	}
	return isLowered
}

// lowerFutureMembership does the same for the dates of the device's changes of groups.
func (s *Set) lowerFutureMembership() {
	if !s.lowerFutureDate(&s.membership.ChangedAt) { // No other date is later.
		return
	}
	for target, joinedAt := range s.membership.JoinedAt {
		s.lowerFutureDate(&joinedAt)
		s.membership.JoinedAt[target] = joinedAt
	}
	s.journal.changedKeys.add(journalKey{kind: keyMembership})
}

// lowerFutureDate replaces a date of a fast clock by the present, and reports whether it has.
func (s *Set) lowerFutureDate(date *int64) bool {
	if s.evidence.MinLoweredDate == 0 || !s.isTimeSettled() {
		return false
	}
	present := max(s.evidence.MinLoweredDate, s.evidence.Time.Latest, s.evidence.Time.PassedThrough+1)
	if *date == decision.Undated || *date <= present+decision.MaxFenceLead.Milliseconds() {
		return false
	}
	*date = present
	return true
}
