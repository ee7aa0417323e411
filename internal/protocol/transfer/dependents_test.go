package transfer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

func TestLeafReconcilesWithASilentRelayAfterEvictingLiveOrders(t *testing.T) {
	class := wiredClass
	class.Metered = true
	f := newFixture(t, class, wiredClass, wiredClass)
	now, sender, silent := f.network.Now(), f.links[0], f.links[1]
	var receivers []*link.Link
	f.config.SendDigest = func(_ time.Duration, l *link.Link) { receivers = append(receivers, l) }
	for prefix := range uint64(100) {
		f.addRecentOrder(recentOrder{prefix: prefix, publishedAt: now, verifiedAt: now})
		f.creditOffer(now, f.byLink.Get(sender), prefix, true)
		f.awaitOffers(now, prefix, nil)
	}
	f.advanceTime(10 * time.Second)
	if !slices.Equal(receivers, []*link.Link{silent}) {
		t.Errorf("%d digests sent, expected one, to the silent relay", len(receivers))
	}
	if now = f.network.Now(); !f.IsExemptFromRation(now, silent) || f.IsExemptFromRation(now, sender) {
		t.Error("expected the silent relay, and only that, to be exempt from the ration")
	}
	if f.IsExemptFromRation(now+batchServiceTime, silent) {
		t.Errorf("the silent relay is still exempt after %v", batchServiceTime)
	}
}

func TestLeafServesItsOfferAfterTheSubscriptionHasEnded(t *testing.T) {
	f := newFixture(t, uhfClass, wiredClass, wiredClass)
	now, offered, other := f.network.Now(), f.neighbors[0], f.neighbors[1]
	offered.isRationed, other.isRationed = true, true
	f.addRecentOrder(recentOrder{prefix: 1, publishedAt: now, verifiedAt: now})
	f.awaitOffers(now, 1, []*neighbor{offered})
	for _, n := range f.neighbors {
		if isRationed := f.isRationed(now, &job{RequestItem: RequestItem{Prefix: 1}, neighbor: n}); isRationed != (n == other) {
			t.Errorf("isRationed is %t for a relay whose offer is %t", isRationed, n == offered)
		}
	}
}

func TestSlowLeafSendsASilentRelayItsLateOffersTogether(t *testing.T) {
	f := newFixture(t, uhfClass, wiredClass)
	for prefix := range uint64(2) {
		now := f.network.Now()
		f.addRecentOrder(recentOrder{prefix: prefix, publishedAt: now, verifiedAt: now})
		f.awaitOffers(now, prefix, nil)
		f.advanceTime(minOfferWait * 3 / 4)
	}
	if lateOffers := f.neighbors[0].lateOffers; lateOffers != 0b11 {
		t.Errorf("lateOffers is %b when the first order is due, expected 11", lateOffers)
	}
}
