package peer

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

const year = 365 * 24 * time.Hour

// addRelays returns three connected relays that hold orderCount orders.
func (f *testFleet) addRelays(orderCount int) (relays []*testPeer) {
	for range 3 {
		relays = append(relays, f.addPeer(wiredClass, relays...))
	}
	f.settle()
	for range orderCount {
		f.publishAt(f.newOrder(900), relays...)
		f.Run(time.Second)
	}
	return relays
}

// addClockedWitnesses returns connected peers whose clocks are wrong by offsets.
func (f *testFleet) addClockedWitnesses(offsets ...time.Duration) []*testPeer {
	witnesses := f.addPeers(len(offsets), wiredClass)
	for index, w := range witnesses {
		w.setClock(offsets[index])
		f.restart(w, witnesses[:index]...)
	}
	return witnesses
}

func (f *testFleet) addClockedStation(offset time.Duration, witnesses ...*testPeer) *testPeer {
	station := f.addStation(cellularClass)
	station.setClock(offset)
	f.restart(station, witnesses...)
	return station
}

func setOffline(isOffline bool, peers ...*testPeer) {
	for _, p := range peers {
		p.host.Offline = isOffline
	}
}

// setWitnesses takes effect at the next start of p.
func (p *testPeer) setWitnesses(witnesses ...*testPeer) {
	p.config.Bootstrap = make([]netip.AddrPort, len(witnesses))
	for index, w := range witnesses {
		p.config.Bootstrap[index] = w.host.Address
	}
}

// setClock gives p, from its next start, a wall clock that is wrong by offset.
func (p *testPeer) setClock(offset time.Duration) { (&steppingClock{offset: offset}).install(p) }

// setSynchronized makes the kernel report p's clock as synchronized, from its next start.
func (p *testPeer) setSynchronized() { p.config.IsWallClockSynchronized = func() bool { return true } }

// steppingClock is a wall clock that a test can change while its peer runs.
type steppingClock struct{ offset, suspendedTime time.Duration }

// install takes effect at the next start of p.
func (c *steppingClock) install(p *testPeer) *steppingClock {
	p.config.WallClock = c.read
	return c
}

func (c *steppingClock) read(now time.Duration) int64 {
	return credentials.Epoch + (now + c.offset + c.suspendedTime).Milliseconds()
}

// enrollAnew replaces p's core with that of a device that has never run.
func (f *testFleet) enrollAnew(p *testPeer, pinned ...*testPeer) {
	config := p.config
	config.Pinned, config.LogEpoch, config.IsNeverRun = nil, 1, true
	clear(p.journal)
	f.startCore(p, config, pinned)
}

// takeDiskImage returns a function that starts p from its present disk, in its present epoch.
func (f *testFleet) takeDiskImage(p *testPeer) (restoreImage func(pinned ...*testPeer)) {
	states, journal, index, config := maps.Clone(p.states), maps.Clone(p.journal), p.cloneSyncedIndex(), p.config
	return func(pinned ...*testPeer) {
		p.states, p.journal = maps.Clone(states), maps.Clone(journal)
		config.State, config.Journal, config.Index, config.Pinned = maps.Clone(states), maps.Clone(journal), p.reloadIndex(index), nil
		f.startCore(p, config, pinned)
	}
}

func (f *testFleet) publishNewOrder(p *testPeer) credentials.Order {
	order := f.newOrder(128)
	f.publishAt(order, p)
	return order
}

func (f *testFleet) requireEndOfRecovery(timeout time.Duration, peers ...*testPeer) {
	f.t.Helper()
	end := f.Now() + timeout
	for _, p := range peers {
		if !f.RunUntil(end-f.Now(), func() bool { return !p.IsRecovering() && p.Status(f.Now()).Synchronized }) {
			f.t.Fatalf("peer %d did not end its recovery within %v: recovering %v, current %v, evidence %+v",
				p.getSerial(), timeout, p.IsRecovering(), p.Status(f.Now()).Checkpoint.IsCurrent, p.GetEvidence(f.Now()))
		}
	}
}

// newWipedStation returns a station that has run "open", "close" and "sound", and now holds only "open". Its four witnesses are down.
func newWipedStation(t *testing.T, seed uint64) (f *testFleet, station *testPeer, witnesses []*testPeer) {
	f = newTestFleet(t, seed)
	witnesses = f.addRelays(0)
	witnesses = append(witnesses, f.addPeer(wiredClass, witnesses...))
	stale := f.addPeer(wiredClass)
	station = f.addStation(cellularClass, witnesses...)
	f.settle()
	open := f.newAction("open", 0)
	f.publishAt(open, stale)
	for _, order := range []credentials.Order{open, f.newAction("close", 0), f.newCommand(0)} {
		f.publishAt(order, witnesses...)
		f.requireDelivery(order, liveDeadline, station)
	}
	for range 60 {
		f.Run(100 * time.Millisecond)
		f.publishAt(f.newOrder(100), witnesses...)
	}
	f.settle()
	f.requireActions(station, "open", "close", "sound")
	setOffline(true, witnesses...)
	station.setWitnesses(witnesses...)
	f.restore(station, nil, append(witnesses, stale)...)
	station.actuator.actions = nil
	f.requireDelivery(open, liveDeadline, station)
	return f, station, witnesses
}

func (f *testFleet) requireOpenFence(p *testPeer, expectedAwaitedCount int) {
	f.t.Helper()
	status := p.Status(f.Now())
	awaited := slices.DeleteFunc(status.Witnesses.Witnesses, func(w witness.Description) bool { return !w.IsAwaited })
	if isOpen := status.Witnesses.Evidence.IsFenceOpen; !isOpen || status.Synchronized || len(awaited) != expectedAwaitedCount {
		f.t.Fatalf("fence open %t, synchronized %t, awaited witnesses %v, expected true, false and %d",
			isOpen, status.Synchronized, awaited, expectedAwaitedCount)
	}
	f.requireActions(p)
}
