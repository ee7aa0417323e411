package checker

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// A verified header is on disk after headerSaveDelay and headerSyncCount syncs: two each for its file and for two queued ones.
const (
	headerSaveDelay = 250 * time.Millisecond
	headerSyncCount = 6
)

// earlierFinder returns the one of candidates that the consumer got earlier, and that the peer had to remember.
type earlierFinder func(candidates ...int32) (int32, bool)

// checkHandouts counts the orders that a peer's consumer should not have got.
func (e *evaluator) checkHandouts(peerIndex int) {
	disks := e.listDisks(peerIndex)
	// diskIndexes holds the index of the last disk on which the consumer got each order.
	diskIndexes := map[int32]int{}
	for diskIndex, disk := range disks {
		findEarlier := func(candidates ...int32) (int32, bool) {
			isOutside := false
			for _, candidate := range candidates {
				earlierDisk, found := diskIndexes[candidate]
				if !found && int(candidate) >= disks[0].historyCount {
					continue
				}
				if earlierDisk == diskIndex || e.isWithinAssumption(peerIndex, int(candidate), disk.Start) {
					return candidate, true
				}
				isOutside = true
			}
			e.result.OutsideAssumptionCount += countTrue(isOutside)
			return 0, false
		}
		for _, got := range e.peers[peerIndex].handouts {
			if disk.contains(got.at) {
				e.checkHandout(peerIndex, disk, got, findEarlier)
				diskIndexes[got.orderIndex] = diskIndex
			}
		}
	}
}

func (e *evaluator) checkHandout(peerIndex int, disk diskPeriod, got handout, findEarlier earlierFinder) {
	order, found := &e.plan.Orders[got.orderIndex], &e.found
	if higher, exists := findEarlier(e.higherOrders[got.orderIndex]...); exists {
		found.add(&found.Reverted, "reverted: peer %d got order %d at %v, after the higher order %d", peerIndex, got.orderIndex, got.at, higher)
	}
	for _, successor := range e.successors[got.orderIndex] {
		if e.wasHeaderKnown(peerIndex, disk, int(successor), got.requestedAt) && !e.isOmittedBy(int(successor), got.requestedAt) {
			found.add(&found.Stale, "stale: peer %d got order %d at %v, after the header of its successor %d",
				peerIndex, got.orderIndex, got.at, successor)
			break
		}
	}
	if !e.plan.IsOwn(int(got.orderIndex), peerIndex) {
		found.add(&found.Misdirected, "misdirected: peer %d got order %d at %v, which targets other peers", peerIndex, got.orderIndex, got.at)
	}
	if got.at > order.GetExpiry() {
		found.add(&found.Expired, "expired: peer %d got order %d at %v, which expired at %v", peerIndex, got.orderIndex, got.at, order.GetExpiry())
	}
	if !order.IsOneShot {
		return
	}
	if _, exists := findEarlier(got.orderIndex); exists {
		found.add(&found.Repeated, "repeated: peer %d got command %d again at %v", peerIndex, got.orderIndex, got.at)
	}
}

// isOmittedBy reports whether a rotation had omitted an order from its seal by a time. The order then supersedes nothing.
func (e *evaluator) isOmittedBy(orderIndex int, at time.Duration) bool {
	return e.isRefusable(orderIndex) && e.rotations[e.plan.Orders[orderIndex].Generation-1].at <= at
}

// wasHeaderKnown reports whether a peer knew the header of an order on one disk before a time.
func (e *evaluator) wasHeaderKnown(peerIndex int, disk diskPeriod, orderIndex int, at time.Duration) bool {
	if key := (diskKey{peerIndex, disk.Start}); e.knownTimes == nil || e.knownTimesKey != key {
		e.knownTimes, e.knownTimesKey = e.listKnownTimes(peerIndex, disk), key
	}
	return orderIndex < disk.historyCount || slices.ContainsFunc(e.knownTimes[int32(orderIndex)], func(known scenario.Interval) bool {
		return known.Start < at && at <= known.End
	})
}

// diskKey identifies one disk of one peer.
type diskKey struct {
	peerIndex int
	start     time.Duration
}

// listKnownTimes returns when a peer knew the header of each order on one disk. Verifying and saving a header cannot be
// atomic, so one that was verified too shortly before the end of its process is known only until then.
func (e *evaluator) listKnownTimes(peerIndex int, disk diskPeriod) map[int32][]scenario.Interval {
	peer, exits, knownTimes := &e.peers[peerIndex], e.plan.Peers[peerIndex].Exits, map[int32][]scenario.Interval{}
	saveTime := headerSaveDelay + headerSyncCount*scenario.ConvertMilliseconds(e.plan.GetGroup(peerIndex).FsyncMilliseconds)
	for position, verified := range slices.Concat(peer.headers, peer.deliveries) {
		known := scenario.Interval{Start: verified.at, End: disk.End}
		next, _ := slices.BinarySearch(exits, verified.at+1)
		if position < len(peer.headers) && next < len(exits) && exits[next] < verified.at+saveTime {
			known.End = exits[next]
		}
		if disk.contains(verified.at) {
			knownTimes[verified.orderIndex] = append(knownTimes[verified.orderIndex], known)
		}
	}
	return knownTimes
}
