package peer

import (
	"bytes"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/heap"
	"marrowbasin.example/quorumcast/record"
)

// A neighbor asks for pieces of more old bodies than stay encoded, which spends the budget for encoding.
func TestRequestsForOldBodiesDoNotBlockANewOne(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t, 1)
	publisher := fleet.addPeer(wiredClass)
	publisher.config.PublicKeyCost = 20 * time.Millisecond // so that a few requests spend the budget
	fleet.restart(publisher)
	honest, hostile := fleet.addPeer(wiredClass, publisher), fleet.addPeer(wiredClass, publisher)
	fleet.settle()
	ignoreReconciliation(honest)
	hostile.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() < wire.KindTransfer }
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
			hostile.sendTo(publisher, newPieceRequest(old, 0, limit))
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

// Regression: a queued piece keeps the buffer of all pieces of its encoding alive. A slow neighbor asks for one piece
// at a time from more bodies than stay encoded, so that each of its queued pieces comes from another encoding.
func TestQueuedPiecesRetainNoWholeEncodings(t *testing.T) {
	fleet := newTestFleet(t, 1)
	publisher := fleet.addPeer(wiredClass)
	hostile := fleet.addPeer(record.LinkClass{UplinkKbit: 2000, DownlinkKbit: 9.6, MTU: 1280}, publisher)
	fleet.addPeer(wiredClass, publisher) // lets the publisher measure its uplink
	fleet.settle()
	hostile.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() < wire.KindTransfer }
	var orders []credentials.Order
	for range 12 {
		orders = append(orders, fleet.newOrder(record.MaxPayloadSize))
		fleet.publishAt(orders[len(orders)-1], publisher)
	}
	fleet.Run(liveDeadline)
	heapBefore := heap.MeasureLiveBytes()
	for limit := 1; limit <= 20; limit++ {
		for _, order := range orders {
			hostile.sendTo(publisher, newPieceRequest(order, limit, 1))
			fleet.Run(30 * time.Millisecond)
		}
	}
	growth := heap.MeasureLiveBytes() - heapBefore
	if queuedBytes := publisher.endpoint.FindLink(hostile.getSerial()).QueuedBytes(link.PriorityBody); growth > 8<<20 || queuedBytes < 100<<10 {
		t.Errorf("the heap grew by %d bytes for %d queued bytes, expected at most 8 MiB for at least 100 KiB", growth, queuedBytes)
	}
}

// Sources that answer every request with the same valid piece must not pass for reliable ones.
func TestRepeatedPiecesDoNotDelayABody(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t, 1)
	hostile := fleet.addPeers(4, wiredClass)
	sources := append(fleet.addPeers(4, cellularClass), hostile...)
	target := fleet.addPeer(meteredClass, sources...)
	fleet.settle()
	for _, source := range hostile {
		firstPieces := map[uint64]link.Message{}
		source.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if first, found := firstPieces[message.Key]; found && message.Kind == transfer.KindPiece {
				message.Body[11], message.Tail = first.Body[11], first.Tail
			} else if message.Kind == transfer.KindPiece {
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
