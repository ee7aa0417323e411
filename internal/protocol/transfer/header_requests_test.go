package transfer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

func TestHedgesShareTheDownlinkAmongMissingEnvelopes(t *testing.T) {
	for _, test := range []struct{ missingCount, minSourceCount, maxSourceCount int }{{1, 4, 6}, {12, 1, 1}} {
		f := newFixture(t, uhfClass, slices.Repeat([]record.LinkClass{wiredClass}, 6)...)
		for index := range test.missingCount {
			for offset := range f.links {
				f.receiveOffer((index+offset)%len(f.links), uint64(index+1), headerDeadline)
			}
		}
		f.advanceTime(10 * time.Millisecond)
		sourceCount := 0
		for _, it := range f.missing.listItems() {
			sourceCount = max(sourceCount, len(it.requests))
		}
		if sourceCount < test.minSourceCount || sourceCount > test.maxSourceCount {
			t.Errorf("%d missing: up to %d sources for one, expected %d to %d",
				test.missingCount, sourceCount, test.minSourceCount, test.maxSourceCount)
		}
	}
}

// Regression: when no pusher delivered, duplicate envelopes took up to 80% of a slow downlink throughout a burst.
func TestHedgesOfABurstHaveABudget(t *testing.T) {
	f := newFixture(t, uhfClass, slices.Repeat([]record.LinkClass{wiredClass}, 6)...)
	var requestCounts []int
	totalCount := 0
	for index := range 10 {
		order := newOrder(index, 128)
		for sourceIndex := range f.links {
			f.receiveOffer(sourceIndex, order.ID.Prefix(), headerDeadline)
		}
		f.advanceTime(10 * time.Millisecond)
		requestCounts = append(requestCounts, len(f.missing.byPrefix[order.ID.Prefix()].requests))
		totalCount += requestCounts[index]
		f.receivePush(0, order, headerDeadline)
		f.advanceTime(2 * burstOrderInterval)
	}
	if requestCounts[0] < 5 || slices.Min(requestCounts) < minHedgedCount || totalCount > 30 {
		t.Errorf("requests for each order: %v, expected at least 5 for the first and 2 for each, and at most 30", requestCounts)
	}
}

func TestBodyRequestsLeaveCreditForEnvelopes(t *testing.T) {
	f := newFixture(t, meteredClass, wiredClass, wiredClass, wiredClass)
	order := newOrder(0, record.MaxPayloadSize)
	f.receivePush(0, order, 5*time.Second)
	f.advanceTime(200 * time.Millisecond)
	for index := range f.links {
		f.receiveOffer(index, 7, headerDeadline)
	}
	f.advanceTime(time.Millisecond)
	if count := len(f.missing.byPrefix[7].requests); count < 2 {
		t.Errorf("%d requests for an envelope at its deadline, expected at least 2", count)
	}
}

func TestBacklogOnAnIdleDownlinkDoesNotSuspendPushes(t *testing.T) {
	f := newFixture(t, uhfClass, slices.Repeat([]record.LinkClass{wiredClass}, 6)...)
	for index := range 24 {
		f.receiveOffer(index%len(f.links), uint64(index+1), 0)
	}
	f.advanceTime(time.Second)
	if !slices.ContainsFunc(f.neighbors, func(n *neighbor) bool { return n.subscribedCopies > 0 }) {
		t.Error("no subscription after 24 unproven offers, expected one")
	}
}

func TestLaterOfferCannotPostponeADeadline(t *testing.T) {
	f := newFixture(t, uhfClass, wiredClass, wiredClass, wiredClass)
	f.receiveOffer(0, 7, 0)
	f.receiveOffer(1, 7, 0)
	expected := f.missing.byPrefix[7].addedAt + headerDeadline
	f.advanceTime(12 * time.Second)
	f.receiveOffer(2, 7, 0)
	if deadline := f.missing.byPrefix[7].getHeaderDeadline(); deadline > expected {
		t.Errorf("deadline %v, expected at most %v", deadline, expected)
	}
}

func TestSilentSourceWastesOnlyADownlinkWithABacklog(t *testing.T) {
	for _, test := range []struct{ hasBacklog, hasOtherResponse, expected bool }{
		{true, true, true}, {true, false, false}, {false, true, false},
	} {
		f := newFixture(t, uhfClass, wiredClass)
		now, n := f.network.Now(), f.neighbors[0]
		r := &request{item: &item{}, source: n, isLive: true, sentAt: n.link.LastHeard() - 1}
		if n.silentRoundCount = wastingRoundCount - 1; test.hasBacklog {
			f.window.backlogUntil = now + time.Second
		}
		if test.hasOtherResponse {
			f.window.drainedUntil = now
		}
		if f.recordSilence(now, r); n.link.HasWasteDebt() != test.expected {
			t.Errorf("%+v: the link has waste debt: %t", test, !test.expected)
		}
	}
}

// An envelope that failed once had the whole deadline left, and so got one source after the other on an idle link.
func TestFailedEnvelopeIsRequestedFromSeveralSources(t *testing.T) {
	for _, test := range []struct {
		class       record.LinkClass
		sourceCount int
	}{{meteredClass, 5}, {uhfClass, 2}} {
		f := newFixture(t, test.class, slices.Repeat([]record.LinkClass{wiredClass}, 8)...)
		for index := range f.links {
			f.receiveOffer(index, 7, 0)
		}
		it := f.missing.byPrefix[7]
		for step := 0; step < 1000 && it.failureCount == 0; step++ {
			f.advanceTime(10 * time.Millisecond)
		}
		if count := it.countDueRequests(); count < test.sourceCount {
			t.Errorf("%v kbit/s: %d requests after a failure, expected at least %d", test.class.DownlinkKbit, count, test.sourceCount)
		}
	}
}
