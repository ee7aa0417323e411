package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// newConnectedSiteFleet returns 3 relays, an NB-IoT gateway and 6 stations of stationClass, all linked to each other.
func newConnectedSiteFleet(t *testing.T, seed uint64, stationClass record.LinkClass, lossRate float64) slowPathFleet {
	f := slowPathFleet{testFleet: newTestFleet(t, seed)}
	f.hasUniqueSubjects, f.LossRate = true, lossRate
	f.relays = []*testPeer{f.addOperator(wiredClass)}
	for range 2 {
		f.relays = append(f.relays, f.addPeer(wiredClass, f.relays...))
	}
	f.gateway = f.addPeer(narrowbandClass, f.relays...)
	f.gateway.host.Delay = 800 * time.Millisecond
	for range 6 {
		f.stations = append(f.stations, f.addPeer(stationClass, f.peers...))
	}
	f.settle()
	return f
}

// publishSpacedOrders publishes orderCount orders of payloadSize bytes at publisher, one in each interval.
func (f *testFleet) publishSpacedOrders(publisher *testPeer, orderCount, payloadSize int, interval time.Duration) {
	for range orderCount {
		f.publishAt(f.newOrder(payloadSize), publisher)
		f.Run(interval)
	}
}

// findLateOrder partitions the site, publishes up to orderCount orders outside it, and describes the first that
// misses liveDeadline at a station, or returns nil. An order that does not arrive at all fails the test.
func (f slowPathFleet) findLateOrder(orderCount int) error {
	f.partitionSite()
	f.Run(45 * time.Second)
	for index := range orderCount {
		order, publishedAt := f.newOrder(200), f.Now()
		f.publishAt(order, f.relays[0])
		f.requireDelivery(order, liveDeadline, f.gateway)
		f.requireDelivery(order, time.Hour, f.stations...)
		if latency := f.Now() - publishedAt; latency > liveDeadline {
			return fmt.Errorf("order %d took %v, expected at most %v", index, latency, liveDeadline)
		}
		f.Run(3 * time.Second)
	}
	return nil
}

// The stations ignore checkpoints, which reveal the order in other simulations but did not on real processes.
func TestFirstOrderAfterAPartitionCrossesASlowGateway(t *testing.T) {
	t.Parallel()
	f := newConnectedSiteFleet(t, 0, wiredClass, 0.2)
	f.publishSpacedOrders(f.relays[0], 30, 200, 1500*time.Millisecond)
	f.Run(10 * time.Second)
	for _, station := range f.stations {
		station.ignoresCheckpoints = true
	}
	knownbug.ExpectFailure(t, "Y32", f.findLateOrder(1))
}

func TestSiteWithoutPacketLossSubscribesToItsSlowGateway(t *testing.T) {
	t.Parallel()
	const orderCount = 15
	if err := newConnectedSiteFleet(t, 0, wiredClass, 0).findLateOrder(orderCount); err != nil {
		t.Errorf("wired stations: %v", err)
	}
	knownbug.ExpectFailure(t, "Y33", newConnectedSiteFleet(t, 0, cellularClass, 0).findLateOrder(orderCount))
}

// The relays ignore checkpoints, which reveal the orders in other simulations but came too late on real processes.
func TestBurstFromASiteCrossesASlowGateway(t *testing.T) {
	t.Parallel()
	const inboundCount, outboundCount = 2, 70
	var violation error
	for seed := uint64(0); seed < 6 && violation == nil; seed++ {
		f := newConnectedSiteFleet(t, seed, wiredClass, 0.2)
		f.restart(f.gateway)
		for index, relay := range f.relays {
			f.restart(relay, append(f.relays[:index:index], f.gateway)...)
		}
		f.Run(3 * time.Minute)
		f.partitionSite()
		f.Run(45 * time.Second)
		f.publishSpacedOrders(f.relays[0], inboundCount, 200, 15*time.Second)
		for _, relay := range f.relays {
			relay.ignoresCheckpoints = true
		}
		f.publishSpacedOrders(f.stations[0], outboundCount, 100, 1200*time.Millisecond)
		f.Run(liveDeadline)
		if storedCount := len(f.gateway.stored); storedCount != inboundCount+outboundCount {
			t.Fatalf("seed %d: the gateway has %d orders, expected %d", seed, storedCount, inboundCount+outboundCount)
		}
		if missingCount := len(f.gateway.stored) - len(f.relays[0].stored); missingCount > 0 {
			violation = fmt.Errorf("seed %d: a relay lacks %d orders %v after the last publication", seed, missingCount, liveDeadline)
		}
	}
	knownbug.ExpectFailure(t, "Y35", violation)
}

func TestSlowLeafUploadsNoMoreAfterItsOwnPublications(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := uint64(0); seed < 8 && violation == nil; seed++ {
		f := newTestFleet(t, seed)
		f.hasUniqueSubjects = true
		for range 8 {
			f.addPeer(wiredClass, f.peers...)
		}
		relay, leaf := f.peers[0], f.addPeer(slowStationClass, f.peers...)
		leaf.host.Delay = 1500 * time.Millisecond
		f.settle()
		measureSentBytes := func() int {
			initialBytes := leaf.host.SentBytes
			f.publishSpacedOrders(relay, 20, 600, 1500*time.Millisecond)
			return leaf.host.SentBytes - initialBytes
		}
		f.publishSpacedOrders(relay, 12, 200, 2*time.Second)
		baselineBytes := measureSentBytes()
		f.publishSpacedOrders(leaf, 15, 200, 4*time.Second)
		f.Run(15 * time.Second)
		if sentBytes := measureSentBytes(); sentBytes > baselineBytes*3/2 {
			violation = fmt.Errorf("seed %d: the leaf sent %d bytes for 20 orders, expected at most 1.5 times %d", seed, sentBytes, baselineBytes)
		}
	}
	knownbug.ExpectFailure(t, "Y34", violation)
}
