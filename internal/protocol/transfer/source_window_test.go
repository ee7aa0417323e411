package transfer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

func countRequestedPieces(requests []sentRequest) (count int) {
	for _, sent := range requests {
		count += sent.Count
	}
	return count
}

// Regression: a peer asked the busy publisher for the whole body, and then had no room to ask others for 1 s.
func TestFirstSourceOfALiveBodyGetsOnlyItsWindow(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		class         record.LinkClass
		neighborCount int
		isLimited     bool
	}{
		"many neighbors": {wiredClass, 8, true},
		"one neighbor":   {wiredClass, 1, false},
		"hub":            {hubClass, 8, false},
	} {
		f := newFixture(t, test.class, slices.Repeat([]record.LinkClass{hubClass}, test.neighborCount)...)
		f.receivePush(0, newOrder(1, record.MaxPayloadSize), 0)
		f.advanceTime(10 * time.Millisecond)
		if count := countRequestedPieces(f.requests); count == 0 || (count <= initialSourceWindow) != test.isLimited {
			t.Errorf("%s: %d pieces were requested, expected a limit of %d: %t", name, count, initialSourceWindow, test.isLimited)
		}
	}
}

func TestBusySourceIsAskedForFewPiecesAtGrowingIntervals(t *testing.T) {
	t.Parallel()
	f, order := newFixture(t, wiredClass, hubClass), newOrder(1, record.MaxPayloadSize)
	pieces, err := order.Verified.Header().Body.EncodePieces(order.Payload)
	if err != nil {
		t.Fatal(err)
	}
	f.receivePush(0, order, 0)
	f.advanceTime(10 * time.Millisecond)
	first, firstCount := f.requests[0], len(f.requests)
	for index := range 8 { // The source has room for one piece in each interval.
		f.advanceTime(500 * time.Millisecond)
		f.receiveMessage(0, Piece{Prefix: first.Prefix, Tag: first.tag, Index: index, Data: pieces[index]}.BuildMessage())
	}
	if later := f.requests[firstCount:]; len(later) == 0 || len(later) > 8 {
		t.Errorf("%d further requests for %d pieces in 4 s, expected 1 to 8", len(later), countRequestedPieces(later))
	}
}

// Regression: the publisher spent 0.2 s of its uplink on hubs that had the body.
func TestSourceIsStoppedUntilTheLifetimeOfItsRequestEnds(t *testing.T) {
	t.Parallel()
	f, order := newFixture(t, hubClass, hubClass), newOrder(1, record.MaxPayloadSize)
	f.receivePush(0, order, 0)
	f.waitForRequests(1)
	it := f.missing.byPrefix[order.ID.Prefix()]
	for len(it.requests) > 0 {
		f.closeRequest(f.network.Now(), it.requests[0])
	}
	if f.stopSources(f.network.Now(), it); f.lastSent.Kind != KindOffer {
		t.Errorf("the last message has kind %#x, expected an offer", f.lastSent.Kind)
	}
}
