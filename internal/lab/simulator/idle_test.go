package simulator

import (
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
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
