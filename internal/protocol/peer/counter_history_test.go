package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

// Regression: each start raised the restored count, until no statement exceeded it.
func TestStartsWithoutALinkDoNotHideADiskImage(t *testing.T) {
	t.Parallel()
	for _, startCount := range []int{1, 3, 300} {
		f, station, _, neighbor := newEnrolledStation(t, 1, cellularClass)
		restoreImage := f.takeDiskImage(station)
		f.runCommand(neighbor, station, 1)
		station.host.Offline = true
		restoreImage(neighbor)
		for range startCount {
			f.Run(time.Second)
			f.restart(station, neighbor)
		}
		station.host.Offline = false
		f.Run(2 * time.Minute)
		f.runCommand(neighbor, station, 2)
	}
}

// One witness is no quorum, so no comparison ends, and that witness shows the statements of all these runs.
func TestStatementsOfUncomparedRunsStartNoRecovery(t *testing.T) {
	t.Parallel()
	f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
	setOffline(true, witnesses[1:]...)
	for index := range 300 {
		f.restart(station, neighbor, witnesses[0])
		if f.Run(time.Duration(index%4) * time.Second); station.IsRecovering() {
			t.Fatalf("start %d began a recovery", index)
		}
	}
}

// Regression: a statement of the time after the image counted as one of the disk whose loss had begun the image's epoch.
func TestImageOfARecoveredDiskIsNoticed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ predatesCounter, isWiped bool }{
		"second restore":                     {false, false},
		"restore after a wipe":               {false, true},
		"second restore of an older release": {true, false},
		"older release after a wipe":         {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
			witnesses[0].host.Offline = true
			f.restore(station, nil, neighbor)
			f.Run(2 * time.Minute)
			if test.predatesCounter {
				delete(station.states, witness.CounterStateName)
			}
			restoreImage := f.takeDiskImage(station)
			if witnesses[0].host.Offline = false; test.isWiped {
				clear(station.states)
				f.restore(station, nil, neighbor)
			} else {
				f.restart(station, neighbor)
				f.Run(2 * time.Minute)
				restoreImage(neighbor)
			}
			f.Run(2 * time.Minute)
			f.runCommand(neighbor, station, 1)
			f.delayCounterAnswers(5*time.Second, witnesses[1:])
			restoreImage(neighbor)
			f.Run(2 * time.Minute)
			f.runCommand(neighbor, station, 2)
		})
	}
}

// Regression: a damaged counter counted as 0, and the recovery skipped the pending command.
func TestDamagedCounterSkipsNoCommand(t *testing.T) {
	t.Parallel()
	f, station, _, neighbor := newEnrolledStation(t, 1, cellularClass)
	for range 3 {
		f.restart(station, neighbor)
		f.Run(liveDeadline)
	}
	station.host.Offline, station.states[witness.CounterStateName] = true, []byte{}
	f.restart(station, neighbor)
	f.runCommand(neighbor, station, 0)
	station.host.Offline = false
	f.restart(station, neighbor)
	f.Run(liveDeadline)
	f.requireActions(station, "sound")
	restoreImage := f.takeDiskImage(station)
	f.runCommand(neighbor, station, 2)
	restoreImage(neighbor)
	f.Run(time.Minute)
	f.runCommand(neighbor, station, 3)
}

// Regression: a disk without a counter passed for a first start, for which one answer suffices.
func TestImageOfAnEarlierReleaseWaitsForAQuorum(t *testing.T) {
	t.Parallel()
	f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
	delete(station.states, witness.CounterStateName)
	restoreImage := f.takeDiskImage(station)
	f.runCommand(neighbor, station, 1)
	clear(witnesses[0].states)
	f.restart(witnesses[0])
	f.delayCounterAnswers(5*time.Second, witnesses[1:])
	restoreImage(neighbor)
	f.Run(2 * time.Minute)
	f.runCommand(neighbor, station, 2)
}

func (f *testFleet) delayCounterAnswers(delay time.Duration, witnesses []*testPeer) {
	answerAt := f.Now() + delay
	for _, w := range witnesses {
		w.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
			return kind != witness.KindCounter || f.Now() > answerAt
		}
	}
}

func TestStartsThatReachOneWitnessDisplaceNoRunOfAnother(t *testing.T) {
	t.Parallel()
	const maxRunCount = 256
	f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
	setOffline(true, witnesses[1:]...) // One answer ends no comparison.
	f.restart(station, neighbor)
	f.Run(time.Minute)
	setOffline(true, witnesses[0])
	setOffline(false, witnesses[1])
	for range maxRunCount + 40 {
		f.restart(station, neighbor)
		f.Run(8 * time.Second)
	}
	setOffline(true, station)
	f.publishAt(f.newCommand(0), neighbor)
	f.Run(time.Minute)
	setOffline(false, station)
	setOffline(false, witnesses...)
	setOffline(true, witnesses[2])
	f.restart(station, neighbor)
	if f.Run(2 * time.Minute); station.witnesses.GetRestoreEpoch() != 0 {
		t.Error("the intact disk has started a recovery")
	}
	f.requireActions(station, "sound")
}
