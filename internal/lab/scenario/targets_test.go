package scenario

import (
	"strings"
	"testing"
)

func TestSubjectKeepsOneTargetAmongZonesAndHonestPeers(t *testing.T) {
	description, err := Load("../../../scenarios/basin-plan.json")
	if err != nil {
		t.Fatal(err)
	}
	plan, err := Expand(description.Scale(0.125))
	if err != nil {
		t.Fatal(err)
	}
	const zoneCount = 12
	targets, kindCounts := map[string]Target{}, map[TargetKind]int{}
	for orderIndex, order := range plan.Orders {
		if earlier, found := targets[order.Subject]; found && earlier != order.Target {
			t.Fatalf("subject %s has the targets %v and %v", order.Subject, earlier, order.Target)
		}
		targets[order.Subject] = order.Target
		kindCounts[order.Target.Kind]++
		ownerCount := 0
		for peerIndex := range plan.Peers {
			if plan.IsOwn(orderIndex, peerIndex) && plan.GetGroup(peerIndex).IsHonest() {
				ownerCount++
			}
		}
		// 1,200 peers are honest, and 1,176 of them have a zone.
		if expected := map[TargetKind]int{"": 1200, TargetZone: 1176 / zoneCount, TargetDevice: 1}[order.Target.Kind]; ownerCount != expected {
			t.Fatalf("order %d with target %v has %d honest owners, expected %d", orderIndex, order.Target, ownerCount, expected)
		}
	}
	if kindCounts[""] == 0 || kindCounts[TargetZone] <= kindCounts[""] || kindCounts[TargetDevice] <= kindCounts[TargetZone] {
		t.Errorf("orders by kind: %v, expected the proportions 2, 28 and 70", kindCounts)
	}
}

func TestInvalidTargetsAreRefused(t *testing.T) {
	for expected, weight := range map[string]TargetWeight{
		"targets[0].kind: zone requires": {TargetZone, 1}, "targets[0].kind: value is": {"region", 1}, "targets: expected at least one": {TargetAll, 0},
	} {
		description := New("test", 1)
		description.Groups = []Group{NewGroup("wired", 1, NewLink(1, 1, 1))}
		description.Groups[0].SeedCount = 1
		description.Events = []Event{NewPublishEvent(0, "wired", 1, NewStream(1, 1))}
		description.Events[0].Targets = []TargetWeight{weight}
		if err := description.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("targets %v: error is %v, expected %q", weight, err, expected)
		}
	}
}
