package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// A peer that read an order and a rotation in one batch dropped the order, although the seal listed it.
func TestOrderThatARotationOvertakesIsDeliveredAfterItsSealPage(t *testing.T) {
	t.Parallel()
	for _, seed := range failoverSeeds {
		f := newTestFleet(t, seed)
		f.LossRate = 0
		publisher := f.addPeer(wiredClass)
		target := f.addPeer(wiredClass, publisher)
		f.settle()
		ignoreReconciliation(target)
		order, isRequested := f.newOrder(128), false
		target.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			isRequested = isRequested || message.Kind == transfer.KindRequest // for the rotation
			return true
		}
		f.rotateAt(publisher, order, f.newOrder(128)) // the target lacks one of them, so it cannot compute the page
		f.RunUntil(5*time.Second, func() bool { return isRequested })
		resume := f.suspend(target)
		f.Run(150 * time.Millisecond)
		if err := target.orderSet.Accept(f.Now(), orderset.Write{Order: order.Verified, Payload: order.Payload, Origin: orderset.OriginLive}); err != nil {
			t.Fatal(err)
		}
		resume()
		if !f.RunUntil(time.Second, func() bool { return target.Chain().Generation() == 2 }) || target.orderSet.UnwrittenCount() != 1 {
			t.Fatalf("generation %d and %d unwritten orders, expected 2 and 1", target.Chain().Generation(), target.orderSet.UnwrittenCount())
		}
		f.requireDelivery(order, 20*time.Second, target)
	}
}

// relayedFleet is a publisher whose relay serves two slow peers.
type relayedFleet struct {
	*testFleet
	publisher, relay, uhf, narrowband *testPeer
}

func newRelayedFleet(t *testing.T, seed uint64) *relayedFleet {
	f := &relayedFleet{testFleet: newTestFleet(t, seed)}
	f.LossRate = 0
	f.publisher = f.addPeer(wiredClass)
	f.relay = f.addPeer(wiredClass, f.publisher)
	f.uhf, f.narrowband = f.addPeer(uhfClass, f.relay), f.addPeer(narrowbandClass, f.relay)
	f.settle()
	ignoreReconciliation(f.uhf)
	ignoreReconciliation(f.narrowband)
	return f
}

// recordOffers returns the offers that p gets from now on, by prefix.
func recordOffers(p *testPeer) map[uint64]transfer.Offer {
	offers := map[uint64]transfer.Offer{}
	p.filterIncoming = func(_ *link.Link, kind wire.Kind, body []byte) bool {
		if offer, _ := transfer.DecodeOffer(body); kind == transfer.KindOffer {
			offers[offer.Prefix] = offer
		}
		return kind.Protocol() != wire.KindReconcile
	}
	return offers
}

// Regression: a resumed relay pushed the old orders in its socket ahead of those that could still meet their deadline.
func TestResumedRelayOffersQueuedOrdersAsOldOnes(t *testing.T) {
	t.Parallel()
	for _, seed := range failoverSeeds {
		f := newRelayedFleet(t, seed)
		offers, resume := recordOffers(f.uhf), f.suspend(f.relay)
		late := f.publishOrders(1, 128, f.publisher)[0]
		f.Run(f.relay.NextDeadline() - f.Now() + maxTimerDelay + time.Second)
		resume()
		f.requireDelivery(late, liveDeadline, f.uhf, f.narrowband)
		if age := offers[late.ID.Prefix()].Age; age < liveDeadline {
			t.Errorf("seed %d: the offer has age %v, expected at least %v", seed, age, liveDeadline)
		}
	}
}

// overdueTimer has a deadline in the past, as a protocol has whose work is due at once.
type overdueTimer struct{}

func (overdueTimer) HandleTimer(time.Duration)   {}
func (overdueTimer) NextDeadline() time.Duration { return 0 }

func TestDeadlineInThePastIsNoSuspension(t *testing.T) {
	t.Parallel()
	f := newRelayedFleet(t, 1)
	timers := f.relay.timers
	f.relay.HandleTimer(f.Now())
	f.relay.timers = []timer{overdueTimer{}}
	if deadline := f.relay.NextDeadline(); deadline > f.Now() {
		t.Fatalf("deadline %v, expected at most %v", deadline, f.Now())
	}
	f.relay.timers = timers
	f.requireDelivery(f.publishOrders(1, 128, f.publisher)[0], 5*time.Second, f.uhf)
}
