package delivery

import (
	"encoding/json"
	"maps"
	"slices"
)

const (
	// The store starts a new epoch if a state whose name begins with "consumer" is lost.
	tombstonesStateName = "consumers"
	// maxTombstoneCount bounds tombstones.CoveredThrough. Beyond it, the elements are merged into MergedThrough.
	maxTombstoneCount = 256
)

// tombstones records the last entry that each deleted consumer may have acted on. If its name
// is opened again, the entries up to that one count as recovered, so no one-shot command is repeated.
type tombstones struct {
	LogEpoch       uint64            `json:"log_epoch,omitempty"`
	CoveredThrough map[string]uint64 `json:"covered_through,omitempty"`
	// MergedThrough applies to every name.
	MergedThrough uint64 `json:"merged_through,omitempty"`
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
	return decoded
}

func (t *tombstones) getCoveredThrough(name string) uint64 {
	return max(t.MergedThrough, t.CoveredThrough[name])
}

// removeState replaces the state file of a consumer with a tombstone.
func (t *tombstones) removeState(storage Storage, name string, coveredThrough uint64) error {
	if t.CoveredThrough == nil {
		t.CoveredThrough = map[string]uint64{}
	}
	if t.CoveredThrough[name] = coveredThrough; len(t.CoveredThrough) > maxTombstoneCount {
		t.MergedThrough = max(t.MergedThrough, slices.Max(slices.Collect(maps.Values(t.CoveredThrough))))
		t.CoveredThrough = nil
	}
	encoded, err := json.Marshal(t)
	if err != nil {
		return err
	}
	if err := storage.WriteState(tombstonesStateName, encoded); err != nil {
		return err
	}
	return storage.RemoveState(stateNamePrefix + name)
}
