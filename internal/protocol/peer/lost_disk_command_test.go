package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// Regression: the answers to requests with the age of the image's log closed the snapshot that the counter had reopened.
func TestImageFromDuringARecoveryRepeatsNoCommand(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		f, station, _, neighbor := newEnrolledStation(t, seed, cellularClass)
		station.config.BootID, station.host.Offline = "first", true
		f.restore(station, nil, neighbor)
		f.Run(10 * time.Second)
		restoreImage := f.takeDiskImage(station)
		station.host.Offline = false
		f.requireEndOfRecovery(time.Minute, station)
		f.runCommand(neighbor, station, 1)
		restoreImage(neighbor)
		f.Run(3 * time.Minute)
		f.requireActions(station, "sound")
	}
}

// Regression: the command was a first attempt, since the witnesses that answered had lacked it.
func TestCommandFromAPartitionIsNoFirstAttemptAfterAWipe(t *testing.T) {
	t.Parallel()
	for name, hasLaterOrder := range map[string]bool{"above the bound": false, "below the bound": true} {
		t.Run(name, func(t *testing.T) {
			f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
			station.setClock(0)
			setOffline(true, witnesses[1:]...)
			f.runCommand(neighbor, station, 1)
			setOffline(true, witnesses[0], neighbor, station)
			setOffline(false, witnesses[1:]...)
			if f.settle(); hasLaterOrder {
				f.publishAt(f.newAction("close", 0), witnesses[1])
			}
			station.host.Offline = false
			f.restore(station, nil, neighbor)
			f.Run(5 * time.Minute)
			expected := append(slices.Clone(station.actuator.actions), "sound again")
			setOffline(false, witnesses[0], neighbor)
			f.Run(5 * time.Minute)
			f.requireActions(station, expected...)
		})
	}
}

// A command can be drafted long before its publication, and a recovered station must not depend on its witnesses.
func TestCommandDraftedBeforeAWipeIsAFirstAttemptIfItIsPublishedLater(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(f *testFleet, witnesses []*testPeer){
		"running witnesses": func(*testFleet, []*testPeer) {},
		"dead witnesses":    func(_ *testFleet, witnesses []*testPeer) { setOffline(true, witnesses...) },
		"restarted witnesses": func(f *testFleet, witnesses []*testPeer) {
			for index, w := range witnesses {
				f.restart(w, witnesses[:index]...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
			command := f.newCommand(0)
			for _, p := range append(slices.Clone(witnesses), station) {
				p.setClock(0)
			}
			for index, w := range witnesses {
				f.restart(w, witnesses[:index]...)
			}
			f.settle()
			f.restore(station, nil, neighbor)
			f.requireEndOfRecovery(time.Minute, station)
			station.host.Offline = true
			f.settle()
			f.publishAt(command, neighbor)
			f.Run(10 * time.Minute)
			disturb(f, witnesses)
			station.host.Offline = false
			f.Run(3 * time.Minute)
			f.requireActions(station, "sound")
		})
	}
}

// The backlog keeps the recovery open, and only the catch-up brings the command.
func TestCommandDraftedBeforeAWipeIsAFirstAttemptDuringTheRecovery(t *testing.T) {
	t.Parallel()
	f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
	f.publishAt(f.newOrder(64), neighbor)
	f.settle()
	command := f.newCommand(0)
	station.setClock(0)
	f.settle()
	station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() != wire.KindTransfer }
	f.restore(station, nil, neighbor)
	f.settle()
	f.publishAt(command, witnesses[0])
	if f.Run(10 * time.Minute); !station.witnesses.IsRecovering() {
		t.Fatal("the recovery has ended without the backlog")
	}
	station.filterIncoming = nil
	f.Run(5 * time.Minute)
	f.requireActions(station, "sound")
}
