package scenario

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func buildScenario(events ...Event) *Scenario {
	s := New("test", 100)
	s.Groups = []Group{NewGroup("a", 10, NewLink(1000, 1000, 5)), NewGroup("b", 100, NewLink(1000, 1000, 5)), NewGroup("c", 1, NewLink(1000, 1000, 5))}
	s.Groups[0].SeedCount, s.Events = 2, events
	return s
}

func expandScenario(t *testing.T, s *Scenario) *Plan {
	t.Helper()
	plan, err := Expand(s)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func countActions(plan *Plan, actionType ActionType) (count int) {
	for _, action := range plan.Actions {
		if action.Type == actionType && action.At >= 0 {
			count++
		}
	}
	return count
}

func TestSeedFixesPlan(t *testing.T) {
	s := buildScenario(NewPublishEvent(1, "b", 60, NewStream(20, 10, 2000)))
	first := expandScenario(t, s)
	if second := expandScenario(t, s); !reflect.DeepEqual(first, second) || !slices.Equal(first.GeneratePayload(3), second.GeneratePayload(3)) {
		t.Error("the same seed gave two different plans")
	}
	other := *s
	other.Seed++
	if reflect.DeepEqual(first.Actions, expandScenario(t, &other).Actions) {
		t.Error("another seed gave the same actions")
	}
	for index, peer := range first.Peers {
		if start := peer.Running[0].Start; start < -300*time.Second || start > -150*time.Second {
			t.Errorf("peer %d starts at %v, expected the first half of the warm-up", index, start)
		}
	}
}

func TestOrdersEnterAtRunningPeers(t *testing.T) {
	stop := NewEvent(5, EventStop, "b")
	stop.Percent, stop.Mode = 90, StopPause
	plan := expandScenario(t, buildScenario(NewPublishEvent(0, "b", 60, NewStream(50, 10)), stop, NewEvent(30, EventStart, "b")))
	if stops, resumes := countActions(plan, ActionStop), countActions(plan, ActionResume); stops != 90 || resumes != 90 {
		t.Errorf("%d stops and %d resumes, expected 90 of each", stops, resumes)
	}
	for _, action := range plan.Actions {
		if action.Type == ActionPublish && (action.At != time.Duration(action.Index)*time.Second || !plan.Peers[action.Peer].Running.Contains(action.At)) {
			t.Errorf("order %d enters at %v at peer %d, which runs at %v", action.Index, action.At, action.Peer, plan.Peers[action.Peer].Running)
		}
	}
	_, err := Expand(buildScenario(NewEvent(0, EventStop, "c"), NewPublishEvent(1, "c", 1, NewStream(1, 10))))
	if err == nil || !strings.Contains(err.Error(), `from: no peer of group "c" runs`) {
		t.Errorf("publishing at a stopped group: error is %v", err)
	}
}

func TestMissedHoursStopGroupAndTruncateHistory(t *testing.T) {
	s := buildScenario()
	s.History = &History{Stream: NewStream(9000, 10), Days: 30}
	s.Groups[1].MissedHours = 6
	plan := expandScenario(t, s)
	if held := []int{plan.CountHeldHistory(0), plan.CountHeldHistory(1)}; !slices.Equal(held, []int{9000, 8925}) {
		t.Errorf("held history is %v, expected [9000 8925]", held)
	}
	if count := countActions(plan, ActionTruncateHistory); count != 100 || plan.Peers[10].Running.Contains(0) || !plan.Peers[10].Running.Contains(-1) {
		t.Errorf("%d truncations, and peer 10 runs at %v; expected 100, and a stop at time 0", count, plan.Peers[10].Running)
	}
}

func TestPartitionSparesGroupsOnNoSide(t *testing.T) {
	first, second := NewEvent(10, EventPartition), NewEvent(20, EventPartition)
	first.Sides, second.Sides = [][]string{{"a"}, {"b"}}, [][]string{{"a", "b"}, {"c"}}
	plan := expandScenario(t, buildScenario(second, first, NewEvent(30, EventHeal)))
	for _, test := range []struct {
		groupA, groupB int
		start, end     time.Duration
	}{{0, 1, 10 * time.Second, 20 * time.Second}, {2, 0, 20 * time.Second, 30 * time.Second}} {
		expected := Intervals{{-Forever, test.start}, {test.end, Forever}}
		if actual := plan.ListConnectedTimes(test.groupA, test.groupB); !slices.Equal(actual, expected) {
			t.Errorf("groups %d and %d are connected at %v, expected %v", test.groupA, test.groupB, actual, expected)
		}
		if !plan.IsPartitioned(test.groupA, test.groupB, test.start) || plan.IsPartitioned(test.groupA, test.groupB, test.end) {
			t.Errorf("IsPartitioned(%d, %d) disagrees with %v", test.groupA, test.groupB, expected)
		}
	}
}

func TestChurnFollowsMeansAndEnds(t *testing.T) {
	churn := NewEvent(0, EventChurn, "b")
	churn.Percent, churn.UntilSeconds, churn.MeanUpSeconds, churn.MeanDownSeconds, churn.NewAddress = 50, 1000, 8, 2, true
	var downTime time.Duration
	for index, peer := range expandScenario(t, buildScenario(churn)).Peers {
		for _, outage := range peer.Outages {
			downTime += outage.End - outage.Start
			if outage.End > 1000*time.Second || !slices.Contains(peer.AddressChanges, outage.End) {
				t.Fatalf("peer %d: outage %v ends after until_s or without a new address", index, outage)
			}
		}
	}
	if share := downTime.Seconds() / (50 * 1000); share < 0.19 || share > 0.21 {
		t.Errorf("links are down for a share of %.3f, expected 0.2", share)
	}
}

func TestOrdersFollowRotations(t *testing.T) {
	rotation := NewEvent(1.5, EventRotate)
	rotation.From = "a"
	var generations []uint32
	for _, order := range expandScenario(t, buildScenario(NewPublishEvent(0, "a", 60, NewStream(4, 10)), rotation)).Orders {
		generations = append(generations, order.Generation)
	}
	if expected := []uint32{1, 1, 2, 2}; !slices.Equal(generations, expected) {
		t.Errorf("generations are %v, expected %v", generations, expected)
	}
}

func TestScaleKeepsBootstrapPeers(t *testing.T) {
	s := buildScenario()
	s.Groups[1].ForgedPerSecond = 1000
	groups := s.Scale(0.1).Groups
	actual := []float64{float64(groups[0].Count), float64(groups[1].Count), float64(groups[2].Count), groups[1].ForgedPerSecond, float64(s.Groups[1].Count)}
	if expected := []float64{2, 10, 1, 100, 100}; !slices.Equal(actual, expected) {
		t.Errorf("scaled counts, forged rate and original count are %v, expected %v", actual, expected)
	}
}
