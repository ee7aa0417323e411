package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

func isNoPage(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != chain.KindPages }

func TestRetirementDelaysNoOrderBehindASlowGateway(t *testing.T) {
	t.Parallel()
	class := record.LinkClass{UplinkKbit: 50, DownlinkKbit: 50, MTU: 1280}
	for seed := range uint64(4) {
		f := newTestFleet(t, seed)
		entry := f.addListedPeer(wiredClass)
		site := []*testPeer{f.addListedPeer(class, entry)}
		for range 7 {
			site = append(site, f.addListedPeer(class, site[:min(len(site), 4)]...))
		}
		f.Run(2 * time.Minute)
		f.retireEnrollmentKeyAt(entry, 20000)
		f.requireDelivery(f.publishNewOrder(entry), liveDeadline, site...)
	}
}

// Neither the waits for pages nor the size of the rotation may add up over the hops.
func TestRetirementWithoutPagesDelaysNoOrderOverSeveralHops(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	path := []*testPeer{f.addListedPeer(wiredClass)}
	for range 6 {
		next := f.addListedPeer(cellularClass, path[len(path)-1])
		next.filterIncoming, path = isNoPage, append(path, next)
	}
	f.Run(2 * time.Minute)
	f.retireEnrollmentKeyAt(path[0], 20000)
	f.requireDelivery(f.publishNewOrder(path[0]), liveDeadline, path...)
}

func TestReturningPeerServesAListedNeighborOnceItsPageArrives(t *testing.T) {
	t.Parallel()
	for _, pageDelay := range []time.Duration{20 * time.Second, 100 * time.Second} {
		f := newTestFleet(t, 1)
		witness := f.addListedPeer(wiredClass)
		returning := f.addListedPeer(cellularClass, witness)
		listed := f.addListedPeer(cellularClass, returning)
		f.settle()
		setOffline(true, returning, listed)
		f.retireEnrollmentKeyAt(witness, 5000)
		order := f.publishNewOrder(witness)
		returning.filterIncoming = isNoPage
		setOffline(false, returning, listed)
		f.restart(returning, witness)
		f.restart(listed, returning)
		f.Run(pageDelay)
		returning.filterIncoming = nil
		l := returning.endpoint.FindLink(listed.getSerial())
		if !returning.chain.IsPageAwaited(l) || !f.RunUntil(5*time.Minute, func() bool { return !returning.chain.IsPageAwaited(l) }) {
			t.Fatalf("page delay %v: expected a wait that ends with the page", pageDelay)
		}
		f.requireDelivery(order, 5*time.Second, listed)
	}
}
