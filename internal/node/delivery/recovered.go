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

// isUncertainCommand reports whether entry is in UncertainCommands, or would be if this version had skipped it.
func (l *Log) isUncertainCommand(state *consumerState, entry store.Entry, assess eligibility.Assessor) bool {
	if state.UnassessedCommands.contains(entry.Sequence) {
		if evaluated := l.evaluateForConsumer(state, entry, state.View.Targets, assess); evaluated.mayHaveRunElsewhere() {
			return true
		}
	}
	return state.UncertainCommands.contains(entry.Sequence)
}

// isNewUncertainCommand reports whether a decision skips a command that UncertainCommands should have, and lacks.
func (s *consumerState) isNewUncertainCommand(d decision) bool {
	return d.entry.OneShot && d.action == actionSkip && d.isHistoryKnown() && d.mayHaveRunElsewhere() && !s.UncertainCommands.contains(d.entry.Sequence)
}

// recordUncertainCommand fills UncertainCommands. If a lost disk ran the command, it did so after each order whose result
// a restore has brought back, so a later one of those is reported as reversed.
func (l *Log) recordUncertainCommand(state *consumerState, decided decision, assess eligibility.Assessor) {
	command := decided.entry
	state.UncertainCommands, state.isSaveDue = addBounded(state.UncertainCommands, command.Sequence), true
	if !state.IsRestored || decided.isInherited || state.wasHandedOut(command.Sequence) {
		return
	}
	_, latest := l.findLastRun(state, command.Subject, assess)
	if !l.isIssuedAfter(latest, command) || !state.hasResult(latest.Sequence) {
		return
	}
	if evaluated := l.evaluateEntry(latest, state.View.Targets, assess); state.RestoredSetpoints.contains(latest.Sequence) ||
		latest.OneShot && evaluated.isRecovered() && !state.Options.IncludeRecovered {
		l.recordReversal(state, command, assess)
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
