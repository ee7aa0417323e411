package promises

import (
	"slices"
	"time"
)

// witnessCount is the number of bootstrap peers. They have the lowest indexes, and are the witnesses of every other peer.
const witnessCount = 3

func isWitness(index, askingIndex int) bool { return index < witnessCount && index != askingIndex }

// countWitnesses counts the witnesses of a peer, and those of them that have a disk which satisfies isMatch.
func (c *checker) countWitnesses(askingIndex int, isMatch func(*diskHistory) bool) (matchCount, totalCount int) {
	matches, witnesses := map[int]bool{}, map[int]bool{}
	for _, disk := range c.disks {
		if isWitness(disk.peer, askingIndex) {
			if witnesses[disk.peer] = true; isMatch(disk) {
				matches[disk.peer] = true
			}
		}
	}
	return len(matches), len(witnesses)
}

// isOutsideAssumption reports whether the log on disk is newer than disk number heldDisk, and a majority of the witnesses
// lacked the order id when that log began. A witness that had lost its own log by then
// is no part of a majority before it has recovered, and then has what the control room held at its start.
func (c *checker) isOutsideAssumption(id string, disk *diskHistory, heldDisk int) bool {
	if disk == nil || disk.disk <= heldDisk {
		return false
	}
	holderCount, totalCount := c.countWitnesses(disk.peer, func(witness *diskHistory) bool {
		if witness.replacedAt <= disk.startedAt || witness.disk > 0 && c.findPreviousDisk(witness).replacedAt > disk.startedAt {
			return false
		}
		hasLostLog := witness.isRecovering(disk.startedAt) && !witness.mayBeIntact
		return witness.holdsOrder(id, disk.startedAt) ||
			hasLostLog && c.disks[[2]int{controlRoomIndex, 0}].holdsOrder(id, min(witness.startedAt, disk.startedAt))
	})
	return 2*(totalCount-holderCount) > totalCount || disk.mayBeIntact && c.isOutsideAssumption(id, c.findPreviousDisk(disk), heldDisk)
}

// canReachWitnesses reports whether all witnesses are online from start to end, or a majority that is not recovering.
func (c *checker) canReachWitnesses(askingIndex int, start, end time.Duration) bool {
	onlineCount, totalCount := c.countWitnesses(askingIndex, func(witness *diskHistory) bool { return witness.isOnline(start, end) })
	return onlineCount == totalCount || c.hasServingMajority(askingIndex, start, end)
}

func (c *checker) hasServingMajority(askingIndex int, start, end time.Duration) bool {
	servingCount, totalCount := c.countWitnesses(askingIndex, func(witness *diskHistory) bool {
		return witness.isOnline(start, end) && !witness.isRecovering(start)
	})
	return 2*servingCount > totalCount
}

// isImageUndetectable reports whether disk is an image, and no majority of the witnesses could reveal the work of disk number
// heldDisk: they had lost their tokens, or did not answer in time for a setpoint.
func (c *checker) isImageUndetectable(observed event, disk *diskHistory, heldDisk int) bool {
	if disk.imageCreatedAt == never || heldDisk >= disk.disk {
		return false
	}
	// A station that has had its witnesses for catchUpDeadline has read its token, so a later fault excuses nothing.
	end := min(observed.Time-catchUpDeadline, disk.resumedAt) + catchUpDeadline
	isCutOff := !disk.isOnline(disk.resumedAt+overtakingMargin, end) || !c.hasServingMajority(disk.peer, disk.startedAt, end)
	return c.haveWitnessesLostTokens(disk.peer, disk.imageCreatedAt, min(disk.confirmedAt, observed.Time)) || isCutOff && !observed.Entry.OneShot
}

// haveWitnessesLostTokens reports whether a witness lost its disk between start and end, and most witnesses of a peer then had
// lost theirs without having recovered. A witness that recovers copies the tokens of the others.
func (c *checker) haveWitnessesLostTokens(askingIndex int, start, end time.Duration) bool {
	for _, lost := range c.disks {
		if lostAt := lost.replacedAt; isWitness(lost.peer, askingIndex) && start < lostAt && lostAt < end {
			lostCount, totalCount := c.countWitnesses(askingIndex, func(witness *diskHistory) bool {
				return witness.disk > 0 && c.isInUse(witness, lostAt, lostAt) && lostAt < witness.confirmedAt
			})
			if 2*lostCount > totalCount {
				return true
			}
		}
	}
	return false
}

// mayAwaitWitnesses reports whether an order is postdated or from before a replaced disk, or a command from before the start
// that preceded at. Without a witness since that start, every order but a setpoint without an expiry on the first disk may wait.
func (c *checker) mayAwaitWitnesses(id string, disk *diskHistory, at time.Duration) bool {
	order, startedAt := c.orders[id], disk.findLastStart(at)
	isNew := min(c.issuedAt[id], c.signedAt[id]) >= max(disk.resumedAt, disk.datingStart) && c.issuedAt[id] <= max(at, c.signedAt[id])
	if disk.disk > 0 && !isNew || order.OneShot && c.issuedAt[id] < startedAt+overtakingMargin {
		return true
	}
	return (order.OneShot || c.expiresAt[id] != never || disk.disk > 0) && !c.hasRunningWitness(disk.peer, startedAt, at)
}

// postponeForWitnesses gives the consumer catchUpDeadline from when its peer can reach enough witnesses, if the order needs them.
func (c *checker) postponeForWitnesses(due obligation, disk *diskHistory) (postponed obligation, isDue bool) {
	if !c.mayAwaitWitnesses(due.id, disk, due.start) || c.canReachWitnesses(disk.peer, due.start, due.start+due.limit) {
		return due, true
	}
	starts := []time.Duration{due.start}
	for _, witness := range c.disks {
		for _, interval := range witness.intervals {
			starts = append(starts, max(due.start, interval.start))
		}
	}
	for _, start := range slices.Compact(slices.Sorted(slices.Values(starts))) {
		if c.canReachWitnesses(disk.peer, start, start+catchUpDeadline) {
			due.start, due.limit = start, catchUpDeadline
			return due, true
		}
	}
	return due, false
}

// copyHistory is what a device's logs showed of one order. All devices share one wall clock.
type copyHistory struct {
	storedAt time.Time // the earliest delivered_at
	// gaps are the periods from the first to the last of consecutive observations of a pruned or damaged entry.
	gaps          [][2]time.Time
	isUnavailable bool // at the latest observation
}

func (h *copyHistory) isWhole(at time.Time) bool {
	return h != nil && !h.storedAt.After(at) && !slices.ContainsFunc(h.gaps, func(gap [2]time.Time) bool { return !at.Before(gap[0]) && !at.After(gap[1]) })
}

func (c *checker) recordCopy(observed event, delivered entry) {
	key := copyKey{delivered.ID, observed.Peer}
	if c.copies[key] == nil {
		c.copies[key] = &copyHistory{storedAt: delivered.DeliveredAt}
	}
	held, isUnavailable := c.copies[key], delivered.Unavailable != ""
	if delivered.DeliveredAt.Before(held.storedAt) {
		held.storedAt = delivered.DeliveredAt
	}
	if isUnavailable && !held.isUnavailable {
		held.gaps = append(held.gaps, [2]time.Time{observed.WallTime})
	}
	if held.isUnavailable = isUnavailable; isUnavailable {
		held.gaps[len(held.gaps)-1][1] = observed.WallTime
	}
}

// checkConfirmations requires that two other devices, one of them a witness, had a whole copy of each order at its confirmation.
func (c *checker) checkConfirmations() {
	for _, confirmation := range c.confirmations {
		var holders []int
		for index := range c.peers {
			if index != confirmation.Peer && c.copies[copyKey{confirmation.Entry.ID, index}].isWhole(confirmation.WallTime) {
				holders = append(holders, index)
			}
		}
		if !canConfirm(holders, confirmation.Peer) {
			c.reportViolation(ruleConfirmed, confirmation, "order %.8s is confirmed while the other holders are %v", confirmation.Entry.ID, holders)
		}
	}
}

// checkPrunedEntries requires that each pruned order in observed has spread: two other devices, one of them a witness, have stored it.
func (c *checker) checkPrunedEntries(observed event) {
	for _, order := range append([]entry{observed.Entry}, observed.Log...) {
		if order.Unavailable != unavailablePruned {
			continue
		}
		var holders []int
		for index := range c.peers {
			if held := c.copies[copyKey{order.ID, index}]; index != observed.Peer && held != nil && !held.storedAt.After(observed.WallTime) {
				holders = append(holders, index)
			}
		}
		if !canConfirm(holders, observed.Peer) {
			c.reportViolation(ruleDurable, observed, "order %.8s is pruned while it has spread only to %v", order.ID, holders)
		}
	}
}

func canConfirm(holders []int, askingIndex int) bool {
	return len(holders) >= 2 && isWitness(slices.Min(holders), askingIndex)
}
