package transfer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

func TestOverloadedRelayQueuesFewPiecesAndNoCopies(t *testing.T) {
	t.Parallel()
	const clientCount, pieceCount = 100, 40
	f := newFixture(t, hubClass, slices.Repeat([]record.LinkClass{meteredClass}, clientCount)...)
	now, order := f.network.Now(), newOrder(0, record.MaxPayloadSize)
	write := orderset.Write{Order: order.Verified, Payload: order.Payload, Origin: orderset.OriginPublish}
	if err := f.config.OrderSet.Accept(now, write); err != nil {
		t.Fatal(err)
	}
	pieces := RequestItem{Prefix: order.ID.Prefix(), Form: FormCompactShards, IsLive: true, Count: pieceCount}
	for index := range pieceCount {
		pieces.Indexes.Add(index)
	}
	envelope := RequestItem{Prefix: order.ID.Prefix(), Form: FormWholeEnvelope, IsLive: true, IsRepeated: true, Count: 1}
	receiveRequest := func(clientIndex int, tag uint16, item RequestItem) {
		request := Request{FirstTag: tag, Lifetime: time.Second, Items: []RequestItem{item}}
		f.receiveMessage(clientIndex, link.Message{Kind: KindRequest, Body: request.Encode()})
	}
	measureResponses := func(clientIndex int) (queuedBytes, copyCount int) {
		receiveRequest(clientIndex, 1, pieces)
		receiveRequest(clientIndex, 2, envelope)
		return f.links[clientIndex].QueuedBytes(link.PriorityBody), f.lastSent.Copies
	}
	if queuedBytes, copyCount := measureResponses(0); queuedBytes < 2*minServeQueueBytes || copyCount != 1 {
		t.Errorf("idle uplink: %d bytes and %d copies queued, expected at least %d and 1", queuedBytes, copyCount, 2*minServeQueueBytes)
	}
	for clientIndex := 2; clientIndex < clientCount; clientIndex++ {
		receiveRequest(clientIndex, 1, pieces)
	}
	f.config.Endpoint.Flush(now)
	if queuedBytes, copyCount := measureResponses(1); queuedBytes > minServeQueueBytes+meteredClass.MTU || copyCount != 0 {
		t.Errorf("overload: %d bytes and %d copies queued, expected about %d and 0", queuedBytes, copyCount, minServeQueueBytes)
	}
}
