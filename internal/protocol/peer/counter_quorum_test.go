package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

// Regression: a metered station asked a quorum only for a command that arrived within the wait after its start.
func TestMeteredImageAsksAQuorumBeforeALateCommand(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f, station, witnesses, neighbor := newEnrolledStation(t, seed, meteredClass)
		restoreImage, command := f.takeDiskImage(station), f.newCommand(0)
		setOffline(true, witnesses[0]) // It keeps the statement from before the image.
		f.restart(station, neighbor)
		f.publishAt(command, neighbor)
		f.Run(10 * time.Minute)
		f.requireActions(station, "sound")
		station.host.Offline, witnesses[0].host.Offline = true, false
		f.settle()
		catchUpAt := f.Now() + 25*time.Second
		station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
			return f.Now() >= catchUpAt || kind.Protocol() != wire.KindTransfer
		}
		setOffline(false, station)
		setOffline(true, witnesses[1:]...)
		restoreImage(neighbor)
		f.requireDelivery(command, 2*time.Minute, station)
		setOffline(false, witnesses...)
		f.Run(3 * time.Minute)
		f.requireActions(station, "sound")
	}
}

func TestMeteredStationSeeksAQuorumForACommandInItsLog(t *testing.T) {
	t.Parallel()
	for _, hasCommand := range []bool{true, false} {
		f, station, witnesses, neighbor := newEnrolledStation(t, 1, meteredClass)
		if hasCommand {
			f.runCommand(neighbor, station, 1)
		}
		for _, w := range witnesses[1:] {
			w.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != witness.KindCounter }
		}
		f.restart(station, neighbor)
		f.Run(8 * time.Second)
		isSeeking := slices.ContainsFunc(witnesses[1:], func(w *testPeer) bool {
			l := station.endpoint.FindLink(w.getSerial())
			return l != nil && station.witnesses.IsBusy(f.Now(), l)
		})
		if isSeeking != hasCommand {
			t.Errorf("command in the log %t: the station seeks a second answer %t", hasCommand, isSeeking)
		}
	}
}

// Regression: the answer of a witness that had lost its counters released the setpoints of an image.
func TestEmptyCounterAnswerReleasesNoSetpoint(t *testing.T) {
	t.Parallel()
	f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
	setpoint, actuator := f.newAction("open", 0), station.actuator
	station.actuator = nil // The consumer is stopped.
	f.publishAt(setpoint, neighbor)
	f.Run(liveDeadline)
	station.actuator = actuator
	restoreImage := f.takeDiskImage(station)
	f.restart(station, neighbor)
	f.settle()
	f.publishAt(f.newAction("close", 0), neighbor)
	f.Run(5 * time.Minute)
	f.requireActions(station, "open", "close")
	setOffline(true, station)
	f.restore(witnesses[0], nil, witnesses[1:]...)
	f.settle()
	answerAt := f.Now() + 5*time.Second
	for _, w := range witnesses[1:] {
		w.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
			return f.Now() >= answerAt || kind != witness.KindCounter
		}
	}
	station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		return f.Now() >= answerAt || kind.Protocol() != wire.KindTransfer
	}
	setOffline(false, station)
	restoreImage(neighbor)
	actuator.held, actuator.actions = append(actuator.held, setpoint.ID), nil
	f.Run(2 * time.Minute)
	f.requireActions(station, "close")
}

// Regression: beyond 256 starts without a comparison, an image and the disk that succeeded it continued the same run.
func TestImageIsNoticedAfterMoreStartsThanTheCounterLists(t *testing.T) {
	t.Parallel()
	const maxRunCount = 256
	f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
	restartOffline := func(startCount int) {
		for range startCount {
			f.restart(station, neighbor)
			f.Run(time.Second)
		}
	}
	setOffline(true, station)
	restartOffline(maxRunCount + 1)
	restoreImage := f.takeDiskImage(station)
	setOffline(false, station)
	f.restart(station, neighbor)
	if f.runCommand(neighbor, station, 1); station.witnesses.GetRestoreEpoch() != 0 {
		t.Fatal("the intact disk has started a recovery")
	}
	setOffline(true, append(witnesses, station)...)
	restoreImage(neighbor)
	restartOffline(10) // The count overtakes that of the lost disk.
	setOffline(false, append(witnesses, station)...)
	f.Run(3 * time.Minute)
	f.requireActions(station, "sound")
}

// Regression: 256 starts in an outage displaced the run whose statement a witness held, so the intact disk seemed old.
func TestStartsDuringAnOutageDisplaceNoStatedRun(t *testing.T) {
	t.Parallel()
	const maxRunCount = 256
	f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
	setOffline(true, witnesses[1:]...) // One answer ends no comparison.
	f.restart(station, neighbor)
	f.Run(time.Minute)
	setOffline(true, station)
	for range maxRunCount + 1 {
		f.restart(station, neighbor)
		f.Run(time.Second)
	}
	f.publishAt(f.newCommand(0), neighbor)
	f.Run(time.Minute)
	setOffline(false, station)
	f.restart(station, neighbor)
	f.Run(time.Minute)
	setOffline(false, witnesses...)
	if f.Run(2 * time.Minute); station.witnesses.GetRestoreEpoch() != 0 {
		t.Error("the intact disk has started a recovery")
	}
	f.requireActions(station, "sound")
}
