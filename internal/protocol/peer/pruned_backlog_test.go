//go:build unported

package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// runPollDrivers acts as the daemons of gateway and station for one second.
func (f *testFleet) runPollDrivers(gateway, station *testPeer, afterEvent func()) {
	isDamaged := map[record.OrderID]bool{}
	for _, request := range gateway.ListPrunedRequests(f.Now(), func(record.OrderID) bool { return false }) {
		entry, _ := gateway.orderSet.Index().Find(request.ID)
		isDamaged[request.ID] = entry.Pruned
	}
	gateway.SetDamagedOrders(f.Now(), isDamaged)
	station.SetDamagedOrders(f.Now(), nil)
	f.RunUntil(time.Second, func() bool { afterEvent(); return false })
}

func TestCommandsThatAGatewayHasPrunedAreReleasedInSequence(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	center := f.addPeer(wiredClass)
	gateway := f.addPeer(wiredClass, center)
	station := f.addPeer(wiredClass, gateway)
	f.separatePeers([]*testPeer{center}, []*testPeer{station})
	f.settle()
	setOffline(true, station)
	var expected, released []record.OrderID
	for range 10 {
		command := f.newCommand(0)
		f.publishAt(command, center)
		f.requireDelivery(command, liveDeadline, gateway)
		f.Run(time.Second)
		expected = append(expected, command.ID)
	}
	f.settle()
	gateway.orderSet.MarkPruned(expected[:len(expected)-1])
	setOffline(false, station)
	f.restart(station, gateway)
	// Package delivery hands out the released commands by issue time.
	collectReleased := func() {
		for _, id := range expected {
			if station.orderSet.IsDurable(id) && !slices.Contains(released, id) && !station.assessOrder(id).Status.IsHeld() {
				released = append(released, id)
			}
		}
	}
	for deadline := f.Now() + liveDeadline; len(released) < len(expected) && f.Now() < deadline; {
		f.runPollDrivers(gateway, station, collectReleased)
	}
	if !slices.Equal(released, expected) {
		t.Errorf("released %.4x, expected %.4x", released, expected)
	}
}

// The pruned commands exceed a first page, and the gateway holds every second one.
func TestWipedGatewayListsTheOrdersThatItsWitnessHasPruned(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	center := f.addPeer(wiredClass)
	gateway := f.addPeer(wiredClass, center)
	station := f.addPeer(wiredClass, gateway)
	f.separatePeers([]*testPeer{center}, []*testPeer{station})
	f.settle()
	orders := []credentials.Order{f.newAction("open", 0)}
	for range 60 {
		f.Run(time.Millisecond)
		orders = append(orders, f.newCommand(0))
	}
	for _, order := range append(orders, f.newOrder(100)) {
		f.publishAt(order, center)
		f.requireDelivery(order, liveDeadline, station)
	}
	f.Run(5 * time.Minute)
	var pruned []credentials.Order
	for index := 0; index < len(orders)-1; index += 2 {
		pruned = append(pruned, orders[index])
		center.orderSet.MarkPruned([]record.OrderID{orders[index].ID})
	}
	f.restart(center) // This empties its cache.
	f.restore(gateway, nil, center)
	f.restore(station, nil, gateway)
	if !f.RunUntil(2*time.Minute, func() bool { return !station.IsRecovering() }) || station.orderSet.Contains(pruned[0].ID) {
		t.Fatalf("recovering %t, expected a complete recovery without the pruned orders", station.IsRecovering())
	}
	f.settle()
	for _, order := range pruned {
		f.publishAt(order, gateway)
	}
	f.settle()
	for _, order := range orders {
		f.requireBacklog(order, station)
	}
}
