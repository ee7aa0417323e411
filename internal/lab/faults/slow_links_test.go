package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// Every missed deadline is a violation. K50 covers only slow peers, and their small orders only just after a return.
// K14 covers only a reported skip of the command whose handout a crash has interrupted, which about 1 seed in 600 shows.
func TestSlowLinkSchedulesAreSafeAndDelayNoSmallOrder(t *testing.T) {
	const maxCrashSkipCount = 2
	var missViolation, skipViolation error
	seedCount, checkedCount, crashSkipCount := 36, 0, 0
	if testing.Short() {
		seedCount = 4
	}
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // A small fleet's heap is a few megabytes.
	err := SlowLinks.CheckRange(t.Context(), 1, seedCount, runtime.GOMAXPROCS(0), func(result Result) {
		checkedCount++
		if result.MissedCount > 0 {
			missViolation = errors.Join(missViolation, result.Failure)
		}
		skippedCount := result.Violations.SkippedAfterCrash
		hasOnlyCrashSkips := result.Cause == "skipped_after_crash" && result.Violations == checker.Violations{SkippedAfterCrash: skippedCount}
		if hasOnlyCrashSkips {
			skipViolation, crashSkipCount = errors.Join(skipViolation, result.Failure), crashSkipCount+skippedCount
		}
		switch {
		case !result.IsSafe && !hasOnlyCrashSkips, result.Report.Misses[checker.MissSmall.String()].Count > 0,
			result.Report.Misses[checker.MissSlowLink.String()].Count != result.MissedCount:
			t.Error(result.Failure)
		case (result.Failure != nil) != (result.MissedCount+skippedCount > 0):
			t.Errorf("%d missed deadlines, %d skips and failure %v, expected a failure if and only if a count is positive", result.MissedCount, skippedCount, result.Failure)
		case result.Failure != nil && !strings.Contains(result.Failure.Error(), "faults --slow-links --seed"):
			t.Errorf("failure %q, expected a command with --slow-links", result.Failure)
		}
	})
	if err != nil || checkedCount != seedCount {
		t.Errorf("checked %d of %d seeds: error %v", checkedCount, seedCount, err)
	}
	if crashSkipCount > maxCrashSkipCount {
		t.Errorf("%d commands were skipped after a crash, expected at most %d: %v", crashSkipCount, maxCrashSkipCount, skipViolation)
	}
	// Any change of the protocol moves the misses to other seeds.
	knownbug.AllowFailure(t, "K50", missViolation)
	knownbug.AllowFailure(t, "K14", skipViolation)
}

// The slow peers stay up and connected here, while their neighbors fail as in the full schedule.
// K50 covers only a large order that reaches one of them a few seconds late, which about 1 seed in 100 shows.
func TestConnectedSlowPeersMissNoDeadline(t *testing.T) {
	var violation error
	for seed := range int64(6) {
		schedule := SlowLinks.Generate(seed)
		isSlow := func(name string) bool { return !strings.HasPrefix(name, "fast") }
		schedule.Events = slices.DeleteFunc(schedule.Events, func(event scenario.Event) bool {
			return event.Type == scenario.EventPartition || event.Type == scenario.EventHeal || slices.ContainsFunc(event.Groups, isSlow)
		})
		switch result := simulateSchedule(t.Context(), schedule, 1); {
		case result.Failure == nil:
		case violation == nil && hasOnlyOneLateLargeOrder(result):
			violation = fmt.Errorf("seed %d: %w", seed, result.Failure)
		default:
			t.Errorf("seed %d: %v", seed, result.Failure)
		}
	}
	knownbug.AllowFailure(t, "K50", violation)
}

// hasOnlyOneLateLargeOrder reports whether the only failure in result is a large order that one slow peer got at most maxLatenessSeconds late.
func hasOnlyOneLateLargeOrder(result Result) bool {
	const maxLatenessSeconds = 10
	if !result.IsSafe || result.MissedCount != 1 || result.Report.Misses[checker.MissSlowLink.String()].Count != 1 {
		return false
	}
	late := result.Report.Misses[checker.MissLarge.String()].Examples
	return len(late) == 1 && late[0].IsDelivered && late[0].LatenessSeconds <= maxLatenessSeconds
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
