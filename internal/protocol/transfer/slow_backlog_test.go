package transfer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// newRestartedFixture returns a UHF peer with three relays, which has started 10 s ago and has heard no message since.
func newRestartedFixture(t *testing.T) *fixture {
	f := newFixture(t, uhfClass, wiredClass, wiredClass, wiredClass)
	f.startedAt = f.network.Now() - 10*time.Second
	f.heardAt = f.startedAt
	return f
}

func (f *fixture) listLivePrefixes() (prefixes []uint64) {
	for _, it := range f.missing.getQueue(stageLiveHeader, false) {
		prefixes = append(prefixes, it.prefix)
	}
	return prefixes
}

func TestOldestOrderIsRequestedFirstAfterAStartAndNewestAfterAnOutage(t *testing.T) {
	for uptime, expectedPrefix := range map[time.Duration]uint64{10 * time.Second: 8, time.Minute: 1} {
		f := newRestartedFixture(t)
		f.startedAt = f.network.Now() - uptime
		for index := range 2 * minOfferAllowance {
			f.receiveOffer(index%2, uint64(index+1), time.Duration(index+2)*time.Second)
		}
		if prefix := f.waitForRequests(1)[0].Prefix; prefix != expectedPrefix {
			t.Errorf("uptime %v: the first request is for order %d, expected %d", uptime, prefix, expectedPrefix)
		}
	}
}

// A neighbor claims that all orders are new. Order 1 is from before the start, and order 4 has no date.
func TestDatesOfWitnessesOrderTheLiveEnvelopes(t *testing.T) {
	f := newRestartedFixture(t)
	f.witnesses.namedTimes = map[uint64]time.Duration{
		1: f.startedAt - 5*time.Second, 2: f.startedAt + 6*time.Second, 3: f.startedAt + time.Second,
	}
	for prefix := range uint64(4) {
		f.receiveOffer(0, prefix+1, 0)
	}
	f.schedule(f.network.Now())
	if prefixes, expected := f.listLivePrefixes(), []uint64{3, 2, 4, 1}; !slices.Equal(prefixes, expected) {
		t.Errorf("live envelopes %v, expected %v", prefixes, expected)
	}
}

func TestOffersThatAnotherWitnessHasNamedExceedTheAllowance(t *testing.T) {
	const offerCount = 2 * maxOfferAllowance
	for sourceIndex, expectedCount := range map[int]int{0: maxOfferAllowance, 2: minOfferAllowance} {
		f := newRestartedFixture(t)
		f.witnesses.standby = f.links[2]
		for prefix := range uint64(offerCount) {
			f.receiveOffer(sourceIndex, prefix+1, time.Second)
			f.witnesses.named = append(f.witnesses.named, prefix+1)
		}
		if f.schedule(f.network.Now()); len(f.missing.byPrefix) != expectedCount {
			t.Errorf("neighbor %d has added %d orders, expected %d", sourceIndex, len(f.missing.byPrefix), expectedCount)
		}
	}
}

func TestEnvelopeThatAwaitsARealSuccessorIsNotRequestedAgainUntilItsDeferralExpires(t *testing.T) {
	for _, isSuccessorNamed := range []bool{false, true} {
		f, order := newRestartedFixture(t), newOrder(0, 128)
		prefix := order.ID.Prefix()
		f.receiveOffer(0, prefix, 5*time.Second)
		request := f.waitForRequests(1)[0]
		if isSuccessorNamed {
			f.witnesses = fakeWitnesses{standby: f.links[2], named: []uint64{namedPrefix}}
		}
		// Earlier pauses are over, as after the successor of a first copy.
		f.missing.byPrefix[prefix].wasDeferred, f.requests = true, nil
		part := EnvelopePart{Offer: Offer{Prefix: prefix, Age: 5 * time.Second}, Tag: request.tag, Data: order.Verified.Encode()}
		message := part.BuildMessage()
		f.HandleDeferred(f.network.Now(), f.links[0], KindEnvelope, slices.Concat(message.Body, message.Tail), []uint64{namedPrefix})
		f.receiveOffer(1, prefix, 5*time.Second)
		isRequested := func() bool {
			return slices.ContainsFunc(f.requests, func(r sentRequest) bool { return r.Prefix == prefix })
		}
		attemptTime := f.GetAttemptTime()
		if f.advanceTime(2 * attemptTime); isRequested() == isSuccessorNamed {
			t.Errorf("successor named: %t, envelope requested again: %t, expected the opposite", isSuccessorNamed, isRequested())
		}
		if f.advanceTime(deferralAttemptCount * attemptTime); !isRequested() {
			t.Errorf("successor named: %t, no request after the deferral has expired, expected one", isSuccessorNamed)
		}
	}
}

func TestBusyDownlinkLimitsTheWindowOfLiveEnvelopes(t *testing.T) {
	f := newRestartedFixture(t)
	f.ranking.roundTrip = 4 * time.Second
	getCreditBytes := func() int {
		f.config.Endpoint.SetTime(f.network.Now())
		return (&pass{Transfer: f.Transfer, now: f.network.Now(), isUrgent: true}).getCreditBytes()
	}
	limit := f.getAccess().Downlink.ComputeBytesIn(busyWindow)
	if byteCount := getCreditBytes(); byteCount < 2*limit {
		t.Errorf("idle downlink: a window of %d bytes, expected at least %d", byteCount, 2*limit)
	}
	for range 6 {
		f.hosts[1].Send(f.hosts[0].Address, make([]byte, 500))
	}
	f.network.Run(2 * time.Second)
	if byteCount := getCreditBytes(); byteCount != limit {
		t.Errorf("busy downlink: a window of %d bytes, expected %d", byteCount, limit)
	}
}

func TestSlowLeafGetsTheRecentOrdersOfABurstFromItsPusherOnlyWhileAWitnessIsAlive(t *testing.T) {
	const orderCount = 20
	for _, test := range []struct {
		class         record.LinkClass
		hasWitness    bool
		expectedCount int
	}{{uhfClass, true, initialOfferCount}, {uhfClass, false, orderCount}, {wiredClass, true, orderCount}} {
		f := newFixture(t, wiredClass, test.class)
		f.witnesses.isAnyAlive = test.hasWitness
		f.config.Endpoint.SetPublic(f.network.Now(), true)
		f.RemoveNeighbor(f.network.Now(), f.links[0])
		var prefixes []uint64
		for index := range orderCount {
			order := newOrder(index, 128)
			write := orderset.Write{Order: order.Verified, Payload: order.Payload, Origin: orderset.OriginPublish}
			if err := f.config.OrderSet.Accept(f.network.Now(), write); err != nil {
				t.Fatal(err)
			}
			prefixes = append(prefixes, order.ID.Prefix())
			f.links[0].Cancel(KindOffer, order.ID.Prefix())
		}
		countOffers := func() int {
			isOmitted := func(prefix uint64) bool { return !f.links[0].IsPending(KindOffer, prefix) }
			return len(slices.DeleteFunc(slices.Clone(prefixes), isOmitted))
		}
		if f.AddNeighbor(f.network.Now(), f.links[0]); countOffers() != test.expectedCount {
			t.Errorf("%+v: %d offers on a new link", test, countOffers())
		}
		f.receiveMessage(0, link.Message{Kind: KindSubscription, Body: Subscription{Version: 1, CopyCount: 1}.Encode()})
		if countOffers() != orderCount {
			t.Errorf("%v kbit/s: %d offers after a subscription, expected %d", test.class.DownlinkKbit, countOffers(), orderCount)
		}
	}
}
