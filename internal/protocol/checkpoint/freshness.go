package checkpoint

import "time"

// ComputeMinIssueTime returns the earliest issue time of a proof that counts after a start at startedAt, for a wait that has
// ended at contactAt. The answer to a start is from the current slot, and an outage lasts longer than MaxCurrentAge.
func ComputeMinIssueTime(startedAt, contactAt time.Duration) time.Duration {
	return max(startedAt-SlotDuration, contactAt-MaxCurrentAge)
}

// LacksProof reports whether this peer has witnesses, and has satisfied no proof that was issued from since on.
func (s *Service) LacksProof(since time.Duration) bool {
	return len(s.streams) > 0 && s.latest.issuedAt < since
}

// RequestProof queries a witness unless a proof from since on has arrived, or a query is in progress. The caller repeats it.
// A station of a radio cell relies on the broadcasts of its base.
func (s *Service) RequestProof(now, since time.Duration) {
	if len(s.streams) == 0 || s.config.IsCellStation || s.findNewestIssueTime(now) >= since ||
		now < s.config.Witnesses.GetQuietTime() {
		return
	}
	for _, w := range s.streams {
		if now < w.queriedAt+max(SlotDuration/2, s.estimateRoundTrip()) {
			return
		}
	}
	s.sendQueryAs(now, s.selectWitness(func(*stream) bool { return true }), true)
}
