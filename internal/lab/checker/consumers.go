package checker

import (
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// Handout is an order that a consumer got.
type Handout struct {
	// RequestedAt is when the consumer asked for its next order. What the peer learned after that does not make it stale.
	RequestedAt, At time.Duration
	ID, PayloadHash [32]byte
}

// SkipReason is what a peer's receipt says about an order that its consumer will not get.
type SkipReason uint8

// The reasons.
const (
	// SkipUnreported means that the receipt gives no reason, or claims that the order has run.
	SkipUnreported SkipReason = iota
	SkipSuperseded
	SkipExpired
	SkipOvertaken
	// SkipOvertakenWhileHeld is SkipOvertaken for an order for which an earlier receipt showed a wait for the witnesses.
	SkipOvertakenWhileHeld
	SkipFenced
	// SkipInterrupted is the unknown result of a command whose cursor was synced.
	SkipInterrupted
)

// SkipWithoutEffect is a flag of a SkipReason. It means that the receipt also says that the order has never run at the peer.
const SkipWithoutEffect SkipReason = 0x80

// String returns the name of r in lower case.
func (r SkipReason) String() string {
	names := []string{"unreported", "superseded", "expired", "overtaken", "overtaken while held", "fenced", "interrupted"}
	return names[min(int(r&^SkipWithoutEffect), len(names)-1)]
}

type handout struct {
	requestedAt, at time.Duration
	orderIndex      int32
}

type skip struct {
	at         time.Duration
	orderIndex int32
	reason     SkipReason
	// isCertain stands for SkipWithoutEffect.
	isCertain bool
}

// RecordHeader records that a peer verified the header of an order.
func (c *Checker) RecordHeader(peerIndex int, at time.Duration, id [32]byte) {
	if orderIndex, found := c.indexByID[id]; found {
		c.peers[peerIndex].headers = append(c.peers[peerIndex].headers, delivery{at, orderIndex})
	}
}

// RecordHandout records that a peer's consumer got an order. Before time 0, it got the history that its disk started with.
func (c *Checker) RecordHandout(peerIndex int, got Handout) {
	if orderIndex, isValid := c.checkValidity(peerIndex, got.At, got.ID, got.PayloadHash); isValid {
		c.peers[peerIndex].handouts = append(c.peers[peerIndex].handouts, handout{got.RequestedAt, got.At, orderIndex})
	}
}

// RecordSkip records that a peer's receipt shows an order of its log as neither pending nor held. Only the first call
// for each disk counts, and none if the consumer gets that order on that disk.
func (c *Checker) RecordSkip(peerIndex int, at time.Duration, id [32]byte, reason SkipReason) {
	if orderIndex, found := c.indexByID[id]; found {
		c.peers[peerIndex].skips = append(c.peers[peerIndex].skips, skip{at, orderIndex, reason &^ SkipWithoutEffect, reason&SkipWithoutEffect != 0})
	}
}

// RecordInterruption records that a process ended while it may have been syncing the cursor of a handout.
// That excuses one command.
func (c *Checker) RecordInterruption(peerIndex int, at time.Duration) {
	c.peers[peerIndex].interruptions = append(c.peers[peerIndex].interruptions, at)
}

// RecordStartTimeout records that the bounded wait of a peer's start ran out.
func (c *Checker) RecordStartTimeout(peerIndex int, at time.Duration) {
	c.peers[peerIndex].startTimeouts = append(c.peers[peerIndex].startTimeouts, at)
}

// progress is what happened to one order on one disk. Each time is scenario.Forever until then.
type progress struct {
	loggedAt, handedAt, skippedAt time.Duration
	// selectedAt is when the peer moved the cursor to the order: Handout.RequestedAt of its first handout, or the end of
	// the process that left it interrupted.
	selectedAt time.Duration
	// arrivedAt is when the order was in the log, and the consumer had it or rightly skipped it.
	arrivedAt  time.Duration
	skipReason SkipReason
	// isSkipWrong means that no rule allows the skip at skippedAt.
	isSkipWrong bool
	// isOvertakenWhileHeld means that only the order's wait for the witnesses allows it.
	isOvertakenWhileHeld bool
}

// collectProgress fills e.progress for one disk of a peer, counts repeated deliveries, and reports whether every order arrived.
func (e *evaluator) collectProgress(peerIndex int, disk diskPeriod) (isComplete bool) {
	const never = scenario.Forever
	peer := &e.peers[peerIndex]
	for orderIndex := disk.historyCount; orderIndex < len(e.progress); orderIndex++ {
		e.progress[orderIndex] = progress{loggedAt: never, handedAt: never, skippedAt: never, selectedAt: never}
	}
	for _, logged := range peer.deliveries {
		switch p := &e.progress[logged.orderIndex]; {
		case !disk.contains(logged.at):
		case int(logged.orderIndex) < disk.historyCount || p.loggedAt != never:
			e.found.add(&e.found.Duplicate, "duplicate: peer %d delivered order %d again at %v", peerIndex, logged.orderIndex, logged.at)
		default:
			p.loggedAt = logged.at
		}
	}
	for _, got := range peer.handouts {
		if p := &e.progress[got.orderIndex]; disk.contains(got.at) {
			p.handedAt, p.selectedAt = min(p.handedAt, got.at), min(p.selectedAt, got.requestedAt)
		}
	}
	e.collectSkips(peerIndex, disk)
	isComplete = true
	for orderIndex := disk.historyCount; orderIndex < len(e.progress); orderIndex++ {
		p := &e.progress[orderIndex]
		if p.arrivedAt = p.loggedAt; !e.isLogOnly && e.plan.IsOwn(orderIndex, peerIndex) {
			p.arrivedAt = max(p.loggedAt, e.findConsumptionTime(peerIndex, disk, orderIndex))
		}
		isComplete = isComplete && p.arrivedAt != never
	}
	return isComplete
}

// findConsumptionTime returns when the consumer got an order or rightly skipped it, or scenario.Forever. It sets isSkipWrong.
func (e *evaluator) findConsumptionTime(peerIndex int, disk diskPeriod, orderIndex int) time.Duration {
	p := &e.progress[orderIndex]
	if p.handedAt != scenario.Forever {
		return p.handedAt
	}
	obsoleteAt := min(e.findSupersedingTime(orderIndex), e.plan.Orders[orderIndex].GetExpiry())
	if p.skippedAt < obsoleteAt {
		if p.isSkipWrong = !e.isSkipRight(peerIndex, disk, orderIndex); !p.isSkipWrong {
			return p.skippedAt
		}
	}
	if obsoleteAt > e.now {
		return scenario.Forever
	}
	return obsoleteAt
}
