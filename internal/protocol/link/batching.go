package link

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// MaxBatchDelay is the largest result of Endpoint.ComputeBatchDelay.
	MaxBatchDelay = 20 * time.Millisecond
	// maxBatchBytes limits what the downlink delivers within one delay to a part of a default socket buffer.
	maxBatchBytes = 64 << 10
)

// getBatchDelay returns by how much the driver at either end may postpone its events.
func (p *path) getBatchDelay() time.Duration { return min(p.minRoundTrip/4, MaxBatchDelay) }

// ComputeBatchDelay returns for how long after Flush a busy driver may postpone packets and timers, to handle them
// in one wake-up. It must still pass each packet's own arrival time. The delay is short against the round trip of
// every link unless minDelay is longer, and ends before the uplink would fall idle.
func (e *Endpoint) ComputeBatchDelay(minDelay time.Duration) time.Duration {
	delay := min(e.access.estimate.Downlink.ComputeTransmitTime(maxBatchBytes), MaxBatchDelay)
	for l := range e.Links() {
		if delay = min(delay, l.path.getBatchDelay()); delay <= minDelay {
			break
		}
	}
	if delay = max(delay, minDelay); e.sendAt != wire.Never {
		return min(delay, e.sendAt-e.now+timerGranularity*3/2)
	}
	return delay
}
