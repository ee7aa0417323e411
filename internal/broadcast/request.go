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
	// announcementLifetime is how long an order is remembered after all its announcers were asked in vain.
	announcementLifetime = 20 * time.Second
	// maxPushWait leaves time for two requests within the 30 s deadline.
	maxPushWait = 5 * time.Second
	// minRequestWindow keeps a very slow link busy while some envelopes await retransmission.
	minRequestWindow = 5
	maxRequestWindow = 1024
	// minBehindCount orders that wait for a full window mean that the downlink has fallen behind.
	minBehindCount = 3
	// requestTimerResolution bounds how often a flood of announcements can make the peer scan them.
	requestTimerResolution = 10 * time.Millisecond
)

// getRepairCopies returns the number of extra copies of a requested envelope. A slow peer asks a second neighbor instead.
func getRepairCopies(class record.LinkClass) int {
	if isSlow(class) {
		return 0
	}
	return 1
}

// getPushWait returns how long to wait for a push, or a better offer, after an announcement.
// The more a needless request costs, the longer a peer waits for the retransmission of a lost push.
func (b *Broadcaster) getPushWait(announcer *neighbor) time.Duration {
	timeout := b.getTimeout(announcer)
	switch {
	case !announcer.isReliable() && isByteLimited(b.config.Link):
		return timeout
	case b.pushLinkCount == 0 || (b.pushLinkCount == 1 && announcer.subscription.copies > 0):
		return 0
	case isSingleCopy(b.config.Link):
		return min(timeout, maxPushWait)
	case isByteLimited(b.config.Link):
		return timeout / 3
	}
	return timeout / 4
}

// getRequestTimeout gives the only neighbor that a single-copy peer asks the time to retransmit once.
func (b *Broadcaster) getRequestTimeout(n *neighbor) time.Duration {
	if isSingleCopy(b.config.Link) {
		return b.getTimeout(n) * 8 / 5
	}
	return b.getTimeout(n)
}

// computeRequestWindow returns the number of requests that keep the downlink busy without overflowing its queue.
func (b *Broadcaster) computeRequestWindow() int {
	envelopeTime := link.ComputeTransmitTime(typicalEnvelopeSize, b.config.Link.DownlinkKbit)
	return max(minRequestWindow, int(min((2*b.bestRoundTrip+downlinkQueueTarget)/max(envelopeTime, 1), maxRequestWindow)))
}

func (b *Broadcaster) scheduleRequests(now, deadline time.Duration) {
	b.requestAt = min(b.requestAt, max(deadline, now+requestTimerResolution))
}

// requestMissing asks further announcers for the overdue orders, oldest first, as far as the window allows.
//
// Only requests to neighbors that answered their last one count against the window. Any other neighbor gets few at a time.
// So false announcements hold the window for one timeout at most, and to regain it their sender must be asked for a real order.
func (b *Broadcaster) requestMissing(now time.Duration) {
	orders := slices.SortedFunc(maps.Values(b.missing), func(x, y *missingOrder) int {
		return cmp.Or(cmp.Compare(x.announcedAt, y.announcedAt), cmp.Compare(x.prefix, y.prefix))
	})
	b.expireRequests(now, orders)
	windowCount := b.computeRequestWindow()
	freeCount := windowCount
	for _, n := range b.neighbors {
		if n.isAnswering {
			freeCount -= n.pendingCount
		}
	}
	deadline, waitingCount := wire.Never, 0
	for _, order := range orders {
		switch {
		case now < order.deadline:
		case order.exhausted:
			b.takeMissing(now, order.prefix, nil)
			continue
		case order.requestedCount == len(order.offers):
			order.exhausted, order.deadline = true, now+announcementLifetime
			for _, o := range order.offers {
				b.config.OnWithheld(now, o.neighbor.link)
			}
		case freeCount > 0:
			freeCount -= b.requestFromNextAnnouncers(now, order, windowCount)
		}
		if now < order.deadline {
			deadline = min(deadline, order.deadline)
		} else {
			waitingCount++
		}
	}
	b.requestAt, b.waitingCount = wire.Never, waitingCount
	b.scheduleRequests(now, deadline)
	// Pushes of new orders would overtake those that wait, so they stop until the peer has caught up.
	if b.isBehind && countCredible(orders) < minBehindCount || !b.isBehind && freeCount <= 0 && min(waitingCount, countCredible(orders)) >= minBehindCount {
		b.isBehind, b.reviewAt = !b.isBehind, now
	}
}

// countCredible returns the number of orders that a reliable neighbor has announced and may still serve.
func countCredible(orders []*missingOrder) (count int) {
	for _, order := range orders {
		if !order.exhausted && slices.ContainsFunc(order.offers, func(o offer) bool { return o.neighbor.isReliable() }) {
			count++
		}
	}
	return count
}

// expireRequests ends the requests that have timed out, and counts the others of each neighbor.
func (b *Broadcaster) expireRequests(now time.Duration, orders []*missingOrder) {
	for _, n := range b.neighbors {
		n.pendingCount = 0
	}
	var failed []*neighbor
	for _, order := range orders {
		for _, o := range order.getPendingOffers() {
			if now < order.deadline {
				o.neighbor.pendingCount++
				continue
			}
			order.failedCount++
			if !slices.Contains(failed, o.neighbor) { // requests that time out together have probably shared a lost packet
				failed, o.neighbor.isAnswering = append(failed, o.neighbor), false
				o.neighbor.updateReliability(0)
			}
		}
	}
}

// requestFromNextAnnouncers returns the number of requests that it sends.
func (b *Broadcaster) requestFromNextAnnouncers(now time.Duration, order *missingOrder, windowCount int) (sentCount int) {
	canRequest := func(n *neighbor) bool { return n.isAnswering || n.pendingCount < max(1, windowCount/6) }
	rank := func(o offer) float64 {
		if !canRequest(o.neighbor) {
			return 0
		}
		return o.neighbor.getWeight()
	}
	remaining := order.offers[order.requestedCount:]
	slices.SortStableFunc(remaining, func(x, y offer) int { return cmp.Compare(rank(y), rank(x)) })
	count := order.requestedCount + 1 // doubles the number asked
	if isSingleCopy(b.config.Link) {
		count = max(1, order.requestedCount)
	} else if isSlow(b.config.Link) {
		count++
	}
	for _, o := range remaining[:min(len(remaining), count)] {
		if !canRequest(o.neighbor) {
			break
		}
		// A request is small, so even a byte-limited peer repeats it.
		o.neighbor.link.Send(link.Message{Kind: KindRequest, Body: encodePrefix(order.prefix), Key: order.prefix, Copies: 1})
		o.neighbor.pendingCount++
		order.deadline = max(order.deadline, now+b.getRequestTimeout(o.neighbor))
		order.requestedCount++
		sentCount++
		if o.neighbor.isAnswering && !order.isReserved && isByteLimited(b.config.Link) {
			order.isReserved = true
			b.config.Endpoint.ReserveDownlink(typicalEnvelopeSize)
		}
	}
	return sentCount
}
