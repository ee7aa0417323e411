package peer

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/overlay"
)

func TestRestartedStationCountsTheOrdersThatItsIsolatedGatewayHasEvicted(t *testing.T) {
	t.Parallel()
	const orderCount = 280
	f := newTestFleet(t, 1)
	center, gateway, station := f.addFullGateway()
	setOffline(true, station)
	for range orderCount {
		f.publishAt(f.newOrder(65000), center)
		f.Run(time.Second)
	}
	setOffline(true, center)
	setOffline(false, station)
	for startIndex := range 2 {
		f.restart(station, gateway)
		if f.RunUntil(2*time.Minute, func() bool { return station.Status(f.Now()).Synchronized }) || len(station.deliveries) == orderCount {
			t.Fatalf("start %d: status %+v, expected missing orders and no synchronization", startIndex, station.Status(f.Now()))
		}
	}
	if catchUp := station.Status(f.Now()).CatchUp; catchUp.UnavailableCount+catchUp.MissingCount == 0 {
		t.Errorf("the station counts none of the %d orders that it lacks", orderCount-len(station.deliveries))
	}
	setOffline(false, center)
	if !f.RunUntil(5*time.Minute, func() bool { return len(station.deliveries) == orderCount && station.Status(f.Now()).Synchronized }) {
		t.Errorf("status %+v after the return of the uplink, expected synchronization at %d orders", station.Status(f.Now()), orderCount)
	}
}

// catchUpOverLAN lets a station fetch a backlog from a gateway in its LAN, whose uplink carries 20 kbit/s.
func catchUpOverLAN(t *testing.T, isUplinkDown bool) error {
	const orderCount, catchUpDeadline = 20, 2 * time.Minute
	f := newTestFleet(t, 1)
	f.hasUniqueSubjects = true
	center := f.addPeer(wiredClass)
	gateway, station := f.addPeer(narrowbandClass), f.addPeer(wiredClass)
	// The virtual network has no uplink queue, so the downlink of the only remote peer stands for it.
	center.host.DownlinkKbit, gateway.config.IsUplinkCapped = narrowbandClass.UplinkKbit, false
	joinLAN := func(p, pinned *testPeer) {
		address := netip.AddrFrom4([4]byte{192, 168, 1, byte(p.getSerial())})
		p.host.Address, p.host.DownlinkKbit, p.host.Delay = netip.AddrPortFrom(address, 7400), 100_000, time.Millisecond
		f.restart(p, pinned)
		p.overlay.SetLocalNetwork(f.Now(), overlay.LocalNetwork{LANs: []netip.Prefix{netip.PrefixFrom(address, 24)}, HasContacts: true})
	}
	setOffline(true, station)
	joinLAN(gateway, center)
	f.settle()
	for _, order := range f.publishOrders(orderCount, 65536, center) {
		f.requireDelivery(order, 20*time.Minute, gateway)
	}
	setOffline(isUplinkDown, center)
	f.Run(5 * time.Minute)
	setOffline(false, station)
	joinLAN(station, gateway)
	isComplete := f.RunUntil(catchUpDeadline, func() bool { return len(station.deliveries) == orderCount })
	if l := gateway.endpoint.FindLink(station.getSerial()); l == nil || !l.IsLocal() {
		t.Fatal("the gateway has no local link to the station")
	} else if !isComplete {
		return fmt.Errorf("the station has %d of %d orders after %v", len(station.deliveries), orderCount, catchUpDeadline)
	}
	return nil
}

func TestCatchUpOverALANIsNotPacedAtTheSlowUplinkOfItsSource(t *testing.T) {
	t.Parallel()
	if err := catchUpOverLAN(t, true); err != nil {
		t.Errorf("with the LAN as the only path: %v", err)
	}
	if err := catchUpOverLAN(t, false); err != nil {
		t.Errorf("beside a slow uplink: %v", err)
	}
}
