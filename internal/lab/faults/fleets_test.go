package faults

import (
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

func TestFleetsAreScenarioFilesWithinTheirRanges(t *testing.T) {
	used := map[string]bool{}
	for seed := range int64(100) {
		fleet := Fleets.Generate(seed)
		encoded, err := json.Marshal(fleet)
		if err != nil {
			t.Fatal(err)
		}
		if parsed, err := scenario.Parse(encoded); err != nil || !reflect.DeepEqual(parsed, Fleets.Generate(seed)) {
			t.Fatalf("seed %d: the written fleet differs from a second Generate: error %v", seed, err)
		}
		plan, err := scenario.Expand(fleet)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		publicCount := 0
		for _, group := range fleet.Groups {
			used[string(group.Behavior)] = true
			used["undeclared"], used["wrong rate"] = used["undeclared"] || group.Undeclared, used["wrong rate"] || group.DeclaredRateFactor != 1
			if !group.NAT {
				publicCount += group.Count
			}
			if link := group.Link; link.UpKbit < 9.6 || link.DelayMilliseconds+link.JitterMilliseconds > 2500 {
				t.Errorf("seed %d: link %+v is outside the ranges", seed, link)
			}
		}
		for _, event := range fleet.Events {
			used[string(event.Type)], used[string(event.Disk)] = true, true
		}
		if peerCount := len(plan.Peers); peerCount < 200 || peerCount > 5000 || publicCount*100 < peerCount || publicCount*2 > peerCount || computeHostileShare(fleet) > 0.2 {
			t.Errorf("seed %d: %d peers, %d public, hostile share %g", seed, peerCount, publicCount, computeHostileShare(fleet))
		}
	}
	expected := []string{"undeclared", "wrong rate", "set_link", "churn", "rotate", "empty", "old"}
	for _, behavior := range hostileBehaviors {
		expected = append(expected, string(behavior))
	}
	if unused := slices.DeleteFunc(expected, func(name string) bool { return used[name] }); len(unused) > 0 {
		t.Errorf("no fleet uses %q", unused)
	}
}

// The stand-in for a simulation reverts an order if three peers outside the backbone lose their disks, and otherwise misses a deadline.
func TestShrinkKeepsOnlyWhatTheFailureNeeds(t *testing.T) {
	run := func(candidate *scenario.Scenario) Result {
		plan, err := scenario.Expand(candidate)
		if err != nil {
			t.Fatal(err)
		}
		if len(plan.Orders) > 0 && len(slices.DeleteFunc(plan.Peers, func(peer scenario.Peer) bool { return peer.GroupIndex == 0 || len(peer.DiskResets) == 0 })) >= 3 {
			return Result{Failure: errors.New("reverted"), Cause: "reverted"}
		}
		return Result{Failure: errors.New("missed"), Cause: "missed"}
	}
	var seed int64
	for run(Fleets.Generate(seed)).Cause != "reverted" {
		seed++
	}
	original := Fleets.Generate(seed)
	smallest, result := shrinkScenario(t.Context(), original, run)
	if result.Cause != "reverted" || run(smallest).Cause != "reverted" || len(smallest.Groups) != 2 || len(smallest.Events) > 3 || run(smallest.Scale(0.45)).Cause == "reverted" {
		t.Errorf("cause %q with %+v, expected a reversion with the backbone, one small group, a stop, a start and one order", result.Cause, smallest)
	}
	if !reflect.DeepEqual(original, Fleets.Generate(seed)) {
		t.Error("shrinking changed the original scenario")
	}
}
