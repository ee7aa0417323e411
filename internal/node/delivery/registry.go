package delivery

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
)

const (
	registryStateName = "consumers"
	// maxRemovedNameCount bounds registry.RemovedThrough. Beyond it, the elements are merged into UnknownThrough.
	maxRemovedNameCount = 256
)

// registry tells a consumer whose state was lost or deleted from one that never existed. The former may have acted
// on the entries that the log held at the time, so they count as recovered when it is opened again.
type registry struct {
	LogEpoch uint64 `json:"log_epoch,omitempty"`
	// Names lists the consumers that have a state.
	Names []string `json:"names,omitempty"`
	// RemovedThrough has, for each name whose state is gone, the last entry that the state may have covered.
	RemovedThrough map[string]uint64 `json:"removed_through,omitempty"`
	// UnknownThrough is the same for every name, after the loss of the registry itself.
	UnknownThrough uint64 `json:"unknown_through,omitempty"`

	// saved is the content of the state file.
	saved []byte
}

// loadRegistry requires that c.states is loaded.
func (c *Consumers) loadRegistry(encoded []byte) {
	r, lastSequence := &c.registry, c.log.store.LastSequence()
	if json.Unmarshal(encoded, r) != nil {
		*r = registry{UnknownThrough: lastSequence}
	}
	if r.LogEpoch != c.log.config.LogEpoch {
		r.UnknownThrough = min(r.UnknownThrough, lastSequence)
		for name := range r.RemovedThrough {
			r.RemovedThrough[name] = lastSequence
		}
	}
	r.LogEpoch, r.saved = c.log.config.LogEpoch, encoded
	for _, name := range slices.Clone(r.Names) {
		if c.states[name] == nil {
			r.removeName(name, lastSequence)
		}
	}
	r.Names = slices.Sorted(maps.Keys(c.states))
	_ = r.save(c.log.store) // The store reports the failure. The next start then counts more entries as recovered, which is safe.
}

func (r *registry) getRecoveredThrough(name string) uint64 {
	return max(r.UnknownThrough, r.RemovedThrough[name])
}

func (r *registry) addName(name string) {
	if index, exists := slices.BinarySearch(r.Names, name); !exists {
		r.Names = slices.Insert(r.Names, index, name)
	}
	delete(r.RemovedThrough, name)
}

func (r *registry) removeName(name string, coveredThrough uint64) {
	r.Names = slices.DeleteFunc(r.Names, func(listed string) bool { return listed == name })
	if r.RemovedThrough == nil {
		r.RemovedThrough = map[string]uint64{}
	}
	if r.RemovedThrough[name] = coveredThrough; len(r.RemovedThrough) > maxRemovedNameCount {
		r.UnknownThrough = max(r.UnknownThrough, slices.Max(slices.Collect(maps.Values(r.RemovedThrough))))
		r.RemovedThrough = nil
	}
}

// save writes the registry if it has changed.
func (r *registry) save(storage Storage) error {
	encoded, err := json.Marshal(r)
	if err != nil || bytes.Equal(encoded, r.saved) {
		return err
	}
	if err := storage.WriteState(registryStateName, encoded); err != nil {
		return err
	}
	r.saved = encoded
	return nil
}
