package reconcile

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// Known failure: a neighbor that has just caught up announces old orders, and a peer with an empty disk leaves them
// to broadcast. Recovery ended without them, and their one-shot commands were repeated.
func TestBacklogThatIsLeftToBroadcastDelaysEndOfRecovery(t *testing.T) {
	f, orders := newFleet(t, 1), newOrders(30, credentials.Epoch, 1, 128)
	returning := f.addNode(cellular, nil)
	returning.recovery.isActive = true
	returning.config.IsLive = func(prefix uint64) bool { return prefix == orders[20].ID.Prefix() }
	returning.dial(f.addNode(cellular, orders), f.addNode(cellular, orders), f.addNode(cellular, orders))
	f.waitUntil(time.Minute, "the end of the backlog", func() bool { return !returning.IsRecovering() })
	if count := returning.orderSet.Count(); count != len(orders) {
		t.Errorf("the backlog ended with %d orders, expected %d", count, len(orders))
	}
}
