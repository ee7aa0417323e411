package coverage

import (
	"fmt"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

func TestTargetThatTheRosterLacksFailsTheGoal(t *testing.T) {
	for expected, target := range map[string]string{`device "station-2"`: record.FormatDeviceTarget("station-2"), `group "group-2"`: "group-2"} {
		s := newSurvey(newTestRoster(t, 1), []client.Order{newTestOrder("a", "group-1", target)}, client.Status{}, Options{OmitsUntargeted: true})
		s.addReceipt(1, "1.0", client.ReceiptApplied)
		report := s.BuildReport()
		if err := report.CheckGoal(false); !strings.Contains(fmt.Sprint(err), expected) || !strings.Contains(fmt.Sprint(report.Alarms), expected) {
			t.Errorf("error %v and alarms %q, expected both to name %s", err, report.Alarms, expected)
		}
	}
}

func TestStationIsTargetedByEveryCertificateThatItMayUse(t *testing.T) {
	for name, test := range map[string]struct {
		isReissued    bool
		stated        client.ReceiptState
		expectedCount Counts
	}{
		"edited row, silent":      {false, "", Counts{Total: 2, Applied: 1, Unconfirmed: 1}},
		"edited row, lacks order": {false, client.ReceiptMissing, Counts{Total: 2, Applied: 1, Unconfirmed: 1}},
		"reissued, silent":        {true, "", Counts{Total: 2, Applied: 1, Unconfirmed: 1}},
		"reissued, not installed": {true, client.ReceiptFailed, Counts{Total: 2, Applied: 1, Failed: 1}},
		"reissued and installed":  {true, client.ReceiptUntargeted, Counts{Total: 1, Applied: 1}},
	} {
		fleet := newTestRoster(t, 2)
		device := fleet.FindBySerial(2)
		device.Issued = &record.Certificate{Name: device.Name, Groups: []string{"group-1"}}
		if test.isReissued {
			device.EarlierCertificates, device.Issued = []*record.Certificate{device.Issued}, &device.Certificate
		}
		s := newSurvey(fleet, []client.Order{newTestOrder("a", "group-1")}, client.Status{}, Options{OmitsUntargeted: true})
		if s.addReceipt(1, "1.0", client.ReceiptApplied); test.stated != "" {
			s.addReceipt(2, "1.0", test.stated)
		}
		if report := s.BuildReport(); report.Targeted != test.expectedCount || (report.CheckGoal(true) == nil) != (test.expectedCount.Total == 1) {
			t.Errorf("%s: counts %+v and error %v, expected %+v", name, report.Targeted, report.CheckGoal(true), test.expectedCount)
		}
	}
}

func TestStoredFailsTheGoalOnlyWhereAConsumerIsExpected(t *testing.T) {
	for name, test := range map[string]struct {
		order          client.Order
		reason         string
		expectsSuccess bool
	}{
		"group":                    {newTestOrder("a", "group-1"), client.ReasonNoConsumer, false},
		"device":                   {newTestOrder("a", record.FormatDeviceTarget("station-1")), client.ReasonNoConsumer, false},
		"unknown targets":          {client.Order{ID: "a"}, client.ReasonNoConsumer, false},
		"every device":             {newTestOrder("a"), client.ReasonNoConsumer, true},
		"acknowledged by a bridge": {newTestOrder("a", "group-1"), "", true},
	} {
		s := newSurvey(newTestRoster(t, 1), []client.Order{test.order}, client.Status{}, Options{})
		s.applyUpdate(client.SurveyUpdate{Receipts: []client.Receipt{{Serial: 1, Results: []client.OrderResult{{Count: 1, State: client.ReceiptStored, Reason: test.reason}}}}})
		if err := s.BuildReport().CheckGoal(false); (err == nil) != test.expectsSuccess {
			t.Errorf("%s: error %v, expected success: %t", name, err, test.expectsSuccess)
		}
	}
}

func TestClonedStationFailsTheGoalOfItsOrders(t *testing.T) {
	for clonedSerial, expected := range map[uint32]string{1: "shares its key", 2: "<nil>"} {
		s := newSurvey(newTestRoster(t, 2), []client.Order{newTestOrder("a", "group-1")}, client.Status{}, Options{})
		s.addReceipt(1, "1.0", client.ReceiptApplied)
		s.addReceipt(2, "1.0", client.ReceiptUntargeted)
		s.receipts[clonedSerial].ClonedAlarm = true
		if err := s.BuildReport().CheckGoal(true); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("clone of station %d: error %v, expected %q", clonedSerial, err, expected)
		}
	}
}

func TestChangeAtTheOperatorAfterAReceiptRaisesNoAlarm(t *testing.T) {
	s := newSurvey(newTestRoster(t, 2), []client.Order{newTestOrder("a")}, client.Status{Generation: 2}, Options{})
	results, earlier := []client.OrderResult{{Count: 1, State: client.ReceiptApplied}}, client.EarlierOrders{Count: 1}
	s.applyUpdate(client.SurveyUpdate{Earlier: &earlier, Receipts: []client.Receipt{
		{Serial: 1, Generation: 2, Earlier: earlier, Results: results}, {Serial: 2, Generation: 1, Results: results},
	}})
	s.applyUpdate(client.SurveyUpdate{Earlier: &client.EarlierOrders{Count: 2}})
	s.status.Generation++
	stations := s.BuildReport().Stations
	if alarms := fmt.Sprint(stations[0].Alarms, stations[1].Alarms); alarms != "[] [old_generation earlier_orders]" {
		t.Errorf("alarms are %s, expected them only for the station that was behind at the start", alarms)
	}
}

func TestOrderThatMayHaveRunFailsTheGoalUnlessASetpointHasReplacedIt(t *testing.T) {
	for name, test := range map[string]struct {
		isCommand, isCancelled bool
		expectedCounts         Counts
	}{
		"replaced setpoint":  {false, false, Counts{Total: 1, Replaced: 1}},
		"cancelled setpoint": {false, true, Counts{Total: 1, Uncertain: 1}},
		"superseded command": {true, false, Counts{Total: 1, Uncertain: 1}},
		"cancelled command":  {true, true, Counts{Total: 1, Uncertain: 1}},
	} {
		lower, higher := newTestOrder("a"), newTestOrder("b")
		lower.Subject, lower.Rank, lower.OneShot = "gate", "1", test.isCommand
		higher.Subject, higher.Rank, higher.Tombstone = "gate", "2", test.isCancelled
		results := []client.OrderResult{
			{Count: 1, State: client.ReceiptUncertain, Reason: "superseded, but may have run: record lost"},
			{Count: 1, State: client.ReceiptApplied},
		}
		if test.isCancelled {
			results[1].State, results[1].Reason = client.ReceiptSkipped, client.ReasonCancellation
		}
		s := newSurvey(newTestRoster(t, 1), []client.Order{lower, higher}, client.Status{}, Options{})
		s.applyUpdate(client.SurveyUpdate{Receipts: []client.Receipt{{Serial: 1, Results: results}}})
		report := s.BuildReport()
		if err := report.CheckGoal(false); report.Orders[0].Counts != test.expectedCounts || (err == nil) != (test.expectedCounts.Replaced == 1) {
			t.Errorf("%s: counts %+v and error %v, expected %+v", name, report.Orders[0].Counts, err, test.expectedCounts)
		}
	}
}
