package peer

import (
	"maps"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// takeDiskImage returns a function that starts p from its present disk, in its present epoch.
func (f *testFleet) takeDiskImage(p *testPeer) (restoreImage func(pinned ...*testPeer)) {
	states, index, config := maps.Clone(p.states), p.orderSet.Index().Clone(), p.config
	return func(pinned ...*testPeer) {
		p.states, p.actuator.position, p.actuator.held = maps.Clone(states), len(p.deliveries), nil
		config.State, config.Index, config.Pinned = maps.Clone(states), p.reloadIndex(index), nil
		f.startCore(p, config, pinned)
	}
}

// newEnrolledStation returns a station that has run since its enrollment, its witnesses, and a neighbor that is none of them.
func newEnrolledStation(t *testing.T, seed uint64, class record.LinkClass) (f *testFleet, station *testPeer, witnesses []*testPeer, neighbor *testPeer) {
	f = newTestFleet(t, seed)
	witnesses = f.addRelays(0)
	neighbor, station = f.addPeer(wiredClass, witnesses...), f.addStation(class)
	station.setWitnesses(witnesses...)
	f.enrollAnew(station, neighbor)
	f.Run(5 * time.Minute)
	return f, station, witnesses, neighbor
}

// runCommand publishes a command at entry, and fails the test unless station has then run expectedCount in all, each as a first attempt.
func (f *testFleet) runCommand(entry, station *testPeer, expectedCount int) {
	f.t.Helper()
	f.publishAt(f.newCommand(0), entry)
	f.Run(liveDeadline)
	f.requireActions(station, slices.Repeat([]string{"sound"}, expectedCount)...)
}

// Regression: a disk image keeps all file metadata, so the commands since the image ran again as first attempts.
func TestRestoredDiskImageRepeatsNoCommand(t *testing.T) {
	t.Parallel()
	for name, class := range map[string]record.LinkClass{"cellular": cellularClass, "metered": meteredClass} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				f, station, witnesses, neighbor := newEnrolledStation(t, seed, class)
				restoreImage := f.takeDiskImage(station)
				for round := range 3 {
					f.runCommand(neighbor, station, round+1)
					for index, w := range witnesses {
						f.restart(w, witnesses[:index]...)
					}
					station.host.Offline = round == 1 // The modem needs longer than the wait after the start.
					restoreImage(neighbor)
					f.Run(time.Minute)
					station.host.Offline = false
					f.requireEndOfRecovery(3*time.Minute, station)
				}
				f.runCommand(neighbor, station, 4)
			}
		})
	}
}

func TestImageIsNoticedAfterOtherLosses(t *testing.T) {
	t.Parallel()
	for name, isStationWiped := range map[string]bool{"wipe of the station": true, "wipe of a witness": false} {
		t.Run(name, func(t *testing.T) {
			f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
			restoreImage := f.takeDiskImage(station)
			if isStationWiped {
				f.restore(station, nil, neighbor)
				f.settle()
			}
			f.runCommand(neighbor, station, 1)
			if !isStationWiped {
				f.restore(witnesses[0], nil, witnesses[1:]...)
				f.settle()
			}
			restoreImage(neighbor)
			f.settle()
			f.runCommand(neighbor, station, 2)
		})
	}
}

// Regression: a second copy of an enrollment directory believed one witness that lacked the command.
func TestCopyOfAnEnrollmentDirectoryIsNoticed(t *testing.T) {
	t.Parallel()
	f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
	witnesses[0].filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() != wire.KindTransfer }
	f.runCommand(neighbor, station, 1)
	setOffline(true, witnesses[1:]...)
	clear(station.states)
	f.enrollAnew(station, neighbor)
	f.settle()
	setOffline(false, witnesses...)
	f.requireEndOfRecovery(3*time.Minute, station)
	f.runCommand(neighbor, station, 2)
}

// A recovery would skip the commands that were published while the station was off.
func TestIntactDiskStartsNoRecovery(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(f *testFleet, station *testPeer, witnesses []*testPeer){
		"honest witnesses": func(*testFleet, *testPeer, []*testPeer) {},
		"dead witnesses":   func(_ *testFleet, _ *testPeer, witnesses []*testPeer) { setOffline(true, witnesses...) },
		"witnesses of an earlier release": func(_ *testFleet, _ *testPeer, witnesses []*testPeer) {
			for _, w := range witnesses {
				w.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != witness.KindCounter }
			}
		},
		"witnesses that raise the count": func(_ *testFleet, _ *testPeer, witnesses []*testPeer) {
			for _, w := range witnesses {
				w.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
					if message.Kind == witness.KindCounterAnswer {
						message.Body[1], message.Body[17] = 0x7f, ^message.Body[17] // the count and the run
					}
					return true
				}
			}
		},
		"witness that missed a recovery": func(f *testFleet, station *testPeer, witnesses []*testPeer) {
			witnesses[0].host.Offline = true
			for index, w := range witnesses[1:] {
				clear(w.states)
				f.restart(w, witnesses[1:index+1]...)
			}
			f.restore(station, nil, witnesses[1])
			f.requireEndOfRecovery(3*time.Minute, station)
			station.host.Offline, witnesses[0].host.Offline = true, false
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
			f.runCommand(neighbor, station, 1)
			prepare(f, station, witnesses)
			station.host.Offline = true
			f.runCommand(neighbor, station, 1)
			station.host.Offline = false
			f.restart(station, neighbor)
			f.Run(15 * time.Second)
			f.requireActions(station, "sound", "sound")
			command := f.newCommand(0)
			f.publishAt(command, neighbor)
			f.requireLive(command, 3*time.Second, station)
		})
	}
}

func TestRestoredSnapshotOfARunningMachineRepeatsNoCommand(t *testing.T) {
	t.Parallel()
	f, station, _, neighbor := newEnrolledStation(t, 1, cellularClass)
	clock := (&steppingClock{offset: -time.Minute}).install(station)
	f.restart(station, neighbor)
	f.settle()
	memory, states := station.Peer, maps.Clone(station.states)
	f.restart(station, neighbor)
	f.runCommand(neighbor, station, 1)
	station.Peer, station.states, clock.offset = memory, states, 0
	f.Run(3 * time.Minute)
	f.runCommand(neighbor, station, 2)
}
