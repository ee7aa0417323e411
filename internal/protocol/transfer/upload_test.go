package transfer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// An envelope that waits behind live pieces at catch-up priority blocks all live requests for it.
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
	var violation error
	for index, test := range []struct{ isLive, isServed bool }{{false, true}, {true, true}, {true, false}} {
		item := RequestItem{Prefix: order.ID.Prefix(), Form: FormWholeEnvelope, IsLive: test.isLive, Count: 1}
		request := Request{FirstTag: 1, Lifetime: time.Second, Items: []RequestItem{item}}
		f.receiveMessage(index, link.Message{Kind: KindRequest, Body: request.Encode()})
		if isServed := f.links[index].IsPending(KindEnvelope, item.Prefix); isServed != test.isServed {
			violation = fmt.Errorf("request %d, isLive %v: served %v, expected %v", index, test.isLive, isServed, test.isServed)
		}
	}
	knownbug.ExpectFailure(t, "K51", violation)
}
