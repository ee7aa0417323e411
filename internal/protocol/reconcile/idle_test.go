package reconcile_test

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// Regression: keep-alives, digests and peer exchange use up a metered plan although nothing is published, and
// cost more the longer the history is. The budgets are those of docs/deployment.md.
func TestIdleHourFitsTheDailyBudgetWhateverTheHistory(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("simulates two hours")
	}
	dailyBudgets := map[string]int64{"cellular": 4_000_000, "metered": 2_000_000}
	measureDailyBytes := func(history *scenario.History) map[string]int64 {
		description := buildFleet(24, 40, 3600)
		metered := scenario.NewGroup("metered", 16, scenario.NewLink(200, 300, 100))
		metered.NAT, metered.NATSymmetric, metered.Metered = true, true, true
		description.Groups, description.History, description.WarmupSeconds = append(description.Groups, metered), history, 300
		result, dailyBytes := finishSimulation(t, startSimulation(t, description)), map[string]int64{}
		for name := range dailyBudgets {
			group := result.FindGroup(name)
			if dailyBytes[name] = 24 * (group.SentBytes + group.ReceivedBytes); group.NeighborCount < 8 {
				t.Errorf("%s: %.1f neighbors, expected at least 8", name, group.NeighborCount)
			}
		}
		return dailyBytes
	}
	empty, full := measureDailyBytes(nil), measureDailyBytes(&scenario.History{Stream: scenario.NewStream(9000, 128), Days: 30})
	for name, budget := range dailyBudgets {
		if max(empty[name], full[name]) > budget || full[name] > empty[name]*11/10 {
			t.Errorf("%s: %d bytes a day without history and %d with 30 days of it, expected at most %d and at most 10%% more with history",
				name, empty[name], full[name], budget)
		}
	}
}
