package promises

import (
	"math"
	"slices"
	"time"
)

const (
	problemDiskWriteFailed = "disk_write_failed"
	problemDiskCapExceeded = "disk_cap_exceeded"
)

// isTransient reports whether a problem must end by itself once all faults have. The others need an operator.
func (p problem) isTransient() bool {
	return !slices.Contains([]string{"order_fenced", "order_overtaken", "order_failed", "command_skipped", "unsealed_orders", "successor_overdue", "result_missing"}, p.Code)
}

// countDueOrders counts the orders that source had liveDeadline before a status was requested, and that no seal omits.
func (c *checker) countDueOrders(source *diskHistory, observed event) (count int) {
	for id, seenAt := range source.seenAt {
		if seenAt+liveDeadline < observed.RequestedAt && !c.isUnsealed[id] {
			count++
		}
	}
	return count
}

// checkCheckpointAge requires that a synchronized peer, on any disk, is at most liveDeadline behind one of its witnesses.
func (c *checker) checkCheckpointAge(observed event) {
	dueCount := math.MaxInt
	for _, witness := range c.disks {
		if start := observed.RequestedAt - liveDeadline; c.isInUse(witness, start, observed.Time) && c.mayBeWitness(witness.peer, observed.Peer, start, observed.Time) {
			dueCount = min(dueCount, c.countDueOrders(witness, observed))
		}
	}
	if observed.Status.Synchronized && observed.Status.OrderCount < dueCount {
		c.reportViolation(ruleSynchronized, observed, "synchronized with %d orders, but each witness had at least %d for %s", observed.Status.OrderCount, dueCount, liveDeadline)
	}
}

// checkHealth requires that a problem is reported during its fault, and ends after it.
func (c *checker) checkHealth(observed event, disk *diskHistory) {
	status := observed.Status
	if status.Healthy != (len(status.Problems) == 0) {
		c.reportViolation(ruleHealthy, observed, "healthy is %t with the problems %v", status.Healthy, status.Problems)
	}
	for _, reported := range status.Problems {
		timeout := catchUpDeadline
		if reported.Code == problemDiskWriteFailed {
			timeout = liveDeadline
		}
		start := observed.RequestedAt - timeout
		isExplained := c.peers[disk.peer].isRevoked || (status.Recovering || len(status.Evidence.Awaited) > 0) && !c.canReachWitnesses(disk.peer, start, observed.Time)
		isExplained = isExplained || reported.Code == problemDiskCapExceeded && c.peers[disk.peer].isCapBelowHeads
		isExplained = isExplained || reported.Code == "no_neighbors" && c.peers[disk.peer].zone.isReconnecting(observed.RequestedAt)
		isExplained = isExplained || reported.Code == "orders_unavailable" && c.lacksUndeliveredOrder(disk, observed.RequestedAt)
		// checkNotCurrent judges the problem that also follows the faults of the witnesses.
		if reported.isTransient() && reported.Code != problemNotCurrent && disk.isOnline(start, observed.Time) && !isExplained {
			c.reportViolation(ruleHealthy, observed, "reports %s after %s without a fault", reported.Code, timeout)
		}
	}
	_, reference := c.getHistories(event{Peer: controlRoomIndex})
	isDiskFull := disk.fault == faultFullDisk && disk.intervals[len(disk.intervals)-1].end < observed.RequestedAt-liveDeadline
	if isDiskFull && status.OrderCount < c.countDueOrders(reference, observed) && !slices.Contains(status.Problems, problem{problemDiskWriteFailed}) {
		c.reportViolation(ruleHealthy, observed, "a full disk has kept an order out for %s, but the problems are %v", liveDeadline, status.Problems)
	}
}

// lacksUndeliveredOrder reports whether disk and the control room both lack an order that was offered to a peer liveDeadline before at.
// Its header can have spread before its only holder failed.
func (c *checker) lacksUndeliveredOrder(disk *diskHistory, at time.Duration) bool {
	_, reference := c.getHistories(event{Peer: controlRoomIndex})
	for offered := range c.isOffered {
		if signedAt, isSigned := c.signedAt[offered.id]; isSigned && signedAt < at-liveDeadline && !disk.holdsOrder(offered.id, at) && !reference.holdsOrder(offered.id, at) {
			return true
		}
	}
	return false
}
