package simulator

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// Regression: three copies of each request used up the uplink's budget, and the downlink idled for two thirds of the time.
func TestSlowUplinkRequestsEnoughToFillItsDownlink(t *testing.T) {
	t.Parallel()
	description := buildFleet(8, 10, scenario.NewPublishEvent(10, "wired", 50, scenario.NewStream(4, 65536)))
	description.WarmupSeconds = 120
	description.Groups[1].Link = scenario.NewLink(10, 150, 70)
	description.Groups[1].Link.MTU, description.Groups[1].Link.JitterMilliseconds = 800, 100
	requirePass(t, finishRun(t, newSimulation(t, description, Options{})))
}
