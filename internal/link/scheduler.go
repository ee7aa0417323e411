package link

import (
	"time"

	"marrowbasin.example/quorumcast/internal/wire"
)

// uplinkUtilization keeps the modem's queue empty, so that priorities take effect here.
const uplinkUtilization = 0.97

// Flush reports closed links, and sends what the uplink allows: strictly by priority, and one packet
// for each link in turn within a priority. Call it after every event or batch of events.
func (e *Endpoint) Flush(now time.Duration) {
	e.now = now
	for index := 0; index < len(e.closing); index++ { // a handler may close more links
		e.finishClose(now, e.closing[index])
	}
	clear(e.closing)
	e.closing = e.closing[:0]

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

func (e *Endpoint) scheduleLink(now time.Duration, l *Link) {
	for priority := range priorityCount {
		if !l.scheduled[priority] && l.hasPacketReady(now, priority) {
			l.scheduled[priority] = true
			e.ready[priority].push(l)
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
	deadline := min(e.sendAt, e.sessions.NextDeadline())
	if len(e.timers) > 0 {
		deadline = min(deadline, e.timers[0].deadline)
	}
	return deadline
}

// linkQueue is a first-in, first-out queue that reuses its storage.
type linkQueue struct {
	links []*Link
	start int
}

func (q *linkQueue) isEmpty() bool { return q.start == len(q.links) }

func (q *linkQueue) push(l *Link) { q.links = append(q.links, l) }

func (q *linkQueue) pop() *Link {
	l := q.links[q.start]
	if q.start++; 2*q.start >= len(q.links) {
		count := copy(q.links, q.links[q.start:])
		clear(q.links[count:])
		q.links, q.start = q.links[:count], 0
	}
	return l
}
