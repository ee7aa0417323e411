package surveyrun

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/simulator"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// surveyCells uses one cell of 20 stations on 9.6 kbit/s, and one of 50 on 60 kbit/s. It publishes orderCount orders, one a second.
func surveyCells(t *testing.T, orderCount int, options Options) Report {
	description, err := scenario.Load("../../../scenarios/radio-cells.json")
	if err != nil {
		t.Fatal(err)
	}
	description.Groups[description.FindGroup("wide_radio")].Count = 500
	description.History, description.WarmupSeconds, description.DurationSeconds = nil, 600, 90
	description.Events = []scenario.Event{scenario.NewPublishEvent(1, "wired", 60, scenario.NewStream(orderCount, 128))}
	plan, err := scenario.Expand(description.Scale(0.1))
	if err != nil {
		t.Fatal(err)
	}
	options.OperatorGroup, options.OrderCount, options.StartAt = "cellular_4g", 2, 20*time.Second
	options.Simulator = simulator.Options{WorkerCount: 1}
	run, err := New(plan, options)
	if err != nil {
		t.Fatal(err)
	}
	report, err := run.Survey(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return *report
}

func TestSurveyOfRadioCellsNamesExactlyTheCutOffStations(t *testing.T) {
	t.Parallel()
	for _, isStateSurvey := range []bool{false, true} {
		report := surveyCells(t, 2, Options{CutOffCount: 3, IsStateSurvey: isStateSurvey})
		if err := report.Check(); err != nil {
			t.Errorf("state survey %t: %v: %+v", isStateSurvey, err, report)
		}
	}
}

func TestSurveyDuringABurstConfirmsEveryRadioStation(t *testing.T) {
	t.Parallel()
	report := surveyCells(t, 80, Options{IsStateSurvey: true})
	if len(report.Hidden) > 0 {
		t.Errorf("the peers %v are wrongly confirmed", report.Hidden)
	}
	knownbug.AllowFailure(t, "R360", knownbug.MatchViolation(t, `, 0 peers are wrongly confirmed and \d+ wrongly unconfirmed`, report.Check()))
}
