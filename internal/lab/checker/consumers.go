package checker

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const (
	// snapshotMargin is how long after a start on an empty or old disk a new one-shot command may still be skipped.
	snapshotMargin = 5 * time.Second
	// commandTimeout is how long a run goes on after a one-shot command's deadline, to tell a late one from a skipped one.
	commandTimeout = 5 * time.Minute
	// A verified header is on disk after headerSaveDelay and headerSyncCount syncs: two each for its file and for two queued ones.
	headerSaveDelay = 250 * time.Millisecond
	headerSyncCount = 6
)

// Handout is an order that a consumer got.
type Handout struct {
	// RequestedAt is when the consumer asked for its next order. What the peer learned after that does not make it stale.
	RequestedAt, At time.Duration
	ID, PayloadHash [32]byte
	Attempt         uint32
	// HeldIDs has the orders that awaited a witness's listing, without a timeout, during the request. Only the simulator knows them.
	HeldIDs [][32]byte
}

type consumptionKind uint8

const (
	firstAttempt consumptionKind = iota
	laterAttempt
	reportedSkip
	silentSkip
	interruptedHandout
	// listingHold marks an element of Handout.HeldIDs.
	listingHold
)

// consumption is a Handout, an interrupted one, a hold, or a skipped one-shot command.
type consumption struct {
	requestedAt, at time.Duration
	orderIndex      int32
	kind            consumptionKind
}

func (c *consumption) isHandout() bool { return c.kind <= laterAttempt }

// RecordHeader records that a peer verified the header of an order.
func (c *Checker) RecordHeader(peerIndex int, at time.Duration, id [32]byte) {
	if orderIndex, found := c.indexByID[id]; found {
		c.peers[peerIndex].headers = append(c.peers[peerIndex].headers, delivery{at, orderIndex})
	}
}

// RecordHandout records that a peer's consumer got an order. Before time 0, it got the history that its disk started with.
func (c *Checker) RecordHandout(peerIndex int, handout Handout) {
	kind := laterAttempt
	if handout.Attempt <= 1 {
		kind = firstAttempt
	}
	if orderIndex, isValid := c.checkValidity(peerIndex, handout.At, handout.ID, handout.PayloadHash); isValid {
		c.peers[peerIndex].consumed = append(c.peers[peerIndex].consumed, consumption{handout.RequestedAt, handout.At, orderIndex, kind})
		for _, id := range handout.HeldIDs {
			if heldIndex, found := c.indexByID[id]; found && c.plan.Orders[heldIndex].Subject == c.plan.Orders[orderIndex].Subject {
				c.peers[peerIndex].consumed = append(c.peers[peerIndex].consumed, consumption{handout.RequestedAt, handout.At, heldIndex, listingHold})
			}
		}
	}
}

// RecordSkip records that a peer's consumer passed over a one-shot command in its log, and whether its receipt says so.
func (c *Checker) RecordSkip(peerIndex int, at time.Duration, id [32]byte, isReported bool) {
	kind := silentSkip
	if isReported {
		kind = reportedSkip
	}
	if orderIndex, found := c.indexByID[id]; found {
		c.peers[peerIndex].consumed = append(c.peers[peerIndex].consumed, consumption{at, at, orderIndex, kind})
	}
}

// RecordInterruptedHandout records that a peer crashed after it had begun to hand out an order, before its consumer got it.
func (c *Checker) RecordInterruptedHandout(peerIndex int, at time.Duration, id [32]byte) {
	if orderIndex, found := c.indexByID[id]; found {
		c.peers[peerIndex].consumed = append(c.peers[peerIndex].consumed, consumption{at, at, orderIndex, interruptedHandout})
	}
}

// progress is what happened to one order on one disk. Each time is scenario.Forever until then.
type progress struct {
	loggedAt, handedAt, skippedAt, interruptedAt time.Duration
	// requestedAt is Handout.RequestedAt of the first handout.
	requestedAt time.Duration
	// heldAt is the Handout.RequestedAt of the last handout that had the order in its HeldIDs, or 0.
	heldAt time.Duration
	// arrivedAt is when the order was in the log, and the consumer had it or could rightly skip it.
	arrivedAt    time.Duration
	isSkipSilent bool
}

// collectProgress fills e.progress for one disk of a peer, counts repeated deliveries, and reports whether every order arrived.
func (e *evaluator) collectProgress(peerIndex int, disk diskPeriod) (isComplete bool) {
	const never = scenario.Forever
	for orderIndex := disk.historyCount; orderIndex < len(e.progress); orderIndex++ {
		e.progress[orderIndex] = progress{loggedAt: never, handedAt: never, skippedAt: never, interruptedAt: never, requestedAt: never}
	}
	for _, logged := range e.peers[peerIndex].deliveries {
		switch p := &e.progress[logged.orderIndex]; {
		case !disk.contains(logged.at):
		case int(logged.orderIndex) < disk.historyCount || p.loggedAt != never:
			e.found.add(&e.found.Duplicate, "duplicate: peer %d delivered order %d again at %v", peerIndex, logged.orderIndex, logged.at)
		default:
			p.loggedAt = logged.at
		}
	}
	e.firstHandoutAt = never
	for _, consumed := range e.peers[peerIndex].consumed {
		switch p := &e.progress[consumed.orderIndex]; {
		case !disk.contains(consumed.at):
		case consumed.isHandout():
			p.handedAt, p.requestedAt = min(p.handedAt, consumed.at), min(p.requestedAt, consumed.requestedAt)
			e.firstHandoutAt = min(e.firstHandoutAt, consumed.at)
		case consumed.kind == listingHold:
			p.heldAt = consumed.requestedAt
		case consumed.kind == interruptedHandout:
			p.interruptedAt = min(p.interruptedAt, consumed.at)
		default:
			p.skippedAt, p.isSkipSilent = min(p.skippedAt, consumed.at), p.isSkipSilent || consumed.kind == silentSkip
		}
	}
	isComplete = true
	for orderIndex := disk.historyCount; orderIndex < len(e.progress); orderIndex++ {
		p, order := &e.progress[orderIndex], &e.plan.Orders[orderIndex]
		switch {
		case e.isLogOnly:
			p.arrivedAt = p.loggedAt
		case p.handedAt != never:
			p.arrivedAt = max(p.loggedAt, p.handedAt)
		case !order.IsOneShot:
			p.arrivedAt = max(p.loggedAt, min(e.supersededAt[orderIndex], e.findLaterCommandTime(orderIndex, disk)))
		case mayPrecedeDisk(order, disk), e.isSkippedAfterCrash(orderIndex):
			p.arrivedAt = max(p.loggedAt, p.skippedAt)
		default:
			p.arrivedAt = max(p.loggedAt, p.skippedAt, order.GetExpiry())
		}
		if p.arrivedAt > max(e.now, p.loggedAt) && p.handedAt == never {
			p.arrivedAt = never
		}
		isComplete = isComplete && p.arrivedAt != never
	}
	return isComplete
}

// findLaterCommandTime returns the time from which a setpoint would undo a later command that may have run, or scenario.Forever.
func (e *evaluator) findLaterCommandTime(orderIndex int, disk diskPeriod) time.Duration {
	earliest := scenario.Forever
	for _, index := range e.laterCommands[orderIndex] {
		command, isHistory := &e.plan.Orders[index], int(index) < disk.historyCount
		switch {
		case isHistory || e.progress[index].handedAt == scenario.Forever:
			if disk.Start > 0 && mayPrecedeDisk(command, disk) && (isHistory || e.progress[index].loggedAt != scenario.Forever) {
				earliest = min(earliest, command.At)
			}
		case !isSimultaneous(command, &e.plan.Orders[orderIndex]) && !e.hasOvertaken(int(index), orderIndex, disk):
			earliest = min(earliest, e.progress[index].handedAt)
		}
	}
	return earliest
}

// hasOvertaken reports whether the consumer got an order although an earlier one was in its log. That one may have been
// held without a timeout for a seal, or for a listing. If it cannot precede the disk, it must have been seen in that hold,
// and be older than the closure of the snapshot.
func (e *evaluator) hasOvertaken(laterIndex, earlierIndex int, disk diskPeriod) bool {
	earlier, later := &e.plan.Orders[earlierIndex], &e.plan.Orders[laterIndex]
	wasHeld := earlier.At <= e.firstHandoutAt && e.progress[earlierIndex].heldAt >= e.progress[laterIndex].requestedAt
	mayBeHeld := disk.Start > 0 && (mayPrecedeDisk(earlier, disk) || wasHeld) || earlier.Generation != later.Generation
	return !mayBeHeld && e.progress[earlierIndex].loggedAt < e.progress[laterIndex].requestedAt
}

// checkCommandSequence counts the commands that followed a later order of their subject although both were unread.
// It needs the result of collectProgress for disk.
func (e *evaluator) checkCommandSequence(peerIndex int, disk diskPeriod) {
	latestIndexes := map[string]int{}
	for _, got := range e.peers[peerIndex].consumed {
		index := int(got.orderIndex)
		if !got.isHandout() || !disk.contains(got.at) || index < disk.historyCount || got.at != e.progress[index].handedAt {
			continue
		}
		order := &e.plan.Orders[index]
		if latest, exists := latestIndexes[order.Subject]; !exists || e.plan.Orders[latest].At.Milliseconds() <= order.At.Milliseconds() {
			latestIndexes[order.Subject] = index
		} else if order.IsOneShot && e.hasOvertaken(latest, index, disk) {
			e.found.add(&e.found.Reverted, "reverted: peer %d got command %d at %v, after the later order %d, although both were unread", peerIndex, index, got.at, latest)
		}
	}
}

// isSkippedAfterCrash reports whether a crash interrupted the handout of a command, and the peer skipped and reported
// that command once its consumer had got a later order of the subject.
func (e *evaluator) isSkippedAfterCrash(orderIndex int) bool {
	p, command := &e.progress[orderIndex], &e.plan.Orders[orderIndex]
	if p.skippedAt == scenario.Forever || p.interruptedAt > p.skippedAt || p.isSkipSilent {
		return false
	}
	for index := orderIndex + 1; index < len(e.progress); index++ {
		if later := &e.plan.Orders[index]; later.Subject == command.Subject && later.At > command.At && e.progress[index].handedAt <= p.skippedAt {
			return true
		}
	}
	return false
}

// mayPrecedeDisk reports whether a peer may assume that the disk before this one held an order.
func mayPrecedeDisk(order *scenario.Order, disk diskPeriod) bool {
	return order.At <= disk.Start+snapshotMargin
}

// checkSkip counts a one-shot command that the consumer did not get, unless it was right to skip it and said so.
func (e *evaluator) checkSkip(peerIndex int, disk diskPeriod, o *obligation, isRefused bool) {
	order := &e.plan.Orders[o.orderIndex]
	if e.isLogOnly || !order.IsOneShot || o.handedAt != scenario.Forever {
		return
	}
	switch verdict := o.computeVerdict(e.now); {
	case o.isSkipSilent:
		e.found.add(&e.found.Skipped, "skipped: peer %d skipped command %d at %v without reporting it", peerIndex, o.orderIndex, o.skippedAt)
	case isRefused || mayPrecedeDisk(order, disk) || o.arrivedAt != scenario.Forever && order.GetExpiry() <= o.skippedAt:
	case e.isSkippedAfterCrash(o.orderIndex):
		e.found.add(&e.found.SkippedAfterCrash, "skipped_after_crash: peer %d crashed in the handout of command %d at %v, and skipped it at %v",
			peerIndex, o.orderIndex, o.interruptedAt, o.skippedAt)
	case o.skippedAt != scenario.Forever:
		e.found.add(&e.found.Skipped, "skipped: peer %d skipped command %d, published at %v, at %v", peerIndex, o.orderIndex, order.At, o.skippedAt)
	case !verdict.isMissed || disk.End != scenario.Forever || order.GetExpiry() <= verdict.last.deadline:
	case e.now <= verdict.last.deadline+commandTimeout && o.windows[len(o.windows)-1].End > e.now:
		e.pendingCount++
	default:
		e.found.add(&e.found.Skipped, "skipped: peer %d never got command %d, published at %v; in its log: %t",
			peerIndex, o.orderIndex, order.At, o.loggedAt != scenario.Forever)
	}
}

// checkHandouts counts the orders that a peer's consumer should not have got.
func (e *evaluator) checkHandouts(peerIndex int) {
	peer, disks := &e.peers[peerIndex], e.listDisks(peerIndex)
	// Both maps hold the index of the last disk on which the consumer got an order.
	handouts, firstAttempts := map[int32]int{}, map[int32]int{}
	findDisk := func(diskIndexes map[int32]int, orderIndex int32) (int, bool) {
		diskIndex, found := diskIndexes[orderIndex]
		return diskIndex, found || int(orderIndex) < disks[0].historyCount
	}
	for diskIndex, disk := range disks {
		knownTimes := e.listKnownTimes(peerIndex, disk)
		// findEarlier returns the one of candidates that the consumer got before, and that the peer had to remember.
		findEarlier := func(diskIndexes map[int32]int, candidates ...int32) (int32, bool) {
			isOutside := false
			for _, candidate := range candidates {
				if earlierDisk, found := findDisk(diskIndexes, candidate); found {
					if earlierDisk == diskIndex || e.isWithinAssumption(peerIndex, int(candidate), disk.Start) {
						return candidate, true
					}
					isOutside = true
				}
			}
			e.result.OutsideAssumptionCount += countTrue(isOutside)
			return 0, false
		}
		for _, got := range peer.consumed {
			if !got.isHandout() || !disk.contains(got.at) {
				continue
			}
			successors := e.successors[got.orderIndex]
			if successor, found := findEarlier(handouts, successors...); found {
				e.found.add(&e.found.Reverted, "reverted: peer %d got order %d at %v, after its successor %d", peerIndex, got.orderIndex, got.at, successor)
			}
			for _, command := range e.laterCommands[got.orderIndex] {
				if isSimultaneous(&e.plan.Orders[command], &e.plan.Orders[got.orderIndex]) {
					continue
				}
				if _, found := findEarlier(handouts, command); found {
					e.found.add(&e.found.Reverted, "reverted: peer %d got setpoint %d at %v, after the later command %d", peerIndex, got.orderIndex, got.at, command)
				}
			}
			if position := slices.IndexFunc(successors, func(successor int32) bool {
				return int(successor) < disk.historyCount || scenario.MergeIntervals(slices.Clone(knownTimes[successor])).Contains(got.requestedAt-1)
			}); position >= 0 {
				e.found.add(&e.found.Stale, "stale: peer %d got order %d at %v, after the header of its successor %d", peerIndex, got.orderIndex, got.at, successors[position])
			}
			if e.plan.Orders[got.orderIndex].IsOneShot && got.kind == firstAttempt {
				if _, found := findEarlier(firstAttempts, got.orderIndex); found {
					e.found.add(&e.found.Repeated, "repeated: peer %d got command %d as a first attempt again at %v", peerIndex, got.orderIndex, got.at)
				}
				firstAttempts[got.orderIndex] = diskIndex
			}
			handouts[got.orderIndex] = diskIndex
		}
	}
}

// listKnownTimes returns when a peer knew the header of each order on one disk. Verifying and saving a header cannot be
// atomic, so one that was verified too shortly before the end of its process is known only until then.
func (e *evaluator) listKnownTimes(peerIndex int, disk diskPeriod) map[int32][]scenario.Interval {
	peer, exits, knownTimes := &e.peers[peerIndex], e.plan.Peers[peerIndex].Exits, map[int32][]scenario.Interval{}
	saveTime := headerSaveDelay + headerSyncCount*scenario.ConvertMilliseconds(e.plan.GetGroup(peerIndex).FsyncMilliseconds)
	for position, verified := range slices.Concat(peer.headers, peer.deliveries) {
		known := scenario.Interval{Start: verified.at, End: disk.End}
		if next, _ := slices.BinarySearch(exits, verified.at+1); position < len(peer.headers) && next < len(exits) && exits[next] < verified.at+saveTime {
			known.End = exits[next]
		}
		if disk.contains(verified.at) {
			knownTimes[verified.orderIndex] = append(knownTimes[verified.orderIndex], known)
		}
	}
	return knownTimes
}
