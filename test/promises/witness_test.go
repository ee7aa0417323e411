package promises

import (
	"slices"
	"time"
)

// witnessCount is the length of every list of witnesses. Those of the enrollments have the lowest indexes.
const witnessCount = 3

// witnessTally counts the witnesses of one list, and those of them that satisfy a condition.
type witnessTally struct{ matchCount, totalCount int }

func (t witnessTally) hasMajority() bool   { return 2*t.matchCount > t.totalCount }
func (t witnessTally) lacksMajority() bool { return !t.hasMajority() }
func (t witnessTally) hasMatch() bool      { return t.matchCount > 0 }
func (t witnessTally) lacksMatch() bool    { return t.matchCount == 0 }

// countWitnesses counts the witnesses with a disk that satisfies isMatch, for each list that a peer may have had from start to end.
func (c *checker) countWitnesses(askingIndex int, start, end time.Duration, isMatch func(*diskHistory) bool) (tallies []witnessTally) {
	for _, list := range c.findWitnessLists(askingIndex, start, end) {
		matches, witnesses := map[int]bool{}, map[int]bool{}
		for _, disk := range c.disks {
			if disk.peer != askingIndex && slices.Contains(list, disk.peer) {
				if witnesses[disk.peer] = true; isMatch(disk) {
					matches[disk.peer] = true
				}
			}
		}
		tallies = append(tallies, witnessTally{len(matches), len(witnesses)})
	}
	return tallies
}

// mayLackOrder reports whether most witnesses of the peer on disk lacked the order id when that log began, and still did when
// they could first answer it, or at end. A witness that had lost its own log is no part of a majority before it has recovered,
// and then has what the control room held at its start. With needsAnswers, neither is one that was down until end.
func (c *checker) mayLackOrder(id string, disk *diskHistory, heldDisk int, end time.Duration, needsAnswers bool) bool {
	if disk == nil || disk.disk <= heldDisk {
		return false
	}
	holdsOrder := func(witness *diskHistory, at time.Duration) bool {
		if witness.replacedAt <= at || witness.disk > 0 && c.findPreviousDisk(witness).replacedAt > at {
			return false
		}
		hasLostLog := witness.isRecovering(at) && !witness.mayBeIntact
		return witness.holdsOrder(id, at) || hasLostLog && c.disks[[2]int{controlRoomIndex, 0}].holdsOrder(id, min(witness.startedAt, at))
	}
	tallies := c.countWitnesses(disk.peer, disk.startedAt, end, func(witness *diskHistory) bool {
		return needsAnswers && !c.hasRun(witness.peer, disk.startedAt, end) ||
			holdsOrder(witness, disk.startedAt) || holdsOrder(witness, c.findFirstContact(disk.peer, witness.peer, disk.startedAt, end))
	})
	return slices.ContainsFunc(tallies, func(t witnessTally) bool { return 2*(t.totalCount-t.matchCount) > t.totalCount }) ||
		disk.mayBeIntact && c.mayLackOrder(id, c.findPreviousDisk(disk), heldDisk, end, needsAnswers)
}

func (c *checker) hasRun(peerIndex int, start, end time.Duration) bool {
	for _, disk := range c.disks {
		if disk.peer == peerIndex && disk.hasRun(start, end) {
			return true
		}
	}
	return false
}

// hasRun reports whether a daemon may have run on the disk at some time from start to end.
func (d *diskHistory) hasRun(start, end time.Duration) bool {
	return d.startedAt <= end && !slices.ContainsFunc(d.downtimes, func(period downtime) bool { return period.start <= start && end <= period.end })
}

// findFirstContact returns the first time from start on at which two peers are on one side of the partition, or end if that is earlier.
func (c *checker) findFirstContact(firstIndex, secondIndex int, start, end time.Duration) time.Duration {
	first, second := c.peers[firstIndex], c.peers[secondIndex]
	contactAt := max(start, end)
	for _, period := range slices.Concat([]onlineInterval{{start, start}}, first.partitions, second.partitions) {
		for _, at := range []time.Duration{period.start, period.end} {
			if start <= at && at < contactAt && first.isPartitioned(at) == second.isPartitioned(at) {
				contactAt = at
			}
		}
	}
	return contactAt
}

func (p *peerHistory) isPartitioned(at time.Duration) bool {
	return slices.ContainsFunc(p.partitions, func(period onlineInterval) bool { return period.start <= at && at < period.end })
}

// canReachWitnesses reports whether all witnesses are online from start to end, or a majority that is not recovering.
func (c *checker) canReachWitnesses(askingIndex int, start, end time.Duration) bool {
	online := c.countWitnesses(askingIndex, start, end, func(witness *diskHistory) bool { return witness.isOnline(start, end) })
	return !slices.ContainsFunc(online, func(t witnessTally) bool { return t.matchCount < t.totalCount }) || c.hasServingMajority(askingIndex, start, end)
}

func (c *checker) countServingWitnesses(askingIndex int, start, end time.Duration) []witnessTally {
	return c.countWitnesses(askingIndex, start, end, func(witness *diskHistory) bool { return witness.isServing(start, end) })
}

func (d *diskHistory) isServing(start, end time.Duration) bool {
	return d.isOnline(start, end) && !d.isRecovering(start)
}

func (c *checker) hasServingMajority(askingIndex int, start, end time.Duration) bool {
	return !slices.ContainsFunc(c.countServingWitnesses(askingIndex, start, end), witnessTally.lacksMajority)
}

// isImageUndetectable reports whether disk is an image, and no answering witness had a record of the work of disk number
// heldDisk: most had lost their tokens or, for a setpoint, the start's bounded wait ended without any that had one.
func (c *checker) isImageUndetectable(observed event, disk *diskHistory, heldDisk int) bool {
	if disk.imageCreatedAt == never || heldDisk >= disk.disk {
		return false
	}
	if c.haveWitnessesLostTokens(disk.peer, disk.imageCreatedAt, min(disk.confirmedAt, observed.Time)) {
		return true
	}
	return !observed.Entry.OneShot && observed.Time-overtakingMargin < disk.confirmedAt && c.hasStartTimedOut(disk, observed.Time, func(start, end time.Duration) bool {
		// Any one witness exposes the image. One that had a fault when the replaced disk started may lack its token.
		informed := c.countWitnesses(disk.peer, disk.imageCreatedAt, end, func(witness *diskHistory) bool {
			return witness.isServing(disk.imageCreatedAt, min(disk.imageCreatedAt+liveDeadline, disk.startedAt)) && witness.isServing(start, end)
		})
		return !slices.ContainsFunc(informed, witnessTally.lacksMatch)
	})
}

// hasStartTimedOut reports whether the bounded wait of disk can have ended by at, and the peer has never been online for the
// length of that wait with witnesses that satisfy canAnswer.
func (c *checker) hasStartTimedOut(disk *diskHistory, at time.Duration, canAnswer func(start, end time.Duration) bool) bool {
	const answerTime = minStartWait - overtakingMargin
	starts := []time.Duration{disk.resumedAt}
	for _, other := range c.disks {
		for _, interval := range other.intervals {
			starts = append(starts, interval.start)
		}
	}
	return at >= disk.startedAt+minStartWait && !slices.ContainsFunc(starts, func(start time.Duration) bool {
		return disk.startedAt <= start && start <= at-answerTime && disk.isOnline(start, start+answerTime) && canAnswer(start, start+answerTime)
	})
}

// haveWitnessesLostTokens reports whether a witness lost its disk between start and end, and most witnesses of a peer then had
// lost theirs without having recovered. A witness that recovers copies the tokens of the others.
func (c *checker) haveWitnessesLostTokens(askingIndex int, start, end time.Duration) bool {
	for _, lost := range c.disks {
		if lostAt := lost.replacedAt; start < lostAt && lostAt < end && c.mayBeWitness(lost.peer, askingIndex, start, end) {
			tallies := c.countWitnesses(askingIndex, start, end, func(witness *diskHistory) bool {
				return witness.disk > 0 && c.isInUse(witness, lostAt, lostAt) && lostAt < witness.confirmedAt
			})
			if slices.ContainsFunc(tallies, witnessTally.hasMajority) {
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
	newFrom := max(disk.resumedAt, disk.datingStart)
	if c.signedAt[id] < newFrom && newFrom != never { // The start is dated by the upper end of the known time.
		newFrom += startMargin
	}
	isNew := c.issuedAt[id] >= newFrom && c.issuedAt[id] <= max(at, c.signedAt[id])
	if (disk.disk > 0 || disk.moveFencedAt > 0) && !isNew || order.OneShot && c.issuedAt[id] < startedAt+overtakingMargin {
		return true
	}
	return (order.OneShot || c.expiresAt[id] != never || disk.disk > 0) &&
		slices.ContainsFunc(c.countRunningWitnesses(disk.peer, startedAt, at), witnessTally.lacksMatch)
}

// postponeForWitnesses gives the consumer catchUpDeadline from when its peer can reach enough witnesses, if the order needs them.
func (c *checker) postponeForWitnesses(due obligation, disk *diskHistory) (postponed obligation, isDue bool) {
	if !c.mayAwaitWitnesses(due.id, disk, due.start) {
		return due, true
	}
	// A wiped third peer that fetches an order of the backlog does not shorten the time from the return of the witnesses.
	isRefetched := due.limit == liveDeadline && c.isHeldBefore(due.id, disk.findLastStart(due.start)) &&
		!c.canReachWitnesses(disk.peer, disk.findLastStart(due.start), due.start)
	if !isRefetched && c.canReachWitnesses(disk.peer, due.start, due.start+due.limit) {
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
		if !c.canConfirm(holders, confirmation.Peer, confirmation.RequestedAt, confirmation.Time) {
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
		if !c.canConfirm(holders, observed.Peer, 0, observed.Time) {
			c.reportViolation(ruleDurable, observed, "order %.8s is pruned while it has spread only to %v", order.ID, holders)
		}
	}
}

// canConfirm reports whether there are two holders, and one was a witness of the peer at some time from start to end.
func (c *checker) canConfirm(holders []int, askingIndex int, start, end time.Duration) bool {
	return len(holders) >= 2 && slices.ContainsFunc(holders, func(index int) bool { return c.mayBeWitness(index, askingIndex, start, end) })
}
