package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// falseRoundTrip is what a hostile peer feigns by handling its packets late.
const falseRoundTrip = 8 * time.Second

// offerOnNewLink makes hostile dial target, offer order, and then serve nothing behind a false round trip.
func (f *testFleet) offerOnNewLink(hostile, target *testPeer, order credentials.Order) {
	hostile.host.Node = hostile
	ignoreOrders(hostile)
	f.restart(hostile, target)
	if !f.RunUntil(time.Minute, func() bool { return hasLink(hostile, target) }) {
		f.t.Fatal("the hostile peer did not connect within a minute")
	}
	hostile.sendTo(target, newOffer(order.ID.Prefix()))
	hostile.host.Node = &delayingNode{testPeer: hostile, delay: falseRoundTrip}
}

// Regression: an offer that was then withheld stretched a catch-up to between 3 and 27 minutes.
func TestWithheldOfferDoesNotDelayCatchUp(t *testing.T) {
	t.Parallel()
	for _, class := range []record.LinkClass{cellularClass, meteredClass, narrowbandClass} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprintf("%v kbit seed %d", class.DownlinkKbit, seed), func(t *testing.T) {
				f := newTestFleet(t, seed)
				relays := f.addRelays(5)
				station, hostile := f.addPeer(class, relays...), f.addPeer(cellularClass)
				hostile.host.Delay = 5 * time.Millisecond
				f.settle()
				station.host.Offline = true
				missed := f.publishNewOrder(relays[0])
				f.Run(10 * time.Minute)
				station.host.Offline = false
				f.restart(station, relays...)
				end := f.Now() + 20*time.Second
				f.offerOnNewLink(hostile, station, missed)
				f.requireDelivery(missed, end-f.Now(), station)
			})
		}
	}
}

func TestInventedOfferDoesNotProlongRecovery(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		relays := f.addRelays(20)
		station, hostile := f.addPeer(cellularClass), f.addPeer(cellularClass)
		f.restore(station, nil, relays...)
		f.offerOnNewLink(hostile, station, f.newOrder(100))
		f.requireEndOfRecovery(20*time.Second, station)
	}
}

// Regression: invented offers kept a complete peer unsynchronized 86% of the time.
func TestInventedOffersDoNotClearSynchronized(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	target, hostile := f.addPeer(wiredClass, f.addRelays(20)...), f.addPeer(cellularClass)
	f.settle()
	for range 10 {
		f.offerOnNewLink(hostile, target, f.newOrder(100))
		if f.RunUntil(time.Minute, func() bool { return !target.Status(f.Now()).Synchronized }) {
			t.Fatalf("the peer is unsynchronized: %+v", target.Status(f.Now()).CatchUp)
		}
	}
}

// countUnsynchronizedSamples adds a neighbor that lists orderCount orders on each of linkCount successive links, and serves none.
// It samples the status of target sampleCount times on each link.
func (f *testFleet) countUnsynchronizedSamples(target *testPeer, orderCount, linkCount, sampleCount int, interval time.Duration) (count int) {
	hostile := f.addPeer(cellularClass)
	f.publishOrders(orderCount, 128, hostile)
	hostile.filterOutgoing = dropData
	f.settle()
	for range linkCount {
		f.restart(hostile, target)
		for range sampleCount {
			if f.Run(interval); !target.Status(f.Now()).Synchronized {
				count++
			}
		}
	}
	return count
}

// The hostile peer really holds orders that nobody else has, lists them on every new link, and serves none.
func TestWithheldListingsOfOneNeighborHardlyClearSynchronized(t *testing.T) {
	t.Parallel()
	const linkCount, sampleCount = 10, 600
	f := newTestFleet(t, 1)
	target := f.addPeer(cellularClass, f.addRelays(20)...)
	unsynchronizedCount := f.countUnsynchronizedSamples(target, 50, linkCount, sampleCount, 100*time.Millisecond)
	if status := target.Status(f.Now()).CatchUp; unsynchronizedCount > linkCount*sampleCount/10 || status.UnavailableCount == 0 {
		t.Errorf("%d of %d samples are unsynchronized, and %d orders unavailable; expected at most a tenth, and some",
			unsynchronizedCount, linkCount*sampleCount, status.UnavailableCount)
	}
}

// Regression: a peer said that it was synchronized, although its neighbor had delivered and pruned orders that it lacked.
func TestPrunedOrdersAtAWitnessClearSynchronized(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, holder := f.addRelays(3), f.addPeer(wiredClass)
	setOffline(true, relays[0])
	pruned := f.publishOrders(1, 128, relays[0], holder)[0]
	f.Run(time.Minute)
	relays[0].orderSet.MarkPruned([]record.OrderID{pruned.ID})
	setOffline(false, relays[0])
	target := f.addPeer(cellularClass, relays...)
	f.settle()
	if status := target.Status(f.Now()); status.Synchronized || status.CatchUp.UnavailableCount != 1 || status.OrderCount != 3 {
		t.Fatalf("synchronized %t with %d orders and %+v, expected false, 3 and one unavailable order", status.Synchronized, status.OrderCount, status.CatchUp)
	}
	f.restart(holder, target)
	f.requireDelivery(pruned, liveDeadline, target)
	f.requireEndOfRecovery(liveDeadline, target)
}
