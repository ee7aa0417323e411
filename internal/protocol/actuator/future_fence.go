package actuator

import "marrowbasin.example/quorumcast/internal/protocol/decision"

// lowerFutureFences does for the fences of a what fence.Tracker.LowerFutureFence does for the device's.
// It reports whether one has changed.
func (s *Set) lowerFutureFences(a *actuator) (isLowered bool) {
	if s.evidence.MinLoweredDate == 0 || !s.isTimeSettled() {
		return false
	}
	date := max(s.evidence.MinLoweredDate, s.evidence.Time.Latest, s.evidence.Time.PassedThrough+1)
	lowerFence := func(fenceTime *int64) {
		if *fenceTime != decision.Undated && *fenceTime > date+decision.MaxFenceLead.Milliseconds() {
			*fenceTime, isLowered = date, true
			s.markDefinition(a)
		}
	}
	lowerFence(&a.FenceTime)
	for index := range a.PastViews {
		lowerFence(&a.PastViews[index].EndedAt)
	}
	return isLowered
}
