package simulator

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// Regression: timeouts requested a body ten times over before the estimate fell, and small orders waited behind it.
func TestFadeDuringABodyKeepsSmallOrdersOnTime(t *testing.T) {
	t.Parallel()
	fade := scenario.NewEvent(10, scenario.EventSetLink, "cellular")
	fade.Link = scenario.NewLink(50, 50, 35)
	fade.Link.QueueMilliseconds = 25_000
	description := buildFleet(8, 8, fade,
		scenario.NewPublishEvent(10.1, "wired", 50, scenario.NewStream(1, 65536)),
		scenario.NewPublishEvent(11, "wired", 50, scenario.NewStream(25, 200)))
	description.WarmupSeconds = 60
	description.Groups[1].Link.UpKbit, description.Groups[1].Link.DownKbit = 10_000, 10_000
	requirePass(t, finishRun(t, newSimulation(t, description, Options{})))
}
