package link

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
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
	e.runMeasurements(now)

	for _, l := range e.dirty {
		if !l.closed && l.bypassesUplink != l.isBesideUplink() {
			l.applyEstimates(now)
		}
		if l.bypassesUplink {
			e.sendBesideUplink(now, l)
		}
		e.scheduleLink(now, l)
	}
	e.sendAt = wire.Never
	for priority := PriorityControl; priority < priorityCount; {
		if e.ready[priority].isEmpty() {
			priority++
			continue
		}
		if e.pacer.Available(e.getPacingTime(now)) < 0 {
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
	e.dirty, e.firstEventAt = e.dirty[:0], wire.Never
	e.starvation.recordFlush(max(e.NextDeadline(), now))
}

// discardExpired applies Message.ExpiresAt to the head of one queue. The delay between an event and its Flush does not count:
// on a saturated host it exceeds the lifetime of a response to a near peer, so that none would ever be sent.
func (l *Link) discardExpired(now time.Duration, priority Priority) {
	now = l.endpoint.starvation.convertToRunningTime(min(now, l.endpoint.firstEventAt))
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
			e.ready[priority].push(l, priority)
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
