package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

// Regression: only the counter named the epoch of a restore, so its damage discarded the snapshot.
func TestDamagedCounterSkipsNoCommandAfterARestoredImage(t *testing.T) {
	t.Parallel()
	f, station, _, neighbor := newEnrolledStation(t, 1, cellularClass)
	restoreImage := f.takeDiskImage(station)
	f.restart(station, neighbor)
	f.Run(2 * time.Minute)
	restoreImage(neighbor)
	f.Run(2 * time.Minute)
	epoch := station.GetRestoreEpoch()
	station.host.Offline = true
	f.runCommand(neighbor, station, 0)
	station.host.Offline, station.states[witness.CounterStateName] = false, []byte{}
	if f.restart(station, neighbor); epoch == 0 || station.GetRestoreEpoch() != epoch {
		t.Errorf("restore epoch %d, expected %d and not 0", station.GetRestoreEpoch(), epoch)
	}
	f.Run(liveDeadline)
	f.requireActions(station, "sound")

	station.states[witness.CounterStateName] = []byte{}
	if f.restore(station, nil, neighbor); !station.IsRecovering() {
		t.Error("a new epoch of the store continued the snapshot of the restore, expected a recovery")
	}
}
