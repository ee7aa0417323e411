package promises

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

const (
	// startMargin is the time after the start of a new log in which a new command may be skipped as backlog.
	startMargin = 5 * time.Second
	// overtakingMargin covers the delay between a decision on a handout and its record in the history.
	overtakingMargin = 2 * time.Second
	// clockTolerance covers the delay of a witness's answer about the time.
	clockTolerance = 5 * time.Second
)

// actuation is an order that a device's default consumer received, on any disk.
type actuation struct {
	order          entry
	disk           int
	isAcknowledged bool
}

// checkActuation checks an order that the default consumer received.
func (c *checker) checkActuation(observed event, peer *peerHistory, disk *diskHistory) {
	order := observed.Entry
	if _, isRetry := disk.actuatedAt[order.ID]; !isRetry {
		disk.actuatedAt[order.ID], disk.decidedAfter[order.ID] = observed.Time, c.findEarliestDecision(observed, disk)
	}
	c.checkSubjectSequence(observed, peer, disk)
	c.checkBacklogOrder(observed, disk)
	c.checkExpiry(observed, disk)
	var held []entry
	for id, seenAt := range disk.seenAt {
		if seenAt < observed.RequestedAt {
			held = append(held, c.orders[id])
		}
	}
	if order.Superseded || isSuperseded(order, held, observed.Peer) {
		c.reportViolation(ruleStale, observed, "received order %.8s, whose successor the peer knew", order.ID)
	}
	if order.OneShot {
		if previous, isRepeated := peer.commands[order.ID]; isRepeated && (order.Attempt == 1 || previous.isAcknowledged) {
			c.reportUnlessOutsideAssumption(ruleRepeated, observed, previous)
		}
		peer.commands[order.ID] = &actuation{order: order, disk: observed.Disk}
	} else if previous := peer.setpoints[order.Subject]; previous != nil && compareRecency(order, previous.order) < 0 {
		c.reportUnlessOutsideAssumption(ruleReverted, observed, previous)
	} else {
		peer.setpoints[order.Subject] = &actuation{order: order, disk: observed.Disk}
	}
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

// checkSubjectSequence allows no setpoint after a later command, on any disk. It allows a command after a later order
// only if it came too late to go first.
func (c *checker) checkSubjectSequence(observed event, peer *peerHistory, disk *diskHistory) {
	order := observed.Entry
	for _, command := range peer.commands {
		switch {
		case order.OneShot || !isLaterOfSubject(command.order, order):
		case command.disk == observed.Disk:
			c.reportViolation(ruleReverted, observed, "received setpoint %.8s after the later command %.8s", order.ID, command.order.ID)
		default:
			c.reportUnlessOutsideAssumption(ruleReverted, observed, command)
		}
	}
	for id := range disk.actuatedAt {
		if order.OneShot && disk.actuatedAt[order.ID] == observed.Time && isLaterOfSubject(c.orders[id], order) && c.hasOvertaken(id, order.ID, disk) {
			c.reportViolation(ruleReverted, observed, "received command %.8s after the later order %.8s, although both were unread", order.ID, id)
		}
	}
}

// checkNeighborSuccessor cannot see which neighbor delivered an order. It reports a violation if each device that ever had
// the order held a successor before the receiving peer could first have heard of the order.
func (c *checker) checkNeighborSuccessor(observed event) {
	_, disk := c.getHistories(observed)
	order := observed.Entry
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

func (c *checker) reportUnlessOutsideAssumption(rule string, observed event, previous *actuation) {
	found := newViolation(rule, observed, "received order %.8s as attempt %d, after order %.8s on disk %d",
		observed.Entry.ID, observed.Entry.Attempt, previous.order.ID, previous.disk)
	if c.isOutsideAssumption(previous.order.ID, c.disks[[2]int{observed.Peer, observed.Disk}], previous.disk) {
		c.outsideAssumption = append(c.outsideAssumption, found)
	} else {
		c.violations = append(c.violations, found)
	}
}

// checkExpiry accepts expiry_unknown only from a peer that was cut off lately, since the control room always answers.
func (c *checker) checkExpiry(observed event, disk *diskHistory) {
	order := observed.Entry
	// A pause can delay the response, so the decision may be as old as the request.
	decidedAt := observed.RequestedAt
	if disk.isOnline(observed.Time-clockTolerance, observed.Time) {
		decidedAt = observed.Time
	}
	isUnknowable := order.ExpiryUnknown && !disk.isOnline(observed.Time-liveDeadline, observed.Time)
	if order.Expired || decidedAt-clockTolerance > c.expiresAt[order.ID] && !isUnknowable {
		c.reportViolation(ruleExpired, observed, "received the expired order %.8s, expiry_unknown %t", order.ID, order.ExpiryUnknown)
	}
}

// listBacklog returns the orders that were due everywhere when the log on a replaced disk began.
func (c *checker) listBacklog(disk *diskHistory) (backlog []entry) {
	_, reference := c.getHistories(event{Peer: controlRoomIndex})
	for id, seenAt := range reference.seenAt {
		isUnsealed := c.isUnsealed[id] && c.orders[id].Generation < c.generation
		if disk.disk > 0 && !isUnsealed && seenAt+liveDeadline < disk.startedAt && !c.isOutsideAssumption(id, disk, 0) {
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
	if order.OneShot && (isBacklog || order.Recovered) {
		c.reportViolation(ruleBacklog, observed, "received the old one-shot order %.8s as attempt %d, recovered %t", order.ID, order.Attempt, order.Recovered)
	}
	if (isBacklog || order.Recovered) && isSuperseded(order, backlog, observed.Peer) {
		c.reportViolation(ruleBacklog, observed, "received order %.8s, which the backlog supersedes", order.ID)
	}
}

func isLaterOfSubject(later, order entry) bool {
	return later.Subject == order.Subject && cmp.Or(cmp.Compare(later.Generation, order.Generation), later.IssuedAt.Compare(order.IssuedAt)) > 0
}

// mayBeReversed reports whether the default consumer got an earlier command of the subject after an order.
// On earlier disks, their sequence is not checked, and a command that is in the log may have run there.
func (c *checker) mayBeReversed(id string, disk *diskHistory) bool {
	order := c.orders[id]
	_, isInLog := disk.seenAt[id]
	for _, other := range c.orders {
		if other.OneShot && isLaterOfSubject(order, other) && disk.actuatedAt[other.ID] >= disk.actuatedAt[id] &&
			(c.hasReceived(disk, actuatorConsumer, id) || order.OneShot && isInLog && c.mayPrecedeDisk(id, disk)) && c.hasReceived(disk, actuatorConsumer, other.ID) {
			return true
		}
	}
	return false
}

// hasOvertaken reports whether the actuator got an order although an earlier one was available. An unsealed one is held again.
func (c *checker) hasOvertaken(laterID, earlierID string, disk *diskHistory) bool {
	archivedAt, isArchived := disk.archivedAt[earlierID]
	return isArchived && !c.isUnsealed[earlierID] && archivedAt < disk.decidedAfter[laterID]
}

// mustBeReversed reports whether id is the latest order of its subject that the actuator got on its first disk, and an
// earlier command came last.
func (c *checker) mustBeReversed(id string, disk *diskHistory) (isReversed bool) {
	order := c.orders[id]
	for otherID, actuatedAt := range disk.actuatedAt {
		if other := c.orders[otherID]; other.Subject == order.Subject {
			if otherID != id && !isLaterOfSubject(order, other) {
				return false
			}
			isReversed = isReversed || other.OneShot && actuatedAt > disk.actuatedAt[id]
		}
	}
	return isReversed && disk.disk == 0 && disk.consumers[actuatorConsumer].acknowledged[id]
}

// checkReversalProblem requires a cause for the problem order_reversed.
func (c *checker) checkReversalProblem(observed event, disk *diskHistory) {
	for id := range c.orders {
		if !disk.hasReportedReversal || c.mayBeReversed(id, disk) {
			return
		}
	}
	if disk.hasReportedReversal {
		c.reportViolation(ruleHealthy, observed, "reported order_reversed, although no command followed a later order")
	}
}

func (c *checker) mayPrecedeDisk(id string, disk *diskHistory) bool {
	return disk.disk > 0 && c.signedAt[id]-startMargin < disk.resumedAt
}

// findSkipTime returns the time from which the default consumer on disk may skip an order, or never.
// It uses none of the peer's flags.
func (c *checker) findSkipTime(id string, disk *diskHistory) time.Duration {
	order, skipTime := c.orders[id], c.expiresAt[id]
	_, isActuated := disk.actuatedAt[id]
	isOldCommand := order.OneShot && c.mayPrecedeDisk(id, disk)
	if !isTargeted(order, disk.peer) || !isActuated && (isOldCommand || c.hasReceived(disk, actuatorConsumer, id)) {
		return 0
	}
	for _, other := range c.orders {
		actuatedAt, hasRunHere := disk.actuatedAt[other.ID]
		_, isInLog := disk.seenAt[other.ID]
		switch {
		case isSuccessor(other, order, disk.peer):
			skipTime = min(skipTime, c.signedAt[other.ID])
		case order.OneShot || !other.OneShot || !isTargeted(other, disk.peer) || !isLaterOfSubject(other, order):
		case hasRunHere: // A setpoint must not undo a later command, but must precede one that was unread too.
			if !c.hasOvertaken(other.ID, id, disk) {
				skipTime = min(skipTime, actuatedAt)
			}
		case c.hasReceived(disk, actuatorConsumer, other.ID) || c.mayPrecedeDisk(other.ID, disk) && (isInLog || c.isUnsealed[other.ID]):
			skipTime = min(skipTime, c.signedAt[other.ID])
		}
	}
	return skipTime
}

// listArrivals returns when each order was both in the log and either received or rightly skipped by the default consumer.
func (c *checker) listArrivals(disk *diskHistory) map[string]time.Duration {
	arrivals := map[string]time.Duration{}
	for id, seenAt := range disk.seenAt {
		decidedAt, isActuated := disk.actuatedAt[id]
		if !isActuated {
			decidedAt = c.findSkipTime(id, disk)
		}
		if decidedAt != never {
			arrivals[id] = max(seenAt, decidedAt)
		}
	}
	return arrivals
}

// checkCoverage expects that every peer which holds the surveyed order is online, and that its consumers have finished.
func (c *checker) checkCoverage(observed event, disk *diskHistory) {
	id, rule := observed.Entry.ID, ruleCoverage
	var expected []string
	switch _, isHeld := disk.seenAt[id]; {
	case c.peers[observed.Peer].isRevoked:
		expected = []string{"revoked"}
	case !isHeld:
		expected = []string{"unconfirmed"}
	case disk.consumers[actuatorConsumer].acknowledged[id]:
		expected = []string{"applied"}
	case c.hasReceived(disk, actuatorConsumer, id):
		expected = []string{"applied", "skipped"}
	default:
		rule, expected = ruleReported, []string{"skipped"}
	}
	if slices.Contains(expected, "skipped") && isSuperseded(c.orders[id], c.surveyed, observed.Peer) {
		expected = append(expected, "superseded")
	}
	if c.mustBeReversed(id, disk) && !c.peers[observed.Peer].isRevoked {
		expected = nil
	}
	if c.mayBeReversed(id, disk) && c.hasReceived(disk, actuatorConsumer, id) && strings.Contains(observed.Reason, "an earlier order of its subject") {
		expected = append(expected, "failed")
	}
	if !slices.Contains(expected, observed.Detail) {
		c.reportViolation(rule, observed, "order %.8s is reported as %q (%s), expected one of %q", id, observed.Detail, observed.Reason, expected)
	}
	if observed.Detail == "skipped" && (observed.Reason == "" || observed.ExitStatus == 0) {
		c.reportViolation(ruleReported, observed, "order %.8s is skipped with reason %q and exit status %d", id, observed.Reason, observed.ExitStatus)
	}
}
