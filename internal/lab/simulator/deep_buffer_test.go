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

// buildFadingFleet returns 8 wired peers, and 8 whose link fades from 10 Mbit/s to 50 kbit/s with a queue of 25 s.
func buildFadingFleet(seed int64, fadeSeconds float64, events ...scenario.Event) *scenario.Scenario {
	fade := scenario.NewEvent(fadeSeconds, scenario.EventSetLink, "cellular")
	fade.Link = scenario.NewLink(50, 50, 35)
	fade.Link.QueueMilliseconds, fade.Link.JitterMilliseconds = 25_000, 20
	description := buildFleet(8, 8, append(events, fade)...)
	description.Seed = seed
	description.Groups[1].Link.UpKbit, description.Groups[1].Link.DownKbit = 10_000, 10_000
	return description
}

// Regression: a relay that had become a leaf closed the link from which a whole body waited in its queue.
func TestFadedRelayKeepsTheLinkOfAQueuedBody(t *testing.T) {
	t.Parallel()
	description := buildFadingFleet(68, 10, scenario.NewPublishEvent(10.1, "wired", 50, scenario.NewStream(1, 65536)),
		scenario.NewPublishEvent(11, "wired", 50, scenario.NewStream(25, 200)))
	requirePass(t, finishRun(t, newSimulation(t, description, Options{})))
}

// Regression: requests timed out in the faded uplink, and the responses to their repetitions filled the downlink.
func TestRequestsInAFadedUplinkAreNotRepeated(t *testing.T) {
	t.Parallel()
	description := buildFadingFleet(34, 3, scenario.NewPublishEvent(0, "wired", 50, scenario.NewStream(40, 1000)))
	requirePass(t, finishRun(t, newSimulation(t, description, Options{})))
}

// The bodies alone take 87% of the faded downlink.
func TestBurstThatNearlyFillsAFadedDownlinkArrivesWithin30Seconds(t *testing.T) {
	t.Parallel()
	description := buildFadingFleet(1, 0, scenario.NewPublishEvent(1, "wired", 45, scenario.NewStream(68, 200)),
		scenario.NewPublishEvent(1, "wired", 50, scenario.NewStream(10, 1000)),
		scenario.NewPublishEvent(30, "wired", 5, scenario.NewStream(5, 65536)))
	result := finishRun(t, newSimulation(t, description, Options{}))
	requirePass(t, result)
	for _, group := range result.Groups {
		if group.BeyondPromise > 0 {
			t.Errorf("%d deliveries to %s took over 30 s, expected 0", group.BeyondPromise, group.Name)
		}
	}
}
