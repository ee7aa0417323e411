package report

import (
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
)

func TestLateStartsCountOnlyHonestPeersOnLTEMOrFaster(t *testing.T) {
	s := scenario.New("test", 60)
	s.Groups = []scenario.Group{
		scenario.NewGroup("lte_m", 4, scenario.NewLink(200, 300, 100)), scenario.NewGroup("nb_iot", 1, scenario.NewLink(20, 25, 800)),
		scenario.NewGroup("hostile", 1, scenario.NewLink(1000, 1000, 5)),
	}
	s.Groups[0].SeedCount, s.Groups[2].Behavior = 1, scenario.BehaviorDrop
	plan, err := scenario.Expand(s)
	if err != nil {
		t.Fatal(err)
	}
	usages := make([]Usage, len(plan.Peers)) // Peer 0 has not restarted.
	var intact, wiped, stalled StartMeter
	intact.RecordEvidence(decision.Evidence{Now: 15 * time.Second, IsConfirmed: true})
	intact.FillUsage(time.Minute, &usages[1])
	wiped.RecordEvidence(decision.Evidence{Now: time.Second, IsConfirmed: true, IsFenceOpen: true})
	wiped.RecordEvidence(decision.Evidence{Now: 25 * time.Second, IsConfirmed: true})
	wiped.FillUsage(time.Minute, &usages[2])
	stalled.RecordEvidence(decision.Evidence{Now: time.Second, IsFenceOpen: true})
	for index := 3; index < len(usages); index++ {
		stalled.FillUsage(26*time.Second, &usages[index])
	}
	result := Build("simulate", plan, checker.NewLogOnly(plan).Evaluate(plan.End), usages)
	if result.FastStarts != (LateShare{Count: 3, LateCount: 1}) || result.FastFences != (LateShare{Count: 2, LateCount: 1}) {
		t.Errorf("FastStarts is %+v and FastFences %+v, expected 1 late of 3 and of 2", result.FastStarts, result.FastFences)
	}
	if table := renderText(t, result.WriteTable); !strings.Contains(table, "33.33%") || !strings.Contains(table, "50.00%") {
		t.Errorf("the table lacks the shares 33.33%% and 50.00%%:\n%s", table)
	}
}
