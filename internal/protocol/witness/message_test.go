package witness

import (
	"encoding/hex"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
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
	service.config.BootID, service.snapshot.boundEnvelope, service.snapshot.targets = "boot", []byte{1}, []string{"intakes"}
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

func TestSnapshotOfVersion1IsDecoded(t *testing.T) {
	const flagsOffset = 9
	encoded, _ := hex.DecodeString("0100000000000000050100010004626f6f7402f4030000000000000007010103040201000000000000000000000000000000" +
		"0000000000000000000000000000000004c00002011d1a4e04818004ffffffffffffffff7f00000000000000000a840702001a02f403000000" +
		"000000000701640000000000000007000000090801a0060000000000000007000000030b640000000000000007010000000000000008")
	listing := sampleListing
	listing.Entries = append(slices.Clone(listing.Entries), newListedOrder(1, 700, DatingUnknown, 0))
	for _, isComplete := range []bool{false, true} {
		encoded[flagsOffset] = wire.EncodeFlags(true, isComplete)
		expected := &snapshot{
			epoch: 5, isClosed: true, isComplete: isComplete, quorum: newQuorum(4), generation: 2,
			bound: listing.Entries[0].Precedence, boundEnvelope: []byte{1},
		}
		a := expected.addAnswer(linkKey{1}, netip.MustParseAddrPort("192.0.2.1:7450"), listing)
		if a.verdicts = []verdict{{8, DatingAfter}}; isComplete {
			a.undatedPrefixes = nil
		}
		if decoded := decodeSnapshot(0, encoded, 5, Clocks{BootID: "boot"}); !reflect.DeepEqual(decoded, expected) {
			t.Errorf("decoded %+v, expected %+v", decoded, expected)
		}
	}
}

func TestVerdictEncodingKeepsTheFirstFlagOfOlderPeers(t *testing.T) {
	for dating, flags := range map[Dating]byte{datingAbsent: 0, DatingAfter: 1, DatingBefore: 0x02, DatingUnknown: 0x0a, DatingDelayed: 0x12, DatingLate: 0x1a} {
		expected, body := verdict{7, dating}, []byte{flags, 0, 0, 0, 0, 0, 0, 0, 7}
		if decoded := readVerdict(wire.NewReader(body)); decoded != expected || !slices.Equal(expected.encode(), body) {
			t.Errorf("decoded %+v and encoded %x, expected %+v and %x", decoded, expected.encode(), expected, body)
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
