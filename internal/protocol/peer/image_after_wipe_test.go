package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func TestImageFromBeforeAWipeIsNoticedByAWitnessThatItNeverReached(t *testing.T) {
	t.Parallel()
	f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
	witnesses[0].host.Offline = true
	f.restore(station, nil, neighbor)
	f.Run(2 * time.Minute)
	restoreImage := f.takeDiskImage(station)
	witnesses[0].host.Offline = false
	clear(station.states)
	f.restore(station, nil, neighbor)
	f.Run(2 * time.Minute)
	f.runCommand(neighbor, station, 1)
	setOffline(true, witnesses[1:]...)
	restoreImage(neighbor)
	f.Run(2 * time.Minute)
	knownbug.ExpectFailure(t, "U3", station.checkSingleAction("sound"))
}
