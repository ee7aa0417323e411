package fleet

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// countFaultChanges counts those of any fault if fault is empty.
func (f *testFleet) countFaultChanges(fault string) (stationCount int) {
	_ = f.reportChanges(func(changes []Change, _ map[string][]byte) error {
		for _, change := range changes {
			stationCount += change.StationCount * countIf(change.Kind == ChangeFault && (fault == "" || change.Detail == fault))
		}
		return nil
	})
	return stationCount
}

func TestDriftIsReportedOnceAndOnlyForItsStation(t *testing.T) {
	for _, description := range []string{"gate", "gate s1 s2"} {
		f := newTestFleet(t, 2)
		gate := f.publish(description)
		var lastFault string
		report := func(serial uint32, value string, fault string) {
			lastFault = fault
			state := f.buildState(serial, []*order{gate}, nil)
			state.Heads.Values, state.Heads.Results[0].Reason = map[int]string{0: value}, fault
			f.setState(state)
		}
		requireCounts := func(expectedChangeCount, expectedDriftedCount int) {
			t.Helper()
			summary, _ := f.Summarize(Query{})
			if changeCount := f.countFaultChanges(lastFault); changeCount != expectedChangeCount || summary.AlarmCounts["drifted"] != expectedDriftedCount {
				t.Errorf("%s: %d changes and %d drifted stations, expected %d and %d", description, changeCount, summary.AlarmCounts["drifted"], expectedChangeCount, expectedDriftedCount)
			}
		}
		report(1, "40", "")
		report(2, "40", "")
		requireCounts(0, 0)
		report(1, "100", "drifted")
		requireCounts(1, 1)
		f.requireStation(t, "s2", "ok; gate applied 40")

		// A survey of the order has no value, and does not erase it.
		f.recordResults(f.stations[0], []string{gate.ID}, []client.OrderResult{{Count: 1, State: client.ReceiptApplied, Reason: "drifted"}}, f.advanceTime().Time)
		f.requireStation(t, "s1", "attention drifted; gate applied (drifted) 100")
		report(1, "90", "drifted")
		requireCounts(0, 1)
		report(1, "40", "")
		f.requireStation(t, "s1", "ok; gate applied 40")
		requireCounts(0, 0)
		report(1, "100", "drifted")
		requireCounts(1, 1)
		report(1, "", "unreadable")
		requireCounts(1, 0)
		f.requireStation(t, "s1", "attention unreadable; gate applied (unreadable)")
		report(1, "100", "drifted")
		requireCounts(1, 1)
		f.publish(description)
		requireCounts(0, 0)
	}
}

// Each group has its own consumer of the subject, so the setpoint of the first stays in force although it is no head.
func TestDriftBelowTheSetpointOfAnotherGroupRaisesTheAlarm(t *testing.T) {
	f, devices := newTestFleet(t, 1), new(roster.Roster)
	device := *f.stations[0].Device
	device.Groups = []string{"g1", "g2"}
	f.requireSuccess(devices.Put(device))
	f.startConsole(devices, time.Time{})
	lower := f.publish("gate g1")
	f.publish("gate g2")
	f.answer(1, nil)
	drifted := []client.OrderResult{{Count: 1, State: client.ReceiptApplied, Reason: "drifted"}}
	f.recordResults(f.stations[0], []string{lower.ID}, drifted, f.advanceTime().Time)
	summary, err := f.Summarize(Query{})
	f.requireSuccess(err)
	var violation error
	if count := summary.AlarmCounts["drifted"]; count != 1 {
		violation = fmt.Errorf("%d drifted stations, expected 1", count)
	}
	knownbug.ExpectFailure(t, "B3207", violation)
}
