package daemon

import "marrowbasin.example/quorumcast/internal/protocol/witness"

// loadWitnesses adds the witnesses' certificates to states. It moves those that an earlier release kept in the store.
func (d *Daemon) loadWitnesses(states map[string][]byte) {
	directory, inStore := d.options.Directory, states[witness.DirectoryStateName]
	saved, err := directory.LoadWitnesses()
	if len(saved) > 0 {
		states[witness.DirectoryStateName] = saved
	} else if err == nil && inStore != nil {
		err = directory.SaveWitnesses(inStore)
	}
	if err == nil && inStore != nil {
		err = d.store.RemoveState(witness.DirectoryStateName)
	}
	if err != nil {
		d.options.Logger.Warn("cannot read or move the saved keys of the witnesses", "path", directory.WitnessesPath(), "error", err)
	}
}
