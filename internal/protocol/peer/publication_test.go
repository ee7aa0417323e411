package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// newBackloggedPublisher returns a new slow peer whose catch-up takes minutes. Its neighbors reconcile with it only afterwards.
func newBackloggedPublisher(t *testing.T, seed uint64) (f *testFleet, publisher *testPeer, relays []*testPeer) {
	f = newTestFleet(t, seed)
	relays = f.addPeers(3, wiredClass)
	f.addPeer(wiredClass, relays...)
	f.settle()
	for range 400 {
		f.publishAt(f.newOrder(900), relays...)
		f.Run(time.Second)
	}
	return f, f.addPeer(narrowbandClass, relays...), relays
}

func waitUntilConnected(f *testFleet, p *testPeer) {
	f.t.Helper()
	if !f.RunUntil(10*time.Minute, func() bool { return p.Status(f.Now()).NeighborCount == len(p.config.Pinned) }) {
		f.t.Fatalf("peer %d did not connect within 10 minutes", p.getSerial())
	}
}

func TestOrderPublishedOfflineSpreadsBeforeItsPublisherHasCaughtUp(t *testing.T) {
	t.Parallel()
	for _, payloadSize := range []int{128, 4096} {
		for _, outage := range []time.Duration{time.Second, 20 * time.Minute} {
			t.Run(fmt.Sprintf("%d bytes after %v", payloadSize, outage), func(t *testing.T) {
				f, publisher, relays := newBackloggedPublisher(t, 1)
				publisher.host.Offline = true
				order := f.newOrder(payloadSize)
				f.publishAt(order, publisher)
				f.Run(outage)
				// Its digest then ends with an order that the relays know, and only shows that it is behind.
				f.publishAt(f.newOrder(128), append(relays, publisher)...)
				publisher.host.Offline = false
				waitUntilConnected(f, publisher)
				f.requireDelivery(order, liveDeadline, relays...)
			})
		}
	}
}

func TestOrderPublishedDuringCatchUpSurvivesDroppedOffers(t *testing.T) {
	t.Parallel()
	f, publisher, relays := newBackloggedPublisher(t, 1)
	waitUntilConnected(f, publisher)
	f.Run(15 * time.Second)
	droppedUntil := f.Now() + 3*time.Second
	for _, relay := range relays {
		relay.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
			return f.Now() > droppedUntil || kind.Protocol() != wire.KindTransfer
		}
	}
	order := f.newOrder(128)
	f.publishAt(order, publisher)
	f.Run(time.Second)
	f.publishAt(f.newOrder(128), append(relays, publisher)...)
	f.requireDelivery(order, liveDeadline-time.Second, relays...)
}

// Regression: only memory listed the publications that no neighbor had, so after a restart they waited for the whole catch-up.
func TestPublishedOrderSpreadsAfterItsPublisherHasRestarted(t *testing.T) {
	t.Parallel()
	for payloadSize, timeout := range map[int]time.Duration{128: liveDeadline, 4096: liveDeadline, 32 << 10: 2 * liveDeadline} {
		for _, age := range []time.Duration{0, 29 * 24 * time.Hour} {
			t.Run(fmt.Sprintf("%d bytes issued %v ago", payloadSize, age), func(t *testing.T) {
				f, publisher, relays := newBackloggedPublisher(t, 1)
				order := publishBeforeRestart(f, publisher, relays, payloadSize, age)
				if f.requireDelivery(order, timeout, relays...); publisher.Status(f.Now()).Synchronized {
					t.Error("the publisher is synchronized, expected the order to spread during its catch-up")
				}
			})
		}
	}
}

// publishBeforeRestart publishes an order while publisher is offline, restarts publisher, and waits for its links.
func publishBeforeRestart(f *testFleet, publisher *testPeer, relays []*testPeer, payloadSize int, age time.Duration) credentials.Order {
	waitUntilConnected(f, publisher)
	f.Run(20 * time.Second)
	publisher.host.Offline = true
	order := f.keys.NewOrder("intake/14", credentials.Epoch+(f.Now()-age).Milliseconds(), make([]byte, payloadSize))
	f.publishAt(order, publisher)
	f.Run(time.Second)
	f.publishAt(f.newOrder(128), append(relays, publisher)...)
	f.Run(time.Second)
	f.restart(publisher, relays...)
	// One of the relays takes no orders from the publisher.
	relays[0].filterIncoming = func(l *link.Link, kind wire.Kind, _ []byte) bool {
		return l.Certificate().Serial != publisher.getSerial() || kind.Protocol() != wire.KindTransfer
	}
	publisher.host.Offline = false
	waitUntilConnected(f, publisher)
	return order
}

// The body takes 16 s of the publisher's uplink at 20% loss.
func TestRelayThatDiscardsPiecesDoesNotDelayASlowPublisher(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := uint64(0); seed < 100 && violation == nil; seed++ {
		f, publisher, relays := newBackloggedPublisher(t, seed)
		order := publishBeforeRestart(f, publisher, relays, 32<<10, 0)
		connectedAt := f.Now()
		if f.requireDelivery(order, 2*time.Minute, relays...); f.Now()-connectedAt > liveDeadline {
			violation = fmt.Errorf("seed %d: the order took %v, expected at most %v", seed, f.Now()-connectedAt, liveDeadline)
		}
	}
	knownbug.ExpectFailure(t, "K67", violation)
}

func TestBodyFromASlowLeafReachesItsRelaysInTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		f := newTestFleet(t, seed)
		hubs := f.addPeers(1, wiredClass)
		hubs = append(hubs, f.addPeers(11, wiredClass, hubs[0])...)
		leaf := f.addPeer(uhfClass, hubs[:3]...)
		f.Run(3 * time.Minute)
		f.requireDelivery(f.publishOrders(1, 6000, leaf)[0], liveDeadline, hubs...)
	}
}

// Regression: a link that opened after the publication got only an offer, and its relay failed during the further round trip.
func TestPublisherPushesALiveOrderOnANewLink(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addPeers(1, wiredClass)
	relays = append(relays, f.addPeers(2, wiredClass, relays[0])...)
	f.settle()
	publisher := f.addPeer(narrowbandClass, relays...)
	publisher.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != transfer.KindRequest }
	f.requireDelivery(f.publishOrders(1, 128, publisher)[0], liveDeadline, relays...)
}
