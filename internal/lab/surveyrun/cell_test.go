package surveyrun

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/simulator"
)

// The fleet has one cell of 20 stations on 9.6 kbit/s, and one of 50 on 60 kbit/s.
func TestSurveyOfRadioCellsNamesExactlyTheCutOffStations(t *testing.T) {
	t.Parallel()
	for _, isStateSurvey := range []bool{false, true} {
		description, err := scenario.Load("../../../scenarios/radio-cells.json")
		if err != nil {
			t.Fatal(err)
		}
		description.Groups[description.FindGroup("wide_radio")].Count = 500
		description.History, description.WarmupSeconds, description.DurationSeconds = nil, 600, 90
		description.Events = []scenario.Event{scenario.NewPublishEvent(1, "wired", 60, scenario.NewStream(2, 128))}
		plan, err := scenario.Expand(description.Scale(0.1))
		if err != nil {
			t.Fatal(err)
		}
		run, err := New(plan, Options{
			OperatorGroup: "cellular_4g", CutOffCount: 3, OrderCount: 2, IsStateSurvey: isStateSurvey, StartAt: 20 * time.Second,
			Simulator: simulator.Options{WorkerCount: 1},
		})
		if err != nil {
			t.Fatal(err)
		}
		report, err := run.Survey(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if err := report.Check(); err != nil {
			t.Errorf("state survey %t: %v: %+v", isStateSurvey, err, report)
		}
	}
}
