package checker

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

func (c *Checker) listWitnesses(peerIndex int) []int {
	return slices.DeleteFunc(slices.Clone(c.plan.BootstrapPeers), func(index int) bool { return index == peerIndex })
}

func computeMajority(witnessCount int) int { return min(witnessCount/2+1, witnessCount) }

// isObserved reports whether the checker knows what a peer's log holds.
func (c *Checker) isObserved(peerIndex int) bool {
	return c.plan.GetGroup(peerIndex).IsHonest() && !c.peers[peerIndex].isExcluded
}

// isWithinAssumption reports whether every majority of a peer's witnesses had an honest one that held an order at a time.
func (c *Checker) isWithinAssumption(peerIndex, orderIndex int, at time.Duration) bool {
	witnesses, lackingCount := c.listWitnesses(peerIndex), 0
	for _, witness := range witnesses {
		lackingCount += countTrue(!c.isObserved(witness) || !c.wasHeld(witness, orderIndex, at))
	}
	return lackingCount < computeMajority(len(witnesses))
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

// listMajorityTimes returns when a peer can reach a majority of its witnesses that are not recovering, or all of them.
func (e *evaluator) listMajorityTimes(peerIndex int) scenario.Intervals {
	witnessCount := len(e.listWitnesses(peerIndex))
	reachable, recovered := e.listWitnessTimes(peerIndex)
	return scenario.MergeIntervals(slices.Concat(listOverlaps(recovered, computeMajority(witnessCount)), listOverlaps(reachable, witnessCount)))
}

func (e *evaluator) listAnyWitnessTimes(peerIndex int) scenario.Intervals {
	reachable, _ := e.listWitnessTimes(peerIndex)
	return listOverlaps(reachable, min(len(e.listWitnesses(peerIndex)), 1))
}

// listWitnessTimes returns when a peer can reach each honest witness, and when that one is not recovering either.
func (e *evaluator) listWitnessTimes(peerIndex int) (reachable, recovered []scenario.Intervals) {
	for _, witness := range e.listWitnesses(peerIndex) {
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
	return reachable, recovered
}

// findRecoveringTimes fills e.recoveringTimes. A witness on a replaced disk recovers until it can reach a majority and has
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
	closable := scenario.AppendIntersection(nil, e.listDiskTimes(peerIndex, disk), e.listMajorityTimes(peerIndex))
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
