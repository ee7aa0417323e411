package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

const longReplayCount = 400

// beginLongReplay stops all stations, publishes a command and then longReplayCount orders, and starts the first station.
func (f *cellFleet) beginLongReplay() {
	for _, station := range f.stations {
		station.host.Offline = true
	}
	f.publishAt(f.newCommand(0), f.bases[0])
	for range longReplayCount {
		f.Run(50 * time.Millisecond)
		f.publishAt(f.newOrder(900), f.bases[0])
	}
	f.Run(5 * time.Minute)
	f.startStation(f.stations[0])
}

// startStation returns once station has got its first order.
func (f *cellFleet) startStation(station *testPeer) {
	station.host.Offline = false
	f.restart(station)
	if !f.RunUntil(2*time.Minute, func() bool { return len(station.deliveries) > 0 }) {
		f.t.Fatal("the station has got no order within 2 minutes")
	}
}

func (f *cellFleet) requireEarlyInReplay(station *testPeer, order credentials.Order) {
	f.t.Helper()
	f.requireDelivery(order, 20*time.Minute, station)
	if index := slices.Index(station.deliveries, order.ID); index > longReplayCount/2 {
		f.t.Errorf("the order came after %d others, expected at most %d", index, longReplayCount/2)
	}
}

func TestNewCommandDoesNotWaitForALowerOneAtTheEndOfAReplay(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 41, 1, 1)
	f.beginLongReplay()
	command := f.newCommand(0)
	f.publishAt(command, f.bases[0])
	f.requireEarlyInReplay(f.stations[0], command)
}

func TestNewOrderGoesAheadOfTheReplayForAnEarlierJoin(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 42, 1, 2)
	f.beginLongReplay()
	order := f.publishOrder(100)
	f.requireDelivery(order, liveDeadline, f.stations[0])
	f.Run(5 * time.Second) // Its block has ended.
	f.startStation(f.stations[1])
	f.requireEarlyInReplay(f.stations[1], order)
}

func TestOwnOrderGoesAheadOfTheReplayForAnotherStation(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 43, 1, 2)
	second, base := f.stations[1], f.bases[0]
	f.setGroups(second, []string{"north"})
	f.restart(second)
	f.requireServed(5*time.Minute, base, second)
	for _, station := range f.stations {
		station.Shutdown(f.Now())
		f.Run(time.Second)
		station.host.Offline = true
	}
	f.Run(5 * time.Minute)
	own := f.newAgedOrder(record.Header{Subject: "valve", TargetGroups: []string{"north"}}, 0, "close", 0)
	f.publishAt(own, base)
	for range longReplayCount {
		f.Run(50 * time.Millisecond)
		f.publishAt(f.newAgedOrder(record.Header{Subject: "gate", TargetGroups: []string{"south"}}, 0, "open", 900), base)
	}
	f.Run(5 * time.Minute)
	f.startStation(f.stations[0])
	f.blockStationLinks()
	second.host.Offline = false
	f.restart(second)
	if !f.RunUntil(20*time.Minute, func() bool { return second.orderSet.Contains(own.ID) }) {
		t.Fatal("the second station lacks its order after 20 minutes")
	}
	if count, limit := second.orderSet.Count(), longReplayCount/10; count > limit {
		t.Errorf("the station has got its own order as one of the first %d, expected of the first %d", count, limit)
	}
}

// returnAfterBackdatedSuccessor starts a station that has stored "open" without running it, and has missed its backdated successor.
func returnAfterBackdatedSuccessor(t *testing.T, restartsBase bool) error {
	f := newCellFleet(t, 44, 1, 1)
	station, base := f.stations[0], f.bases[0]
	station.actuator.isPaused = true
	f.publishAt(f.newAction("open", 0), base)
	successor := f.newAction("cancelled", 0)
	f.Run(time.Second)
	f.requireDelivery(f.publishOrder(100), liveDeadline, station)
	f.settle()
	station.host.Offline = true
	f.Run(5 * time.Minute)
	f.publishAt(successor, base)
	for range longReplayCount {
		f.Run(50 * time.Millisecond)
		f.publishAt(f.newAgedOrder(record.Header{Subject: "gate", TargetGroups: []string{"south"}}, 0, "open", 900), base)
	}
	if f.Run(5 * time.Minute); restartsBase {
		f.restart(base)
		f.settle()
	}
	f.blockStationLinks()
	station.host.Offline, station.actuator.isPaused = false, false
	f.restart(station)
	f.Run(5 * time.Minute)
	return station.compareActions("cancelled")
}

func TestReplayHasTheBackdatedSuccessorOfAStoredOrder(t *testing.T) {
	t.Parallel()
	if err := returnAfterBackdatedSuccessor(t, false); err != nil {
		t.Error(err)
	}
}

func TestReplayOfARestartedBaseHasTheBackdatedSuccessorOfAStoredOrder(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "B3606", returnAfterBackdatedSuccessor(t, true))
}

func TestRestartedBaseReplaysAnOrderThatWasDraftedEarlier(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 45, 1, 2)
	base, earlier := f.bases[0], f.newOrder(100)
	f.Run(time.Second)
	f.requireDelivery(f.publishOrder(100), liveDeadline, f.stations...)
	f.settle()
	f.blockStationLinks()
	base.host.Offline = true
	f.publishAt(earlier, f.witnesses[0])
	f.Run(3 * time.Second)
	base.host.Offline = false
	f.isLost = func(*testPeer, []byte) bool { return !base.orderSet.Contains(earlier.ID) }
	f.restart(base)
	f.requireDelivery(earlier, 15*time.Second, f.stations...)
}
