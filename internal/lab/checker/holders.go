package checker

import (
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// holders answers from whom, and when, a peer could have obtained an order.
type holders struct {
	*Checker
	groupCount int
	// connected holds Plan.ListConnectedTimes for each pair of groups.
	connected []scenario.Intervals
	// history holds, for each group, when one of its peers is available with the group's history.
	history []scenario.Intervals
	orders  []*orderHolders
}

// orderHolders describes the honest holders of one order. Its slices are indexed by group.
type orderHolders struct {
	// available is when a peer of the group that delivered the order is available.
	available []intervalUnion
	// hasStableHolder is whether a peer of the group delivered the order before its entry peer ran again,
	// and is available throughout the live period.
	hasStableHolder []bool
	// reachable caches listReachableTimes.
	reachable []scenario.Intervals
}

// intervalUnion collects intervals, and omits those that an endless one contains.
type intervalUnion struct {
	intervals    []scenario.Interval
	endlessStart time.Duration
	isEndless    bool
}

func (u *intervalUnion) add(intervals scenario.Intervals) {
	for _, interval := range intervals {
		if u.isEndless && interval.Start >= u.endlessStart {
			return
		}
		u.intervals = append(u.intervals, interval)
		if interval.End == scenario.Forever {
			u.endlessStart, u.isEndless = interval.Start, true
		}
	}
}

func (u *intervalUnion) merge() scenario.Intervals {
	u.intervals = scenario.MergeIntervals(u.intervals)
	return u.intervals
}

func newHolders(c *Checker) *holders {
	h := &holders{Checker: c, groupCount: len(c.plan.Scenario.Groups), orders: make([]*orderHolders, len(c.orders))}
	for groupIndex := range h.groupCount {
		for otherIndex := range h.groupCount {
			h.connected = append(h.connected, c.plan.ListConnectedTimes(groupIndex, otherIndex))
		}
		var history intervalUnion
		if c.plan.Scenario.Groups[groupIndex].IsHonest() {
			first, end := c.plan.GetPeerRange(groupIndex)
			for peerIndex := first; peerIndex < end; peerIndex++ {
				if !c.peers[peerIndex].isExcluded {
					h.addPeer(peerIndex, &history)
				}
			}
		}
		h.history = append(h.history, history.merge())
	}
	for orderIndex := c.plan.HistoryCount; orderIndex < len(c.orders); orderIndex++ {
		h.addEntryPeer(orderIndex)
	}
	return h
}

// addEntryPeer makes the process that was handed an order a holder of it, so that the order is due even if that process never stores it.
func (h *holders) addEntryPeer(orderIndex int) {
	last := h.Checker.orders[orderIndex].lastEntry
	peer := &h.plan.Peers[last.peerIndex]
	if running, isRunning := peer.Running.Find(last.at); isRunning && !h.peers[last.peerIndex].isExcluded && !h.isLogOnly {
		held := scenario.AppendIntersection(nil, h.plan.ListAvailableTimes(last.peerIndex), scenario.Intervals{{Start: last.at, End: running.End}})
		h.getOrder(orderIndex).available[peer.GroupIndex].add(held)
	}
}

func (h *holders) addPeer(peerIndex int, history *intervalUnion) {
	groupIndex := h.plan.Peers[peerIndex].GroupIndex
	available, deliveries := h.plan.ListAvailableTimes(peerIndex), h.peers[peerIndex].deliveries
	var held scenario.Intervals
	for _, disk := range h.listDisks(peerIndex) {
		if disk.historyCount > 0 {
			history.add(scenario.AppendIntersection(held[:0], available, scenario.Intervals{disk.Interval}))
		}
		for ; len(deliveries) > 0 && deliveries[0].at < disk.End; deliveries = deliveries[1:] {
			orderIndex, at := int(deliveries[0].orderIndex), deliveries[0].at
			order := h.getOrder(orderIndex)
			held = scenario.AppendIntersection(held[:0], available, scenario.Intervals{{Start: at, End: disk.End}})
			order.available[groupIndex].add(held)
			if !order.hasStableHolder[groupIndex] && orderIndex >= h.plan.HistoryCount {
				order.hasStableHolder[groupIndex] = available.Covers(h.getLivePeriod(orderIndex)) && at < h.findEntryRestart(orderIndex)
			}
		}
	}
}

func (h *holders) getOrder(orderIndex int) *orderHolders {
	if h.orders[orderIndex] == nil {
		h.orders[orderIndex] = &orderHolders{
			make([]intervalUnion, h.groupCount), make([]bool, h.groupCount), make([]scenario.Intervals, h.groupCount),
		}
	}
	return h.orders[orderIndex]
}

func (h *holders) getLivePeriod(orderIndex int) scenario.Interval {
	at := h.plan.Orders[orderIndex].At
	return scenario.Interval{Start: at, End: at + LiveTimeout}
}

// findEntryRestart returns the first start of an order's entry peer in the live period, or its end.
func (h *holders) findEntryRestart(orderIndex int) time.Duration {
	period := h.getLivePeriod(orderIndex)
	for _, running := range h.plan.Peers[h.Checker.orders[orderIndex].entry.peerIndex].Running {
		if running.Start > period.Start {
			return min(running.Start, period.End)
		}
	}
	return period.End
}

// isLive reports whether the available peers of a group are not cut off from an order's entry peer
// throughout the live period. An entry peer that stops cuts them off only if the order has not left it.
func (h *holders) isLive(orderIndex, groupIndex int) bool {
	if orderIndex < h.plan.HistoryCount {
		return false
	}
	period := h.getLivePeriod(orderIndex)
	entryPeer := &h.plan.Peers[h.Checker.orders[orderIndex].entry.peerIndex]
	hasOutage := len(scenario.AppendIntersection(nil, entryPeer.Outages, scenario.Intervals{period})) > 0
	if hasOutage || !entryPeer.Running.Contains(period.Start) || !h.getConnectedTimes(groupIndex, entryPeer.GroupIndex).Covers(period) {
		return false
	}
	if entryPeer.Running.Covers(period) && !h.peers[h.Checker.orders[orderIndex].entry.peerIndex].isExcluded {
		return true
	}
	for holderGroup, isStable := range h.getOrder(orderIndex).hasStableHolder {
		if isStable && h.getConnectedTimes(groupIndex, holderGroup).Covers(period) {
			return true
		}
	}
	return false
}

func (h *holders) getConnectedTimes(groupA, groupB int) scenario.Intervals {
	return h.connected[groupA*h.groupCount+groupB]
}

// listReachableTimes returns when a group is not cut off from an honest holder of an order.
func (h *holders) listReachableTimes(orderIndex, groupIndex int) scenario.Intervals {
	order := h.getOrder(orderIndex)
	if order.reachable[groupIndex] != nil {
		return order.reachable[groupIndex]
	}
	reachable := scenario.Intervals{}
	for holderGroup := range h.groupCount {
		connected := h.getConnectedTimes(groupIndex, holderGroup)
		reachable = scenario.AppendIntersection(reachable, order.available[holderGroup].merge(), connected)
		if orderIndex < h.heldHistoryCounts[holderGroup] {
			reachable = scenario.AppendIntersection(reachable, h.history[holderGroup], connected)
		}
	}
	issuedAt := h.plan.Orders[orderIndex].At
	if h.Checker.orders[orderIndex].isRefused {
		reachable = append(reachable, scenario.Interval{Start: issuedAt, End: scenario.Forever})
	}
	// Peers hold the whole history until time 0.
	owed := scenario.Intervals{{Start: max(issuedAt, 0), End: scenario.Forever}}
	order.reachable[groupIndex] = scenario.AppendIntersection(scenario.Intervals{}, scenario.MergeIntervals(reachable), owed)
	return order.reachable[groupIndex]
}

// isUnsealed reports whether peers may refuse an order, because the peer at which the next rotation
// entered did not hold it then.
func (h *holders) isUnsealed(orderIndex int) bool {
	rotationIndex := int(h.plan.Orders[orderIndex].Generation) - 1
	if rotationIndex >= len(h.rotations) {
		return false
	}
	rotation := h.rotations[rotationIndex]
	return !h.wasHeld(rotation.peerIndex, orderIndex, rotation.at)
}
