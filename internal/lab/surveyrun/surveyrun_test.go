package surveyrun

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/simulator"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// TestSurveyNamesExactlyTheCutOffStations uses basin-flood's fleet, scaled down and with one order.
func TestSurveyNamesExactlyTheCutOffStations(t *testing.T) {
	description, err := scenario.Load("../../../scenarios/basin-flood.json")
	if err != nil {
		t.Fatal(err)
	}
	scale := 0.008
	if testing.Short() {
		scale = 0.002
	}
	description.History, description.DurationSeconds = nil, 70
	description.Events = []scenario.Event{scenario.NewPublishEvent(1, "wired", 60, scenario.NewStream(1, 128))}
	plan, err := scenario.Expand(description.Scale(scale))
	if err != nil {
		t.Fatal(err)
	}
	run, err := New(plan, Options{OperatorGroup: "wired", CutOffCount: 7, OrderCount: 1, StartAt: 10 * time.Second, Simulator: simulator.Options{WorkerCount: 2}})
	if err != nil {
		t.Fatal(err)
	}
	report, err := run.Survey(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	// The known bug covers one leaf above the limit for each leaf that forwarded the survey.
	var violation error
	for _, group := range report.Groups {
		if group.IsLeaf && group.ForwarderCount > 0 && group.MaxBytes >= LeafByteLimit {
			violation = errors.Join(violation, fmt.Errorf("%d leaves of %s forwarded, for up to %d bytes", group.ForwarderCount, group.Name, group.MaxBytes))
			report.LeavesAboveLimitCount -= group.ForwarderCount
		}
		if group.IsLeaf && group.ForwarderCount > 1+group.PeerCount/20 {
			t.Errorf("%d of %d leaves of %s forwarded, expected only single ones", group.ForwarderCount, group.PeerCount, group.Name)
		}
	}
	knownbug.AllowFailure(t, "N23", violation)
	if err := report.Check(); err != nil || report.InvalidReceiptCount == 0 {
		t.Errorf("error %v, expected none, and invalid receipts that were refused: %+v", err, report)
	}
	if delivery, err := run.Finish(t.Context()); err != nil || !delivery.Passed {
		t.Errorf("the order was not delivered on time; error %v", err)
	}
}
