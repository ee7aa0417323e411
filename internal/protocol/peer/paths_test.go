package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// The tests of this file run each rule of acceptance over each kind of path.

// pathFleet has a station whose orders all come from source, over one kind of path.
type pathFleet struct {
	*testFleet
	source, station *testPeer
	// setOutage starts or ends an outage of the station's path. The station's site is not affected.
	setOutage func(isDown bool)
	// restartStation restarts the station with further pinned neighbors.
	restartStation func(pinned ...*testPeer)
}

func newLinkPath(t *testing.T, seed uint64) *pathFleet {
	f := &pathFleet{testFleet: newTestFleet(t, seed)}
	f.source = f.addPeer(wiredClass)
	f.station = f.addStation(cellularClass, f.source)
	f.restartStation = func(pinned ...*testPeer) { f.restart(f.station, append(pinned, f.source)...) }
	f.setOutage = func(isDown bool) {
		f.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
			return !isDown || from != f.source.host && to != f.source.host
		}
	}
	f.settle()
	return f
}

// newTunnelPath models TCP at about 100 kbit/s: it loses nothing, and delivers the packets of an outage late and in order.
func newTunnelPath(t *testing.T, seed uint64) *pathFleet {
	const packetTime = 80 * time.Millisecond
	f := newLinkPath(t, seed)
	f.LossRate = 0
	restartStation := f.restartStation
	f.restartStation = func(pinned ...*testPeer) {
		restartStation(pinned...)
		f.station.SetTunneled(f.Now(), true)
	}
	var queue [][]byte
	f.setOutage = func(isDown bool) {
		f.Filter = func(from, to *virtualnet.Host, datagram []byte) bool {
			isQueued := from == f.source.host && to == f.station.host
			if isQueued {
				queue = append(queue, slices.Clone(datagram))
			}
			return !isQueued
		}
		if isDown {
			return
		}
		for ; len(queue) > 0; queue = queue[1:] {
			f.station.HandlePacket(f.Now(), f.source.host.Address, queue[0])
			f.Run(packetTime + time.Duration(len(queue[0])/500)*5*packetTime)
		}
		f.Filter = nil
	}
	f.restartStation()
	f.settle()
	return f
}

func newCellPath(t *testing.T, seed uint64) *pathFleet {
	cellFleet := newCellFleet(t, seed, 1, 2)
	f := &pathFleet{testFleet: cellFleet.testFleet, source: cellFleet.bases[0], station: cellFleet.stations[0]}
	upstream := slices.Concat(cellFleet.bases, cellFleet.witnesses)
	f.restartStation = func(pinned ...*testPeer) { f.restart(f.station, pinned...) }
	f.setOutage = func(isDown bool) {
		f.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
			return !isDown || !slices.ContainsFunc(upstream, func(p *testPeer) bool {
				return from == p.host && to == f.station.host || from == f.station.host && to == p.host
			})
		}
	}
	return f
}

// runOnEachPath runs test with several seeds, once the station acts on a new command at once.
func runOnEachPath(t *testing.T, test func(t *testing.T, f *pathFleet)) {
	t.Parallel()
	for name, newPath := range map[string]func(*testing.T, uint64) *pathFleet{"link": newLinkPath, "tunnel": newTunnelPath, "cell": newCellPath} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				f := newPath(t, seed)
				f.publishAt(f.newCommand(0), f.source)
				f.Run(liveDeadline)
				f.requireActions(f.station, "sound")
				f.station.actuator.actions = nil
				test(t, f)
			})
		}
	}
}

func TestNoPathRunsASetpointThatWasSupersededInAnOutage(t *testing.T) {
	runOnEachPath(t, func(_ *testing.T, f *pathFleet) {
		var expected []string
		for _, size := range []int{0, 900, 5000} {
			f.setOutage(true)
			f.publishAt(f.newAction("open", size), f.source)
			f.Run(3 * time.Second)
			f.publishAt(f.newAction("close", size), f.source)
			f.Run(4 * time.Second)
			f.setOutage(false)
			f.settle()
			expected = append(expected, "close")
			f.requireActions(f.station, expected...)
		}
	})
}

func TestNoPathRunsACommandThatWasCancelledInAnOutage(t *testing.T) {
	runOnEachPath(t, func(_ *testing.T, f *pathFleet) {
		f.setOutage(true)
		command := f.newAgedOrder(gateCommand, 0, "flush", 900)
		f.publishAt(command, f.source)
		f.Run(3 * time.Second)
		f.publishAt(f.newAgedOrder(record.Header{Subject: "gate", Tombstone: true}, 0, "", 0), f.source)
		f.Run(4 * time.Second)
		f.setOutage(false)
		f.requireDelivery(command, time.Minute, f.station)
		f.settle()
		f.requireActions(f.station)
	})
}

func TestEachPathRunsAnOrderThatAnOutageHasOnlyDelayed(t *testing.T) {
	runOnEachPath(t, func(_ *testing.T, f *pathFleet) {
		f.setOutage(true)
		order := f.newAction("open", 900)
		f.publishAt(order, f.source)
		f.Run(5 * time.Second)
		f.setOutage(false)
		f.requireDelivery(order, liveDeadline, f.station)
		f.Run(time.Second)
		f.requireActions(f.station, "open")
	})
}

func TestNoPathLetsAnOrderOvertakeARevocation(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, f *pathFleet) {
		for _, outage := range []time.Duration{2 * time.Second, 3 * time.Minute} { // The second ends the link at the source.
			stolen := f.addPeer(cellularClass, f.station)
			f.restartStation(stolen)
			f.settle()
			drill := f.newOrder(100)
			f.publishAt(drill, f.source)
			f.requireDelivery(drill, time.Minute, stolen)
			f.setOutage(true)
			f.source.Publish(f.Now(), 0, f.keys.Revoke(stolen.config.Certificate.DeviceKey))
			f.Run(outage + 9*time.Second)
			f.setOutage(false)
			secret := f.newOrder(100)
			f.publishAt(secret, f.source)
			f.requireDelivery(secret, 2*time.Minute, f.station)
			if f.settle(); stolen.orderSet.Contains(secret.ID) {
				t.Errorf("outage of %v: the revoked device has the order", outage)
			}
		}
	})
}

// The broadcast of an adopted order overtakes its supplement.
func TestCellStationFetchesAnOrderThatASupplementAdopts(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 20, 1, 1)
	station, base, missed := f.stations[0], f.bases[0], f.newOrder(100)
	f.Run(time.Second)
	f.rotateAt(f.witnesses[0])
	f.requireDelivery(f.publishOrder(100), liveDeadline, station)
	f.settle()
	station.ignoresCheckpoints = true
	base.filterOutgoing = func(l *link.Link, _ *link.Message) bool { return !cell.IsCellLink(l) }
	supplement := f.keys.Adopt(missed.ID)
	f.requirePublication(base, supplement, nil)
	f.requirePublication(base, missed.File, nil)
	f.Run(time.Second)
	base.filterOutgoing = nil
	f.requirePublication(station, supplement, nil)
	f.requireDelivery(missed, 5*time.Second, station)
}

func TestCellStationRejoinsABaseThatHasDroppedItsLink(t *testing.T) {
	t.Parallel()
	for _, hearsBase := range []bool{false, true} {
		f := newCellFleet(t, 21, 1, 2)
		station, base := f.stations[0], f.bases[0]
		f.Run(5 * time.Minute)
		countStations := func() int { return base.Status(f.Now()).Cell.StationCount }
		f.Filter = func(from, to *virtualnet.Host, datagram []byte) bool {
			return from != station.host && (to != station.host || hearsBase && cell.IsBroadcast(datagram))
		}
		base.endpoint.FindLink(station.getSerial()).Probe()
		if !f.RunUntil(5*time.Minute, func() bool { return countStations() == 1 }) {
			t.Fatal("the base has kept the link for 5 minutes")
		}
		f.Filter, f.LossRate = nil, 0
		if !f.RunUntil(2*time.Minute, func() bool { return countStations() == 2 }) {
			t.Errorf("hearsBase %t: the base counts 1 station after 2 minutes, expected 2", hearsBase)
		}
	}
}

func TestBroadcastNamesTheLowerOrdersOfEachStation(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 22, 1, 2)
	station := f.stations[0]
	f.setGroups(station, []string{"north"})
	f.setGroups(f.stations[1], []string{"south"})
	f.requireServed(3*time.Minute, f.bases[0], f.stations...)
	f.settle()
	newCommand := func(text string, groups ...string) credentials.Order {
		f.Run(time.Millisecond)
		return f.newAgedOrder(record.Header{Subject: "gate", OneShot: true, TargetGroups: groups}, 0, text, 0)
	}
	// The station would overhear a repair for the other one.
	f.stations[1].filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != cell.KindRepair }
	isRepairAllowed := f.publishUnheard(station, newCommand("first", "north"))
	for range 3 {
		f.publishAt(newCommand("other", "south"), f.witnesses[0])
	}
	f.Run(time.Second)
	f.publishAt(newCommand("second"), f.witnesses[0])
	f.Run(3 * time.Second)
	*isRepairAllowed = true
	f.Run(liveDeadline)
	f.requireActions(station, "first", "second")
}
