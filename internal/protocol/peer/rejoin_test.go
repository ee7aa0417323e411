package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// Regression: a neighbor that gets an order late broadcasts it, so a peer with an empty disk takes an old
// one-shot command for a live one, and repeats it.
func TestLateBroadcastIsBacklogAndNewOrderIsNot(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		withheld  wire.Kind
		pushDelay time.Duration
	}{
		"before the listing": {reconcile.KindAnswer, 5 * time.Second},
		"after the listing":  {transfer.KindRequest, 12 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1)
			f.LossRate = 0
			neighbor := f.addPeer(wiredClass)
			old := f.newOrder(100)
			f.requirePublication(neighbor, old.File, nil)
			f.settle()
			joining := f.addPeer(cellularClass)
			f.restore(joining, nil, neighbor)
			joining.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
				return kind != test.withheld && kind != transfer.KindOffer
			}
			neighbor.filterIncoming = joining.filterIncoming
			f.Run(test.pushDelay)
			pushEnvelope(neighbor, joining, old.Envelope)
			f.requireDelivery(old, time.Second, joining)
			current := f.newOrder(100)
			f.requirePublication(neighbor, current.File, nil)
			f.requireDelivery(current, liveDeadline, joining)
			f.requireLive(current, time.Second, joining)
			f.Run(liveDeadline)
			if !joining.isBacklog(old.ID) || joining.isBacklog(current.ID) {
				t.Errorf("assessments %+v and %+v, expected only the first to be fenced", joining.assessOrder(old.ID), joining.assessOrder(current.ID))
			}
		})
	}
}

// Regression: an author who got no confirmation publishes a one-shot command again, at a peer that has lost its
// disk since it delivered the command, and the peer repeats it.
func TestRepeatedPublicationIsBacklogAndNewOneIsNot(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	neighbor := f.addPeer(wiredClass)
	f.enrollAnew(neighbor)
	f.Run(300 * time.Millisecond)
	old := f.newOrder(100)
	f.requirePublication(neighbor, old.File, nil)
	f.settle()
	joining := f.addPeer(cellularClass)
	f.restore(joining, nil, neighbor)
	joining.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		return kind != reconcile.KindAnswer && kind != transfer.KindOffer
	}
	f.Run(2 * time.Second)
	joining.Publish(f.Now(), 1, old.File)
	current := f.newOrder(100)
	joining.Publish(f.Now(), 2, current.File)
	f.requireLive(current, 5*time.Second, joining)
	f.Run(liveDeadline)
	fenced := []bool{neighbor.isBacklog(old.ID), joining.isBacklog(old.ID), joining.isBacklog(current.ID)}
	if expected := []bool{false, true, false}; !slices.Equal(fenced, expected) {
		t.Errorf("the publications are fenced: %v, expected %v", fenced, expected)
	}
}

// Regression: a peer refuses an adopted order until its supplement arrives, and calls itself synchronized
// meanwhile. Recovery then ends early, and the order is handed to actuators as a new one.
func TestPeerIsNotSynchronizedBeforeItHasAdoptedOrders(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		neighbor := f.addPeer(wiredClass)
		adopted := f.newOrder(100)
		f.rotateAt(neighbor)
		f.requirePublication(neighbor, f.keys.Adopt(adopted.ID), nil)
		f.requirePublication(neighbor, adopted.File, nil)
		f.settle()
		// Delivery is held while the peer dials an address that does not answer.
		absent := f.addPeer(wiredClass)
		absent.host.Offline = true
		joining := f.addPeer(cellularClass, neighbor, absent)
		if !f.RunUntil(liveDeadline, func() bool { return joining.Status(f.Now()).Synchronized }) || !joining.orderSet.Contains(adopted.ID) {
			t.Errorf("seed %d: synchronized %t, adopted order held %t, expected both",
				seed, joining.Status(f.Now()).Synchronized, joining.orderSet.Contains(adopted.ID))
		}
	}
}
