package simulator

import (
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func TestIdleMeteredPeersWithoutUDPStayWithinTheirBudget(t *testing.T) {
	t.Parallel()
	description := buildStationFleet(4, scenario.NewLink(200, 300, 100), newBurst(900, 1, 128))
	description.WarmupSeconds, description.DurationSeconds = 300, 1800
	stations := &description.Groups[1]
	stations.Metered, stations.UDPBlocked, stations.NATTimeoutSeconds = true, true, 150
	result := finishRun(t, newSimulation(t, description, Options{WorkerCount: 1}))
	requirePass(t, result)
	var violation error
	if monthlyBytes := result.Groups[1].MonthlyBytes; monthlyBytes > 40e6 {
		violation = fmt.Errorf("a station uses %d bytes a month, limit 40 MB", monthlyBytes)
	}
	knownbug.ExpectFailure(t, "R130", violation)
}

// runWipeWithoutUDP wipes 4G stations whose history has about 4.2 kB for each order.
func runWipeWithoutUDP(t *testing.T, stationCount, orderCount int, seedOffset int64) *report.Report {
	events := append(newRestart(0, 5, scenario.StopKill, scenario.DiskEmpty), newBurst(0, 10, 128, 512, 4096, 65536))
	description := buildStationFleet(stationCount, scenario.NewLink(2000, 8000, 35), events...)
	description.History = &scenario.History{Stream: scenario.NewStream(orderCount, 128, 128, 512, 4096, 16384), Days: 3}
	description.Groups[1].UDPBlocked, description.Groups[1].Link.JitterMilliseconds = true, 20
	description.Seed += seedOffset
	return finishRun(t, newSimulation(t, description, Options{WorkerCount: 1}))
}

func TestWipedStationWithoutUDPFetchesAVeryLongBacklogInTime(t *testing.T) {
	t.Parallel()
	result := runWipeWithoutUDP(t, 1, 5000, 0)
	lateCount := result.Misses[checker.MissCatchUpAfterReturn.String()].Count
	if result.Violations != (checker.Violations{}) || lateCount != result.Groups[1].Missed || result.Groups[0].Missed > 0 {
		requirePass(t, result)
	}
	var violation error
	if lateCount > 0 {
		violation = fmt.Errorf("%d deliveries missed the catch-up deadline", lateCount)
	}
	knownbug.ExpectFailure(t, "R131", violation)
}

func TestWipedStationsWithoutUDPStartAndCatchUpInTime(t *testing.T) {
	t.Parallel()
	var violation error
	for seedOffset := int64(0); seedOffset < 30 && violation == nil; seedOffset++ { // It depends on which segments TCP loses.
		result := runWipeWithoutUDP(t, 3, 800, seedOffset)
		requirePass(t, result)
		if stations := &result.Groups[1]; stations.StartTimeouts > 0 {
			violation = fmt.Errorf("%d of %d starts timed out, expected none", stations.StartTimeouts, stations.PeerCount)
		}
	}
	knownbug.ExpectFailure(t, "R132", violation)
}
