package transfer

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// recentOrderCount is the number of bits in source.offerHistory: over a minute of orders at the peak rate.
	recentOrderCount = 64
	// offerRateOrderCount is the number of those that a neighbor's offer rate reflects.
	offerRateOrderCount = 24
	// Above burstDownlinkShare, random clumps of orders fill the queue of a downlink.
	burstDownlinkShare = 0.2
	// maxRefusedCount limits the remembered refusals. At the limit all are forgotten.
	maxRefusedCount = 4096
)

// recentOrder is a verified order that was new to this peer's neighborhood.
type recentOrder struct {
	prefix                  uint64
	publishedAt, verifiedAt time.Duration
	// isForwarded says that relays get it from this peer. A leaf forwards only what no relay gave it.
	isForwarded bool
	// isOwn says that it was published at this peer.
	isOwn bool
	// isBodyUnshared is set for an own order with a body until a relay offers it whole.
	isBodyUnshared bool
	upload         upload
	// isNamed says that a witness is known to hold it.
	isNamed bool
	// awaitsOffers is set from Transfer.awaitOffers until offersDueAt.
	awaitsOffers bool
	offersDueAt  time.Duration
}

// recentOrders holds the last new orders. Only offers of those earn a neighbor anything, so replays earn nothing.
type recentOrders struct {
	orders []recentOrder // newest first
	// refused holds the prefixes of orders that this peer cannot accept, although nobody misbehaved.
	refused map[uint64]struct{}
}

// findIndex returns the number of newer orders, or -1.
func (r *recentOrders) findIndex(prefix uint64) int {
	return slices.IndexFunc(r.orders, func(order recentOrder) bool { return order.prefix == prefix })
}

// getAge returns the age to state for a held order.
func (r *recentOrders) getAge(now time.Duration, prefix uint64) time.Duration {
	if index := r.findIndex(prefix); index >= 0 {
		return now - r.orders[index].publishedAt
	}
	return MaxAge
}

// isFresh reports whether a neighbor may still be fetching the order as a new one.
func (r *recentOrders) isFresh(now time.Duration, prefix uint64) bool {
	index := r.findIndex(prefix)
	return index >= 0 && now-r.orders[index].verifiedAt < maxLiveSpan
}

// isBurstFor reports whether the envelopes of the last liveDeadline take burstDownlinkShare of downlink.
func (r *recentOrders) isBurstFor(now time.Duration, downlink link.Rate) bool {
	orderCount := (downlink * burstDownlinkShare).ComputeBytesIn(liveDeadline) / typicalEnvelopeSize
	return orderCount < len(r.orders) && now-r.orders[orderCount].verifiedAt < liveDeadline
}

// hasUnsharedBody reports whether the whole fleet waits for a live body that was published at this peer.
func (r *recentOrders) hasUnsharedBody(now time.Duration) bool {
	return slices.ContainsFunc(r.orders, func(order recentOrder) bool {
		return order.isBodyUnshared && now < order.publishedAt+liveDeadline
	})
}

// recordSharedBody follows a relay's offer of the whole order with the given ID prefix.
func (r *recentOrders) recordSharedBody(prefix uint64) {
	if index := r.findIndex(prefix); index >= 0 {
		r.orders[index].isBodyUnshared = false
	}
}

func (r *recentOrders) isForwarded(prefix uint64) bool {
	index := r.findIndex(prefix)
	return index >= 0 && r.orders[index].isForwarded
}

func (r *recentOrders) isRefused(prefix uint64) bool {
	_, isRefused := r.refused[prefix]
	return isRefused
}

func (r *recentOrders) addRefused(prefix uint64) {
	if r.refused == nil || len(r.refused) >= maxRefusedCount {
		r.refused = make(map[uint64]struct{})
	}
	r.refused[prefix] = struct{}{}
}

// IsRefused reports whether the order with the given ID prefix has been refused since the last HandleChainChanged.
func (t *Transfer) IsRefused(prefix uint64) bool { return t.recent.isRefused(prefix) }

// HasRefusals reports whether orders have been refused since the last HandleChainChanged.
func (t *Transfer) HasRefusals() bool { return len(t.recent.refused) > 0 }

// addRecentOrder adds order, unless its prefix is present.
func (t *Transfer) addRecentOrder(order recentOrder) {
	r := &t.recent
	if index := r.findIndex(order.prefix); index >= 0 {
		r.orders[index].isForwarded = r.orders[index].isForwarded || order.isForwarded
		r.orders[index].verifiedAt = order.verifiedAt
		return
	}
	if len(r.orders) == recentOrderCount {
		t.handleEviction(order.verifiedAt)
	}
	r.orders = slices.Insert(r.orders[:min(len(r.orders), recentOrderCount-1)], 0, order)
	for _, n := range t.neighbors {
		n.offerHistory, n.pushDebts, n.lateOffers = n.offerHistory<<1, n.pushDebts<<1, n.lateOffers<<1
		n.firstDeliveries, n.immediateOffers = n.firstDeliveries<<1, n.immediateOffers<<1
		n.offerSampleCount = min(n.offerSampleCount+1, recentOrderCount)
		if !order.isOwn {
			n.neededOrders, n.hasSeenForeignOrder = n.neededOrders<<1, true
		}
	}
}

// recordNewOrder notes who has offered the order of it, and who owes a push, after d has brought its envelope.
func (t *Transfer) recordNewOrder(now time.Duration, it *item, d delivery) {
	isForwarded := t.getAccess().IsRelay || !d.sender.link.GetRemoteAccess().IsRelay
	t.addRecentOrder(recentOrder{
		prefix: it.prefix, publishedAt: it.publishedAt, verifiedAt: now, isForwarded: isForwarded,
		isNamed: t.config.Witnesses.IsNamed(it.prefix),
	})
	t.extendOtherBacklogs(now, it.prefix, len(d.envelope))
	isOwn := t.isOwnTarget(it.targets)
	for _, n := range t.neighbors {
		if n.subscribedCopies > 0 || n.isSparePusher && isOwn {
			n.addDuplicateCredit(now)
		}
		// The subscription must have had time to arrive.
		if n.subscribedCopies > 0 && it.isLive && (isOwn || !t.getAccess().IsSlow()) &&
			it.publishedAt > n.subscribedAt+t.ranking.roundTrip {
			n.pushDebts |= 1
		}
	}
	if d.tag == 0 {
		t.creditPush(now, d.sender, it.prefix)
	} else {
		t.chargePushDebts(now, 1)
	}
	t.creditOffer(now, d.sender, it.prefix, true)
	t.reportFirstDelivery(now, d.sender, it, d.tag != 0)
	for _, h := range it.holders {
		if h.claim == claimOffer {
			t.creditOffer(now, h.neighbor, it.prefix, false)
		}
	}
	t.scheduleReview(now)
}

// creditOffer records that n has offered a verified order.
func (t *Transfer) creditOffer(now time.Duration, n *neighbor, prefix uint64, isFirst bool) {
	index := t.recent.findIndex(prefix)
	if index < 0 || n.offerHistory>>index&1 == 1 {
		return
	}
	n.offerHistory |= 1 << index
	if isFirst || n.silentRoundCount < minSilentRounds {
		t.config.Observer.HandleOrderOffered(now, n.link, isFirst)
	}
}

// creditPush scores a push that n owed.
func (t *Transfer) creditPush(now time.Duration, n *neighbor, prefix uint64) {
	index := t.recent.findIndex(prefix)
	if index >= 0 && n.pushDebts>>index&1 == 1 && !t.isPushLate(now, t.recent.orders[index]) {
		n.pushDebts &^= 1 << index
		n.addSample(now, 1)
		n.recordDelivery()
	}
}

func (t *Transfer) isPushLate(now time.Duration, order recentOrder) bool {
	return now > order.verifiedAt+t.GetTimeout()
}

// chargeLatePushes scores the pushes that are no longer expected.
func (t *Transfer) chargeLatePushes(now time.Duration) {
	if index := slices.IndexFunc(t.recent.orders, func(order recentOrder) bool { return t.isPushLate(now, order) }); index >= 0 {
		t.chargePushDebts(now, math.MaxUint64<<index)
	}
}

// chargePushDebts counts the owed pushes of the recent orders in mask as failed.
func (t *Transfer) chargePushDebts(now time.Duration, mask uint64) {
	for _, n := range t.neighbors {
		for range bits.OnesCount64(n.pushDebts & mask) {
			n.addSample(now, 0)
		}
		n.pushDebts &^= mask
	}
}
