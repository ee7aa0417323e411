package delivery

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/internal/node/store"
)

// version1AppliedRanges is the number of ranges that the first release kept in results.Applied.
const version1AppliedRanges = 512

// LoadConsumers takes the consumers' files out of states, the result of store.ReadStates, and adapts them to the log.
// It must be called before anything is appended to the log. A state that cannot be decoded counts as lost.
func LoadConsumers(log *Log, states map[string][]byte) (*Consumers, error) {
	c := &Consumers{log: log, states: map[string]*consumerState{}, activities: map[string]activity{}}
	now := log.config.Clock()
	for _, stateName := range slices.Sorted(maps.Keys(states)) {
		name, isConsumer := strings.CutPrefix(stateName, stateNamePrefix)
		if !isConsumer {
			continue
		}
		state := newConsumerState()
		err := json.Unmarshal(states[stateName], state)
		if delete(states, stateName); err != nil {
			continue
		}
		state.upgradeVersion()
		isAhead := state.Position > log.store.LastSequence()
		if log.adaptState(state) {
			// A position beyond the log must not survive a crash, or it would cover new
			// orders. Otherwise a full disk is no reason to refuse to start.
			if err := c.saveState(name, state); err != nil && isAhead {
				return nil, err
			}
		}
		for sequence := range state.DeferredAttempts {
			if state.Failed.contains(sequence) && !state.Running.contains(sequence) {
				state.scheduleRetry(sequence, now)
			}
		}
		c.states[name], c.activities[name] = state, activity{lastRequestTime: now}
	}
	c.loadRegistry(states[registryStateName])
	delete(states, registryStateName)
	return c, nil
}

// upgradeVersion converts a state of the first release, which kept fewer results and none of client.ResultNone.
func (s *consumerState) upgradeVersion() {
	if s.Version != 0 {
		return
	}
	s.Version = stateVersion
	for _, failure := range s.Failures {
		s.Failed.add(failure.Sequence)
	}
	if s.AppliedCount == 0 {
		s.ForgottenThrough = s.Position
	} else if len(s.Applied) >= version1AppliedRanges {
		s.ForgottenThrough = s.Applied[0][0] - 1
	}
}

// adaptState makes state refer to the present log, and reports whether that changed it.
func (l *Log) adaptState(state *consumerState) bool {
	lastSequence := l.store.LastSequence()
	if !l.matchesCursor(1, state.FirstCursor) || !l.matchesCursor(state.Position, state.PositionCursor) {
		// The sequence numbers are those of another log, so the consumer may have acted on any entry, or on none.
		state.truncate(0)
		state.RecoveredThrough = lastSequence
		return true
	}
	if state.LogEpoch == l.config.LogEpoch && max(state.Position, state.RecoveredThrough) <= lastSequence {
		return false
	}
	// Later sequence numbers will name other orders, and the state may be older than what the application has done.
	state.truncate(lastSequence)
	state.UncertainThrough = lastSequence
	return true
}

// matchesCursor reports false only if the log proves that cursor is not that of the entry at sequence.
func (l *Log) matchesCursor(sequence uint64, cursor string) bool {
	actual := l.findCursor(sequence)
	return cursor == "" || actual == "" || actual == cursor
}

// findCursor returns "" if the log has no metadata for sequence.
func (l *Log) findCursor(sequence uint64) string {
	if sequence == 0 {
		return ""
	}
	if entry, isFound := l.store.GetEntry(sequence); isFound && entry.State != store.StateLost {
		return entry.Cursor()
	}
	return ""
}

// truncate removes every reference to an entry after lastSequence from a state that was just decoded.
func (s *consumerState) truncate(lastSequence uint64) {
	for _, sequence := range []*uint64{&s.Position, &s.UncertainThrough, &s.RecoveredThrough, &s.ForgottenThrough} {
		*sequence = min(*sequence, lastSequence)
	}
	s.Deferred.removeRange(lastSequence+1, math.MaxUint64)
	s.Running.removeRange(lastSequence+1, math.MaxUint64)
	maps.DeleteFunc(s.DeferredAttempts, func(sequence uint64, _ uint32) bool { return sequence > lastSequence })
	s.removeResults(lastSequence+1, math.MaxUint64)
	if s.Outstanding > lastSequence {
		s.Outstanding, s.Attempt = 0, 0
	}
}
