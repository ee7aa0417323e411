package transfer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

var narrowbandClass = record.LinkClass{UplinkKbit: 25, DownlinkKbit: 25, MTU: 1280, Metered: true}

func TestSlowPeerTestsANewSourceOfALongBody(t *testing.T) {
	for size, expectedForm := range map[int]Form{maxUntestedBodySize: FormShards, maxUntestedBodySize + 1: FormProvenShards} {
		f := newFixture(t, narrowbandClass, wiredClass)
		f.receivePush(0, newOrder(0, size), 0)
		if r := f.waitForRequests(1)[0]; r.Form != expectedForm || (r.Count == 1) != (expectedForm == FormProvenShards) {
			t.Errorf("%d bytes: %d pieces of form %d, expected form %d and 1 piece only with a proof", size, r.Count, r.Form, expectedForm)
		}
	}
}

func TestInvalidProofMakesAStartedBodyContinueWithProofs(t *testing.T) {
	f, order := newFixture(t, narrowbandClass, wiredClass, wiredClass), newOrder(0, record.MaxPayloadSize)
	pieces, err := order.Verified.Header().Body.EncodePieces(order.Payload)
	if err != nil {
		t.Fatal(err)
	}
	f.byLink.Get(f.links[0]).hasSentTruePieces = true
	f.receivePush(0, order, 0)
	request := f.waitForRequests(1)[0]
	forged := Piece{request.Prefix, request.tag, 0, 0, pieces[1]}.BuildMessage()
	err = f.HandleMessage(f.network.Now(), f.links[0], forged.Kind, slices.Concat(forged.Body, forged.Tail))
	if request.Form != FormShards || !errors.Is(err, wire.ErrMisbehavior) {
		t.Fatalf("form %d and error %v, expected FormShards and ErrMisbehavior", request.Form, err)
	}
	f.HandleLinkDown(f.network.Now(), f.links[0], 0)
	f.requests = nil
	f.receiveOffer(1, request.Prefix, 0)
	if request = f.waitForRequests(1)[0]; len(f.requests) != 1 || request.Form != FormProvenShards || request.Count != 1 {
		t.Fatalf("requests %+v, expected one for a single piece with a proof", f.requests)
	}
	it, index := f.missing.byPrefix[request.Prefix], slices.Collect(request.Indexes.all())[0]
	for expectedCount, data := range [][]byte{pieces[index][:it.body.shardLength], pieces[index]} {
		f.receiveMessage(1, Piece{request.Prefix, request.tag, 0, index, data}.BuildMessage())
		isOnProbation := f.isOnProbation(f.network.Now(), it, f.byLink.Get(f.links[1]))
		if it.body.heldCount != expectedCount || isOnProbation != (expectedCount == 0) {
			t.Errorf("%d bytes: heldCount %d, expected %d; isOnProbation %t", len(data), it.body.heldCount, expectedCount, isOnProbation)
		}
	}
}

func TestSlowPeerIgnoresUnrequestedEnvelopeParts(t *testing.T) {
	for subscribedCopies, isExpected := range []bool{false, true} {
		f := newFixture(t, uhfClass, wiredClass)
		f.byLink.Get(f.links[0]).subscribedCopies = subscribedCopies
		f.receiveMessage(0, EnvelopePart{Offer: Offer{Prefix: 7}, LastIndex: 1, Data: []byte{0}}.BuildMessage())
		if isStored := f.missing.byPrefix[7].parts != nil; isStored != isExpected {
			t.Errorf("subscribedCopies %d: isStored is %t, expected %t", subscribedCopies, isStored, isExpected)
		}
	}
}

func TestNeighborsWithoutADeliveryShareOneOfferAllowance(t *testing.T) {
	f := newFixture(t, wiredClass, wiredClass, wiredClass, wiredClass)
	f.byLink.Get(f.links[2]).recordDelivery()
	for sourceIndex, expectedCount := range []int{maxOfferAllowance, minOfferAllowance, maxOfferAllowance} {
		for index := range maxQueuedOfferCount {
			f.receiveOffer(sourceIndex, uint64(sourceIndex*maxQueuedOfferCount+index+1), time.Second)
		}
		if count := f.byLink.Get(f.links[sourceIndex]).unverifiedCount; count != expectedCount {
			t.Errorf("neighbor %d added %d orders, expected %d", sourceIndex, count, expectedCount)
		}
	}
}

func TestUnsolicitedPiecesCloseASlowLink(t *testing.T) {
	f := newFixture(t, narrowbandClass, wiredClass)
	for range 4 {
		f.receiveMessage(0, Piece{Prefix: 7, Data: make([]byte, record.ShardSize)}.BuildMessage())
	}
	if f.links[0].IsOpen() {
		t.Error("the link is open after 4 pieces that were never requested")
	}
}
