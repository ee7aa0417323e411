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
	// batchScanLength is the number of links that one call of Endpoint.ComputeBatchDelay reads.
	batchScanLength = 64
)

// batchScan finds the least batch delay of all links in rounds, since a witness has too many to read for each batch.
type batchScan struct {
	nextSlot                    int
	currentDelay, previousDelay time.Duration // the least of this round so far, and of the previous round
}

func (s *batchScan) advance(links []*Link) (leastDelay time.Duration) {
	if s.nextSlot == 0 {
		s.currentDelay = MaxBatchDelay
	}
	end := min(s.nextSlot+batchScanLength, len(links))
	for _, l := range links[s.nextSlot:end] {
		if l != nil && !l.closed {
			s.currentDelay = min(s.currentDelay, l.path.getBatchDelay())
		}
	}
	if s.nextSlot = end; end == len(links) {
		s.nextSlot, s.previousDelay = 0, s.currentDelay
	}
	return min(s.currentDelay, s.previousDelay)
}

// getBatchDelay returns by how much the driver at either end may postpone its events.
func (p *path) getBatchDelay() time.Duration { return min(p.minRoundTrip/4, MaxBatchDelay) }

// ComputeBatchDelay returns for how long after Flush a busy driver may postpone packets and timers, to handle them
// in one wake-up. It must still pass each packet's own arrival time. The delay is short against the round trip of
// every link unless minDelay is longer or the uplink is overloaded, and ends before the uplink would fall idle.
func (e *Endpoint) ComputeBatchDelay(minDelay time.Duration) time.Duration {
	delay := min(e.access.estimate.Downlink.ComputeTransmitTime(maxBatchBytes), e.batchScan.advance(e.links))
	if e.IsUplinkOverloaded() { // Responses wait far longer than that for their turn.
		delay = MaxBatchDelay
	}
	if delay = max(delay, minDelay); e.sendAt != wire.Never {
		return min(delay, e.sendAt-e.now+timerGranularity*3/2)
	}
	return delay
}
