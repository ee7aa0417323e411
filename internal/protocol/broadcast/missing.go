package broadcast

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxAnnouncedCount limits the announcements of unknown orders that are kept for one neighbor.
	// Reconciliation repairs whatever is dropped.
	maxAnnouncedCount = 64
	// deferredEnvelopeTimeout is about the time for a rotation and a seal page on a full single-copy link.
	deferredEnvelopeTimeout = 15 * time.Second
)

// missingOrder is an announced order whose envelope has not arrived. It may not exist.
type missingOrder struct {
	prefix         uint64
	announcedAt    time.Duration
	feederAskedAt  time.Duration // when the present feeder was asked, or 0
	queueTime      time.Duration // for what the feeder has delivered ahead of it, at half the downlink rate
	offers         []offer
	requestedCount int // so many of offers, from the start, were asked
	failedCount    int // and so many did not answer in time
	blamedCount    int // feeders that have failed an audit while it was due
	deadline       time.Duration
	isReserved     bool // the downlink meter has been charged for its envelope
	wasDeferred    bool
	isTrial        bool // other neighbors are asked early
	isOvertaken    bool // the feeder has delivered something that it would send later
	exhausted      bool // every request has timed out
}

// getPendingOffers returns the offers whose requests have not timed out.
func (m *missingOrder) getPendingOffers() []offer { return m.offers[m.failedCount:m.requestedCount] }

// isCredible reports whether a reliable neighbor has announced the order and may still serve it.
func (m *missingOrder) isCredible() bool {
	return !m.exhausted && slices.ContainsFunc(m.offers, func(o offer) bool { return o.neighbor.isReliable() })
}

// isOwed reports whether the order counts against a feeder and feed.requestBudget. One that maxBlamedCount feeders
// have lacked is probably false, and requests for it expose its announcers.
func (m *missingOrder) isOwed() bool { return m.blamedCount < maxBlamedCount && m.isCredible() }

// isNeglected reports whether the feeder has passed over the order, or has used under a quarter of the downlink for earlier ones.
func (m *missingOrder) isNeglected(now time.Duration) bool {
	return m.isOvertaken || 2*m.queueTime < now-max(m.announcedAt, m.feederAskedAt)
}

// listMissing returns the missing orders, oldest first.
func (b *Broadcaster) listMissing() []*missingOrder {
	return slices.SortedFunc(maps.Values(b.missing), func(x, y *missingOrder) int {
		return cmp.Or(cmp.Compare(x.announcedAt, y.announcedAt), cmp.Compare(x.prefix, y.prefix))
	})
}

func (b *Broadcaster) addMissing(now time.Duration, prefix uint64, o offer) {
	order := b.missing[prefix]
	if order != nil {
		if index := findOffer(order.offers, o.neighbor); index >= 0 {
			order.offers[index].whole = order.offers[index].whole || o.whole
			return
		}
	}
	if o.neighbor.announcedCount >= maxAnnouncedCount {
		return
	}
	o.neighbor.announcedCount++
	if order == nil {
		if b.missing == nil {
			b.missing = make(map[uint64]*missingOrder)
		}
		order = &missingOrder{prefix: prefix, announcedAt: now, deadline: wire.Never}
		b.missing[prefix] = order
	}
	switch {
	case order.exhausted:
		order.exhausted, order.deadline = false, now
	case order.requestedCount == 0 && b.feed == nil:
		order.deadline = min(order.deadline, now+b.getPushWait(o.neighbor))
	}
	order.offers = append(order.offers, o)
	if b.feed != nil {
		b.handleFedAnnouncement(now, o.neighbor, order)
	}
	b.scheduleRequests(now, order.deadline)
}

// withdrawRequests tells the other neighbors that may be retransmitting a late envelope to stop.
func (b *Broadcaster) withdrawRequests(prefix uint64, source *neighbor) {
	order := b.missing[prefix]
	if order == nil || order.requestedCount == 0 && order.feederAskedAt == 0 || !isByteLimited(b.config.Link) {
		return
	}
	for _, n := range b.neighbors {
		if n != source && (n.subscription.copies > 0 || findOffer(order.offers[:order.requestedCount], n) >= 0) {
			n.link.Send(link.Message{Kind: KindPartialAnnounce, Body: encodePrefix(prefix), Unacknowledged: true, Copies: 1})
		}
	}
}

// takeMissing forgets a missing order, cancels its requests, and returns its offers. source delivered it, or is nil.
func (b *Broadcaster) takeMissing(now time.Duration, prefix uint64, source *neighbor) []offer {
	order := b.missing[prefix]
	if order == nil {
		return nil
	}
	for index, o := range order.offers {
		o.neighbor.announcedCount--
		if index < order.requestedCount {
			o.neighbor.link.Cancel(KindRequest, prefix)
		}
	}
	if order.feederAskedAt > 0 && b.feed.feeder != nil {
		b.feed.feeder.link.Cancel(KindRequest, prefix)
	}
	if findOffer(order.getPendingOffers(), source) >= 0 {
		source.isAnswering = true
	}
	if order.isReserved {
		b.config.Endpoint.ReserveDownlink(-typicalEnvelopeSize)
	}
	if delete(b.missing, prefix); len(b.missing) == 0 {
		b.missing, b.requestAt, b.waitingCount = nil, wire.Never, 0
	}
	if b.waitingCount > 0 {
		b.scheduleRequests(now, now)
	}
	return order.offers
}

// forgetOffers removes the announcements of a neighbor whose link has closed.
func (b *Broadcaster) forgetOffers(now time.Duration, n *neighbor) {
	for prefix, order := range b.missing {
		index := findOffer(order.offers, n)
		if index < 0 {
			continue
		}
		if order.offers = slices.Delete(order.offers, index, index+1); len(order.offers) == 0 {
			delete(b.missing, prefix)
		}
		if index < order.requestedCount {
			order.requestedCount--
		}
		if index < order.failedCount {
			order.failedCount--
		}
		b.scheduleRequests(now, now)
	}
}

// HandleDeferredEnvelope notes that l has answered a request with an envelope that must wait for the chain or
// a seal page. A single-copy peer then asks nobody else for a while, since further copies would delay the chain.
// The envelope is unverified, so this happens once for each order, and only for a link that was asked.
func (b *Broadcaster) HandleDeferredEnvelope(now time.Duration, l *link.Link, encoded []byte) {
	if len(b.missing) == 0 || !isSingleCopy(b.config.Link) {
		return
	}
	envelope, err := record.DecodeEnvelope(b.config.OrderSet.Chain().NetworkID(), encoded)
	if err != nil {
		return
	}
	order := b.missing[envelope.ID().Prefix()]
	if order != nil && !order.wasDeferred && findOffer(order.offers[:order.requestedCount], b.byLink.Get(l)) >= 0 {
		order.wasDeferred, order.failedCount, order.deadline = true, order.requestedCount, now+deferredEnvelopeTimeout
	}
}
