package simulator

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// Regression: a fast link with a round trip of 15 s got no order until its first neighbor link, five round trips after its start.
func TestBootstrapVisitCarriesOrdersOnALongPath(t *testing.T) {
	t.Parallel()
	description := buildFleet(4, 5, scenario.NewPublishEvent(60, "wired", 50, scenario.NewStream(5, 200)))
	description.WarmupSeconds, description.Loss = 2, scenario.NewLoss(0)
	description.Groups[1].Link = scenario.NewLink(2000, 8000, 7500)
	requirePass(t, finishRun(t, newSimulation(t, description, Options{})))
}

// Regression: the first late pong resumed a dial whose timeout was shorter than the round trip.
func TestJoinOnALongPathTakesTwoRoundTrips(t *testing.T) {
	t.Parallel()
	description := buildFleet(4, 10, scenario.NewPublishEvent(40, "wired", 50, scenario.NewStream(1, 200)))
	description.WarmupSeconds, description.Loss = 2, scenario.NewLoss(0)
	description.Groups[1].Link = scenario.NewLink(2000, 8000, 7500)
	requirePass(t, finishRun(t, newSimulation(t, description, Options{})))
}
