package promises

import (
	"net/http"
	"slices"
	"testing"
	"time"
)

func TestOnlyADeliveredSuccessorExcusesASkip(t *testing.T) {
	command, successor := createCommand("command", 10), createCommand("successor", 20)
	successor.OneShot = false
	refusal := event{Kind: kindPublished, Entry: successor, HTTPStatus: http.StatusServiceUnavailable}
	delivery := event{Kind: kindFollowed, Entry: successor}
	for _, testCase := range []struct {
		name, rule     string
		observed       event
		seconds        time.Duration
		violationCount int
	}{
		{"only signed", ruleSkipped, event{}, 21, 1},
		{"refused", ruleSkipped, refusal, 21, 1},
		{"delivered", ruleSkipped, delivery, 21, 0},
		{"delivered within the command's deadline", ruleArrival, delivery, 21, 0},
		{"delivered after the command's deadline", ruleArrival, delivery, 500, 1},
	} {
		h := newStationHistory(command)
		for witness := range witnessCount {
			h.events = append(h.events, event{Kind: kindHanded, Peer: witness, Entry: command, Detail: actuatorConsumer, Time: 11 * time.Second})
		}
		h.appendToLog(11, command)
		h.addEvent(20, event{Kind: kindSigned, Entry: successor})
		testCase.observed.Time = testCase.seconds * time.Second
		h.events = append(h.events, testCase.observed, event{Kind: kindOffline, Time: testCase.observed.Time + time.Second})
		if count := h.countViolations(testCase.rule); count != testCase.violationCount {
			t.Errorf("%s: %d violations of rule %q, expected %d", testCase.name, count, testCase.rule, testCase.violationCount)
		}
	}
}

// The station joins the zone at 20 s. Each element of steps follows a second later.
func TestEachReturnToTheZoneExcusesOneRepetitionOfASetpoint(t *testing.T) {
	for _, testCase := range []struct {
		steps          []string
		violationCount int
	}{
		{[]string{"first", "second"}, 1},
		{[]string{"first", "leave", "join", "second"}, 0},
		{[]string{"first", "leave", "join", "first"}, 1},
		{[]string{"first", "leave", "join", "second", "second", "second"}, 2},
		{[]string{"first", "leave", "join", "second", "leave", "join", "second"}, 0},
		{[]string{"leave", "join", "first", "second"}, 1},
	} {
		setpoint := createCommand("setpoint", 10)
		setpoint.OneShot, setpoint.TargetGroups = false, []string{zoneGroup}
		h := newStationHistory(setpoint)
		for index, step := range append([]string{"join"}, testCase.steps...) {
			seconds, status := int64(20+index), peerStatus{Generation: 1}
			if setpoint.Attempt = 1 + slices.Index([]string{"first", "second"}, step); setpoint.Attempt > 0 {
				h.addEvent(seconds, event{Kind: kindHanded, Entry: setpoint, Detail: actuatorConsumer})
				h.addEvent(seconds, event{Kind: kindAcknowledged, Entry: setpoint, Detail: actuatorConsumer})
				continue
			}
			if step == "join" {
				status.Groups = []string{zoneGroup}
			}
			h.addEvent(seconds, event{Kind: kindRegrouping})
			h.addEvent(seconds, event{Kind: kindStatus, Status: status})
		}
		if count := h.countViolations(ruleConsumer); count != testCase.violationCount {
			t.Errorf("%q: %d violations of rule %q, expected %d", testCase.steps, count, ruleConsumer, testCase.violationCount)
		}
	}
}

// The command expires at 20 s, and the station has its successor from 15 s on.
func TestFaultExcusesNoExpiredOrStaleAction(t *testing.T) {
	command, successor := createCommand("command", 9), createCommand("successor", 10)
	command.ExpiresAt, successor.OneShot = time.Unix(20, 0), false
	for _, fault := range []string{faultPartition, faultPause, faultFullDisk} {
		for _, rule := range []string{ruleExpired, ruleStale} {
			h := newStationHistory(command, successor)
			h.appendToLog(11, command)
			h.appendToLog(15, successor)
			h.addEvent(16, event{Kind: kindOffline, Detail: fault})
			h.addEvent(500, event{Kind: kindActed, Entry: command})
			h.addEvent(600, event{Kind: kindOnline})
			if count := h.countViolations(rule); count != 1 {
				t.Errorf("fault %q: %d violations of rule %q, expected 1", fault, count, rule)
			}
		}
	}
}

// The witnesses have the lower order from 10 s on. The command is signed at 20 s, and the station has it at 21 s.
func TestCommandWaitsForALowerOrderThatEverySourceHeld(t *testing.T) {
	for _, testCase := range []struct {
		name             string
		handoutSeconds   int64
		hasLaggingSource bool
		violationCount   int
	}{
		{"at once", 21, false, 1},
		{"after the timeout", 31, false, 0},
		{"from a source that lacked the lower order", 21, true, 0},
	} {
		lower, command := createCommand("lower", 10), createCommand("command", 20)
		h := newStationHistory(lower)
		h.addEvent(20, event{Kind: kindSigned, Entry: command})
		for source := range witnessCount + 2 {
			if source < witnessCount || source > witnessCount && testCase.hasLaggingSource {
				h.events = append(h.events, event{Kind: kindFollowed, Peer: source, Entry: command, Time: 20 * time.Second})
			}
		}
		h.appendToLog(21, command)
		h.handOut(testCase.handoutSeconds, command)
		h.appendToLog(35, lower)
		if count := h.countViolations(ruleSkipped); count != testCase.violationCount {
			t.Errorf("%s: %d skipped orders, expected %d", testCase.name, count, testCase.violationCount)
		}
	}
}

// The station runs a command at 12 s and is wiped at 15 s. Its witnesses return at 17 s, and it runs a postdated setpoint at 31 s.
func TestBriefOutageOfWitnessesExcusesNoPostdatedReversal(t *testing.T) {
	lower, command := createCommand("lower", 30), createCommand("command", 10)
	lower.OneShot, command.Version = false, lower.Version+1
	h := newStationHistory(lower, command)
	h.handOut(12, command)
	h.interruptWitnesses(14)
	h.events = append(h.events, event{Kind: kindOnline, Peer: 1, Time: 17 * time.Second})
	h.replaceDisk(15, diskEmpty)
	h.handOut(31, lower)
	if count := h.countViolations(ruleReverted); count != 1 {
		t.Errorf("%d reverted orders, expected 1", count)
	}
}

// The second desk recovers from 15 s on, has an order again at 16 s, and drafts below it at 18 s.
func TestOnlyADeskWithARestoredLogMayDraftBelowAnOrderThatItHeld(t *testing.T) {
	for loss, violationCount := range map[string]int{diskTruncated: 0, diskEmpty: 1} {
		held, drafted := createCommand("held", 10), createCommand("drafted", 9)
		drafted.IsInformed = true
		h := newStationHistory(held)
		h.replaceDisk(15, loss)
		h.appendToLog(16, held)
		h.addEvent(18, event{Kind: kindSigned, Entry: drafted, RequestedAt: 17 * time.Second})
		if count := h.countViolations(ruleRank); count != violationCount {
			t.Errorf("%s disk: %d violations of rule %q, expected %d", loss, count, ruleRank, violationCount)
		}
	}
}
