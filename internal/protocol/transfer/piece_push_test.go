package transfer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

var radioClass = record.LinkClass{UplinkKbit: 1000, DownlinkKbit: 1000, MTU: 1280}

func TestHubPushesPiecesOnlyToASubscriberWhoseDownlinkIsTheBottleneck(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		class                  record.LinkClass
		copyCount, payloadSize int
		isExpected             bool
	}{
		"radio":            {radioClass, 1, record.MaxPayloadSize, true},
		"no subscription":  {radioClass, 0, record.MaxPayloadSize, false},
		"short body":       {radioClass, 1, 8 << 10, false},
		"fast downlink":    {wiredClass, 1, record.MaxPayloadSize, false},
		"metered downlink": {record.LinkClass{UplinkKbit: 1000, DownlinkKbit: 1000, MTU: 1280, Metered: true}, 1, 65536, false},
	} {
		f, order := newFixture(t, hubClass, test.class, hubClass), newOrder(1, test.payloadSize)
		f.byLink.Get(f.links[0]).subscription.CopyCount = test.copyCount
		f.receivePartialPush(1, order)
		if jobs := f.missing.byPrefix[order.ID.Prefix()].jobs; (len(jobs) == 1) != test.isExpected {
			t.Errorf("%s: %d jobs, expected a push: %t", name, len(jobs), test.isExpected)
		}
	}
}

func TestPushedPieceNeedsASubscriptionAndAValidProof(t *testing.T) {
	t.Parallel()
	order := newOrder(1, record.MaxPayloadSize)
	commitment := order.Verified.Header().Body
	pieces, err := commitment.EncodePieces(order.Payload)
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		data          []byte
		copyCount     int
		expectedCount int
		expectedError error
	}{
		"proven":          {pieces[7], 1, 1, nil},
		"no subscription": {pieces[7], 0, 0, nil},
		"false":           {pieces[8], 1, 0, wire.ErrMisbehavior},
	} {
		f := newFixture(t, radioClass, hubClass)
		f.receivePartialPush(0, order)
		f.waitForRequests(1)
		f.byLink.Get(f.links[0]).subscribedCopies = test.copyCount
		f.missing.byPrefix[order.ID.Prefix()].holders[0].pieceCredit = 0
		message := Piece{Prefix: order.ID.Prefix(), Index: 7, Data: test.data}.BuildMessage()
		err := f.HandleMessage(f.network.Now(), f.links[0], KindPiece, slices.Concat(message.Body, message.Tail))
		count := f.missing.byPrefix[order.ID.Prefix()].body.heldCount
		if count != test.expectedCount || !errors.Is(err, test.expectedError) {
			t.Errorf("%s: %d pieces and error %v, expected %d and %v", name, count, err, test.expectedCount, test.expectedError)
		}
	}
}

func TestRequestThatCrossesAPushedPieceDoesNotRepeatIt(t *testing.T) {
	t.Parallel()
	f, order := newFixture(t, hubClass, radioClass, hubClass), newOrder(1, record.MaxPayloadSize)
	pieces, err := order.Verified.Header().Body.EncodePieces(order.Payload)
	if err != nil {
		t.Fatal(err)
	}
	f.byLink.Get(f.links[0]).subscription.CopyCount = 1
	f.receivePartialPush(1, order)
	sent := f.waitForRequests(1)[0]
	index := slices.Collect(sent.Indexes.all())[0]
	f.receiveMessage(1, Piece{Prefix: sent.Prefix, Tag: sent.tag, Index: index, Data: pieces[index]}.BuildMessage())
	expected := f.links[0].QueuedBytes(link.PriorityBody)
	item := RequestItem{Prefix: sent.Prefix, Form: FormShards, IsLive: true, Count: 1}
	item.Indexes.Add(index)
	request := Request{FirstTag: 1, Lifetime: time.Second, Items: []RequestItem{item}}
	f.receiveMessage(0, link.Message{Kind: KindRequest, Body: request.Encode()})
	if queuedBytes := f.links[0].QueuedBytes(link.PriorityBody); expected == 0 || queuedBytes != expected {
		t.Errorf("%d bytes are queued, expected the %d of the push", queuedBytes, expected)
	}
}
