package link

import (
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// uplinkUtilization keeps the modem's queue empty, so that priorities take effect here.
	uplinkUtilization = 0.97
	// A downlink of referenceDownlinkKbit adds as much weight as an uplink of that rate. A slower one adds
	// more, up to maxSlownessWeight.
	referenceDownlinkKbit = 2000
	maxSlownessWeight     = 16000
)

// Flush reports closed links, and sends what the uplink allows: strictly by priority, and one packet
// for each link in turn within a priority. Call it after every event or batch of events.
func (e *Endpoint) Flush(now time.Duration) {
	e.now = now
	for index := 0; index < len(e.closing); index++ { // a handler may close more links
		e.finishClose(now, e.closing[index])
	}
	clear(e.closing)
	e.closing = e.closing[:0]
	e.runMeasurements(now)

	for _, l := range e.dirty {
		e.scheduleLink(now, l)
	}
	e.sendAt = wire.Never
	for priority := PriorityControl; priority < priorityCount; {
		if e.ready[priority].isEmpty() {
			priority++
			continue
		}
		if e.pacer.Available(now) < 0 {
			e.sendAt = e.pacer.ReadyAt(now, 0)
			break
		}
		l := e.ready[priority].pop()
		l.scheduled[priority] = false
		l.markDirty()
		l.discardExpired(now, priority)
		if l.hasPacketReady(now, priority) {
			l.sendPacket(now, priority)
			e.scheduleLink(now, l)
			priority = PriorityControl // the packet may have released delayed frames
		}
	}
	for _, l := range e.dirty {
		l.dirty = false
		if !l.closed {
			e.timers.setDeadline(l.heapIndex, l.computeDeadline(now))
		}
	}
	clear(e.dirty)
	e.dirty = e.dirty[:0]
}

// discardExpired applies Message.ExpiresAt to the head of one queue.
func (l *Link) discardExpired(now time.Duration, priority Priority) {
	queue := &l.sender.queues[priority]
	var discardedNumber uint64
	for f := queue.peek(); f != nil && f.expiresAt != 0 && now > f.expiresAt; f = queue.peek() {
		if f.number != 0 && f.number != discardedNumber && (f.started || f.index > 0) { // Its receiver may hold a fragment.
			return
		}
		discardedNumber = f.number
		l.discardedBytes[priority] += f.getDataSize()
		l.finishFrame(f)
	}
}

// TakeDiscardedBytes returns the size of the messages of one priority that have expired since the last call.
func (l *Link) TakeDiscardedBytes(priority Priority) int {
	byteCount := l.discardedBytes[priority]
	l.discardedBytes[priority] = 0
	return byteCount
}

func (e *Endpoint) scheduleLink(now time.Duration, l *Link) {
	for priority := range priorityCount {
		if !l.scheduled[priority] && l.hasPacketReady(now, priority) {
			l.scheduled[priority] = true
			e.ready[priority].push(l, l.getWeight(priority))
		}
	}
}

// HandleTimer runs the timers that are due.
func (e *Endpoint) HandleTimer(now time.Duration) {
	e.now = now
	if now >= e.sessions.NextDeadline() {
		e.sessions.HandleTimer(now)
	}
	for len(e.timers) > 0 && e.timers[0].deadline <= now {
		l := e.timers[0].link
		e.timers.setDeadline(0, wire.Never) // until Flush computes the next
		if !l.closed {
			l.handleTimer(now)
		}
	}
}

// NextDeadline returns the time at which to call HandleTimer and Flush. It is valid after Flush.
func (e *Endpoint) NextDeadline() time.Duration {
	deadline := min(e.sendAt, e.access.measureAt, e.sessions.NextDeadline())
	if len(e.timers) > 0 {
		deadline = min(deadline, e.timers[0].deadline)
	}
	return deadline
}

// linkQueue orders the links that wait for the uplink at one priority, by self-clocked fair queueing.
type linkQueue struct {
	entries     []linkQueueEntry // in order of turn, from start
	start       int
	virtualTime float64
}

type linkQueueEntry struct {
	link *Link
	turn float64
}

func (q *linkQueue) isEmpty() bool { return q.start == len(q.entries) }

// push gives l turns in proportion to weight. With equal weights the queue is first in, first out.
func (q *linkQueue) push(l *Link, weight float64) {
	turn := q.virtualTime + 1/weight
	offset := sort.Search(len(q.entries)-q.start, func(offset int) bool { return q.entries[q.start+offset].turn > turn })
	q.entries = slices.Insert(q.entries, q.start+offset, linkQueueEntry{l, turn})
}

func (q *linkQueue) pop() *Link {
	entry := q.entries[q.start]
	q.virtualTime = entry.turn
	if q.start++; 2*q.start >= len(q.entries) {
		q.entries, q.start = slices.Delete(q.entries, 0, q.start), 0
	}
	return entry.link
}

// getWeight returns the link's share of the uplink within one priority. Live orders favor the neighbors that pass
// them on fastest, and those whose downlink is too slow to make up for lost time (journal/body-transfer.md).
func (l *Link) getWeight(priority Priority) float64 {
	if priority != PriorityOrder && priority != PriorityBody {
		return 1
	}
	class := &l.claims.remote
	slowness := referenceDownlinkKbit / class.Downlink.Kbit()
	return class.Uplink.Kbit() + min(referenceDownlinkKbit*slowness*slowness, maxSlownessWeight)
}
