package peer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

var errDiskFull = errors.New("no space left on device")

// addFullGateway returns a station whose only path to the center is its witness, a gateway with a full disk.
func (f *testFleet) addFullGateway() (center, gateway, station *testPeer) {
	center = f.addPeer(wiredClass)
	gateway = f.addPeer(wiredClass, center)
	station = f.addPeer(wiredClass, gateway)
	f.settle()
	gateway.diskError, f.hasUniqueSubjects = errDiskFull, true
	return center, gateway, station
}

func TestGatewayWithFullDiskRelaysAcrossRotationsAndDeliversOnlyAfterTheChainIsSaved(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f := newTestFleet(t, seed)
		center, gateway, station := f.addFullGateway()
		var orders []credentials.Order
		for range 2 {
			f.rotateAt(center, orders...)
			orders = []credentials.Order{f.newOrder(5000)}
			f.publishAt(orders[0], center)
			f.requireDelivery(orders[0], liveDeadline, station)
		}
		f.Run(time.Duration(seed) * time.Second)
		gateway.diskError = nil
		f.requireDelivery(orders[0], time.Minute, gateway)
		if f.restart(gateway); gateway.Chain().Generation() != 3 {
			t.Fatalf("seed %d: generation %d on disk after a delivery, expected 3", seed, gateway.Chain().Generation())
		}
	}
}

func TestGatewayWithFullDiskRelaysMoreThanItsMemoryHoldsAndDeliversEverythingLater(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	center, gateway, station := f.addFullGateway()
	orders := make([]credentials.Order, 220)
	for index := range orders {
		f.Run(time.Second)
		orders[index] = f.newOrder(65536)
		f.publishAt(orders[index], center)
		f.requireDelivery(orders[index], liveDeadline, station)
	}
	gateway.diskError = nil
	for _, order := range slices.Backward(orders) {
		f.requireDelivery(order, 2*time.Minute, gateway)
	}
	if f.settle(); len(gateway.deliveries) != len(orders) || !gateway.Status(f.Now()).Synchronized || gateway.Status(f.Now()).OrderCount != len(orders) {
		t.Errorf("%d deliveries, status %+v; expected %d and synchronization", len(gateway.deliveries), gateway.Status(f.Now()), len(orders))
	}
}

func TestWitnessThatRefusesNewOrdersKeepsNoStationCurrent(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	_, gateway, station := f.addFullGateway()
	for range 200 { // Publications are never evicted.
		f.publishAt(f.newOrder(65536), gateway)
		f.Run(time.Second)
	}
	if f.Run(2 * time.Minute); station.Status(f.Now()).Checkpoint.IsCurrent {
		t.Error("the station is current by a witness whose backlog is full")
	}
}

func TestDiskFailureOfTheDriverShowsInTheReceipt(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	operator := f.addOperator(wiredClass)
	station := f.addPeer(wiredClass, operator)
	f.settle()
	order := f.broadcastOrder()
	station.config.FindDiskFailure = func() error { return errDiskFull }
	if receipts := f.runSurvey(operator, order); receipts[0].Alarms&survey.AlarmDisk != 0 || receipts[1].Alarms&survey.AlarmDisk == 0 {
		t.Errorf("alarms %b and %b, expected that of the disk only at the station", receipts[0].Alarms, receipts[1].Alarms)
	}
}

func TestReturningStationGetsEveryOrderFromAGatewayWithFullDisk(t *testing.T) {
	t.Parallel()
	for seed, orderCount := range []int{300, 200} {
		f := newTestFleet(t, uint64(seed))
		center, gateway, station := f.addFullGateway()
		station.host.Offline = true
		for range orderCount {
			f.publishAt(f.newOrder(65536), center)
			f.Run(time.Second)
		}
		station.host.Offline = false
		f.restart(station, gateway)
		f.RunUntil(2*time.Minute, func() bool { return len(station.deliveries) == orderCount || station.Status(f.Now()).Synchronized })
		if len(station.deliveries) < orderCount {
			t.Errorf("the station has %d of %d orders, and synchronized is %t", len(station.deliveries), orderCount, station.Status(f.Now()).Synchronized)
		}
		gateway.diskError = nil
		if !f.RunUntil(2*time.Minute, func() bool { return len(gateway.deliveries) == orderCount }) {
			t.Errorf("the repaired gateway has %d of %d orders", len(gateway.deliveries), orderCount)
		}
	}
}
