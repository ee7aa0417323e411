package orderset

import "time"

const (
	// Retention is how far behind the newest verified issue time an order is still accepted and served.
	Retention = 30 * 24 * time.Hour
	// windowStep is the granularity of the window's start. Peers whose newest orders differ by minutes
	// then usually name the same range in their digests.
	windowStep = time.Hour
)

// ComputeWindowStart returns the oldest issue time in the window that ends at newestIssuedAt, both in Unix
// milliseconds. The window is one to two steps longer than Retention, so that orders that arrive during a
// catch-up do not push out the oldest order that was due when it began. Bodies of older orders may be pruned.
func ComputeWindowStart(newestIssuedAt int64) int64 {
	step := windowStep.Milliseconds()
	return max(0, (newestIssuedAt-Retention.Milliseconds())/step*step-step)
}

// NewestIssuedAt returns the end of the window: the highest issue time of an accepted order, or 0.
// The end that orders on disk have established moves back only by DropAbandoned.
func (l *OrderSet) NewestIssuedAt() int64 { return l.newestIssuedAt }

// WindowStart returns the oldest issue time that the order set accepts.
func (l *OrderSet) WindowStart() int64 { return ComputeWindowStart(l.newestIssuedAt) }
