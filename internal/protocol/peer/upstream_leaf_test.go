package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// newConnectedSiteFleet returns 3 relays, a gateway of gatewayClass and 6 stations of stationClass. The gateway pins nobody,
// and of the relays only the last is its neighbor.
func newConnectedSiteFleet(t *testing.T, seed uint64, gatewayClass, stationClass record.LinkClass, lossRate float64) slowPathFleet {
	f := slowPathFleet{testFleet: newTestFleet(t, seed)}
	f.hasUniqueSubjects, f.LossRate = true, lossRate
	f.gateway = f.addPeer(gatewayClass)
	if gatewayClass == narrowbandClass {
		f.gateway.host.Delay = 1500 * time.Millisecond
	}
	f.relays = []*testPeer{f.addOperator(wiredClass)}
	f.relays = append(f.relays, f.addPeer(wiredClass, f.relays...))
	f.relays = append(f.relays, f.addPeer(wiredClass, f.peers...))
	for range 6 {
		f.stations = append(f.stations, f.addPeer(stationClass, f.peers...))
	}
	f.Run(3 * time.Minute)
	return f
}

// runPartitionedSites calls run 45 s after the gateway has become the only path of a site that has had 30 orders.
// All peers then ignore checkpoints: a real site reaches no witness, but here each pinned peer is one.
func runPartitionedSites(t *testing.T, stationClass record.LinkClass, lossRate float64, run func(slowPathFleet)) {
	t.Parallel()
	for _, class := range []record.LinkClass{narrowbandClass, uhfClass} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprintf("%v kbit, seed %d", class.DownlinkKbit, seed), func(t *testing.T) {
				run(newPartitionedSite(t, seed, class, stationClass, lossRate))
			})
		}
	}
}

func newPartitionedSite(t *testing.T, seed uint64, class, stationClass record.LinkClass, lossRate float64) slowPathFleet {
	f := newConnectedSiteFleet(t, seed, class, stationClass, lossRate)
	f.publishSpacedOrders(f.relays[0], 30, 200, 1500*time.Millisecond)
	f.Run(10 * time.Second)
	f.partitionSite()
	f.Run(45 * time.Second)
	for _, p := range f.peers {
		p.ignoresCheckpoints = true
	}
	return f
}

// publishSpacedOrders publishes orderCount orders of payloadSize bytes at publisher, one in each interval.
func (f *testFleet) publishSpacedOrders(publisher *testPeer, orderCount, payloadSize int, interval time.Duration) {
	for range orderCount {
		f.publishAt(f.newOrder(payloadSize), publisher)
		f.Run(interval)
	}
}

// measureBurst publishes orderCount orders at the peak rate. It returns the longest time until all of receivers had one.
func (f slowPathFleet) measureBurst(publisher *testPeer, orderCount int, receivers []*testPeer) (latency time.Duration) {
	const step, interval, timeout = 100 * time.Millisecond, time.Minute / 50, 5 * time.Minute
	publishedAt := map[record.OrderID]time.Duration{}
	for elapsed := time.Duration(0); orderCount > 0 || len(publishedAt) > 0; elapsed += step {
		if elapsed > timeout {
			f.t.Fatalf("%d orders have not arrived %v after the start of the burst", len(publishedAt), timeout)
		}
		if orderCount > 0 && elapsed%interval == 0 {
			publishedAt[f.publishNewOrder(publisher).ID] = elapsed
			orderCount--
		}
		for id, startedAt := range publishedAt {
			if !slices.ContainsFunc(receivers, func(p *testPeer) bool { return !p.orderSet.IsDurable(id) }) {
				latency = max(latency, elapsed-startedAt)
				delete(publishedAt, id)
			}
		}
		f.Run(step)
	}
	return latency
}

func TestFirstOrderAfterAPartitionCrossesASlowGateway(t *testing.T) {
	runPartitionedSites(t, wiredClass, 0.2, func(f slowPathFleet) {
		f.requireDelivery(f.publishNewOrder(f.relays[0]), liveDeadline, f.stations...)
	})
}

// requirePushedOrders fails unless each order meets liveDeadline, and all but the first go from the gateway to every
// station within timeout.
func (f slowPathFleet) requirePushedOrders(timeout time.Duration) {
	for index := range 15 {
		dueAt := f.Now() + liveDeadline
		order := f.publishNewOrder(f.relays[0])
		f.requireDelivery(order, dueAt-f.Now(), f.gateway)
		if index > 0 {
			dueAt = min(dueAt, f.Now()+timeout)
		}
		f.requireDelivery(order, dueAt-f.Now(), f.stations...)
		f.Run(5 * time.Second)
	}
}

// Only a subscription gets an order through the gateway in less than its wait for the stations' offers.
// A virtual downlink queues in the order of sending, so any packet of the gateway holds up the stations' packets to each
// other for its delay. This test removes that queue, and the next allows for it once.
func TestSiteWithoutPacketLossSubscribesToItsSlowGateway(t *testing.T) {
	runPartitionedSites(t, cellularClass, 0, func(f slowPathFleet) {
		for _, station := range f.stations {
			station.host.DownlinkKbit = 0
		}
		f.requirePushedOrders(f.gateway.host.Delay + 1500*time.Millisecond)
	})
}

func TestSiteWithLimitedDownlinksSubscribesToItsSlowGateway(t *testing.T) {
	runPartitionedSites(t, cellularClass, 0, func(f slowPathFleet) {
		f.requirePushedOrders(2*f.gateway.host.Delay + 1500*time.Millisecond)
	})
}

func TestBurstsCrossASlowGatewayInBothDirections(t *testing.T) {
	const usualLimit, furtherSeedCount = liveDeadline + 20*time.Second, 12
	measureLatency := func(f slowPathFleet) time.Duration {
		return max(f.measureBurst(f.stations[0], 70, f.relays), f.measureBurst(f.relays[0], 70, f.stations))
	}
	lateCount := 0
	runPartitionedSites(t, wiredClass, 0.2, func(f slowPathFleet) {
		latency := measureLatency(f)
		var violation error
		if latency > liveDeadline {
			violation = fmt.Errorf("orders took up to %v, expected at most %v", latency, liveDeadline)
		}
		// One seed in six is late on UHF. On NB-IoT one in twelve is, and one in forty takes 50 to 80 s.
		if f.gateway.config.Link != uhfClass && violation != nil {
			if lateCount++; lateCount > 1 || latency > 3*liveDeadline {
				f.t.Fatal(violation)
			}
			// Such an outlier passes only if further seeds show that it is rare.
			for seed := uint64(100); latency > usualLimit && seed < 100+furtherSeedCount; seed++ {
				if further := measureLatency(newPartitionedSite(t, seed, narrowbandClass, wiredClass, 0.2)); further > usualLimit {
					f.t.Fatalf("orders took up to %v, and %v on seed %d, expected at most one over %v", latency, further, seed, usualLimit)
				}
			}
		}
		knownbug.AllowFailure(f.t, "Y41", violation)
	})
}

func TestSiteEndsItsSubscriptionsWhenOrdersFlowOutward(t *testing.T) {
	runPartitionedSites(t, wiredClass, 0, func(f slowPathFleet) {
		f.measureBurst(f.relays[0], 10, f.stations)
		f.measureBurst(f.stations[0], 20, f.relays)
		f.Run(10 * time.Second)
		for _, station := range f.stations[1:] {
			if f.gateway.transfer.IsDependent(f.gateway.endpoint.FindLink(station.getSerial())) {
				f.t.Errorf("station %d is still subscribed to the gateway", station.getSerial())
			}
		}
	})
}

func TestBurstThroughAUHFGatewayWithManyNeighborsMeetsTheDeadline(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, "Y41", findLateUHFBurst(t, 9))
}

// About 1 seed in 70 has a late order. One that does not arrive fails the test.
func TestBurstThroughAUHFGatewayWithElevenNeighborsMeetsTheDeadline(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, "Y41", findLateUHFBurst(t, 4))
}

func TestBatchThroughAnNBIoTGatewayMeetsTheDeadline(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := uint64(0); seed < 8 && violation == nil; seed++ {
		f := newConnectedSiteFleet(t, seed, narrowbandClass, wiredClass, 0.2)
		f.partitionSite()
		f.Run(45 * time.Second)
		const orderCount = 50
		publishedAt := f.Now()
		f.publishSpacedOrders(f.relays[0], orderCount, 200, 0)
		isComplete := func() bool {
			return !slices.ContainsFunc(f.stations, func(p *testPeer) bool { return len(p.stored) < orderCount })
		}
		if !f.RunUntil(5*time.Minute, isComplete) {
			t.Fatalf("seed %d: a station lacks an order after 5 minutes", seed)
		}
		if latency := f.Now() - publishedAt; latency > liveDeadline {
			violation = fmt.Errorf("seed %d: the batch took %v, expected at most %v", seed, latency, liveDeadline)
		}
	}
	knownbug.ExpectFailure(t, "Y41", violation)
}

// findLateUHFBurst describes the first seed on which an outbound burst misses liveDeadline, or returns nil.
// The gateway has extraRelayCount neighbors besides its 7.
func findLateUHFBurst(t *testing.T, extraRelayCount int) (violation error) {
	for seed := uint64(0); seed < 24 && violation == nil; seed++ {
		f := newConnectedSiteFleet(t, seed, uhfClass, wiredClass, 0.2)
		for range extraRelayCount {
			f.relays = append(f.relays, f.addPeer(wiredClass, f.peers...))
		}
		f.settle()
		f.publishSpacedOrders(f.relays[0], 12, 200, 1500*time.Millisecond)
		f.partitionSite()
		f.Run(45 * time.Second)
		if latency := f.measureBurst(f.stations[0], 70, f.relays); latency > liveDeadline {
			violation = fmt.Errorf("seed %d: an order took %v, expected at most %v", seed, latency, liveDeadline)
		}
	}
	return violation
}

// requireAbandonedOrder drops the envelopes of source until client has given up an order of publisher.
// It fails unless client and others then get the order within liveDeadline.
func (f *testFleet) requireAbandonedOrder(publisher, source, client *testPeer, others ...*testPeer) {
	f.t.Helper()
	source.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != transfer.KindEnvelope }
	order := f.publishNewOrder(publisher)
	isClaimed := func() bool { return client.transfer.IsClaimed(order.ID.Prefix()) }
	if !f.RunUntil(liveDeadline, isClaimed) || !f.RunUntil(10*time.Minute, func() bool { return !isClaimed() }) {
		f.t.Fatalf("peer %d got no offer of the order, or never gave it up", client.getSerial())
	}
	source.filterOutgoing = nil
	f.requireDelivery(order, liveDeadline, append(slices.Clone(others), client)...)
}

func TestRelayFetchesAnAbandonedOrderFromItsGateway(t *testing.T) {
	runPartitionedSites(t, wiredClass, 0, func(f slowPathFleet) {
		f.requireAbandonedOrder(f.stations[0], f.gateway, f.relays[2], f.relays...)
	})
}

func TestGatewayFetchesAnAbandonedOrderFromItsOnlySource(t *testing.T) {
	runPartitionedSites(t, wiredClass, 0, func(f slowPathFleet) { f.requireAbandonedOrder(f.relays[0], f.relays[2], f.gateway) })
}

// The gateway's neighbors are all in the site, so its standby links are the only path out.
func TestOrderFromASiteCrossesAStandbyLink(t *testing.T) {
	t.Parallel()
	runSlowSurrounded(t, func(_ *testing.T, f *surroundedFleet) {
		f.hasUniqueSubjects = true
		f.separatePeers(f.witnesses, f.relays)
		f.Run(45 * time.Second)
		for range 5 {
			order := f.publishNewOrder(f.relays[0])
			if !f.RunUntil(liveDeadline, func() bool {
				return slices.ContainsFunc(f.witnesses, func(w *testPeer) bool { return w.orderSet.IsDurable(order.ID) })
			}) {
				f.t.Fatalf("no witness has order %s after %v", order.ID, liveDeadline)
			}
		}
	})
}

func TestSlowLeafUploadsNoMoreAfterItsOwnPublications(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := range uint64(8) {
		f := newTestFleet(t, seed)
		f.hasUniqueSubjects = true
		for range 8 {
			f.addPeer(wiredClass, f.peers...)
		}
		relay, leaf := f.peers[0], f.addPeer(slowStationClass, f.peers...)
		leaf.host.Delay = 1500 * time.Millisecond
		f.settle()
		envelopeCount, requestBytes := 0, 0
		leaf.filterOutgoing = func(l *link.Link, message *link.Message) bool {
			switch message.Kind {
			case transfer.KindEnvelope:
				envelopeCount++
			case transfer.KindRequest:
				requestBytes += (1 + message.Copies) * l.ComputeWireSize(len(message.Body))
			}
			return true
		}
		measureSentBytes := func() (totalBytes, bytesWithoutRequests int) {
			initialBytes := leaf.host.SentBytes
			envelopeCount, requestBytes = 0, 0
			f.publishSpacedOrders(relay, 20, 600, 1500*time.Millisecond)
			return leaf.host.SentBytes - initialBytes, leaf.host.SentBytes - initialBytes - requestBytes
		}
		f.publishSpacedOrders(relay, 12, 200, 2*time.Second)
		baselineBytes, baselineWithoutRequests := measureSentBytes()
		f.publishSpacedOrders(leaf, 15, 200, 4*time.Second)
		f.Run(15 * time.Second)
		if sentBytes, bytesWithoutRequests := measureSentBytes(); sentBytes > baselineBytes*3/2 {
			err := fmt.Errorf("seed %d: the leaf sent %d bytes for 20 orders, expected at most 1.5 times %d", seed, sentBytes, baselineBytes)
			// One seed may show the known bug: the excess consists of requests for pushes that were lost or late.
			if violation == nil && bytesWithoutRequests <= baselineWithoutRequests*3/2 {
				violation = err
			} else {
				t.Error(err)
			}
		}
		if envelopeCount > 0 {
			t.Errorf("seed %d: the leaf uploaded %d envelopes of others, expected 0", seed, envelopeCount)
		}
	}
	knownbug.AllowFailure(t, "K72", violation)
}
