package cluster

import (
	"context"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/procstat"
	"marrowbasin.example/quorumcast/internal/lab/realtime"
)

// clock reads scenario time. It is the machine's monotonic clock, which all processes share and which a step
// of the wall clock does not move.
type clock struct {
	// TimeZero is the monotonic reading at scenario time 0.
	TimeZero time.Duration
	// origin is TimeZero as a time.Time, which is cheaper to compare with than a system call.
	origin time.Time
}

func newClock(timeZero time.Duration) clock {
	// The shortest of a few readings excludes one that preemption interrupted.
	result, shortest := clock{TimeZero: timeZero}, time.Hour
	for range 5 {
		before := time.Now()
		reading := procstat.ReadMonotonicClock()
		if elapsed := time.Since(before); elapsed < shortest {
			result.origin, shortest = before.Add(timeZero-reading), elapsed
		}
	}
	return result
}

func (c clock) now() time.Duration { return time.Since(c.origin) }

// sleepUntil returns false if ctx ends first.
func (c clock) sleepUntil(ctx context.Context, at time.Duration) bool {
	return realtime.SleepFor(ctx, at-c.now())
}
