package delivery

import (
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
}

func (l *Log) buildView(options *client.ConsumerOptions) *view {
	return &view{Subjects: options.Subjects, Targets: l.listObeyedTargets(options.Groups), PrecedenceDigest: l.getPrecedenceDigest()}
}

func (v *view) equals(other *view) bool {
	return v.PrecedenceDigest == other.PrecedenceDigest && slices.Equal(v.Subjects, other.Subjects) && slices.Equal(v.Targets, other.Targets)
}

func (v *view) matches(entry store.Entry) bool { return matchesFilters(entry, v.Subjects, v.Targets) }

// updateView returns state if its view is the present one. Otherwise it returns a copy in which each setpoint that has
// become current is unread again. The result need not be saved, since it can be derived again. It does not lock the core.
func (l *Log) updateView(state *consumerState) *consumerState {
	previous, present := state.View, l.buildView(&state.Options)
	if previous.equals(present) {
		return state
	}
	state = state.clone()
	state.View, state.isRescanDue = present, true
	for entry := range l.iterateEntries(0) {
		if entry.OneShot || !previous.matches(entry) && !present.matches(entry) {
			continue
		}
		current, isFound := l.findCurrentEntry(entry.Subject, present.Targets)
		if !isFound || !present.matches(current) {
			continue
		}
		isDue := !state.wasHandedOut(current.Sequence)
		switch comparison := new(Summary).compareEntries(entry, current); { // by signed issue times, as before any discount
		case comparison < 0:
			continue
		case comparison == 0:
			isDue = isDue && !previous.matches(entry) || state.Withdrawn.contains(entry.Sequence)
		case state.Withdrawn.contains(entry.Sequence):
			continue
		default: // The entry superseded current until now.
			state.Withdrawn.add(entry.Sequence)
			isDue = isDue || state.wasHandedOut(entry.Sequence)
		}
		if isDue {
			state.reopenEntry(current.Sequence)
		}
	}
	return state
}

// reopenEntry makes a passed setpoint unread again. It may have had an attempt that left no result.
func (s *consumerState) reopenEntry(sequence uint64) {
	if s.Withdrawn.remove(sequence); s.hasPassed(sequence) {
		s.removeResults(sequence, sequence)
		s.deferEntry(sequence, uncertainAttempt-1)
	}
}

// recordRevocableSkip notes a setpoint that was skipped as superseded for a cause that can end.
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
