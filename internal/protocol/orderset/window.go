package orderset

import (
	"time"

	"marrowbasin.example/quorumcast/record"
)

const (
	// Retention is how far behind the newest verified issue time an order is still accepted and served.
	Retention = 30 * 24 * time.Hour
	// MaxIssueLead is how far an issue time may be ahead of the clocks without a discount.
	MaxIssueLead = time.Hour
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

// ComputeSealedWindowStart returns the start of the window that rotation sealed. The seal may list postdated orders.
func ComputeSealedWindowStart(rotation *record.Rotation) int64 {
	if len(rotation.Seal) == 0 {
		return 0
	}
	newestIssuedAt := rotation.Seal[len(rotation.Seal)-1].LastPosition
	if rotation.IssuedAt != 0 {
		newestIssuedAt = min(newestIssuedAt, rotation.IssuedAt+MaxIssueLead.Milliseconds())
	}
	return ComputeWindowStart(newestIssuedAt)
}

// NewestIssuedAt returns the end of the window: the highest effective time of an accepted order, or 0.
// The end that orders on disk have established moves back only by DropAbandoned and SetDiscounts.
func (l *OrderSet) NewestIssuedAt() int64 { return l.newestIssuedAt }

// FindHighestIssuedAt returns the highest signed issue time. It exceeds NewestIssuedAt only by a discount.
func (l *OrderSet) FindHighestIssuedAt() int64 {
	key, _ := l.index.FindSplitKey(MaxKey, 1)
	return max(l.newestIssuedAt, key.IssuedAt)
}

// recomputeWindow derives the end of the window from the held orders.
func (l *OrderSet) recomputeWindow() {
	l.newestIssuedAt, l.newestDurableIssuedAt = l.index.FindNewestIssuedAt(), l.index.findNewestEffectiveTime(l.IsDurable)
}

// WindowStart returns the oldest issue time that the order set accepts.
func (l *OrderSet) WindowStart() int64 { return ComputeWindowStart(l.newestIssuedAt) }
