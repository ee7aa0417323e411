package broadcast

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/link"
	"marrowbasin.example/quorumcast/internal/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxAnnouncedCount limits the announcements of unknown orders that are kept for one neighbor.
	// Reconciliation repairs whatever is dropped.
	maxAnnouncedCount = 64
	// announcementLifetime is how long an order is remembered after all its announcers were asked in vain.
	announcementLifetime = 20 * time.Second
	// maxRequestBacklog is the downlink backlog above which a single-copy peer requests nothing. It rises with
	// the age of an order, so that old ones are not held back for ever.
	maxRequestBacklog = 1500 * time.Millisecond
	// deferredEnvelopeTimeout is about the time for a rotation and a seal page on a full single-copy link.
	deferredEnvelopeTimeout = 15 * time.Second
	// maxQueuedWait is how long other envelopes can postpone a request.
	maxQueuedWait = 7 * time.Second
	// maxPushWait leaves time for two requests within the 30 s deadline.
	maxPushWait = 5 * time.Second
	// requestTimerResolution bounds how often a flood of announcements can make the peer scan them.
	requestTimerResolution = 10 * time.Millisecond
)

// missingOrder is an announced order whose envelope has not arrived. It may not exist.
type missingOrder struct {
	prefix                   uint64
	announcedAt, requestedAt time.Duration
	offers                   []offer
	requestedCount           int // so many of offers, from the start, were asked
	failedCount              int // and so many did not answer in time
	deadline                 time.Duration
	wasDeferred              bool
	exhausted                bool // every request has timed out
}

// isByteLimited reports whether a link should carry little more than one copy of anything.
func isByteLimited(class record.LinkClass) bool { return class.Metered || class.DownlinkKbit < 500 }

// getRepairCopies returns the number of extra copies of a message that a late order waits for.
func getRepairCopies(class record.LinkClass) int {
	if isSingleCopy(class) {
		return 0
	}
	return 1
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
		order = &missingOrder{prefix: prefix, announcedAt: now, deadline: now + b.getPushWait(o.neighbor)}
		b.missing[prefix] = order
	} else if order.exhausted {
		order.exhausted, order.deadline = false, now
	}
	if o.neighbor.subscription.copies > 0 && isSingleCopy(b.config.Link) && order.requestedCount == 0 {
		order.deadline = now // the only push is not coming
	}
	order.offers = append(order.offers, o)
	b.requestAt = min(b.requestAt, order.deadline)
}

// isSingleCopy reports whether a downlink has no room for a second copy of each envelope during a burst.
func isSingleCopy(class record.LinkClass) bool { return computeAffordableCopies(class) < 2 }

// getPushWait returns how long to wait for a push after the first announcement. The more a needless request costs,
// the longer a peer waits for the retransmission of a lost push.
func (b *Broadcaster) getPushWait(announcer *neighbor) time.Duration {
	timeout := b.getTimeout(announcer)
	switch {
	case isSingleCopy(b.config.Link):
		return min(timeout, maxPushWait)
	case isByteLimited(b.config.Link):
		return timeout / 3
	}
	return timeout / 4
}

// newRequestBudget paces requests so that the envelopes that answer them fit the downlink.
func newRequestBudget(class record.LinkClass) wire.Budget {
	rate := link.ConvertToBytesPerSecond(class.DownlinkKbit) * 0.8
	return wire.NewBudget(rate, max(rate/4, 3*typicalEnvelopeSize))
}

// withdrawRequests tells the other neighbors that may be retransmitting a late envelope to stop.
func (b *Broadcaster) withdrawRequests(prefix uint64, source *neighbor) {
	order := b.missing[prefix]
	if order == nil || order.requestedCount == 0 || !isByteLimited(b.config.Link) {
		return
	}
	for _, n := range b.neighbors {
		if n != source && (n.subscription.copies > 0 || findOffer(order.offers[:order.requestedCount], n) >= 0) {
			n.link.Send(link.Message{Kind: KindPartialAnnounce, Body: encodePrefix(prefix), Unacknowledged: true, Copies: 1})
		}
	}
}

// takeMissing forgets a missing order, withdraws its requests, and returns its offers.
func (b *Broadcaster) takeMissing(prefix uint64) []offer {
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
	if delete(b.missing, prefix); len(b.missing) == 0 {
		b.missing, b.requestAt = nil, wire.Never
	}
	return order.offers
}

// forgetOffers removes the announcements of a neighbor whose link has closed.
func (b *Broadcaster) forgetOffers(n *neighbor) {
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
	}
}

// requestMissing asks further announcers for each overdue order, oldest first.
func (b *Broadcaster) requestMissing(now time.Duration) {
	orders := slices.SortedFunc(maps.Values(b.missing), func(x, y *missingOrder) int {
		return cmp.Or(cmp.Compare(x.announcedAt, y.announcedAt), cmp.Compare(x.prefix, y.prefix))
	})
	deadline := wire.Never
	for _, order := range orders {
		if now >= order.deadline && order.exhausted {
			b.takeMissing(order.prefix)
			continue
		}
		if now >= order.deadline {
			b.requestFromNextAnnouncers(now, order)
		}
		deadline = min(deadline, order.deadline)
	}
	b.requestAt = max(deadline, now+requestTimerResolution)
}

// getRequestTime returns the earliest time for the next request. While a single-copy downlink is full, or envelopes
// keep arriving on it, a late one is probably queued behind them, and a request would only lengthen that queue.
func (b *Broadcaster) getRequestTime(now time.Duration, order *missingOrder) time.Duration {
	if !isSingleCopy(b.config.Link) {
		return now
	}
	if backlog := b.config.Endpoint.DownlinkBacklog(link.PriorityOrder); backlog > maxRequestBacklog+(now-order.announcedAt)/6 {
		return now + backlog/2
	}
	idleAt := b.lastEnvelopeAt + link.ComputeTransmitTime(4*typicalEnvelopeSize, b.config.Link.DownlinkKbit)
	return min(idleAt, max(order.announcedAt, order.requestedAt)+maxQueuedWait)
}

func (b *Broadcaster) requestFromNextAnnouncers(now time.Duration, order *missingOrder) {
	if readyAt := b.getRequestTime(now, order); readyAt > now {
		order.deadline = readyAt
		return
	}
	for ; order.failedCount < order.requestedCount; order.failedCount++ {
		order.offers[order.failedCount].neighbor.updateReliability(0)
	}
	remaining := order.offers[order.requestedCount:]
	if len(remaining) == 0 {
		order.exhausted, order.deadline = true, now+announcementLifetime
		return
	}
	slices.SortStableFunc(remaining, func(x, y offer) int {
		return cmp.Compare(y.neighbor.getWeight(), x.neighbor.getWeight())
	})
	count := order.requestedCount + 1 // doubles the number asked
	if isSingleCopy(b.config.Link) {
		count = 1
	}
	for _, o := range remaining[:min(len(remaining), count)] {
		// A neighbor that seldom answers, or has never offered a real order, costs no budget, so false announcements cannot use it up.
		if o.neighbor.hasOffered && o.neighbor.isReliable() && !b.requestBudget.Take(now, typicalEnvelopeSize) {
			order.deadline = max(order.deadline, b.requestBudget.ReadyAt(now, typicalEnvelopeSize))
			return
		}
		// A request is small, so even a byte-limited peer sends it twice.
		o.neighbor.link.Send(link.Message{Kind: KindRequest, Body: encodePrefix(order.prefix), Key: order.prefix, Copies: 1})
		order.deadline = max(order.deadline, now+b.getTimeout(o.neighbor))
		order.requestedAt = now
		order.requestedCount++
	}
}

// HandleDeferredEnvelope notes that l has answered a request with an envelope that must wait for the chain or
// a seal page. A single-copy peer then asks nobody else for a while, since further copies would delay the chain.
// The envelope is unverified, so this happens once for each order, and only for a link that was asked.
func (b *Broadcaster) HandleDeferredEnvelope(now time.Duration, l *link.Link, encoded []byte) {
	if len(b.missing) == 0 || !isSingleCopy(b.config.Link) {
		return
	}
	envelope, err := record.DecodeEnvelope(b.config.Ledger.Chain().NetworkID(), encoded)
	if err != nil {
		return
	}
	order := b.missing[envelope.ID().Prefix()]
	if order != nil && !order.wasDeferred && findOffer(order.offers[:order.requestedCount], b.byLink.Get(l)) >= 0 {
		order.wasDeferred, order.failedCount, order.deadline = true, order.requestedCount, now+deferredEnvelopeTimeout
	}
}
