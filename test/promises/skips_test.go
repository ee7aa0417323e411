package promises

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

const (
	// startMargin is the time after the start of a new log in which a new command may be fenced.
	startMargin = 5 * time.Second
	// overtakingMargin covers the delay between a decision on a handout and its record in the history.
	overtakingMargin = 2 * time.Second
	// lowerOrderTimeout is how long a command waits for a lower order that cannot run yet.
	lowerOrderTimeout = 10 * time.Second
)

// The reasons for which a default consumer may never get an order.
const (
	skipObsolete    = "obsolete" // it targets others, is a tombstone, has run on an earlier disk, or is superseded or expired
	skipFenced      = "fenced"
	skipOvertaken   = "overtaken"
	skipInterrupted = "interrupted"
)

// excuse is a reason to skip an order, and the time from which it holds.
type excuse struct {
	reason string
	at     time.Duration
}

// collectPublications records the first offer or delivery of each order that some peer has delivered.
func (c *checker) collectPublications(events []event) {
	offeredAt := map[string]time.Duration{}
	c.publishedAt = map[string]time.Duration{}
	recordEarliest := func(times map[string]time.Duration, id string, at time.Duration) {
		if earlier, isKnown := times[id]; !isKnown || at < earlier {
			times[id] = at
		}
	}
	for _, observed := range events {
		switch observed.Kind {
		case kindPublished:
			recordEarliest(offeredAt, observed.Entry.ID, observed.RequestedAt)
		case kindFollowed:
			recordEarliest(c.publishedAt, observed.Entry.ID, observed.Time)
		}
	}
	for id, at := range offeredAt {
		if _, isDelivered := c.publishedAt[id]; isDelivered {
			recordEarliest(c.publishedAt, id, at)
		}
	}
}

// findExcuse returns the earliest excuse for the default consumer on disk, or one at never. It uses none of the peer's flags.
func (c *checker) findExcuse(id string, disk *diskHistory) excuse {
	order := c.orders[id]
	if !isTargeted(order, disk.peer) || order.Tombstone || c.hasReceived(disk, actuatorConsumer, id) {
		return excuse{skipObsolete, 0}
	}
	if c.isFenceable(id, disk) {
		return excuse{skipFenced, 0}
	}
	earliest := excuse{skipObsolete, c.expiresAt[id]}
	consider := func(reason string, at time.Duration) {
		if at < earliest.at {
			earliest = excuse{reason, at}
		}
	}
	consider(skipInterrupted, disk.findInterruption(id))
	for _, other := range c.orders {
		_, isInLog := disk.seenAt[other.ID]
		actuatedAt, hasRunHere := disk.actuatedAt[other.ID]
		switch {
		case !isHigherOfSubject(other, order) || !isTargeted(other, disk.peer):
		case !other.OneShot:
			if publishedAt, isPublished := c.publishedAt[other.ID]; isPublished {
				consider(skipObsolete, max(c.signedAt[other.ID], publishedAt))
			}
		case hasRunHere:
			if c.isRightlyOvertaken(other.ID, id, disk) {
				consider(skipOvertaken, actuatedAt)
			}
		case c.hasReceived(disk, actuatorConsumer, other.ID) || c.isFenceable(other.ID, disk) && (isInLog || c.isUnsealed[other.ID]):
			consider(skipFenced, c.signedAt[other.ID])
		default:
			consider(skipOvertaken, disk.findInterruption(other.ID))
		}
	}
	return earliest
}

// isFenceable reports whether an order is a command that claims to be older than disk. The first start of a device is a
// fence too. A process that ends before it knows the time leaves the date to the next one.
func (c *checker) isFenceable(id string, disk *diskHistory) bool {
	return c.orders[id].OneShot && disk.resumedAt != never && c.issuedAt[id]-startMargin < max(disk.resumedAt, disk.datingStart, disk.renamedAt)
}

// isRightlyOvertaken reports whether the actuator could get a command before a lower order. One that was not in the log yet
// ends the wait only by its timeout if every source had to name it. One in the log must also have had to wait itself.
func (c *checker) isRightlyOvertaken(commandID, id string, disk *diskHistory) bool {
	if c.isUnsealed[id] {
		return true
	}
	seenAt, isInLog := disk.seenAt[id]
	decidedAt := disk.decidedAfter[commandID]
	waitEnd := min(disk.seenAt[commandID]-overtakingMargin+lowerOrderTimeout, c.expiresAt[commandID]-lowerOrderTimeout-overtakingMargin)
	if !isInLog || seenAt >= decidedAt {
		return disk.actuatedAt[commandID] >= waitEnd || !c.isNamedByEverySource(commandID, id, disk)
	}
	isPostdated := c.orders[id].OneShot && c.issuedAt[id] > decidedAt-overtakingMargin
	startedAt := disk.findLastStart(decidedAt)
	isCutOff := !disk.isOnline(startedAt+overtakingMargin, decidedAt) || !c.hasServingMajority(disk.peer, startedAt, decidedAt)
	wasAwaiting := slices.ContainsFunc(disk.awaitingTimes, func(at time.Duration) bool { return (at - decidedAt).Abs() <= overtakingMargin })
	return disk.actuatedAt[commandID] >= waitEnd && (isPostdated || (isCutOff || wasAwaiting) && c.mayAwaitWitnesses(id, disk, decidedAt))
}

// isNamedByEverySource reports whether each device that can have sent a command to disk held the lower order id before that command
// was signed, as one of the maxNamedCount highest below it, and the receiver ran without a fault from then until the handout.
func (c *checker) isNamedByEverySource(commandID, id string, disk *diskHistory) bool {
	const maxNamedCount = 3
	signedAt, handedAt := c.signedAt[commandID], disk.actuatedAt[commandID]
	if c.hasOldDevices || c.isOffered[copyKey{commandID, disk.peer}] || c.peers[disk.peer].hasNarrowPath || c.expiresAt[id] < handedAt+startMargin ||
		!disk.isOnline(disk.seenAt[commandID]-overtakingMargin, handedAt) || isZoneOrder(c.orders[id]) {
		return false
	}
	higherCount := 0
	for _, other := range c.orders {
		if isHigherOfSubject(other, c.orders[id]) && isHigherOfSubject(c.orders[commandID], other) {
			higherCount++
		}
	}
	sourceCount := 0
	for _, source := range c.disks {
		// A peer forwards an order before its own follower has it, so each that ever gets the command counts.
		if source.peer == disk.peer || !c.isInUse(source, signedAt, handedAt) || c.copies[copyKey{commandID, source.peer}] == nil {
			continue
		}
		dishonestAt, isDishonest := source.dishonestSeenAt[id]
		held := c.copies[copyKey{id, source.peer}]
		if !source.holdsOrder(id, signedAt) && (!isDishonest || dishonestAt > signedAt) || held == nil || len(held.gaps) > 0 || c.peers[source.peer].hasDiskCap {
			return false
		}
		sourceCount++
	}
	return sourceCount > 0 && higherCount < maxNamedCount
}

// findInterruption returns the end of the process that left a command without a handout, or never.
func (d *diskHistory) findInterruption(id string) time.Duration {
	if at, isInterrupted := d.interruptedAt[id]; isInterrupted {
		return at
	}
	return never
}

// recordInterruption accepts the report that a command has no result although the consumer never got it. Each end of a process
// during a request of the consumer excuses one command that was in the log by then.
func (c *checker) recordInterruption(observed event, disk *diskHistory) {
	id := observed.Entry.ID
	_, isActuated := disk.actuatedAt[id]
	if !c.orders[id].OneShot || isActuated || disk.findInterruption(id) != never || !isInterruptionReport(observed) {
		return
	}
	held := c.copies[copyKey{id, disk.peer}]
	for index, lost := range disk.lostRequests {
		if held != nil && held.storedAt.Before(lost.WallTime) {
			disk.interruptedAt[id], disk.lostRequests = lost.Time, slices.Delete(disk.lostRequests, index, index+1)
			return
		}
	}
}

func isInterruptionReport(observed event) bool {
	return observed.Detail == "failed" && strings.Contains(observed.Reason, "unknown")
}

// listArrivals returns when each order was both in the log and either received or rightly skipped by the default consumer.
func (c *checker) listArrivals(disk *diskHistory) map[string]time.Duration {
	arrivals := map[string]time.Duration{}
	for id, seenAt := range disk.seenAt {
		decidedAt, isActuated := disk.actuatedAt[id]
		// An order of the zone can run long after its delivery, when the device joins the group.
		if !isActuated || isZoneOrder(c.orders[id]) && !c.peers[disk.peer].zone.isProvenMember(seenAt, decidedAt) {
			decidedAt = c.findExcuse(id, disk).at
		}
		if decidedAt != never {
			arrivals[id] = max(seenAt, decidedAt)
		}
	}
	return arrivals
}

// checkSkips requires an excuse for each order of a final log that the default consumer never got.
func (c *checker) checkSkips(observed event, disk *diskHistory) {
	for _, order := range observed.Log {
		if c.peers[disk.peer].isRevoked && c.mayWaitAtRevokedDevice(order.ID, disk, observed.Time) {
			continue
		}
		if _, isActuated := disk.actuatedAt[order.ID]; !isActuated && c.findExcuse(order.ID, disk).at > observed.Time {
			c.reportViolation(ruleSkipped, observed, "never received order %.8s, signed at %.3f s, one_shot %t",
				order.ID, c.signedAt[order.ID].Seconds(), order.OneShot)
		}
	}
}

// mayWaitAtRevokedDevice reports whether an order needs the witnesses or a supplement, which a revoked device cannot reach,
// or may still have been waiting for its issue time or a lower order at stoppedAt or at the next rotation, whose seal it cannot fetch.
func (c *checker) mayWaitAtRevokedDevice(id string, disk *diskHistory, stoppedAt time.Duration) bool {
	waitEnd := max(disk.seenAt[id], c.issuedAt[id]) + lowerOrderTimeout + overtakingMargin
	return c.isUnsealed[id] || c.mayAwaitWitnesses(id, disk, stoppedAt) || waitEnd > cmp.Or(c.rotatedAt[c.orders[id].Generation+1], stoppedAt)
}

// countOutcomes counts the targeted deliveries on every disk, and those that were skipped for each reason but skipObsolete.
func (c *checker) countOutcomes() {
	devicePairs := map[copyKey]bool{}
	defer func() { c.devicePairCount = len(devicePairs) }()
	for _, disk := range c.disks {
		for id := range disk.seenAt {
			if !isTargeted(c.orders[id], disk.peer) {
				continue
			}
			c.targetedCount++
			devicePairs[copyKey{id, disk.peer}] = true
			if _, isActuated := disk.actuatedAt[id]; !isActuated {
				if found := c.findExcuse(id, disk); found.reason != skipObsolete {
					if c.skipCounts[found.reason]++; found.reason == skipOvertaken && found.at < c.signedAt[id] {
						c.outrankedCount++
					}
				}
			}
		}
	}
}

func (c *checker) listHeldOrders(disk *diskHistory) (held []entry) {
	for id := range disk.seenAt {
		held = append(held, c.orders[id])
	}
	return held
}

// checkCoverage expects that every peer which holds the surveyed order is online, and that its consumers have finished.
func (c *checker) checkCoverage(observed event, disk *diskHistory) {
	id, rule := observed.Entry.ID, ruleCoverage
	var expected []string
	_, isActuated := disk.actuatedAt[id]
	switch _, isHeld := disk.seenAt[id]; {
	case c.peers[observed.Peer].isRevoked:
		expected = []string{"revoked"}
	case !isHeld:
		expected = []string{"unconfirmed"}
	case c.orders[id].Tombstone:
		if expected = []string{"cancelled"}; isSuperseded(c.orders[id], c.listHeldOrders(disk), observed.Peer) {
			expected = []string{"skipped"}
		}
	case isActuated && disk.handedAt[id] < disk.renamedAt: // Its result was deleted with the former name.
		expected = []string{"skipped"}
	case c.peers[observed.Peer].bridgeKind != "" && (c.hasReceived(disk, actuatorConsumer, id) || disk.isReportedApplied[id]):
		expected = c.listBridgedStates(id, disk)
	case disk.consumers[actuatorConsumer].acknowledged[id]:
		expected = []string{"applied"}
	case disk.findInterruption(id) != never:
		expected = []string{"failed"}
	case isActuated && c.orders[id].OneShot: // Its acknowledgement was omitted, or the response to it was lost.
		expected = []string{"applied", "failed"}
	case c.hasReceived(disk, actuatorConsumer, id):
		if expected = []string{"applied", "skipped"}; c.orders[id].OneShot {
			expected = append(expected, "failed") // The backup may have no result for it.
		}
	default:
		rule, expected = ruleReported, []string{"skipped"}
	}
	surveyed := c.surveyed
	if observed.Kind == kindAnswered { // Its reader judges an order by the whole log.
		surveyed = c.listHeldOrders(disk)
	}
	if slices.Contains(expected, "skipped") && isSuperseded(c.orders[id], surveyed, observed.Peer) {
		expected = append(expected, "superseded")
		tombstones := slices.DeleteFunc(slices.Clone(surveyed), func(other entry) bool { return !other.Tombstone })
		if isSuperseded(c.orders[id], tombstones, observed.Peer) {
			expected = append(expected, "cancelled")
		}
	}
	if expected = c.addUncertainStates(expected, surveyed, observed, disk); !slices.Contains(expected, observed.Detail) {
		c.reportViolation(rule, observed, "%s reports order %.8s as %q (%s), expected one of %q", observed.getSource(), id, observed.Detail, observed.Reason, expected)
	}
	if slices.Contains(failureStates, observed.Detail) && (observed.Reason == "" || observed.Kind == kindSurveyed && observed.ExitStatus == 0) {
		c.reportViolation(ruleReported, observed, "order %.8s is %s with reason %q and exit status %d",
			id, observed.Detail, observed.Reason, observed.ExitStatus)
	}
}
