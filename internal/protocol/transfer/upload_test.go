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

// publishBody publishes an order of 4 KiB, and returns its ID prefix.
func (f *fixture) publishBody() uint64 {
	order := newOrder(0, 4096)
	write := orderset.Write{Order: order.Verified, Payload: order.Payload, Origin: orderset.OriginPublish}
	if err := f.config.OrderSet.Accept(f.network.Now(), write); err != nil {
		f.t.Fatal(err)
	}
	return order.ID.Prefix()
}

func TestUploadTurnEndsWithItsLink(t *testing.T) {
	t.Parallel()
	f := newFixture(t, uhfClass, wiredClass, wiredClass)
	item := RequestItem{Prefix: f.publishBody(), Form: FormCompactShards, IsLive: true, Count: 1}
	item.Indexes.Add(0)
	request := Request{FirstTag: 1, Lifetime: time.Second, Items: []RequestItem{item}}
	for index, l := range f.links {
		f.receiveMessage(index, link.Message{Kind: KindRequest, Body: request.Encode()})
		if l.QueuedBytes(link.PriorityBody) == 0 {
			t.Errorf("relay %d has no piece queued at live priority", index)
		}
		l.Close(link.ReasonTimeout)
	}
}

func TestSlowPublisherSavesItsUplinkUntilARelayHasTheBody(t *testing.T) {
	t.Parallel()
	f := newFixture(t, uhfClass, wiredClass)
	prefix := f.publishBody()
	for _, isPartial := range []bool{true, false} {
		f.receiveMessage(0, link.Message{Kind: KindOffer, Body: Offer{Prefix: prefix, IsPartial: isPartial}.Encode()})
		now := f.network.Now()
		isReserved, isCopied := f.hasEntries(now), f.mayCopyRequest(now, &request{})
		if isReserved != isPartial || isCopied == isPartial {
			t.Errorf("after an offer with IsPartial %v: uplink reserved %v, catch-up requests copied %v", isPartial, isReserved, isCopied)
		}
	}
}

// The slow neighbor has none of the first five bodies, which other publishers are still uploading.
func TestPresumedRequestsLeaveRoomForTheBodyOfASlowPublisher(t *testing.T) {
	t.Parallel()
	f := newFixture(t, wiredClass, uhfClass, wiredClass)
	for index := range 5 {
		order := newOrder(index, 4096)
		part := EnvelopePart{Offer: Offer{Prefix: order.ID.Prefix(), IsPartial: true}, Data: order.Verified.Encode()}
		f.receiveMessage(1, part.BuildMessage())
	}
	f.advanceTime(4 * time.Second)
	own := newOrder(5, 4096)
	f.receivePush(0, own, 0)
	f.advanceTime(time.Second)
	counts := map[bool]int{}
	for _, r := range f.byLink.Get(f.links[0]).requests {
		counts[r.item.prefix == own.ID.Prefix()] += r.count
	}
	if neededCount := computeCompactLayout(4096).dataCount; counts[true] < neededCount || counts[false] > 5 {
		t.Errorf("%d pieces of its own body and %d of others are requested, expected at least %d and at most 5",
			counts[true], counts[false], neededCount)
	}
}
