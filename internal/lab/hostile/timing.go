package hostile

import (
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// maxDelayedCount limits a delayQueue. It is more than 100 Mbit/s carry in maxHoldTime.
const maxDelayedCount = 1 << 17

// delayQueue holds outgoing messages, in the order of their release.
type delayQueue struct{ entries []delayedMessage }

type delayedMessage struct {
	link      *link.Link
	message   link.Message
	releaseAt time.Duration
}

// addMessage drops message if the queue is full.
func (q *delayQueue) addMessage(now, holdTime time.Duration, a *attacker, l *link.Link, message link.Message) {
	if message.ExpiresAt != 0 {
		message.ExpiresAt += holdTime
	}
	if len(q.entries) < maxDelayedCount {
		index := sort.Search(len(q.entries), func(index int) bool { return q.entries[index].releaseAt > now+holdTime })
		q.entries = slices.Insert(q.entries, index, delayedMessage{l, message, now + holdTime})
		a.stepAt = min(a.stepAt, now+holdTime)
	}
}

// releaseMessages sends the messages that are due, and returns the time of the next.
func (q *delayQueue) releaseMessages(now time.Duration, a *attacker) time.Duration {
	for ; len(q.entries) > 0; q.entries = q.entries[1:] {
		next := &q.entries[0]
		if now < next.releaseAt {
			return next.releaseAt
		}
		a.sendMessage(next.link, next.message)
	}
	q.entries = nil
	return wire.Never
}

// publicationCursor follows the orders of the plan as they become public.
type publicationCursor struct{ nextIndex int }

// visitNewOrders visits each order that was published since the last call and within the last second.
// It returns the time of the next publication.
func (c *publicationCursor) visitNewOrders(now time.Duration, v *fleetView, visit func(*workload.Order)) time.Duration {
	publishedCount := v.countPublishedOrders(now)
	c.nextIndex = max(c.nextIndex, v.countPublishedOrders(now-time.Second), v.plan.HistoryCount)
	for ; c.nextIndex < publishedCount; c.nextIndex++ {
		if order := &v.workload.Orders[c.nextIndex]; order.Verified != nil {
			visit(order)
		}
	}
	if publishedCount == len(v.plan.Orders) {
		return wire.Never
	}
	return v.timeZero + v.plan.Orders[publishedCount].At
}
