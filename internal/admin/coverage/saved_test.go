package coverage

import (
	"bytes"
	"encoding/hex"
	"errors"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
)

var savedAt = client.NewTimestamp(80_000)

func (s *Survey) saveResults(serial uint32, results ...client.OrderResult) {
	station := client.SavedStation{Serial: serial, KeyPrefix: hex.EncodeToString(s.fleet.FindBySerial(serial).DeviceKey[:client.KeyPrefixSize])}
	s.setSavedResults([]client.SavedResults{{Results: results, Stations: []client.SavedStation{station}}})
}

func TestSilentStationKeepsItsDatedResultUntilItAnswers(t *testing.T) {
	s := newSurvey(newTestRoster(t, 1), []client.Order{newTestOrder("a")}, client.Status{}, Options{})
	s.saveResults(1, client.OrderResult{Count: 1, State: client.ReceiptApplied, ReceivedAt: savedAt})
	s.applyUpdate(client.SurveyUpdate{Finished: true})
	report := s.BuildReport()
	station := report.Stations[0]
	if station.State != StateApplied || station.Detail != "reported applied at 1970-01-01 00:01:20 UTC, not answering now" || !station.NeedsAttention() ||
		station.Signed != nil || station.Generation != 0 || !errors.Is(report.CheckGoal(true), ErrEarlierReceipts) {
		t.Errorf("the station is %+v with error %v, expected a dated result and ErrEarlierReceipts", station, report.CheckGoal(true))
	}
	spareRoster := newTestRoster(t, 1)
	spareRoster.FindBySerial(1).DeviceKey[0]++
	spare := newSurvey(spareRoster, s.orders, client.Status{}, Options{})
	if spare.saved = s.saved; spare.BuildReport().Stations[0].State != StateUnconfirmed {
		t.Error("a spare inherits the result of the device that it replaces")
	}
	s.addReceipt(1, "1.0", client.ReceiptMissing)
	if station := s.BuildReport().Stations[0]; station.State != StateUnconfirmed || station.Silent || !station.EarlierReceiptAt.IsZero() {
		t.Errorf("the station is %+v, expected the newer receipt alone", station)
	}
}

func TestEarlierReceiptConfirmsOnlyItsOwnOrders(t *testing.T) {
	s := newSurvey(newTestRoster(t, 1), []client.Order{newTestOrder("a"), newTestOrder("b")}, client.Status{}, Options{})
	s.saveResults(1, client.OrderResult{Count: 1, State: client.ReceiptApplied, ReceivedAt: savedAt}, client.OrderResult{Count: 1})
	s.applyUpdate(client.SurveyUpdate{Finished: true})
	report, expected := s.BuildReport(), "gate/b unconfirmed (no receipt); gate/a reported applied at 1970-01-01 00:01:20 UTC; not answering now"
	if err := report.CheckGoal(false); report.Stations[0].Detail != expected || err == nil || errors.Is(err, ErrEarlierReceipts) {
		t.Errorf("the station is %+v with error %v, expected %q and a missed goal", report.Stations[0], err, expected)
	}
}

func TestAppliedNeverPassesAnOrderThatHasNotRun(t *testing.T) {
	superseded, applied := client.OrderResult{State: client.ReceiptSkipped, Reason: client.ReasonSuperseded}, client.OrderResult{State: client.ReceiptApplied}
	for name, test := range map[string]struct {
		lower, higher client.Order
		higherResult  client.OrderResult
		expected      Counts
	}{
		"superseded command":  {client.Order{OneShot: true}, client.Order{}, applied, Counts{Total: 1, Superseded: 1}},
		"cancelled setpoint":  {client.Order{}, client.Order{Tombstone: true}, client.OrderResult{State: client.ReceiptSkipped, Reason: client.ReasonCancellation}, Counts{Total: 1, Cancelled: 1}},
		"abandoned successor": {client.Order{}, client.Order{Abandoned: true}, applied, Counts{Total: 1, Skipped: 1}},
	} {
		test.lower.ID, test.lower.Rank, test.lower.Subject, test.lower.Sequence = "a", "1", "gate", 1
		test.higher.ID, test.higher.Rank, test.higher.Subject, test.higher.Sequence = "b", "2", "gate", 2
		s := newSurvey(newTestRoster(t, 1), []client.Order{test.lower, test.higher}, client.Status{}, Options{})
		superseded.Count, test.higherResult.Count = 1, 1
		s.applyUpdate(client.SurveyUpdate{Receipts: []client.Receipt{{Serial: 1, Results: []client.OrderResult{superseded, test.higherResult}}}})
		if report := s.BuildReport(); report.Orders[0].Counts != test.expected || report.CheckGoal(true) == nil || (report.CheckGoal(false) == nil) != (test.expected.Skipped == 0) {
			t.Errorf("%s: counts %+v, expected %+v; errors %v and %v", name, report.Orders[0].Counts, test.expected, report.CheckGoal(false), report.CheckGoal(true))
		}
	}
}

func TestReleaseWithoutRanksIsAnAlarmOnlyForAnOrderThatNeedsThem(t *testing.T) {
	issuedAt := client.NewTimestamp(1000)
	for expected, order := range map[string]client.Order{
		"lacks the order; release without ranks":                         {IssuedAt: issuedAt, Version: 1000},
		"ALARM lacks_ranks; answers, but lacks":                          {IssuedAt: issuedAt, Version: 2000},
		"ALARM lacks_ranks; answers, but its release refuses tombstones": {IssuedAt: issuedAt, Version: 1000, Tombstone: true},
	} {
		s := newSurvey(newTestRoster(t, 1), []client.Order{order}, client.Status{}, Options{})
		s.applyUpdate(client.SurveyUpdate{Receipts: []client.Receipt{{Serial: 1, LacksRanks: true, Results: []client.OrderResult{{Count: 1, State: client.ReceiptMissing}}}}})
		var table bytes.Buffer
		if err := s.BuildReport().WriteTable(&table, false); err != nil || !strings.Contains(table.String(), expected) {
			t.Errorf("error %v, expected %q in:\n%s", err, expected, &table)
		}
	}
}

func TestEveryReasonOfTheDecisionIsExplained(t *testing.T) {
	reasons := []actuator.Reason{
		actuator.ReasonFenced, actuator.ReasonOvertaken, actuator.ReasonUnverified, actuator.ReasonAbandoned, actuator.ReasonUnsealed,
		actuator.ReasonSuperseded, actuator.ReasonCancellation,
	}
	for status := decision.StatusAwaitsStart; status <= decision.StatusAwaitsLowerOrder; status++ {
		reasons = append(reasons, actuator.Reason(status.String()))
	}
	for _, reason := range reasons {
		if explanations[string(reason)] == "" {
			t.Errorf("the reason %q has no explanation", reason)
		}
	}
}

func TestLossOfSavedResultsIsAnAlarmOnlyForEarlierOrders(t *testing.T) {
	for issuedAt, isExpected := range map[int64]bool{savedAt.UnixMilli() - 1: true, savedAt.UnixMilli() + 1: false} {
		order := newTestOrder("a")
		order.IssuedAt, order.DeliveredAt = client.NewTimestamp(issuedAt), client.NewTimestamp(issuedAt)
		s := newSurvey(newTestRoster(t, 1), []client.Order{order}, client.Status{}, Options{})
		s.lostUntil = savedAt.Time
		if alarms := s.BuildReport().Alarms; strings.Contains(strings.Join(alarms, " "), "lost saved results") != isExpected {
			t.Errorf("issue time %d: the alarms are %q, expected a loss: %t", issuedAt, alarms, isExpected)
		}
	}
}

func TestRevocationAndReplacementHideNoAppliedResult(t *testing.T) {
	const reported = " had reported applied at 1970-01-01 00:01:20 UTC"
	fenced := client.Receipt{Serial: 1, Results: []client.OrderResult{{Count: 1, State: client.ReceiptSkipped, Reason: "fenced"}}}
	for expected, test := range map[string]struct {
		isSpare bool
		update  client.SurveyUpdate
	}{
		"enroll a replacement, or remove its row; it": {false, client.SurveyUpdate{RevokedSerials: []uint32{1}}},
		"no receipt; the device that it replaced":     {true, client.SurveyUpdate{}},
		"fenced; the device that it replaced":         {true, client.SurveyUpdate{Receipts: []client.Receipt{fenced}}},
	} {
		s := newSurvey(newTestRoster(t, 1), []client.Order{newTestOrder("a")}, client.Status{}, Options{})
		s.saveResults(1, client.OrderResult{Count: 1, State: client.ReceiptApplied, ReceivedAt: savedAt})
		if test.isSpare {
			s.fleet.FindBySerial(1).DeviceKey[0]++
		}
		s.applyUpdate(test.update)
		report := s.BuildReport()
		if err := report.CheckGoal(false); report.Stations[0].Detail != expected+reported || err == nil || errors.Is(err, ErrEarlierReceipts) {
			t.Errorf("the station is %+v with error %v, expected %q and a missed goal", report.Stations[0], err, expected+reported)
		}
	}
}
