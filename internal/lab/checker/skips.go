package checker

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const (
	// fenceMargin is how long after a start on an empty or old disk a new one-shot command may still be fenced.
	fenceMargin = 10 * time.Second
	// lowerOrderTimeout is how long a command must wait for a lower order that its peer knows of.
	lowerOrderTimeout = 10 * time.Second
	// syncMargin covers the sync of a command or a fence, which a peer dates by its beginning, and the uncertainty of a start's date.
	syncMargin = 500 * time.Millisecond
	// skipTimeout is how long a run goes on after a deadline, to tell a late order from a skipped one.
	skipTimeout = 5 * time.Minute
)

// collectSkips adds the skips on one disk to e.progress, and gives each interruption to the first command that claims it.
func (e *evaluator) collectSkips(peerIndex int, disk diskPeriod) {
	interruptions := slices.Clone(e.peers[peerIndex].interruptions)
	for _, skipped := range e.peers[peerIndex].skips {
		p, order := &e.progress[skipped.orderIndex], &e.plan.Orders[skipped.orderIndex]
		if !disk.contains(skipped.at) || p.handedAt != scenario.Forever || p.skippedAt != scenario.Forever {
			continue
		}
		if p.skippedAt, p.skipReason = skipped.at, skipped.reason; p.skipReason != SkipInterrupted || !order.IsOneShot {
			continue
		}
		for index, at := range slices.Backward(interruptions) {
			if at >= max(order.At, disk.Start) && at <= skipped.at {
				p.selectedAt, interruptions = at, slices.Delete(interruptions, index, index+1)
				break
			}
		}
	}
}

// isSkipRight judges the skip of an order that was neither superseded nor expired. A receipt cannot always tell which
// of two commands kept an order from running, so either of their reasons reports it.
func (e *evaluator) isSkipRight(peerIndex int, disk diskPeriod, orderIndex int) bool {
	switch p := &e.progress[orderIndex]; p.skipReason {
	case SkipInterrupted:
		return p.selectedAt != scenario.Forever
	case SkipFenced, SkipOvertaken, SkipOvertakenWhileHeld:
		// An order that ran on this disk was not fenced.
		isWithheldBy := func(higher int32) bool {
			order := &e.plan.Orders[higher]
			return order.At <= p.skippedAt && e.progress[higher].handedAt > p.skippedAt && e.precedesFence(peerIndex, disk, int(higher)) &&
				(order.IsOneShot || e.isOmittedBy(int(higher), p.skippedAt))
		}
		return e.isFenceable(peerIndex, disk, orderIndex) || slices.ContainsFunc(e.higherOrders[orderIndex], isWithheldBy) ||
			e.isRightlyOvertaken(peerIndex, disk, orderIndex)
	}
	return false
}

// isFenceable reports whether an order is a command that a peer may assume to have run before its present disk.
func (e *evaluator) isFenceable(peerIndex int, disk diskPeriod, orderIndex int) bool {
	return e.plan.Orders[orderIndex].IsOneShot && e.precedesFence(peerIndex, disk, orderIndex)
}

func (e *evaluator) precedesFence(peerIndex int, disk diskPeriod, orderIndex int) bool {
	return disk.fencedAt != -scenario.Forever && e.plan.Orders[orderIndex].At-fenceMargin <= e.findFenceStart(peerIndex, disk)
}

// isExpiryUnreported reports whether no receipt shows the skip of an expired command in the log,
// although the peer has since had a source of time for CatchUpTimeout.
func (e *evaluator) isExpiryUnreported(peerIndex int, disk diskPeriod, o *obligation) bool {
	order := &e.plan.Orders[o.orderIndex]
	dueAt := max(order.GetExpiry(), o.loggedAt)
	return order.IsOneShot && o.skippedAt == scenario.Forever && dueAt < e.now &&
		findPeriodStart(e.getWitnessAccess(peerIndex, disk).timeSources, dueAt, CatchUpTimeout) < e.now-CatchUpTimeout
}

// findFenceStart returns the first start on a replaced disk in which the peer could date its fence, or else its last start.
func (e *evaluator) findFenceStart(peerIndex int, disk diskPeriod) time.Duration {
	running := e.plan.Peers[peerIndex].Running
	datedAt := findPeriodStart(running, disk.fencedAt, syncMargin)
	if !e.plan.GetGroup(peerIndex).IsClockSynchronized() {
		datedAt = findPeriodStart(e.getWitnessAccess(peerIndex, disk).timeSources, disk.fencedAt, LiveTimeout)
	}
	if period, isRunning := running.Find(datedAt); isRunning {
		return period.Start
	}
	return running[len(running)-1].Start
}

// isRightlyOvertaken judges the first higher command that the peer selected. It had to wait for the order unless that
// was ready too late, or its source did not name it. A peer verifies a named header before it stores the command.
func (e *evaluator) isRightlyOvertaken(peerIndex int, disk diskPeriod, orderIndex int) bool {
	p := &e.progress[orderIndex]
	var command *progress
	commandIndex := 0
	waitStart := scenario.Forever // A command that has waited enough releases those below it.
	for _, index := range e.higherCommands[orderIndex] {
		higher := &e.progress[index]
		if waitStart = min(waitStart, higher.loggedAt); higher.selectedAt <= p.skippedAt && (command == nil || higher.selectedAt < command.selectedAt) {
			command, commandIndex = higher, int(index)
		}
	}
	if command == nil {
		return false
	}
	// The wait begins before the command's sync, which may follow another.
	syncTime := scenario.ConvertMilliseconds(e.plan.GetGroup(peerIndex).FsyncMilliseconds)
	waitEnd := min(waitStart, command.selectedAt) + lowerOrderTimeout - 2*syncTime
	if p.loggedAt >= command.selectedAt && !e.wasHeaderKnown(peerIndex, disk, orderIndex, command.selectedAt) {
		return command.selectedAt >= waitEnd-syncMargin || !e.isNamedByEverySource(peerIndex, orderIndex, commandIndex, command)
	}
	if p.loggedAt > waitEnd {
		return true
	}
	// No command waits longer for an order from before the start that lacks its evidence. A receipt is read only after a while.
	order := &e.plan.Orders[orderIndex]
	running, _ := e.plan.Peers[peerIndex].Running.Find(command.selectedAt - 1)
	isBeforeStart := order.IsOneShot && order.At <= running.Start+syncMargin || order.At-syncMargin <= disk.fencedAt
	wasHeld := p.skipReason == SkipOvertakenWhileHeld || p.loggedAt > waitEnd-syncMargin
	p.isOvertakenWhileHeld = isBeforeStart && wasHeld && command.selectedAt >= waitEnd-syncMargin
	return p.isOvertakenWhileHeld
}

// isNamedByEverySource reports whether each other peer that had a command before its selection at peerIndex was honest, and had
// held the lower order, as one of the three highest below it, since the command's publication.
func (e *evaluator) isNamedByEverySource(peerIndex, orderIndex, commandIndex int, command *progress) bool {
	const maxNamedCount = 3
	publishedAt, entry := e.plan.Orders[commandIndex].At, &e.Checker.orders[commandIndex]
	if slices.Index(e.higherOrders[orderIndex], int32(commandIndex)) >= maxNamedCount || e.isRefusable(orderIndex) ||
		entry.entry.peerIndex == peerIndex || entry.lastEntry.peerIndex == peerIndex ||
		!e.plan.Peers[peerIndex].Running.Covers(scenario.Interval{Start: command.loggedAt - syncMargin, End: command.selectedAt}) {
		return false
	}
	isOfCommand := func(d delivery) bool { return int(d.orderIndex) == commandIndex && d.at <= command.selectedAt }
	for sourceIndex := range e.peers {
		source := &e.peers[sourceIndex]
		isSource := sourceIndex == entry.entry.peerIndex || sourceIndex == entry.lastEntry.peerIndex ||
			slices.ContainsFunc(source.headers, isOfCommand) || slices.ContainsFunc(source.deliveries, isOfCommand)
		if !e.isObserved(sourceIndex) || sourceIndex != peerIndex && isSource &&
			(!e.wasHeld(sourceIndex, orderIndex, publishedAt-1) || !e.wasHeld(sourceIndex, orderIndex, command.selectedAt)) {
			return false
		}
	}
	return true
}

// checkSkip counts an order that the consumer did not get: as a right skip if it was reported, or else as a violation.
func (e *evaluator) checkSkip(peerIndex int, disk diskPeriod, o *obligation, isRefused bool, group *GroupResult) {
	order := &e.plan.Orders[o.orderIndex]
	if e.isLogOnly || !o.isOwn || o.handedAt != scenario.Forever {
		return
	}
	switch verdict := o.computeVerdict(e.now); {
	case o.skippedAt != scenario.Forever && o.skipReason == SkipUnreported:
		e.found.add(&e.found.Skipped, "skipped: peer %d skipped order %d at %v without reporting it", peerIndex, o.orderIndex, o.skippedAt)
	case isRefused:
	case o.isSkipWrong:
		e.found.add(&e.found.Skipped, "skipped: peer %d skipped order %d, published at %v, as %v at %v",
			peerIndex, o.orderIndex, order.At, o.skipReason, o.skippedAt)
	case e.isExpiryUnreported(peerIndex, disk, o):
		e.found.add(&e.found.Skipped, "skipped: no receipt of peer %d shows that command %d expired at %v", peerIndex, o.orderIndex, order.GetExpiry())
	case o.arrivedAt != scenario.Forever && o.skippedAt != scenario.Forever:
		group.countSkip(&o.progress)
	case !verdict.isMissed || disk.End != scenario.Forever:
	case o.loggedAt == scenario.Forever && (!order.IsOneShot || e.isFenceable(peerIndex, disk, o.orderIndex)):
		// The consumer is not at fault, and the pair counts as missed.
	case min(e.findSupersedingTime(o.orderIndex), order.GetExpiry()) <= min(e.now, verdict.last.deadline+skipTimeout):
	case e.now <= verdict.last.deadline+skipTimeout && o.windows[len(o.windows)-1].End > e.now:
		e.pendingCount++
	default:
		e.found.add(&e.found.Skipped, "skipped: peer %d never got order %d, published at %v; in its log: %t",
			peerIndex, o.orderIndex, order.At, o.loggedAt != scenario.Forever)
	}
}

func (g *GroupResult) countSkip(p *progress) {
	switch {
	case p.isOvertakenWhileHeld:
		g.OvertakenWhileHeld++
	case p.skipReason == SkipOvertaken || p.skipReason == SkipOvertakenWhileHeld:
		g.Overtaken++
	case p.skipReason == SkipFenced:
		g.Fenced++
	case p.skipReason == SkipInterrupted:
		g.Interrupted++
	}
}
