package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// Without a window, the requests for a clump of orders overflow the queue of a slow downlink, time out, and are
// repeated to every other neighbor.
func TestClumpOfOrdersCrossesASlowDownlinkAboutOnce(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t, 1)
	fleet.hasUniqueSubjects = true
	relays := fleet.addPeers(6, wiredClass)
	target := fleet.addPeer(uhfClass, relays...)
	fleet.settle()
	ignoreReconciliation(target)
	for _, relay := range relays { // so that every order must be requested
		relay.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != transfer.KindSubscription }
	}
	fleet.restart(target, relays...)
	fleet.settle()
	envelopeCount := 0
	target.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		if kind == transfer.KindEnvelope {
			envelopeCount++
		}
		return kind.Protocol() != wire.KindReconcile
	}
	orders, start := make([]credentials.Order, 36), fleet.Now()
	for index := range orders {
		orders[index] = fleet.newOrder(128)
		fleet.publishAt(orders[index], relays...)
	}
	for _, order := range orders {
		fleet.requireDelivery(order, start+liveDeadline-fleet.Now(), target)
	}
	if fleet.Run(liveDeadline); envelopeCount > len(orders)*5/4 {
		t.Errorf("%d envelopes arrived for %d orders", envelopeCount, len(orders))
	}
}

// Replays prove nothing, so they cause no ban. But they can take a sixth of a slow downlink.
func TestReplaysCloseALinkOnlyOnASlowOrMeteredDownlink(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		isOld       bool
		replayCount int
	}{{true, 20}, {false, 60}} {
		for _, class := range []record.LinkClass{uhfClass, meteredClass, cellularClass} {
			fleet := newTestFleet(t, 1)
			neighbor := fleet.addPeer(wiredClass)
			target := fleet.addPeer(class, neighbor)
			fleet.settle()
			lossRate := fleet.LossRate
			fleet.LossRate = 0 // Each repeated request would excuse three replays.
			order := fleet.newOrder(128)
			fleet.publishAt(order, neighbor)
			fleet.requireDelivery(order, liveDeadline, target)
			if test.isOld {
				fleet.Run(2 * time.Minute)
				newer := fleet.newOrder(128)
				fleet.publishAt(newer, neighbor)
				fleet.requireDelivery(newer, liveDeadline, target)
			}
			fleet.LossRate = lossRate
			original := target.endpoint.FindLink(neighbor.getSerial())
			for count := 0; count < test.replayCount && original.IsOpen(); count++ {
				neighbor.sendTo(target, newPush(order))
				fleet.Run(time.Second)
			}
			if original.IsOpen() != (class == cellularClass) || len(target.banned) > 0 {
				t.Errorf("downlink of %v kbit/s, %+v: link open %v, bans %v", class.DownlinkKbit, test, original.IsOpen(), target.banned)
			}
		}
	}
}

// The only neighbor that offered a small body never serves it. The peer must turn to its other neighbors
// although a large body keeps its downlink full.
func TestBodyWithoutASourceIsFetchedDuringABacklog(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t, 1)
	silent, staller := fleet.addPeer(wiredClass), fleet.addPeer(wiredClass)
	target := fleet.addPeer(uhfClass, silent, staller)
	fleet.settle()
	ignoreReconciliation(target)
	small, large := fleet.newOrder(4096), fleet.newOrder(record.MaxPayloadSize)
	silent.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		return message.Key != small.ID.Prefix() || message.Kind == transfer.KindPiece
	}
	staller.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != transfer.KindPiece }
	fleet.publishAt(large, silent)
	fleet.publishAt(small, silent, staller)
	fleet.requireDelivery(small, time.Minute, target)
}

// A leaf does not forward to relays, unless it is their only path.
func TestLeafForwardsToARelayThatHasNoOtherPath(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		fleet := newTestFleet(t, seed)
		relays := fleet.addPeers(3, wiredClass)
		connected, dependent := fleet.addPeer(wiredClass, relays...), fleet.addPeer(wiredClass)
		fleet.restart(relays[1], relays[0], relays[2])
		leaf := fleet.addPeer(meteredClass, relays[0], connected, dependent)
		fleet.settle()
		leaf.filterOutgoing = func(l *link.Link, message *link.Message) bool {
			if message.Kind == transfer.KindEnvelope && l.Certificate().Serial == connected.getSerial() {
				t.Errorf("seed %d: the leaf pushed an order to a relay that has three other sources", seed)
			}
			return true
		}
		for _, size := range []int{256, record.MaxPayloadSize, 256} {
			order := fleet.newOrder(size)
			fleet.publishAt(order, relays...)
			fleet.requireDelivery(order, liveDeadline, dependent)
			fleet.Run(10 * time.Second)
		}
	}
}

// A leaf confirms an order and is killed before it can offer it. On its return the relays hold more than it does,
// so at first they do not seem to lack anything. It must still serve them once it has caught up.
func TestOrderThatOnlyAReturningLeafHoldsReachesTheRelays(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		fleet := newTestFleet(t, seed)
		first := fleet.addPeer(wiredClass)
		relays := append(fleet.addPeers(3, wiredClass, first), first)
		leaf := fleet.addPeer(meteredClass)
		unique := fleet.newOrder(record.MaxPayloadSize)
		fleet.publishAt(unique, leaf)
		fleet.settle()
		for range 5 {
			order := fleet.newOrder(128)
			fleet.publishAt(order, first)
			fleet.requireDelivery(order, liveDeadline, relays...)
		}
		fleet.settle()
		fleet.restart(leaf, relays...)
		fleet.requireDelivery(unique, liveDeadline, relays...)
	}
}
