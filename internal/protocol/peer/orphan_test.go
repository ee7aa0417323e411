package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// spreadOrphans lets a new peer spread the headers of count large orders and none of their pieces, and then go offline.
func (f *testFleet) spreadOrphans(count int, relays []*testPeer) (publisher *testPeer, orphans []credentials.Order) {
	f.t.Helper()
	f.hasUniqueSubjects = true
	publisher = f.addPeer(wiredClass, relays...)
	publisher.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != transfer.KindPiece }
	f.settle()
	for range count {
		orphans = append(orphans, f.newOrder(65536))
		f.publishAt(orphans[len(orphans)-1], publisher)
		f.Run(20 * time.Millisecond)
	}
	if !f.RunUntil(liveDeadline, func() bool { return len(relays[0].transfer.ListPendingHeaders()) == count }) {
		f.t.Fatalf("%d headers have spread, expected %d", len(relays[0].transfer.ListPendingHeaders()), count)
	}
	publisher.host.Offline, publisher.filterOutgoing = true, nil
	return publisher, orphans
}

func TestHeadersWithoutBodiesBlockNoNewBody(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f := newTestFleet(t, seed)
		relays := f.addRelays(0)
		f.spreadOrphans(150, relays)
		order := f.newOrder(2000)
		f.publishAt(order, relays[1])
		f.requireDelivery(order, liveDeadline, relays...)
	}
}

func TestHeadersWithoutBodiesStarveNoSlowerStation(t *testing.T) {
	t.Parallel()
	for seed, delay := range []time.Duration{0, 10 * time.Second, 40 * time.Second} {
		f := newTestFleet(t, uint64(seed))
		relays := f.addRelays(0)
		relays = append(relays, f.addPeers(4, wiredClass, relays...)...)
		station := f.addPeer(meteredClass, relays...)
		f.spreadOrphans(50, relays)
		f.Run(delay)
		order := f.newOrder(4000)
		f.publishAt(order, relays[1])
		f.requireDelivery(order, liveDeadline, station)
	}
}

func TestHeadersWithoutBodiesAreGivenUpUntilTheirPublisherReturns(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f := newTestFleet(t, seed)
		relays := f.addRelays(0)
		peers := append([]*testPeer{f.addPeer(meteredClass, relays...)}, relays...)
		publisher, orphans := f.spreadOrphans(3, relays)
		f.Run(2 * time.Minute)
		for _, p := range peers {
			if status := p.Status(f.Now()); !status.Synchronized {
				t.Fatalf("seed %d: peer %d is not synchronized, although all logs are equal: %+v", seed, p.getSerial(), status)
			}
		}
		publisher.host.Offline = false
		f.restart(publisher, relays...)
		for _, order := range orphans {
			f.requireDelivery(order, liveDeadline, peers...)
		}
	}
}

func TestPeerThatGetsNoBodyOfAWitnessedOrderIsNeverSynchronized(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addRelays(0)
	station := f.addPeer(cellularClass, relays...)
	f.settle()
	station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != transfer.KindPiece }
	f.publishAt(f.newOrder(4000), relays[0])
	f.Run(liveDeadline + time.Second)
	if f.RunUntil(10*time.Minute, func() bool { return station.Status(f.Now()).Synchronized }) {
		t.Errorf("the station is synchronized at %v without the order", f.Now())
	}
}
