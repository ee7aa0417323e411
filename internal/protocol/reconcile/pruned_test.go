package reconcile

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func listIDs(orders []credentials.Order) (ids []record.OrderID) {
	for _, order := range orders {
		ids = append(ids, order.ID)
	}
	return ids
}

// connectStation returns an empty station whose witness is gateway.
func (f *fleet) connectStation(class record.LinkClass, gateway *node) *node {
	station := f.addNode(class, nil)
	station.config.IsWitness = func(*link.Link) bool { return true }
	station.dial(gateway)
	return station
}

func TestAbandonedOrdersThatAGatewayHasPrunedAreNotMissing(t *testing.T) {
	f, orders := newFleet(t, 1), getMonth()[:30]
	gateway := f.addNode(cellular, orders)
	gateway.orderSet.MarkPruned(listIDs(orders[5:25]))
	gateway.config.IsAbandoned = func(*orderset.Entry) bool { return true }
	station := f.connectStation(cellular, gateway)
	f.waitUntil(time.Minute, "synchronization", func() bool { return len(station.disk) == 10 && station.getStatus().Synchronized })
}

func TestOrderThatIsPrunedAfterItsListingIsReportedAndComesFromAnotherPeer(t *testing.T) {
	for name, isHeaderAwaited := range map[string]bool{"before its header": false, "after its header": true} {
		t.Run(name, func(t *testing.T) {
			f, orders := newFleet(t, 1), newOrders(1, credentials.Epoch, 1, 20000)
			gateway := f.addNode(cellular, orders)
			station := f.connectStation(radio, gateway)
			f.waitUntil(time.Minute, "the listing", func() bool {
				return station.transfer.CountListed() > 0 && (!isHeaderAwaited || station.transfer.HasHeader(orders[0].ID.Prefix()))
			})
			gateway.orderSet.MarkPruned(listIDs(orders))
			gateway.transfer.HandleChainChanged(f.Now()) // empties its cache
			f.waitUntil(time.Minute, "the report", func() bool { return station.getStatus().LacksUnavailable })
			station.dial(f.addNode(cellular, orders))
			f.waitUntil(time.Minute, "the order", func() bool { return len(station.disk) == 1 && station.getStatus().Synchronized })
		})
	}
}

func TestPeerStaysSynchronizedWhileItSeeksOrdersThatAllHavePruned(t *testing.T) {
	f, orders := newFleet(t, 1), newOrders(2*maxPrunedEntries, credentials.Epoch, 1, 128)
	witness, other := f.addNode(cellular, orders), f.addNode(cellular, orders)
	witness.orderSet.MarkPruned(listIDs(orders))
	other.orderSet.MarkPruned(listIDs(orders))
	witness.dial(other)
	f.Run(10 * time.Second)
	witness.orderSet.RefetchPruned(listIDs(orders))
	if f.Run(30 * time.Second); !witness.getStatus().Synchronized || witness.getStatus().UnavailableCount == 0 {
		t.Errorf("status %+v, expected it to be synchronized, with unavailable orders", witness.getStatus())
	}
}

func TestOrdersWithoutASourceFitTheBudgetOfAMeteredStation(t *testing.T) {
	const duration, budgetBytes = 6 * time.Hour, 40_000_000 / 30 / 4
	f, class, orders := newFleet(t, 1), cellular, getMonth()
	class.Metered = true
	gateway := f.addNode(cellular, orders)
	gateway.orderSet.MarkPruned(listIDs(orders))
	station := f.connectStation(class, gateway)
	f.Run(duration)
	byteCount := station.host.SentBytes + station.host.ReceivedBytes
	if t.Logf("%d bytes in %v", byteCount, duration); byteCount > budgetBytes || !station.getStatus().LacksUnavailable {
		t.Errorf("status %+v, expected unavailable orders and at most %d bytes", station.getStatus(), budgetBytes)
	}
}
