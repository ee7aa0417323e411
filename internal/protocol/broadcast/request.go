package broadcast

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// announcementLifetime is how long an order is remembered after all its announcers were asked in vain.
	announcementLifetime = 20 * time.Second
	// minRequestWindow keeps a very slow link busy while some envelopes await retransmission.
	minRequestWindow = 5
	maxRequestWindow = 1024
	// maxRepairCopies limits the extra copies of an envelope that a request can ask for.
	maxRepairCopies = 2
	// A slow peer asks for one more copy after each repairCopyInterval since the announcement, or singleRepairCopyInterval if it
	// has room for only one.
	repairCopyInterval       = 5500 * time.Millisecond
	singleRepairCopyInterval = 9 * time.Second
	// minSlowPendingCount requests may go at once to a neighbor of a slow peer, which seldom has an earlier answer to go by.
	minSlowPendingCount = 3
	// requestTimerResolution bounds how often a flood of announcements can make the peer scan them.
	requestTimerResolution = 10 * time.Millisecond
)

// getRepairCopies returns the number of extra copies of a requested envelope. On a slow downlink, which has
// time for few attempts, it grows with the time since the announcement.
func getRepairCopies(receiver record.LinkClass, age time.Duration) int {
	switch {
	case isSingleCopy(receiver):
		return min(int(age/singleRepairCopyInterval), maxRepairCopies)
	case link.IsSlow(receiver):
		return min(int(age/repairCopyInterval), maxRepairCopies)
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
	case isByteLimited(b.config.Link):
		return timeout / 3
	}
	return timeout / 4
}

func (b *Broadcaster) getRequestTimeout(n *neighbor) time.Duration {
	if b.feed != nil {
		return b.getReplyTime(n) + b.getGapLimit(n)*4/5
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
	orders := b.listMissing()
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
		case b.feed != nil && order.isCredible() && now < b.selectRequestBudget(now).ReadyAt(now, 0):
			deadline = min(deadline, b.selectRequestBudget(now).ReadyAt(now, 0), now+time.Second)
		case freeCount > 0:
			freeCount -= b.requestFromNextAnnouncers(now, order, b.countNextRequests(order), windowCount)
		}
		if now < order.deadline {
			deadline = min(deadline, order.deadline)
		} else if b.feed == nil || order.isOwed() && order.isNeglected(now) {
			waitingCount++
		}
	}
	b.requestAt, b.waitingCount = wire.Never, waitingCount
	b.scheduleRequests(now, deadline)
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

// sendRequest returns the number of copies of the envelope that it asks for. A request is small, so even a byte-limited peer repeats it.
func (b *Broadcaster) sendRequest(now time.Duration, n *neighbor, order *missingOrder) int {
	copies := getRepairCopies(b.config.Link, now-order.announcedAt)
	b.sendControl(n, link.Message{Kind: KindRequest, Body: append(encodePrefix(order.prefix), byte(copies)), Key: order.prefix, Copies: 1})
	n.service.askedAt = now
	return 1 + copies
}

// countNextRequests returns the number of further announcers to ask, which doubles the number asked. A slow peer with room for it starts with two.
func (b *Broadcaster) countNextRequests(order *missingOrder) int {
	if b.feed != nil && (!isSingleCopy(b.config.Link) || order.isTrial && order.requestedCount == 0) {
		return order.requestedCount + 2
	}
	return order.requestedCount + 1
}

// requestFromNextAnnouncers asks up to count announcers, and returns the number of requests that it sends.
func (b *Broadcaster) requestFromNextAnnouncers(now time.Duration, order *missingOrder, count, windowCount int) (sentCount int) {
	pendingLimit := max(1, windowCount/6)
	if b.feed != nil {
		pendingLimit = max(pendingLimit, minSlowPendingCount)
	}
	canRequest := func(n *neighbor) bool { return n.isAnswering || n.pendingCount < pendingLimit }
	rank := func(o offer) float64 {
		switch n := o.neighbor; {
		case !canRequest(n):
			return -1
		case b.isFeeder(n): // it has been asked already
			return 0
		case b.feed != nil:
			return b.rateSource(now, n)
		default:
			return n.getWeight()
		}
	}
	remaining := order.offers[order.requestedCount:]
	slices.SortStableFunc(remaining, func(x, y offer) int { return cmp.Compare(rank(y), rank(x)) })
	for _, o := range remaining[:min(len(remaining), count)] {
		if !canRequest(o.neighbor) {
			break
		}
		if copyCount := b.sendRequest(now, o.neighbor, order); b.feed != nil && order.isOwed() && o.neighbor.isReliable() {
			b.selectRequestBudget(now).Charge(now, float64(copyCount))
		}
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
