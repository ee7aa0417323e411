package delivery

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/node/store"
)

const (
	// catchUpTimeout bounds a catchUpWait at a peer that has no neighbors, or a slow link. It leaves 30 s of the deadline of a catch-up.
	catchUpTimeout = 90 * time.Second
	// catchUpPollInterval is the pause between calls of Config.IsCaughtUp, since no event reports its change.
	catchUpPollInterval = 250 * time.Millisecond
)

// catchUpWait delays the setpoints that a change of the view has made current while the log may lack their successors.
// The zero value has not begun.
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
func (s *selection) awaitsCatchUp(setpoint store.Entry) bool {
	if !s.state.AwaitingCatchUp.contains(setpoint.Sequence) {
		return false
	}
	return !slices.ContainsFunc(s.log.listOrderedSequences(s.state, setpoint.Subject), func(sequence uint64) bool {
		command, _ := s.log.store.GetEntry(sequence)
		return command.OneShot && !s.state.hasPassed(sequence) && s.log.isIssuedAfter(command, setpoint) && s.decideEntry(sequence).action == actionDeliver
	})
}
