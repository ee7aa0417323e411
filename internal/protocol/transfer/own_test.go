package transfer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/record"
)

// newBackloggedFixture returns a UHF peer to which each of 4 relays has offered 4 other orders, with the prefixes 1 to 16.
func newBackloggedFixture(t *testing.T) *fixture {
	f := newFixture(t, uhfClass, slices.Repeat([]record.LinkClass{wiredClass}, 5)...)
	for index := range 4 * minOfferAllowance {
		f.receiveMarkedOffer(index%4, uint64(index+1), MarkOther)
	}
	return f
}

func (f *fixture) receiveMarkedOffer(sourceIndex int, prefix uint64, mark Mark) {
	f.receiveMessage(sourceIndex, link.Message{Kind: KindOffer, Body: Offer{Prefix: prefix, Mark: mark}.Encode()})
}

// The first order of a burst can be due before the backlog begins.
func TestOnlyTheFirstOtherOfferRanksAsOwn(t *testing.T) {
	f := newBackloggedFixture(t)
	if own := f.missing.getQueue(stageLiveHeader, false); len(own) != 1 || own[0].prefix != 1 {
		t.Errorf("%d envelopes rank as own, expected only the first", len(own))
	}
}

func TestOwnMarksPromoteOtherOffersOnlyWithinTheAllowance(t *testing.T) {
	f := newBackloggedFixture(t)
	for prefix := range uint64(4 * minOfferAllowance) {
		f.receiveMarkedOffer(4, prefix+1, MarkOwn)
	}
	f.receiveMarkedOffer(0, 100, MarkOwn)
	f.advanceTime(time.Millisecond)
	if count := f.neighbors[4].unverifiedCount; count != minOfferAllowance {
		t.Errorf("one neighbor has promoted %d envelopes, expected %d", count, minOfferAllowance)
	}
	if count := len(f.missing.getQueue(stageLiveHeader, false)); count != minOfferAllowance+1 {
		t.Errorf("%d envelopes rank as own, expected the promoted ones and one more", count)
	}
}

// Own orders are fetched first, so during a backlog they dominate the history.
func TestOrderWithoutAMarkRanksAsOtherOnlyIfOrdersHaveHadOtherTargets(t *testing.T) {
	for history, expected := range map[otherHistory]bool{0: false, 1: true} {
		f := newBackloggedFixture(t)
		f.otherHistory = history
		if f.AddOffer(f.network.Now(), f.links[4], Offer{Prefix: 100}); f.missing.byPrefix[100].isOther != expected {
			t.Errorf("history %b: the order ranks as other: %t, expected %t", history, !expected, expected)
		}
	}
}
