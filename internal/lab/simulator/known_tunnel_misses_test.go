package simulator

import (
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/checker"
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

// The history has about 3.4 MB.
func TestWipedStationsWithoutUDPStartAndCatchUpInTime(t *testing.T) {
	t.Parallel()
	events := append(newRestart(0, 5, scenario.StopKill, scenario.DiskEmpty), newBurst(0, 10, 128, 512, 4096, 65536))
	description := buildStationFleet(3, scenario.NewLink(2000, 8000, 35), events...)
	description.History = &scenario.History{Stream: scenario.NewStream(800, 128, 128, 512, 4096, 16384), Days: 3}
	description.Groups[1].UDPBlocked, description.Groups[1].Link.JitterMilliseconds = true, 20
	result := finishRun(t, newSimulation(t, description, Options{WorkerCount: 1}))
	stations := &result.Groups[1]
	lateCount := result.Misses[checker.MissCatchUpAfterReturn.String()].Count
	if result.Violations != (checker.Violations{}) || lateCount != stations.Missed || result.Groups[0].Missed > 0 {
		requirePass(t, result)
	}
	var catchUpViolation, startViolation error
	if lateCount > 0 {
		catchUpViolation = fmt.Errorf("%d deliveries missed the catch-up deadline", lateCount)
	}
	if stations.StartTimeouts > 0 {
		startViolation = fmt.Errorf("%d of %d starts timed out", stations.StartTimeouts, stations.PeerCount)
	}
	knownbug.ExpectFailure(t, "R131", catchUpViolation)
	knownbug.ExpectFailure(t, "R132", startViolation)
}
