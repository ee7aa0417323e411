package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// A peer that read an order and a rotation in one batch dropped the order, although the seal listed it.
func TestOrderThatARotationOvertakesIsDeliveredAfterItsSealPage(t *testing.T) {
	for _, seed := range failoverSeeds {
		f := newTestFleet(t, seed)
		f.LossRate = 0
		publisher := f.addPeer(wiredClass)
		target := f.addPeer(wiredClass, publisher)
		f.settle()
		ignoreReconciliation(target)
		order, isRequested := f.newOrder(128), false
		target.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			isRequested = isRequested || message.Kind == chain.KindRotationRequest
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

// relayedFleet is a publisher whose relay feeds one peer with room for a single copy of each order and one with room for two.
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

// requireLeftToReconciliation requires that the relay offers late, unlike a later order, only to the narrowband peer.
func (f *relayedFleet) requireLeftToReconciliation(late credentials.Order) {
	f.t.Helper()
	f.requireDelivery(late, liveDeadline, f.relay, f.narrowband)
	f.Run(2 * time.Second)
	f.uhf.sendTo(f.relay, newSubscription(1000, fullBackfillTail))
	f.requireDelivery(f.publishOrders(1, 128, f.publisher)[0], 5*time.Second, f.uhf, f.narrowband)
	if f.Run(5 * time.Second); f.uhf.orderSet.Contains(late.ID) {
		f.t.Fatal("the late order reached the UHF peer by broadcast, expected it to be left to reconciliation")
	}
	f.uhf.filterIncoming = nil
	f.requireDelivery(late, 2*time.Minute, f.uhf)
}

// A resumed relay pushed the old orders in its socket to a UHF peer, ahead of those that could still meet their deadline.
func TestResumedRelayLeavesQueuedOrdersToTheReconciliationOfASingleCopyPeer(t *testing.T) {
	for _, seed := range failoverSeeds {
		f := newRelayedFleet(t, seed)
		resume := f.suspend(f.relay)
		late := f.publishOrders(1, 128, f.publisher)[0]
		f.Run(f.relay.NextDeadline() - f.Now() + maxTimerDelay + time.Second)
		resume()
		f.requireLeftToReconciliation(late)
	}
}

func TestRelayLeavesReconciledOrdersToTheReconciliationOfASingleCopyPeer(t *testing.T) {
	for _, seed := range failoverSeeds {
		f := newRelayedFleet(t, seed)
		f.relay.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return !offersOrder(kind) }
		late := f.publishOrders(1, 128, f.publisher)[0]
		f.requireDelivery(late, time.Minute, f.relay)
		f.relay.filterIncoming = nil
		f.requireLeftToReconciliation(late)
	}
}

// overdueTimer has a deadline in the past, as a protocol has whose work is due at once.
type overdueTimer struct{}

func (overdueTimer) HandleTimer(time.Duration)   {}
func (overdueTimer) NextDeadline() time.Duration { return 0 }

func TestDeadlineInThePastIsNoSuspension(t *testing.T) {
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
