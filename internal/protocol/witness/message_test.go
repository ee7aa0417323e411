package witness

import (
	"net/netip"
	"reflect"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

func newListedOrder(generation uint32, issuedAt int64, dating Dating, subjectTag uint32) ListedOrder {
	precedence := orderset.Precedence{Generation: generation, Key: orderset.Key{IssuedAt: issuedAt, Prefix: 7}}
	return ListedOrder{Precedence: precedence, SubjectTag: subjectTag, Dating: dating, OneShot: subjectTag == 0}
}

var sampleListing = Listing{
	Below: orderset.MaxPrecedence, Floor: 10, BeganAt: 900, Generation: 2, HasOlder: true, Bound: []byte{1},
	Entries: []ListedOrder{newListedOrder(2, 500, DatingLate, 0), newListedOrder(2, 400, DatingBefore, 9), newListedOrder(1, 800, DatingUnknown, 3)},
}

func FuzzListing(f *testing.F) {
	f.Add(sampleListing.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		listing, err := DecodeListing(body)
		if err != nil {
			return
		}
		if decoded, err := DecodeListing(listing.Encode()); err != nil || !reflect.DeepEqual(decoded, listing) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, listing)
		}
	})
}

func FuzzListingRequest(f *testing.F) {
	f.Add((&ListingRequest{MinAge: time.Second, MaxAge: time.Hour, Below: orderset.MaxPrecedence, SizeLimit: 400, NeedsBound: true}).Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		request, err := DecodeListingRequest(body)
		if err != nil {
			return
		}
		if decoded, err := DecodeListingRequest(request.Encode()); err != nil || decoded != request || request.MaxAge < request.MinAge {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, request)
		}
	})
}

func TestSavedSnapshotIsUsedOnlyWholeAndForItsEpoch(t *testing.T) {
	service := &Service{snapshot: &snapshot{epoch: 5, isClosed: true, isComplete: true, quorum: newQuorum(4), generation: 2, bound: sampleListing.Entries[0].Precedence}}
	service.config.BootID, service.snapshot.boundEnvelope = "boot", []byte{1}
	service.snapshot.addAnswer(linkKey{1}, netip.MustParseAddrPort("192.0.2.1:7450"), sampleListing)
	encoded := service.encodeSnapshot(0)
	if decoded := decodeSnapshot(0, encoded, 5, service.config.Clocks); !reflect.DeepEqual(decoded, service.snapshot) {
		t.Errorf("decoded %+v, expected %+v", decoded, service.snapshot)
	}
	for _, test := range []struct {
		epoch    uint64
		state    []byte
		expected bool
	}{{5, encoded, false}, {0, nil, false}, {6, encoded, true}, {5, nil, true}, {5, encoded[:len(encoded)-1], true}} {
		if IsRecoveryUnfinished(test.epoch, map[string][]byte{SnapshotStateName: test.state}) != test.expected {
			t.Errorf("epoch %d with a state of %d bytes: expected recovering %t", test.epoch, len(test.state), test.expected)
		}
	}
}

func TestQuorumIsThreeOrMoreThanHalf(t *testing.T) {
	for witnessCount, expected := range map[int]int{1: 1, 2: 2, 3: 2, 4: 3, 5: 3, 8: 3} {
		if actual := newQuorum(witnessCount).recoveredCount; actual != expected {
			t.Errorf("%d witnesses: quorum %d, expected %d", witnessCount, actual, expected)
		}
	}
}
