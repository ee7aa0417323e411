package transfer

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

const (
	// entryPushCount is the number of relays that get a published order pushed without a subscription.
	entryPushCount = 16
	// A leaf offers it to minEntryOfferCount relays even if its uplink has no room for a push.
	minEntryOfferCount = 4
	// entryMissFactor lowers the accepted probability that all pushes of a slow peer fail, since the whole fleet waits.
	entryMissFactor = 0.3
)

// entry is a live order that was published at this peer, and that no relay is known to hold.
type entry struct {
	prefix uint64
	order  *record.VerifiedOrder
}

// spreadPublication also pushes to the fastest relays: none can have the order yet, and few may have subscribed.
func (t *Transfer) spreadPublication(now time.Duration, write orderset.Write) {
	offer := Offer{Prefix: write.Order.ID().Prefix()}
	t.addRecentOrder(recentOrder{
		prefix: offer.Prefix, publishedAt: now, verifiedAt: now, isForwarded: true, isOwn: true,
		isBodyUnshared: write.Order.Header().Body != nil,
	})
	t.extendOtherBacklogs(now, offer.Prefix, len(write.Order.Encode()))
	t.server.addLiveOrder(write.Order)
	t.server.cache.addWrite(now, write)
	e := entry{offer.Prefix, write.Order}
	t.expireEntries(now)
	t.entries = append(t.entries, e)
	missRate, missTarget := 1.0, 0.0
	if t.getAccess().IsSlow() {
		copyTime := t.getAccess().Uplink.ComputeTransmitTime(len(e.order.Encode()))
		missTarget = entryMissFactor * link.ComputeMissTarget(copyTime, t.GetTimeout(), headerDeadline)
	}
	for index, n := range t.rankEntryReceivers(now) {
		isRelay, copyCount := n.link.GetRemoteAccess().IsRelay, n.subscription.CopyCount
		if isRelay && (missRate <= missTarget || !t.hasPushBudget(now)) {
			copyCount = 0
		} else if isRelay && index < entryPushCount {
			copyCount = max(copyCount, 1)
			missRate *= 1 - t.estimateEntryYield(now, n)
		}
		n.wasOfferedDirectly = n.wasOfferedDirectly || !n.isSubscribable
		if copyCount > 0 || !isRelay || t.getAccess().IsRelay {
			t.pushEnvelope(now, n, offer, e.order.Encode(), copyCount)
		} else if index < minEntryOfferCount { // If a push has arrived by then, the offer draws no request.
			message := t.buildOfferMessage(now, n, offer)
			message.Delay = t.pushBudget.getDebt(now) + t.ranking.getResponseTime()
			n.link.Send(message)
		}
	}
}

// rankEntryReceivers returns the links that may get a published order, best first. A leaf has room for only a few pushes,
// so it prefers the relays that are most likely to pass the order on, including the witnesses on its standby links.
func (t *Transfer) rankEntryReceivers(now time.Duration) []*neighbor {
	receivers := t.listReceivers(true)
	slices.SortStableFunc(receivers, func(x, y *neighbor) int { return cmp.Compare(x.pushCost, y.pushCost) })
	if t.getAccess().IsRelay {
		return receivers
	}
	for _, n := range t.neighbors {
		if t.config.Witnesses.IsWorkingStandby(n.link) && !slices.Contains(receivers, n) {
			receivers = append(receivers, n)
		}
	}
	slices.SortStableFunc(receivers, func(x, y *neighbor) int {
		return cmp.Compare(t.estimateEntryYield(now, y), t.estimateEntryYield(now, x))
	})
	return receivers
}

// estimateEntryYield returns the probability that a push to n brings an order into the fleet.
func (t *Transfer) estimateEntryYield(now time.Duration, n *neighbor) float64 {
	switch {
	case !n.link.GetRemoteAccess().IsRelay:
		return 0
	case t.config.Witnesses.IsWorkingStandby(n.link):
		return t.estimatePresence(now, n) * initialDeliveryRate
	}
	return min(t.getReliability(now, n)*n.getOfferRate(), initialDeliveryRate)
}

// expireEntries also limits their number to recentOrderCount, and drops those of a branch that the peer has left.
func (t *Transfer) expireEntries(now time.Duration) {
	t.entries = slices.DeleteFunc(t.entries, func(e entry) bool {
		return t.recent.getAge(now, e.prefix) >= liveDeadline || !t.config.OrderSet.Chain().ContainsSigners(e.order)
	})
}

// hasEntries reports whether the whole fleet waits for an envelope or a body that was published at this peer.
func (t *Transfer) hasEntries(now time.Duration) bool {
	t.expireEntries(now)
	return len(t.entries) > 0 || t.recent.hasUnsharedBody(now)
}

// pushEntries follows a new link to n. The first pushes may have gone to dead links, and an offer would cost a round trip.
func (t *Transfer) pushEntries(now time.Duration, n *neighbor) {
	t.expireEntries(now)
	if !n.link.GetRemoteAccess().IsRelay {
		return
	}
	for _, e := range t.entries {
		n.wasOfferedDirectly = true
		t.pushEnvelope(now, n, t.buildOffer(now, e.prefix), e.order.Encode(), 1)
	}
}

// PushEntry answers a relay's request for the header of an entry at a slow peer, and reports whether it has. A header takes
// the uplink as long as the envelope does, but no relay passes it on, so each would request it ahead of that envelope.
func (t *Transfer) PushEntry(now time.Duration, l *link.Link, prefix uint64) bool {
	t.expireEntries(now)
	n, index := t.byLink.Get(l), slices.IndexFunc(t.entries, func(e entry) bool { return e.prefix == prefix })
	if n == nil || index < 0 || !t.getAccess().IsSlow() || !l.GetRemoteAccess().IsRelay {
		return false
	}
	l.Cancel(KindEnvelope, prefix)
	j := &job{RequestItem: RequestItem{Prefix: prefix, Form: FormEnvelopeParts}, neighbor: n}
	for _, part := range j.listParts(t.buildOffer(now, prefix), t.entries[index].order.Encode()) {
		message := part.BuildMessage()
		message.Priority = link.PriorityOrder
		l.Send(message)
	}
	return true
}

// HandleHolder records that the remote peer of l has the envelope of the order with the given ID prefix.
func (t *Transfer) HandleHolder(l *link.Link, prefix uint64) {
	if !t.getAccess().IsRelay && t.config.Witnesses.IsWorkingStandby(l) {
		if index := t.recent.findIndex(prefix); index >= 0 {
			t.recent.orders[index].isNamed = true
		}
	}
	if l.GetRemoteAccess().IsRelay {
		t.entries = slices.DeleteFunc(t.entries, func(e entry) bool { return e.prefix == prefix })
	}
}

// Offer offers a held order at once on l, which may be any link, and serves it there without rationing.
func (t *Transfer) Offer(now time.Duration, l *link.Link, id record.OrderID) {
	n := t.byLink.Get(l)
	if n == nil || !t.config.OrderSet.Contains(id) || t.isUnsupported(n, id.Prefix()) {
		return
	}
	n.wasOfferedDirectly = true
	prefix := id.Prefix()
	t.addRecentOrder(recentOrder{prefix: prefix, publishedAt: now - liveDeadline, verifiedAt: now, isForwarded: true})
	message := t.buildOfferMessage(now, n, t.buildOffer(now, prefix))
	message.Copies = l.ComputeCopies(len(message.Body))
	l.Cancel(KindOffer, prefix)
	l.Send(message)
}
