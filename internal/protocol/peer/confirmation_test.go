package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// confirmRecord returns the result of Peer.Confirm, as soon as there is one.
func (f *testFleet) confirmRecord(p *testPeer, id record.Hash) witness.Confirmation {
	f.t.Helper()
	p.results = nil
	p.Confirm(f.Now(), 0, id)
	if !f.RunUntil(time.Hour, func() bool { return len(p.results) > 0 }) || p.results[0].Err != nil {
		f.t.Fatalf("results %+v, expected one without an error", p.results)
	}
	return p.results[0].Confirmation
}

func (f *testFleet) publishAndConfirm(p *testPeer, order credentials.Order) witness.Confirmation {
	f.t.Helper()
	f.publishAt(order, p)
	f.requireDelivery(order, liveDeadline, p)
	return f.confirmRecord(p, record.Hash(order.ID))
}

func countHolders(order credentials.Order, peers ...*testPeer) int {
	return len(slices.DeleteFunc(slices.Clone(peers), func(p *testPeer) bool { return !p.orderSet.IsDurable(order.ID) }))
}

// addPublisher returns a peer whose three witnesses are not its two neighbors, and have no link to them.
func (f *testFleet) addPublisher(class record.LinkClass) (publisher *testPeer, witnesses, neighbors []*testPeer) {
	witnesses, neighbors, publisher = f.addRelays(0), f.addPeers(2, wiredClass), f.addPeer(class)
	publisher.setWitnesses(witnesses...)
	f.restart(publisher, neighbors...)
	f.Run(time.Hour)
	return publisher, witnesses, neighbors
}

func TestConfirmedOrderIsOnTwoOtherDisksAndReachesSecondWitness(t *testing.T) {
	t.Parallel()
	for _, class := range []record.LinkClass{cellularClass, uhfClass} {
		for _, size := range []int{100, 65536} {
			t.Run(fmt.Sprintf("%d bytes at %v kbit", size, class.UplinkKbit), func(t *testing.T) {
				for seed := range uint64(3) {
					f := newTestFleet(t, seed)
					publisher, witnesses, neighbors := f.addPublisher(class)
					order := f.newOrder(size)
					confirmation := f.publishAndConfirm(publisher, order)
					witnessCount := countHolders(order, witnesses...)
					if !confirmation.IsConfirmed || witnessCount < 1 || witnessCount+countHolders(order, neighbors...) < 2 {
						t.Fatalf("seed %d: %+v with %d witnesses and %d neighbors as holders", seed, confirmation, witnessCount, countHolders(order, neighbors...))
					}
					if !f.RunUntil(10*time.Minute, func() bool { return publisher.states[witness.PublicationsStateName] != nil }) || countHolders(order, witnesses...) < 2 {
						t.Fatalf("seed %d: %d witnesses hold the order, expected 2 and the end of the search", seed, countHolders(order, witnesses...))
					}
				}
			})
		}
	}
}

func TestUnconfirmedOrderIsReportedKeptAndSpreadAfterRestart(t *testing.T) {
	t.Parallel()
	for expectedCount := range 3 {
		f := newTestFleet(t, 1)
		publisher, witnesses, neighbors := f.addPublisher(cellularClass)
		setOffline(true, append(witnesses, neighbors[expectedCount:]...)...)
		order, start := f.newOrder(100), f.Now()
		if confirmation := f.publishAndConfirm(publisher, order); confirmation != (witness.Confirmation{HolderCount: expectedCount}) || f.Now()-start > 20*time.Second {
			t.Fatalf("%+v after %v, expected %d holders within 20 s", confirmation, f.Now()-start, expectedCount)
		}
		f.restart(publisher, neighbors...)
		if ids := publisher.ListUnconfirmedOrders(); !slices.Equal(ids, []record.OrderID{order.ID}) {
			t.Fatalf("unconfirmed orders %v, expected %s", ids, order.ID)
		}
		f.Run(time.Hour)
		setOffline(false, witnesses...)
		f.requireDelivery(order, time.Minute, witnesses...)
		if f.settle(); len(publisher.ListUnconfirmedOrders()) > 0 {
			t.Fatal("the order is still unconfirmed")
		}
	}
}

func TestSoleNeighborConfirmsOnlyAloneOrWithAnotherHolder(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasThirdPeer, isThirdPeerOffline bool
		expected                         witness.Confirmation
	}{
		"network of two": {false, false, witness.Confirmation{HolderCount: 1, WitnessCount: 1, IsConfirmed: true}},
		"spur":           {true, false, witness.Confirmation{HolderCount: 2, WitnessCount: 1, IsConfirmed: true}},
		"isolated spur":  {true, true, witness.Confirmation{HolderCount: 1, WitnessCount: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1)
			gateway := f.addPeer(wiredClass)
			publisher := f.addPeer(uhfClass, gateway)
			if test.hasThirdPeer {
				third := f.addPeer(wiredClass)
				f.restart(gateway, third)
				third.host.Offline = test.isThirdPeerOffline
			}
			f.settle()
			if confirmation := f.publishAndConfirm(publisher, f.newOrder(100)); confirmation != test.expected {
				t.Errorf("%+v, expected %+v", confirmation, test.expected)
			}
		})
	}
}

func confirmStorageFalsely(l *link.Link, kind wire.Kind, body []byte) {
	if kind == witness.KindStorageRequest {
		l.Send(link.Message{Kind: witness.KindStored, Body: append(slices.Clone(body[:32]), 3)})
	}
}

func TestFalseConfirmationsOfNeighborsConfirmNothing(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	publisher, witnesses, neighbors := f.addPublisher(cellularClass)
	setOffline(true, witnesses...)
	for _, liar := range neighbors {
		liar.filterIncoming = func(l *link.Link, kind wire.Kind, body []byte) bool {
			confirmStorageFalsely(l, kind, body)
			return kind.Protocol() == wire.KindOverlay
		}
	}
	if confirmation := f.publishAndConfirm(publisher, f.newOrder(100)); confirmation != (witness.Confirmation{HolderCount: 2}) {
		t.Errorf("%+v, expected two claims and no confirmation", confirmation)
	}
}

func TestRotationIsConfirmed(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	publisher, witnesses, _ := f.addPublisher(cellularClass)
	f.rotateAt(publisher)
	hasRotation := func(p *testPeer) bool { return p.Chain().Generation() == 2 }
	if confirmation := f.confirmRecord(publisher, publisher.Chain().HeadHash()); !confirmation.IsConfirmed || !slices.ContainsFunc(witnesses, hasRotation) {
		t.Errorf("%+v, expected a confirmation and a witness with the rotation", confirmation)
	}
}

func TestOneWitnessCannotConfirmAlone(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	publisher, witnesses, neighbors := f.addPublisher(cellularClass)
	witnesses[0].filterIncoming = func(l *link.Link, kind wire.Kind, body []byte) bool {
		if kind == witness.KindStorageRequest {
			l.Send(link.Message{Kind: witness.KindStored, Body: append(slices.Clone(body[:32]), 3)})
		}
		return kind.Protocol() == wire.KindOverlay
	}
	order := f.newOrder(65536)
	if c := f.publishAndConfirm(publisher, order); c.IsConfirmed && countHolders(order, slices.Concat(witnesses, neighbors)...) == 0 {
		t.Errorf("%+v, but no other peer has the order", c)
	}
}

// Regression: the pieces for 8 neighbors used up the progress credit, so the caller's wait ended during the transfer.
func TestConfirmationWaitsWhileSoleRelayServesManyLeaves(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	publisher := f.addPeer(record.LinkClass{UplinkKbit: 1000, DownlinkKbit: 8000, MTU: 1280})
	for range 55 {
		f.addPeer(meteredClass, publisher)
	}
	f.Run(5 * time.Minute)
	if confirmation := f.publishAndConfirm(publisher, f.newOrder(65536)); !confirmation.IsConfirmed {
		t.Fatalf("%+v, expected a confirmation", confirmation)
	}
}

// Regression: the publications that a dead witness had left unfinished took the uplink budget after a restart.
// A new order then counted as local, although two other peers had it.
func TestNewPublicationIsConfirmedBeforeRestoredOnes(t *testing.T) {
	t.Parallel()
	for _, class := range []record.LinkClass{narrowbandClass, uhfClass} {
		f := newTestFleet(t, 1)
		relays, publisher := f.addRelays(0), f.addPeer(class)
		publisher.setWitnesses(relays[:2]...)
		relays[1].host.Offline = true
		f.restart(publisher, relays[0], relays[2])
		for range 100 {
			f.publishNewOrder(publisher)
			f.Run(10 * time.Second)
		}
		f.restart(publisher, relays[0], relays[2])
		f.Run(15 * time.Second)
		if confirmation := f.publishAndConfirm(publisher, f.newOrder(100)); !confirmation.IsConfirmed {
			t.Errorf("uplink of %v kbit/s: %+v, expected a confirmation", class.UplinkKbit, confirmation)
		}
	}
}
