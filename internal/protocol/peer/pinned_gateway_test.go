package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// newPinnedGatewayFleet returns 3 relays, an NB-IoT gateway and 6 stations of stationClass, all linked to each other.
// Unlike the sites of runPartitionedSites, it has had no orders, and its gateway has three neighbors outside.
func newPinnedGatewayFleet(t *testing.T, seed uint64, stationClass record.LinkClass, lossRate float64) slowPathFleet {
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

// requireInboundOrders partitions the site, and fails unless each of orderCount orders from outside meets liveDeadline.
func (f slowPathFleet) requireInboundOrders(orderCount int) {
	f.partitionSite()
	f.Run(45 * time.Second)
	for range orderCount {
		order := f.newOrder(200)
		f.publishAt(order, f.relays[0])
		f.requireDelivery(order, liveDeadline, append([]*testPeer{f.gateway}, f.stations...)...)
		f.Run(3 * time.Second)
	}
}

func TestFirstOrderAfterAPartitionCrossesAGatewayThatPinsItsRelays(t *testing.T) {
	t.Parallel()
	f := newPinnedGatewayFleet(t, 0, wiredClass, 0.2)
	f.publishSpacedOrders(f.relays[0], 30, 200, 1500*time.Millisecond)
	f.Run(10 * time.Second)
	for _, station := range f.stations {
		station.ignoresCheckpoints = true
	}
	f.requireInboundOrders(1)
}

func TestSiteWithoutEarlierOrdersGetsOrdersThroughItsGateway(t *testing.T) {
	t.Parallel()
	for _, class := range []record.LinkClass{wiredClass, cellularClass} {
		newPinnedGatewayFleet(t, 0, class, 0).requireInboundOrders(15)
	}
}

func TestBurstFromASiteWithFewEarlierOrdersCrossesItsGateway(t *testing.T) {
	t.Parallel()
	const inboundCount, outboundCount = 2, 70
	for seed := range uint64(6) {
		f := newPinnedGatewayFleet(t, seed, wiredClass, 0.2)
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
		if latency := f.measureBurst(f.stations[0], outboundCount, f.relays); latency > liveDeadline {
			t.Errorf("seed %d: an order took %v, expected at most %v", seed, latency, liveDeadline)
		}
		if storedCount := len(f.gateway.stored); storedCount != inboundCount+outboundCount {
			t.Errorf("seed %d: the gateway has %d orders, expected %d", seed, storedCount, inboundCount+outboundCount)
		}
	}
}
