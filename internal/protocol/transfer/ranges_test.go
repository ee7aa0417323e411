package transfer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

var hubClass = record.LinkClass{UplinkKbit: 20_000, DownlinkKbit: 20_000, MTU: 1280}

func (f *fixture) receivePartialPush(sourceIndex int, order credentials.Order) {
	part := EnvelopePart{Offer: Offer{Prefix: order.ID.Prefix(), IsPartial: true}, Data: order.Verified.Encode()}
	f.receiveMessage(sourceIndex, part.BuildMessage())
}

func TestFirstRequestToASourceThatIsStillReceiving(t *testing.T) {
	t.Parallel()
	const localSerial, remoteSerial = 1, 2
	for name, test := range map[string]struct {
		local, remote  record.LinkClass
		expectedSerial uint32
		expectedChoice int
		expectedForm   Form
	}{
		"between relays":        {wiredClass, wiredClass, remoteSerial, relayIndexChoice, FormProvenShards},
		"relay to hub":          {wiredClass, hubClass, localSerial, 1, FormProvenShards},
		"leaf to relay":         {meteredClass, wiredClass, remoteSerial, leafIndexChoice, FormShards},
		"outpaced relay to hub": {radioClass, hubClass, remoteSerial, leafIndexChoice, FormShards},
	} {
		f, order := newFixture(t, test.local, test.remote), newOrder(1, record.MaxPayloadSize)
		f.config.Serial = localSerial
		f.receivePartialPush(0, order)
		sent := f.waitForRequests(1)[0]
		var expected IndexSet
		for offset := range test.expectedChoice * sent.Count {
			expected.Add((f.missing.byPrefix[sent.Prefix].computeRangeStart(test.expectedSerial) + offset) % maxShardCount)
		}
		if sent.Count == 0 || sent.Indexes != expected || sent.Form != test.expectedForm {
			t.Errorf("%s: %d of %x in form %d, expected %x in form %d",
				name, sent.Count, sent.Indexes, sent.Form, expected, test.expectedForm)
		}
	}
}

func TestCompletionStopsASourceThatOutlastsItsRequest(t *testing.T) {
	t.Parallel()
	f, order := newFixture(t, wiredClass, hubClass), newOrder(1, record.MaxPayloadSize)
	f.receivePartialPush(0, order)
	f.waitForRequests(1)
	f.receiveOffer(0, order.ID.Prefix(), 0)
	it := f.missing.byPrefix[order.ID.Prefix()]
	for len(it.requests) > 0 {
		f.closeRequest(f.network.Now(), it.requests[0])
	}
	queuedBytes := f.links[0].QueuedBytes(link.PriorityControl)
	if f.stopSources(f.network.Now(), it); f.links[0].QueuedBytes(link.PriorityControl) == queuedBytes {
		t.Error("no message was queued for a source that still holds a request")
	}
}

// An overloaded source answers requests after their timeout, so repeating their indexes at once causes duplicates.
func TestExpiredIndexesOfALiveBodyAreRequestedInRotation(t *testing.T) {
	t.Parallel()
	f, order := newFixture(t, meteredClass, hubClass), newOrder(1, record.MaxPayloadSize)
	f.receivePush(0, order, 0)
	f.waitForRequests(1)
	it := f.missing.byPrefix[order.ID.Prefix()]
	source := it.requests[0].source
	f.removeRequests(it)
	var previous IndexSet
	for round := range 3 * it.body.totalCount / maxLivePieceCount {
		r := &request{item: it, source: source, count: maxLivePieceCount}
		f.assignIndexes(r)
		if r.indexes == previous {
			t.Fatalf("round %d repeats all indexes of the round before", round)
		}
		previous = r.indexes
	}
}

func TestFirstWholeOfferEndsTheBackoffOfASource(t *testing.T) {
	t.Parallel()
	f, order := newFixture(t, wiredClass, hubClass), newOrder(1, record.MaxPayloadSize)
	f.receivePush(0, order, 0)
	now, h := f.network.Now(), f.missing.byPrefix[order.ID.Prefix()].findHolder(f.neighbors[0])
	for index, expected := range []time.Duration{now, now + maxRetryDelay} {
		h.failureCount, h.retryAt = 10, now+maxRetryDelay
		if f.receiveOffer(0, order.ID.Prefix(), 0); h.retryAt != expected {
			t.Errorf("after offer %d: retry time %v, expected %v", index, h.retryAt, expected)
		}
	}
}

func TestRelayBehindNATRequestsProofsOnlyForANeighborThatMayNeedThem(t *testing.T) {
	t.Parallel()
	for isNeighborPublic, expected := range map[bool]Form{true: FormShards, false: FormProvenShards} {
		f := newFixture(t, wiredClass, hubClass)
		f.hosts[1].Node.(*silentNode).endpoint.SetPublic(f.network.Now(), isNeighborPublic)
		f.advanceTime(time.Second)
		f.receivePush(0, newOrder(1, record.MaxPayloadSize), 0)
		if form := f.waitForRequests(1)[0].Form; form != expected {
			t.Errorf("public neighbor: %t; form %d, expected %d", isNeighborPublic, form, expected)
		}
	}
}
