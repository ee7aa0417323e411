package reconcile

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

// Requesting the newest orders first does not make them arrive first. Only expressBurstBytes of a partner's responses
// bypass its congestion window, and a receiver whose CPU is saturated acknowledges so late that the window shrinks to
// two packets. So the urgent orders are divided among the partners, and requested again long before their timeout,
// which also grows with the round trip (journal/saturated-rejoin.md).
const (
	// maxUrgentOrders is the number of newest missing small orders that are urgent.
	maxUrgentOrders = 32
	// bulkRoundTripCount is the assumed delay of an urgent order that exceeds its source's expressBurstBytes.
	bulkRoundTripCount = 2

	// minOverdueDelay is above the time of a few retransmissions on a path without queues.
	minOverdueDelay = 2 * time.Second
	// maxOverdueTransfers limits the overdue transfers of one order.
	maxOverdueTransfers = 2
	// overdueBurst transfers may become overdue at once, and then overdueRate each second.
	overdueBurst = maxOverdueTransfers * maxUrgentOrders
	overdueRate  = 0.25
)

// isUrgent reports whether order is among the newest missing small orders. A slow downlink has none:
// it is the bottleneck itself, and cannot spare second copies.
func (r *Reconciler) isUrgent(order *missingOrder) bool {
	small := r.missing.bySize[sizeSmall]
	return !link.IsSlow(r.config.Link) && classifySize(order.PayloadSize) == sizeSmall &&
		(len(small) <= maxUrgentOrders || order.getKey().Compare(small[maxUrgentOrders].getKey()) > 0)
}

// markOverdue lets another partner be asked for an urgent order whose transfer t has taken one and a half round trips,
// while other transfers have completed. t continues, and whichever response arrives first is used.
func (r *Reconciler) markOverdue(now time.Duration, p *partner, t *transfer) {
	f, order := &r.fetcher, t.order
	if t.isOverdue || t.item.IsPiece || order.overdueCount >= maxOverdueTransfers || f.deliveredAt <= t.sentAt || !r.isUrgent(order) {
		return
	}
	if r.isDue(now, t.sentAt+t.queueTime+max(minOverdueDelay, p.link.RoundTrip()*3/2)) && f.overdueBudget.Take(now, 1) {
		t.isOverdue, order.isRequested = true, false
		order.overdueCount++
		p.latency = max(p.latency, now-t.sentAt)
	}
}

func (p *partner) hasOverdueTransfer(order *missingOrder) bool {
	return order.overdueCount > 0 && slices.ContainsFunc(p.transfers, func(t transfer) bool { return t.order == order })
}
