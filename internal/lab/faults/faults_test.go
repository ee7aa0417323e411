package faults

import (
	"encoding/json"
	"reflect"
	"runtime"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

func TestRandomFaultSchedulesKeepPromises(t *testing.T) {
	seedCount, checkedCount := 200, 0
	if testing.Short() {
		seedCount = 10
	}
	err := Regional.CheckRange(t.Context(), 1, seedCount, runtime.GOMAXPROCS(0), func(result Result) {
		checkedCount++
		if result.Failure != nil {
			t.Error(result.Failure)
		}
	})
	if err != nil || checkedCount != seedCount {
		t.Errorf("checked %d of %d seeds: error %v", checkedCount, seedCount, err)
	}
}

func TestSchedulesAreScenarioFilesAndUseEveryFault(t *testing.T) {
	used := map[string]bool{}
	for seed := range int64(200) {
		schedule := Regional.Generate(seed)
		encoded, err := json.Marshal(schedule)
		if err != nil {
			t.Fatal(err)
		}
		if parsed, err := scenario.Parse(encoded); err != nil || !reflect.DeepEqual(parsed, Regional.Generate(seed)) {
			t.Fatalf("seed %d: the written schedule differs from a second Generate: error %v", seed, err)
		}
		for _, event := range schedule.Events {
			used[string(event.Type)], used[string(event.Mode)], used[string(event.Disk)] = true, true, true
		}
		for _, group := range schedule.Groups {
			used[string(group.Behavior)] = true
		}
	}
	const eventTypeCount, modeCount, diskCount = 8, 3, 3
	if expected := eventTypeCount + modeCount + diskCount + 1 + len(hostileBehaviors); len(used) != expected {
		t.Errorf("schedules use %v, expected %d event types, modes, disks and behaviors", used, expected)
	}
}
