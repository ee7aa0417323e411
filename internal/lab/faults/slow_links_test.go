package faults

import (
	"encoding/json"
	"errors"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// Every missed deadline is a violation. The known bug covers only slow peers, and their small orders only just after a return.
func TestSlowLinkSchedulesAreSafeAndDelayNoSmallOrder(t *testing.T) {
	var violation error
	seedCount, checkedCount := 36, 0
	if testing.Short() {
		seedCount = 4
	}
	err := SlowLinks.CheckRange(t.Context(), 1, seedCount, runtime.GOMAXPROCS(0), func(result Result) {
		checkedCount++
		violation = errors.Join(violation, result.Failure)
		switch {
		case !result.IsSafe, result.Report.Misses[checker.MissSmall.String()].Count > 0,
			result.Report.Misses[checker.MissSlowLink.String()].Count != result.MissedCount:
			t.Error(result.Failure)
		case (result.Failure != nil) != (result.MissedCount > 0):
			t.Errorf("%d missed deadlines and failure %v, expected both or neither", result.MissedCount, result.Failure)
		case result.Failure != nil && !strings.Contains(result.Failure.Error(), "faults --slow-links --seed"):
			t.Errorf("failure %q, expected a command with --slow-links", result.Failure)
		}
	})
	if err != nil || checkedCount != seedCount {
		t.Errorf("checked %d of %d seeds: error %v", checkedCount, seedCount, err)
	}
	// Any change of the protocol moves the misses to other seeds.
	knownbug.AllowFailure(t, "K50", violation)
}

// The slow peers stay up and connected here, while their neighbors fail as in the full schedule.
// The known bug covers only large orders on a slow link, in one seed.
func TestConnectedSlowPeersMissNoDeadline(t *testing.T) {
	var violation error
	for seed := range int64(6) {
		schedule := SlowLinks.Generate(seed)
		isSlow := func(name string) bool { return !strings.HasPrefix(name, "fast") }
		schedule.Events = slices.DeleteFunc(schedule.Events, func(event scenario.Event) bool {
			return event.Type == scenario.EventPartition || event.Type == scenario.EventHeal || slices.ContainsFunc(event.Groups, isSlow)
		})
		result := simulateSchedule(t.Context(), schedule, 1)
		if result.Failure == nil {
			continue
		}
		isKnown := result.IsSafe && result.MissedCount > 0 && result.Report.Misses[checker.MissLarge.String()].Count == result.MissedCount &&
			result.Report.Misses[checker.MissSlowLink.String()].Count == result.MissedCount
		if !isKnown || violation != nil {
			t.Errorf("seed %d: %v", seed, result.Failure)
		}
		violation = result.Failure
	}
	knownbug.AllowFailure(t, "K50", violation)
}

func TestSlowLinkSchedulesAreScenarioFilesAndUseEveryFault(t *testing.T) {
	used := map[string]bool{}
	for seed := range int64(50) {
		schedule := SlowLinks.Generate(seed)
		encoded, err := json.Marshal(schedule)
		if err != nil {
			t.Fatal(err)
		}
		if parsed, err := scenario.Parse(encoded); err != nil || !reflect.DeepEqual(parsed, SlowLinks.Generate(seed)) {
			t.Fatalf("seed %d: the written schedule differs from a second Generate: error %v", seed, err)
		}
		for _, event := range schedule.Events {
			used[string(event.Type)], used[string(event.Mode)], used[string(event.Disk)] = true, true, true
		}
	}
	for _, name := range []string{"publish", "rotate", "partition", "heal", "stop", "start", "kill", "pause", "kept", "empty", "old"} {
		if !used[name] {
			t.Errorf("schedules use %v, expected also %q", used, name)
		}
	}
}
