package transfer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/record"
)

func TestBurstDependsOnTheDownlink(t *testing.T) {
	for _, test := range []struct {
		class    record.LinkClass
		interval time.Duration
		expected bool
	}{
		{uhfClass, burstOrderInterval, true}, {uhfClass, 3 * time.Second, false}, {meteredClass, burstOrderInterval, false},
	} {
		var recent recentOrders
		for index := range recentOrderCount {
			recent.orders = append(recent.orders, recentOrder{verifiedAt: -time.Duration(index) * test.interval})
		}
		if isBurst := recent.isBurstFor(0, link.ConvertClass(test.class).Downlink); isBurst != test.expected {
			t.Errorf("%v kbit/s, an order in each %v: burst %t", test.class.DownlinkKbit, test.interval, isBurst)
		}
	}
}

func TestDeliveringSourceMayOfferAWindowOfOrders(t *testing.T) {
	countAdmitted := func(hasDelivered bool) int {
		f := newFixture(t, uhfClass, wiredClass)
		f.neighbors[0].hasDelivered, f.ranking.roundTrip = hasDelivered, 3*time.Second
		for index := range maxOfferAllowance {
			f.receiveOffer(0, uint64(index+1), 0)
		}
		return len(f.missing.byPrefix)
	}
	if unproven, proven := countAdmitted(false), countAdmitted(true); unproven != minOfferAllowance || proven < 3*unproven {
		t.Errorf("%d offers admitted before a delivery and %d after, expected %d and thrice that",
			unproven, proven, minOfferAllowance)
	}
}

// A publisher offers its order to a witness on a visit, which is no neighbor link.
func TestLeafServesADirectOfferWithoutRation(t *testing.T) {
	f := newFixture(t, uhfClass, wiredClass)
	now, n, order := f.network.Now(), f.neighbors[0], newOrder(0, 128)
	n.isSubscribable, n.isRationed = false, true
	write := orderset.Write{Order: order.Verified, Payload: order.Payload, Origin: orderset.OriginPublish}
	if err := f.config.OrderSet.Accept(now, write); err != nil {
		t.Fatal(err)
	}
	j := &job{RequestItem: RequestItem{Prefix: order.ID.Prefix()}, neighbor: n}
	if !f.isRationed(now, j) {
		t.Error("a visitor is not rationed before an offer")
	}
	if f.Offer(now, n.link, order.ID); f.isRationed(now, j) {
		t.Error("a visitor is rationed after an offer")
	}
}

func TestOneOfSeveralSourcesMayNotOfferAWindowOfOrders(t *testing.T) {
	f := newFixture(t, uhfClass, wiredClass, wiredClass)
	f.neighbors[0].hasDelivered, f.neighbors[1].hasDelivered = true, true
	f.links[1].Probe()
	f.advanceTime(time.Second)
	f.ranking.roundTrip = 3 * time.Second
	for index := range maxOfferAllowance {
		f.receiveOffer(0, uint64(index+1), 0)
	}
	if count := len(f.missing.byPrefix); count != minOfferAllowance {
		t.Errorf("%d offers admitted, expected %d", count, minOfferAllowance)
	}
}

func TestCopyOfARequestIsIgnoredAfterOtherRequests(t *testing.T) {
	f := newFixture(t, wiredClass, uhfClass)
	now, n := f.network.Now(), f.neighbors[0]
	initialCount := n.itemBudget.Available(now)
	for _, tag := range []uint16{1, 2, 1, 3, 2, 1} {
		request := Request{FirstTag: tag, Items: []RequestItem{{Prefix: 7, Form: FormEnvelopeParts}}}
		if err := f.HandleMessage(now, n.link, KindRequest, request.Encode()); err != nil {
			t.Fatal(err)
		}
	}
	if count := initialCount - n.itemBudget.Available(now); count != 3 {
		t.Errorf("%v requests were processed, expected 3", count)
	}
}

// Regression: at a round trip of 15 s, an offer was lost with the push, and its retransmission left no time for a request.
func TestOfferToASubscriberHasCopiesOnlyOnALongPath(t *testing.T) {
	for delay, expectedCopies := range map[time.Duration]int{25 * time.Millisecond: 0, 4 * time.Second: longPathOfferCopies} {
		f := newFixture(t, wiredClass)
		remote := f.addNode(2, wiredClass)
		remote.host.Delay = delay
		if err := f.config.Endpoint.Dial(f.network.Now(), session.DialRequest{Address: remote.host.Address}); err != nil {
			t.Fatal(err)
		}
		f.network.Run(time.Minute)
		f.links = append(f.links, f.config.Endpoint.FindLink(2))
		f.AddNeighbor(f.network.Now(), f.links[0])
		f.receiveMessage(0, link.Message{Kind: KindSubscription, Body: Subscription{Version: 1, CopyCount: 1}.Encode()})
		f.sendOffer(f.network.Now(), f.neighbors[0], Offer{Prefix: 1})
		if f.lastSent.Kind != KindOffer || f.lastSent.Copies != expectedCopies {
			t.Errorf("delay %s: kind %#x with %d copies, expected an offer with %d",
				delay, f.lastSent.Kind, f.lastSent.Copies, expectedCopies)
		}
	}
}
