package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// failoverSeeds are the seeds of the tests of failover.
var failoverSeeds = []uint64{0, 1, 2}

// publishOrders publishes count orders of payloadSize bytes at each of publishers.
func (f *testFleet) publishOrders(count, payloadSize int, publishers ...*testPeer) []credentials.Order {
	orders := make([]credentials.Order, count)
	for index := range orders {
		orders[index] = f.newOrder(payloadSize)
		f.publishAt(orders[index], publishers...)
	}
	return orders
}

// ignoreOrders keeps p from causing any offer or request of its own.
func ignoreOrders(p *testPeer) {
	p.ignoresCheckpoints = true
	p.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		return kind.Protocol() != wire.KindReconcile && kind.Protocol() != wire.KindTransfer
	}
}

// restartedRelay is a relay that has restarted with bodies on its disk. It serves no reconciliation.
type restartedRelay struct {
	*testFleet
	relay  *testPeer
	orders []credentials.Order
}

func newRestartedRelay(t *testing.T, seed uint64, bodyCount int) *restartedRelay {
	f := &restartedRelay{testFleet: newTestFleet(t, seed)}
	f.relay = f.addPeer(wiredClass)
	f.settle()
	f.orders = f.publishOrders(bodyCount, 2000, f.relay)
	f.Run(time.Second)
	f.restart(f.relay)
	ignoreReconciliation(f.relay)
	return f
}

func (f *restartedRelay) addClient(class record.LinkClass) *testPeer {
	client := f.addPeer(class, f.relay)
	ignoreReconciliation(client)
	f.settle()
	return client
}

// A restarted relay has only its disk to serve a live order from.
func TestRestartedRelayServesABodyToASlowPeer(t *testing.T) {
	t.Parallel()
	runOnSlowClasses(t, failoverSeeds, func(t *testing.T, seed uint64, class record.LinkClass) {
		for name, offer := range map[string]func(credentials.Order) link.Message{
			"offer": func(order credentials.Order) link.Message { return newOffer(order.ID.Prefix()) },
			"push":  newPush,
		} {
			t.Run(name, func(t *testing.T) {
				f := newRestartedRelay(t, seed, 1)
				f.t = t
				client := f.addClient(class)
				f.LossRate = 0
				f.relay.sendTo(client, offer(f.orders[0]))
				f.requireDelivery(f.orders[0], liveDeadline, client)
			})
		}
	})
}

// After an outage, the queued offers of orders that have missed their deadline must not take a slow downlink
// ahead of those that can still meet it.
func TestOffersThatWaitedForASlowPeerStateTheirAge(t *testing.T) {
	t.Parallel()
	runOnSlowClasses(t, failoverSeeds, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newTestFleet(t, seed)
		f.LossRate = 0
		relay := f.addPeer(wiredClass)
		target := f.addPeer(class, relay)
		target.host.Delay = 500 * time.Millisecond
		f.settle()
		ages := map[uint64]time.Duration{}
		target.filterIncoming = func(_ *link.Link, kind wire.Kind, body []byte) bool {
			if offer, _ := transfer.DecodeOffer(body); kind == transfer.KindOffer {
				ages[offer.Prefix] = offer.Age
			}
			return kind.Protocol() != wire.KindReconcile
		}
		f.LossRate = 1
		stale := f.publishOrders(1, 128, relay)[0]
		f.Run(14 * time.Second)
		fresh := f.publishOrders(1, 128, relay)[0]
		f.LossRate = 0
		f.requireDelivery(fresh, liveDeadline, target)
		f.requireDelivery(stale, liveDeadline, target)
		if age := ages[stale.ID.Prefix()]; age < 14*time.Second {
			t.Errorf("the older offer has age %v, expected at least 14 s", age)
		}
	})
}

// A leaf's publication reached only neighbors that had stopped, and then waited for reconciliation with the next one.
func TestLeafAnnouncesItsPublicationToANeighborThatConnectsWithinTheDeadline(t *testing.T) {
	t.Parallel()
	for _, seed := range failoverSeeds {
		f := newTestFleet(t, seed)
		stopped := f.addPeer(wiredClass)
		leaf := f.addPeer(record.LinkClass{UplinkKbit: 200, DownlinkKbit: 300, MTU: 1280}, stopped)
		f.settle()
		f.LossRate = 0
		expired := f.publishOrders(1, 128, leaf)[0]
		f.Run(10 * time.Second)
		f.requireDelivery(f.publishOrders(1, 128, stopped)[0], time.Second, leaf)
		stopped.host.Offline = true
		published := f.publishOrders(1, 128, leaf)[0]
		f.Run(25 * time.Second)
		neighbor := f.addPeer(wiredClass, leaf)
		ignoreReconciliation(neighbor)
		f.requireDelivery(published, 5*time.Second, neighbor)
		if f.Run(5 * time.Second); neighbor.orderSet.Contains(expired.ID) {
			t.Errorf("seed %d: an order was offered after its deadline", seed)
		}
	}
}
