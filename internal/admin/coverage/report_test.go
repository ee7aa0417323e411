package coverage

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

// newTestRoster gives station N the serial number N and the group "group-N".
func newTestRoster(t testing.TB, stationCount int) *roster.Roster {
	t.Helper()
	fleet := new(roster.Roster)
	for serial := 1; serial <= stationCount; serial++ {
		if err := fleet.Put(roster.Device{Certificate: record.Certificate{
			Serial: uint32(serial), Name: fmt.Sprint("station-", serial), Groups: []string{fmt.Sprint("group-", serial)}, DeviceKey: sha256.Sum256(fmt.Append(nil, serial)),
		}}); err != nil {
			t.Fatal(err)
		}
	}
	return fleet
}

func newTestOrder(id string, targets ...string) client.Order {
	return client.Order{Sequence: 1, ID: id, Subject: "gate/" + id, TargetGroups: targets}
}

// addReceipt takes the states in ascending order of ID.
func (s *Survey) addReceipt(serial uint32, version string, states ...client.ReceiptState) {
	received := client.Receipt{Serial: serial, Version: version}
	for _, state := range states {
		result := client.OrderResult{Count: 1, State: state}
		if state != client.ReceiptApplied {
			result.Reason = "cause"
		}
		received.Results = append(received.Results, result)
	}
	s.applyUpdate(client.SurveyUpdate{Receipts: []client.Receipt{received}})
}

func TestGoalRequiresThatEveryTargetedStationHasActed(t *testing.T) {
	for stated, expected := range map[client.ReceiptState]State{
		client.ReceiptMissing: StateUnconfirmed, client.ReceiptStored: StateStored, client.ReceiptApplied: StateApplied, client.ReceiptFailed: StateFailed,
		client.ReceiptSkipped: StateSkipped, client.ReceiptHeld: StateHeld, client.ReceiptPending: StatePending,
		client.ReceiptUntargeted: StateSkipped, // The roster gives the station a group that its certificate lacks.
	} {
		s := newSurvey(newTestRoster(t, 2), []client.Order{newTestOrder("a", "group-1")}, client.Status{}, Options{})
		s.addReceipt(1, "1.0", stated)
		report := s.BuildReport()
		isMet, isMetAsApplied := report.CheckGoal(false) == nil, report.CheckGoal(true) == nil
		if state := report.Stations[0].State; state != expected || isMetAsApplied != (state == StateApplied) || isMet != (isMetAsApplied || state == StateStored) {
			t.Errorf("receipt %s: state %s, expected %s; goal met %t, and as applied %t", stated, state, expected, isMet, isMetAsApplied)
		}
	}
}

func TestRevokedStationFailsOnlyAnOrderThatTargetsNoOther(t *testing.T) {
	for expectedError, order := range map[string]client.Order{"<nil>": newTestOrder("a"), noTargetDescription: newTestOrder("a", "group-2")} {
		s := newSurvey(newTestRoster(t, 2), []client.Order{order}, client.Status{}, Options{OmitsUntargeted: true})
		s.applyUpdate(client.SurveyUpdate{RevokedSerials: []uint32{2}})
		s.addReceipt(1, "1.0", client.ReceiptApplied)
		if report := s.BuildReport(); !strings.Contains(fmt.Sprint(report.CheckGoal(true)), expectedError) || report.Targeted.Revoked != 1 {
			t.Errorf("error %v and counts %+v, expected %q and one revoked station", report.CheckGoal(true), report.Targeted, expectedError)
		}
	}
}

func TestBatchReportAssignsEachResultToItsOrder(t *testing.T) {
	s := newSurvey(newTestRoster(t, 3), []client.Order{newTestOrder("c", "group-1"), newTestOrder("a", "group-1", "group-2"), newTestOrder("b", "group-2")}, client.Status{}, Options{})
	s.addReceipt(1, "1.0", client.ReceiptApplied, client.ReceiptUntargeted, client.ReceiptFailed)
	s.addReceipt(2, "=2", client.ReceiptApplied, client.ReceiptApplied, client.ReceiptUntargeted)
	var output bytes.Buffer
	if report := s.BuildReport(); report.WriteTable(&output, false) != nil || report.WriteCSV(&output) != nil {
		t.Fatal("writing the report failed")
	}
	for _, expected := range []string{
		"station-1 1 failed unknown gate/c failed (cause); version 1.0", "station-3 3 unconfirmed unknown not targeted; no receipt",
		"c gate/c 1 0 0 0 1 a gate/a 2 0 0 2 0 b gate/b 1 0 0 1 0", "Versions: 1.0 (1), =2 (1), unknown (1)",
		"Targeted: 2 of those, 0 unconfirmed, 0 stored, 1 applied, 1 failed",
		"station-1,1,,true,failed,cause,,false,,1.0,c gate/c,", "station-1,1,,true,applied,,,false,,1.0,a gate/a", ",'=2,a gate/a; b gate/b",
	} {
		if !strings.Contains(strings.Join(strings.Fields(output.String()), " "), expected) {
			t.Errorf("the output lacks %q:\n%s", expected, &output)
		}
	}
}

func TestSupersededOrderIsJudgedByItsSuccessorInTheReport(t *testing.T) {
	earlier := client.Order{Sequence: 1, ID: "a", Subject: "gate", Rank: "1"}
	for name, test := range map[string]struct {
		other      client.Order
		otherState client.ReceiptState
		expected   State
	}{
		"applied successor": {client.Order{Subject: "gate", Rank: "2"}, client.ReceiptApplied, StateApplied},
		"failed successor":  {client.Order{Subject: "gate", Rank: "2"}, client.ReceiptFailed, StateFailed},
		"missing successor": {client.Order{Subject: "gate", Rank: "2"}, client.ReceiptMissing, StateUnconfirmed},
		"skipped successor": {client.Order{Subject: "gate", Rank: "2"}, client.ReceiptSkipped, StateSkipped},
		"predecessor":       {client.Order{Subject: "gate"}, client.ReceiptApplied, StateSkipped},
		"other subject":     {client.Order{Subject: "pump", Rank: "2"}, client.ReceiptApplied, StateSkipped},
		"one-shot command":  {client.Order{Subject: "gate", Rank: "2", OneShot: true}, client.ReceiptApplied, StateSkipped},
		"other target":      {client.Order{Subject: "gate", Rank: "2", TargetGroups: []string{"group-2"}}, client.ReceiptUntargeted, StateSkipped},
	} {
		test.other.Sequence, test.other.ID = 2, "b"
		s := newSurvey(newTestRoster(t, 1), []client.Order{earlier, test.other}, client.Status{}, Options{})
		s.applyUpdate(client.SurveyUpdate{Receipts: []client.Receipt{{Serial: 1, Results: []client.OrderResult{
			{Count: 1, State: client.ReceiptSkipped, Reason: client.ReasonSuperseded}, {Count: 1, State: test.otherState, Reason: client.ReasonSuperseded},
		}}}})
		if report := s.BuildReport(); report.Stations[0].State != test.expected || (report.CheckGoal(true) == nil) != (test.expected == StateApplied) {
			t.Errorf("%s: state %s, error %v, expected %s", name, report.Stations[0].State, report.CheckGoal(true), test.expected)
		}
	}
}

func TestCorrectionIsTheSuccessorOfAPostdatedOrder(t *testing.T) {
	for _, isOneShot := range []bool{false, true} {
		postdated := &client.Order{Subject: "intake", IssuedAt: client.NewTimestamp(9000), Rank: "1", OneShot: isOneShot}
		correction := &client.Order{Subject: "intake", IssuedAt: client.NewTimestamp(2000), Rank: "2"}
		if !isSuccessor(correction, postdated) || isSuccessor(postdated, correction) {
			t.Errorf("one-shot %t: the postdated order ranks above its correction", isOneShot)
		}
	}
}

func TestStationWithoutConsumerIsReported(t *testing.T) {
	for expectedAlarmCount, targets := range [][]string{nil, {"group-1"}} {
		s := newSurvey(newTestRoster(t, 1), []client.Order{newTestOrder("a", targets...), newTestOrder("b")}, client.Status{}, Options{})
		s.applyUpdate(client.SurveyUpdate{Receipts: []client.Receipt{{Serial: 1, Results: []client.OrderResult{{Count: 2, State: client.ReceiptStored, Reason: client.ReasonNoConsumer}}}}})
		if report := s.BuildReport(); report.NoConsumerCount != 1 || report.Stations[0].Detail != "no consumer" || len(report.Alarms) != expectedAlarmCount {
			t.Errorf("targets %q: report %+v, expected one station without a consumer and %d alarms", targets, report, expectedAlarmCount)
		}
	}
}

func BenchmarkReportOfFiftyOrdersAtSixtyThousandStations(b *testing.B) {
	var orders []client.Order
	for index := range 50 {
		orders = append(orders, newTestOrder(fmt.Sprint(index), fmt.Sprint("group-", index+1)))
	}
	s := newSurvey(newTestRoster(b, 60_000), orders, client.Status{}, Options{})
	for _, device := range s.devices {
		s.applyUpdate(client.SurveyUpdate{Receipts: []client.Receipt{{Serial: device.Serial, Results: []client.OrderResult{{Count: len(orders), State: client.ReceiptUntargeted}}}}})
	}
	for b.Loop() {
		s.BuildReport()
	}
}
