package simulator

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// The stations ask all 8 witnesses without an answer, which takes more than a UHF uplink.
func TestRequestsToDeadWitnessesLeaveASlowUplinkToOrders(t *testing.T) {
	t.Parallel()
	events := append(newRestart(1, 5, scenario.StopKill, scenario.DiskKept),
		scenario.NewEvent(0, scenario.EventStop, "wired"), scenario.NewPublishEvent(5, "hub", 25, scenario.NewStream(15, 128, 512)))
	description := buildStationFleet(10, uhfLink, events...)
	description.Groups[0].SeedCount = 8
	description.Groups = append(description.Groups, scenario.NewGroup("hub", 8, description.Groups[0].Link))
	for description.Seed = range int64(3) {
		result := finishRun(t, newSimulation(t, description, Options{WorkerCount: 1}))
		if stations := result.Groups[1]; stations.UplinkDropCount > 0 || stations.Small.P50 > 10_000 {
			t.Errorf("seed %d: a station's uplink dropped %.1f packets and the median order took %.0f ms, expected none and at most 10,000 ms",
				description.Seed, stations.UplinkDropCount, stations.Small.P50)
		}
	}
}

// Regression: offers from every neighbor, on old and new sessions, samples and listings displaced the orders that were due.
func TestRestartedUHFStationsMeetNearlyAllDeadlinesOfABurst(t *testing.T) {
	t.Parallel()
	const seedCount, maxMissedCount = 4, 70
	events := append(newRestart(25, 45, scenario.StopPowerLoss, scenario.DiskKept),
		scenario.NewPublishEvent(0, "wired", 65, scenario.NewStream(90, 128, 128, 512)))
	description := buildStationFleet(15, uhfLink, events...)
	description.Groups[0].Count, description.Groups[0].SeedCount = 24, 8
	missedCount := 0
	for description.Seed = range seedCount {
		result := finishRun(t, newSimulation(t, description, Options{WorkerCount: 1}))
		if result.Violations != (checker.Violations{}) {
			requirePass(t, result)
		}
		missedCount += result.Groups[1].Missed
	}
	if missedCount > maxMissedCount {
		t.Errorf("%d missed deadlines on %d seeds, expected at most %d", missedCount, seedCount, maxMissedCount)
	}
}
