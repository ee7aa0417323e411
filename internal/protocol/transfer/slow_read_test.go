package transfer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// Regression: the responses expired during the read. A retry after cacheLifetime then needed another, and so on.
func TestDiskReadDoesNotCountAgainstTheLifetimeOfAResponse(t *testing.T) {
	t.Parallel()
	f := newFixture(t, wiredClass, wiredClass)
	order, held := newOrder(0, 4096), f.config.OrderSet
	if err := held.Accept(f.network.Now(), orderset.Write{Order: order.Verified, Payload: order.Payload}); err != nil {
		t.Fatal(err)
	}
	held.TakeWrites()
	held.HandleWritten(f.network.Now(), []record.OrderID{order.ID}, nil)
	f.advanceTime(2 * cacheLifetime)

	const lifetime = 30 * time.Millisecond
	item := RequestItem{Prefix: order.ID.Prefix(), Form: FormShards, IsLive: true, Count: 1}
	item.Indexes.Add(0)
	request := Request{FirstTag: 1, Lifetime: lifetime, Items: []RequestItem{item}}
	f.receiveMessage(0, link.Message{Kind: KindRequest, Body: request.Encode()})
	if reads := held.TakeReads(); len(reads) != 1 {
		t.Fatalf("%d disk reads, expected 1", len(reads))
	}
	f.advanceTime(time.Second)
	held.HandleRead(f.network.Now(), orderset.ReadResult{ID: order.ID, Envelope: order.Verified.Encode(), Payload: order.Payload})
	if timeLeft := f.lastSent.ExpiresAt - f.network.Now(); f.lastSent.Kind != KindPiece || timeLeft < lifetime {
		t.Errorf("a message of kind %v expires in %v, expected a piece with at least %v", f.lastSent.Kind, timeLeft, lifetime)
	}
}
