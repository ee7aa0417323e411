package peer

import (
	"testing"
	"time"
)

// An order that passed a relay just before a link opened was left to reconciliation, which waits for orders in flight.
func TestNewNeighborGetsOnlyTheOrdersThatAreStillDueOffered(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t, 1)
	fleet.LossRate = 0
	publisher := fleet.addPeer(wiredClass)
	relay := fleet.addPeer(wiredClass, publisher)
	fleet.settle()
	old := fleet.newOrder(128)
	fleet.publishAt(old, publisher)
	fleet.Run(liveDeadline)
	recent := fleet.newOrder(128)
	fleet.publishAt(recent, publisher)
	fleet.requireDelivery(recent, time.Second, relay)

	target := fleet.addPeer(cellularClass, relay)
	ignoreReconciliation(target)
	fleet.requireDelivery(recent, 5*time.Second, target)
	if target.orderSet.IsDurable(old.ID) {
		t.Error("an order that is past its deadline arrived by broadcast, expected it to be left to reconciliation")
	}
}
