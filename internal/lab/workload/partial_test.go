package workload

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

func TestPartialWorkloadHasTheTrueOrdersAcrossARotation(t *testing.T) {
	description := scenario.New("test", 5)
	description.Groups = []scenario.Group{scenario.NewGroup("all", 2, scenario.NewLink(100, 100, 1))}
	description.Groups[0].SeedCount, description.History = 1, &scenario.History{Stream: scenario.NewStream(3, 10), Days: 1}
	rotation := scenario.NewEvent(1.5, scenario.EventRotate)
	rotation.From, rotation.Replace = "all", 1
	description.Events = []scenario.Event{rotation, scenario.NewPublishEvent(0, "all", 60, scenario.NewStream(4, 10))}
	plan, err := scenario.Expand(description)
	if err != nil {
		t.Fatal(err)
	}
	whole, partial := New(plan, 1e12), NewPartial(plan, 1e12, 2)
	whole.Rotate(func(int) bool { return true })
	partial.Rotate(func(int) bool { return true })
	for index, order := range partial.Orders {
		if isEqual := string(order.Envelope) == string(whole.Orders[index].Envelope); isEqual != (index >= 2) {
			t.Errorf("order %d: equal to the true one: %t, expected %t", index, isEqual, index >= 2)
		}
	}
}
