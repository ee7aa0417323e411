package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// newMeteredRegion returns three linked stations that have offered each other orders, and whose only path to the relays
// is now the link of stations[0] to the gateway. relays[0] and stations[2] are operators.
func newMeteredRegion(t *testing.T, isPinned bool) (f *testFleet, relays, stations []*testPeer, gateway *testPeer) {
	f = newTestFleet(t, 1)
	f.hasUniqueSubjects = true
	relays = []*testPeer{f.addOperator(wiredClass)}
	for range 3 {
		relays = append(relays, f.addPeer(wiredClass, relays...))
	}
	class := meteredClass
	if isPinned {
		stations = f.addPeers(1, wiredClass, relays...)
		gateway = f.addPeer(class, slices.Concat(relays, stations)...)
	} else {
		class.NAT = false
		gateway = f.addPeer(class, relays...)
		stations = f.addPeers(1, wiredClass, append(slices.Clone(relays), gateway)...)
	}
	stations = append(stations, f.addPeer(wiredClass, stations...))
	stations = append(stations, f.addOperator(wiredClass, stations...))
	f.settle()
	for index := range 24 {
		f.requireDelivery(f.publishNewOrder(stations[1+index%2]), liveDeadline, f.peers...)
		f.Run(5 * time.Second)
	}
	f.separatePeers(relays, stations)
	f.Run(5 * time.Minute)
	return f, relays, stations, gateway
}

func TestRegionCatchesUpThroughAMeteredPeer(t *testing.T) {
	t.Parallel()
	for _, isPinned := range []bool{false, true} {
		t.Run(fmt.Sprint("pinned ", isPinned), func(t *testing.T) {
			f, relays, stations, gateway := newMeteredRegion(t, isPinned)
			setOffline(true, gateway)
			orders := f.publishOrders(20, 8000, relays[0])
			f.Run(45 * time.Second)
			setOffline(false, gateway)
			if isPinned {
				relays = append(relays, stations[0])
			}
			f.restart(gateway, relays...)
			f.requireDeliveries(orders, 2*time.Minute, stations[2])
		})
	}
}

func TestSurveyCrossesAMeteredPeer(t *testing.T) {
	t.Parallel()
	for _, isPinned := range []bool{false, true} {
		t.Run(fmt.Sprint("pinned ", isPinned), func(t *testing.T) {
			f, relays, stations, _ := newMeteredRegion(t, isPinned)
			for _, operator := range []*testPeer{relays[0], stations[2]} {
				order := f.publishNewOrder(operator)
				f.requireDelivery(order, liveDeadline, f.peers...)
				requireStored(t, f.runSurvey(operator, order), f.peers...)
			}
		})
	}
}

func TestMeteredPeerPassesOnALargeBatch(t *testing.T) {
	t.Parallel()
	for _, batch := range []struct{ orderCount, payloadSize int }{{90, 100}, {90, 2000}, {150, 100}} {
		f, relays, stations, gateway := newMeteredRegion(t, true)
		orders := f.publishOrders(batch.orderCount, batch.payloadSize, stations[0])
		f.requireDeliveries(orders, liveDeadline, gateway)
		f.requireDeliveries(orders, liveDeadline, relays[0])
	}
}

func TestMeteredPeerPassesOnOrdersAfterAShortOutage(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{8 * time.Second, 16 * time.Second} {
		f, relays, stations, gateway := newMeteredRegion(t, true)
		f.separatePeers(relays, append(slices.Clone(stations), gateway))
		var orders []credentials.Order
		for range 2 {
			orders = append(orders, f.publishOrders(1, 4000, stations[0])...)
			f.Run(outage / 2)
		}
		f.separatePeers(relays, stations)
		f.requireDeliveries(orders, liveDeadline, relays[0])
	}
}

// The hostile relay states a larger set in each digest, and serves nothing.
func TestRelayThatClaimsToBeAheadPreventsNoCatchUpThroughAMeteredPeer(t *testing.T) {
	t.Parallel()
	f, relays, stations, gateway := newMeteredRegion(t, false)
	stations[1].filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if digest, err := reconcile.DecodeDigest(message.Body); message.Kind == reconcile.KindDigest && err == nil {
			digest.Count += 1000
			message.Body = digest.Encode()
		}
		return !carriesData(message.Kind)
	}
	setOffline(true, gateway)
	orders := f.publishOrders(20, 8000, relays[0])
	f.Run(45 * time.Second)
	setOffline(false, gateway)
	f.restart(gateway, relays...)
	for range 2 * time.Minute / time.Second {
		stations[1].reconciler.SendDigest(f.Now(), stations[1].endpoint.FindLink(stations[0].getSerial()))
		f.Run(time.Second)
	}
	f.requireDeliveries(orders, 0, stations[2])
}
