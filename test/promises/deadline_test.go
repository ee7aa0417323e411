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

// checkDeadlines checks each order against each interval in which a peer was online.
func (c *checker) checkDeadlines() {
	for _, disk := range c.disks {
		peer := c.peers[disk.peer]
		if peer.isRevoked {
			continue
		}
		for _, interval := range disk.intervals {
			var obligations []obligation
			for id := range c.orders {
				if seenAt, isSeen := disk.seenAt[id]; isSeen && seenAt < interval.start {
					continue
				}
				// A wiped third peer that fetches an old order does not make it live: a slow link cannot carry the whole backlog in liveDeadline.
				isBacklog := peer.downlinkKbit > 0 && c.isHeldBefore(id, interval.start)
				if due, isDue := c.findObligation(id, interval, isBacklog); isDue {
					obligations = append(obligations, due)
				}
			}
			if peer.downlinkKbit > 0 {
				c.extendDeadlines(obligations, peer.downlinkKbit)
			}
			for _, due := range obligations {
				c.checkObligation(due, disk, interval)
			}
		}
	}
}

func (c *checker) isHeldBefore(id string, limit time.Duration) bool {
	for _, holder := range c.disks {
		if heldAt, isHeld := holder.seenAt[id]; isHeld && heldAt < limit {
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

func (c *checker) checkObligation(due obligation, disk *diskHistory, interval onlineInterval) {
	seenAt, isSeen := disk.seenAt[due.id]
	if !isSeen {
		seenAt = never
	}
	deadline := max(due.start+due.limit, due.extendedUntil)
	if min(seenAt, interval.end, c.abortedAt) > deadline {
		c.reportViolation(ruleDeadline, event{Time: deadline, Peer: disk.peer, Disk: disk.disk},
			"order %.8s is missing %s after %.3f s; delivered later: %t", due.id, deadline-due.start, due.start.Seconds(), isSeen)
	}
	if seenAt > interval.end || !isSeen {
		return
	}
	downlinkKbit := c.peers[disk.peer].downlinkKbit
	times := c.times[downlinkKbit]
	if times.pairCount++; due.limit == liveDeadline {
		times.worstLive = max(times.worstLive, seenAt-due.start)
	} else {
		times.worstCatchUp = max(times.worstCatchUp, seenAt-due.start)
	}
	if seenAt > due.start+due.limit && seenAt <= deadline {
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
