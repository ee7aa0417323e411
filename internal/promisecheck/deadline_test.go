package promisecheck

import (
	"math"
	"time"
)

const (
	liveDeadline    = 30 * time.Second
	catchUpDeadline = 120 * time.Second
	never           = time.Duration(math.MaxInt64)
	// controlRoomIndex is the peer that no fault affects, and at which the ceremonies take place.
	controlRoomIndex = 0
)

type onlineInterval struct{ start, end time.Duration }

// obligation says that a peer must have an order at most limit after start.
type obligation struct{ start, limit time.Duration }

// checkDeadlines checks each order against each interval in which a peer was online.
func (c *checker) checkDeadlines() {
	for _, disk := range c.disks {
		if c.peers[disk.peer].isRevoked {
			continue
		}
		for id := range c.orders {
			seenAt, isSeen := disk.seenAt[id]
			if !isSeen {
				seenAt = never
			}
			for _, interval := range disk.intervals {
				due, isDue := c.findObligation(id, interval)
				if !isDue || seenAt < interval.start {
					continue
				}
				deadline := due.start + due.limit
				if min(seenAt, interval.end, c.abortedAt) > deadline {
					c.reportViolation(ruleDeadline, event{Time: deadline, Peer: disk.peer, Disk: disk.disk},
						"order %.8s is missing %s after %.3f s; delivered later: %t", id, due.limit, due.start.Seconds(), isSeen)
				}
				if seenAt > interval.end || !isSeen {
					continue
				}
				if c.pairCount++; due.limit == liveDeadline {
					c.worstLive = max(c.worstLive, seenAt-due.start)
				} else {
					c.worstCatchUp = max(c.worstCatchUp, seenAt-due.start)
				}
			}
		}
	}
}

// findObligation returns the earliest deadline that any holder of an order sets for a peer that is online in
// interval. The holder must stay online until then. An order that the holder delivered while both were online
// has liveDeadline. Any other has catchUpDeadline from the later return, or from its adoption.
func (c *checker) findObligation(id string, interval onlineInterval) (earliest obligation, isDue bool) {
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
			due := obligation{heldAt, liveDeadline}
			if connectedAt := max(interval.start, holderInterval.start, adoptedAt); isUnsealed || connectedAt > heldAt {
				due = obligation{max(connectedAt, heldAt), catchUpDeadline}
			}
			if deadline := due.start + due.limit; deadline <= holderInterval.end && (!isDue || deadline < earliest.start+earliest.limit) {
				earliest, isDue = due, true
			}
		}
	}
	return earliest, isDue
}
