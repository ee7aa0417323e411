package reconcile_test

import (
	"maps"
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
	// On one seed in three, a few peers repeat their requests for proofs, which adds up to 16%. A cost of the history shows on all.
	empty, lowest := measureDailyBytes(0, nil), maps.Clone(dailyBudgets)
	for seedOffset := range int64(3) {
		for name, full := range measureDailyBytes(seedOffset, &scenario.History{Stream: scenario.NewStream(9000, 128), Days: 30}) {
			if lowest[name] = min(lowest[name], full); max(empty[name], full) > dailyBudgets[name] {
				t.Errorf("%s: %d bytes a day without history and %d with it, expected at most %d", name, empty[name], full, dailyBudgets[name])
			}
		}
	}
	for name, full := range lowest {
		if full > empty[name]*11/10 {
			t.Errorf("%s: %d bytes a day without history and at least %d with 30 days of it, expected at most 10%% more", name, empty[name], full)
		}
	}
}
