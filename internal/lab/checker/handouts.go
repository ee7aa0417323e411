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

// acknowledgementTimeout is the time in which the consumer's acknowledgement of a handout is on disk, unless its process is stopped.
const acknowledgementTimeout = 5 * time.Second

// earlierHandout is the latest handout of an order.
type earlierHandout struct {
	diskIndex int
	at        time.Duration
}

// handoutHistory has the handouts at one peer so far.
type handoutHistory struct {
	// historyCount is the number of the oldest orders that the consumer got before the run.
	historyCount int
	latest       map[int32]earlierHandout
}

func (h *handoutHistory) findHandout(orderIndex int32) (earlier earlierHandout, isFound bool) {
	if earlier, isFound = h.latest[orderIndex]; !isFound {
		return earlierHandout{at: -scenario.Forever}, int(orderIndex) < h.historyCount
	}
	return earlier, true
}

// checkHandouts counts the orders that a peer's consumer should not have got, and those that a receipt denies.
func (e *evaluator) checkHandouts(peerIndex int) {
	disks := e.listDisks(peerIndex)
	history := &handoutHistory{disks[0].historyCount, map[int32]earlierHandout{}}
	for diskIndex, disk := range disks {
		for _, got := range e.peers[peerIndex].handouts {
			if disk.contains(got.at) {
				e.checkReversal(peerIndex, diskIndex, disk, got, history)
				e.checkRepetition(peerIndex, diskIndex, got, history)
				e.checkHandout(peerIndex, disk, got)
				history.latest[got.orderIndex] = earlierHandout{diskIndex, got.at}
			}
		}
	}
	for _, skipped := range e.peers[peerIndex].skips {
		if _, isFound := history.findHandout(skipped.orderIndex); isFound && skipped.isCertain && (int(skipped.orderIndex) < history.historyCount ||
			slices.ContainsFunc(e.peers[peerIndex].handouts, func(got handout) bool { return got.orderIndex == skipped.orderIndex && got.at < skipped.at })) {
			e.found.add(&e.found.Skipped, "skipped: a receipt of peer %d denies at %v that it got order %d", peerIndex, skipped.at, skipped.orderIndex)
		}
	}
}

// checkReversal excuses a handout only below orders of an earlier disk that the witnesses lacked, and that have not arrived since.
func (e *evaluator) checkReversal(peerIndex, diskIndex int, disk diskPeriod, got handout, history *handoutHistory) {
	isOutside := false
	for _, higher := range e.higherOrders[got.orderIndex] {
		earlier, isFound := history.findHandout(higher)
		if !isFound {
			continue
		}
		if earlier.diskIndex == diskIndex || e.isWithinAssumption(peerIndex, int(higher), disk.Start) || e.wasHeld(peerIndex, int(higher), got.requestedAt-1) {
			e.found.add(&e.found.Reverted, "reverted: peer %d got order %d at %v, after the higher order %d", peerIndex, got.orderIndex, got.at, higher)
			return
		}
		isOutside = true
	}
	e.result.OutsideAssumptionCount += countTrue(isOutside)
}

// checkRepetition excuses no command, since the fence covers those by their issue time. It excuses a setpoint once on each disk,
// and after each end of a process that can have lost its acknowledgement.
func (e *evaluator) checkRepetition(peerIndex, diskIndex int, got handout, history *handoutHistory) {
	earlier, isFound := history.findHandout(got.orderIndex)
	switch {
	case !isFound:
	case e.plan.Orders[got.orderIndex].IsOneShot:
		e.found.add(&e.found.Repeated, "repeated: peer %d got command %d again at %v", peerIndex, got.orderIndex, got.at)
	case earlier.diskIndex == diskIndex && !e.mayLoseAcknowledgement(peerIndex, earlier.at, got.at):
		e.found.add(&e.found.Repeated, "repeated: peer %d got setpoint %d again at %v, on the same disk", peerIndex, got.orderIndex, got.at)
	}
}

// mayLoseAcknowledgement reports whether a process ended before end, without having run for acknowledgementTimeout from handedAt on.
func (e *evaluator) mayLoseAcknowledgement(peerIndex int, handedAt, end time.Duration) bool {
	peer := &e.plan.Peers[peerIndex]
	timeout := acknowledgementTimeout + headerSyncCount*scenario.ConvertMilliseconds(e.plan.GetGroup(peerIndex).FsyncMilliseconds)
	next, _ := slices.BinarySearch(peer.Exits, handedAt)
	return handedAt != -scenario.Forever && next < len(peer.Exits) && peer.Exits[next] <= end &&
		findPeriodStart(peer.Running, handedAt, timeout) > peer.Exits[next]-timeout
}

func (e *evaluator) checkHandout(peerIndex int, disk diskPeriod, got handout) {
	order, found := &e.plan.Orders[got.orderIndex], &e.found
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
