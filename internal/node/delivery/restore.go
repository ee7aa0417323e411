package delivery

import (
	"iter"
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
	return l.applyEntries(state, state.Deferred.iterateElements(), l.iterateEntries(state.Position), assess)
}

// applyUnreadEntriesOfSubject is applyUnreadEntries for a report on entry alone. A survey calls it for each of its orders
// with the core locked, so it reads only the subject of entry, and only for the few orders that dependsOnUnreadEntries accepts.
func (l *Log) applyUnreadEntriesOfSubject(state *consumerState, entry store.Entry, assess eligibility.Assessor) *consumerState {
	if !state.IsRestored || !state.hasResult(entry.Sequence) || !l.dependsOnUnreadEntries(state, entry, assess) {
		return state
	}
	var deferred []uint64
	var unread []store.Entry
	earlier, later, _ := l.getSubjectSequences(entry.Subject)
	for _, sequence := range slices.Concat(earlier, later) {
		if state.Deferred.contains(sequence) {
			deferred = append(deferred, sequence)
		} else if sequence > state.Position {
			other, _ := l.store.GetEntry(sequence)
			unread = append(unread, other)
		}
	}
	return l.applyEntries(state, slices.Values(deferred), slices.Values(unread), assess)
}

// dependsOnUnreadEntries reports whether an unread entry could reopen entry, which has a result, or start or end its reversal.
// recordReversal concerns only the orders of a subject's present reversal, and the latest one that has run.
func (l *Log) dependsOnUnreadEntries(state *consumerState, entry store.Entry, assess eligibility.Assessor) bool {
	if state.RestoredSetpoints.contains(entry.Sequence) {
		return true
	}
	present := state.Reversals[entry.Subject]
	for reversed := &present; reversed != nil; reversed = reversed.Previous {
		if reversed.Last == entry.Sequence || reversed.Reported == entry.Sequence {
			return true
		}
	}
	if !entry.OneShot { // recordUncertainCommand requires that the latest order is a restored setpoint or a command.
		return false
	}
	earlier, later, _ := l.getSubjectSequences(entry.Subject)
	for _, sequences := range [][]uint64{later, earlier} {
		readCount, _ := slices.BinarySearch(sequences, state.Position+1)
		for _, sequence := range slices.Backward(sequences[:readCount]) {
			if !state.hasResult(sequence) || state.RestoredSetpoints.contains(sequence) { // Its reopening would remove the result.
				continue
			}
			if other, _ := l.store.GetEntry(sequence); l.isIssuedAfter(other, entry) && l.mayHaveRun(state, other, assess) {
				return false
			}
		}
	}
	return true
}

// applyEntries applies the commands of deferred, and then the entries of unread, which follow state.Position.
func (l *Log) applyEntries(state *consumerState, deferred iter.Seq[uint64], unread iter.Seq[store.Entry], assess eligibility.Assessor) *consumerState {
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
	for sequence := range deferred {
		entry, _ := l.store.GetEntry(sequence)
		applyCommand(entry)
	}
	for entry := range unread {
		if sequence := l.findReplacedSetpoint(updated, entry, assess); sequence != 0 {
			getCopy().reopenRestoredSetpoint(sequence)
		}
		applyCommand(entry)
	}
	return updated
}
