package simulator

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// The witnesses have a 200th of a core, so 80 stations stand for 16,000. No witness serves a registration before the others
// have checked its own disk.
func TestWitnessesThatRestartWithTheFleetConfirmItInTime(t *testing.T) {
	t.Parallel()
	events := newRestart(0, 5, scenario.StopPowerLoss, scenario.DiskKept)
	description := buildFleet(6, 74)
	witnesses := scenario.NewGroup("witness", 5, scenario.NewLink(1000, 1250, 5))
	witnesses.SeedCount, witnesses.VerifyMilliseconds, description.Groups[0].SeedCount = 5, 14, 0
	for index := range events {
		events[index].Groups = []string{"witness", "wired", "cellular"}
	}
	description.Groups, description.Events = append(description.Groups, witnesses), events
	description.WarmupSeconds, description.DurationSeconds = 150, 35
	for description.Seed = range int64(2) {
		result := finishRun(t, newSimulation(t, description, Options{WorkerCount: 1}))
		if median := result.FindGroup("cellular").Confirmed.P50; median == 0 || median > 15_000 {
			t.Errorf("seed %d: the median start was confirmed after %.0f ms, expected at most 15,000", description.Seed, median)
		}
	}
}
