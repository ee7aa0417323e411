package delivery

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/record"
)

// version1AppliedRanges is the number of ranges that the first release kept in results.Applied.
const version1AppliedRanges = 512

// version2NoSubscriberReason is the second release's only record of an attempt that reached no subscriber.
const version2NoSubscriberReason = "no MQTT subscriber"

// LoadConsumers takes the consumers' files out of states, the result of store.ReadStates, and adapts them to the log.
// It must be called before anything is appended to the log. A state that cannot be decoded counts as lost.
func LoadConsumers(log *Log, states map[string][]byte) (*Consumers, error) {
	c := &Consumers{log: log, states: map[string]*consumerState{}, activities: map[string]activity{}}
	c.tombstones = log.decodeTombstones(states[tombstonesStateName])
	delete(states, tombstonesStateName)
	now := log.config.Clock()
	for _, stateName := range slices.Sorted(maps.Keys(states)) {
		name, isConsumer := strings.CutPrefix(stateName, stateNamePrefix)
		if !isConsumer {
			continue
		}
		state := newConsumerState()
		err := json.Unmarshal(states[stateName], state)
		if delete(states, stateName); err != nil {
			_ = c.tombstones.removeState(log, name, log.buildLostState(log.store.LastSequence())) // After a failure, the next start repeats it.
			continue
		}
		c.states[name] = state
	}
	for _, name := range slices.Sorted(maps.Keys(c.states)) {
		state := c.states[name]
		lacksView, isOlder := state.View == nil, state.Version < stateVersion
		if lacksView {
			c.upgradeState(state)
		}
		state.upgradeUndeliveredCounts()
		if isOlder {
			state.markReportedCommands()
			log.markUnassessedCommands(state)
			state.Version = stateVersion
		}
		state.earlierAttempts = max(state.Attempt, 1) - 1
		isAhead := state.Position > log.store.LastSequence()
		if log.adaptState(state) || lacksView || isOlder {
			// A position beyond the log must not survive a crash, or it would cover new
			// orders. Otherwise a full disk is no reason to refuse to start.
			if err := c.saveState(name, state); err != nil && isAhead {
				return nil, err
			}
		}
		log.restoreReservedHandout(state)
		for sequence := range state.DeferredAttempts {
			if state.Failed.contains(sequence) && !state.Running.contains(sequence) {
				state.scheduleRetry(sequence, now)
			}
		}
		c.activities[name] = activity{lastRequestTime: now}
	}
	return c, nil
}

// upgradeState converts a state that has no view, and that lists unresolved orders only in its reports.
func (c *Consumers) upgradeState(state *consumerState) {
	l := c.log
	state.View = &view{Subjects: state.Options.Subjects, Targets: l.listObeyedTargets(state.Options.Groups), IsInferred: true}
	if state.Version == 0 { // The first release ignored the orders that name a device.
		state.View.Targets = slices.DeleteFunc(slices.Clone(state.View.Targets), record.IsDeviceTarget)
	}
	state.upgradeVersion()
	l.inferUndeliveredCommands(state)
	passed, unmatchedAfter := l.listPassedSetpoints(state), l.findUnmatchedBound(state)
	var latestStart, countedStart uint64
	if state.Epoch > 1 { // The state has only the options of the last opening, and the first may have had StartAtEnd.
		latestStart, countedStart = l.findLatestStart(state), l.findStartBySkipCount(state)
	}
	mayBeIgnored := func(entry store.Entry) bool { // The count can include skips under other filters, so it applies only to a pruned entry.
		return entry.Sequence <= latestStart && (entry.State != store.StatePruned || entry.Sequence <= countedStart)
	}
	evidence := slices.DeleteFunc(slices.Clone(passed), mayBeIgnored)
	certainTargets := l.inferTargets(state, evidence)
	// A setpoint that can expire may have been skipped for that, so it shows no change of groups. It is reopened by itself.
	state.View.Targets = l.inferTargets(state, slices.DeleteFunc(evidence, func(entry store.Entry) bool { return entry.ExpiresAt != 0 }))
	c.markUncertainCommands(state)
	var unexplained []store.Entry
	for _, entry := range passed {
		switch {
		case mayBeIgnored(entry):
			unexplained = append(unexplained, entry)
		case !state.View.matches(entry): // updateView reopens it.
		case entry.State == store.StatePruned || !isTargeted(entry, certainTargets) || entry.Sequence > unmatchedAfter:
			l.reopenPassedSetpoint(state, entry)
		case state.Version != 0 || state.Epoch > 1: // Otherwise the filters never changed, and the first release stored no client.ResultNone.
			unexplained = append(unexplained, entry)
		}
	}
	if state.Options.StartAtEnd {
		state.CreatedAfter = state.Position
	}
	for _, reported := range slices.Concat(state.Failures, state.SkippedCommands) {
		if !reported.IsDismissed {
			state.Unresolved.add(reported.Sequence)
		}
	}
	for sequence := range state.Failed.iterateElements() {
		if !hasReport(state.Failures, sequence) {
			state.Unresolved.add(sequence)
		}
	}
	for _, entry := range unexplained { // It was outside the filters, or was rightly passed, as for StartAtEnd or a missing successor.
		state.recordSkip(entry, ReasonPassed, true)
	}
	l.inferReversals(state)
	if state.Options.StartAtEnd { // The view is only inferred, so its change must reopen nothing that StartAtEnd may have excluded.
		*state = *l.updateViewAfter(state, l.findLatestStart(state))
	}
}

// inferTargets returns the targets that the consumer had, given its present ones in state.View and the setpoints that it has passed.
func (l *Log) inferTargets(state *consumerState, passed []store.Entry) []string {
	firstPassed := map[string]uint64{}
	for _, entry := range passed { // If no earlier handout shows that the device had such a group, it is taken to have joined it since.
		for _, group := range entry.TargetGroups {
			firstPassed[group] = cmp.Or(firstPassed[group], entry.Sequence)
		}
	}
	presentTargets := slices.DeleteFunc(slices.Clone(state.View.Targets), func(target string) bool { return firstPassed[target] != 0 })
	targets := presentTargets
	for entry := range l.iterateEntries(0) { // The handouts show which other groups the device had.
		if state.wasHandedOut(entry.Sequence) && !isTargeted(entry, presentTargets) {
			groups := slices.DeleteFunc(slices.Clone(entry.TargetGroups), func(group string) bool {
				// An order with several targets does not show which of them the device had.
				return firstPassed[group] != 0 && (firstPassed[group] < entry.Sequence || len(entry.TargetGroups) > 1)
			})
			targets = slices.Compact(slices.Sorted(slices.Values(slices.Concat(targets, groups))))
		}
	}
	return targets
}

// findUnmatchedBound returns the entry after which a setpoint without a result can only have been outside the consumer's filters.
// Before it, the cause may be a skip, an earlier StartAtEnd, or a client.ResultNone that the first release did not store.
func (l *Log) findUnmatchedBound(state *consumerState) uint64 {
	if state.Version == 0 || state.SkippedCount > state.SkippedCommandCount {
		return state.Position
	}
	return max(l.findLatestStart(state), state.Acknowledged.findNext(0))
}

// reopenPassedSetpoint does for one element of listPassedSetpoints what updateView does at a change of the view.
func (l *Log) reopenPassedSetpoint(state *consumerState, setpoint store.Entry) {
	earlier, later, _ := l.getSubjectSequences(setpoint.Subject)
	for _, sequence := range slices.Concat(earlier, later) {
		if other, _ := l.store.GetEntry(sequence); !other.OneShot && state.wasHandedOut(sequence) {
			state.LastHanded[setpoint.Subject] = sequence
		}
	}
	state.reopenEntry(setpoint.Sequence)
	state.AwaitingCatchUp.add(setpoint.Sequence)
}

// findLatestStart returns the highest position at which a consumer with StartAtEnd can have been created.
func (l *Log) findLatestStart(state *consumerState) uint64 {
	for entry := range l.iterateEntries(0) {
		if state.wasHandedOut(entry.Sequence) {
			return entry.Sequence - 1
		}
	}
	return state.Position
}

// findStartBySkipCount is like findLatestStart, but uses that the consumer has counted only the skips after its creation.
func (l *Log) findStartBySkipCount(state *consumerState) uint64 {
	sequence, skipCount, targets := state.Position, state.SkippedCount-state.SkippedCommandCount, l.inferTargets(state, nil)
	handedSubjects := map[string]bool{} // An earlier filter may have matched these too.
	for entry := range l.iterateEntries(0) {
		handedSubjects[entry.Subject] = handedSubjects[entry.Subject] || state.wasHandedOut(entry.Sequence)
	}
	for ; skipCount > 0 && sequence > 0; sequence-- {
		if entry, _ := l.store.GetEntry(sequence); !entry.OneShot && isTargeted(entry, targets) && !state.wasHandedOut(sequence) &&
			(handedSubjects[entry.Subject] || matchesSubject(state.Options.Subjects, entry.Subject) ||
				entry.ExpiresAt != 0 || l.isSupersededInLog(entry, targets)) { // An earlier filter may have matched and skipped it.
			skipCount--
		}
	}
	if skipCount > 0 || state.UncertainThrough > 0 { // The count includes other targets or subjects, or entries that a restore has made unread again.
		return state.Position
	}
	return sequence
}

// inferUndeliveredCommands sets the undelivered count of each command whose last result is version2NoSubscriberReason.
// The state has no results of earlier attempts, so they count as undelivered too. An attempt in progress does not.
func (l *Log) inferUndeliveredCommands(state *consumerState) {
	for _, failure := range state.Failures {
		sequence := failure.Sequence
		entry, _ := l.store.GetEntry(sequence)
		if !entry.OneShot || !strings.Contains(failure.Reason, version2NoSubscriberReason) ||
			state.Outstanding == sequence || state.Running.contains(sequence) {
			continue
		}
		if state.setUndeliveredCount(sequence, max(state.getLastAttempt(sequence), 1)); state.hasPassed(sequence) {
			state.finishAttempts(entry, 0)
		}
	}
}

// inferReversals fills state.Reversals for the first two releases, which handed out the orders of a subject in the order of the log.
// Their retries departed from that order, so the result is only reported, and findLastRun ignores it.
func (l *Log) inferReversals(state *consumerState) {
	latestEntries, present := map[string]store.Entry{}, l.buildView(&state.Options)
	for entry := range l.iterateEntries(0) {
		if state.Options.IncludeSuperseded || !state.hasResult(entry.Sequence) ||
			strings.Contains(findReason(state.Failures, entry.Sequence), version2NoSubscriberReason) {
			continue
		}
		if latest := latestEntries[entry.Subject]; l.isIssuedAfter(entry, latest) {
			latestEntries[entry.Subject] = entry
			delete(state.Reversals, entry.Subject)
		} else if (entry.OneShot || latest.OneShot) && present.matches(latest) {
			state.Reversals[entry.Subject] = reversal{Last: entry.Sequence, Reported: latest.Sequence}
		}
	}
}

// markUncertainCommands fills the UncertainCommands of an older state, since earlier releases kept no record of what other names ran.
// It omits the subjects whose current setpoint the consumer was handed or has yet to read. A command of a former group may have followed
// the change of groups, so the inferred view is no evidence for it.
func (c *Consumers) markUncertainCommands(state *consumerState) {
	targets, setpointSubjects := c.log.listObeyedTargets(state.Options.Groups), map[string]bool{}
	for entry := range c.log.iterateEntries(0) {
		if !entry.OneShot {
			setpointSubjects[entry.Subject] = true
		}
	}
	for subject := range setpointSubjects {
		if current, isFound := c.log.findCurrentEntry(subject, targets); isFound && !state.isPassedWithoutHandout(current.Sequence) {
			continue
		}
		for _, sequence := range c.log.listOrderedSequences(state, subject) {
			if command, _ := c.log.store.GetEntry(sequence); command.OneShot && state.isPassedWithoutHandout(sequence) &&
				(c.mayHaveBeenHandedOut(command) || !c.hasExpiredUnread(state, sequence) &&
					(state.View.matches(command) && isTargeted(command, targets) || hasReport(state.SkippedCommands, sequence))) {
				state.UncertainCommands.add(sequence)
			}
		}
	}
}

// hasExpiredUnread reports whether the consumer has skipped a command as expired, and no lost disk or deleted consumer can have got it earlier.
func (c *Consumers) hasExpiredUnread(state *consumerState, sequence uint64) bool {
	return findReason(state.SkippedCommands, sequence) == ReasonExpired && !c.log.hasLostState() && sequence > c.findDeletedThrough()
}

// findDeletedThrough returns the last entry that any deleted consumer has covered.
func (c *Consumers) findDeletedThrough() uint64 {
	coveredThrough := max(c.tombstones.MergedThrough, c.tombstones.EvictedThrough)
	for _, sequence := range c.tombstones.CoveredThrough {
		coveredThrough = max(coveredThrough, sequence)
	}
	return coveredThrough
}

// markReportedCommands adds to UncertainCommands what a state from before that field has only in SkippedCommands.
func (s *consumerState) markReportedCommands() {
	for _, skipped := range s.SkippedCommands {
		if slices.Contains([]string{ReasonRecovered, ReasonUndone, ReasonUncertain, ReasonInherited}, skipped.Reason) {
			s.UncertainCommands.add(skipped.Sequence)
		}
	}
}

// markUnassessedCommands fills UnassessedCommands under the saved view. The core, which knows their history, does not exist yet.
// It omits those that no loss so far can cover, since after a later restore the core would call them recovered.
func (l *Log) markUnassessedCommands(state *consumerState) {
	hasLostDisk := l.hasLostState() || state.IsRestored || state.RestoreEpoch != 0
	for entry := range l.iterateEntries(0) {
		sequence := entry.Sequence
		mayBeCovered := hasLostDisk || entry.Recovered || state.isCoveredByLostState(sequence) ||
			state.InheritedCommands.contains(sequence) || state.InheritedAttempts.contains(sequence)
		if entry.OneShot && mayBeCovered && state.View.matches(entry) && state.isPassedWithoutHandout(sequence) &&
			!state.UnmatchedCommands.contains(sequence) && !state.UncertainCommands.contains(sequence) {
			state.UnassessedCommands.add(sequence)
		}
	}
}

// mayHaveBeenHandedOut reports whether any consumer got command, or a deleted one may have got it under an earlier group of the device.
func (c *Consumers) mayHaveBeenHandedOut(command store.Entry) bool {
	for _, state := range c.states {
		if state.wasHandedOut(command.Sequence) {
			return true
		}
	}
	return command.Sequence <= c.findDeletedThrough() && hasGroupTarget(command)
}

func (s *consumerState) isPassedWithoutHandout(sequence uint64) bool {
	return s.hasPassed(sequence) && !s.wasHandedOut(sequence)
}

// listPassedSetpoints returns each current setpoint that the consumer has passed without a result or a report.
func (l *Log) listPassedSetpoints(state *consumerState) (passed []store.Entry) {
	hasStarted := !state.Options.StartAtEnd
	for entry := range l.iterateEntries(state.ForgottenThrough) {
		sequence := entry.Sequence
		if state.wasHandedOut(sequence) {
			hasStarted = true
		} else if hasStarted && !entry.OneShot && state.hasPassed(sequence) && state.View.matches(entry) &&
			!hasReport(state.SkippedCommands, sequence) && !l.isSupersededInLog(entry, state.View.Targets) {
			passed = append(passed, entry)
		}
	}
	return passed
}

// upgradeVersion converts a state of the first release, which kept fewer results and none of client.ResultNone.
func (s *consumerState) upgradeVersion() {
	if s.Version != 0 {
		return
	}
	for _, failure := range s.Failures {
		s.Failed.add(failure.Sequence)
	}
	if s.AppliedCount == 0 {
		s.ForgottenThrough = s.Position
	} else if len(s.Applied) >= version1AppliedRanges {
		s.ForgottenThrough = s.Applied[0][0] - 1
	}
}

// upgradeUndeliveredCounts moves the counts of an older state out of its reports.
func (s *consumerState) upgradeUndeliveredCounts() {
	for index := range s.Failures {
		if failure := &s.Failures[index]; failure.UndeliveredCount > 0 {
			if s.setUndeliveredCount(failure.Sequence, failure.UndeliveredCount); s.hasPassed(failure.Sequence) {
				s.finishAttempts(store.Entry{Sequence: failure.Sequence}, 0)
			}
			failure.UndeliveredCount = 0
		}
	}
}

// anchor is a sequence number and the fingerprint of its entry. Two logs that share an anchor are equal up to it.
type anchor [2]uint64

// listAnchors returns anchors at exponentially growing distances below position, down to entry 1.
func (l *Log) listAnchors(position uint64) (anchors []anchor) {
	for distance := uint64(1); position > 0; distance *= 2 {
		if anchors = append(anchors, l.buildAnchor(position)); position == 1 {
			break
		}
		position -= min(distance, position-1)
	}
	return anchors
}

// buildAnchor includes the delivery time, since an order that is fetched again may get its earlier sequence number.
func (l *Log) buildAnchor(sequence uint64) anchor {
	entry, _ := l.store.GetEntry(sequence)
	return anchor{entry.Sequence, uint64(binary.BigEndian.Uint32(entry.ID[:]) ^ uint32(entry.DeliveredAt))}
}

// adaptState makes state refer to the present log, and reports whether that changed it.
func (l *Log) adaptState(state *consumerState) bool {
	lastSequence := l.store.LastSequence()
	var verifiedThrough uint64
	if index := slices.IndexFunc(state.Anchors, func(a anchor) bool { return a == l.buildAnchor(a[0]) }); index >= 0 {
		verifiedThrough = state.Anchors[index][0]
	} else if len(state.Anchors) == 0 && !l.store.IsRenumbered(state.Position) { // The first release wrote none.
		verifiedThrough = min(state.Position, lastSequence)
	}
	isDiverged := verifiedThrough < state.Position
	if !isDiverged && state.LogEpoch == l.config.LogEpoch {
		return false
	}
	// Later sequence numbers may name other orders, and the state may be older than what the application has done.
	state.truncate(verifiedThrough)
	l.resetRestoredState(state, nil)
	state.UncertainThrough, state.RecoveredThrough = lastSequence, min(state.RecoveredThrough, lastSequence)
	if isDiverged {
		state.RecoveredThrough = lastSequence
	}
	return true
}

// truncate removes every reference to an entry after lastSequence from a state that was just decoded.
func (s *consumerState) truncate(lastSequence uint64) {
	s.Position, s.ForgottenThrough = min(s.Position, lastSequence), min(s.ForgottenThrough, lastSequence)
	s.ForgottenFailure = min(s.ForgottenFailure, lastSequence)
	s.CreatedAfter, s.ReportedBySubscriber = min(s.CreatedAfter, lastSequence), 0
	for _, set := range []*sequenceSet{&s.Deferred, &s.Running, &s.Withdrawn, &s.Preempted, &s.Lapsed, &s.InheritedCommands, &s.InheritedAttempts, &s.InheritedUndelivered, &s.UnreadAtDeletion, &s.UnmatchedCommands, &s.UncertainCommands, &s.UnassessedCommands, &s.AwaitingCatchUp, &s.RepeatedSetpoints, &s.RestoredSetpoints} {
		*set = slices.Clone(*set)
		set.removeRange(lastSequence+1, math.MaxUint64)
	}
	maps.DeleteFunc(s.DeferredAttempts, func(sequence uint64, _ uint32) bool { return sequence > lastSequence })
	maps.DeleteFunc(s.BlockedCounts, func(sequence uint64, _ uint32) bool { return sequence > lastSequence })
	maps.DeleteFunc(s.EndedAttempts, func(sequence uint64, _ uint32) bool { return sequence > lastSequence })
	maps.DeleteFunc(s.LastHanded, func(_ string, sequence uint64) bool { return sequence > lastSequence })
	maps.DeleteFunc(s.Reversals, func(_ string, r reversal) bool {
		previous := cmp.Or(r.Previous, &r)
		return max(r.Last, r.Latest, r.Reported, previous.Last, previous.Latest, previous.Reported) > lastSequence
	})
	maps.DeleteFunc(s.ReportTimes, func(sequence uint64, _ int64) bool { return sequence > lastSequence })
	s.removeResults(lastSequence+1, math.MaxUint64)
	maps.DeleteFunc(s.Markers, func(sequence, _ uint64) bool { return sequence > lastSequence })
	s.truncateHandouts(lastSequence)
	if s.Outstanding > lastSequence {
		s.Outstanding, s.Attempt = 0, 0
	}
}
