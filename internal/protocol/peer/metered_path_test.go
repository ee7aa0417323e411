package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// newMeteredPath returns wired stations that have just lost every path to the relays but the one through a metered peer.
func newMeteredPath(t *testing.T, seed uint64, stationCount int) (f *testFleet, relays, stations []*testPeer) {
	f = newTestFleet(t, seed)
	f.hasUniqueSubjects = true
	relays = f.addRelays(0)
	stations = f.addPeers(stationCount, wiredClass, relays...)
	f.addPeer(meteredClass, slices.Concat(relays, stations)...)
	f.settle()
	f.separatePeers(relays, stations)
	return f, relays, stations
}

func (f *testFleet) separatePeers(relays, stations []*testPeer) {
	includes := func(peers []*testPeer, from, to *virtualnet.Host) bool {
		return slices.ContainsFunc(peers, func(p *testPeer) bool { return p.host == from || p.host == to })
	}
	f.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
		return !includes(relays, from, to) || !includes(stations, from, to)
	}
}

func TestMeteredPeerFeedsARelayThatHasJustLostItsOtherPaths(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		f, relays, stations := newMeteredPath(t, seed, 1)
		f.requireDelivery(f.publishNewOrder(relays[0]), liveDeadline, stations...)
	}
}

func TestMeteredPeerFeedsEveryRelayBehindIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f, relays, stations := newMeteredPath(t, seed, 4)
		f.Run(5 * time.Minute)
		for _, size := range []int{100, record.MaxPayloadSize, 100} {
			order := f.newOrder(size)
			f.publishAt(order, relays[0])
			f.requireDelivery(order, liveDeadline, stations...)
		}
	}
}

func TestMeteredPeerPassesOnTheOrdersOfARelayBehindIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f, relays, stations := newMeteredPath(t, seed, 1)
		for _, size := range []int{100, record.MaxPayloadSize, 100} {
			order := f.newOrder(size)
			f.publishAt(order, stations[0])
			f.requireDelivery(order, liveDeadline, relays...)
			f.Run(2 * time.Minute)
		}
	}
}

func TestRelayCatchesUpThroughAMeteredPeer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f, relays, stations := newMeteredPath(t, seed, 1)
		setOffline(true, stations...)
		orders := f.publishOrders(20, 2000, relays[0])
		f.Run(15 * time.Minute)
		setOffline(false, stations...)
		f.restart(stations[0], f.peers[len(f.peers)-1])
		f.requireDeliveries(orders, 2*time.Minute, stations[0])
	}
}
