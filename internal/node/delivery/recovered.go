package delivery

import (
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
)

// awaitCommandsOfLostDisk holds a setpoint until it is known whether a later command of its subject may have run and will not run again,
// and skips it if that command cannot be fetched. d.action must be actionDeliver.
func (l *Log) awaitCommandsOfLostDisk(state *consumerState, d *decision, assess eligibility.Assessor) {
	if d.entry.OneShot || state.Options.IncludeSuperseded {
		return
	}
	switch missing := d.MissingCommand; {
	case missing == eligibility.MissingCommandUnavailable:
		d.action, d.skipReason = actionSkip, ReasonFollowedByCommand
	case missing == eligibility.MissingCommandAwaited || missing == eligibility.MissingCommandPossible && d.isRecovered():
		d.action, d.Hold = actionWait, eligibility.HoldLaterCommand
	default:
		for _, sequence := range l.listOrderedSequences(state, d.entry.Subject) {
			if command, _ := l.store.GetEntry(sequence); command.OneShot && !state.hasPassed(sequence) && l.isIssuedAfter(command, d.entry) {
				later := l.applyOptions(state, sequence, assess)
				if later.action == actionWait && later.mayHaveRunElsewhere() && (!later.isHistoryKnown() || later.HasHoldTimeout()) {
					d.action, d.Hold, d.IsInquiryOpen = actionWait, eligibility.HoldLaterCommand, later.HasHoldTimeout()
					return
				}
			}
		}
	}
}

// recordRepetition fills RepeatedSetpoints.
func (s *consumerState) recordRepetition(decided decision) {
	if !decided.entry.OneShot && decided.isRecovered() {
		s.RepeatedSetpoints.add(decided.entry.Sequence)
	}
}

// isUndoneByRepetition reports whether the last order of the command's subject is an earlier element of RepeatedSetpoints.
// That takes a command that no listing has named.
func (s *selection) isUndoneByRepetition(command store.Entry) (isUndone bool) {
	if len(s.state.RepeatedSetpoints) == 0 {
		return false
	}
	for _, sequence := range s.log.listOrderedSequences(s.state, command.Subject) {
		if other, _ := s.log.store.GetEntry(sequence); s.state.wasHandedOut(sequence) && s.log.isIssuedAfter(other, command) {
			return false
		}
		isUndone = isUndone || s.state.RepeatedSetpoints.contains(sequence)
	}
	return isUndone
}
