package delivery

import (
	"maps"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
)

// view holds what decides, besides the log's entries, which order of each subject is current for a consumer.
// While it stays the same, only a new entry can become current. A view is immutable.
type view struct {
	Subjects []string `json:"subjects,omitempty"`
	Targets  []string `json:"targets,omitempty"`
	// PrecedenceDigest is the value of Log.getPrecedenceDigest.
	PrecedenceDigest uint64 `json:"precedence_digest,omitempty"`
	// IsInferred marks the result of Consumers.upgradeState, which can lack a target that the consumer had.
	IsInferred bool `json:"inferred,omitempty"`
}

func (l *Log) buildView(options *client.ConsumerOptions) *view {
	return &view{Subjects: options.Subjects, Targets: l.listObeyedTargets(options.Groups), PrecedenceDigest: l.getPrecedenceDigest()}
}

func (v *view) equals(other *view) bool {
	return v.PrecedenceDigest == other.PrecedenceDigest && slices.Equal(v.Subjects, other.Subjects) && slices.Equal(v.Targets, other.Targets)
}

func (v *view) matches(entry store.Entry) bool { return matchesFilters(entry, v.Subjects, v.Targets) }

// updateView returns state if its view is the present one. Otherwise it returns a copy in which each setpoint that has
// become current is unread again.
// The result need not be saved, since it can be derived again. It does not lock the core.
func (l *Log) updateView(state *consumerState) *consumerState { return l.updateViewAfter(state, 0) }

// updateViewAfter is like updateView, but reopens no entry up to ignoredThrough.
func (l *Log) updateViewAfter(state *consumerState, ignoredThrough uint64) *consumerState {
	previous, present := state.View, l.buildView(&state.Options)
	if previous.equals(present) {
		return state
	}
	state = state.clone()
	state.View, state.isRescanDue = present, true
	for subject, history := range l.summarizeSubjects(state, previous) {
		sequence := history.current.Sequence
		if sequence <= ignoredThrough || !present.matches(history.current) {
			continue
		}
		wasMatched := previous.matches(history.current) || previous.IsInferred && state.Unresolved.contains(sequence)
		hasBecomeCurrent := history.hasLostSuccessor || !wasMatched || state.Withdrawn.contains(sequence)
		state.Withdrawn.remove(sequence)
		lastHanded, isRecorded := state.LastHanded[subject]
		if !isRecorded {
			lastHanded = history.highestHanded.Sequence
		}
		isSettled := state.Applied.contains(sequence) || state.Acknowledged.contains(sequence) || state.isDismissed(sequence)
		isDue := hasBecomeCurrent && !isSettled
		if lastHanded != sequence {
			isDue = hasBecomeCurrent || state.wasHandedOut(sequence) && !state.Options.IncludeSuperseded
		}
		// The command that withheld the setpoint may no longer count.
		if !isDue && (!state.Unresolved.contains(sequence) || findReason(state.SkippedCommands, sequence) != ReasonFollowedByCommand) {
			continue
		}
		// The position is not saved after a setpoint that did not match, so such an entry counts as passed.
		if history.hasCommand && !state.wasHandedOut(sequence) && !previous.matches(history.current) {
			state.deferThrough(sequence)
			state.removeDeferred(sequence)
		}
		state.reopenEntry(sequence)
		state.AwaitingCatchUp.add(sequence)
		state.catchUpWait = catchUpWait{}
		if lastHanded != 0 {
			state.LastHanded[subject] = lastHanded
		}
	}
	return state
}

// subjectHistory describes the setpoints of one subject at a change of the view.
type subjectHistory struct {
	// current is the zero value if no setpoint targets the consumer.
	current store.Entry
	// highestHanded is the last one in the log that was handed out under any view, or the zero value.
	highestHanded store.Entry
	// hasCommand means that the subject also has a one-shot command.
	hasCommand bool
	// hasLostSuccessor means that another setpoint superseded current until this change.
	hasLostSuccessor bool
}

// summarizeSubjects also adds the setpoints that have stopped superseding to state.Withdrawn, and fills state.UnmatchedCommands.
func (l *Log) summarizeSubjects(state *consumerState, previous *view) map[string]subjectHistory {
	histories := map[string]subjectHistory{}
	for entry := range l.iterateEntries(0) {
		history, exists := histories[entry.Subject]
		if !exists {
			history.current, _ = l.findCurrentEntry(entry.Subject, state.View.Targets)
		}
		if entry.OneShot {
			if state.hasPassed(entry.Sequence) && !state.wasHandedOut(entry.Sequence) && !previous.matches(entry) && state.View.matches(entry) {
				state.UnmatchedCommands.add(entry.Sequence)
			}
			history.hasCommand = true
			histories[entry.Subject] = history
			continue
		}
		if state.wasHandedOut(entry.Sequence) {
			history.highestHanded = entry
		}
		isLater := new(Summary).compareEntries(entry, history.current) > 0 // by signed issue times, as before any discount
		if isLater && previous.matches(entry) && !state.Withdrawn.contains(entry.Sequence) {
			state.Withdrawn.add(entry.Sequence)
			history.hasLostSuccessor = true
		}
		histories[entry.Subject] = history
	}
	return histories
}

// recordHandout keeps LastHanded up to date.
func (s *consumerState) recordHandout(entry store.Entry) {
	if _, isRecorded := s.LastHanded[entry.Subject]; isRecorded && !entry.OneShot {
		s.LastHanded[entry.Subject] = entry.Sequence
	}
}

// reopenEntry makes a passed setpoint unread again. It may have had an attempt that left no result.
func (s *consumerState) reopenEntry(sequence uint64) {
	if s.Withdrawn.remove(sequence); s.hasPassed(sequence) {
		if s.BlockedCounts[sequence] != 0 && s.EndedAttempts[sequence] == 0 { // The attempts start again.
			s.setBlockedCount(sequence, 0)
		}
		s.removeResults(sequence, sequence)
		s.deferEntry(sequence, max(s.EndedAttempts[sequence], uncertainAttempt-1))
	}
}

// recordRevocableSkip notes a setpoint that was skipped as superseded or expired for a cause that can end.
func (s *selection) recordRevocableSkip(decided decision) {
	switch sequence := decided.entry.Sequence; {
	case decided.entry.OneShot:
	case decided.isSupersededInLog:
		if s.log.isAbandoned(decided.entry.ID) {
			s.state.Withdrawn.add(sequence)
		}
	case decided.hasPendingSuccessor():
		s.state.Preempted.add(sequence)
		s.state.preemptedSinceStart.add(sequence)
	case decided.skipReason == ReasonExpired:
		s.state.Lapsed.add(sequence)
	}
}

// recordEndedAttempt must follow recordRevocableSkip. It also discards the elements of EndedAttempts that are no longer needed.
func (s *consumerState) recordEndedAttempt(sequence uint64, attempt uint32) {
	if attempt >= uncertainAttempt {
		s.EndedAttempts[sequence] = attempt
		maps.DeleteFunc(s.EndedAttempts, func(ended uint64, _ uint32) bool { return !s.Lapsed.contains(ended) && !s.Preempted.contains(ended) })
	}
}

// rescanPreempted reopens the setpoints whose pending successor was refused. A successor that
// the core has not named since the start may be valid and merely forgotten, so that skip is final.
func (s *selection) rescanPreempted() {
	state := s.state
	for sequence := range state.Preempted.iterateElements() {
		switch decided := s.decideEntry(sequence); {
		case decided.hasPendingSuccessor():
			state.preemptedSinceStart.add(sequence)
		case decided.Hold == eligibility.HoldNone:
			if decided.action == actionDeliver && !decided.isSupersededInLog && state.preemptedSinceStart.contains(sequence) {
				state.reopenEntry(sequence)
				state.isSaveDue = true
			}
			state.Preempted.remove(sequence)
			state.preemptedSinceStart.remove(sequence)
		}
	}
}
