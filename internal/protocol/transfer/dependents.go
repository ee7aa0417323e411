package transfer

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// minOfferWait is the least time that relays have to offer a leaf an order which it has from another relay.
	minOfferWait = 2 * time.Second
	// Above maxTrialAttemptTime, a late offer and a request are too slow a test of whether a subscribed relay needs a leaf.
	maxTrialAttemptTime = liveDeadline / 6
	// batchServiceTime is how long a relay is served in full after a batch has overflowed recentOrders.
	batchServiceTime = 2 * liveDeadline
	// dependenceOrderCount is the number of orders for which a bit of dependence.neededOrders counts.
	dependenceOrderCount = 2
	// upstreamOrderCount is that number for source.firstDeliveries. When the orders change their direction, a longer
	// subscription makes the leaf push them back to the side that they came from.
	upstreamOrderCount = 8
)

// dependence is a leaf's evidence that it is the only path between a relay and a publisher.
type dependence struct {
	// neededOrders has a bit, newest lowest, for each order that the relay got from this leaf before any other source.
	// The leaf's own orders have none, and a catch-up counts as the newest.
	neededOrders uint64
	// hasSeenForeignOrder is set once the leaf has received a new order while the link was open.
	hasSeenForeignOrder bool
	// batchServedUntil is set by serveBatch, and compareAt is 0 unless a digest is due.
	batchServedUntil, compareAt time.Duration
}

func (t *Transfer) isPinned(n *neighbor) bool {
	return t.config.IsPinned != nil && t.config.IsPinned(n.link)
}

// IsDependent reports whether the relay on l has subscribed to this leaf for lack of other sources, and is served in full.
func (t *Transfer) IsDependent(l *link.Link) bool {
	n := t.byLink.Get(l)
	return n != nil && n.subscription.CopyCount > 0
}

// isImmediateReceiver reports whether this leaf passes other relays' orders to the relay n without waiting for its offers.
// Relays also subscribe to a leaf as a spare source. A push to such a relay costs bytes, and if it arrives first,
// it is false evidence for MayBeOnlyPath.
func (t *Transfer) isImmediateReceiver(n *neighbor) bool {
	isTrialTooLong := t.getAccess().IsSlow() || t.GetAttemptTime() > maxTrialAttemptTime
	return t.IsDependent(n.link) && (n.neededOrders != 0 || n.link.IsLocal() || isTrialTooLong)
}

// IsExemptFromRation reports whether this leaf serves the relay on l in full, whatever its other relays hold.
func (t *Transfer) IsExemptFromRation(now time.Duration, l *link.Link) bool {
	n := t.byLink.Get(l)
	return n != nil && (t.IsDependent(l) || l.IsLocal() || now < n.batchServedUntil)
}

// MayBeOnlyPath reports whether the relay on l seems to get orders through this leaf. Until an order arrives after l has opened,
// that is assumed of a relay that is pinned or on the LAN, and unless this leaf is slow, of one that is subscribed.
// A slow leaf also requires a subscription of any other relay.
func (t *Transfer) MayBeOnlyPath(l *link.Link) bool {
	n := t.byLink.Get(l)
	if n == nil {
		return false
	}
	isConfigured, isNeeded := l.IsLocal() || t.isPinned(n), n.neededOrders&(1<<dependenceOrderCount-1) != 0
	if !isConfigured && t.getAccess().IsSlow() {
		return isNeeded && t.IsDependent(l)
	}
	return isNeeded || !n.hasSeenForeignOrder && (isConfigured || t.IsDependent(l))
}

// recordDependence follows the admission of j. A slow leaf sends late offers to most relays, and a leech requests
// each, so it waits for KindFirstDelivery unless the relay is pinned or on its LAN.
func (t *Transfer) recordDependence(j *job) {
	n, index := j.neighbor, t.recent.findIndex(j.Prefix)
	isLateOffer := index >= 0 && n.lateOffers>>index&1 == 1
	if isLateOffer && (!t.getAccess().IsSlow() || n.link.IsLocal() || t.isPinned(n)) || index < 0 && !n.isRationed {
		n.neededOrders |= 1
	}
}

// reportFirstDelivery follows the first copy of an envelope, which n has sent. A subscription does not tell a leaf
// whether it is the only source of this relay or a spare one.
func (t *Transfer) reportFirstDelivery(now time.Duration, n *neighbor, it *item, isRequested bool) {
	if !t.getAccess().IsRelay || n.link.GetRemoteAccess().IsRelay || it.isOfferedByAnsweringRelay() {
		return
	}
	// A leaf's own new order is no evidence, and a subscription would take the uplink that its next one needs.
	// The age excludes most of those, and the leaf names the others with KindOwnOrder.
	isEvidence := n.mayPush(now) || isRequested && t.recent.getAge(now, it.prefix) >= minOfferWait
	if index := t.recent.findIndex(it.prefix); index >= 0 && isEvidence {
		n.firstDeliveries |= 1 << index
		n.sendPrefix(KindFirstDelivery, it.prefix)
	}
}

// isOfferedByAnsweringRelay reports whether a relay that serves its offers has offered it, so that no leaf was needed.
func (it *item) isOfferedByAnsweringRelay() bool {
	return slices.ContainsFunc(it.holders, func(h holder) bool {
		return h.claim == claimOffer && h.failureCount == 0 && h.neighbor.link.GetRemoteAccess().IsRelay && h.neighbor.isAnswering()
	})
}

// sendPrefix sends a reliable message of the given kind that names an order, unless the same one is pending.
func (n *neighbor) sendPrefix(kind wire.Kind, prefix uint64) {
	if !n.link.IsPending(kind, prefix) {
		n.link.Send(link.Message{Kind: kind, Priority: link.PriorityBody, Body: Offer{Prefix: prefix}.Encode(), Key: prefix})
	}
}

// isUpstreamLeaf reports whether the leaf n has been the first source of a recent order. The relays that offer orders
// to this one may then all have them from n, or from a publisher on their own side.
func (n *neighbor) isUpstreamLeaf() bool {
	return n.firstDeliveries&(1<<upstreamOrderCount-1) != 0 && !n.link.GetRemoteAccess().IsRelay
}

func (t *Transfer) handleFirstDelivery(n *neighbor, body []byte) error {
	offer, err := DecodeOffer(body)
	switch index := t.recent.findIndex(offer.Prefix); {
	case err != nil || index < 0:
	case t.recent.orders[index].isOwn:
		n.sendPrefix(KindOwnOrder, offer.Prefix)
	default:
		n.neededOrders |= 1
	}
	return err
}

func (t *Transfer) handleOwnOrder(now time.Duration, n *neighbor, body []byte) error {
	offer, err := DecodeOffer(body)
	if index := t.recent.findIndex(offer.Prefix); err == nil && index >= 0 && n.firstDeliveries>>index&1 == 1 {
		n.firstDeliveries &^= 1 << index
		t.scheduleReview(now)
	}
	return err
}

// findCatchUpLeaf returns the first leaf of ranked that is ahead of this relay, if orders are missing and no relay that
// answers requests is ahead. The relays that have brought orders so far may all be behind that leaf.
func (t *Transfer) findCatchUpLeaf(ranked []*neighbor) *neighbor {
	if !t.getAccess().IsRelay || t.CountListed() == 0 {
		return nil
	}
	var leaf *neighbor
	for _, n := range ranked {
		switch {
		case !n.isAhead || !n.link.IsResponsive():
		case !n.link.GetRemoteAccess().IsRelay:
			leaf = cmp.Or(leaf, n)
		case n.silentRoundCount < minSilentRounds:
			return nil
		}
	}
	return leaf
}

func (t *Transfer) computeOfferWait() time.Duration {
	return max(minOfferWait, t.GetAttemptTime()+ComputeOfferPeriod(t.getAccess().Downlink))
}

// computeOrderOfferWait returns how long after the envelope of the recent order at index the relays' offers may arrive.
// It does not cover a lost offer, whose retransmission would take a third of liveDeadline on a slow link.
func (t *Transfer) computeOrderOfferWait(index int) time.Duration {
	wait, orders := minOfferWait+t.config.Endpoint.GetDownlinkQueueDelay(), t.recent.orders[index:]
	if len(orders) > 1 && orders[0].verifiedAt <= orders[1].verifiedAt+2*maxOfferPeriod { // See sendOffer.
		wait += ComputeOfferPeriod(t.getAccess().Downlink)
	}
	return wait
}

// awaitOffers follows the arrival at a leaf of a live order that a relay has sent. receivers get it at once.
func (t *Transfer) awaitOffers(now time.Duration, prefix uint64, receivers []*neighbor) {
	if index := t.recent.findIndex(prefix); index >= 0 {
		for _, n := range receivers {
			n.immediateOffers |= 1 << index
		}
		order := &t.recent.orders[index]
		order.awaitsOffers = true
		order.offersDueAt = order.verifiedAt + t.computeOrderOfferWait(index)
		t.offersDueAt = min(t.offersDueAt, order.offersDueAt)
		return
	}
	for _, n := range t.neighbors { // The order was evicted before its body arrived.
		if now < n.batchServedUntil {
			t.serveBatch(now, n)
		}
	}
}

// handleEviction runs before the oldest of recentOrderCount orders is removed. If that is still live, a leaf can no longer
// offer or serve it as a new order, so it reconciles with the silent relays instead.
func (t *Transfer) handleEviction(now time.Duration) {
	const index = recentOrderCount - 1
	if order := &t.recent.orders[index]; t.getAccess().IsRelay || order.isOwn || now-order.verifiedAt >= liveDeadline {
		return
	}
	for _, n := range t.listSilentRelays(1 << index) {
		t.serveBatch(now, n)
	}
}

func (t *Transfer) serveBatch(now time.Duration, n *neighbor) {
	n.batchServedUntil = now + batchServiceTime
	t.scheduleComparison(now, n)
}

// handleDroppedOffer makes a leaf reconcile with n, since its next periodic digest on that link may be minutes away.
func (t *Transfer) handleDroppedOffer(now time.Duration, n *neighbor) {
	if !t.getAccess().IsRelay && !n.hasFalseOffers(now) {
		t.scheduleComparison(now, n)
	}
}

// handleAbandonedOffer reconciles with n, which has not served its offer, if either end is a leaf. The leaf's link may
// have been full or lossy, and no other neighbor may ever get the order.
func (t *Transfer) handleAbandonedOffer(now time.Duration, n *neighbor) {
	if !t.getAccess().IsRelay {
		t.handleDroppedOffer(now, n)
	} else if !n.link.GetRemoteAccess().IsRelay {
		t.scheduleComparison(now, n)
	}
}

// scheduleComparison postpones a pending comparison, so that a batch causes one.
func (t *Transfer) scheduleComparison(now time.Duration, n *neighbor) {
	n.compareAt = now + t.computeOfferWait()
	t.offersDueAt = min(t.offersDueAt, n.compareAt)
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
			t.sendLateOffers(now, order, 1<<index)
		}
	}
	for _, n := range t.neighbors {
		switch {
		case n.compareAt == 0:
		case now < n.compareAt:
			t.offersDueAt = min(t.offersDueAt, n.compareAt)
		default:
			n.compareAt = 0
			t.config.SendDigest(now, n.link)
		}
	}
}

// listSilentRelays returns the relays that have not offered an order. Offers of other relays say nothing about them,
// since this leaf may be the only path between the two. orderBit is the bit of the order in source.offerHistory.
func (t *Transfer) listSilentRelays(orderBit uint64) []*neighbor {
	return slices.DeleteFunc(t.listReceivers(true), func(n *neighbor) bool {
		return n.offerHistory&orderBit != 0 || !n.link.GetRemoteAccess().IsRelay
	})
}

// sendLateOffers includes unresponsive links, which retransmit the offer when an outage ends.
// It also includes the standby links if no witness has named the order, since all neighbors may be on the publisher's side.
func (t *Transfer) sendLateOffers(now time.Duration, order *recentOrder, orderBit uint64) {
	silentRelays := t.listSilentRelays(orderBit)
	for _, n := range t.neighbors {
		if slices.Contains(silentRelays, n) || !order.isNamed && !n.isSubscribable && t.config.Witnesses.IsWorkingStandby(n.link) {
			// On a slow link, the later orders share the packet, since each acknowledgement takes the downlink.
			if t.sendLateOffer(now, n, order.prefix, orderBit) && t.getAccess().IsSlow() && n.isSubscribable {
				t.offerAwaitedOrders(now, n)
			}
		}
	}
}

// sendLateOffer returns false, and does nothing, if either end has offered the order to the other.
func (t *Transfer) sendLateOffer(now time.Duration, n *neighbor, prefix, orderBit uint64) bool {
	if (n.offerHistory|n.immediateOffers|n.lateOffers)&orderBit != 0 {
		return false
	}
	n.lateOffers |= orderBit
	t.sendOffer(now, n, t.buildOffer(now, prefix))
	return true
}

// offerAwaitedOrders ends the wait for the offers of the relay n.
func (t *Transfer) offerAwaitedOrders(now time.Duration, n *neighbor) {
	for index, order := range slices.Backward(t.recent.orders) {
		if order.awaitsOffers {
			t.sendLateOffer(now, n, order.prefix, 1<<index)
		}
	}
}
