package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// requireDeliveries is requireDelivery with one timeout for all of orders.
func (f *testFleet) requireDeliveries(orders []credentials.Order, timeout time.Duration, p *testPeer) {
	f.t.Helper()
	end := f.Now() + timeout
	for _, order := range orders {
		f.requireDelivery(order, end-f.Now(), p)
	}
}

func newSubscriptionMessage(version uint64, copyCount int) link.Message {
	return link.Message{Kind: transfer.KindSubscription, Body: transfer.Subscription{Version: version, CopyCount: copyCount}.Encode()}
}

// Each repair of a lost order names a successor, whose header must arrive first, and may itself be superseded by then.
func TestBurstOfOneSubjectMeetsDeadlinesOnASlowLink(t *testing.T) {
	t.Parallel()
	const orderCount, interval = 50, 1200 * time.Millisecond
	const deadlineCount = int(liveDeadline / interval)
	runOnSlowClasses(t, []uint64{0, 1, 2, 3, 4}, func(t *testing.T, seed uint64, class record.LinkClass) {
		f := newSlowFleet(t, seed, class)
		var orders []credentials.Order
		for index := range orderCount + deadlineCount {
			if index >= deadlineCount {
				f.requireDelivery(orders[index-deadlineCount], 0, f.target)
			}
			if index < orderCount {
				payload := make([]byte, []int{128, 128, 512}[index%3])
				orders = append(orders, f.keys.NewOrder("gate/1", credentials.Epoch+f.Now().Milliseconds(), payload))
				f.publishAt(orders[index], f.relays...)
			}
			f.Run(interval)
		}
	})
}

// isolatePusher ends all loss, and keeps the other relays from fetching the pusher's orders through the target.
func (f *slowFleet) isolatePusher() {
	f.LossRate = 0
	for _, relay := range f.relays {
		if relay != f.pusher {
			ignoreOrders(relay)
		}
	}
}

func TestReplacedPusherStillServesOrdersThatNobodyElseHolds(t *testing.T) {
	t.Parallel()
	f := newSlowFleet(t, 1, uhfClass)
	f.isolatePusher()
	orders := f.publishOrders(12, 128, f.pusher)
	f.target.sendTo(f.pusher, newSubscriptionMessage(1000, 0))
	f.requireDeliveries(orders, liveDeadline, f.target)
}

// deliverBurstAfterLostPush returns the index of the older order among the deliveries, and the time that the others take after it.
func deliverBurstAfterLostPush(t *testing.T, seed uint64) (index int, elapsed time.Duration) {
	f := newSlowFleet(t, seed, uhfClass)
	f.isolatePusher()
	source := f.pusher
	source.filterOutgoing = dropData
	older := f.publishOrders(1, 128, source)[0]
	f.Run(time.Second)
	source.filterOutgoing = nil
	newer := f.publishOrders(36, 128, source)
	f.requireDelivery(older, liveDeadline, f.target)
	deliveredAt := f.Now()
	f.requireDeliveries(newer, 40*time.Second, f.target) // The slowest of 1,400 runs took 39 s.
	return slices.Index(f.target.deliveries, older.ID), f.Now() - deliveredAt
}

func TestRequestedOrderOvertakesNewerPushes(t *testing.T) {
	t.Parallel()
	if index, _ := deliverBurstAfterLostPush(t, 1); index >= 4 {
		t.Errorf("the requested order was delivery %d of 37, expected one of the first 4", index+1)
	}
}

func TestOvertakenPushesFollowWithinTheLiveDeadlineOnMostSeeds(t *testing.T) {
	t.Parallel()
	times := make([]time.Duration, 9)
	for index := range times {
		_, times[index] = deliverBurstAfterLostPush(t, uint64(1+index))
	}
	if slices.Sort(times); times[len(times)/2] > liveDeadline {
		t.Errorf("the 36 newer orders took %v, expected a median of at most %v", times, liveDeadline)
	}
}

// No later sequence number reveals the loss of the last pieces of a request.
func TestLostLastPiecesCostASlowPeerFewRoundTrips(t *testing.T) {
	t.Parallel()
	const delay = 750 * time.Millisecond
	measureLatency := func(lossDuration time.Duration) time.Duration {
		f := newTestFleet(t, 1)
		f.LossRate = 0
		source := f.addPeer(wiredClass)
		target := f.addPeer(narrowbandClass, source)
		target.host.Delay = delay
		f.settle()
		firstPieceAt := wire.Never
		target.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
			if kind != transfer.KindPiece {
				return kind.Protocol() != wire.KindReconcile
			}
			firstPieceAt = min(firstPieceAt, f.Now())
			return f.Now() == firstPieceAt || f.Now() >= firstPieceAt+lossDuration
		}
		start := f.Now()
		f.requireDeliveries(f.publishOrders(1, 2048, source), liveDeadline, target)
		return f.Now() - start
	}
	if extra := measureLatency(2*delay) - measureLatency(0); extra <= 0 || extra > 6*delay {
		t.Errorf("the loss took %v to repair, expected more than 0 and at most three round trips of %v", extra, 2*delay)
	}
}

func TestLatePieceCausesNoBan(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	source := f.addPeer(cellularClass)
	target := f.addPeer(meteredClass, source)
	f.settle()
	var withheld []link.Message
	source.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if message.Kind == transfer.KindPiece && len(withheld) < 8 {
			withheld = append(withheld, link.Message{Kind: message.Kind, Body: message.Body, Tail: message.Tail})
		}
		return message.Kind != transfer.KindPiece
	}
	order := f.publishOrders(1, record.MaxPayloadSize, source)[0]
	f.Run(30 * time.Minute)
	source.filterOutgoing = nil
	for _, message := range append([]link.Message{newPush(order)}, withheld...) {
		source.sendTo(target, message)
	}
	if f.requireDelivery(order, liveDeadline, target); len(withheld) == 0 || len(target.banned) > 0 {
		t.Errorf("%d late pieces and bans %v, expected some pieces and no ban", len(withheld), target.banned)
	}
}

// The honest holder makes no offer, so only its digests and listings reveal it.
func TestTrickledBodyIsFetchedFromAHolderThatDidNotOfferIt(t *testing.T) {
	t.Parallel()
	for _, seed := range failoverSeeds {
		f := newTestFleet(t, seed)
		sources := append(f.addPeers(3, wiredClass), f.addPeer(cellularClass))
		target := f.addPeer(meteredClass, sources...)
		f.settle()
		for _, trickler := range sources[:3] {
			var nextPieceAt time.Duration
			trickler.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
				if message.Kind != transfer.KindPiece || f.Now() < nextPieceAt {
					return message.Kind != transfer.KindPiece
				}
				nextPieceAt = f.Now() + 3*time.Second
				return true
			}
		}
		sources[3].filterOutgoing = func(_ *link.Link, message *link.Message) bool { return !isOfferOrPush(message.Kind, message.Body) }
		f.requireDeliveries(f.publishOrders(1, record.MaxPayloadSize, sources...), liveDeadline, target)
	}
}

func TestLiveBodyOvertakesCatchUp(t *testing.T) {
	t.Parallel()
	const backlogCount = 300
	for _, seed := range failoverSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newTestFleet(t, seed)
			relays := f.addPeers(3, wiredClass)
			f.publishOrders(backlogCount, 8000, relays...)
			f.Run(time.Hour)
			target := f.addPeer(meteredClass, relays...)
			f.Run(20 * time.Second)
			timeout := 2 * link.ComputeTransmitTime(record.MaxPayloadSize, meteredClass.DownlinkKbit)
			f.requireDeliveries(f.publishOrders(1, record.MaxPayloadSize, relays...), timeout, target)
			if count := len(target.deliveries); count < 10 || count > backlogCount/2 {
				t.Errorf("%d deliveries, expected a catch-up of %d orders to be under way", count, backlogCount)
			}
		})
	}
}
