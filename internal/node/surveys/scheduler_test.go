package surveys

import (
	"reflect"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

func TestMergedRequestHasEveryOrderAndTheStrictestGoals(t *testing.T) {
	a := survey.Request{OrderIDs: testOrderIDs[1:], Duration: time.Second}
	a.Stations = []survey.Station{{Serial: 2, Goal: survey.GoalResult}, {Serial: 3}}
	b := survey.Request{OrderIDs: testOrderIDs[:2], Duration: time.Minute}
	b.Stations = []survey.Station{{Serial: 1}, {Serial: 2}, {Serial: 4}}
	expected := survey.Request{OrderIDs: testOrderIDs, Duration: time.Minute}
	expected.Stations = []survey.Station{{Serial: 1}, a.Stations[0], {Serial: 3}, {Serial: 4}}
	if union, isCompatible := mergeRequests(a, b); !isCompatible || !reflect.DeepEqual(union, expected) {
		t.Errorf("the union is %+v, expected %+v", union, expected)
	}
	otherKey := survey.Request{Stations: []survey.Station{{Serial: 3, Key: record.DeviceKey{1}}}}
	var large survey.Request
	for index := range survey.MaxOrderCount {
		large.OrderIDs = append(large.OrderIDs, record.OrderID{9, byte(index >> 8), byte(index)})
	}
	for index, other := range []survey.Request{otherKey, large} {
		if _, isCompatible := mergeRequests(a, other); isCompatible {
			t.Errorf("request %d is merged, expected a survey of its own", index)
		}
	}
}

func TestProjectionSelectsTheResultsOfItsOrders(t *testing.T) {
	results := survey.Results{
		{Count: 1, State: survey.StateMissing}, {Count: 2, State: survey.StateApplied}, {Count: 1, State: survey.StateFailed},
	}
	expected := survey.Results{{Count: 1, State: survey.StateApplied}, results[2]}
	selected := newProjection(testOrderIDs, []record.OrderID{{2}, {4}}).selectResults(results)
	if !reflect.DeepEqual(selected, expected) {
		t.Errorf("the results are %+v, expected %+v", selected, expected)
	}
}
