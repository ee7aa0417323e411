package overlay_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/simulator"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

var seedCount = flag.Int64("seeds", 1, "number of seeds for each simulated overlay test")

// simulation runs the whole core, and fails the test on any error.
type simulation struct {
	*simulator.Simulation
	t    *testing.T
	plan *scenario.Plan
}

func startSimulation(t *testing.T, s *scenario.Scenario) simulation {
	t.Helper()
	plan, err := scenario.Expand(s)
	if err != nil {
		t.Fatal(err)
	}
	return simulation{simulator.New(plan, simulator.Options{WorkerCount: 1}), t, plan}
}

func (s simulation) advanceTo(end time.Duration) {
	s.t.Helper()
	if err := s.RunUntil(s.t.Context(), end); err != nil {
		s.t.Fatal(err)
	}
}

func (s simulation) getStatus(peerIndex int) (status peer.Status) {
	s.CallPeer(peerIndex, func(now time.Duration, core *peer.Peer) { status = core.Status(now) })
	return status
}

// listLinks returns the pairs of peer indexes that are neighbors.
func (s simulation) listLinks() map[[2]int]bool {
	links := map[[2]int]bool{}
	for index := range s.plan.Peers {
		for _, neighbor := range s.getStatus(index).Neighbors {
			other, _ := s.GetWorkload().FindPeer(neighbor.Certificate.Serial)
			links[[2]int{min(index, other), max(index, other)}] = true
		}
	}
	return links
}

// requireOnTime finishes the run, and fails unless every order met its deadline at every honest peer.
func (s simulation) requireOnTime() *report.Report {
	s.t.Helper()
	result, err := s.Finish(s.t.Context())
	if err != nil {
		s.t.Fatal(err)
	}
	if !result.Passed || result.OrderCount == 0 {
		var table strings.Builder
		_ = result.WriteTable(&table) // a Builder does not fail
		s.t.Fatalf("expected every order on time:\n%s", &table)
	}
	return result
}

func addOrders(s *scenario.Scenario, atSeconds float64, from string, count, payloadSize int) {
	s.Events = append(s.Events, scenario.NewPublishEvent(atSeconds, from, 12, scenario.NewStream(count, payloadSize)))
}

// runSeeds runs a test once for each seed.
func runSeeds(t *testing.T, s *scenario.Scenario, run func(t *testing.T, s *scenario.Scenario)) {
	if testing.Short() {
		t.Skip("simulates whole fleets on one goroutine")
	}
	for seed := range *seedCount {
		seeded := *s
		seeded.Seed, seeded.Events = seed+1, slices.Clone(s.Events)
		t.Run(fmt.Sprint("seed ", seeded.Seed), func(t *testing.T) {
			t.Parallel()
			run(t, &seeded)
		})
	}
}

func runOnTime(t *testing.T, s *scenario.Scenario) { startSimulation(t, s).requireOnTime() }

// Overlays have stayed split after a long partition, because both halves had filled their slots,
// or have merged and then evicted each other's links without end.
func TestHalvesMergeAfterLongPartitionAndSettle(t *testing.T) {
	t.Parallel()
	s := overlay.NewScenario(60,
		overlay.NewGroup("east", 24, 3, overlay.CellularLink), overlay.NewGroup("east_nat", 12, 0, overlay.CellularLink, "nat"),
		overlay.NewGroup("west", 24, 0, overlay.CellularLink), overlay.NewGroup("west_nat", 12, 0, overlay.LTEMLink, "nat", "metered"))
	overlay.AddPartition(s, 0, 600, []string{"east", "east_nat"}, []string{"west", "west_nat"})
	for _, atSeconds := range []float64{300, 600.5} {
		addOrders(s, atSeconds, "east", 2, 256)
		addOrders(s, atSeconds, "west", 2, 256)
	}
	s.DurationSeconds = 1800
	runSeeds(t, s, func(t *testing.T, s *scenario.Scenario) {
		run := startSimulation(t, s)
		run.advanceTo(599 * time.Second)
		for index := range 24 {
			if count := run.getStatus(36 + index).NeighborCount; count < 8 {
				t.Errorf("west peer %d: neighbor count %d before the heal, expected at least 8", index, count)
			}
		}
		run.advanceTo(1500 * time.Second)
		before := run.listLinks()
		run.advanceTo(1800 * time.Second)
		newCount, crossingCount := 0, 0
		for pair := range run.listLinks() {
			if !before[pair] {
				newCount++
			}
			if pair[0] < 36 && pair[1] >= 36 {
				crossingCount++
			}
		}
		if newCount > len(before)/20 || crossingCount < len(before)/5 {
			t.Errorf("of %d links, %d are new in the last 5 minutes and %d cross; expected at most 5%% and at least 20%%", len(before), newCount, crossingCount)
		}
		run.requireOnTime()
	})
}

// Gossip systems have formed islands when many peers started at the same instant through one seed.
func TestMassStartThroughOneSeedDeliversEverywhere(t *testing.T) {
	t.Parallel()
	for _, peerCount := range []int{9, 1000} {
		s := overlay.NewScenario(0, overlay.NewGroup("seed", 1, 1, overlay.WiredLink),
			overlay.NewGroup("public", peerCount/3, 0, overlay.CellularLink),
			overlay.NewGroup("nat", peerCount-1-peerCount/3, 0, overlay.CellularLink, "nat"))
		addOrders(s, 5, "nat", 1, 256)
		t.Run(fmt.Sprint(peerCount, " peers"), func(t *testing.T) { runSeeds(t, s, runOnTime) })
	}
}

// Tunnels have stalled until a restart when a carrier gave the device another address or port.
func TestAddressChangesDuringOrdersDoNotDelayDelivery(t *testing.T) {
	t.Parallel()
	s := overlay.NewScenario(60, overlay.NewGroup("bootstrap", 1, 1, overlay.WiredLink), overlay.NewGroup("router", 12, 0, overlay.CellularLink),
		overlay.NewGroup("cone", 4, 0, overlay.CellularLink, "nat"), overlay.NewGroup("symmetric", 4, 0, overlay.LTEMLink, "symmetric", "metered"))
	overlay.AddStop(s, 0, "bootstrap")
	// An order takes about 2 s on the slower link, so many changes fall within one.
	churn := scenario.NewEvent(0, scenario.EventChurn, "cone", "symmetric")
	churn.UntilSeconds, churn.MeanUpSeconds, churn.MeanDownSeconds, churn.NewAddress = 40, 6, 0.01, true
	s.Events = append(s.Events, churn)
	addOrders(s, 1, "router", 8, 32768)
	runSeeds(t, s, func(t *testing.T, s *scenario.Scenario) {
		for _, group := range startSimulation(t, s).requireOnTime().Groups {
			if slowest := max(group.CatchUp.Max, group.Large.Max); slowest > 30_000 {
				t.Errorf("group %s: slowest delivery %.0f ms, expected at most 30000", group.Name, slowest)
			}
		}
	})
}

// Peers have reported healthy connections while every packet to and from their neighbors was dropped.
func TestPeerReplacesSilentlyDeadNeighbors(t *testing.T) {
	t.Parallel()
	for name, options := range map[string][]string{"public": nil, "nat": {"nat"}, "metered": {"symmetric", "metered"}} {
		// Each peer is a group, so that a partition can separate any set.
		s := overlay.NewScenario(120, overlay.NewGroup("victim", 1, 0, overlay.CellularLink, options...))
		for index := range 50 {
			s.Groups = append(s.Groups, overlay.NewGroup(fmt.Sprint("router", index), 1, max(0, 1-index), overlay.CellularLink))
		}
		addOrders(s, 0, "router1", 1, 256)
		t.Run(name, func(t *testing.T) { runSeeds(t, s, checkDeadNeighborReplacement) })
	}
}

func checkDeadNeighborReplacement(t *testing.T, s *scenario.Scenario) {
	const cutTime = 5 * time.Second
	// The run is deterministic, so a first run shows the neighbors of the second.
	firstRun, neighborGroups := startSimulation(t, s), []string{}
	firstRun.advanceTo(cutTime)
	publisher := ""
	for index, links := 1, firstRun.listLinks(); index < len(s.Groups); index++ {
		if links[[2]int{0, index}] {
			neighborGroups = append(neighborGroups, s.Groups[index].Name)
		} else {
			publisher = s.Groups[index].Name
		}
	}
	overlay.AddPartition(s, cutTime.Seconds(), 100, []string{"victim"}, neighborGroups)
	addOrders(s, cutTime.Seconds()+1, publisher, 1, 256)
	run, hasReported := startSimulation(t, s), false
	for at := cutTime; at < cutTime+30*time.Second; at += 100 * time.Millisecond {
		run.advanceTo(at)
		status := run.getStatus(0)
		deadCount := status.NeighborCount // of those that it counts as responsive
		for _, neighbor := range status.Neighbors {
			index, _ := run.GetWorkload().FindPeer(neighbor.Certificate.Serial)
			if neighbor.Responsive && !slices.Contains(neighborGroups, s.Groups[index].Name) {
				deadCount--
			}
		}
		hasReported = hasReported || deadCount < len(neighborGroups)/2
	}
	if !hasReported {
		t.Error("the status never showed that most neighbors were unresponsive")
	}
	run.requireOnTime()
}

// Attackers are a fifth of the fleet but most of the reachable peers, and apply to every honest relay.
func TestEclipseAttackersDoNotIsolateHonestPeers(t *testing.T) {
	t.Parallel()
	attackers := overlay.NewGroup("eclipse", 40, 0, overlay.CellularLink)
	attackers.Behavior, attackers.Target = scenario.BehaviorEclipse, "district"
	s := overlay.NewScenario(120, attackers,
		overlay.NewGroup("bootstrap", 1, 1, overlay.WiredLink), overlay.NewGroup("router", 9, 0, overlay.CellularLink),
		overlay.NewGroup("cone", 140, 0, overlay.CellularLink, "nat"), overlay.NewGroup("district", 10, 0, overlay.LTEMLink, "nat", "metered"))
	overlay.AddStop(s, 0, "bootstrap", "district")
	s.Events = append(s.Events, scenario.NewEvent(5, scenario.EventStart, "district"))
	addOrders(s, 2, "cone", 4, 256)
	runSeeds(t, s, runOnTime)
}

func TestFleetOfOnlyMeteredLeavesGetsTheLargestOrderOnTime(t *testing.T) {
	t.Parallel()
	s := overlay.NewScenario(100,
		overlay.NewGroup("public", 1, 1, overlay.LTEMLink, "metered"), overlay.NewGroup("others", 19, 0, overlay.LTEMLink, "nat", "metered"))
	addOrders(s, 1, "others", 1, 65536)
	runSeeds(t, s, runOnTime)
}
