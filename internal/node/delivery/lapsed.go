package delivery

import "marrowbasin.example/quorumcast/internal/protocol/eligibility"

// rescanLapsed reopens the setpoints whose expiry every known clock has withdrawn. A skipped command stays skipped,
// since its report tells the operator to issue it again.
func (s *selection) rescanLapsed() {
	state := s.state
	for sequence := range state.Lapsed.iterateElements() {
		state.rescanBudget.Charge(s.log.config.Clock(), 1)
		decided := s.decideEntry(sequence)
		isValid := decided.Hold == eligibility.HoldNone && decided.Expiry == eligibility.ExpiryNotReached && !decided.isExpired && !decided.IsExpirySuspected
		switch {
		case !state.Unresolved.contains(sequence) || !state.hasPassed(sequence) || decided.isSupersededInLog || !s.log.isRecent(decided.entry):
			state.Lapsed.remove(sequence)
		case isValid && (decided.action == actionDeliver || decided.skipReason == ReasonPruned):
			state.Lapsed.remove(sequence)
			state.reopenEntry(sequence)
			state.isSaveDue = true
		}
	}
}
