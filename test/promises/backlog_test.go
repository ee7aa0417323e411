package promises

import (
	"slices"
	"time"
)

// The limits of docs/integration.md, "After an empty or restored disk".
const (
	// startMargin is the time after a daemon's start in which a new command may be taken for backlog.
	startMargin = 5 * time.Second
	// pollDuration is how long a daemon must stay online after an order's arrival for its neighbors to have answered.
	pollDuration = 30 * time.Second
	// handOutDeadline is how long a new command may wait for its consumer at a peer that is online.
	handOutDeadline = 2 * pollDuration
	// pollMajority is the majority of the three neighbors that a recovering peer asks.
	pollMajority = 2
)

// listBacklog returns the orders that were due everywhere at startedAt.
func (c *checker) listBacklog(startedAt time.Duration) (backlog []entry) {
	_, reference := c.getHistories(event{Peer: controlRoomIndex})
	for id, seenAt := range reference.seenAt {
		if _, isUnsealed := c.adoptedAt[id]; !isUnsealed && seenAt+liveDeadline < startedAt {
			backlog = append(backlog, c.orders[id])
		}
	}
	return backlog
}

// checkBacklogOrder checks an order that the actuator received. Of the backlog, it may get no one-shot
// command, and only the current order of each subject.
func (c *checker) checkBacklogOrder(observed event, disk *diskHistory) {
	order, startedAt := observed.Entry, observed.Time
	if len(disk.startTimes) > 0 {
		startedAt = disk.startTimes[0]
	}
	var backlog []entry
	if disk.disk > 0 {
		backlog = c.listBacklog(startedAt)
	}
	isBacklog := slices.ContainsFunc(backlog, func(other entry) bool { return other.ID == order.ID })
	if order.OneShot && (isBacklog || order.Recovered) {
		c.reportViolation(ruleBacklog, observed, "received the old one-shot order %.8s, recovered %t", order.ID, order.Recovered)
	}
	if (isBacklog || order.Recovered) && isSuperseded(order, backlog, observed.Peer) {
		c.reportViolation(ruleBacklog, observed, "received order %.8s, which the backlog supersedes", order.ID)
	}
}

// checkNewCommands checks that the actuator gets each one-shot command that was signed while the daemon ran.
// It does not rely on the recovered flag.
func (c *checker) checkNewCommands() {
	for _, disk := range c.disks {
		for id, seenAt := range disk.seenAt {
			order := c.orders[id]
			if !order.OneShot || !isTargeted(order, disk.peer) || c.peers[disk.peer].isRevoked || disk.expiredIDs[id] {
				continue
			}
			if rotatedAt, isRotated := c.rotatedAt[order.Generation+1]; isRotated && rotatedAt < seenAt && disk.recoveredIDs[id] {
				continue
			}
			c.checkNewCommand(id, disk)
		}
	}
}

func (c *checker) checkNewCommand(id string, disk *diskHistory) {
	seenAt, startedAt, restartedAt := disk.seenAt[id], never, never
	for _, startTime := range disk.startTimes {
		if startTime > seenAt {
			restartedAt = startTime
			break
		}
		startedAt = startTime
	}
	if c.signedAt[id]-startMargin < startedAt {
		return
	}
	handedAt, isHanded := disk.actuatedAt[id]
	for _, interval := range disk.intervals {
		start, end := max(interval.start, seenAt), min(interval.end, c.endedAt)
		isLate := isHanded && min(handedAt, end)-start > handOutDeadline
		isSkipped := !isHanded && end-start >= pollDuration
		if start >= restartedAt || !isLate && !isSkipped {
			continue
		}
		if isLate || seenAt > disk.synchronizedAt || c.countUnreliableNeighbors(id, disk, start+pollDuration) < pollMajority {
			c.reportViolation(ruleLive, event{Time: seenAt, Peer: disk.peer, Disk: disk.disk},
				"one-shot order %.8s, signed %s after the start, is not handed out in time; handed out later: %t", id, c.signedAt[id]-startedAt, isHanded)
		}
		return
	}
}

// countUnreliableNeighbors counts the other peers that may have got an order by catch-up, or restarted, by pollsEndAt.
// The history does not show which of them the peer asked.
func (c *checker) countUnreliableNeighbors(id string, asking *diskHistory, pollsEndAt time.Duration) int {
	signedAt, unreliablePeers := c.signedAt[id], map[int]bool{}
	for _, other := range c.disks {
		if heldAt, isHeld := other.seenAt[id]; !isHeld || heldAt > pollsEndAt || other.peer == asking.peer {
			continue
		}
		hasReturned := slices.ContainsFunc(other.intervals, func(i onlineInterval) bool { return signedAt < i.start && i.start < pollsEndAt })
		if hasReturned || other.synchronizedAt > signedAt {
			unreliablePeers[other.peer] = true
		}
	}
	return len(unreliablePeers)
}
