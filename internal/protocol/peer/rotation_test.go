package peer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// awaitPublication publishes file at p and returns the error of its result.
func (f *testFleet) awaitPublication(p *testPeer, file *record.File) error {
	f.t.Helper()
	p.results = nil
	p.Publish(f.Now(), 1, file)
	if !f.RunUntil(2*publishTimeout, func() bool { return len(p.results) > 0 }) {
		f.t.Fatalf("no result for a published %s", file.Type())
	}
	return p.results[0].Err
}

func (f *testFleet) requirePublication(p *testPeer, file *record.File, expected error) {
	f.t.Helper()
	if err := f.awaitPublication(p, file); !errors.Is(err, expected) {
		f.t.Fatalf("publish %s: error %v, expected %v", file.Type(), err, expected)
	}
}

// rotateAt publishes a rotation that seals the given orders, and makes f.keys the new generation.
func (f *testFleet) rotateAt(p *testPeer, sealed ...credentials.Order) {
	f.t.Helper()
	var file *record.File
	f.keys, file = f.keys.Rotate(credentials.RotationOptions{ReplaceCount: 1, Draft: record.RotationDraft{SealedOrders: credentials.ListSealEntries(sealed...)}})
	f.requirePublication(p, file, nil)
}

// addRollbackPeers starts peers that never learn a rotation, and offer a fresh order of the current generation.
func (f *testFleet) addRollbackPeers(count int) ([]*testPeer, credentials.Order) {
	peers, order := f.addPeers(count, wiredClass), f.newOrder(100)
	for _, p := range peers {
		p.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() != wire.KindChain }
		f.requirePublication(p, order.File, nil)
	}
	return peers, order
}

// pushUntil makes attackers push order to victim on every link that they get, for duration.
func (f *testFleet) pushUntil(duration time.Duration, order credentials.Order, victim *testPeer, attackers []*testPeer) {
	f.t.Helper()
	pushCount := 0
	for end := f.Now() + duration; f.Now() < end; f.Run(100 * time.Millisecond) {
		for _, attacker := range attackers {
			if attacker.endpoint.FindLink(victim.getSerial()) != nil {
				pushEnvelope(attacker, victim, order.Envelope)
				pushCount++
			}
		}
	}
	if pushCount == 0 {
		f.t.Fatal("no attacker had a link to the victim")
	}
}

// Regression: the chain is only in memory, so a restart among neighbors that offer the old chain
// makes the peer trust removed keys again.
func TestRestartNeverRollsTheChainBack(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	victim := f.addPeer(cellularClass)
	attackers, forged := f.addRollbackPeers(4)
	f.rotateAt(victim)
	f.rotateAt(victim)
	f.restart(victim, attackers...)
	f.pushUntil(time.Minute, forged, victim, attackers)
	f.requirePublication(victim, forged.File, chain.ErrNotSealed)
	if generation := victim.Status(f.Now()).Generation; generation != 3 || len(victim.deliveries) > 0 || len(victim.banned) > 0 {
		t.Errorf("generation %d, deliveries %v, bans %v; expected 3 and none", generation, victim.deliveries, victim.banned)
	}
}

func TestReturningPeerWithOneHonestNeighborRefusesRemovedKeys(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f := newTestFleet(t, seed)
		honest, returning := f.addPeer(cellularClass), f.addPeer(cellularClass)
		honest.host.Delay, returning.host.Offline = 150*time.Millisecond, true
		sealed := f.newOrder(3000)
		attackers, forged := f.addRollbackPeers(7)
		f.requirePublication(honest, sealed.File, nil)
		f.rotateAt(honest, sealed)
		f.rotateAt(honest)
		current := f.newOrder(100)
		f.requirePublication(honest, current.File, nil)

		returning.host.Offline = false
		f.restart(returning, append(attackers, honest)...)
		f.pushUntil(15*time.Second, forged, returning, attackers)
		f.requireDelivery(sealed, liveDeadline, returning)
		f.requireDelivery(current, liveDeadline, returning)
		if slices.Contains(returning.deliveries, forged.ID) {
			t.Errorf("seed %d: delivered the order of removed keys", seed)
		}
	}
}

// Regression: a change is reported as complete although a group that was cut off never received it.
func TestStatusShowsTheGenerationThatEachPeerHolds(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	entry := f.addPeer(wiredClass)
	connected, isolated := f.addPeer(cellularClass, entry), f.addPeer(cellularClass, entry)
	f.settle()
	isolated.host.Offline = true
	f.rotateAt(entry)
	requireGenerations := func(expected map[*testPeer]uint32) {
		t.Helper()
		for p, generation := range expected {
			if held := p.Status(f.Now()).Generation; held != generation {
				t.Errorf("peer %d reports generation %d, expected %d", p.getSerial(), held, generation)
			}
			for _, neighbor := range entry.Status(f.Now()).Neighbors {
				if neighbor.Certificate.Serial == p.getSerial() && neighbor.Generation != generation {
					t.Errorf("the entry peer reports peer %d at generation %d, expected %d", p.getSerial(), neighbor.Generation, generation)
				}
			}
		}
	}
	for _, duration := range []time.Duration{3 * time.Second, 10 * time.Minute} {
		f.Run(duration)
		requireGenerations(map[*testPeer]uint32{connected: 2, isolated: 1})
	}
	isolated.host.Offline = false
	f.Run(2 * time.Minute)
	requireGenerations(map[*testPeer]uint32{connected: 2, isolated: 2})
}

func TestOrderOfAnUnknownGenerationWaitsForTheChain(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	entry := f.addPeer(wiredClass)
	stale := f.addPeer(cellularClass, entry)
	f.settle()
	stale.host.Offline = true
	f.rotateAt(entry)
	order := f.newOrder(100)
	start := f.Now()
	f.requirePublication(stale, order.File, record.ErrUnknownGeneration)
	if waited := f.Now() - start; waited < publishTimeout {
		t.Errorf("refused after %v, expected %v", waited, publishTimeout)
	}
	stale.host.Offline = false
	f.restart(stale, entry)
	f.requirePublication(stale, order.File, nil)
	f.requireDelivery(order, liveDeadline, stale, entry)
}

func TestAdoptedOrderReachesTheFleetOnce(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	entry := f.addPeer(wiredClass)
	other, isolated := f.addPeer(cellularClass, entry), f.addPeer(cellularClass, entry)
	f.settle()
	isolated.host.Offline = true
	missed := f.newOrder(2000)
	f.requirePublication(isolated, missed.File, nil)
	f.rotateAt(entry)
	isolated.host.Offline = false
	f.Run(5 * time.Minute)
	if unsealed := isolated.Status(f.Now()).Chain.UnsealedOrders; !slices.Equal(unsealed, []record.OrderID{missed.ID}) || len(entry.deliveries) > 0 {
		t.Fatalf("unsealed orders %v and %d deliveries at the entry peer, expected %s and 0", unsealed, len(entry.deliveries), missed.ID)
	}
	f.requirePublication(other, f.keys.Adopt(missed.ID), nil)
	f.requireDelivery(missed, liveDeadline, entry, other)
	if len(isolated.deliveries) != 1 {
		t.Errorf("%d deliveries at the peer that already held the order", len(isolated.deliveries))
	}
}

func TestOrderThatFollowsARotationNeedsNoReconciliation(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	entry := f.addPeer(wiredClass)
	relay := f.addPeer(cellularClass, entry)
	last := f.addPeer(cellularClass, relay)
	f.settle()
	for _, p := range f.peers {
		p.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() != wire.KindReconcile }
	}
	f.rotateAt(entry)
	order := f.newOrder(100)
	f.requirePublication(entry, order.File, nil)
	f.requireDelivery(order, liveDeadline, relay, last)
}

func TestSealPageIsRebuiltFromTheHeaderOfAMissingBody(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	publisher := f.addPeer(wiredClass)
	receiver := f.addPeer(record.LinkClass{UplinkKbit: 100, DownlinkKbit: 100, MTU: 1280}, publisher)
	f.settle()
	receiver.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		return kind != chain.KindPages && kind != chain.KindRotations && (kind != transfer.KindChainPart || receiver.Chain().Generation() == 1)
	}
	order := f.newOrder(record.MaxPayloadSize)
	f.requirePublication(publisher, order.File, nil)
	f.Run(2 * time.Second)
	f.rotateAt(publisher, order)
	if !f.RunUntil(3*time.Second, func() bool { return receiver.Chain().Generation() == 2 }) || receiver.orderSet.Contains(order.ID) {
		t.Fatal("the scheduler did not fetch the rotation ahead of the body")
	}
	f.requireDelivery(order, liveDeadline, receiver)
}

// A rotation that overtook a body made the peer discard the complete body while the seal page was on its way.
func TestCompleteBodyWaitsForItsSealPage(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	publisher := f.addPeer(wiredClass)
	receiver := f.addPeer(record.LinkClass{UplinkKbit: 100, DownlinkKbit: 100, MTU: 1280}, publisher)
	downstream := f.addPeer(meteredClass, receiver)
	f.settle()
	ignoreReconciliation(downstream)
	pagesAllowedAt := f.Now() + 20*time.Second
	receiver.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		isPage := kind == chain.KindPages || kind == transfer.KindChainPart && receiver.Chain().Generation() == 2
		return kind.Protocol() != wire.KindReconcile && (!isPage || f.Now() >= pagesAllowedAt)
	}
	order := f.newOrder(record.MaxPayloadSize)
	f.requirePublication(publisher, order.File, nil)
	f.Run(2 * time.Second)
	f.rotateAt(publisher, order, f.newOrder(100)) // The receiver lacks one header, so it cannot compute the page.
	f.Run(pagesAllowedAt - f.Now())
	if receiver.orderSet.Contains(order.ID) {
		t.Fatal("the order was accepted before its seal page arrived")
	}
	f.requireDelivery(order, 2*time.Minute, receiver)
	f.requireDelivery(order, liveDeadline, downstream)
}

// A peer that had just started accepted an order, learned of a rotation before it wrote the order, and
// refused the publication at once, although the seal listed the order and its page was on its way.
func TestPublicationWaitsForASealPageThatWithdrewItsWrite(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	neighbor := f.addPeer(wiredClass)
	order, earlier := f.newOrder(100), f.newOrder(100)
	f.requirePublication(neighbor, order.File, nil)
	f.requirePublication(neighbor, earlier.File, nil)
	publisher := f.addPeer(cellularClass)
	f.rotateAt(neighbor, order, earlier)
	f.restart(publisher, neighbor)
	f.requirePublication(publisher, order.File, nil)
	f.requireDelivery(order, time.Second, publisher)
}

// An exchange asks one link at a time, and waits long for each that does not answer.
func TestSchedulerFetchesSeveralMissedRotations(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	publisher := f.addPeer(wiredClass)
	receiver := f.addPeer(uhfClass, publisher)
	f.settle()
	ignoresHeads := true
	receiver.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		return kind != chain.KindRotations && (kind != chain.KindHead || !ignoresHeads)
	}
	f.rotateAt(publisher)
	f.Run(10 * time.Second)
	ignoresHeads = false
	f.rotateAt(publisher)
	if !f.RunUntil(liveDeadline, func() bool { return receiver.Chain().Generation() == 3 }) {
		t.Errorf("generation %d, expected 3", receiver.Chain().Generation())
	}
}
