package faults

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// checkSafety fails the test unless schedule is safe, and returns its missed deadlines.
func checkSafety(t *testing.T, schedule *scenario.Scenario) error {
	t.Helper()
	result := simulateSchedule(t.Context(), schedule, 1)
	if result.Failure == nil {
		return nil
	}
	err := fmt.Errorf("seed %d: %w", schedule.Seed, result.Failure)
	if !result.IsSafe {
		t.Error(err)
	}
	return err
}

// checkRegionalWithOnly simulates those of 200 seeds whose schedule changes if restrict is the only restriction.
func checkRegionalWithOnly(t *testing.T, restrict func(*generator)) (violation error) {
	t.Helper()
	checkedCount := 0
	for seed := int64(1); seed <= 200 && (checkedCount == 0 || !testing.Short()); seed++ {
		g := drawRegional(seed)
		if restrict(g); !reflect.DeepEqual(g.Scenario, Regional.Generate(seed)) {
			violation = errors.Join(violation, checkSafety(t, g.Scenario))
			checkedCount++
		}
	}
	if t.Logf("checked %d schedules", checkedCount); checkedCount == 0 {
		t.Error("no schedule differs from that of Regional")
	}
	return violation
}

func TestEmptyDiskWithoutBootstrapPeerMissesNoDeadline(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, "K77", checkRegionalWithOnly(t, (*generator).endRegionalOrdersAtRotation))
}

func TestOrderAtPeerThatLacksItsRotationMissesNoDeadline(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, "K77", checkRegionalWithOnly(t, (*generator).keepBootstrapForEmptyDisks))
}

// Each order of 4 KiB enters at a slow peer that is available. Odd seeds have no rotation.
func TestLargeOrdersOfSlowPeersMissNoDeadline(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := int64(1); seed < 12 && (seed == 1 || !testing.Short()); seed += 2 {
		g := drawSlowLinks(seed)
		for index, event := range g.Events {
			names := g.listAvailable(g.names[fastPeerCount:], event.AtSeconds-1, event.AtSeconds+entrySeconds)
			if len(names) > 0 && slices.ContainsFunc(event.Sizes, func(size scenario.Size) bool { return size.Bytes > maxSlowEntryBytes }) {
				g.Events[index].From = drawChoice(g.generator, names...)
			}
		}
		if reflect.DeepEqual(g.Scenario, SlowLinks.Generate(seed)) {
			t.Errorf("seed %d: no large order enters at a slow peer", seed)
		}
		violation = errors.Join(violation, checkSafety(t, g.Scenario))
	}
	knownbug.AllowFailure(t, "K51", violation)
}
