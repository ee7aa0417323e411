package surveyrun

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/simulator"
)

// TestSurveyNamesExactlyTheCutOffStations uses basin-flood's fleet, scaled down and with one order.
func TestSurveyNamesExactlyTheCutOffStations(t *testing.T) { checkSurvey(t, false) }

func TestStateSurveyNamesExactlyTheCutOffStations(t *testing.T) { checkSurvey(t, true) }

func checkSurvey(t *testing.T, isStateSurvey bool) {
	t.Parallel()
	description, err := scenario.Load("../../../scenarios/basin-flood.json")
	if err != nil {
		t.Fatal(err)
	}
	scale := 0.008
	if testing.Short() || isStateSurvey {
		scale = 0.002
	}
	description.History, description.DurationSeconds = nil, 70
	description.Events = []scenario.Event{scenario.NewPublishEvent(1, "wired", 60, scenario.NewStream(1, 128))}
	plan, err := scenario.Expand(description.Scale(scale))
	if err != nil {
		t.Fatal(err)
	}
	run, err := New(plan, Options{OperatorGroup: "wired", CutOffCount: 7, OrderCount: 1, IsStateSurvey: isStateSurvey, StartAt: 10 * time.Second, Simulator: simulator.Options{WorkerCount: 2}})
	if err != nil {
		t.Fatal(err)
	}
	report, err := run.Survey(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if err := report.Check(); err != nil || report.InvalidReceiptCount == 0 {
		t.Errorf("error %v, expected none, and invalid receipts that were refused: %+v", err, report)
	}
	if delivery, err := run.Finish(t.Context()); err != nil || !delivery.Passed {
		t.Errorf("the order was not delivered on time; error %v", err)
	}
}
