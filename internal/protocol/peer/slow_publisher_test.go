package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// Every relay requested every order, and none of the responses that shared the uplink was complete in time.
func TestSlowPublisherKeepsUpWithASeriesOfOrders(t *testing.T) {
	t.Parallel()
	const orderCount, interval = 20, 3 * time.Second
	const deadlineCount = int(liveDeadline / interval)
	for seed := range uint64(4) {
		f := newTestFleet(t, seed)
		var relays []*testPeer
		for range 10 {
			relays = append(relays, f.addPeer(wiredClass, relays...))
		}
		publisher := f.addPeer(uhfClass, relays...)
		f.settle()
		orders := make([]credentials.Order, orderCount)
		for index := range orderCount + deadlineCount {
			if index >= deadlineCount {
				f.requireDelivery(orders[index-deadlineCount], 0, relays...)
			}
			if index < orderCount {
				orders[index] = f.newOrder(512)
				f.publishAt(orders[index], publisher)
			}
			f.Run(interval)
		}
	}
}
