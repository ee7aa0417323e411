package peer

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/heap"
	"marrowbasin.example/quorumcast/record"
)

// ignoreReconciliation leaves broadcast as the only way for orders to reach p.
func ignoreReconciliation(p *testPeer) {
	p.ignoresCheckpoints = true
	p.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() != wire.KindReconcile }
}

func (f *testFleet) publishAt(order credentials.Order, publishers ...*testPeer) {
	for _, publisher := range publishers {
		publisher.Publish(f.Now(), 0, order.File)
	}
}

// A source serves real pieces under other positions, pieces of another shard count, or one corrupt piece among
// good ones. The order must complete from the other source, and only the hostile source is penalized.
func TestMisplacedPieceBansOnlyItsSender(t *testing.T) {
	t.Parallel()
	for name, corrupt := range map[string]func(piece, previous []byte, count int) []byte{
		"other position":    func(_, previous []byte, _ int) []byte { return previous },
		"other shard count": func(piece, _ []byte, _ int) []byte { return piece[:len(piece)-16] },
		"corrupt among good": func(piece, _ []byte, count int) []byte {
			if count%4 != 3 {
				return piece
			}
			return append([]byte{^piece[0]}, piece[1:]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t, 1)
			honest, hostile := fleet.addPeer(cellularClass), fleet.addPeer(wiredClass)
			target := fleet.addPeer(cellularClass, honest, hostile)
			fleet.settle()
			ignoreReconciliation(target)
			var previous []byte
			count := 0
			hostile.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
				if message.Kind != transfer.KindPiece {
					return true
				}
				piece := message.Tail
				message.Tail, previous = corrupt(piece, previous, count), piece
				count++
				return count > 1
			}
			order := fleet.newOrder(record.MaxPayloadSize)
			fleet.publishAt(order, hostile)
			fleet.RunUntil(liveDeadline, func() bool { return count > 0 })
			fleet.publishAt(order, honest)
			fleet.requireDelivery(order, 5*time.Second, target)
			if !slices.Equal(target.banned, []uint32{hostile.getSerial()}) {
				t.Fatalf("bans %v, expected only peer %d", target.banned, hostile.getSerial())
			}
		})
	}
}

// Eight neighbors announce a 64 KiB order to a peer whose link needs seconds for it. It must not fetch the
// order several times, and must keep its progress when the sources that it was using fail.
func TestSlowPeerReceivesAboutOneCopy(t *testing.T) {
	t.Parallel()
	for _, sourcesFail := range []bool{false, true} {
		fleet := newTestFleet(t, 2)
		sources := fleet.addPeers(8, cellularClass)
		target := fleet.addPeer(meteredClass, sources...)
		fleet.settle()
		target.host.ReceivedBytes = 0
		order := fleet.newOrder(record.MaxPayloadSize)
		fleet.publishAt(order, sources...)
		if sourcesFail {
			fleet.RunUntil(liveDeadline, func() bool { return target.host.ReceivedBytes > len(order.Payload)/2 })
			slices.SortFunc(sources, func(x, y *testPeer) int { return y.host.SentBytes - x.host.SentBytes })
			for _, source := range sources[:7] {
				source.host.Offline = true
			}
		}
		fleet.requireDelivery(order, liveDeadline, target)
		fleet.Run(10 * time.Second)
		// Proofs and packet headers add 18% to one copy.
		if ratio := float64(target.host.ReceivedBytes) / float64(len(order.Payload)); ratio > 1.4 {
			t.Errorf("sources fail %v: received %.2f times the payload, expected at most 1.4", sourcesFail, ratio)
		}
	}
}

func TestRelayForwardsPiecesBeforeItHasTheBody(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t, 3)
	publisher := fleet.addPeer(record.LinkClass{UplinkKbit: 500, DownlinkKbit: 8000, MTU: 1280})
	relay := fleet.addPeer(cellularClass, publisher)
	last := fleet.addPeer(cellularClass, relay)
	fleet.settle()
	order, earlyCount := fleet.newOrder(record.MaxPayloadSize), 0
	last.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
		if kind == transfer.KindPiece && !relay.orderSet.Contains(order.ID) {
			earlyCount++
		}
		return kind.Protocol() != wire.KindReconcile
	}
	fleet.publishAt(order, publisher)
	fleet.requireDelivery(order, liveDeadline, relay, last)
	if earlyCount < 16 {
		t.Fatalf("%d of 64 pieces arrived before the relay was complete, expected at least 16", earlyCount)
	}
}

func TestOrdersCrossEveryPairOfLinkClasses(t *testing.T) {
	t.Parallel()
	radioClass := record.LinkClass{UplinkKbit: 9.6, DownlinkKbit: 9.6, MTU: 576}
	classes := []record.LinkClass{wiredClass, cellularClass, meteredClass, radioClass}
	for _, from := range classes {
		for _, to := range classes {
			fleet := newTestFleet(t, 4)
			publisher := fleet.addPeer(from)
			receiver := fleet.addPeer(to, publisher)
			fleet.settle()
			ignoreReconciliation(receiver)
			for _, size := range []int{0, record.MaxInlinePayloadSize, record.MaxInlinePayloadSize + 1, 40000} {
				order := fleet.newOrder(size)
				fleet.publishAt(order, publisher)
				fleet.requireDelivery(order, liveDeadline+link.ComputeTransmitTime(2*size, min(from.UplinkKbit, to.DownlinkKbit)), receiver)
			}
		}
	}
}

func TestSilentSubscriptionsAreReplacedByAnnouncers(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t, 5)
	droppers, honest := fleet.addPeers(4, wiredClass), fleet.addPeer(cellularClass)
	target := fleet.addPeer(meteredClass, append(droppers, honest)...)
	fleet.settle()
	ignoreReconciliation(target)
	var lastKind wire.Kind
	honest.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if lastKind == 0 && (message.Kind == transfer.KindOffer || message.Kind == transfer.KindEnvelope) {
			lastKind = message.Kind
		}
		return true
	}
	for _, dropper := range droppers {
		dropper.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind.Protocol() == wire.KindOverlay }
	}
	for range 15 {
		lastKind = 0
		order := fleet.newOrder(100)
		fleet.publishAt(order, honest)
		fleet.requireDelivery(order, 5*time.Second, target)
		fleet.Run(3 * time.Second)
	}
	if lastKind != transfer.KindEnvelope {
		t.Fatalf("the only honest neighbor still offers orders with kind %#x, expected a push", lastKind)
	}
}

// One neighbor is throttled to 1 kbit/s through ten minutes of 64 KiB orders. The relay's memory must level off,
// the other neighbor must be on time, and the slow one must catch up once it is released.
func TestThrottledNeighborHoldsUpNobody(t *testing.T) {
	fleet := newTestFleet(t, 6)
	relay := fleet.addPeer(wiredClass)
	fast, slow := fleet.addPeer(cellularClass, relay), fleet.addPeer(cellularClass, relay)
	fleet.settle()
	slow.host.DownlinkKbit = 1
	var orders []credentials.Order
	var overheads []int
	for index := range 200 {
		order, start := fleet.newOrder(record.MaxPayloadSize), fleet.Now()
		orders = append(orders, order)
		fleet.publishAt(order, relay)
		fleet.requireDelivery(order, 3*time.Second, fast)
		fast.stored[order.ID] = relay.stored[order.ID] // so that the heap holds one copy of each payload
		fleet.Run(start + 3*time.Second - fleet.Now())
		if index == 99 || index == 199 {
			overheads = append(overheads, heap.MeasureLiveBytes()-len(orders)*record.MaxPayloadSize)
		}
	}
	if growth := overheads[1] - overheads[0]; growth > 2<<20 {
		t.Errorf("the heap grew by %d bytes over the second 100 orders, apart from stored payloads", growth)
	}
	slow.host.DownlinkKbit = cellularClass.DownlinkKbit
	if !fleet.RunUntil(2*time.Minute, func() bool { return len(slow.deliveries) == len(orders) }) {
		t.Fatalf("the released peer delivered %d of %d orders in 2 minutes", len(slow.deliveries), len(orders))
	}
	if last := orders[len(orders)-1]; !bytes.Equal(slow.stored[last.ID][1], last.Payload) || len(relay.banned) != 0 {
		t.Fatalf("the last payload differs, or the relay banned %v", relay.banned)
	}
}

// While its only source sends nothing, a fetch must not run its timer without end, and must finish from a later source.
func TestExhaustedSourceLeavesTheFetchIdle(t *testing.T) {
	t.Parallel()
	for shardCount := 2; shardCount <= 9; shardCount++ {
		fleet := newTestFleet(t, 7)
		silent, late := fleet.addPeer(wiredClass), fleet.addPeer(cellularClass)
		target := fleet.addPeer(meteredClass, silent, late)
		fleet.settle()
		ignoreReconciliation(target)
		silent.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != transfer.KindPiece }
		order, eventCount := fleet.newOrder(shardCount*record.ShardSize), 0
		fleet.publishAt(order, silent)
		if fleet.RunUntil(liveDeadline, func() bool { eventCount++; return eventCount > 10000 }) {
			t.Fatalf("shard count %d: over 10,000 events by %v", shardCount, fleet.Now())
		}
		fleet.publishAt(order, late)
		fleet.requireDelivery(order, liveDeadline, target)
	}
}

// A publisher without subscribers only announced its orders, so the whole fleet waited for a request.
func TestPublisherPushesToHubThatHasNotSubscribed(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t, 1)
	publisher := fleet.addPeer(wiredClass)
	hub := fleet.addPeer(wiredClass, publisher)
	hub.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		return message.Kind != transfer.KindSubscription && message.Kind != transfer.KindRequest
	}
	fleet.settle()
	ignoreReconciliation(hub)
	order := fleet.newOrder(256)
	fleet.publishAt(order, publisher)
	fleet.requireDelivery(order, time.Second, hub)
}

// isOfferOrPush reports whether a message tells its receiver of an order unasked.
func isOfferOrPush(kind wire.Kind, body []byte) bool {
	part, _ := transfer.DecodeEnvelopePart(body)
	return kind == transfer.KindOffer || kind == transfer.KindEnvelope && part.Tag == 0
}
