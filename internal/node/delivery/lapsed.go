package delivery

import "marrowbasin.example/quorumcast/internal/protocol/eligibility"

// rescanLapsed reopens the setpoints whose expiry the clocks have withdrawn with certainty. A skipped command stays skipped,
// since its report tells the operator to issue it again.
func (s *selection) rescanLapsed() {
	state := s.state
	for sequence := range state.Lapsed.iterateElements() {
		state.rescanBudget.Charge(s.log.config.Clock(), 1)
		decided := s.decideEntry(sequence)
		isDue := decided.Hold == eligibility.HoldNone && !decided.isExpired && (decided.action == actionDeliver || decided.skipReason == ReasonPruned)
		switch {
		case !state.Unresolved.contains(sequence) || !state.hasPassed(sequence) || decided.isSupersededInLog || !s.log.isRecent(decided.entry):
			state.Lapsed.remove(sequence)
		case isDue && s.log.config.IsCertainlyBefore != nil && s.log.config.IsCertainlyBefore(decided.entry.ExpiresAt):
			state.Lapsed.remove(sequence)
			state.reopenEntry(sequence)
			state.isSaveDue = true
		}
	}
}
