package delivery

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
)

const (
	// catchUpTimeout bounds a catchUpWait at a peer that has no neighbors, or a slow link. It leaves 30 s of the deadline of a catch-up.
	catchUpTimeout = 90 * time.Second
	// catchUpPollInterval is the pause between calls of Config.IsCaughtUp, since no event reports its change.
	catchUpPollInterval = 250 * time.Millisecond
)

// catchUpWait delays the setpoints that are not new while the log may lack what has followed them: the successor of one that
// a change of the view has made current, or a later command of a recovered one. The zero value has not begun.
type catchUpWait struct {
	deadline time.Duration
	hasEnded bool
}

// hasCatchUpWaitEnded begins the wait if necessary.
func (s *selection) hasCatchUpWaitEnded() bool {
	wait, config := &s.state.catchUpWait, &s.log.config
	if wait.deadline == 0 {
		wait.deadline = config.Clock() + catchUpTimeout
	}
	wait.hasEnded = wait.hasEnded || config.IsCaughtUp == nil || config.Clock() >= wait.deadline || config.IsCaughtUp()
	return wait.hasEnded
}

// releaseAfterCatchUp empties AwaitingCatchUp if its wait has ended.
func (s *selection) releaseAfterCatchUp() {
	if len(s.state.AwaitingCatchUp) > 0 && s.hasCatchUpWaitEnded() {
		s.state.AwaitingCatchUp, s.state.isRescanDue = nil, true
	}
}

// awaitsCatchUp is false once a later command of the setpoint's subject can be handed out, so that it does not overtake the setpoint.
// That does not apply to a recovered setpoint, which could undo a command of the backlog.
func (s *selection) awaitsCatchUp(setpoint store.Entry) bool {
	if !s.state.AwaitingCatchUp.contains(setpoint.Sequence) {
		return false
	}
	decided := s.decideEntry(setpoint.Sequence)
	return decided.isRecovered() || !slices.ContainsFunc(s.log.listOrderedSequences(s.state, setpoint.Subject), func(sequence uint64) bool {
		command, _ := s.log.store.GetEntry(sequence)
		return command.OneShot && !s.state.hasPassed(sequence) && s.log.isIssuedAfter(command, setpoint) && s.decideEntry(sequence).action == actionDeliver
	})
}

// markRecoveredSetpoint adds an entry to AwaitingCatchUp if the backlog of a lost disk may hold a later command, and then returns awaitsCatchUp.
func (s *selection) markRecoveredSetpoint(decided decision) bool {
	// If only this consumer's state was lost, the log lacks nothing.
	followsLoss := decided.History == eligibility.HistoryRecovered || decided.isRecovered() && !s.state.isCoveredByLostState(decided.entry.Sequence)
	if options := &s.state.Options; followsLoss && !decided.entry.OneShot && !options.IncludeRecovered && !options.IncludeSuperseded && !s.hasCatchUpWaitEnded() {
		s.state.AwaitingCatchUp.add(decided.entry.Sequence)
	}
	return s.awaitsCatchUp(decided.entry)
}

// recordEarlyHandout fills HandedBeforeCatchUp.
func (s *selection) recordEarlyHandout(decided decision) {
	if isCaughtUp := s.log.config.IsCaughtUp; !decided.entry.OneShot && decided.isRecovered() && isCaughtUp != nil && !isCaughtUp() {
		s.state.HandedBeforeCatchUp.add(decided.entry.Sequence)
		s.state.isSaveDue = true
	}
}

// isUndoneByEarlyHandout reports whether the last order of the command's subject is an earlier element of HandedBeforeCatchUp.
func (s *selection) isUndoneByEarlyHandout(command store.Entry) (isUndone bool) {
	if len(s.state.HandedBeforeCatchUp) == 0 {
		return false
	}
	for _, sequence := range s.log.listOrderedSequences(s.state, command.Subject) {
		if other, _ := s.log.store.GetEntry(sequence); s.state.wasHandedOut(sequence) && s.log.isIssuedAfter(other, command) {
			return false
		}
		isUndone = isUndone || s.state.HandedBeforeCatchUp.contains(sequence)
	}
	return isUndone
}
