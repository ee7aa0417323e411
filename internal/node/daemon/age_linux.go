package daemon

import "time"

// maxClockJitter is the largest gain of the wall clock between two batches that is no step. Both clocks are slewed alike.
const maxClockJitter = time.Millisecond

// ageLimiter keeps a forward step of the wall clock, on which the kernel records arrivals, from making datagrams look older.
type ageLimiter struct {
	// offset is the wall clock minus the monotonic one at the latest batch, in nanoseconds. It has last stepped before steppedAt.
	offset    int64
	steppedAt time.Duration
}

// getMaxAge takes one reading of both clocks. Every datagram whose arrival precedes the latest step is older than its result.
func (a *ageLimiter) getMaxAge(now time.Duration, unixNanoseconds int64) time.Duration {
	offset := unixNanoseconds - now.Nanoseconds()
	if offset-a.offset > maxClockJitter.Nanoseconds() {
		a.steppedAt = now
	}
	a.offset = offset
	return now - a.steppedAt
}
