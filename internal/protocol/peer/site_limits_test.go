package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// checkLiveDelivery returns an error unless all of peers store the order id within liveDeadline.
func (f *testFleet) checkLiveDelivery(id record.OrderID, peers []*testPeer) error {
	f.t.Helper()
	publishedAt := f.Now()
	if !f.RunUntil(time.Hour, func() bool {
		return !slices.ContainsFunc(peers, func(p *testPeer) bool { return !p.orderSet.IsDurable(id) })
	}) {
		f.t.Fatalf("order %s did not reach all peers within an hour", id)
	}
	if delay := f.Now() - publishedAt; delay > liveDeadline {
		return fmt.Errorf("order %s took %v, expected at most %v", id, delay, liveDeadline)
	}
	return nil
}

// retireAfterGatewayRestart publishes a retirement and an order when the site's gateway has run for uptime.
// The gateway gets no page for a minute.
func retireAfterGatewayRestart(t *testing.T, uptime time.Duration) error {
	class := record.LinkClass{UplinkKbit: 50, DownlinkKbit: 50, MTU: 1280}
	f := newTestFleet(t, 1)
	entry := f.addListedPeer(wiredClass)
	site := []*testPeer{f.addListedPeer(class, entry)}
	for range 7 {
		site = append(site, f.addListedPeer(class, site[:min(len(site), 4)]...))
	}
	f.Run(2 * time.Minute)
	f.restart(site[0], append([]*testPeer{entry}, site[1:]...)...)
	f.Run(uptime)
	pagesAt := f.Now() + time.Minute
	site[0].filterIncoming = func(l *link.Link, kind wire.Kind, body []byte) bool {
		return f.Now() >= pagesAt || isNoPage(l, kind, body)
	}
	f.retireEnrollmentKeyAt(entry, 20000)
	return f.checkLiveDelivery(f.publishNewOrder(entry).ID, site)
}

func TestRetirementDelaysNoOrderBehindARestartedGateway(t *testing.T) {
	t.Parallel()
	for _, uptime := range []time.Duration{25 * time.Second, time.Minute} {
		if err := retireAfterGatewayRestart(t, uptime); err != nil {
			t.Errorf("with an uptime of %v: %v", uptime, err)
		}
	}
}

// Three witnesses that have missed the retirement confirm the old head, before the link to a current one opens.
func TestPeerThatStaleWitnessesConfirmedGivesAnExcludedCertificateNoOrder(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	entry := f.addListedPeer(wiredClass)
	returning := f.addListedPeer(cellularClass, entry)
	var site []*testPeer
	for range 3 {
		site = append(site, f.addListedPeer(cellularClass, append([]*testPeer{returning}, site...)...))
	}
	excluded := f.addListedPeer(cellularClass, returning)
	f.Run(2 * time.Minute)
	setOffline(true, returning)
	f.peers = f.peers[:len(f.peers)-1]
	f.retireEnrollmentKeyAt(entry, 20000)
	f.peers = append(f.peers, excluded)
	setOffline(false, returning)
	f.separatePeers([]*testPeer{entry}, []*testPeer{returning})
	f.restart(returning, append([]*testPeer{entry}, site...)...)
	f.restart(excluded, returning)
	pagesAt := f.Now() + time.Minute
	returning.filterIncoming = func(l *link.Link, kind wire.Kind, body []byte) bool {
		return f.Now() >= pagesAt || isNoPage(l, kind, body)
	}
	f.Run(15 * time.Second)
	f.Filter = nil
	f.Run(5 * time.Second)
	f.requireDelivery(f.publishNewOrder(entry), liveDeadline, returning)
	if f.Run(2 * time.Minute); len(excluded.deliveries) > 0 {
		t.Errorf("the excluded device got %v", excluded.deliveries)
	}
}

// 70 orders from inside the site displace the gateway's last one from neighbor.firstDeliveries.
func TestSiteBehindASlowPeerGetsAnOrderAfterManyOfItsOwn(t *testing.T) {
	runSlowPaths(t, 6, func(_ *testing.T, f slowPathFleet) {
		f.linkStations()
		f.requireDelivery(f.publishNewOrder(f.relays[0]), liveDeadline, f.stations...)
		for index := range 70 {
			f.requireDelivery(f.publishNewOrder(f.stations[index%len(f.stations)]), liveDeadline, f.stations...)
			f.Run(5 * time.Second)
		}
		f.Run(2 * time.Minute)
		order := f.newOrder(2000)
		f.publishAt(order, f.relays[0])
		f.requireDelivery(order, liveDeadline, f.stations...)
	})
}
