package simulator

import (
	"testing"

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
