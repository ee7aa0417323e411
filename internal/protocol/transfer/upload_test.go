package transfer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// Regression: an envelope that waited behind live pieces at catch-up priority blocked all live requests for it.
func TestQueuedCatchUpEnvelopeBlocksNoLiveRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, uhfClass, wiredClass, wiredClass, wiredClass)
	now, order := f.network.Now(), newOrder(0, 128)
	write := orderset.Write{Order: order.Verified, Payload: order.Payload, Origin: orderset.OriginPublish}
	if err := f.config.OrderSet.Accept(now, write); err != nil {
		t.Fatal(err)
	}
	f.spreadPublication(now, write)
	for _, l := range f.links { // The pushes are lost.
		l.Cancel(KindEnvelope, order.ID.Prefix())
	}
	for index, test := range []struct{ isLive, isServed bool }{{false, true}, {true, true}, {true, false}} {
		item := RequestItem{Prefix: order.ID.Prefix(), Form: FormWholeEnvelope, IsLive: test.isLive, Count: 1}
		request := Request{FirstTag: 1, Lifetime: time.Second, Items: []RequestItem{item}}
		f.receiveMessage(index, link.Message{Kind: KindRequest, Body: request.Encode()})
		if isServed := f.links[index].IsPending(KindEnvelope, item.Prefix); isServed != test.isServed {
			t.Errorf("request %d, isLive %v: served %v, expected %v", index, test.isLive, isServed, test.isServed)
		}
	}
}

func TestQueuedPushBlocksNoRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, uhfClass, wiredClass, wiredClass)
	order := newOrder(0, 128)
	write := orderset.Write{Order: order.Verified, Payload: order.Payload, Origin: orderset.OriginPublish}
	if err := f.config.OrderSet.Accept(f.network.Now(), write); err != nil {
		t.Fatal(err)
	}
	item := RequestItem{Prefix: order.ID.Prefix(), Form: FormWholeEnvelope, IsLive: true, Count: 1}
	f.links[1].Cancel(KindEnvelope, item.Prefix)
	if !f.links[0].IsPending(KindEnvelope, item.Prefix) {
		t.Fatal("no push is queued")
	}
	request := Request{FirstTag: 1, Lifetime: time.Second, Items: []RequestItem{item}}
	f.receiveMessage(1, link.Message{Kind: KindRequest, Body: request.Encode()})
	if !f.links[1].IsPending(KindEnvelope, item.Prefix) {
		t.Error("the request was not served")
	}
}
