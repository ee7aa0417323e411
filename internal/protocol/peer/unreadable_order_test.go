package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

func TestStationDoesNotActOnOrderWhoseSuccessorItsNeighborCannotRead(t *testing.T) {
	t.Parallel()
	for name, removeRecord := range map[string]func(*testPeer, record.OrderID){
		"damaged": func(p *testPeer, id record.OrderID) { delete(p.stored, id) },
		"pruned":  func(p *testPeer, id record.OrderID) { p.orderSet.MarkPruned([]record.OrderID{id}) },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				f := newTestFleet(t, seed)
				center := f.addPeer(wiredClass)
				gateway := f.addPeer(wiredClass, center)
				station := f.addStation(cellularClass, gateway)
				f.settle()
				station.host.Offline = true
				open, closing := f.newAction("open", 0), f.newAction("close", 0)
				f.publishAt(open, center)
				f.publishAt(closing, center)
				f.Run(2 * time.Minute)
				removeRecord(gateway, closing.ID)
				center.host.Offline, station.host.Offline = true, false
				f.restart(station, gateway, center)
				for range 3 {
					f.settle()
					other := f.newOrder(5000)
					f.publishAt(other, gateway)
					f.requireDelivery(other, liveDeadline, station)
				}
				if f.requireActions(station); station.Status(f.Now()).Synchronized {
					t.Fatalf("seed %d: the station is synchronized without the order in force", seed)
				}
				center.host.Offline = false
				f.requireDelivery(closing, 10*time.Minute, station)
				f.requireDelivery(open, 10*time.Minute, station)
				f.requireActions(station, "close")
			}
		})
	}
}

func TestWipedStationDoesNotRepeatCommandThatIsDamagedAtItsWitness(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		f := newTestFleet(t, seed)
		center := f.addPeer(wiredClass)
		gateway := f.addPeer(wiredClass, center)
		station := f.addStation(cellularClass, gateway)
		f.settle()
		command := f.newCommand(0)
		f.publishAt(command, center)
		f.Run(2 * time.Minute)
		delete(gateway.stored, command.ID)
		center.host.Offline = seed%2 == 0
		f.restore(station, nil, gateway)
		f.Run(10 * time.Second)
		center.host.Offline = false
		f.requireDelivery(command, 5*time.Minute, station)
		f.requireEndOfRecovery(5*time.Minute, station)
		f.requireActions(station, "sound")
	}
}

func TestPrunedOrderThatIsPublishedAgainSpreadsAndIsConfirmedOnlyByWholeCopies(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addRelays(0)
	order, publisher := f.newAction("close", 5000), relays[2]
	f.publishAndConfirm(publisher, order)
	f.Run(2 * time.Minute)
	for _, relay := range relays {
		relay.orderSet.MarkPruned([]record.OrderID{order.ID})
	}
	station := f.addStation(cellularClass, relays...)
	f.settle()
	confirmation := f.publishAndConfirm(publisher, order)
	witnessCount := len(slices.DeleteFunc(slices.Clone(relays[:2]), func(p *testPeer) bool { return !p.orderSet.IsStored(order.ID) }))
	if !confirmation.IsConfirmed || confirmation.WitnessCount > witnessCount {
		t.Errorf("confirmation %+v, while %d witnesses have the payload", confirmation, witnessCount)
	}
	f.requireDelivery(order, liveDeadline, station)
}
