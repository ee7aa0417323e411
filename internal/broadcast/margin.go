package broadcast

import (
	"math"
	"time"
)

// A margin is the number of standard deviations of loss that the grants of a fetch cover in advance. It saves
// round trips, and its surplus is wasted.
const (
	// lossMargin is for the last fetch. The others have none, as it fills their wait for a replacement.
	lossMargin = 3.0

	// On a slow downlink a round trip takes seconds, so a fetch whose deadline is at risk gets urgentMargin ahead of
	// other fetches: once for each retry, or while its age is between urgentAge and hopelessAge. An older one is past
	// the 30 s deadline, and has until the backlog ends, which waste would only postpone.
	urgentMargin     = 0.9
	maxUrgentRetries = 3
	urgentAge        = 8 * time.Second
	hopelessAge      = 26 * time.Second
	// Room that no fetch needs goes to spareMargin, or lateSpareMargin after a retry or urgentAge.
	spareMargin     = 1.0
	lateSpareMargin = 4.0
)

// computeTargetCount returns the number of pieces to await for missingCount to arrive, with the given margin.
func computeTargetCount(missingCount int, lossRate, margin float64) int {
	return int(math.Round((float64(missingCount) + margin*math.Sqrt(float64(missingCount)*lossRate+0.2)) / (1 - lossRate)))
}

// getUrgentMargin returns the margin that f gets on a slow downlink before later fetches get anything.
func (f *fetch) getUrgentMargin(now time.Duration) float64 {
	if age := now - f.startedAt; f.retryCount == 0 && age > urgentAge && age < hopelessAge {
		return urgentMargin
	}
	return urgentMargin * float64(min(f.retryCount, maxUrgentRetries))
}

// getLossMargin returns the margin that t gets as far as the window has room.
func (b *Broadcaster) getLossMargin(now time.Duration, t *transfer) float64 {
	switch f := t.fetch; {
	case isSlow(b.config.Link) && (f.retryCount > 0 || now-f.startedAt > urgentAge):
		return lateSpareMargin
	case isSlow(b.config.Link):
		return spareMargin
	case t == b.fetches[len(b.fetches)-1]:
		return lossMargin
	}
	return 0
}

// countRetry notes that the grants which once covered all missing pieces have had their time, and fall short.
func (b *Broadcaster) countRetry(now time.Duration, t *transfer, awaitedCount int) {
	if f := t.fetch; f.coveredAt > 0 && now-f.coveredAt > b.bestRoundTrip*5/2 && awaitedCount < t.getMissingCount() {
		f.retryCount, f.coveredAt = f.retryCount+1, 0
	}
}
