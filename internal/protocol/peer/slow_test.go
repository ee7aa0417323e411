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

// replayOrder delivers an order at setupLossRate, lets the only neighbor replay it replayCount times, and reports
// whether the link is still open. Replays prove nothing, so they must cause no ban.
func (f *testFleet) replayOrder(class record.LinkClass, isOld bool, setupLossRate float64, replayCount int) (isOpen bool) {
	neighbor := f.addPeer(wiredClass)
	target := f.addPeer(class, neighbor)
	f.settle()
	lossRate := f.LossRate
	f.LossRate = setupLossRate
	order := f.newOrder(128)
	f.publishAt(order, neighbor)
	f.requireDelivery(order, liveDeadline, target)
	if isOld {
		f.Run(2 * time.Minute)
		newer := f.newOrder(128)
		f.publishAt(newer, neighbor)
		f.requireDelivery(newer, liveDeadline, target)
	}
	f.LossRate = lossRate
	original := target.endpoint.FindLink(neighbor.getSerial())
	for count := 0; count < replayCount && original.IsOpen(); count++ {
		neighbor.sendTo(target, newPush(order))
		f.Run(time.Second)
	}
	if len(target.banned) > 0 {
		f.t.Errorf("downlink of %v kbit/s: bans %v, expected none", class.DownlinkKbit, target.banned)
	}
	return original.IsOpen()
}

// Replays can take a sixth of a slow downlink. The setup has no loss, since each repeated request excuses three replays.
func TestReplaysCloseALinkOnlyOnASlowOrMeteredDownlink(t *testing.T) {
	t.Parallel()
	for isOld, replayCount := range map[bool]int{true: 20, false: 60} {
		for _, class := range []record.LinkClass{uhfClass, meteredClass, cellularClass} {
			if isOpen := newTestFleet(t, 1).replayOrder(class, isOld, 0, replayCount); isOpen != (class == cellularClass) {
				t.Errorf("downlink of %v kbit/s, isOld %v: link open %v after %d replays", class.DownlinkKbit, isOld, isOpen, replayCount)
			}
		}
	}
}

func TestTwentyReplaysCloseASlowOrMeteredLinkAfterPacketLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(41) {
		for _, class := range []record.LinkClass{uhfClass, meteredClass} {
			for _, isOld := range []bool{true, false} {
				if f := newTestFleet(t, seed); f.replayOrder(class, isOld, f.LossRate, 20) {
					t.Errorf("seed %d, downlink of %v kbit/s, isOld %v: the link is open after 20 replays", seed, class.DownlinkKbit, isOld)
				}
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
