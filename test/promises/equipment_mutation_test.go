package promises

import (
	"net/http"
	"testing"
	"time"
)

// The station has a setpoint and a higher command from 11 s on, and its bridge has received both by 12 s.
func TestCheckerJudgesEquipmentAndOrdersInForce(t *testing.T) {
	setpoint, command := createCommand("setpoint", 9), createCommand("command", 10)
	setpoint.OneShot, setpoint.ExpiresAt = false, time.Unix(100, 0)
	act := func(order entry) event { return event{Kind: kindActed, Entry: order} }
	survey := func(state string) event {
		return event{Kind: kindSurveyed, Entry: command, Detail: state, Reason: "reason", ExitStatus: 1}
	}
	list := func(name string, orders ...entry) event { return event{Kind: kindInForce, Detail: name, Log: orders} }
	publish := func(order entry, status string, higherIDs ...string) event {
		return event{Kind: kindPublished, Entry: order, HTTPStatus: http.StatusOK, Reason: status, OrderIDs: higherIDs, RequestedAt: 12 * time.Second}
	}
	result, handout := event{Kind: kindResultStored, Entry: command}, event{Kind: kindHanded, Entry: command, Detail: actuatorConsumer}
	for _, testCase := range []struct {
		name, rule     string
		seconds        int64
		events         []event
		violationCount int
	}{
		{"in sequence", ruleReverted, 20, []event{act(setpoint), act(command)}, 0},
		{"against the sequence", ruleReverted, 20, []event{act(command), act(setpoint)}, 1},
		{"command twice", ruleRepeated, 20, []event{act(command), act(command)}, 1},
		{"second handout", ruleRepeated, 20, []event{handout}, 1},
		{"second handout of an unstarted command", ruleRepeated, 20, []event{{Kind: kindReturned, Entry: command}, handout}, 0},
		{"after the expiry", ruleExpired, 103, []event{act(setpoint)}, 1},
		{"other payload", ruleAuthentic, 20, []event{act(entry{ID: command.ID, PayloadHash: "other"})}, 1},
		{"overlap", ruleConsumer, 20, []event{{Kind: kindOverlapped, Entry: command}}, 1},
		{"applied", ruleCoverage, 20, []event{act(command), result, survey(resultApplied)}, 0},
		{"applied without an action", ruleCoverage, 20, []event{result, survey(resultApplied)}, 1},
		{"result lost", ruleCoverage, 20, []event{act(command), result, survey("stored")}, 1},
		{"exact lists", ruleInForce, 20, []event{list("state", setpoint, command), list("current", setpoint)}, 0},
		{"state without the command", ruleInForce, 20, []event{list("state", setpoint)}, 1},
		{"command as current", ruleInForce, 20, []event{list("current", command)}, 2},
		{"outranked", ruleInForce, 20, []event{publish(setpoint, "outranked", command.ID)}, 0},
		{"outranked in silence", ruleInForce, 20, []event{publish(setpoint, "confirmed")}, 1},
		{"superseded by a lower order", ruleInForce, 20, []event{publish(command, "superseded", setpoint.ID)}, 1},
		{"missing at the old release", ruleUpgrade, 20, []event{publish(command, "confirmed"), {Kind: kindOldLog}}, 1},
	} {
		h := newStationHistory(setpoint, command)
		h.addEvent(0, event{Kind: kindBridged, Detail: "mqtt"})
		for _, order := range []entry{setpoint, command} {
			h.appendToLog(11, order)
			h.handOut(12, order)
			order.Attempt = 1
			h.addEvent(12, event{Kind: kindHanded, Entry: order, Detail: archiveConsumer})
		}
		for _, observed := range testCase.events {
			h.addEvent(testCase.seconds, observed)
		}
		if count := h.countViolations(testCase.rule); count != testCase.violationCount {
			t.Errorf("%s: %d violations of rule %q, expected %d", testCase.name, count, testCase.rule, testCase.violationCount)
		}
	}
}

// An image from 5 s is restored at 50 s and confirmed at 60 s, and repeats a command at 100 s. A wiped witness recovers in 5 s.
func TestOnlyOverlappingWipesOfWitnessesExcuseAnImage(t *testing.T) {
	for wipeSeconds, violationCount := range map[[2]time.Duration]int{{20, 22}: 0, {20, 30}: 1, {70, 72}: 1} {
		command, confirmed := createCommand("command", 10), peerStatus{Generation: 1, Healthy: true}
		h := newStationHistory(command)
		h.handOut(11, command)
		h.disk++
		for _, kind := range []eventKind{kindDiskReplaced, kindStarted, kindResumed, kindOnline} {
			h.addEvent(50, event{Kind: kind, Detail: diskImage, RequestedAt: 5 * time.Second})
		}
		h.addEvent(60, event{Kind: kindStatus, Status: confirmed})
		for index, seconds := range wipeSeconds {
			for _, kind := range []eventKind{kindDiskReplaced, kindStarted, kindOnline, kindFollowed} {
				h.events = append(h.events, event{Kind: kind, Peer: 1 + index, Disk: 1, Time: seconds * time.Second, Detail: diskEmpty, Entry: command})
			}
			h.events = append(h.events, event{Kind: kindStatus, Peer: 1 + index, Disk: 1, Time: (seconds + 5) * time.Second, Status: confirmed})
		}
		h.handOut(100, command)
		if count := h.countViolations(ruleRepeated); count != violationCount {
			t.Errorf("wipes at %d s: %d repeated commands, expected %d", wipeSeconds, count, violationCount)
		}
	}
}

func TestRevokedDeviceSkipsOnlyOrdersThatMayWait(t *testing.T) {
	for issueSeconds, violationCount := range map[int64]int{10: 1, 995: 0} {
		command := createCommand("command", issueSeconds)
		h := newStationHistory(command)
		h.appendToLog(11, command)
		h.addEvent(20, event{Kind: kindRevoked})
		if count := h.countViolations(ruleSkipped); count != violationCount {
			t.Errorf("issued at %d s: %d skipped commands, expected %d", issueSeconds, count, violationCount)
		}
	}
}

// The station runs a lower order and a higher command, which both are signed at 10 s, and starts on an empty disk at 15 s.
func TestOnlyAnUnsuppliedOrderExcusesAPostdatedOneAfterAWipe(t *testing.T) {
	for _, testCase := range []struct {
		name, rule string
		// commandSeconds is when the new log has the command.
		issueSeconds, handoutSeconds, commandSeconds int64
		areWitnessesAway                             bool
		violationCount                               int
	}{
		{"unsupplied", ruleReverted, 30, 31, 32, true, 0},
		{"the witnesses serve", ruleReverted, 30, 31, 32, false, 1},
		{"the command is in the log", ruleReverted, 30, 31, 30, true, 1},
		{"dated before the wipe", ruleReverted, 14, 31, 32, true, 1},
		{"before its issue time", ruleReverted, 35, 31, 32, true, 1},
		{"during the start's wait", ruleReverted, 20, 24, 32, true, 1},
		{"a postdated command runs twice", ruleRepeated, 30, 31, 32, true, 1},
	} {
		lower, command := createCommand("lower", testCase.issueSeconds), createCommand("command", 10)
		lower.OneShot, command.Version = testCase.rule == ruleRepeated, lower.Version+1
		h := newStationHistory(lower, command)
		h.handOut(11, lower)
		h.handOut(12, command)
		if h.disk++; testCase.areWitnessesAway {
			h.interruptWitnesses(14)
		}
		for _, kind := range []eventKind{kindDiskReplaced, kindStarted, kindResumed, kindOnline} {
			h.addEvent(15, event{Kind: kind, Detail: diskEmpty})
		}
		h.handOut(testCase.handoutSeconds, lower)
		h.appendToLog(testCase.commandSeconds, command)
		if count := h.countViolations(testCase.rule); count != testCase.violationCount {
			t.Errorf("%s: %d violations of rule %q, expected %d", testCase.name, count, testCase.rule, testCase.violationCount)
		}
	}
}
