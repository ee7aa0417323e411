package checker

import (
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const (
	// minHoldTime is how long an order must have waited in the log to count in Outcomes.HeldForWitness.
	minHoldTime = time.Second
	// Two clocks agree within clockTolerance. One that is behind by unsetClockOffset reads a year before 2020, and does not count.
	clockTolerance   = 5 * time.Second
	unsetClockOffset = 7 * 366 * 24 * time.Hour
)

// wait is the allowance for a consumer whose peer has started and cannot reach a majority of its witnesses.
type wait struct {
	// blockedAt is the first time since that start at which the available peer could not reach them, or scenario.Forever.
	blockedAt time.Duration
	// consumerDeadline is CatchUpTimeout after it could reach them, or scenario.Forever.
	consumerDeadline time.Duration
}

var noWait = wait{blockedAt: scenario.Forever}

// witnessAccess describes when one disk of one peer is available, and can reach its witnesses.
type witnessAccess struct {
	key diskKey
	// The sets are subsets of the available times. timeSources is when enough clocks agree, majority when the peer can
	// also reach a majority, and blocked when it cannot.
	timeSources, majority, blocked scenario.Intervals
}

func (e *evaluator) getWitnessAccess(peerIndex int, disk diskPeriod) *witnessAccess {
	if key := (diskKey{peerIndex, disk.Start}); e.access == nil || e.access.key != key {
		available, timeSources := e.listDiskTimes(peerIndex, disk), e.listTimeSourceTimes(peerIndex)
		majority := scenario.AppendIntersection(nil, e.listMajorityTimes(peerIndex), timeSources)
		// The order in which peers start during the warm-up allows nothing.
		unreachable := scenario.AppendIntersection(nil, majority.Invert(), scenario.Intervals{{End: scenario.Forever}})
		e.access = &witnessAccess{
			key: key, majority: scenario.AppendIntersection(nil, available, majority),
			blocked:     scenario.AppendIntersection(nil, available, unreachable),
			timeSources: scenario.AppendIntersection(nil, available, timeSources),
		}
	}
	return e.access
}

// listTimeSourceTimes returns when a peer can learn the time. A right clock needs one witness. A wrong one needs two,
// since the peer cannot tell which of two clocks is wrong.
func (e *evaluator) listTimeSourceTimes(peerIndex int) scenario.Intervals {
	group, witnessCount := e.plan.GetGroup(peerIndex), len(e.listWitnesses(peerIndex))
	reachable, _ := e.listWitnessTimes(peerIndex)
	switch offset := scenario.ConvertSeconds(group.ClockOffsetSeconds); {
	case group.IsClockSynchronized() || witnessCount == 0:
		return listOverlaps(reachable, 0)
	case offset.Abs() <= clockTolerance:
		return listOverlaps(reachable, 1)
	case offset <= -unsetClockOffset:
		return listOverlaps(reachable, min(witnessCount, 2))
	}
	return listOverlaps(reachable, 2)
}

// findWait returns the allowance for an order that is due at a time.
func (e *evaluator) findWait(peerIndex int, disk diskPeriod, orderIndex int, dueAt time.Duration) wait {
	access, order := e.getWitnessAccess(peerIndex, disk), &e.plan.Orders[orderIndex]
	if e.isLogOnly || len(access.blocked) == 0 {
		return noWait
	}
	isCovered := func(startedAt time.Duration) bool {
		return order.At <= startedAt ||
			!e.plan.GetGroup(peerIndex).IsClockSynchronized() && dueAt < findPeriodStart(access.timeSources, startedAt, LiveTimeout)
	}
	if running, isRunning := e.plan.Peers[peerIndex].Running.Find(dueAt); isRunning && order.IsOneShot && isCovered(running.Start) {
		return access.computeWait(running.Start)
	}
	if disk.fencedAt != -scenario.Forever && isCovered(disk.fencedAt) {
		return access.computeWait(disk.fencedAt)
	}
	return noWait
}

func (a *witnessAccess) computeWait(startedAt time.Duration) wait {
	result := wait{findPeriodStart(a.blocked, startedAt, 1), findPeriodStart(a.majority, startedAt, CatchUpTimeout)}
	if result.consumerDeadline != scenario.Forever {
		result.consumerDeadline += CatchUpTimeout
	}
	return result
}

// findPeriodStart returns the first time from earliest at which periods go on for length, or scenario.Forever.
func findPeriodStart(periods scenario.Intervals, earliest, length time.Duration) time.Duration {
	for _, period := range periods {
		if start := max(period.Start, earliest); start+length <= period.End {
			return start
		}
	}
	return scenario.Forever
}

// countStartTimeouts counts the starts of a peer, from time 0, whose wait ran out although it could reach a majority throughout.
func (e *evaluator) countStartTimeouts(peerIndex int) (count int) {
	for _, at := range e.peers[peerIndex].startTimeouts {
		running, _ := e.plan.Peers[peerIndex].Running.Find(at)
		period := scenario.Interval{Start: running.Start, End: at}
		count += countTrue(period.Start >= 0 && e.plan.ListAvailableTimes(peerIndex).Covers(period) && e.listMajorityTimes(peerIndex).Covers(period))
	}
	return count
}
