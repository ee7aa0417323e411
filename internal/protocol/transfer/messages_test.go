package transfer

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

func TestRequestRoundTrip(t *testing.T) {
	id := newOrder(0, 1).ID
	expected := Request{FirstTag: 65535, Lifetime: 1500 * time.Millisecond, Items: []RequestItem{
		{Prefix: 1, Form: FormEnvelopeParts, IsLive: true, IsRepeated: true, HeldParts: 0x8001},
		{Prefix: id.Prefix(), ID: &id, Form: FormWholeEnvelope},
		{Prefix: 3, Form: FormCompactShards, Count: 255, Indexes: IndexSet{2: 0x80, 31: 0xc3}},
		{Prefix: 4, Form: FormShards},
	}}
	if decoded, err := DecodeRequest(expected.Encode()); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("decoded %+v and error %v, expected %+v", decoded, err, expected)
	}
}

// An unset flag takes no byte, so such a message is also valid for peers that do not support marks.
func TestMarkAndSpareFlagExtendAMessageOnlyIfSet(t *testing.T) {
	for offer, size := range map[Offer]int{{Prefix: 1, Age: time.Second}: 9, {Prefix: 1, IsPartial: true, Mark: MarkOther}: 10} {
		if decoded, err := DecodeOffer(offer.Encode()); err != nil || decoded != offer || len(offer.Encode()) != size {
			t.Errorf("decoded %+v and error %v from %x, expected %+v from %d bytes", decoded, err, offer.Encode(), offer, size)
		}
	}
	for expected, size := range map[Subscription]int{{Version: 1, CopyCount: 2}: 2, {Version: 1, IsSpare: true}: 3} {
		if decoded, err := DecodeSubscription(expected.Encode()); err != nil || decoded != expected || len(expected.Encode()) != size {
			t.Errorf("decoded %+v and error %v from %x, expected %+v from %d bytes", decoded, err, expected.Encode(), expected, size)
		}
	}
	if _, err := DecodeOffer(append(Offer{}.Encode(), 2)); err == nil {
		t.Error("decoded an offer with the extension 2, expected an error")
	}
}

func TestAnyCompactShardsRestoreThePayload(t *testing.T) {
	for _, size := range []int{record.MaxInlinePayloadSize + 1, 4096, 10 * compactSize, record.MaxPayloadSize} {
		payload := newOrder(0, size).Payload
		shards, err := EncodeCompactShards(payload)
		if err != nil || len(shards[0]) > compactSize {
			t.Fatalf("%d bytes: error %v, expected shards of at most %d bytes", size, err, compactSize)
		}
		for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(shards))[computeCompactLayout(size).dataCount:] {
			shards[index] = nil
		}
		if decoded, err := DecodeCompactShards(shards, size); err != nil || !bytes.Equal(decoded, payload) {
			t.Errorf("%d bytes: the decoded payload differs; error %v", size, err)
		}
	}
}

// FuzzMessages sends any message to a peer that holds one body and lacks another.
func FuzzMessages(fuzz *testing.F) {
	held, missing := newOrder(0, 4000), newOrder(1, 4000)
	for _, prefix := range []uint64{held.ID.Prefix(), missing.ID.Prefix(), 7} {
		for form := range FormCompactShards + 1 {
			request := Request{FirstTag: 1, Items: []RequestItem{{Prefix: prefix, Form: form, Count: 2, Indexes: IndexSet{0x81}}}}
			fuzz.Add(byte(KindRequest), request.Encode())
		}
		for _, message := range []link.Message{
			{Kind: KindSubscription, Body: Subscription{Version: prefix, CopyCount: 1}.Encode()},
			{Kind: KindOffer, Body: Offer{Prefix: prefix}.Encode()},
			{Kind: KindOffer, Body: Offer{Prefix: prefix, Mark: MarkOther}.Encode()},
			EnvelopePart{Offer: Offer{Prefix: prefix}, Data: missing.Verified.Encode()}.BuildMessage(),
			EnvelopePart{Offer: Offer{Prefix: prefix}, LastIndex: 1}.BuildMessage(),
			Piece{Prefix: prefix, Tag: 1, Data: make([]byte, missing.Verified.Header().Body.ShardLength())}.BuildMessage(),
		} {
			fuzz.Add(byte(message.Kind), slices.Concat(message.Body, message.Tail))
		}
	}
	fuzz.Fuzz(func(t *testing.T, kind byte, body []byte) {
		f := newFixture(t, meteredClass, wiredClass)
		if err := f.config.OrderSet.Accept(f.network.Now(), orderset.Write{Order: held.Verified, Payload: held.Payload}); err != nil {
			t.Fatal(err)
		}
		f.receivePush(0, missing, 0)
		f.waitForRequests(1)
		if f.HandleMessage(f.network.Now(), f.links[0], wire.Kind(kind), body) != nil {
			f.HandleLinkDown(f.network.Now(), f.links[0], link.ReasonMalformed)
		}
		f.advanceTime(5 * time.Second)
	})
}
