package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

func TestWitnessThatIsComparingItsHeadConfirmsNone(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	current := f.addPeer(wiredClass)
	stale := f.addPeer(wiredClass, current)
	station := f.addPeer(cellularClass, current, stale)
	attackers, sealed, forged := f.addPeers(1, wiredClass, station), f.newOrder(100), f.newOrder(100)
	f.requirePublication(current, sealed.File, nil)
	f.settle()
	setOffline(true, stale, station, attackers[0])
	f.rotateAt(current, sealed)
	setOffline(true, current)
	setOffline(false, stale, station, attackers[0])
	f.restart(stale, current)
	f.restart(station, current, stale)
	f.restart(attackers[0], station)
	f.requireRotationBeforeForgery(forged, station, current, attackers)
}

func TestReturningPeerGivesAnExcludedCertificateNoOrder(t *testing.T) {
	t.Parallel()
	for _, pageDelay := range []time.Duration{7 * time.Second, 25 * time.Second} {
		f := newTestFleet(t, 1)
		witness := f.addListedPeer(wiredClass)
		returning := f.addListedPeer(cellularClass, witness)
		excluded := f.addListedPeer(cellularClass, returning)
		f.settle()
		setOffline(true, returning, excluded)
		f.peers = f.peers[:2]
		f.retireEnrollmentKeyAt(witness, 5000)
		f.peers = append(f.peers, excluded)
		order := f.publishNewOrder(witness)
		pagesAllowedAt := f.Now() + pageDelay
		returning.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
			return kind != chain.KindPages || f.Now() >= pagesAllowedAt
		}
		setOffline(false, returning, excluded)
		f.restart(returning, witness)
		f.restart(excluded, returning)
		f.requireDelivery(order, 2*time.Minute, returning)
		if f.settle(); len(excluded.deliveries) > 0 {
			t.Errorf("page delay %v: the excluded device got %v", pageDelay, excluded.deliveries)
		}
	}
}

// runRetirementWithLatePages returns the orders that an excluded device gets from a neighbor that was online.
func runRetirementWithLatePages(t *testing.T, pageDelay time.Duration) []record.OrderID {
	f := newTestFleet(t, 1)
	witness := f.addListedPeer(wiredClass)
	online := f.addListedPeer(cellularClass, witness)
	excluded := f.addListedPeer(cellularClass, online)
	f.Run(2 * time.Minute)
	pagesAllowedAt := f.Now() + pageDelay
	online.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		return kind != chain.KindPages || f.Now() >= pagesAllowedAt
	}
	f.peers = f.peers[:2]
	f.retireEnrollmentKeyAt(witness, 5000)
	f.peers = append(f.peers, excluded)
	f.requireDelivery(f.publishNewOrder(witness), liveDeadline, online)
	f.settle()
	return excluded.deliveries
}

func TestOnlinePeerGivesAnExcludedCertificateNoOrder(t *testing.T) {
	t.Parallel()
	if deliveries := runRetirementWithLatePages(t, 5*time.Second); len(deliveries) > 0 {
		t.Errorf("the excluded device got %v", deliveries)
	}
}

// The peer gets the same rotation and no page, whether that page lists its neighbor or excludes it.
func TestOnlinePeerWithoutPagesServesItsNeighborInTimeAndReportsThePage(t *testing.T) {
	t.Parallel()
	for _, isListed := range []bool{true, false} {
		f := newTestFleet(t, 1)
		witness := f.addListedPeer(wiredClass)
		online := f.addListedPeer(cellularClass, witness)
		neighbor := f.addListedPeer(cellularClass, online)
		f.Run(2 * time.Minute)
		if online.filterIncoming = isNoPage; !isListed {
			f.peers = f.peers[:2]
		}
		f.retireEnrollmentKeyAt(witness, 5000)
		f.peers = append(f.peers[:2], neighbor)
		if order := f.publishNewOrder(witness); isListed {
			f.requireDelivery(order, liveDeadline, online, neighbor)
		}
		if f.Run(3 * time.Minute); !online.Status(f.Now()).ArePagesOverdue {
			t.Errorf("isListed %t: the peer does not report the missing page", isListed)
		}
	}
}

func TestListedNeighborGetsWithheldOrdersOnceItsPageArrives(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness := f.addListedPeer(wiredClass)
	online := f.addListedPeer(cellularClass, witness)
	listed := f.addListedPeer(cellularClass, online)
	f.Run(2 * time.Minute)
	pagesAllowedAt := f.Now() + 10*time.Second
	online.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		return kind != chain.KindPages || f.Now() >= pagesAllowedAt
	}
	f.retireEnrollmentKeyAt(witness, 5000)
	f.requireDelivery(f.publishNewOrder(witness), liveDeadline, online, listed)
}

func TestShortOutageGivesARevokedDeviceNoOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		f := newTestFleet(t, seed)
		relays := f.addRelays(0)
		site := f.addPeers(4, cellularClass, relays...)
		revoked := f.addPeer(cellularClass, site...)
		f.settle()
		f.separatePeers(relays, append(site, revoked))
		f.requirePublication(relays[0], f.keys.Revoke(revoked.config.Certificate.DeviceKey), nil)
		f.Run(4 * time.Second)
		order := f.publishNewOrder(relays[0])
		f.Run(4 * time.Second)
		f.Filter = nil
		f.requireDelivery(order, liveDeadline, site...)
		if f.Run(5 * time.Second); len(revoked.deliveries) > 0 {
			t.Errorf("seed %d: the revoked device got %v", seed, revoked.deliveries)
		}
	}
}

func TestPublicationThatAwaitsARotationAlsoAwaitsItsRevocation(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	supplier, deadWitness := f.addPeer(wiredClass), f.addPeer(wiredClass)
	entry := f.addPeer(wiredClass)
	setOffline(true, deadWitness)
	entry.setWitnesses(deadWitness)
	f.restart(entry, supplier)
	revoked := f.addPeer(wiredClass, entry)
	f.settle()
	f.separatePeers([]*testPeer{supplier}, []*testPeer{entry, revoked})
	f.rotateAt(supplier)
	f.requirePublication(supplier, f.keys.Revoke(revoked.config.Certificate.DeviceKey), nil)
	entry.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != chain.KindAmendment }
	entry.Publish(f.Now(), 0, f.newOrder(100).File)
	f.Filter = nil
	if f.Run(6 * time.Second); entry.Chain().Generation() != 2 {
		t.Fatal("the entry peer lacks the rotation")
	}
	if len(revoked.deliveries) > 0 {
		t.Errorf("the revoked device got %v", revoked.deliveries)
	}
}

// The peer cannot tell the excluded neighbor from a listed one until the page arrives.
func TestLatePageEndsTheOrdersOfAnExcludedCertificate(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness := f.addListedPeer(wiredClass)
	online := f.addListedPeer(cellularClass, witness)
	excluded := f.addListedPeer(cellularClass, online)
	f.Run(2 * time.Minute)
	online.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != chain.KindPages }
	f.peers = f.peers[:2]
	f.retireEnrollmentKeyAt(witness, 5000)
	f.peers = append(f.peers, excluded)
	if f.Run(3 * time.Minute); !online.Status(f.Now()).ArePagesOverdue {
		t.Error("the peer does not report the missing page")
	}
	online.filterIncoming = nil
	if !f.RunUntil(6*time.Minute, func() bool { return online.Status(f.Now()).Chain.MissingPageCount == 0 }) {
		t.Fatal("the page has not arrived within twice the time of its backoff")
	}
	f.requireDelivery(f.publishNewOrder(witness), liveDeadline, online)
	if f.settle(); hasLink(online, excluded) || len(excluded.deliveries) > 0 {
		t.Errorf("the excluded device has a link (%t) or the orders %v, expected neither", hasLink(online, excluded), excluded.deliveries)
	}
}
