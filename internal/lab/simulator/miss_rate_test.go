package simulator

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// requireRareMisses fails if description misses a deadline on more than maxFailedCount of seedCount seeds.
func requireRareMisses(t *testing.T, description *scenario.Scenario, seedCount int64, maxFailedCount int) {
	t.Helper()
	if testing.Short() {
		t.Skipf("simulates %d seeds", seedCount)
	}
	var failedSeeds []int64
	for description.Seed = range seedCount {
		result := finishRun(t, newSimulation(t, description, Options{WorkerCount: 1}))
		if result.Violations != (checker.Violations{}) {
			requirePass(t, result)
		}
		if !result.Passed {
			failedSeeds = append(failedSeeds, description.Seed)
		}
	}
	if len(failedSeeds) > maxFailedCount {
		t.Errorf("seeds %v missed a deadline, expected at most %d of %d", failedSeeds, maxFailedCount, seedCount)
	}
}

// Regression: trains without a sample lowered the uplink to 9 kbit/s, which throttled the requests. 78% of seeds failed.
func TestTrainsThatAShortQueueDropsDoNotThrottleRequests(t *testing.T) {
	t.Parallel()
	requireRareMisses(t, buildShortQueueFleet(), 20, 7)
}

// Regression: orders that preceded a subscription needed an offer and a request. 31% of seeds failed.
func TestFirstSubscriptionOnALongPathGetsEarlierOrders(t *testing.T) {
	t.Parallel()
	requireRareMisses(t, buildLongPathFleet(), 40, 6)
}

// Regression: trains without a sample left the uplink at 100 times its rate. 3 of 4 seeds failed. About 1 in 100 still does,
// with the rate corrected.
func TestOverstatedUplinkWithAShortQueuePublishesInTime(t *testing.T) {
	t.Parallel()
	requireRareMisses(t, buildOverstatedUplinkFleet(), 20, 2)
}

// Regression: the first dials to the witnesses expired before their responses arrived. 60% of seeds failed.
func TestFirstDialsOutlastAnUnknownRoundTrip(t *testing.T) {
	t.Parallel()
	requireRareMisses(t, buildRecoveringFleet(), 20, 5)
}

// Regression: a faded peer measured its rates every 10 s, also while orders filled its downlink.
func TestFadedPeerPostponesTrainsDuringABurst(t *testing.T) {
	t.Parallel()
	const fadedPeerIndex, fadeSeconds, burstEndSeconds = 10, 10, 70
	// A lost train is repeated, and on half of the seeds none falls into the burst. So the mean of three seeds with trains counts.
	description, trainCount, seedCount := buildFadingRelayFleet(), 0, 0
	for description.Seed = 1; seedCount < 3 && description.Seed <= 20; description.Seed++ {
		var trace bytes.Buffer
		finishRun(t, newSimulation(t, description, Options{WorkerCount: 1, LogOutput: &trace, TracedPeers: []int{fadedPeerIndex}}))
		previousCount := trainCount
		for line := range strings.Lines(trace.String()) {
			var seconds float64
			if _, err := fmt.Sscanf(line, `level=DEBUG msg="%f peer 10: train ended"`, &seconds); err == nil && seconds > fadeSeconds && seconds < burstEndSeconds {
				trainCount++
			}
		}
		seedCount += min(trainCount-previousCount, 1)
	}
	if seedCount < 3 || trainCount > 4*seedCount {
		t.Errorf("%d trains after the fades of %d seeds, expected 1 or 2 for each direction and each of 3 seeds", trainCount, seedCount)
	}
}
