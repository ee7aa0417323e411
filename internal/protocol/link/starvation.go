package link

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A Flush that is more than maxFlushDelay late shows that the process did not run. Batching explains less.
	maxFlushDelay = MaxBatchDelay * 3 / 2
	// maxStarvationCredit limits what one such period adds to the lifetime of a queued message.
	maxStarvationCredit = 5 * time.Second
	// The next Flush may run ahead of the pacers by that period, up to maxPacingLead, which most modems can queue.
	maxPacingLead = 50 * time.Millisecond
)

// starvationMeter measures the time in which the process had work but did not run, as on a saturated or paused host.
// Pacers and Message.ExpiresAt assume that it runs whenever the uplink has room. Otherwise each time slice would send
// one short burst, and the next would discard the rest. journal/starved-source.md has the measurements.
type starvationMeter struct {
	// flushDueAt is the time of the last event since the last Flush, or else the deadline of that Flush.
	flushDueAt time.Duration
	// totalTime is the sum of all periods of starvation.
	totalTime time.Duration
	// pacingLead is 0, except from such a period until the end of the next Flush.
	pacingLead time.Duration
}

func newStarvationMeter() starvationMeter { return starvationMeter{flushDueAt: wire.Never} }

func (m *starvationMeter) recordEvent(now time.Duration) {
	if now-maxFlushDelay > m.flushDueAt {
		m.totalTime += min(now-m.flushDueAt, maxStarvationCredit)
		m.pacingLead = min(m.pacingLead+now-m.flushDueAt, maxPacingLead)
	}
	m.flushDueAt = now
}

func (m *starvationMeter) recordFlush(deadline time.Duration) {
	m.flushDueAt, m.pacingLead = deadline, 0
}

// convertToRunningTime converts at, unless it is 0, to a clock that stops during starvation.
func (m *starvationMeter) convertToRunningTime(at time.Duration) time.Duration {
	if at == 0 {
		return 0
	}
	return at - m.totalTime
}

// getPacingTime returns the time as of which the pacers admit a packet. They are charged at now, so their rates hold.
func (e *Endpoint) getPacingTime(now time.Duration) time.Duration {
	return now + e.starvation.pacingLead
}
