package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// slowPathFleet has wired stations whose only path, also to each other, is a slow gateway that does not pin them.
// relays[0] is an operator.
type slowPathFleet struct {
	*testFleet
	relays, stations []*testPeer
	gateway          *testPeer
}

func newSlowPathFleet(t *testing.T, seed uint64, class record.LinkClass, stationCount int) slowPathFleet {
	f := slowPathFleet{testFleet: newTestFleet(t, seed)}
	f.hasUniqueSubjects = true
	f.relays = []*testPeer{f.addOperator(wiredClass)}
	for range 3 {
		f.relays = append(f.relays, f.addPeer(wiredClass, f.relays...))
	}
	f.gateway = f.addPeer(class, f.relays...)
	f.stations = f.addPeers(stationCount, wiredClass, append(slices.Clone(f.relays), f.gateway)...)
	f.settle()
	f.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
		return from == f.gateway.host || to == f.gateway.host ||
			!slices.ContainsFunc(f.stations, func(p *testPeer) bool { return p.host == from || p.host == to })
	}
	f.Run(5 * time.Minute)
	return f
}

func runSlowPaths(t *testing.T, stationCount int, run func(*testing.T, slowPathFleet)) {
	t.Parallel()
	for _, class := range []record.LinkClass{narrowbandClass, uhfClass} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprintf("%v kbit, seed %d", class.DownlinkKbit, seed), func(t *testing.T) {
				run(t, newSlowPathFleet(t, seed, class, stationCount))
			})
		}
	}
}

func TestSlowPeerFeedsEveryRelayThatItDoesNotPin(t *testing.T) {
	runSlowPaths(t, 3, func(_ *testing.T, f slowPathFleet) {
		for range 10 {
			order := f.newOrder(2000 * int(f.gateway.host.DownlinkKbit) / int(narrowbandClass.DownlinkKbit))
			f.publishAt(order, f.relays[0])
			f.requireDelivery(order, liveDeadline, f.stations...)
		}
	})
}

func TestRelayCatchesUpThroughASlowPeerThatDoesNotPinIt(t *testing.T) {
	runSlowPaths(t, 1, func(_ *testing.T, f slowPathFleet) {
		setOffline(true, f.stations...)
		orders := f.publishOrders(15, 2000, f.relays[0])
		f.Run(15 * time.Minute)
		setOffline(false, f.stations...)
		f.restart(f.stations[0], f.gateway)
		f.requireDeliveries(orders, 2*time.Minute, f.stations[0])
	})
}

func TestSurveyCrossesASlowPeerThatDoesNotPinTheRelay(t *testing.T) {
	runSlowPaths(t, 1, func(t *testing.T, f slowPathFleet) {
		order := f.publishNewOrder(f.relays[0])
		f.requireDelivery(order, liveDeadline, f.peers...)
		requireStored(t, f.runSurvey(f.relays[0], order), f.peers...)
	})
}

func TestSurveyCrossesASlowPeerBeforeTheFirstOrderOnALink(t *testing.T) {
	t.Parallel()
	f := newSlowPathFleet(t, 1, narrowbandClass, 1)
	order := f.publishNewOrder(f.relays[0])
	f.requireDelivery(order, liveDeadline, f.peers...)
	f.restart(f.gateway, f.relays...)
	f.Run(3 * time.Minute)
	if f.gateway.endpoint.FindLink(f.stations[0].getSerial()) == nil {
		t.Fatal("the station has no link to the restarted gateway")
	}
	requireStored(t, f.runSurvey(f.relays[0], order), f.stations...)
}

func TestSlowPeerPassesOnTheOrdersOfARelayThatItDoesNotPin(t *testing.T) {
	runSlowPaths(t, 3, func(_ *testing.T, f slowPathFleet) {
		for _, station := range f.stations {
			f.requireDelivery(f.publishNewOrder(station), liveDeadline, f.peers...)
		}
	})
}

// partitionSite lets the stations reach only each other and the gateway.
func (f slowPathFleet) partitionSite() {
	isStation := func(host *virtualnet.Host) bool {
		return slices.ContainsFunc(f.stations, func(p *testPeer) bool { return p.host == host })
	}
	f.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
		return from == f.gateway.host || to == f.gateway.host || isStation(from) == isStation(to)
	}
}

// linkStations lets the stations reach and pin each other.
func (f slowPathFleet) linkStations() {
	f.partitionSite()
	for index, station := range f.stations {
		f.restart(station, append(slices.Clone(f.stations[:index]), f.gateway)...)
	}
	f.Run(3 * time.Minute)
}

// Regression: the stations passed the gateway's orders to each other, so all of them ended their subscriptions to it.
func TestLinkedStationsBehindASlowPeerGetEveryOrder(t *testing.T) {
	runSlowPaths(t, 6, func(_ *testing.T, f slowPathFleet) {
		f.linkStations()
		for index := range 12 {
			publisher := f.relays[0]
			if index/3 == 2 { // Orders from inside the site say nothing about the gateway.
				publisher = f.stations[index%len(f.stations)]
			}
			order := f.newOrder(200 + index%2*1800)
			f.publishAt(order, publisher)
			f.requireDelivery(order, liveDeadline, f.stations...)
			f.Run(10 * time.Second)
		}
	})
}
