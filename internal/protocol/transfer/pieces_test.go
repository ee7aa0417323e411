package transfer

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// Regression: after an outage, bodies that were already late took the window, and made newer ones late too.
func TestDueBodyGoesBeforeALateOne(t *testing.T) {
	f, late, due := newFixture(t, uhfClass, wiredClass, wiredClass), newOrder(0, 4096), newOrder(1, 4096)
	f.receivePush(0, late, 0)
	f.network.Run(2 * liveDeadline)
	f.receivePush(0, due, 10*time.Second)
	if prefix := f.waitForRequests(1)[0].Prefix; prefix != due.ID.Prefix() {
		t.Errorf("the first request is for order %x, expected %x", prefix, due.ID.Prefix())
	}
}

// Regression: a source whose envelope had waited for a successor was not asked for the body for four attempts.
func TestSenderOfADeferredEnvelopeIsAskedForTheBody(t *testing.T) {
	f := newFixture(t, uhfClass, wiredClass)
	order := newOrder(0, 4096)
	message := EnvelopePart{Offer: Offer{Prefix: order.ID.Prefix()}, Data: order.Verified.Encode()}.BuildMessage()
	f.HandleDeferred(f.network.Now(), f.links[0], message.Kind, slices.Concat(message.Body, message.Tail), nil)
	f.receiveMessage(0, message)
	f.advanceTime(10 * time.Millisecond)
	if !slices.ContainsFunc(f.requests, func(r sentRequest) bool { return r.Form.IsBody() }) {
		t.Errorf("requests %v after the release of the envelope, expected one for the body", f.requests)
	}
}

func TestLastAttemptOfABodySurvivesAnyOneSource(t *testing.T) {
	f := newFixture(t, meteredClass, wiredClass, wiredClass, wiredClass, wiredClass)
	order := newOrder(0, 4096)
	f.receivePush(0, order, 0)
	for index := range f.links {
		f.receiveOffer(index, order.ID.Prefix(), 0)
	}
	it := f.missing.byPrefix[order.ID.Prefix()]
	it.deadline = f.network.Now() + 2*f.GetAttemptTime()
	f.advanceTime(f.GetTimeout() / 2)
	missingCount := it.body.getMissingCount()
	for _, r := range it.requests {
		if r.count > missingCount/2 {
			t.Errorf("a request for %d of %d missing pieces, expected at most half", r.count, missingCount)
		}
	}
	if count := it.computeDemand().expectedCount - it.computeLargestExpectedCount(); count < float64(missingCount) {
		t.Errorf("%.1f pieces expected without the largest source, expected at least %d", count, missingCount)
	}
}

// Regression: a body of 1 KiB whose header came late waited for four minutes behind live bodies of 64 KiB.
func TestSmallLateBodyOvertakesALargeLiveOne(t *testing.T) {
	f := newFixture(t, uhfClass, wiredClass, wiredClass)
	late := newOrder(1, 1025)
	f.receivePush(0, newOrder(0, record.MaxPayloadSize), 0)
	f.receivePush(1, late, maxLiveBodyAge+time.Second)
	if request := f.waitForRequests(1)[0]; request.Prefix != late.ID.Prefix() {
		t.Errorf("the first request is for %016x, expected the small body %016x", request.Prefix, late.ID.Prefix())
	}
}

// Regression: bodies of one size in one backlog had the same rank, so their IDs decided, and the oldest could go last.
func TestBodiesOfOneSizeAreFetchedOldestFirst(t *testing.T) {
	f := newFixture(t, fadedClass, wiredClass)
	for index := range 4 {
		f.receivePush(0, newOrder(index, record.MaxPayloadSize), 0)
		isOldestFirst := slices.IsSortedFunc(f.missing.queues[stageLiveBody], func(x, y *item) int {
			return cmp.Compare(x.publishedAt, y.publishedAt)
		})
		if !isOldestFirst {
			t.Fatalf("the queue of %d bodies is not sorted by publishedAt", index+1)
		}
		f.network.Run(15 * time.Second)
	}
}

func TestBacklogOfBodiesLimitsThePushesToASlowDownlink(t *testing.T) {
	for payloadSize, expectedCount := range map[int]int{4096: minPushLinkCount, record.MaxPayloadSize: maxBacklogPushCount} {
		f := newFixture(t, fadedClass, wiredClass, wiredClass, wiredClass, wiredClass)
		f.receivePush(0, newOrder(0, payloadSize), 0)
		f.advanceTime(2 * minReviewDelay)
		copyCount := 0
		for _, n := range f.neighbors {
			copyCount += n.subscribedCopies
		}
		if copyCount != expectedCount {
			t.Errorf("%d subscribed copies while a body of %d bytes is missing, expected %d", copyCount, payloadSize, expectedCount)
		}
	}
}
