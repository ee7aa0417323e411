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
		t.Skip("simulates six hours")
	}
	dailyBudgets := map[string]int64{"cellular": 4_000_000, "metered": 2_000_000}
	measureDailyBytes := func(seedOffset int64, history *scenario.History) map[string]int64 {
		description := buildFleet(24, 40, 3600)
		metered := scenario.NewGroup("metered", 16, scenario.NewLink(200, 300, 100))
		description.Seed += seedOffset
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
	// Single runs differ by up to 20%, with and without a history, so the comparison takes the mean of the same seeds.
	const seedCount = 3
	emptyMeans, fullMeans := map[string]int64{}, map[string]int64{}
	for seedOffset := range int64(seedCount) {
		empty, full := measureDailyBytes(seedOffset, nil), measureDailyBytes(seedOffset, &scenario.History{Stream: scenario.NewStream(9000, 128), Days: 30})
		for name, budget := range dailyBudgets {
			emptyMeans[name] += empty[name] / seedCount
			fullMeans[name] += full[name] / seedCount
			if max(empty[name], full[name]) > budget {
				t.Errorf("%s: %d bytes a day without history and %d with it, expected at most %d", name, empty[name], full[name], budget)
			}
		}
	}
	for name, full := range fullMeans {
		if full > emptyMeans[name]*11/10 {
			t.Errorf("%s: a mean of %d bytes a day without history and %d with 30 days of it, expected at most 10%% more", name, emptyMeans[name], full)
		}
	}
}
