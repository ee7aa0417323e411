package simulator

import (
	"math"
	"reflect"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/timeline"
)

func buildTimelineFleet() *scenario.Scenario {
	return buildFleet(3, 8, scenario.NewPublishEvent(1, "wired", 120, scenario.NewStream(12, 128, 65536)))
}

func TestTimelineChangesNothingAndIsIndependentOfWorkers(t *testing.T) {
	plain := finishRun(t, newSimulation(t, buildTimelineFleet(), Options{}))
	serial := finishRun(t, newSimulation(t, buildTimelineFleet(), Options{HasTimeline: true, WorkerCount: 1}))
	parallel := finishRun(t, newSimulation(t, buildTimelineFleet(), Options{HasTimeline: true, WorkerCount: 4}))
	if serial.Timeline == nil || !reflect.DeepEqual(serial.Timeline, parallel.Timeline) {
		t.Errorf("timeline is %+v with 1 worker and %+v with 4", serial.Timeline, parallel.Timeline)
	}
	if serial.Timeline = nil; !reflect.DeepEqual(plain, serial) {
		t.Errorf("report is %+v with a timeline and %+v without", serial, plain)
	}
}

// findTypicalCauses returns the mean milliseconds of each cause for the fastest 90% of the cellular peers' deliveries.
func findTypicalCauses(t *testing.T, description *scenario.Scenario, orders string) map[string]float64 {
	t.Helper()
	result := finishRun(t, newSimulation(t, description, Options{HasTimeline: true}))
	for _, row := range result.Timeline.Rows {
		if row.Group != "cellular" || row.Orders != orders {
			continue
		}
		for _, band := range []timeline.Band{row.Typical, row.Slowest, row.Last} {
			for cause, milliseconds := range band.Causes {
				if milliseconds < 0 {
					t.Errorf("cause %s has %g ms, expected no negative time", cause, milliseconds)
				}
			}
		}
		if milliseconds := row.Slowest.Causes[timeline.CauseUntraced.String()]; description.Loss.Percent == 0 && milliseconds != 0 {
			t.Errorf("%g ms are untraced in a fleet of honest peers without loss, expected 0", milliseconds)
		}
		if last := result.FindGroup("cellular").Small.Max; orders == "small" && math.Abs(row.Phases["arrived"].Max-last) > 0.1 {
			t.Errorf("the last phase ends at %g ms, expected the report's %g ms", row.Phases["arrived"].Max, last)
		}
		return row.Typical.Causes
	}
	t.Fatalf("the timeline has no row for %s orders at the cellular peers", orders)
	return nil
}

func TestTimelineAttributesADelayToItsCause(t *testing.T) {
	for _, test := range []struct {
		cause           timeline.Cause
		orders          string
		addDelay        func(*scenario.Scenario, *scenario.Group)
		minMilliseconds float64
	}{
		{timeline.CausePropagation, "small", func(_ *scenario.Scenario, g *scenario.Group) { g.Link.DelayMilliseconds = 200 }, 200},
		{timeline.CauseLogSync, "small", func(_ *scenario.Scenario, g *scenario.Group) { g.FsyncMilliseconds = 50 }, 50},
		{timeline.CauseCursorSync, "small", func(_ *scenario.Scenario, g *scenario.Group) { g.FsyncMilliseconds = 50 }, 40},
		{timeline.CauseCPU, "small", func(_ *scenario.Scenario, g *scenario.Group) { g.VerifyMilliseconds = 5 }, 15},
		{timeline.CausePieces, "65536 B", func(_ *scenario.Scenario, g *scenario.Group) { g.Link.DownKbit = 1000 }, 450},
		{timeline.CauseRetry, "small", func(s *scenario.Scenario, _ *scenario.Group) { s.Loss.Percent, s.WarmupSeconds = 60, 180 }, 10},
	} {
		description := buildTimelineFleet()
		description.Loss.Percent = 0
		before := findTypicalCauses(t, description, test.orders)[test.cause.String()]
		test.addDelay(description, &description.Groups[1])
		if after := findTypicalCauses(t, description, test.orders)[test.cause.String()]; before > test.minMilliseconds/2 || after < test.minMilliseconds {
			t.Errorf("cause %v went from %g to %g ms, expected from under half to over %g ms", test.cause, before, after, test.minMilliseconds)
		}
	}
}
