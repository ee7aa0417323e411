package simulator

import (
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func TestIdleMeteredPeersStayWithinTheirBudgets(t *testing.T) {
	budgets := []struct {
		natTimeoutSeconds float64
		monthlyBytes      int64
	}{{150, 40e6}, {25, 80e6}}
	for _, hasWitnesses := range []bool{true, false} {
		t.Run(fmt.Sprint("witnesses ", hasWitnesses), func(t *testing.T) {
			t.Parallel()
			description, wired := scenario.New("idle", 3600), scenario.NewLink(20000, 50000, 5)
			description.Loss = scenario.NewLoss(20)
			for _, budget := range budgets {
				group := scenario.NewGroup(fmt.Sprint("nat_", budget.natTimeoutSeconds), 8, scenario.NewLink(200, 300, 100))
				group.NAT, group.NATSymmetric, group.Metered, group.LossBeforeNAT, group.Undeclared = true, true, true, true, true
				group.NATTimeoutSeconds = budget.natTimeoutSeconds
				description.Groups = append(description.Groups, group)
			}
			bootstrap := scenario.NewGroup("bootstrap", 3, wired)
			bootstrap.SeedCount = bootstrap.Count
			description.Groups = append(description.Groups, bootstrap, scenario.NewGroup("wired", 16, wired))
			if !hasWitnesses {
				stop := scenario.NewEvent(0, scenario.EventStop)
				stop.Groups, stop.Mode = []string{bootstrap.Name}, scenario.StopKill
				description.Events = append(description.Events, stop)
			}
			description.Events = append(description.Events, scenario.NewPublishEvent(1800, "wired", 1, scenario.NewStream(1, 128)))
			result := finishRun(t, newSimulation(t, description, Options{}))
			requirePass(t, result)
			for index, budget := range budgets {
				if group := result.Groups[index]; group.MonthlyBytes > budget.monthlyBytes {
					t.Errorf("%s uses %d bytes a month, limit %d", group.Name, group.MonthlyBytes, budget.monthlyBytes)
				}
			}
		})
	}
}

// Regression: the jitter of NB-IoT outlasted the timeout of a request for a lost tick, and each further round cost more.
func TestIdleNarrowbandPeersStayWithinTheirBudget(t *testing.T) {
	t.Parallel()
	for seed := range int64(5) {
		if monthlyBytes := measureNarrowbandBytes(t, seed, 0); monthlyBytes > 40e6 {
			t.Errorf("seed %d: nb_iot uses %d bytes a month, limit 40 MB", seed, monthlyBytes)
		}
		if testing.Short() {
			break
		}
	}
}

func TestIdleNarrowbandPeersAmongCensorsStayWithinTheirBudget(t *testing.T) {
	t.Parallel()
	var violation error
	if monthlyBytes := measureNarrowbandBytes(t, 0, 32); monthlyBytes > 40e6 {
		violation = fmt.Errorf("nb_iot uses %d bytes a month, limit 40 MB", monthlyBytes)
	}
	knownbug.ExpectFailure(t, "N25", violation)
}

func measureNarrowbandBytes(t *testing.T, seed int64, censorCount int) int64 {
	description, wired := scenario.New("idle", 3600), scenario.NewLink(20000, 50000, 5)
	narrowband, bootstrap := scenario.NewGroup("nb_iot", 24, scenario.NewLink(20, 25, 800)), scenario.NewGroup("bootstrap", 4, wired)
	narrowband.Link.JitterMilliseconds, narrowband.Link.QueueMilliseconds, narrowband.NATTimeoutSeconds = 1500, 8000, 150
	narrowband.NAT, narrowband.NATSymmetric, narrowband.Metered, narrowband.LossBeforeNAT = true, true, true, true
	bootstrap.SeedCount = bootstrap.Count
	description.Seed, description.Loss = seed, scenario.NewLoss(20)
	description.Groups = []scenario.Group{narrowband, bootstrap, scenario.NewGroup("wired", 16, wired)}
	if censorCount > 0 {
		censors := scenario.NewGroup("censor", censorCount, wired)
		censors.Behavior = scenario.BehaviorCensor
		description.Groups = append(description.Groups, censors)
	}
	description.Events = []scenario.Event{scenario.NewPublishEvent(600, "wired", 0.05, scenario.NewStream(3, 128))}
	result := finishRun(t, newSimulation(t, description, Options{}))
	requirePass(t, result)
	return result.Groups[0].MonthlyBytes
}

// Before any order, a metered peer cannot tell which links are worth their keep-alives, so every offer must pass its NAT.
func TestFirstOrderFindsNoDormantLinkAtMeteredPeers(t *testing.T) {
	t.Parallel()
	// The tests of the NAT's timeout cause drops without any order.
	if dropCount := measureNATDrops(t, true) - measureNATDrops(t, false); dropCount >= 1 {
		t.Errorf("the order has caused %.1f drops at the NAT of each peer, expected less than 1", dropCount)
	}
}

func measureNATDrops(t *testing.T, hasOrder bool) float64 {
	description, wired := scenario.New("first-order", 630), scenario.NewLink(20000, 50000, 5)
	metered, bootstrap := scenario.NewGroup("lte_m", 16, scenario.NewLink(200, 300, 100)), scenario.NewGroup("bootstrap", 3, wired)
	metered.NAT, metered.NATSymmetric, metered.Metered = true, true, true
	bootstrap.SeedCount = bootstrap.Count
	description.Groups = []scenario.Group{metered, bootstrap, scenario.NewGroup("wired", 24, wired)}
	if hasOrder {
		description.Events = append(description.Events, scenario.NewPublishEvent(600, "wired", 1, scenario.NewStream(1, 128)))
	}
	result := finishRun(t, newSimulation(t, description, Options{}))
	requirePass(t, result)
	return result.Groups[0].NATDropCount
}
