package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// serialSpacing puts the certificate of each peer of addListedPeer on a page of its own.
const serialSpacing = 1000

// addListedPeer is addPeer with a serial number that is a multiple of serialSpacing.
func (f *testFleet) addListedPeer(class record.LinkClass, pinned ...*testPeer) *testPeer {
	p := f.addPeer(class)
	device := f.keys.NewDevice(p.getSerial()*serialSpacing, class)
	p.config.Certificate, p.config.DeviceKey = device.Certificate, device.Key
	f.restart(p, pinned...)
	return p
}

// retireEnrollmentKeyAt publishes a retirement that lists the fleet among deviceCount certificates.
func (f *testFleet) retireEnrollmentKeyAt(p *testPeer, deviceCount uint32) (file *record.File) {
	f.t.Helper()
	var issued []*record.Certificate
	for _, listed := range f.peers {
		issued = append(issued, listed.config.Certificate)
	}
	for serial := range deviceCount {
		if serial%serialSpacing != 0 {
			issued = append(issued, &record.Certificate{Serial: serial, Issuer: issued[0].Issuer})
		}
	}
	f.keys, file = f.keys.Rotate(credentials.RotationOptions{RetireEnrollmentKey: true, Draft: record.RotationDraft{IssuedCertificates: issued}})
	f.requirePublication(p, file, nil)
	return file
}

func TestRetirementIsConfirmedOnlyWithAllItsPages(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addPeers(2, record.LinkClass{UplinkKbit: 2000, DownlinkKbit: 1000, MTU: 1280})
	entry := f.addListedPeer(wiredClass, relays...)
	f.settle()
	rotation := f.retireEnrollmentKeyAt(entry, 60000)
	entry.results = nil
	entry.Confirm(f.Now(), 2, rotation.ID())
	if !f.RunUntil(5*time.Minute, func() bool { return len(entry.results) > 0 }) || !entry.results[0].Confirmation.IsConfirmed {
		t.Fatalf("results %+v, expected a confirmation", entry.results)
	}
	for _, relay := range relays {
		f.restart(relay)
		if count := relay.Status(f.Now()).Chain.MissingPageCount; count != 0 {
			t.Errorf("peer %d lacks %d pages at the confirmation, expected 0", relay.getSerial(), count)
		}
	}
}

func TestLeavesLinkWithoutARelayAfterARetirement(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relay := f.addListedPeer(wiredClass)
	first, second := f.addListedPeer(meteredClass, relay), f.addListedPeer(meteredClass, relay)
	f.settle()
	f.retireEnrollmentKeyAt(relay, 5000)
	f.settle()
	relay.host.Offline = true
	f.restart(first, second)
	f.restart(second, first)
	order := f.newOrder(100)
	f.requirePublication(first, order.File, nil)
	f.requireDelivery(order, liveDeadline, second)
}

func TestRelaysBehindALeafLinkAfterARetirement(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	entry := f.addListedPeer(wiredClass)
	leaf := f.addListedPeer(meteredClass, entry)
	near := f.addListedPeer(wiredClass, leaf)
	far := f.addListedPeer(wiredClass, near)
	f.settle()
	f.retireEnrollmentKeyAt(entry, 5000)
	f.settle()
	f.restart(near, leaf)
	f.restart(far, near)
	order := f.newOrder(100)
	f.requirePublication(entry, order.File, nil)
	f.requireDelivery(order, liveDeadline, near, far)
}

func TestNewStationFetchesTheRetirementPageOfItsWitnessFirst(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness := f.addListedPeer(wiredClass)
	f.retireEnrollmentKeyAt(witness, 60000)
	order := f.newOrder(100)
	f.requirePublication(witness, order.File, nil)
	station := f.addPeer(wiredClass, witness)
	station.host.DownlinkKbit = 100
	f.requireDelivery(order, liveDeadline, station)
}

func TestPagesThatNoNeighborSuppliesAreReported(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	entry := f.addListedPeer(wiredClass)
	relay := f.addListedPeer(wiredClass, entry)
	f.settle()
	entry.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != chain.KindPages }
	rotation := f.retireEnrollmentKeyAt(entry, 5000)
	if f.Run(3 * time.Minute); !relay.Status(f.Now()).ArePagesOverdue {
		t.Error("the missing pages are not reported after 3 minutes")
	}
	if f.requirePublication(relay, rotation, nil); relay.Status(f.Now()).ArePagesOverdue {
		t.Error("the pages are reported as missing after their publication")
	}
}
