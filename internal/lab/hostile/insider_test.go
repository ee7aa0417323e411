package hostile_test

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/simulator"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

// newBridgedScenario is newScenario with a partition that leaves the hostile group as the only path to the victims.
func newBridgedScenario(behavior scenario.Behavior) *scenario.Scenario {
	s, partition := newScenario(behavior), scenario.NewEvent(0, scenario.EventPartition)
	partition.Sides = [][]string{{"bootstrap", "other"}, {"victim"}}
	s.Events = append(s.Events, partition)
	return s
}

// measureLatencies returns the time from publication to arrival at the first victim, by index among the published orders.
func measureLatencies(t *testing.T, s *scenario.Scenario) map[int]time.Duration {
	t.Helper()
	plan, err := scenario.Expand(s)
	if err != nil {
		t.Fatal(err)
	}
	simulation, latencies := simulator.New(plan, simulator.Options{WorkerCount: 1}), map[int]time.Duration{}
	for at := time.Duration(0); at < plan.End; at += 50 * time.Millisecond {
		if err := simulation.RunUntil(t.Context(), at); err != nil {
			t.Fatal(err)
		}
		simulation.CallPeer(firstVictim, func(_ time.Duration, core *peer.Peer) {
			for index, order := range simulation.GetWorkload().Orders[historyCount:] {
				if _, hasArrived := latencies[index]; !hasArrived && core.OrderSet().Contains(order.ID) {
					latencies[index] = at - plan.Orders[historyCount+index].At
				}
			}
		})
	}
	return latencies
}

func TestDelayRelaysEverythingLate(t *testing.T) {
	t.Parallel()
	latencies := measureLatencies(t, newBridgedScenario(scenario.BehaviorDelay))
	for index := range orderCount {
		if latencies[index] < 2*time.Second {
			t.Errorf("order %d: latency %v (0 if it never arrived), expected at least 2s", index, latencies[index])
		}
	}
}

func TestCensorsWithholdTheSameQuarter(t *testing.T) {
	t.Parallel()
	const publishedCount = 120
	s := newBridgedScenario(scenario.BehaviorCensor)
	s.Events[0] = scenario.NewPublishEvent(2, "other", 300, scenario.NewStream(publishedCount, 128, 4096))
	s.DurationSeconds = 90
	latencies := measureLatencies(t, s)
	_, hasFirst := latencies[0]
	if withheldCount := publishedCount - len(latencies); hasFirst || withheldCount < 20 || withheldCount > 40 {
		t.Errorf("%d of %d orders withheld, first one delivered: %t; expected about a quarter, with the first", withheldCount, publishedCount, hasFirst)
	}
}

func TestLieRelaysOrdersOnlyBeforeItTurns(t *testing.T) {
	t.Parallel()
	s := newBridgedScenario(scenario.BehaviorLie)
	s.Groups[hostileGroup].HostileFromSeconds = 11.9 // just before the sixth order
	if latencies := measureLatencies(t, s); len(latencies) != 5 || latencies[4] == 0 {
		t.Errorf("latencies %v, expected those of the first 5 orders", latencies)
	}
}

func TestInsidersSendNothingProvablyFalse(t *testing.T) {
	t.Parallel()
	for _, behavior := range []scenario.Behavior{scenario.BehaviorDelay, scenario.BehaviorCensor, scenario.BehaviorLie} {
		result := simulateScenario(t, newScenario(behavior))
		result.requireDeadlinesMet(t)
		if counters := result.status.Counters; counters.Bans+counters.MalformedMessages > 0 {
			t.Errorf("%s: counters %+v, expected no ban and no malformed message", behavior, counters)
		}
	}
}
