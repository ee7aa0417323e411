package faults

import (
	"context"
	"reflect"
	"slices"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const (
	// maxShrinkRunCount bounds the simulations of one Shrink.
	maxShrinkRunCount = 1000
	// shrinkSeedCount is the number of seeds tried for each smaller scenario: any change redraws which packets are lost.
	shrinkSeedCount = 3
)

// Shrink returns a smaller scenario that fails in the same way as schedule, with its Result. It returns a schedule that
// passes unchanged. When ctx ends, it returns the smallest so far.
func Shrink(ctx context.Context, schedule *scenario.Scenario) (*scenario.Scenario, Result) {
	return shrinkScenario(ctx, schedule, func(candidate *scenario.Scenario) Result { return simulateSchedule(ctx, candidate, 0) })
}

func shrinkScenario(ctx context.Context, smallest *scenario.Scenario, run func(*scenario.Scenario) Result) (*scenario.Scenario, Result) {
	failure, runCount := run(smallest), 0
	maxHostileShare := max(computeHostileShare(smallest), maxHostilePercent/100.0)
	// tryReduction replaces smallest if it still fails after reduce.
	tryReduction := func(reduce func(*scenario.Scenario)) bool {
		candidate := cloneScenario(smallest)
		reduce(candidate)
		removeUnusedEvents(candidate)
		if _, err := scenario.Expand(candidate); err != nil || reflect.DeepEqual(candidate, smallest) || computeHostileShare(candidate) > maxHostileShare {
			return false
		}
		for ; candidate.Seed < smallest.Seed+shrinkSeedCount && runCount < maxShrinkRunCount && ctx.Err() == nil; candidate.Seed++ {
			runCount++
			if result := run(candidate); result.Cause == failure.Cause && ctx.Err() == nil {
				smallest, failure = candidate, result
				return true
			}
		}
		return false
	}
	for isSmaller := failure.Failure != nil; isSmaller; {
		isSmaller = false
		for _, reduce := range listReductions(smallest) {
			for tryReduction(reduce) {
				isSmaller = true
			}
		}
	}
	return smallest, failure
}

// listReductions returns changes that simplify s or any reduced copy of it, those that save the most time first.
// None removes the end of a fault without its beginning.
func listReductions(s *scenario.Scenario) []func(*scenario.Scenario) {
	reductions := []func(*scenario.Scenario){
		func(s *scenario.Scenario) {
			if slices.ContainsFunc(s.Groups, func(group scenario.Group) bool { return group.Count > max(group.SeedCount, 1) }) {
				s.Groups = s.Scale(0.5).Groups
			}
		},
		func(s *scenario.Scenario) { s.WarmupSeconds = min(s.WarmupSeconds, warmupSeconds) },
		func(s *scenario.Scenario) { s.History = nil },
		func(s *scenario.Scenario) { s.Loss = scenario.NewLoss(0) },
		func(s *scenario.Scenario) {
			s.Events = slices.DeleteFunc(s.Events, func(event scenario.Event) bool { return event.Type == scenario.EventSetLoss })
		},
	}
	for _, group := range s.Groups {
		reductions = append(reductions, func(s *scenario.Scenario) { removeGroup(s, group.Name) }, func(s *scenario.Scenario) {
			if index := s.FindGroup(group.Name); index >= 0 {
				s.Groups[index].Count = max(s.Groups[index].Count/2, group.SeedCount, 1)
			}
		})
	}
	for index := range slices.Backward(s.Events) {
		reductions = append(reductions, func(s *scenario.Scenario) {
			endings := []scenario.EventType{scenario.EventStart, scenario.EventHeal, scenario.EventSetLoss}
			if index < len(s.Events) && !slices.Contains(endings, s.Events[index].Type) {
				s.Events = slices.Delete(s.Events, index, index+1)
			}
		}, func(s *scenario.Scenario) {
			if index < len(s.Events) && s.Events[index].Count > 1 {
				s.Events[index].Count /= 2
			}
		})
	}
	return reductions
}

func cloneScenario(s *scenario.Scenario) *scenario.Scenario {
	clone := *s
	clone.Groups, clone.Events = slices.Clone(s.Groups), slices.Clone(s.Events)
	return &clone
}

// removeGroup removes a group without bootstrap peers, and every reference to it.
func removeGroup(s *scenario.Scenario, name string) {
	position := s.FindGroup(name)
	if position < 0 || s.Groups[position].SeedCount > 0 {
		return
	}
	s.Groups = slices.Delete(s.Groups, position, position+1)
	for index := range s.Groups {
		if s.Groups[index].Target == name {
			s.Groups[index].Target = ""
		}
	}
	omitName := func(names []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other == name })
	}
	s.Events = slices.DeleteFunc(s.Events, func(event scenario.Event) bool {
		return event.From == name || slices.Equal(event.Groups, []string{name})
	})
	for index := range s.Events {
		event := &s.Events[index]
		event.Groups, event.Sides = omitName(event.Groups), slices.Clone(event.Sides)
		for sideIndex, side := range event.Sides {
			event.Sides[sideIndex] = omitName(side)
		}
	}
}

// removeUnusedEvents removes the starts of groups that nothing stops, and the heals of a scenario without a partition.
func removeUnusedEvents(s *scenario.Scenario) {
	stops := slices.DeleteFunc(slices.Clone(s.Events), func(event scenario.Event) bool { return event.Type != scenario.EventStop })
	hasPartition := slices.ContainsFunc(s.Events, func(event scenario.Event) bool { return event.Type == scenario.EventPartition })
	isStopped := func(name string) bool {
		return hasEventForGroup(stops, name) || s.Groups[s.FindGroup(name)].MissedHours > 0
	}
	s.Events = slices.DeleteFunc(s.Events, func(event scenario.Event) bool {
		return event.Type == scenario.EventHeal && !hasPartition || event.Type == scenario.EventStart && !slices.ContainsFunc(event.Groups, isStopped)
	})
}

func hasEventForGroup(events []scenario.Event, name string) bool {
	return slices.ContainsFunc(events, func(event scenario.Event) bool { return slices.Contains(event.Groups, name) })
}

func computeHostileShare(s *scenario.Scenario) float64 {
	var peerCount, hostileCount int
	for _, group := range s.Groups {
		if peerCount += group.Count; !group.IsHonest() {
			hostileCount += group.Count
		}
	}
	return float64(hostileCount) / float64(peerCount)
}
