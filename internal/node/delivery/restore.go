package delivery

import (
	"slices"

	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

// SetRestoreEpoch names the latest restore that only the witnesses have detected, such as that of a disk image.
// An epoch of 0 means none. It may be called while the core is locked.
func (l *Log) SetRestoreEpoch(epoch uint64) { l.restoreEpoch.Store(epoch) }

// SetRestoredBaseRunID must precede SetRestoreEpoch. It names the result of Config.GetBaseRunID under which that restore was detected.
func (l *Log) SetRestoredBaseRunID(id uint32) { l.restoredBaseRunID.Store(id) }

// hasLostState reports whether consumers may have existed of which the disk has no record.
func (l *Log) hasLostState() bool { return l.config.HasLostState || l.restoreEpoch.Load() != 0 }

// applyRestoreEpoch returns state, or a reset copy if it is older than the restore. The copy can be derived again.
//
// The disk does not tell a running attempt of the image from one that began after the restore and before the last start.
// The process of the latter repeats client.ResultRunning within idleTimeout of that start, so only the others end then.
func (l *Log) applyRestoreEpoch(state *consumerState) *consumerState {
	if epoch := l.restoreEpoch.Load(); epoch != 0 && epoch != state.RestoreEpoch {
		state = state.clone()
		state.RestoreEpoch, state.HasImageAttempts = epoch, len(state.Running) > 0
		l.resetRestoredState(state, state.Running)
		l.markRepeatedHandouts(state)
	}
	if state.HasImageAttempts && l.config.Clock() >= idleTimeout {
		state = state.clone()
		state.HasImageAttempts = false
		l.endAttempts(state, nil)
	}
	return state
}

// resetRestoredState discards what a state from before any kind of restore says about the consumer's process.
func (l *Log) resetRestoredState(state *consumerState, continuing sequenceSet) {
	// The process may have ended these attempts long ago, and then never reports on them again.
	l.endAttempts(state, continuing)
	state.catchUpWait = catchUpWait{}
	state.Reservation, state.EpochGap, state.IsPastReopeningPeriod = nil, l.computeEpochGap(), false
	state.IsRestored, state.RestoredSetpoints, state.RepeatedSetpoints = true, nil, nil
	for _, subject := range l.listSubjects(state.View.Subjects) {
		current, _ := l.findCurrentEntry(subject, state.View.Targets)
		if !state.Options.IncludeSuperseded && (state.Applied.contains(current.Sequence) || state.Acknowledged.contains(current.Sequence)) {
			state.RestoredSetpoints.add(current.Sequence)
		}
	}
	for entry := range l.iterateEntries(0) {
		state.reopenRestoredSetpoint(l.findRestoredSetpoint(state, entry))
	}
}

// findRestoredSetpoint returns the element of RestoredSetpoints that entry would have replaced under other groups, or 0.
// The device may have had those groups between the backup and its restore.
func (l *Log) findRestoredSetpoint(state *consumerState, entry store.Entry) uint64 {
	if len(state.RestoredSetpoints) == 0 || entry.OneShot || !hasGroupTarget(entry) || isTargeted(entry, state.View.Targets) {
		return 0
	}
	if current, _ := l.findCurrentEntry(entry.Subject, state.View.Targets); state.RestoredSetpoints.contains(current.Sequence) &&
		!l.precedesHandledCommand(state, entry, current) {
		return current.Sequence
	}
	return 0
}

// precedesHandledCommand reports whether a later command of the setpoint's subject has a result, and may have run.
// That command must also follow current, or target each group of the setpoint, so that it withholds the setpoint under any groups.
// It does not lock the core.
func (l *Log) precedesHandledCommand(state *consumerState, setpoint, current store.Entry) bool {
	return slices.ContainsFunc(l.listOrderedSequences(state, setpoint.Subject), func(sequence uint64) bool {
		command, _ := l.store.GetEntry(sequence)
		isOmitted := func(target string) bool {
			return !record.IsDeviceTarget(target) && !isTargeted(command, []string{target})
		}
		return command.OneShot && state.hasResult(sequence) && !state.isUndelivered(sequence) && !l.isAbandoned(command.ID) && l.isIssuedAfter(command, setpoint) &&
			(l.isIssuedAfter(command, current) || !slices.ContainsFunc(setpoint.TargetGroups, isOmitted))
	})
}

func hasGroupTarget(entry store.Entry) bool {
	return slices.ContainsFunc(entry.TargetGroups, func(target string) bool { return !record.IsDeviceTarget(target) })
}

// reopenRestoredSetpoint does nothing for a sequence of 0.
func (s *consumerState) reopenRestoredSetpoint(sequence uint64) {
	if sequence != 0 {
		s.RestoredSetpoints.remove(sequence)
		s.reopenEntry(sequence)
	}
}

// checkIgnoredEntry reopens the restored setpoint that entry may have replaced on the lost disk.
// It has the position saved after a command that other groups or filters would match, or a crash would make that unread again.
func (s *selection) checkIgnoredEntry(entry store.Entry) {
	if entry.OneShot && (hasGroupTarget(entry) || isTargeted(entry, s.log.config.Targets)) {
		s.state.isSaveDue = true
	}
	if sequence := s.log.findReplacedSetpoint(s.state, entry, s.log.config.Assess); sequence != 0 {
		s.state.reopenRestoredSetpoint(sequence)
		s.enqueueEntry(s.decideEntry(sequence))
	}
}

// findReplacedSetpoint is findRestoredSetpoint for an entry that has arrived since the restore, and that the lost disk may have held.
func (l *Log) findReplacedSetpoint(state *consumerState, entry store.Entry, assess eligibility.Assessor) uint64 {
	sequence := l.findRestoredSetpoint(state, entry)
	if sequence != 0 {
		if other := l.evaluateEntry(entry, state.View.Targets, assess); other.isHistoryKnown() && other.History == eligibility.HistoryNew {
			return 0
		}
	}
	return sequence
}

// applyUnreadEntries returns state, or a copy with what checkIgnoredEntry and recordUncertainCommand would now conclude
// from its unread entries. Reports use it, so that they do not depend on a running consumer.
func (l *Log) applyUnreadEntries(state *consumerState, assess eligibility.Assessor) *consumerState {
	if !state.IsRestored {
		return state
	}
	updated := state
	getCopy := func() *consumerState {
		if updated == state {
			updated = state.clone()
		}
		return updated
	}
	applyCommand := func(entry store.Entry) {
		if !entry.OneShot {
			return
		}
		if decided := l.applyOptions(updated, entry.Sequence, assess); updated.isNewUncertainCommand(decided) {
			l.recordUncertainCommand(getCopy(), decided, assess)
		}
	}
	for sequence := range state.Deferred.iterateElements() {
		entry, _ := l.store.GetEntry(sequence)
		applyCommand(entry)
	}
	for entry := range l.iterateEntries(state.Position) {
		if sequence := l.findReplacedSetpoint(updated, entry, assess); sequence != 0 {
			getCopy().reopenRestoredSetpoint(sequence)
		}
		applyCommand(entry)
	}
	return updated
}
