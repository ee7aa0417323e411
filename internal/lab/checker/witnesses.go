package checker

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// maxQuorum is the number of witnesses that close the snapshot of a peer that has five or more.
const maxQuorum = 3

func (c *Checker) listWitnesses(peerIndex int) []int {
	return slices.DeleteFunc(slices.Clone(c.plan.BootstrapPeers), func(index int) bool { return index == peerIndex })
}

func computeQuorum(witnessCount int) int { return min(witnessCount/2+1, witnessCount, maxQuorum) }

// isObserved reports whether the checker knows what a peer's log holds.
func (c *Checker) isObserved(peerIndex int) bool {
	return c.plan.GetGroup(peerIndex).IsHonest() && !c.peers[peerIndex].isExcluded
}

// isWithinAssumption reports whether every quorum of a peer's witnesses had an honest one that held an order at a time.
func (c *Checker) isWithinAssumption(peerIndex, orderIndex int, at time.Duration) bool {
	witnesses, lackingCount := c.listWitnesses(peerIndex), 0
	for _, witness := range witnesses {
		lackingCount += countTrue(!c.isObserved(witness) || !c.wasHeld(witness, orderIndex, at))
	}
	return lackingCount < computeQuorum(len(witnesses))
}

// checkConfirmations counts the orders that an entry peer confirmed before any of its witnesses had stored them.
func (e *evaluator) checkConfirmations() {
	var found findings
	for orderIndex, order := range e.Checker.orders {
		if order.confirmation == nil {
			continue
		}
		witnesses := e.listWitnesses(order.confirmation.peerIndex)
		if len(witnesses) > 0 && !slices.ContainsFunc(witnesses, func(witness int) bool {
			return !e.isObserved(witness) || slices.ContainsFunc(e.peers[witness].deliveries, func(d delivery) bool {
				return int(d.orderIndex) == orderIndex && d.at <= order.confirmation.at
			})
		}) {
			found.add(&found.FalseConfirmation, "false_confirmation: peer %d confirmed order %d, which no witness had stored", order.confirmation.peerIndex, orderIndex)
		}
	}
	e.result.addFindings(&found)
}

// recovery is the allowance for a consumer whose peer began a log and could not reach enough witnesses. The zero value allows nothing.
type recovery struct {
	// blockedAt is the first time at which the running peer could not reach them, and closedBy its first handout on the disk.
	blockedAt, closedBy time.Duration
	// consumerDeadline is CatchUpTimeout after it could reach them, or scenario.Forever.
	consumerDeadline time.Duration
}

// needsRecovery is false for a disk that starts with the history, which was not lost.
func (e *evaluator) needsRecovery(disk diskPeriod) bool {
	return disk.Start != -scenario.Forever || e.plan.HistoryCount == 0
}

// findRecovery returns the allowance for one disk of a peer, which is available at the given times.
func (e *evaluator) findRecovery(peerIndex int, disk diskPeriod, available scenario.Intervals) recovery {
	if e.isLogOnly || !e.needsRecovery(disk) {
		return recovery{}
	}
	result := recovery{closedBy: scenario.Forever, consumerDeadline: scenario.Forever}
	consumed := e.peers[peerIndex].consumed
	if index := slices.IndexFunc(consumed, func(c consumption) bool { return c.isHandout() && disk.contains(c.at) }); index >= 0 {
		result.closedBy = consumed[index].at
	}
	unblocked := scenario.MergeIntervals(append(e.listQuorumTimes(peerIndex, disk), scenario.Interval{Start: result.closedBy, End: scenario.Forever}))
	// The order in which peers start during the warm-up allows nothing.
	blocked := scenario.AppendIntersection(nil, available, scenario.AppendIntersection(nil, unblocked.Invert(), scenario.Intervals{{End: scenario.Forever}}))
	if len(blocked) == 0 {
		return recovery{}
	}
	result.blockedAt = blocked[0].Start
	for _, period := range scenario.AppendIntersection(nil, available, unblocked) {
		if period.Start+CatchUpTimeout <= period.End {
			result.consumerDeadline = period.Start + CatchUpTimeout
			break
		}
	}
	return result
}

// listQuorumTimes returns when a peer can reach enough witnesses to close the snapshot of a disk.
func (e *evaluator) listQuorumTimes(peerIndex int, disk diskPeriod) scenario.Intervals {
	witnesses := e.listWitnesses(peerIndex)
	var reachable, recovered []scenario.Intervals
	for _, witness := range witnesses {
		if !e.isObserved(witness) {
			continue
		}
		peer := &e.plan.Peers[witness]
		times := scenario.AppendIntersection(nil, e.plan.ListAvailableTimes(witness), e.getConnectedTimes(e.plan.Peers[peerIndex].GroupIndex, peer.GroupIndex))
		if len(peer.AddressChanges) > 0 { // Peers are configured with its first address.
			times = scenario.AppendIntersection(nil, times, scenario.Intervals{{Start: -scenario.Forever, End: peer.AddressChanges[0]}})
		}
		reachable, recovered = append(reachable, times), append(recovered, scenario.AppendIntersection(nil, times, e.recoveringTimes[witness].Invert()))
	}
	if disk.Start == -scenario.Forever { // A device that has never run needs any one answer.
		return listOverlaps(reachable, min(len(witnesses), 1))
	}
	return scenario.MergeIntervals(slices.Concat(listOverlaps(recovered, computeQuorum(len(witnesses))), listOverlaps(reachable, len(witnesses))))
}

// findRecoveringTimes fills e.recoveringTimes. A witness on a replaced disk recovers until it can reach a quorum and has
// fetched the orders from before the replacement. Each round settles at least one more replacement.
func (e *evaluator) findRecoveringTimes() {
	e.recoveringTimes = map[int]scenario.Intervals{}
	resetCount := 0
	for _, witness := range e.plan.BootstrapPeers {
		if resets := e.plan.Peers[witness].DiskResets; len(resets) > 0 {
			e.recoveringTimes[witness], resetCount = scenario.Intervals{{Start: resets[0].At, End: scenario.Forever}}, resetCount+len(resets)
		}
	}
	for range resetCount {
		for _, witness := range e.plan.BootstrapPeers {
			var periods []scenario.Interval
			for _, disk := range e.listDisks(witness)[1:] {
				periods = append(periods, scenario.Interval{Start: disk.Start, End: e.findRecoveryEnd(witness, disk)})
			}
			e.recoveringTimes[witness] = scenario.MergeIntervals(periods)
		}
	}
}

func (e *evaluator) findRecoveryEnd(peerIndex int, disk diskPeriod) time.Duration {
	closable := scenario.AppendIntersection(nil, e.listDiskTimes(peerIndex, disk), e.listQuorumTimes(peerIndex, disk))
	if len(closable) == 0 {
		return disk.End
	}
	end := closable[0].Start
	for _, logged := range e.peers[peerIndex].deliveries {
		if disk.contains(logged.at) && e.plan.Orders[logged.orderIndex].At < disk.Start {
			end = max(end, logged.at)
		}
	}
	return end
}

// listOverlaps returns the times that are in at least count of sets.
func listOverlaps(sets []scenario.Intervals, count int) scenario.Intervals {
	levels := make([]scenario.Intervals, count+1)
	levels[0] = scenario.Intervals{}.Invert()
	for _, set := range sets {
		for level := count; level > 0; level-- {
			levels[level] = scenario.MergeIntervals(scenario.AppendIntersection(levels[level], levels[level-1], set))
		}
	}
	return levels[count]
}
