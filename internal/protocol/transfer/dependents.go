package transfer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// minOfferWait is the least time that relays have to offer a leaf an order which it has from another relay.
const minOfferWait = 2 * time.Second

// mayUploadTo reports whether this leaf serves the relay n merely because n seems to need it. Any relay can seem to,
// and on a slow link, that would cost the leaf its own deadlines.
func (t *Transfer) mayUploadTo(n *neighbor) bool {
	return !t.getAccess().IsSlow() || t.config.IsPinned != nil && t.config.IsPinned(n.link)
}

// IsDependent reports whether the relay on l has subscribed to this leaf for lack of other sources, and is served in full.
func (t *Transfer) IsDependent(l *link.Link) bool {
	n := t.byLink.Get(l)
	return n != nil && n.subscription.CopyCount > 0 && t.mayUploadTo(n)
}

// awaitOffers follows the arrival at a leaf of a live order that a relay has sent.
func (t *Transfer) awaitOffers(now time.Duration, prefix uint64) {
	if index := t.recent.findIndex(prefix); index >= 0 {
		order := &t.recent.orders[index]
		order.awaitsOffers = true
		order.offersDueAt = now + max(minOfferWait, t.GetAttemptTime()+ComputeOfferPeriod(t.getAccess().Downlink))
		t.offersDueAt = min(t.offersDueAt, order.offersDueAt)
	}
}

// offerToSilentRelays passes each such order to the relays that have not offered it in time. This leaf may be their only
// path to the sender, and they would not know before their other links have timed out.
func (t *Transfer) offerToSilentRelays(now time.Duration) {
	t.offersDueAt = wire.Never
	for index := range t.recent.orders {
		switch order := &t.recent.orders[index]; {
		case !order.awaitsOffers:
		case now < order.offersDueAt:
			t.offersDueAt = min(t.offersDueAt, order.offersDueAt)
		default:
			order.awaitsOffers = false
			t.sendLateOffers(now, order.prefix, 1<<index)
		}
	}
}

// sendLateOffers takes the bit of the order in source.offerHistory.
func (t *Transfer) sendLateOffers(now time.Duration, prefix, orderBit uint64) {
	hasReachedFleet := slices.ContainsFunc(t.neighbors, func(n *neighbor) bool {
		return n.offerHistory&orderBit != 0 && n.link.GetRemoteAccess().IsRelay && n.subscription.CopyCount == 0
	})
	receivers := t.listReceivers(false)
	for _, n := range t.listReceivers(true) {
		isSilent := n.offerHistory&orderBit == 0 && !slices.Contains(receivers, n)
		if isSilent && n.link.IsResponsive() && (!hasReachedFleet || t.mayUploadTo(n)) {
			n.lateOffers |= orderBit
			t.sendOffer(now, n, t.buildOffer(now, prefix))
		}
	}
}
