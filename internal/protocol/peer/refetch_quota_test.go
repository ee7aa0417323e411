//go:build unported

package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/record"
)

// refetchAfterCatchUp lets a station fetch the log of its only neighbor, prune it, and fetch it again after idleTime.
func refetchAfterCatchUp(t *testing.T, idleTime time.Duration) error {
	f := newTestFleet(t, 1)
	f.hasUniqueSubjects = true
	relay := f.addPeer(wiredClass)
	orders := f.publishOrders(50, 60000, relay)
	f.settle()
	station := f.addPeer(wiredClass, relay)
	f.requireDeliveries(orders, 2*time.Minute, station)
	f.Run(idleTime)
	isDamaged := map[record.OrderID]bool{}
	for _, order := range orders {
		station.orderSet.MarkPruned([]record.OrderID{order.ID})
		delete(station.stored, order.ID)
		isDamaged[order.ID] = true
	}
	station.SetDamagedOrders(f.Now(), isDamaged)
	if !f.RunUntil(2*time.Minute, func() bool { return len(station.stored) == len(orders) }) {
		return fmt.Errorf("the station fetched %d of %d pruned orders again in 2 minutes", len(station.stored), len(orders))
	}
	return nil
}

func TestRefetchAfterACatchUpFitsTheQuota(t *testing.T) {
	t.Parallel()
	if err := refetchAfterCatchUp(t, time.Hour); err != nil {
		t.Errorf("after an hour: %v", err)
	}
	if err := refetchAfterCatchUp(t, 10*time.Second); err != nil {
		t.Errorf("after 10 s: %v", err)
	}
}

// The daemon cancels a request that is not reported as transferring for 30 s.
func TestPrunedOrdersOnASlowLinkAreReportedAsTransferringUntilTheSourceFails(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.hasUniqueSubjects = true
	relay := f.addPeer(wiredClass)
	orders := f.publishOrders(5, 60000, relay)
	f.settle()
	station := f.addPeer(narrowbandClass, relay)
	f.requireDeliveries(orders, 30*time.Minute, station)
	isDamaged := map[record.OrderID]bool{}
	for _, order := range orders {
		station.orderSet.MarkPruned([]record.OrderID{order.ID})
		delete(station.stored, order.ID)
		isDamaged[order.ID] = true
	}
	station.SetDamagedOrders(f.Now(), isDamaged)
	countTransferring := func() (count int) {
		for _, order := range orders {
			if station.GetAvailability(f.Now(), order.ID) == reconcile.AvailabilityTransferring {
				count++
			}
		}
		return count
	}
	if f.Run(25 * time.Second); len(station.stored) == len(orders) || countTransferring() != len(orders)-len(station.stored) {
		t.Fatalf("%d orders are stored and %d transferring, expected the rest of %d to be transferring", len(station.stored), countTransferring(), len(orders))
	}
	setOffline(true, relay)
	if f.Run(2 * time.Minute); countTransferring() > 0 {
		t.Errorf("%d orders are transferring without a source", countTransferring())
	}
}
