package transfer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

const (
	// Offers to one neighbor share a packet once in the time that its downlink needs for offerPeriodBytes, up to
	// maxOfferPeriod. The packet headers of a dozen neighbors would otherwise take much of a slow downlink.
	offerPeriodBytes = 10000
	maxOfferPeriod   = 8 * time.Second
	// Above longPathRoundTrip, a few retransmissions of an offer leave no time for a request. An offer to a subscriber
	// then has longPathOfferCopies, since its first packets also carry the push, and are lost with it.
	longPathRoundTrip   = liveDeadline / 5
	longPathOfferCopies = 3
	// Pushes may take pushUplinkShare of the uplink, in bursts of pushBurstTime or pushBurstCount envelopes.
	pushUplinkShare = 0.5
	pushBurstTime   = 250 * time.Millisecond
	pushBurstCount  = 3
	// Subscriptions on visits, such as standby links, may take visitorPushShare of the uplink at the peak rate of orders.
	visitorPushShare = 0.05
	// During a burst, a new link offers a slow leaf initialOfferCount recent orders, and the others once that subscribes.
	initialOfferCount = 4
)

// subscriber is this peer's record of a neighbor as a receiver of new orders.
type subscriber struct {
	subscription Subscription
	// offerPhase, from 0 to 1, differs between the neighbors of a peer, so one of them is always about to send.
	offerPhase float64
	offeredAt  time.Duration
	// hasUnacknowledgedOffers is also set if offers have been omitted.
	hasUnacknowledgedOffers bool
	// pushDebts has a bit like source.offerHistory for each push that it owes.
	pushDebts uint64
	// A leaf sets such a bit in immediateOffers for each order of another relay that it has passed on at its arrival,
	// and in lateOffers for each that sendLateOffer has offered.
	immediateOffers, lateOffers uint64
	pushCost                    float64 // as of the last review
	// otherBacklog is the time that half its downlink needs for the new envelopes that do not target it.
	otherBacklog timeBudget
	sparePushes  timeBudget
}

func (t *Transfer) handleSubscription(now time.Duration, n *neighbor, body []byte) error {
	subscription, err := DecodeSubscription(body)
	if err == nil && subscription.Version > n.subscription.Version {
		if n.subscription.Version == 0 && n.hasUnacknowledgedOffers { // It may have lost its pusher and an offer.
			t.offerRecentOrders(now, n)
		}
		if !n.isSubscribable && n.subscription.CopyCount == 0 && !t.hasRoomForVisitor() {
			subscription.CopyCount, subscription.IsSpare = 0, false
		}
		if n.subscription.Version == 0 && subscription.CopyCount > 0 {
			t.pushOfferedOrders(now, n)
		}
		if n.subscription = subscription; n.link.GetRemoteAccess().IsRelay && t.isImmediateReceiver(n) {
			t.offerAwaitedOrders(now, n)
		}
	}
	return err
}

// pushOfferedOrders follows the first subscription of n. On a long path, the live orders that preceded it have no time
// left for an offer and a request. n may have them already, so their number stays within its allowance for useless
// pushes, and a slow or metered peer gets none.
func (t *Transfer) pushOfferedOrders(now time.Duration, n *neighbor) {
	if remote := n.link.GetRemoteAccess(); n.link.MinRoundTrip() <= longPathRoundTrip || remote.IsSlow() || remote.IsMetered {
		return
	}
	pushCount := 0
	for _, order := range slices.Backward(t.recent.orders) {
		if pushCount == refusalBurst || now-order.publishedAt >= liveDeadline || !n.link.IsPending(KindOffer, order.prefix) {
			continue
		}
		id, _ := t.config.OrderSet.FindByPrefix(order.prefix)
		if cached := t.server.cache.use(now, id); cached != nil {
			t.pushEnvelope(now, n, t.buildOffer(now, order.prefix), cached.envelope, 1)
			pushCount++
		}
	}
}

func (t *Transfer) hasRoomForVisitor() bool {
	count := (t.getAccess().Uplink * visitorPushShare).ComputeBytesIn(burstOrderInterval) / (MaxPushCopies * typicalEnvelopeSize)
	for _, n := range t.neighbors {
		if !n.isSubscribable && n.subscription.CopyCount > 0 {
			count--
		}
	}
	return count > 0
}

// listReceivers returns the neighbors that get a new order from this peer. If the order is not forwarded, those are
// the leaves, which link to a leaf when no relay is within their reach, and the relays that depend on this peer.
func (t *Transfer) listReceivers(isForwarded bool) []*neighbor {
	receivers := make([]*neighbor, 0, len(t.neighbors))
	for _, n := range t.neighbors {
		switch {
		case !n.isSubscribable && n.subscription.CopyCount == 0:
		case isForwarded || !n.link.GetRemoteAccess().IsRelay || t.isImmediateReceiver(n):
			receivers = append(receivers, n)
		}
	}
	return receivers
}

// spreadHeader passes on the envelope of it at once, so that requests are in place when the first piece arrives.
func (t *Transfer) spreadHeader(now time.Duration, it *item) {
	offer := Offer{Prefix: it.prefix, Age: it.getAge(now), IsPartial: true}
	t.server.addLiveOrder(it.order)
	for _, n := range t.listReceivers(t.recent.isForwarded(it.prefix)) {
		if h := it.findHolder(n); h == nil || h.claim == claimNone {
			t.pushEnvelope(now, n, offer, it.order.Encode(), n.subscription.CopyCount)
			t.pushPieces(now, n, it)
		}
	}
}

// spreadOrder passes on the order of it, which is now complete.
func (t *Transfer) spreadOrder(now time.Duration, it *item, write orderset.Write) {
	offer := Offer{Prefix: it.prefix, Age: it.getAge(now)}
	isPushed := write.Order.Header().Body == nil
	isForwarded := t.getAccess().IsRelay || t.recent.isForwarded(it.prefix)
	receivers := t.listReceivers(isForwarded)
	if !isForwarded && it.isLive {
		t.awaitOffers(now, it.prefix, receivers)
	}
	if isPushed {
		t.server.addLiveOrder(write.Order)
	}
	if len(receivers) > 0 && it.isLive {
		t.server.cache.addWrite(now, write)
	}
	for _, n := range receivers {
		switch h := it.findHolder(n); {
		case h != nil && h.claim != claimNone && !h.isPartial:
		case isPushed:
			t.pushEnvelope(now, n, offer, write.Order.Encode(), n.subscription.CopyCount)
		default:
			t.sendOffer(now, n, offer)
		}
	}
}

// isUnsupported reports whether the order has a critical extension,
// which n would take for a useless envelope or a false offer.
func (t *Transfer) isUnsupported(n *neighbor, prefix uint64) bool {
	if t.config.SupportsRanks == nil || t.config.SupportsRanks(n.link) {
		return false
	}
	entry, _ := t.config.OrderSet.Index().FindEntryByPrefix(prefix)
	if it := t.missing.byPrefix[prefix]; it != nil && it.order != nil { // Its header spreads before its body is complete.
		entry = orderset.NewEntry(it.order)
	}
	return entry.NeedsRanks()
}

func (t *Transfer) hasPushBudget(now time.Duration) bool {
	burst := max(pushBurstTime, t.getAccess().Uplink.ComputeTransmitTime((pushBurstCount-1)*typicalEnvelopeSize))
	return t.pushBudget.getDebt(now).Seconds()*pushUplinkShare < burst.Seconds()
}

// pushEnvelope sends up to copyCount copies of an envelope, as the budget allows. Only its offer is retransmitted.
func (t *Transfer) pushEnvelope(now time.Duration, n *neighbor, offer Offer, envelope []byte, copyCount int) {
	if t.isUnsupported(n, offer.Prefix) {
		return
	}
	copyCount = t.adaptPushCount(now, n, offer.Prefix, len(envelope), copyCount)
	// The relays that subscribe to a slow leaf usually pass the order to each other.
	hasOneCopy := t.getAccess().IsSlow() && n.link.GetRemoteAccess().IsRelay && !t.recent.isForwarded(offer.Prefix)
	if t.config.Endpoint.IsUplinkOverloaded() || hasOneCopy {
		copyCount = min(copyCount, 1)
	}
	uplink := t.getAccess().Uplink
	if copyCount > 0 && offer.Age < liveDeadline && t.hasPushBudget(now) {
		cost := (uplink * pushUplinkShare).ComputeTransmitTime(copyCount * n.link.ComputeWireSize(len(envelope)))
		t.pushBudget.charge(now, cost)
		// Later, the receiver has asked elsewhere.
		lifetime := n.link.MinRoundTrip() + n.link.GetRemoteAccess().Downlink.ComputeTransmitTime(2*typicalEnvelopeSize)
		push := job{neighbor: n, priority: link.PriorityOrder, expiresAt: t.computeExpiry(now, max(lifetime, pushBurstTime))}
		push.sendEnvelope(offer, envelope, copyCount-1)
	}
	t.sendOffer(now, n, offer)
}

// ComputeOfferPeriod returns the interval between packets with offers for a peer with the given downlink.
// That peer tolerates twice as many.
func ComputeOfferPeriod(downlink link.Rate) time.Duration {
	return min(downlink.ComputeTransmitTime(offerPeriodBytes), maxOfferPeriod) + 1
}

func (t *Transfer) sendOffer(now time.Duration, n *neighbor, offer Offer) {
	offer, hasRoom := t.MarkOffer(now, n.link, offer)
	if !hasRoom || t.isUnsupported(n, offer.Prefix) {
		return
	}
	period := ComputeOfferPeriod(n.link.GetRemoteAccess().Downlink)
	delay := period - (now+time.Duration(n.offerPhase*float64(period)))%period
	if now > n.offeredAt+2*maxOfferPeriod { // The link is idle.
		delay = 0
	}
	n.offeredAt = now
	n.link.Cancel(KindOffer, offer.Prefix)
	message := offer.buildMessage(now)
	message.Delay = delay
	// A full downlink delays acknowledgements, and retransmissions from every neighbor would keep it full.
	// Those that it has ever chosen as pushers, and the checkpoints, make up for a lost offer.
	message.Unacknowledged = n.subscription.Version == 0 && t.recent.isBurstFor(now, n.link.GetRemoteAccess().Downlink)
	if n.subscription.CopyCount > 0 && n.link.MinRoundTrip() > longPathRoundTrip && !n.link.GetRemoteAccess().IsSlow() {
		message.Copies = longPathOfferCopies
	}
	n.hasUnacknowledgedOffers = n.hasUnacknowledgedOffers || message.Unacknowledged
	n.link.Send(message)
}

// buildMessage returns a reliable message that states the true age in each transmission, since the receiver
// derives a deadline from it.
func (o Offer) buildMessage(now time.Duration) link.Message {
	rebuildBody := func(sentAt time.Duration) []byte {
		return Offer{o.Prefix, o.Age + sentAt - now, o.IsPartial, o.Mark}.Encode()
	}
	return link.Message{Kind: KindOffer, Priority: link.PriorityOrder, Body: o.Encode(), RebuildBody: rebuildBody, Key: o.Prefix}
}

// buildOfferMessage is for an offer that n gets whatever its backlog.
func (t *Transfer) buildOfferMessage(now time.Duration, n *neighbor, offer Offer) link.Message {
	offer, _ = t.MarkOffer(now, n.link, offer)
	return offer.buildMessage(now)
}

func (t *Transfer) buildOffer(now time.Duration, prefix uint64) Offer {
	return Offer{Prefix: prefix, Age: t.recent.getAge(now, prefix), IsPartial: !t.isHeld(prefix)}
}

// RepeatOffers follows a period in which l has refused to send offers.
func (t *Transfer) RepeatOffers(now time.Duration, l *link.Link) {
	if n := t.byLink.Get(l); n != nil && (n.isSubscribable || n.subscription.CopyCount > 0) {
		t.offerRecentOrders(now, n)
	}
}

// offerRecentOrders tells a new neighbor of the orders that are still due. Reconciliation would take them for
// orders in flight, and wait for offers that nobody is going to make.
func (t *Transfer) offerRecentOrders(now time.Duration, n *neighbor) {
	orders, remote := t.recent.orders, n.link.GetRemoteAccess()
	// The same list from each neighbor would take the first seconds of a restarted leaf. Its witnesses send one too.
	// Without them, these lists are what reveals a pusher that censors.
	isFirstList := n.subscription.Version == 0 && !n.hasUnacknowledgedOffers
	isBusyLeaf := remote.IsSlow() && !remote.IsRelay && t.recent.isBurstFor(now, remote.Downlink)
	if isFirstList && isBusyLeaf && t.getAccess().IsRelay && t.config.Witnesses.IsAnyAlive(now) {
		orders, n.hasUnacknowledgedOffers = orders[:min(len(orders), initialOfferCount)], true
	}
	for _, order := range orders {
		isReceiver := order.isForwarded || !remote.IsRelay
		if isReceiver && now-order.publishedAt < liveDeadline && t.HasHeader(order.prefix) && !t.isUnsupported(n, order.prefix) {
			if offer, hasRoom := t.MarkOffer(now, n.link, t.buildOffer(now, order.prefix)); hasRoom {
				n.link.Send(offer.buildMessage(now))
			}
		}
	}
}

// stopSources tells the neighbors that still owe pieces of it that the body is complete.
func (t *Transfer) stopSources(now time.Duration, it *item) {
	body := Offer{Prefix: it.prefix, Age: it.getAge(now)}.Encode()
	for _, h := range it.holders {
		if now < h.keptUntil || slices.ContainsFunc(it.requests, func(r *request) bool { return r.source == h.neighbor }) {
			l := h.neighbor.link
			l.Send(link.Message{Kind: KindOffer, Body: body, Unacknowledged: true, Copies: min(l.ComputeCopies(len(body)), 1)})
		}
	}
}

// cancelResponses stops sending n what its offer shows that it has. it is nil if this peer holds the order.
func (t *Transfer) cancelResponses(n *neighbor, offer Offer, it *item) {
	n.link.Cancel(KindEnvelope, offer.Prefix)
	if offer.IsPartial {
		return
	}
	n.link.Cancel(KindOffer, offer.Prefix)
	n.link.Cancel(KindPiece, offer.Prefix)
	if it != nil {
		it.jobs = slices.DeleteFunc(it.jobs, func(j *job) bool { return j.neighbor == n })
	}
}
