package simulator

import (
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

var (
	narrowbandLink = scenario.Link{UpKbit: 20, DownKbit: 25, DelayMilliseconds: 800, JitterMilliseconds: 1500, QueueMilliseconds: 8000, MTU: 1280}
	uhfLink        = scenario.Link{UpKbit: 9.6, DownKbit: 9.6, DelayMilliseconds: 150, JitterMilliseconds: 300, QueueMilliseconds: 4000, MTU: 576}
)

// These match the description of missed deadlines that are all on slow links, or all on fast ones.
const onlySlowLinks, onlyFastLinks = `\((?:(?:small|large|catch_up)\w*=\d+ )+slow_link=\d+\)`, `\((?:(?:small|large|catch_up)\w*=\d+ )+fast_link=\d+\)`

// buildStationFleet returns 8 wired peers, of which 3 are witnesses, and stationCount peers on stationLink.
func buildStationFleet(stationCount int, stationLink scenario.Link, events ...scenario.Event) *scenario.Scenario {
	description := buildFleet(8, stationCount, events...)
	description.WarmupSeconds, description.Groups[0].SeedCount, description.Groups[1].Link = 120, 3, stationLink
	return description
}

// addHostileHubs adds count wired peers for each of behaviors.
func addHostileHubs(description *scenario.Scenario, count int, behaviors ...scenario.Behavior) {
	for _, behavior := range behaviors {
		group := scenario.NewGroup(string(behavior), count, description.Groups[0].Link)
		group.Behavior = behavior
		description.Groups = append(description.Groups, group)
	}
}

func newBurst(atSeconds float64, orderCount int, payloadSizes ...int) scenario.Event {
	return scenario.NewPublishEvent(atSeconds, "wired", 50, scenario.NewStream(orderCount, payloadSizes...))
}

// findMiss describes the first of seedCount seeds on which description misses a deadline, or returns nil.
// Any other violation fails the test.
func findMiss(t *testing.T, description *scenario.Scenario, seedCount int64) error {
	t.Helper()
	if testing.Short() {
		seedCount = 1
	}
	return findMissInSeeds(t, description, seedCount)
}

// findFrequentMiss is findMiss for a bug that shows on a third of the seeds or more, and so on one of 30 after any change.
// The description of the miss must match pattern.
func findFrequentMiss(t *testing.T, description *scenario.Scenario, pattern string) error {
	t.Helper()
	return knownbug.MatchViolation(t, pattern, findMissInSeeds(t, description, 30))
}

func findMissInSeeds(t *testing.T, description *scenario.Scenario, seedCount int64) error {
	t.Helper()
	for description.Seed = range seedCount {
		result := finishRun(t, newSimulation(t, description, Options{WorkerCount: 1}))
		if result.Violations != (checker.Violations{}) {
			requirePass(t, result)
		}
		if !result.Passed {
			return fmt.Errorf("seed %d: %s", description.Seed, result.DescribeVerdict())
		}
	}
	return nil
}

// The bodies need 126 Mbit, and the hubs can deliver 161 Mbit before the last deadline.
func TestFewHubsServeEveryStationInTime(t *testing.T) {
	t.Parallel()
	description := buildFleet(3, 60, newBurst(0, 4, 65536))
	description.WarmupSeconds, description.Groups[0].Link.UpKbit, description.Groups[1].NATSymmetric = 120, 2000, true
	knownbug.ExpectFailure(t, "K47", findFrequentMiss(t, description, `\(large=\d+ fast_link=\d+\)`))
}

func TestSlowStationMeetsDeadlinesJustAfterARestart(t *testing.T) {
	t.Parallel()
	events := append(newRestart(0, 40, scenario.StopKill, scenario.DiskKept), newBurst(20, 40, 128, 128, 512, 4096))
	knownbug.ExpectFailure(t, "K50", findFrequentMiss(t, buildStationFleet(20, narrowbandLink, events...), onlySlowLinks))
}

// Of the 10 honest hubs, 7 lose power. The stations stay up.
func TestNarrowbandStationMeetsDeadlinesAfterAPowerLossOfHubs(t *testing.T) {
	t.Parallel()
	stop := scenario.NewEvent(5, scenario.EventStop, "wired")
	stop.Percent, stop.Mode = 78, scenario.StopPowerLoss
	description := buildStationFleet(30, narrowbandLink, stop, scenario.NewPublishEvent(0, "control_room", 50, scenario.NewStream(15, 128, 128, 512)))
	description.Groups[0].Count, description.Groups[0].SeedCount, description.Groups[1].Metered = 9, 8, true
	description.Groups = append(description.Groups, scenario.NewGroup("control_room", 1, description.Groups[0].Link))
	addHostileHubs(description, 8, scenario.BehaviorDrop, scenario.BehaviorCensor)
	knownbug.ExpectFailure(t, "R133", findFrequentMiss(t, description, onlySlowLinks))
}

// buildSlowPublisherFleet returns a fleet whose 6 UHF peers miss 20 orders, restart, and publish 4 KiB each.
// All relays but the 2 witnesses restart 2 s later.
func buildSlowPublisherFleet() *scenario.Scenario {
	description := buildStationFleet(8, scenario.NewLink(20000, 50000, 5), append(newRestart(13, 14, scenario.StopKill, scenario.DiskKept),
		scenario.NewPublishEvent(1, "wired", 300, scenario.NewStream(20, 200, 4096)))...)
	description.Groups[0].Count, description.Groups[0].SeedCount, description.Groups[1].NAT = 2, 2, false
	for index := range 6 {
		name := fmt.Sprint("publisher_", index)
		description.Groups = append(description.Groups, scenario.NewGroup(name, 1, uhfLink))
		description.Events = append(description.Events, scenario.NewEvent(0, scenario.EventStop, name),
			scenario.NewEvent(10, scenario.EventStart, name), scenario.NewPublishEvent(11, name, 50, scenario.NewStream(1, 4096)))
	}
	return description
}

func TestOrderPublishedOnUHFReachesWiredPeersInTime(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, "K51", findMiss(t, buildSlowPublisherFleet(), 20))
}

func TestRotationInABurstDelaysNoSmallOrderOnUHF(t *testing.T) {
	t.Parallel()
	burst, rotation := newBurst(0, 70, 128, 128, 128, 128, 512, 512, 512, 16384), scenario.NewEvent(30, scenario.EventRotate)
	burst.Arrival, rotation.From, rotation.Replace = scenario.ArrivalPoisson, "wired", 1
	description := buildStationFleet(20, uhfLink, burst, rotation)
	addHostileHubs(description, 3, scenario.BehaviorDrop, scenario.BehaviorStall)
	description.History = &scenario.History{Stream: scenario.NewStream(300, 128), Days: 10}
	description.Loss.MeanBurstPackets = 3
	knownbug.AllowFailure(t, "K52", findMiss(t, description, 4))
}

func TestSlowStationMeetsDeadlinesBesideHostileNeighbors(t *testing.T) {
	t.Parallel()
	description := buildStationFleet(30, uhfLink, newBurst(0, 50, 128, 128, 128, 128, 512, 512, 4096))
	addHostileHubs(description, 4, scenario.BehaviorLie, scenario.BehaviorStall)
	description.Loss.MeanBurstPackets = 4
	knownbug.ExpectFailure(t, "K53", findFrequentMiss(t, description, onlySlowLinks))
}

func TestBodiesInABurstReachNarrowbandStationsInTime(t *testing.T) {
	t.Parallel()
	description := buildStationFleet(40, narrowbandLink, newBurst(0, 50, 128, 128, 128, 128, 128, 128, 128, 512, 512, 4096, 4096, 16384))
	description.Loss.MeanBurstPackets = 3
	knownbug.ExpectFailure(t, "K53", findFrequentMiss(t, description, onlySlowLinks))
}

// No protocol can pass: 65,536 bytes take 55 s at 9.6 kbit/s. The extended deadline must hold.
func TestLargestOrderReachesUHFWithin30Seconds(t *testing.T) {
	t.Parallel()
	result := finishRun(t, newSimulation(t, buildStationFleet(1, uhfLink, newBurst(0, 1, 65536)), Options{}))
	requirePass(t, result)
	var violation error
	if lateCount := result.Groups[1].BeyondPromise; lateCount > 0 {
		violation = fmt.Errorf("%d deliveries took over 30 s", lateCount)
	}
	knownbug.ExpectFailure(t, "K55", violation)
}

func buildFadingRelayFleet() *scenario.Scenario {
	fade := scenario.NewEvent(10, scenario.EventSetLink, "cellular")
	fade.Link, fade.Percent = uhfLink, 30
	description := buildStationFleet(30, scenario.NewLink(2000, 8000, 35), fade, newBurst(0, 40, 128, 128, 512, 4096))
	description.Groups[1].NAT = false
	return description
}

func TestPublicRelayMeetsDeadlinesAfterAFade(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K56", findFrequentMiss(t, buildFadingRelayFleet(), onlySlowLinks))
}

func TestFadeIntoADeepBufferJustAfterAStartDelaysNoOrder(t *testing.T) {
	t.Parallel()
	description := buildFadingFleet(0, 10, newBurst(10.1, 1, 65536), newBurst(11, 25, 200))
	knownbug.AllowFailure(t, "K57", findMiss(t, description, 30))
}

func buildShortQueueFleet() *scenario.Scenario {
	stationLink := scenario.Link{UpKbit: 50, DownKbit: 103, DelayMilliseconds: 500, JitterMilliseconds: 900, QueueMilliseconds: 110, MTU: 1280}
	return buildStationFleet(10, stationLink, newBurst(0, 3, 65536))
}

func TestQueueShorterThanTheJitterDelaysNoOrder(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, "K58", findMiss(t, buildShortQueueFleet(), 40))
}

func buildOverstatedUplinkFleet() *scenario.Scenario {
	stationLink := scenario.Link{UpKbit: 20, DownKbit: 64, DelayMilliseconds: 35, JitterMilliseconds: 20, QueueMilliseconds: 300, MTU: 1280}
	description := buildStationFleet(4, stationLink, scenario.NewPublishEvent(0, "cellular", 1, scenario.NewStream(2, 16384)))
	description.Groups[1].DeclaredRateFactor = 100
	return description
}

func buildLongPathFleet() *scenario.Scenario {
	description := buildStationFleet(20, scenario.NewLink(2000, 8000, 7500), newBurst(0, 30, 200))
	description.WarmupSeconds = 60
	return description
}

func TestLongPathDelaysNoOrderJustAfterAStart(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, "K59", findMiss(t, buildLongPathFleet(), 60))
}

func buildRecoveringFleet() *scenario.Scenario {
	stationLink := scenario.NewLink(450, 3200, 1200)
	stationLink.JitterMilliseconds = 950
	witnessStop := scenario.NewEvent(0, scenario.EventStop, "wired")
	witnessStop.Percent = 30
	description := buildStationFleet(30, stationLink, append(newRestart(4, 6, scenario.StopKill, scenario.DiskEmpty), witnessStop, newBurst(6, 10, 128))...)
	description.Groups[0].Count, description.Groups[0].SeedCount, description.Loss.MeanBurstPackets = 6, 6, 4
	return description
}

func TestRecoveringStationMeetsDeadlinesInBurstsOfLoss(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, "K60", findMiss(t, buildRecoveringFleet(), 20))
}

func TestUnderstatedRateDelaysNoOrder(t *testing.T) {
	t.Parallel()
	stationLink := scenario.NewLink(23, 29, 1200)
	stationLink.JitterMilliseconds, stationLink.QueueMilliseconds = 800, 6500
	description := buildStationFleet(20, stationLink, newBurst(0, 20, 128, 1000, 4096, 16384))
	description.Groups[1].DeclaredRateFactor, description.Groups[1].NAT = 0.28, false
	knownbug.AllowFailure(t, "K61", findMiss(t, description, 12))
}

// A public-key operation of 100 ms saturates every processor during the catch-up.
func TestSaturatedProcessorsDelayNoOrder(t *testing.T) {
	t.Parallel()
	events := append(newRestart(0, 60, scenario.StopKill, scenario.DiskKept), newBurst(0, 75, 128, 128, 128, 512, 4096, 16384))
	description := buildStationFleet(20, scenario.NewLink(2000, 8000, 35), events...)
	description.Groups[0].VerifyMilliseconds, description.Groups[1].VerifyMilliseconds = 100, 100
	knownbug.ExpectFailure(t, "K63", findFrequentMiss(t, description, onlyFastLinks))
}
