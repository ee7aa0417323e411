package promises

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	liveDeadline    = 30 * time.Second
	catchUpDeadline = 120 * time.Second
	never           = time.Duration(math.MaxInt64)
	// controlRoomIndex is the peer that no fault affects, and at which the ceremonies take place.
	controlRoomIndex = 0
	// orderOverhead is the number of bytes that the rule for slow links adds to each payload.
	orderOverhead       = 300
	maxSmallPayloadSize = 1000
)

type onlineInterval struct{ start, end time.Duration }

// obligation says that a peer must have the order id at most limit after start, or else by extendedUntil.
type obligation struct {
	id                          string
	start, limit, extendedUntil time.Duration
}

// deliveryTimes summarizes the (order, disk) pairs that had a deadline.
type deliveryTimes struct {
	// extendedCount is the number of pairs that took longer than their limit and met an extended deadline.
	pairCount, extendedCount int
	worstLive, worstCatchUp  time.Duration
}

func getTransmissionTime(size int, rateKbit float64) time.Duration {
	return time.Duration(float64(size) * 8 / rateKbit * float64(time.Millisecond))
}

// checkDeadlines checks each order against each interval in which a peer was online, at its log and at its default consumer.
func (c *checker) checkDeadlines() {
	for _, disk := range c.disks {
		if c.peers[disk.peer].isRevoked {
			continue
		}
		arrivals := c.listArrivals(disk)
		for _, interval := range disk.intervals {
			isLate := map[string]bool{}
			for _, due := range c.listObligations(disk, interval, disk.seenAt) {
				isLate[due.id] = !c.checkObligation(ruleDeadline, due, disk, interval, disk.seenAt)
			}
			for _, due := range c.listObligations(disk, interval, arrivals) {
				plainDeadline := due.start + due.limit
				if due, isDue := c.postponeForWitnesses(due, disk); isDue {
					if due.start+due.limit > plainDeadline && min(arrivals[due.id], interval.end) > plainDeadline {
						c.heldCount++
					}
					if !isLate[due.id] {
						c.checkObligation(ruleArrival, due, disk, interval, arrivals)
					}
					if arrivedAt, hasArrived := arrivals[due.id]; hasArrived && arrivedAt <= interval.end {
						c.recordArrival(due, disk, arrivedAt)
					}
				}
			}
		}
	}
}

// listObligations returns the deadlines of the orders that have no time in arrivals before interval.
func (c *checker) listObligations(disk *diskHistory, interval onlineInterval, arrivals map[string]time.Duration) (obligations []obligation) {
	downlinkKbit := c.peers[disk.peer].downlinkKbit
	for id := range c.orders {
		if arrivedAt, hasArrived := arrivals[id]; hasArrived && arrivedAt < interval.start {
			continue
		}
		// A wiped third peer that fetches an old order does not make it live: a slow link, a tunnel or a cell cannot carry the whole backlog in liveDeadline.
		isBacklog := (downlinkKbit > 0 || c.peers[disk.peer].hasNarrowPath) && c.isHeldBefore(id, interval.start)
		if due, isDue := c.findObligation(id, interval, isBacklog); isDue {
			obligations = append(obligations, due)
		}
	}
	if downlinkKbit > 0 {
		c.extendDeadlines(obligations, downlinkKbit)
	}
	return obligations
}

// isHeldBefore reports whether a peer in the main partition had an order before limit. One that was cut off makes no backlog.
func (c *checker) isHeldBefore(id string, limit time.Duration) bool {
	for _, holder := range c.disks {
		if heldAt, isHeld := holder.seenAt[id]; isHeld && heldAt < limit &&
			slices.ContainsFunc(holder.intervals, func(i onlineInterval) bool { return i.start < limit && heldAt <= i.end }) {
			return true
		}
	}
	return false
}

// extendDeadlines applies the rule of docs/lab.md for slow links. The orders enter a queue that drains at half of
// downlinkKbit, and each deadline is extended to the end of its busy period, except that of a small live order.
func (c *checker) extendDeadlines(obligations []obligation, downlinkKbit float64) {
	slices.SortFunc(obligations, func(a, b obligation) int { return cmp.Compare(a.start, b.start) })
	for len(obligations) > 0 {
		count, idleAt := 0, obligations[0].start
		for ; count < len(obligations) && obligations[count].start <= idleAt; count++ {
			idleAt += getTransmissionTime(c.orders[obligations[count].id].PayloadSize+orderOverhead, downlinkKbit/2)
		}
		for index, due := range obligations[:count] {
			if due.limit != liveDeadline || c.orders[due.id].PayloadSize > maxSmallPayloadSize {
				obligations[index].extendedUntil = idleAt
			}
		}
		obligations = obligations[count:]
	}
}

// checkObligation reports a violation of rule, and returns false, if the order's time in arrivals is past its deadline.
func (c *checker) checkObligation(rule string, due obligation, disk *diskHistory, interval onlineInterval, arrivals map[string]time.Duration) bool {
	arrivedAt, hasArrived := arrivals[due.id]
	outcome := "it took " + (arrivedAt - due.start).String()
	if !hasArrived {
		arrivedAt, outcome = never, "it never arrived"
	}
	deadline := max(due.start+due.limit, due.extendedUntil)
	isMet := min(arrivedAt, interval.end, c.abortedAt) <= deadline
	if !isMet {
		c.reportViolation(rule, event{Time: deadline, Peer: disk.peer, Disk: disk.disk},
			"order %.8s is missing %s after %.3f s; %s", due.id, deadline-due.start, due.start.Seconds(), outcome)
		if hasArrived {
			c.violations[len(c.violations)-1].delay = arrivedAt - due.start
		}
	}
	return isMet
}

func (c *checker) recordArrival(due obligation, disk *diskHistory, arrivedAt time.Duration) {
	downlinkKbit := c.peers[disk.peer].downlinkKbit
	times := c.times[downlinkKbit]
	if times.pairCount++; due.limit == liveDeadline {
		times.worstLive = max(times.worstLive, arrivedAt-due.start)
	} else {
		times.worstCatchUp = max(times.worstCatchUp, arrivedAt-due.start)
	}
	if arrivedAt > due.start+due.limit && arrivedAt <= due.extendedUntil {
		times.extendedCount++
	}
	c.times[downlinkKbit] = times
}

// findObligation returns the earliest deadline that any holder of an order sets for a peer that is online in
// interval. The holder must stay online until then. An order that the holder delivered while both were online
// has liveDeadline, unless isBacklog. Any other has catchUpDeadline from the later return, or from its adoption.
func (c *checker) findObligation(id string, interval onlineInterval, isBacklog bool) (earliest obligation, isDue bool) {
	adoptedAt, isUnsealed := c.adoptedAt[id]
	if adoptedAt == never {
		return obligation{}, false
	}
	for _, holder := range c.disks {
		heldAt, isHeld := holder.seenAt[id]
		if !isHeld || c.peers[holder.peer].isRevoked {
			continue
		}
		for _, holderInterval := range holder.intervals {
			due := obligation{id: id, start: heldAt, limit: liveDeadline}
			if connectedAt := max(interval.start, holderInterval.start, adoptedAt); isUnsealed || isBacklog || connectedAt > heldAt {
				due.start, due.limit = max(connectedAt, heldAt), catchUpDeadline
			}
			if deadline := due.start + due.limit; deadline <= holderInterval.end && (!isDue || deadline < earliest.start+earliest.limit) {
				earliest, isDue = due, true
			}
		}
	}
	return earliest, isDue
}
