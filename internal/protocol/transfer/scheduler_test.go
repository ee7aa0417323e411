package transfer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestOrderOfFirstRequests(t *testing.T) {
	// A body is pushed and a small order offered, unless its age is 0. Then it is listed.
	type missingOrder struct {
		payloadSize int
		age         time.Duration
	}
	const second = time.Second
	for name, test := range map[string]struct {
		orders   []missingOrder // in the order of their issue times
		expected []int
	}{
		"live envelopes oldest first":  {[]missingOrder{{100, 2 * second}, {100, 9 * second}, {100, 5 * second}}, []int{1, 2, 0}},
		"old envelopes newest first":   {[]missingOrder{{100, 0}, {9000, 0}, {100, 0}}, []int{2, 1, 0}},
		"envelope before body":         {[]missingOrder{{2000, 9 * second}, {100, second}}, []int{1, 0}},
		"short body first":             {[]missingOrder{{60000, 2 * second}, {2000, second}}, []int{1, 0}},
		"long body is not starved":     {[]missingOrder{{60000, 9 * second}, {2000, second}}, []int{0}},
		"live body before old body":    {[]missingOrder{{4000, second}, {2000, MaxAge}}, []int{0}},
		"old envelope before old body": {[]missingOrder{{100, 0}, {2000, MaxAge}}, []int{0, 1}},
		"newest first after an outage": {[]missingOrder{
			{100, 8 * second}, {100, 7 * second}, {100, 6 * second}, {100, 5 * second},
			{100, 4 * second}, {100, 3 * second}, {100, 2 * second},
		}, []int{6, 5, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			f, indexes := newFixture(t, meteredClass, wiredClass), map[uint64]int{}
			for index, missing := range test.orders {
				order := newOrder(index, missing.payloadSize)
				indexes[order.ID.Prefix()] = index
				switch header := order.Verified.Header(); {
				case missing.age == 0:
					listing := Listing{ID: order.ID, IssuedAt: header.IssuedAt, PayloadSize: header.PayloadSize}
					f.AddListing(f.network.Now(), f.links[0], listing, false)
				case header.Body != nil:
					f.receivePush(0, order, missing.age)
				default:
					f.receiveOffer(0, order.ID.Prefix(), missing.age)
				}
			}
			f.window.pushedAt = 0 // No further push is awaited.
			for position, request := range f.waitForRequests(len(test.expected)) {
				if indexes[request.Prefix] != test.expected[position] {
					t.Errorf("request %d is for order %d, expected %d", position, indexes[request.Prefix], test.expected[position])
				}
			}
		})
	}
}

func TestChoiceOfSource(t *testing.T) {
	for name, test := range map[string]struct {
		classes  []record.LinkClass
		scores   []float64
		offerers []int
		expected []int
	}{
		"relay before leaf":               {[]record.LinkClass{meteredClass, wiredClass}, []float64{1, 0.5}, []int{0, 1}, []int{1, 0}},
		"higher score first":              {[]record.LinkClass{wiredClass, wiredClass}, []float64{0.5, 0.9}, []int{0, 1}, []int{1, 0}},
		"claimant before presumed holder": {[]record.LinkClass{wiredClass, wiredClass}, []float64{0.5, 1}, []int{0}, []int{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, wiredClass, test.classes...)
			for index, score := range test.scores {
				f.byLink.Get(f.links[index]).score = score
			}
			for _, index := range test.offerers {
				f.receiveOffer(index, 7, time.Second)
			}
			for position, request := range f.waitForRequests(len(test.expected)) {
				if request.sourceIndex != test.expected[position] {
					t.Errorf("request %d went to neighbor %d, expected %d", position, request.sourceIndex, test.expected[position])
				}
			}
		})
	}
}

func TestFormAndWindowFollowTheLink(t *testing.T) {
	for name, test := range map[string]struct {
		class              record.LinkClass
		form               Form
		minCount, maxCount int // of the pieces in the first pass
	}{
		"relay":   {wiredClass, FormProvenShards, 64, 128},
		"leaf":    {meteredClass, FormShards, 3, 8},
		"low MTU": {uhfClass, FormCompactShards, 2, 4},
	} {
		t.Run(name, func(t *testing.T) {
			f, order := newFixture(t, test.class, wiredClass, wiredClass, wiredClass), newOrder(0, record.MaxPayloadSize)
			for index := range f.links {
				f.receivePush(index, order, 0)
			}
			form, pieceCount := f.waitForRequests(1)[0].Form, 0
			for _, request := range f.requests {
				pieceCount += request.Count
			}
			if form != test.form || pieceCount < test.minCount || pieceCount > test.maxCount {
				t.Errorf("%d pieces of form %d, expected %d to %d of form %d", pieceCount, form, test.minCount, test.maxCount, test.form)
			}
		})
	}
}

// serveShards answers every request for unproven pieces of order until it is held, and returns their number.
func (f *fixture) serveShards(order credentials.Order, isCorrupt func(sourceIndex int) bool) (pieceCount int) {
	f.t.Helper()
	commitment := order.Verified.Header().Body
	for f.requests = nil; !f.isHeld(order.ID.Prefix()); f.requests = f.requests[1:] {
		request := f.waitForRequests(1)[0]
		shards, err := f.encodeShards(commitment, order.Payload, request.Form)
		if err != nil {
			f.t.Fatal(err)
		}
		for sequence, index := range slices.Collect(request.Indexes.all()) {
			data := slices.Clone(shards[index][:computePieceLength(commitment, request.Form)])
			if request.Form != FormProvenShards && isCorrupt(request.sourceIndex) {
				data[0]++
			}
			f.receiveMessage(request.sourceIndex, Piece{request.Prefix, request.tag, sequence, index, data}.BuildMessage())
			pieceCount++
		}
	}
	return pieceCount
}

func TestSenderOfFalseShardsIsIdentified(t *testing.T) {
	for name, test := range map[string]struct {
		class     record.LinkClass
		trueCount int // of the bodies that it serves correctly first
	}{
		"signed code":                       {meteredClass, 0},
		"compact code":                      {uhfClass, 0},
		"after it has earned a good record": {meteredClass, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.class, wiredClass, wiredClass)
			for index := range test.trueCount + 1 {
				order := newOrder(index, 8000)
				f.byLink.Get(f.links[0]).score = 1
				f.receivePush(0, order, 0)
				f.receiveOffer(1, order.ID.Prefix(), 0)
				f.serveShards(order, func(sourceIndex int) bool { return sourceIndex == 0 && index == test.trueCount })
			}
			if !slices.Equal(f.accused, f.links[:1]) {
				t.Errorf("%d links were reported, expected only the first", len(f.accused))
			}
		})
	}
}

func TestInventedOffersCostOtherNeighborsFewRequests(t *testing.T) {
	f := newFixture(t, uhfClass, wiredClass, wiredClass)
	for prefix := range uint64(3000) {
		f.links[0].Probe()
		f.receiveOffer(0, prefix+1, 28*time.Second)
		f.advanceTime(100 * time.Millisecond)
		if count := len(f.missing.byPrefix); count > minOfferAllowance {
			t.Fatalf("%d orders are missing, expected at most %d", count, minOfferAllowance)
		}
	}
	others := slices.DeleteFunc(f.requests, func(request sentRequest) bool { return request.sourceIndex == 0 })
	if len(others) > 10 || f.IsBehind(f.network.Now()) {
		t.Errorf("the other neighbor got %d requests, expected at most 10 from a peer that is not behind", len(others))
	}
}

func TestFalseAgeYieldsToALowerOne(t *testing.T) {
	f, order := newFixture(t, meteredClass, wiredClass, wiredClass), newOrder(0, 4000)
	f.receiveOffer(0, order.ID.Prefix(), 28*time.Second)
	f.receivePush(1, order, time.Second)
	if age := f.buildOffer(f.network.Now(), order.ID.Prefix()).Age; age > 2*time.Second || !f.waitForRequests(1)[0].IsLive {
		t.Errorf("the order is passed on with age %v, expected 1 s and a live request", age)
	}
}

func TestInventedSuccessorDoesNotDelayOtherSources(t *testing.T) {
	f := newFixture(t, meteredClass, wiredClass, wiredClass)
	part := EnvelopePart{Offer: Offer{Prefix: 7, Age: time.Second}}.BuildMessage()
	f.HandleDeferred(f.network.Now(), f.links[0], part.Kind, part.Body, []uint64{8})
	f.receiveOffer(1, 7, time.Second)
	f.advanceTime(10 * time.Millisecond)
	if !slices.ContainsFunc(f.requests, func(request sentRequest) bool { return request.Prefix == 7 && request.sourceIndex == 1 }) {
		t.Errorf("requests %+v, expected one for order 7 to neighbor 1", f.requests)
	}
}

func TestMeteredPeerGetsMorePushesIfOnlyOneAttemptFitsTheDeadline(t *testing.T) {
	linkCount, copyCount := planPushes(link.ConvertClass(meteredClass), 20*time.Second, 0.2)
	if linkCount != minPushLinkCount || copyCount <= minPushLinkCount {
		t.Errorf("%d copies on %d links, expected more than %[3]d on %[3]d", copyCount, linkCount, minPushLinkCount)
	}
}

func TestPushPlan(t *testing.T) {
	for name, test := range map[string]struct {
		class                record.LinkClass
		lossRate             float64
		linkCount, copyCount int
	}{
		"one push fits":    {uhfClass, 0.2, 1, 1},
		"bytes cost money": {meteredClass, 0.4, 2, 2},
		"lossless":         {wiredClass, 0, 4, 4},
		"lossy":            {wiredClass, 0.2, 4, 8},
	} {
		linkCount, copyCount := planPushes(link.ConvertClass(test.class), time.Second, test.lossRate)
		if linkCount != test.linkCount || copyCount != test.copyCount {
			t.Errorf("%s: %d copies on %d links, expected %d on %d", name, copyCount, linkCount, test.copyCount, test.linkCount)
		}
	}
}
