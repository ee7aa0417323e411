package scenario

import "testing"

func TestReplaceWitnesses(t *testing.T) {
	original := buildScenario()
	for _, test := range []struct {
		count, expectedCount, expectedHonestCount int
		lastBehavior                              Behavior
	}{{0, 2, 2, BehaviorHonest}, {4, 4, 3, BehaviorLie}, {1, 1, 0, BehaviorDrop}} {
		replaced, err := original.ReplaceWitnesses(test.count, test.lastBehavior)
		if err != nil {
			t.Fatal(err)
		}
		replaced.AddWitnessEvent(10, EventStop)
		plan, honestCount := expandScenario(t, replaced), 0
		for _, index := range plan.BootstrapPeers {
			if plan.GetGroup(index).IsHonest() {
				honestCount++
			}
		}
		stopCount := countActions(plan, ActionStop)
		if len(plan.BootstrapPeers) != test.expectedCount || honestCount != test.expectedHonestCount || stopCount != test.expectedCount {
			t.Errorf("%+v: %d witnesses, %d honest, %d stopped", test, len(plan.BootstrapPeers), honestCount, stopCount)
		}
	}
	if original.Groups[0].SeedCount != 2 || len(original.Events) != 0 {
		t.Errorf("the original scenario has changed: %+v", original)
	}
}
