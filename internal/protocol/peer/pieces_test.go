package peer

import (
	"bytes"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/broadcast"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/heap"
	"marrowbasin.example/quorumcast/record"
)

// A source shortens proofs by the shards that the last grant listed as held. If the receiver has abandoned that
// fetch and started another, it cannot complete such a proof, and must not take it for a forgery.
func TestPieceForAnAbandonedFetchCausesNoBan(t *testing.T) {
	fleet := newTestFleet(t, 1)
	source := fleet.addPeer(cellularClass)
	target := fleet.addPeer(meteredClass, source)
	fleet.settle()
	ignoreReconciliation(target)
	order := fleet.newOrder(record.MaxPayloadSize)
	body, pieceCount := order.Verified.Header().Body, 0
	var delayed link.Message
	source.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if message.Kind != broadcast.KindPiece {
			return true
		}
		if delayed.Tail == nil && len(message.Tail) < body.ShardLength()+body.ProofLength() {
			delayed = link.Message{Kind: message.Kind, Body: message.Body, Tail: message.Tail}
		}
		pieceCount++
		return pieceCount <= 4 || message.Key == 0 // the test's own message has no key
	}
	fleet.publishAt(order, source)
	if fleet.Run(5 * time.Minute); delayed.Tail == nil || target.broadcaster.IsLive(order.ID.Prefix()) {
		t.Fatal("expected a shortened piece and an abandoned fetch")
	}
	source.sendTo(target, link.Message{Kind: broadcast.KindEnvelope, Body: order.Envelope})
	fleet.Run(20 * time.Second)
	source.sendTo(target, delayed)
	if fleet.Run(5 * time.Second); len(target.banned) > 0 {
		t.Errorf("the honest source was banned: %v", target.banned)
	}
}

// A neighbor asks for pieces of more old bodies than stay encoded, which spends the budget for encoding.
func TestGrantsForOldBodiesDoNotBlockANewOne(t *testing.T) {
	fleet := newTestFleet(t, 1)
	publisher := fleet.addPeer(wiredClass)
	publisher.config.PublicKeyCost = 20 * time.Millisecond // so that a few grants spend the budget
	fleet.restart(publisher)
	honest, hostile := fleet.addPeer(wiredClass, publisher), fleet.addPeer(wiredClass, publisher)
	fleet.settle()
	ignoreReconciliation(honest)
	hostile.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() < wire.KindBroadcast }
	var oldOrders []credentials.Order
	for range 12 {
		order := fleet.newOrder(2000)
		oldOrders = append(oldOrders, order)
		fleet.publishAt(order, publisher)
		fleet.requireDelivery(order, liveDeadline, honest)
	}
	fleet.Run(liveDeadline)
	order := fleet.newOrder(record.MaxPayloadSize)
	for limit := 1; limit <= 20; limit++ {
		for _, old := range oldOrders {
			grant := broadcast.Grant{Prefix: old.ID.Prefix(), Limit: limit}
			hostile.sendTo(publisher, link.Message{Kind: broadcast.KindGrant, Body: grant.Encode()})
		}
		if limit == 10 {
			fleet.publishAt(order, publisher)
		}
		fleet.Run(200 * time.Millisecond)
	}
	if !bytes.Equal(honest.stored[order.ID][1], order.Payload) {
		t.Error("the new order was not delivered within 2 s")
	}
}

// Known failure: a queued piece keeps the buffer of all pieces of its encoding alive. A slow neighbor asks for one piece
// at a time from more bodies than stay encoded, so that each of its queued pieces comes from another encoding.
func TestQueuedPiecesRetainNoWholeEncodings(t *testing.T) {
	fleet := newTestFleet(t, 1)
	publisher := fleet.addPeer(wiredClass)
	hostile := fleet.addPeer(record.LinkClass{UplinkKbit: 2000, DownlinkKbit: 9.6, MTU: 1280}, publisher)
	fleet.settle()
	hostile.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() < wire.KindBroadcast }
	var orders []credentials.Order
	for range 12 {
		orders = append(orders, fleet.newOrder(record.MaxPayloadSize))
		fleet.publishAt(orders[len(orders)-1], publisher)
	}
	fleet.Run(liveDeadline)
	heapBefore := heap.MeasureLiveBytes()
	for limit := 1; limit <= 20; limit++ {
		for _, order := range orders {
			grant := broadcast.Grant{Prefix: order.ID.Prefix(), Limit: limit}
			grant.Shards.Add(limit)
			hostile.sendTo(publisher, link.Message{Kind: broadcast.KindGrant, Body: grant.Encode()})
			fleet.Run(30 * time.Millisecond)
		}
	}
	growth := heap.MeasureLiveBytes() - heapBefore
	if queuedBytes := publisher.endpoint.FindLink(hostile.getSerial()).QueuedBytes(link.PriorityBody); growth > 8<<20 || queuedBytes < 100<<10 {
		t.Errorf("the heap grew by %d bytes for %d queued bytes, expected at most 8 MiB for at least 100 KiB", growth, queuedBytes)
	}
}

// Sources that answer every grant with the same valid piece must not pass for reliable ones.
func TestRepeatedPiecesDoNotDelayABody(t *testing.T) {
	fleet := newTestFleet(t, 1)
	hostile := fleet.addPeers(4, wiredClass)
	sources := append(fleet.addPeers(4, cellularClass), hostile...)
	target := fleet.addPeer(meteredClass, sources...)
	fleet.settle()
	for _, source := range hostile {
		firstPieces := map[uint64]link.Message{}
		source.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if first, found := firstPieces[message.Key]; found && message.Kind == broadcast.KindPiece {
				message.Body[8], message.Tail = first.Body[8], first.Tail
			} else if message.Kind == broadcast.KindPiece {
				firstPieces[message.Key] = *message
			}
			return true
		}
	}
	for range 3 {
		order := fleet.newOrder(record.MaxPayloadSize)
		fleet.publishAt(order, sources...)
		fleet.requireDelivery(order, 10*time.Second, target)
		fleet.Run(10 * time.Second)
	}
}
