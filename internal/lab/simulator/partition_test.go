package simulator

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// Droppers on no side of a partition stay audible. A peer that took them as proof that its links work
// did not look for the few honest relays on its own side.
func TestDroppersDoNotHideAPartition(t *testing.T) {
	partition := scenario.NewEvent(20, scenario.EventPartition)
	partition.Sides = [][]string{{"wired"}, {"router", "cellular"}}
	for seed := range int64(6) {
		description := buildFleet(20, 8, partition,
			scenario.NewPublishEvent(1, "wired", 60, scenario.NewStream(10, 100)), scenario.NewPublishEvent(25, "router", 1, scenario.NewStream(1, 100)))
		droppers := scenario.NewGroup("drop", 6, description.Groups[0].Link)
		droppers.Behavior = scenario.BehaviorDrop
		description.Groups = append(description.Groups, scenario.NewGroup("router", 2, description.Groups[1].Link), droppers)
		description.Seed, description.Groups[1].NATSymmetric = seed, true
		description.Events = append(description.Events, scenario.NewEvent(60, scenario.EventHeal))
		requirePass(t, finishRun(t, newSimulation(t, description, Options{})))
	}
}
