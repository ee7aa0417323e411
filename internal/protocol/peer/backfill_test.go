package peer

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/broadcast"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// failoverSeeds are the seeds of the tests of backfill and failover.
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

// countEnvelopes returns a map that counts, by prefix, the envelopes that sender queues from now on, on its current link to receiver.
func countEnvelopes(sender, receiver *testPeer) map[uint64]int {
	counts, current := map[uint64]int{}, sender.endpoint.FindLink(receiver.getSerial())
	sender.filterOutgoing = func(l *link.Link, message *link.Message) bool {
		if l == current && message.Kind == broadcast.KindEnvelope {
			counts[message.Key]++
		}
		return true
	}
	return counts
}

// ignoreOrders keeps p from causing any offer or request of its own.
func ignoreOrders(p *testPeer) {
	p.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		return kind.Protocol() != wire.KindReconcile && kind.Protocol() != wire.KindBroadcast
	}
}

// newSubscription returns a subscription to one copy. tail follows the number of copies.
func newSubscription(version uint64, tail []byte) link.Message {
	return link.Message{Kind: broadcast.KindSubscribe, Body: append(append(binary.AppendUvarint(nil, version), 1), tail...)}
}

// fullBackfillTail states a round trip of 1,024 ms, and asks for all orders of the last 30 s.
var fullBackfillTail = []byte{4, 0, 30}

// A slow peer had no announcement of the orders that its feeder took with it, so only reconciliation found them.
func TestNewFeederPushesOnlyTheRecentOrdersThatASlowPeerLacks(t *testing.T) {
	runOnSlowClasses(t, failoverSeeds, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newFedFleet(t, seed, class)
		f.LossRate = 0
		others, pushCounts, isAnnouncing := f.listOtherRelays(), map[uint64]int{}, false
		for _, relay := range others {
			relay.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
				if message.Kind == broadcast.KindEnvelope {
					pushCounts[message.Key]++
				}
				return isAnnouncing || message.Kind != broadcast.KindAnnounce
			}
		}
		expired := f.publishOrders(1, 128, others...)
		f.Run(liveDeadline)
		held := f.publishOrders(3, 128, f.relays...)
		for _, order := range held {
			f.requireDelivery(order, 5*time.Second, f.target)
		}
		f.feeder.host.Offline = true
		lacking, end := f.publishOrders(3, 128, others...), f.Now()+liveDeadline
		isAnnouncing = true
		f.publishOrders(1, 128, others...) // its announcements reveal the failure
		for _, order := range lacking {
			f.requireDelivery(order, end-f.Now(), f.target)
		}
		for index, order := range slices.Concat(expired, held) {
			if count := pushCounts[order.ID.Prefix()]; count > 0 {
				t.Errorf("order %d, which is expired or held, was pushed %d times, expected 0", index, count)
			}
		}
	})
}

func TestRepeatedBackfillRequestGainsNothing(t *testing.T) {
	for class, expectedCount := range map[record.LinkClass]int{narrowbandClass: 1, cellularClass: 0} {
		f := newTestFleet(t, 1)
		relay := f.addPeer(wiredClass)
		subscriber := f.addPeer(class, relay)
		f.settle()
		f.LossRate = 0
		ignoreOrders(subscriber)
		orders := f.publishOrders(3, 128, relay)
		f.Run(5 * time.Second)
		counts := countEnvelopes(relay, subscriber)
		for version := range uint64(5) {
			subscriber.sendTo(relay, newSubscription(1000+version, fullBackfillTail))
			f.Run(4 * time.Second)
		}
		for _, order := range orders {
			if count := counts[order.ID.Prefix()]; count != expectedCount {
				t.Errorf("%v kbit: an order was sent %d times for 5 requests, expected %d", class.DownlinkKbit, count, expectedCount)
			}
		}
	}
}

// FuzzSubscriptionTail sends two subscriptions from a slow peer, the only kind whose backfill request is served.
func FuzzSubscriptionTail(f *testing.F) {
	tooManyTags := append(slices.Clone(fullBackfillTail), make([]byte, 66)...)
	for _, tail := range [][]byte{nil, {4}, {4, 0}, {4, 0, 0}, {255, 255, 255}, {4, 0, 30, 1}, {4, 0, 30, 1, 2}, tooManyTags[:67], tooManyTags} {
		f.Add(tail, fullBackfillTail)
	}
	f.Fuzz(func(t *testing.T, firstTail, secondTail []byte) {
		fleet := newTestFleet(t, 1)
		fleet.LossRate = 0
		relay := fleet.addPeer(wiredClass)
		subscriber := fleet.addPeer(narrowbandClass, relay)
		ignoreOrders(subscriber)
		fleet.Run(10 * time.Second)
		expired := fleet.publishOrders(1, 128, relay)[0]
		fleet.Run(liveDeadline)
		fleet.publishOrders(2, 128, relay)
		fleet.Run(5 * time.Second)
		counts := countEnvelopes(relay, subscriber)
		for index, tail := range [][]byte{firstTail, secondTail} {
			if l := subscriber.endpoint.FindLink(relay.getSerial()); l != nil {
				l.Send(newSubscription(1000+uint64(index), tail))
			}
			fleet.Run(5 * time.Second)
		}
		for prefix, count := range counts {
			if count > 1 || prefix == expired.ID.Prefix() {
				t.Errorf("order %x was sent %d times, expected at most once, and never the expired order %x", prefix, count, expired.ID.Prefix())
			}
		}
	})
}

// restartedRelay is a relay that has restarted with bodies on its disk. It serves no reconciliation.
type restartedRelay struct {
	*testFleet
	relay   *testPeer
	orders  []credentials.Order
	readIDs map[record.OrderID]bool // since the restart
}

func newRestartedRelay(t *testing.T, seed uint64, bodyCount int) *restartedRelay {
	f := &restartedRelay{testFleet: newTestFleet(t, seed), readIDs: map[record.OrderID]bool{}}
	f.relay = f.addPeer(wiredClass)
	f.settle()
	f.orders = f.publishOrders(bodyCount, 2000, f.relay)
	f.Run(time.Second)
	f.relay.config.Archive = f
	f.restart(f.relay)
	ignoreReconciliation(f.relay)
	return f
}

func (f *restartedRelay) ReadOrder(id record.OrderID) (envelope, payload []byte, err error) {
	f.readIDs[id] = true
	return f.relay.ReadOrder(id)
}

func (f *restartedRelay) addClient(class record.LinkClass) *testPeer {
	client := f.addPeer(class, f.relay)
	ignoreReconciliation(client)
	f.settle()
	return client
}

// A restarted relay had no transfer for a body on its disk, so it ignored the requests of the slow peer that it fed.
func TestRestartedRelayServesABodyToASlowPeer(t *testing.T) {
	runOnSlowClasses(t, failoverSeeds, func(t *testing.T, seed uint64, class record.LinkClass) {
		for name, offer := range map[string]func(credentials.Order) link.Message{
			"request": func(order credentials.Order) link.Message { return newAnnouncement(order.ID.Prefix()) },
			"grant": func(order credentials.Order) link.Message {
				return link.Message{Kind: broadcast.KindEnvelope, Body: order.Envelope}
			},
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

// Each restored body costs a disk read, signature checks and memory.
func TestRestartedRelayRestoresALimitedNumberOfBodies(t *testing.T) {
	const bodiesPerClient, initialRequestCredit, maxRestoredCount = 40, 32, 64
	f := newRestartedRelay(t, 1, 3*bodiesPerClient)
	f.LossRate = 0
	for index, step := range []struct {
		class                     record.LinkClass
		firstIndex, expectedCount int
	}{
		{cellularClass, 0, 0},
		{narrowbandClass, 0, initialRequestCredit},
		{narrowbandClass, bodiesPerClient, maxRestoredCount},
		{narrowbandClass, 2 * bodiesPerClient, maxRestoredCount},
	} {
		client := f.addClient(step.class)
		if ignoreOrders(client); !link.IsSlow(step.class) {
			client.sendTo(f.relay, link.Message{Kind: broadcast.KindSubscribe, Body: append(binary.AppendUvarint(nil, 1000), 0)})
			f.Run(time.Second)
			f.publishOrders(1, 128, f.relay) // its announcement is a request credit
		}
		for _, order := range f.orders[step.firstIndex:][:bodiesPerClient] {
			client.sendTo(f.relay, link.Message{Kind: broadcast.KindGrant, Body: (&broadcast.Grant{Prefix: order.ID.Prefix(), Limit: 1}).Encode()})
		}
		if f.Run(10 * time.Second); len(f.readIDs) != step.expectedCount {
			t.Fatalf("%d bodies were read after client %d, expected %d", len(f.readIDs), index, step.expectedCount)
		}
	}
}

// After an outage, the queued orders that had missed their deadline took a slow downlink ahead of those that could still meet it.
func TestOffersThatASlowPeerMissedAreLeftToReconciliation(t *testing.T) {
	runOnSlowClasses(t, failoverSeeds, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newTestFleet(t, seed)
		f.LossRate = 0
		relay := f.addPeer(wiredClass)
		target := f.addPeer(class, relay)
		target.host.Delay = 500 * time.Millisecond
		f.settle()
		ignoreReconciliation(target)
		f.LossRate = 1
		f.Run(time.Second) // for the packets in flight
		stale := f.publishOrders(3, 128, relay)
		f.Run(10 * time.Second)
		fresh := f.publishOrders(1, 128, relay)
		f.Run(4 * time.Second)
		hasSentDigest := false
		relay.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			hasSentDigest = hasSentDigest || message.Kind == reconcile.KindDigest
			return true
		}
		if fresh = append(fresh, f.publishOrders(1, 128, relay)...); !hasSentDigest {
			t.Error("no digest was sent, expected one in place of the dropped offers")
		}
		f.LossRate = 0
		for _, order := range fresh {
			f.requireDelivery(order, liveDeadline, target)
		}
		if f.Run(10 * time.Second); len(target.deliveries) != len(fresh) {
			t.Errorf("%d orders arrived by broadcast, expected only the %d fresh ones", len(target.deliveries), len(fresh))
		}
		target.filterIncoming = nil
		for _, order := range stale {
			f.requireDelivery(order, 2*time.Minute, target)
		}
	})
}

// A leaf's publication reached only neighbors that had stopped, and then waited for reconciliation with the next one.
func TestLeafAnnouncesItsPublicationToANeighborThatConnectsWithinTheDeadline(t *testing.T) {
	for _, seed := range failoverSeeds {
		f := newTestFleet(t, seed)
		stopped := f.addPeer(wiredClass)
		leaf := f.addPeer(record.LinkClass{UplinkKbit: 200, DownlinkKbit: 300, MTU: 1280}, stopped)
		f.settle()
		f.LossRate = 0
		expired := f.publishOrders(1, 128, leaf)[0]
		f.Run(10 * time.Second)
		foreign := f.publishOrders(1, 128, stopped)[0]
		f.requireDelivery(foreign, time.Second, leaf)
		stopped.host.Offline = true
		published := f.publishOrders(1, 128, leaf)[0]
		f.Run(25 * time.Second)
		neighbor := f.addPeer(wiredClass, leaf)
		ignoreReconciliation(neighbor)
		f.requireDelivery(published, 5*time.Second, neighbor)
		if f.Run(5 * time.Second); neighbor.orderSet.Contains(expired.ID) || neighbor.orderSet.Contains(foreign.ID) {
			t.Errorf("seed %d: %d orders arrived by broadcast, expected only the leaf's publication of the last 30 s", seed, len(neighbor.deliveries))
		}
	}
}
