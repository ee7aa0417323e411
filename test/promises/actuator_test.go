package promises

import (
	"slices"
	"time"
)

// minStartWait is how long a start waits at least for witnesses that do not answer.
const minStartWait = 10 * time.Second

// actuation is an order that a device's default consumer received, on any disk.
type actuation struct {
	order entry
	disk  int
}

// checkActuation checks an order that the default consumer received.
func (c *checker) checkActuation(observed event, peer *peerHistory, disk *diskHistory) {
	order := c.orders[observed.Entry.ID]
	if _, isRetry := disk.actuatedAt[order.ID]; !isRetry {
		disk.actuatedAt[order.ID], disk.decidedAfter[order.ID] = observed.Time, c.findEarliestDecision(observed, disk)
	}
	c.checkBacklogOrder(observed, disk)
	c.checkExpiry(observed, disk)
	var held []entry
	for id, seenAt := range disk.seenAt {
		if seenAt < observed.RequestedAt && !c.mayBeOmitted(id, observed, disk) {
			held = append(held, c.orders[id])
		}
	}
	if observed.Entry.Superseded || isSuperseded(order, held, observed.Peer) {
		c.reportViolation(ruleStale, observed, "received order %.8s, whose successor the peer knew", order.ID)
	}
	if order.Tombstone {
		c.reportViolation(ruleConsumer, observed, "received the tombstone %.8s", order.ID)
	}
	c.checkEarlierActuations(observed, peer.actuations)
	peer.actuations = append(peer.actuations, actuation{order, observed.Disk})
}

// recordRename follows a fence for the default consumer, after which it may get each setpoint once more.
func (c *checker) recordRename(observed event, disk *diskHistory) {
	disk.renamedAt = observed.Time
	consumer := disk.consumers[actuatorConsumer]
	for id := range consumer.attempts {
		if !c.orders[id].OneShot {
			consumer.acknowledged[id], consumer.isReturned[id] = false, true
		}
	}
}

func (c *checker) checkEarlierActuations(observed event, actuations []actuation) {
	order := c.orders[observed.Entry.ID]
	c.reportEarlierActuation(ruleReverted, observed, actuations, func(earlier entry) bool { return isHigherOfSubject(earlier, order) })
	c.reportEarlierActuation(ruleRepeated, observed, actuations, func(earlier entry) bool { return order.OneShot && earlier.ID == order.ID })
}

// mayBeOmitted reports whether a seal omits an order, which then supersedes nothing, and the peer need not know of its adoption
// yet. It must know liveDeadline after that, and after any later start at which it can ask the witnesses.
func (c *checker) mayBeOmitted(id string, observed event, disk *diskHistory) bool {
	if !c.isUnsealed[id] || c.orders[id].Generation == c.generation {
		return false
	}
	adoptedAt, isRecorded := c.adoptedAt[id]
	if !isRecorded || adoptedAt == never {
		return true
	}
	startedAt := disk.findLastStart(observed.Time)
	if startedAt > adoptedAt && disk.isOnline(min(startedAt+overtakingMargin, observed.Time), observed.Time) {
		return !c.hasServingMajority(disk.peer, startedAt, observed.Time)
	}
	return observed.Time < adoptedAt+liveDeadline || !disk.isOnline(observed.Time-liveDeadline, observed.Time)
}

// findEarliestDecision returns a time before which the peer cannot have decided on the first handout of an order.
func (c *checker) findEarliestDecision(observed event, disk *diskHistory) time.Duration {
	earliest := c.signedAt[observed.Entry.ID]
	if observed.Entry.Attempt == 1 { // Otherwise a response may have been lost.
		earliest = max(earliest, observed.RequestedAt)
		if disk.isOnline(observed.RequestedAt, observed.Time) { // Otherwise a pause may have delayed the response.
			earliest = max(earliest, observed.Time-overtakingMargin)
		}
	}
	return earliest
}

// checkNeighborSuccessor cannot see which neighbor delivered an order. It reports a violation if each device that ever had
// the order held a successor before the receiving peer could first have heard of the order.
func (c *checker) checkNeighborSuccessor(observed event) {
	_, disk := c.getHistories(observed)
	order := c.orders[observed.Entry.ID]
	if c.isOffered[copyKey{order.ID, disk.peer}] {
		return
	}
	earliest := c.signedAt[order.ID]
	if disk.isEmpty {
		earliest = max(earliest, disk.startedAt)
	}
	for _, period := range disk.downtimes {
		if period.start <= earliest {
			earliest = max(earliest, period.end)
		}
	}
	holdsSuccessor := func(seenAt map[string]time.Duration) bool {
		for id, at := range seenAt {
			if at < earliest && !c.isUnsealed[id] && isSuccessor(c.orders[id], order, disk.peer) {
				return true
			}
		}
		return false
	}
	sourceCount := 0
	for _, source := range c.disks {
		if source.peer == disk.peer || !c.isInUse(source, earliest, observed.Time) || c.copies[copyKey{order.ID, source.peer}] == nil {
			continue
		}
		if sourceCount++; !holdsSuccessor(source.seenAt) && !holdsSuccessor(source.dishonestSeenAt) {
			return
		}
	}
	if sourceCount > 0 {
		c.reportViolation(ruleStale, observed, "received order %.8s, although all its %d possible sources held a successor", order.ID, sourceCount)
	}
}

// reportEarlierActuation reports a violation of rule if the device has acted on an order for which isConflict is true.
// The case is outside the assumption of recovery only if each such order is.
func (c *checker) reportEarlierActuation(rule string, observed event, actuations []actuation, isConflict func(entry) bool) {
	_, disk := c.getHistories(observed)
	var outside []violation
	for _, previous := range actuations {
		if !isConflict(previous.order) {
			continue
		}
		found := newViolation(rule, observed, "%s order %.8s as attempt %d, after order %.8s on disk %d",
			observed.Kind, observed.Entry.ID, observed.Entry.Attempt, previous.order.ID, previous.disk)
		switch {
		case c.isUnsupplied(observed, disk, previous):
			found.message += ", which most witnesses lacked"
		case c.isImageUndetectable(observed, disk, previous.disk):
			found.message += ", of which no answering witness had a token"
		case c.isUnsuppliedAbovePostdated(observed, disk, previous):
			found.message += ", which no majority could supply within the bounded wait"
		default:
			c.violations = append(c.violations, found)
			return
		}
		outside = []violation{found}
	}
	c.outsideAssumption = append(c.outsideAssumption, outside...)
}

// isUnsupplied reports whether an order runs below one of a lost disk, which the witnesses lacked and which has not arrived since.
// That excuses no repeated command, because the fence covers those by their issue time.
func (c *checker) isUnsupplied(observed event, disk *diskHistory, previous actuation) bool {
	id := observed.Entry.ID
	needsFence := c.issuedAt[id] < disk.startedAt && disk.imageCreatedAt == never
	return previous.order.ID != id && !disk.holdsOrder(previous.order.ID, disk.decidedAfter[id]) &&
		c.mayLackOrder(previous.order.ID, disk, previous.disk, observed.Time, needsFence)
}

// isUnsuppliedAbovePostdated reports whether a postdated order looks newer than disk, and so needs no fence, while no majority of
// the witnesses could supply the higher order that a lost disk had run, and the start's bounded wait has ended.
func (c *checker) isUnsuppliedAbovePostdated(observed event, disk *diskHistory, previous actuation) bool {
	id := observed.Entry.ID
	seenAt, isInLog := disk.seenAt[previous.order.ID]
	isPostdated := c.signedAt[id] <= disk.startedAt && disk.startedAt <= c.issuedAt[id] && c.issuedAt[id]-overtakingMargin <= observed.Time
	if !isPostdated || previous.order.ID == id || previous.disk >= disk.disk || isInLog && seenAt < observed.Time {
		return false
	}
	return c.hasStartTimedOut(disk, observed.Time, func(start, end time.Duration) bool { return c.hasServingMajority(disk.peer, start, end) })
}

func (c *checker) checkExpiry(observed event, disk *diskHistory) {
	order := observed.Entry
	// A pause can delay the response, so the decision may be as old as the request.
	decidedAt := observed.RequestedAt
	if disk.isOnline(observed.Time-overtakingMargin, observed.Time) {
		decidedAt = max(decidedAt, observed.Time-overtakingMargin)
	}
	if order.Expired || order.ExpiryUnknown || decidedAt > c.expiresAt[order.ID] {
		c.reportViolation(ruleExpired, observed, "received order %.8s, which expired at %.3f s; expired %t, expiry_unknown %t",
			order.ID, c.expiresAt[order.ID].Seconds(), order.Expired, order.ExpiryUnknown)
	}
}

// listBacklog returns the orders that were due everywhere when the log on a replaced disk began.
func (c *checker) listBacklog(disk *diskHistory) (backlog []entry) {
	_, reference := c.getHistories(event{Peer: controlRoomIndex})
	for id, seenAt := range reference.seenAt {
		isUnsealed := c.isUnsealed[id] && c.orders[id].Generation < c.generation
		if disk.disk > 0 && !isUnsealed && seenAt+liveDeadline < disk.startedAt && !c.mayLackOrder(id, disk, 0, disk.startedAt, false) {
			backlog = append(backlog, c.orders[id])
		}
	}
	return backlog
}

// checkBacklogOrder allows no one-shot command of the backlog, and only the current order of each subject.
func (c *checker) checkBacklogOrder(observed event, disk *diskHistory) {
	order := observed.Entry
	var backlog []entry
	if !disk.mayBeIntact {
		backlog = c.listBacklog(disk)
	}
	isBacklog := slices.ContainsFunc(backlog, func(other entry) bool { return other.ID == order.ID })
	// A restored log can hold a command that no disk can have run, because its issue time had not come.
	isNotYetDue := c.issuedAt[order.ID] > max(disk.startedAt, c.signedAt[order.ID]+startMargin)
	if order.OneShot && (isBacklog || order.Recovered && !isNotYetDue) {
		c.reportViolation(ruleBacklog, observed, "received the old one-shot order %.8s as attempt %d, recovered %t", order.ID, order.Attempt, order.Recovered)
	}
	if (isBacklog || order.Recovered) && isSuperseded(c.orders[order.ID], backlog, observed.Peer) {
		c.reportViolation(ruleBacklog, observed, "received order %.8s, which the backlog supersedes", order.ID)
	}
}
