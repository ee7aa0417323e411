package orderset

import (
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/record"
)

const (
	// Retention is how far behind the newest verified issue time every order is still accepted and served.
	Retention = 30 * 24 * time.Hour
	// MaxIssueLead is how far an issue time may be ahead of the known time before the order counts as postdated.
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

// windowTime is the time that limits the retention window of an Index. The zero value is no limit.
type windowTime struct {
	unixMilliseconds int64
	isSet, isKnown   bool
}

// SetTime limits the end of the retention window to a time in Unix milliseconds. If isKnown is false, that is only
// the device's clock, and no order counts as postdated.
func (x *Index) SetTime(unixMilliseconds int64, isKnown bool) {
	x.time = windowTime{unixMilliseconds, true, isKnown}
}

// FindHighestIssuedAt returns the highest issue time, or 0 if the index is empty.
func (x *Index) FindHighestIssuedAt() int64 {
	key, _ := x.FindSplitKey(MaxKey, 1)
	return key.IssuedAt
}

// FindNewestIssuedAt is FindHighestIssuedAt without the postdated orders.
func (x *Index) FindNewestIssuedAt() int64 {
	if !x.time.isKnown {
		return x.FindHighestIssuedAt()
	}
	key, _ := x.FindSplitKey(Key{IssuedAt: x.time.unixMilliseconds + MaxIssueLead.Milliseconds() + 1}, 1)
	return key.IssuedAt
}

// FindWindowStart returns the issue time before which only heads are kept.
func (x *Index) FindWindowStart() int64 {
	if x.time.isSet {
		return ComputeWindowStart(min(x.FindNewestIssuedAt(), x.time.unixMilliseconds))
	}
	return ComputeWindowStart(x.FindNewestIssuedAt())
}

// NewestIssuedAt is Index.FindNewestIssuedAt.
func (l *OrderSet) NewestIssuedAt() int64 { return l.newestIssuedAt }

// FindHighestIssuedAt is Index.FindHighestIssuedAt.
func (l *OrderSet) FindHighestIssuedAt() int64 { return l.index.FindHighestIssuedAt() }

// WindowStart is Index.FindWindowStart.
func (l *OrderSet) WindowStart() int64 { return l.windowStart }

// UpdateWindow derives the window from the known orders and Config.GetTime. It reports whether its start has moved back.
func (l *OrderSet) UpdateWindow() (hasMovedBack bool) {
	if l.config.GetTime != nil {
		l.index.SetTime(l.config.GetTime())
	}
	previousStart := l.windowStart
	l.newestIssuedAt, l.windowStart = l.index.FindNewestIssuedAt(), l.index.FindWindowStart()
	l.isWindowLimited = l.index.time.isSet && l.index.time.unixMilliseconds < l.index.FindHighestIssuedAt()
	return l.windowStart < previousStart
}

// IsWindowLimited reports whether the passing of time changes the result of UpdateWindow.
func (l *OrderSet) IsWindowLimited() bool { return l.isWindowLimited }

// GetKeptScope returns the scope of the heads that this peer keeps.
func (l *OrderSet) GetKeptScope() Scope {
	if l.config.GetKeptScope == nil {
		return Scope{}
	}
	return l.config.GetKeptScope()
}

// GetValidity is Config.GetValidity.
func (l *OrderSet) GetValidity(entry *Entry) Validity { return l.config.GetValidity.apply(entry) }

// IsKept reports whether entry is a list of witnesses, or a head that this peer keeps. One from before the window stays until the
// order that has displaced it has left the window too, since a fence needs the heads as they were at its time.
func (l *OrderSet) IsKept(entry *Entry) bool {
	issuedBefore := int64(AnyTime)
	if entry.IssuedAt < l.windowStart {
		issuedBefore = l.windowStart
	}
	return entry.IsWitnessList() || l.index.IsHead(entry, l.GetKeptScope(), issuedBefore, l.config.GetValidity)
}

// checkAge returns an error that wraps ErrTooOld for an order from before the window that this peer does not keep.
func (l *OrderSet) checkAge(entry *Entry, origin Origin) error {
	scope := l.GetKeptScope()
	if scope.IsAll = scope.IsAll || origin == OriginPublish; entry.IssuedAt >= l.windowStart || entry.IsWitnessList() {
		return nil
	} else if !scope.Includes(entry) {
		return ErrTooOld
	}
	if higher := l.index.FindDisplacing(entry, scope, l.windowStart, l.config.GetValidity); higher != nil {
		return fmt.Errorf("%w: issued_at %s is more than %d days before the newest order (%s), and order %s outranks it; create and sign a new order",
			ErrTooOld, formatTime(entry.IssuedAt), Retention/(24*time.Hour), formatTime(l.newestIssuedAt), higher.ID)
	}
	return nil
}

// IsRetained reports whether a witness keeps entry, because it is inside the window or a head.
func (l *OrderSet) IsRetained(entry *Entry) bool { return l.checkAge(entry, OriginPublish) == nil }
