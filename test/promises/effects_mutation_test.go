package promises

import (
	"testing"
	"time"
)

const (
	reasonRecordLost  = "superseded, but may have run: record lost"
	reasonInterrupted = "superseded, but may have run: attempt interrupted"
)

// The station has a command that is issued at issueSeconds a second later, and its tombstone 10 s after that. Surveys are at 500 s.
func TestUncertainAnswerNeedsItsCauseInTheHistory(t *testing.T) {
	wipe := func(h *stationHistory) { h.replaceDisk(100, diskEmpty) }
	stopAt := func(seconds int64) func(*stationHistory) {
		return func(h *stationHistory) { h.addEvent(seconds, event{Kind: kindStopped}) }
	}
	addBridge := func(h *stationHistory) { h.addEvent(0, event{Kind: kindBridged, Detail: "exec"}) }
	for _, testCase := range []struct {
		name           string
		addFault       func(*stationHistory)
		issueSeconds   int64
		state, reason  string
		violationCount int
	}{
		{"intact and certain", func(*stationHistory) {}, 20, "skipped", "superseded", 0},
		{"intact and uncertain", func(*stationHistory) {}, 20, "uncertain", reasonRecordLost, 1},
		{"issued before a wipe", wipe, 20, "uncertain", reasonRecordLost, 0},
		{"issued after a wipe", wipe, 110, "uncertain", reasonRecordLost, 1},
		{"wiped, with the reason omitted", wipe, 20, "uncertain", omittedReason, 1},
		{"wiped, with another cause", wipe, 20, "uncertain", reasonInterrupted, 1},
		{"wiped, and still unconfirmed", wipe, 20, "uncertain", "superseded, but may have run: disk unconfirmed", 1},
		{"killed while it was due", stopAt(25), 20, "uncertain", reasonInterrupted, 0},
		{"killed before it arrived", stopAt(15), 20, "uncertain", reasonInterrupted, 1},
		{"behind a bridge without a fault", addBridge, 20, "uncertain", reasonInterrupted, 1},
	} {
		command, tombstone := createCommand("command", testCase.issueSeconds), createCommand("tombstone", testCase.issueSeconds+10)
		tombstone.OneShot, tombstone.Tombstone = false, true
		h := newStationHistory(command, tombstone)
		testCase.addFault(h)
		h.appendToLog(max(testCase.issueSeconds+1, 101*int64(h.disk)), command)
		h.appendToLog(max(testCase.issueSeconds+11, 101*int64(h.disk)), tombstone)
		h.addEvent(500, event{Kind: kindSurveyed, Entry: command, Detail: testCase.state, Reason: testCase.reason, ExitStatus: 1})
		if count := h.countViolations(ruleReported); count != testCase.violationCount {
			t.Errorf("%s: %d violations of rule %q, expected %d", testCase.name, count, ruleReported, testCase.violationCount)
		}
	}
}

// The station has run one command at 12 s, and never the other. The answers follow from 20 s on.
func TestAnswersOfEverySourceAgreeWithTheEquipment(t *testing.T) {
	executed, idle := createCommand("executed", 10), createCommand("idle", 10)
	idle.Subject = "gate"
	answer := func(source string, order entry, state string) event {
		return event{Kind: kindAnswered, Source: source, Entry: order, Detail: state, Reason: "reason"}
	}
	settle := func(observed event) event { observed.IsSettled = true; return observed }
	recall := func(observed event) event { observed.RecallsApplied = true; return observed }
	applied, appliedEvent := answer(sourceConsole, executed, resultApplied), answer(sourceResultEvent, executed, resultApplied)
	forgotten, failed := answer(sourceConsole, executed, "unconfirmed"), settle(answer(sourceConsole, idle, "failed"))
	for _, testCase := range []struct {
		name, rule     string
		answers        []event
		violationCount int
	}{
		{"applied", ruleEffect, []event{applied, appliedEvent}, 0},
		{"skipped by coverage without consumers", ruleEffect, []event{answer(sourceCoverage, executed, "skipped")}, 1},
		{"superseded by state", ruleEffect, []event{answer(sourceState, executed, "superseded")}, 1},
		{"cancelled by the console", ruleEffect, []event{answer(sourceConsole, executed, "cancelled")}, 1},
		{"skipped by an event", ruleEffect, []event{answer(sourceFailureEvent, executed, "skipped")}, 1},
		{"applied without an action", ruleEffect, []event{answer(sourceResultEvent, idle, resultApplied)}, 1},
		{"recalled without an action", ruleEffect, []event{recall(answer(sourceConsole, idle, "uncertain"))}, 1},
		{"settled and exact", ruleCoverage, []event{settle(answer(sourceState, executed, resultApplied))}, 0},
		{"settled and pending", ruleCoverage, []event{settle(answer(sourceState, executed, "pending"))}, 1},
		{"settled and omitted", ruleCoverage, []event{settle(answer(sourceConsole, executed, "not listed"))}, 1},
		{"not yet known", ruleRecalled, []event{forgotten, applied}, 0},
		{"forgotten", ruleRecalled, []event{applied, forgotten}, 1},
		{"forgotten after its event", ruleRecalled, []event{appliedEvent, forgotten}, 1},
		{"recalled", ruleRecalled, []event{applied, recall(forgotten)}, 0},
		{"result with its event", ruleRecalled, []event{appliedEvent, settle(applied)}, 0},
		{"result without an event", ruleRecalled, []event{settle(applied)}, 1},
		{"failure without its alarm", ruleRecalled, []event{answer(sourceResultEvent, idle, "failed"), failed}, 1},
	} {
		h := newStationHistory(executed, idle)
		h.appendToLog(11, executed)
		h.handOut(12, executed)
		h.addEvent(12, event{Kind: kindAcknowledged, Entry: executed, Detail: actuatorConsumer})
		for index, observed := range testCase.answers {
			h.addEvent(20+int64(index), observed)
		}
		if count := h.countViolations(testCase.rule); count != testCase.violationCount {
			t.Errorf("%s: %d violations of rule %q, expected %d", testCase.name, count, testCase.rule, testCase.violationCount)
		}
	}
}

// The console reports a setpoint as superseded at 20 s, and it runs at 40 s.
func TestSkippedOrderMayRunOnlyAfterASealHasOmittedItsSuccessor(t *testing.T) {
	for isOmitted, violationCount := range map[bool]int{false: 1, true: 0} {
		setpoint, successor := createCommand("setpoint", 9), createCommand("successor", 10)
		setpoint.OneShot, successor.OneShot = false, false
		h := newStationHistory(setpoint, successor)
		h.addEvent(20, event{Kind: kindAnswered, Source: sourceConsole, Entry: setpoint, Detail: "superseded"})
		if isOmitted {
			h.events = append(h.events, event{Kind: kindRotating, Status: peerStatus{Generation: 2}, Time: 30 * time.Second},
				event{Kind: kindUnsealed, Entry: successor, Time: 31 * time.Second})
		}
		h.handOut(40, setpoint)
		if count := h.countViolations(ruleEffect); count != violationCount {
			t.Errorf("successor omitted %t: %d violations of rule %q, expected %d", isOmitted, count, ruleEffect, violationCount)
		}
	}
}

// The station runs an order at 12 s, and its consumer is renamed at 20 s.
func TestRenameExcusesOneRepetitionOfASetpoint(t *testing.T) {
	for _, testCase := range []struct {
		isOneShot                       bool
		repetitionCount, violationCount int
	}{{false, 1, 0}, {false, 2, 1}, {true, 1, 1}} {
		order := createCommand("order", 10)
		order.OneShot = testCase.isOneShot
		h := newStationHistory(order)
		h.handOut(12, order)
		h.addEvent(20, event{Kind: kindRenamed})
		for range testCase.repetitionCount {
			h.handOut(21, order)
		}
		if count := h.countViolations(ruleConsumer); count != testCase.violationCount {
			t.Errorf("%+v: %d violations of rule %q", testCase, count, ruleConsumer)
		}
	}
}
