package broadcast

import (
	"errors"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// envelopeHeadroom is the share of their own rate that envelopes, which arrive at random times, keep free of bodies.
	envelopeHeadroom = 0.55
	// Repeated envelopes, and those refused without proof, cause no ban. A neighbor that sends more than refusalBurst of them, and
	// then more than one in each refusalInterval, has its envelopes dropped unread. The specified peak rate is below that.
	refusalInterval = 500 * time.Millisecond
	refusalBurst    = 16
	// lateEnvelopeAge is by how much an order that is still being pushed may be older than the newest.
	lateEnvelopeAge = time.Minute
	// maxDependentCount limits the relays to which a leaf forwards orders.
	maxDependentCount = 2
	// maxIdleEnvelopeCount unacknowledged envelopes are no backlog.
	maxIdleEnvelopeCount = 6
	// maxRequestCredit limits the requests that a neighbor can save up.
	maxRequestCredit = 256
)

// offer records that a neighbor has an order's envelope, and whether it has the body too.
type offer struct {
	neighbor *neighbor
	whole    bool
}

func findOffer(offers []offer, n *neighbor) int {
	return slices.IndexFunc(offers, func(o offer) bool { return o.neighbor == n })
}

// newPushBudget limits pushes to half the uplink, and to a quarter of a second for one order.
// Neighbors beyond the budget get announcements, whatever they subscribed to.
func newPushBudget(class record.LinkClass) wire.Budget {
	rate := link.ConvertToBytesPerSecond(class.UplinkKbit)
	return wire.NewBudget(rate/2, max(rate/4, 3*typicalEnvelopeSize))
}

// chargeRefusal counts an envelope of n that was of no use, against both the CPU and the downlink.
func (n *neighbor) chargeRefusal(now time.Duration, wastedSize int) {
	if s := &n.service; s.solicitedCount > 0 && now-s.askedAt < failureMemory {
		s.solicitedCount--
	} else {
		n.link.ChargeWaste(wastedSize)
	}
	n.refusalDebtUntil = max(n.refusalDebtUntil, now) + refusalInterval
}

// estimateWaste discounts the duplicate of a new order, since an honest push can lose the race against reconciliation.
func (b *Broadcaster) estimateWaste(id record.OrderID, envelopeSize int) int {
	entry, _ := b.config.OrderSet.Index().Find(id)
	if b.config.OrderSet.NewestIssuedAt()-entry.IssuedAt < lateEnvelopeAge.Milliseconds() {
		return envelopeSize / 4
	}
	return envelopeSize
}

func (b *Broadcaster) handleEnvelope(now time.Duration, n *neighbor, envelope []byte, whole bool) error {
	if n.refusalDebtUntil-now > refusalBurst*refusalInterval {
		n.link.ChargeWaste(len(envelope))
		return nil
	}
	order, id, err := b.config.OrderSet.Verify(envelope)
	switch {
	case err == nil && isSingleCopy(b.config.Link):
		b.config.Endpoint.ReserveDownlink(int(float64(len(envelope)+packetOverhead) * envelopeHeadroom))
	case err == nil, errors.Is(err, orderset.ErrDuplicate):
	case errors.Is(err, orderset.ErrSealPending): // honest neighbors send these around every rotation
		n.chargeRefusal(now, 0)
		return nil
	case errors.Is(err, record.ErrUnknownGeneration) && b.isFeeder(n): // it has overtaken its sender's head
		n.chargeRefusal(now, len(envelope)/4)
		return nil
	default:
		n.chargeRefusal(now, len(envelope))
		return keepMisbehavior(err)
	}
	n.service.offeredAt = now
	if b.handleKnownOffer(now, id.Prefix(), offer{n, whole}) {
		if !b.creditOffer(now, n, id.Prefix(), offerPushed) {
			n.chargeRefusal(now, b.estimateWaste(id, len(envelope)))
		}
		return nil
	}
	if !slices.Contains(b.recent.prefixes[:], id.Prefix()) {
		b.addRecentOrder(now, id.Prefix())
		b.orderCount++
		b.scheduleReview(now)
		b.creditOffer(now, n, id.Prefix(), offerPushedFirst)
	} else if !b.creditOffer(now, n, id.Prefix(), offerPushed) { // an earlier copy could not be stored or fetched
		n.chargeRefusal(now, len(envelope))
	}
	publishedAt := now
	if b.feed != nil {
		publishedAt = b.handleFedEnvelope(now, n, order)
	}
	b.withdrawRequests(id.Prefix(), n)
	offers := b.takeMissing(now, id.Prefix(), n)
	if index := findOffer(offers, n); index >= 0 {
		offers[index].whole = offers[index].whole || whole
		n.updateReliability(1)
	} else {
		offers = append(offers, offer{n, whole})
	}
	for _, o := range offers {
		if o.neighbor != n {
			b.creditOffer(now, o.neighbor, id.Prefix(), offerAnnounced)
		}
	}
	forwarding := b.isRelay() || !n.isRelay
	if order.Header().Body != nil {
		b.startFetch(now, publishedAt, order, offers, forwarding)
	} else if err := b.config.OrderSet.Accept(now, orderset.Write{Order: order, Origin: orderset.OriginLive}); err != nil {
		return keepMisbehavior(err)
	} else {
		b.offerOrder(now, order, true, b.selectLacking(offers, forwarding))
	}
	return nil
}

func (b *Broadcaster) handleAnnouncement(now time.Duration, n *neighbor, prefix uint64, whole bool) {
	n.service.offeredAt = now
	if b.handleKnownOffer(now, prefix, offer{n, whole}) {
		b.creditOffer(now, n, prefix, offerAnnounced)
	} else {
		b.addMissing(now, prefix, offer{n, whole})
	}
}

// handleKnownOffer processes an offer of an order whose envelope this peer has. It returns false for any other.
func (b *Broadcaster) handleKnownOffer(now time.Duration, prefix uint64, o offer) bool {
	t := b.findTransfer(prefix)
	if _, held := b.config.OrderSet.FindByPrefix(prefix); !held && t == nil {
		return false
	}
	l := o.neighbor.link
	l.Cancel(KindPartialEnvelope, prefix)
	if t == nil {
		l.Cancel(KindEnvelope, prefix)
		l.Cancel(KindAnnounce, prefix)
	} else {
		b.handleTransferOffer(now, t, o)
	}
	return true
}

// selectLacking returns a filter for the neighbors that this peer serves and that made none of the offers.
// A peer that is not forwarding serves only leaves, which link to it when no relay is within their reach,
// and the relays that depend on it.
func (b *Broadcaster) selectLacking(offers []offer, forwarding bool) func(*neighbor) bool {
	return func(n *neighbor) bool {
		return (forwarding || !n.isRelay || b.isDependent(n)) && findOffer(offers, n) < 0
	}
}

// isDependent reports whether the relay n has subscribed to this leaf, which it does only if other relays
// bring it no orders. That is a claim, so only maxDependentCount relays can make a leaf upload.
func (b *Broadcaster) isDependent(n *neighbor) bool {
	if n.pushCopies == 0 {
		return false
	}
	earlierCount := 0
	for _, other := range b.neighbors[:slices.Index(b.neighbors, n)] {
		if other.isRelay && other.pushCopies > 0 {
			earlierCount++
		}
	}
	return earlierCount < maxDependentCount
}

// Spread offers an order that the order set has accepted by publication or by reconciliation.
// source is the link that it came from, or nil.
func (b *Broadcaster) Spread(now time.Duration, order *record.VerifiedOrder, source *link.Link) {
	var offers []offer
	forwarding := true
	if source != nil {
		b.orderCount++ // no neighbor has offered it, which lowers their offer rates
		b.scheduleReview(now)
		offers, forwarding = []offer{{b.byLink.Get(source), true}}, b.isRelay() || !overlay.IsRelay(source.Certificate().Link)
	}
	if !slices.Contains(b.recent.prefixes[:], order.ID().Prefix()) {
		slot := b.addRecentOrder(now, order.ID().Prefix())
		for _, n := range b.neighbors { // an echo is no offer
			n.subscription.creditedSlots |= 1 << slot
		}
		if b.recent.lateSlots &^= 1 << slot; source != nil {
			b.recent.lateSlots |= 1 << slot
		} else if !b.isRelay() || !slices.ContainsFunc(b.neighbors, func(n *neighbor) bool { return n.link.IsResponsive() }) {
			b.recent.publishedSlots |= 1 << slot
		}
	}
	if order.Header().Body != nil {
		if b.findTransfer(order.ID().Prefix()) != nil { // handleAccepted has completed its fetch, and offered it
			return
		}
		b.addTransfer(now, order, forwarding)
	}
	// Every hub gets a published order pushed: none can have it yet, and few may have subscribed to this peer.
	lacking := b.selectLacking(offers, forwarding)
	isEntryHub := func(n *neighbor) bool { return source == nil && overlay.IsHub(*n.class) }
	b.offerOrderCopies(now, order, true, 1, isEntryHub)
	b.offerOrder(now, order, true, func(n *neighbor) bool { return lacking(n) && !isEntryHub(n) })
}

// offerOrder pushes or announces an order to the selected neighbors, as they have subscribed.
func (b *Broadcaster) offerOrder(now time.Duration, order *record.VerifiedOrder, whole bool, selected func(*neighbor) bool) {
	b.offerOrderCopies(now, order, whole, 0, selected)
}

// offerOrderCopies treats each selected neighbor as subscribed to at least minCopies.
func (b *Broadcaster) offerOrderCopies(now time.Duration, order *record.VerifiedOrder, whole bool, minCopies uint8, selected func(*neighbor) bool) {
	prefix, envelope := order.ID().Prefix(), order.Encode()
	encodedPrefix, cost := encodePrefix(prefix), float64(len(envelope)+packetOverhead)
	for _, n := range b.neighbors {
		if !selected(n) {
			continue
		}
		if b.isTooLateFor(n, prefix) { // this peer may be its only neighbor
			b.config.OnOffersDropped(now, n.link)
			continue
		}
		b.dropStaleOffers(now, n)
		if max(n.pushCopies, minCopies) == 0 || slices.Contains(n.heldTags, uint16(prefix)) || !b.pushBudget.Take(now, cost) {
			announce(now, n, prefix, encodedPrefix, whole)
			continue
		}
		if link.IsSlow(*n.class) { // handleSubscribe may replace this push with an announcement
			n.addRequestCredit()
		}
		copies := 0 // a body waits for its envelope, so that one is worth two copies in any case
		if n.pushCopies > 1 && (!n.hasBacklog() || order.Header().Body != nil) && b.pushBudget.Take(now, cost) {
			copies = 1
		}
		b.sendEnvelope(now, n, prefix, order.Header().IssuedAt, envelope, whole, copies)
	}
}

func announce(now time.Duration, n *neighbor, prefix uint64, encodedPrefix []byte, whole bool) {
	kind := KindPartialAnnounce
	if whole {
		kind = KindAnnounce
	}
	n.addRequestCredit()
	delay := getAnnouncementPeriod(*n.class)
	if now > n.announcedAt+2*delay { // the first order of a burst tells whether the feeder works
		delay = 0
	}
	if n.announcedAt = now; delay > 0 { // neighbors differ in phase, so one of them is always about to send
		delay -= (now + n.announcementPhase) % delay
	}
	n.link.Send(link.Message{Kind: kind, Priority: link.PriorityOrder, Body: encodedPrefix, Key: prefix, Delay: delay})
}

func (n *neighbor) addRequestCredit() { n.requestCredit = min(n.requestCredit+1, maxRequestCredit) }

// hasBacklog reports whether a second copy would delay other data for a slow neighbor.
func (n *neighbor) hasBacklog() bool {
	return link.IsSlow(*n.class) && (n.link.QueuedBytes(link.PriorityBody) > 0 || n.link.QueuedBytes(link.PriorityOrder) > maxIdleEnvelopeCount*typicalEnvelopeSize)
}

func (b *Broadcaster) sendEnvelope(now time.Duration, n *neighbor, prefix uint64, issuedAt int64, envelope []byte, whole bool, copies int) {
	kind := KindPartialEnvelope
	if whole {
		kind = KindEnvelope
	}
	message := link.Message{Kind: kind, Priority: link.PriorityOrder, Body: envelope, Key: prefix, OrderPrefix: prefix, Copies: copies, RetryCopies: getRetryCopies(*n.class, copies)}
	if link.IsSlow(*n.class) { // a requested order must not wait behind newer pushes
		message.Rank = uint32(issuedAt / time.Second.Milliseconds())
	}
	n.link.Send(message)
	if whole && link.IsSlow(*n.class) {
		b.sendAdvance(now, n, prefix)
	}
}

func (b *Broadcaster) handleRequest(now time.Duration, n *neighbor, prefix uint64, copies int) {
	if b.restoreTransfer(now, n, prefix); n.requestCredit > 0 && b.sendHeldEnvelope(now, n, prefix, copies) {
		n.requestCredit--
	}
}

// sendHeldEnvelope sends an envelope that n has asked for, and reports whether that took any work.
func (b *Broadcaster) sendHeldEnvelope(now time.Duration, n *neighbor, prefix uint64, copies int) bool {
	if link.IsSlow(*n.class) && n.link.IsPending(KindEnvelope, prefix) {
		return false
	}
	if t := b.findTransfer(prefix); t != nil && b.config.OrderSet.Chain().ContainsSigners(t.order) {
		b.sendEnvelope(now, n, prefix, t.order.Header().IssuedAt, t.order.Encode(), t.fetch == nil, copies)
		return true
	}
	id, isHeld := b.config.OrderSet.FindByPrefix(prefix)
	if !isHeld {
		return false
	}
	// A large order without a transfer is not a live one, and this peer would not serve its pieces.
	if envelope, body, err := b.config.OrderSet.Load(id); err == nil && body == nil {
		entry, _ := b.config.OrderSet.Index().Find(id)
		b.sendEnvelope(now, n, prefix, entry.IssuedAt, envelope, true, copies)
	}
	return true
}
