package knowntime

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// interval bounds the difference between a Unix time and the monotonic time.
type interval struct{ low, high int64 }

// widen allows for the drift of the monotonic clock.
func (i interval) widen(elapsed time.Duration) interval {
	drift := elapsed.Abs().Milliseconds() / driftDivisor
	return interval{i.low - drift, i.high + drift}
}

func (i interval) measureDistance(other interval) int64 {
	return max(0, i.low-other.high, other.low-i.high)
}

func (i interval) agreesWith(other interval) bool {
	return i.measureDistance(other) <= Tolerance.Milliseconds()
}

// sample is the clock of a witness, or with a zero witness that of the device.
type sample struct {
	witness [32]byte
	name    string
	at      time.Duration
	// resumedAt is when the witness has started with an unverified clock, or wire.Past.
	resumedAt time.Duration
	interval
}

func (s sample) isOwn() bool { return s.witness == [32]byte{} }

// estimate is the known time as it was at a monotonic time.
type estimate struct {
	interval
	at      time.Duration
	isKnown bool
	// isOwn means that it is the device's clock, which the kernel or the operator keeps right.
	isOwn bool
}

func (e estimate) getOffsets(at time.Duration) interval {
	if e.isOwn {
		return e.interval
	}
	return e.widen(at - e.at)
}

// listClocks returns the device's clock and then samples, as they are now. It omits the clocks that were never set.
func (c *Clock) listClocks(now time.Duration, samples []sample) (clocks []sample) {
	own := sample{at: now, interval: interval{c.ownOffset, c.ownOffset}}
	for _, clock := range append([]sample{own}, samples...) {
		if clock.low+clock.at.Milliseconds() >= minPlausibleTime {
			clock.interval = clock.widen(now - clock.at)
			clocks = append(clocks, clock)
		}
	}
	return clocks
}

// findAgreement returns the largest set of clocks that all agree, or nil if it does not determine the time.
func (c *Clock) findAgreement(clocks []sample) (largest []sample) {
	isTied := false
	for _, highest := range clocks { // Each maximal set has a clock with the highest lower end.
		set := slices.DeleteFunc(slices.Clone(clocks), func(other sample) bool {
			return other.low > highest.low || !other.agreesWith(highest.interval)
		})
		if len(set) > len(largest) {
			largest, isTied = set, false
		} else if len(set) == len(largest) && !slices.Equal(set, largest) {
			isTied = true
		}
	}
	hasOwn := len(largest) > 0 && largest[0].isOwn()
	if isTied || len(largest) < 2 && (hasOwn || c.witnesses.Count > 1) || c.witnesses.AreNeighbors && !hasOwn {
		return nil
	}
	return largest
}

// findMedian returns an interval that contains the true time if at least half of the clocks do.
func findMedian(clocks []sample) interval {
	var lows, highs []int64
	for _, clock := range clocks {
		lows, highs = append(lows, clock.low), append(highs, clock.high)
	}
	slices.Sort(lows)
	slices.Sort(highs)
	return interval{lows[(len(clocks)-1)/2], highs[len(clocks)/2]}
}

func (c *Clock) computeEstimate(now time.Duration) estimate {
	clocks := c.listClocks(now, c.samples)
	own := estimate{interval: interval{c.ownOffset, c.ownOffset}, at: now, isKnown: true, isOwn: true}
	isOwnSet := len(clocks) > 0 && clocks[0].isOwn()
	set := c.findAgreement(clocks)
	if len(set) == 0 || len(set) < len(clocks) && now < c.disputeUntil {
		isOutvoted := len(set) > 0 && !set[0].isOwn() // It would date a fence if the start's wait ended before the dispute.
		own.isKnown = isOwnSet && !isOutvoted && (c.isSynchronized || c.sources.IsWallClockTrusted)
		if !own.isKnown && c.carried.isKnown {
			return c.carried
		}
		return own
	}
	median := findMedian(set)
	if c.isSynchronized && median.measureDistance(own.interval) <= Margin.Milliseconds() {
		return own
	}
	return estimate{interval: median, at: now, isKnown: true}
}

// isRoundComplete reports whether further answers could not outvote those of this round.
func (c *Clock) isRoundComplete(now time.Duration, fresh []sample) bool {
	clocks, missingCount := c.listClocks(now, fresh), c.witnesses.Count-len(fresh)
	set := c.findAgreement(clocks)
	if len(set) > 0 && set[0].isOwn() && len(set) == len(clocks) && c.isSynchronized {
		return true
	}
	return missingCount <= 0 && len(fresh) > 0 || len(set) > len(clocks)-len(set)+missingCount && len(set) > 0
}

func (c *Clock) updateEstimate(now time.Duration) {
	fresh := slices.DeleteFunc(slices.Clone(c.samples), func(s sample) bool { return s.at < c.roundAt })
	isRoundEnding, hadCompleteRound := c.isAsking && c.isRoundComplete(now, fresh), c.hasCompleteRound
	if isRoundEnding {
		c.samples, c.isAsking, c.hasCompleteRound, c.disputeUntil = fresh, false, true, 0
	}
	old := c.estimate
	c.estimate = c.computeEstimate(now)
	if isRoundEnding && c.estimate.isKnown && (c.estimate.isOwn || c.witnesses.AreCostly) {
		c.refreshAt = now + wire.AddJitter(c.random, longRefreshInterval)
	}
	before, after := old.getOffsets(now), c.estimate.interval
	shift := max(before.low-after.low, after.low-before.low, before.high-after.high, after.high-before.high)
	if old.isKnown != c.estimate.isKnown || shift > 1 {
		c.revision++
	}
	if !c.estimate.isKnown {
		return
	}
	if c.lastKnown.isKnown && !c.lastKnown.getOffsets(now).agreesWith(after) {
		if c.correctionCount++; hadCompleteRound {
			c.RecordMissedTime(after.low - c.lastKnown.getOffsets(now).high)
		}
	}
	c.lastKnown = c.estimate
}
