package delivery

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
)

const (
	// The store starts a new epoch if a state whose name begins with "consumer" is lost.
	tombstonesStateName = "consumers"
	// maxTombstoneCount bounds tombstones.CoveredThrough. Beyond it, the lowest element is merged into EvictedThrough.
	maxTombstoneCount = 256
)

// tombstones is what remains of deleted consumers.
type tombstones struct {
	LogEpoch uint64 `json:"log_epoch,omitempty"`
	// CoveredThrough has the last entry that each name may have acted on. If the name is opened
	// again, the entries up to that one count as recovered, except for those in Unread.
	CoveredThrough map[string]uint64      `json:"covered_through,omitempty"`
	Unread         map[string]sequenceSet `json:"unread,omitempty"`
	// MergedThrough is a CoveredThrough for every name. It replaces tombstones that cannot be decoded.
	MergedThrough uint64 `json:"merged_through,omitempty"`
	// EvictedThrough only raises the attempts of new consumers, since HandedCommands prevents a repeated command.
	EvictedThrough uint64 `json:"evicted_through,omitempty"`
	// HandedCommands has the one-shot commands on which any deleted consumer may have acted.
	HandedCommands sequenceSet `json:"handed_commands,omitempty"`
	// UndeliveredCommands has those that a deleted consumer has failed without any effect.
	UndeliveredCommands sequenceSet `json:"undelivered_commands,omitempty"`
	// LastEpoch is the highest epoch that a process of a deleted consumer may still use.
	LastEpoch uint64 `json:"last_epoch,omitempty"`
}

// decodeTombstones discards those of another epoch, whose entries the store flags as recovered anyway.
func (l *Log) decodeTombstones(encoded []byte) tombstones {
	var decoded tombstones
	if encoded != nil && json.Unmarshal(encoded, &decoded) != nil {
		return tombstones{LogEpoch: l.config.LogEpoch, MergedThrough: l.store.LastSequence()}
	}
	if decoded.LogEpoch != l.config.LogEpoch {
		return tombstones{LogEpoch: l.config.LogEpoch}
	}
	if decoded.LastEpoch == 0 { // Earlier releases recorded only positions.
		for _, coveredThrough := range decoded.CoveredThrough {
			l.addHandedCommands(&decoded.HandedCommands, &decoded.HandedCommands, &decoded.UndeliveredCommands, l.buildLostState(coveredThrough))
		}
	}
	return decoded
}

// buildLostState describes a consumer of which nothing is known, except that it may have acted on each entry up to position.
func (l *Log) buildLostState(position uint64) *consumerState {
	lost := &consumerState{Position: position, EpochGap: l.computeEpochGap(), View: &view{Targets: l.config.Targets}}
	lost.ForgottenThrough = position
	return lost
}

// initializeState tells the new state of name what deleted consumers have done.
func (t *tombstones) initializeState(name string, state *consumerState) {
	state.Epoch, state.InheritedCommands = t.LastEpoch, slices.Clone(t.HandedCommands)
	state.RecoveredThrough, state.UnreadAtDeletion = max(t.MergedThrough, t.CoveredThrough[name]), t.Unread[name]
	state.UncertainThrough, state.InheritedUndelivered = t.EvictedThrough, slices.Clone(t.UndeliveredCommands)
}

// removeState replaces the state file of a consumer with a tombstone.
func (t *tombstones) removeState(log *Log, name string, state *consumerState) error {
	t.LastEpoch = max(t.LastEpoch, state.Epoch+state.EpochGap)
	log.addHandedCommands(&t.HandedCommands, &t.HandedCommands, &t.UndeliveredCommands, state)
	t.addName(name, state)
	encoded, err := json.Marshal(t)
	if err != nil {
		return err
	}
	if err := log.store.WriteState(tombstonesStateName, encoded); err != nil {
		return err
	}
	return log.store.RemoveState(stateNamePrefix + name)
}

func (t *tombstones) addName(name string, state *consumerState) {
	if t.CoveredThrough == nil {
		t.CoveredThrough = map[string]uint64{}
	}
	if t.Unread == nil {
		t.Unread = map[string]sequenceSet{}
	}
	unread := slices.Clone(state.UnreadAtDeletion)
	unread.removeRange(0, state.Position)
	for sequence := range state.Deferred.iterateElements() {
		if !state.wasHandedOut(sequence) && !state.isCoveredByLostState(sequence) && sequence > state.UncertainThrough {
			unread.add(sequence)
		}
	}
	for sequence := range t.UndeliveredCommands.iterateElements() { // As recovered commands, they would count as possibly run.
		if !t.HandedCommands.contains(sequence) && !state.isCoveredByLostState(sequence) && sequence > state.UncertainThrough {
			unread.add(sequence)
		}
	}
	coveredThrough := max(state.Position, state.RecoveredThrough)
	if state.UncertainThrough > t.EvictedThrough {
		coveredThrough = max(coveredThrough, state.UncertainThrough)
	}
	if t.CoveredThrough[name], t.Unread[name] = coveredThrough, unread; len(t.CoveredThrough) > maxTombstoneCount {
		oldest := slices.MinFunc(slices.Sorted(maps.Keys(t.CoveredThrough)), func(a, b string) int {
			return cmp.Compare(t.CoveredThrough[a], t.CoveredThrough[b])
		})
		t.EvictedThrough = max(t.EvictedThrough, t.CoveredThrough[oldest])
		delete(t.CoveredThrough, oldest)
		delete(t.Unread, oldest)
	}
}
