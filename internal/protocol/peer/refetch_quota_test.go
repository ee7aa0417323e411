package peer

import (
	"fmt"
	"testing"
	"time"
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
	station.pruneOrders(orders...)
	for _, order := range orders {
		station.fetchPrunedOrder(order.ID)
	}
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
