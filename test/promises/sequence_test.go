package promises

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

// The station has the orders of one subject. Its second disk, if it has one, begins at 100 s.
func TestCheckerJudgesTheSequenceOfASubject(t *testing.T) {
	const station = witnessCount
	orders := map[string]entry{}
	for index, id := range []string{"prime", "run", "stop"} {
		orders[id] = entry{ID: id, Subject: "pump", Generation: 1, Version: int64(index), IsInformed: true, OneShot: id != "run", Targeted: true}
	}
	type step struct {
		seconds    int
		action, id string
	}
	for _, testCase := range []struct {
		name     string
		steps    []step
		expected []string
	}{
		{"in sequence", []step{{1, "log", "stop"}, {2, "log", "run"}, {3, "actuate", "run"}, {4, "actuate", "stop"}}, nil},
		{"late setpoint skipped", []step{{1, "log", "stop"}, {2, "actuate", "stop"}, {3, "log", "run"}}, nil},
		{"late setpoint handed out", []step{{1, "log", "stop"}, {2, "actuate", "stop"}, {3, "log", "run"}, {4, "actuate", "run"}}, []string{ruleReverted}},
		{"unread setpoint overtaken", []step{{1, "log", "stop"}, {2, "log", "run"}, {3, "actuate", "stop"}}, []string{ruleSkipped}},
		{"late command skipped", []step{{1, "log", "stop"}, {2, "actuate", "stop"}, {3, "log", "prime"}}, nil},
		{"late command handed out", []step{{1, "log", "stop"}, {2, "actuate", "stop"}, {3, "log", "prime"}, {4, "actuate", "prime"}}, []string{ruleReverted}},
		{"command after a setpoint", []step{{1, "log", "run"}, {2, "actuate", "run"}, {3, "log", "prime"}, {4, "actuate", "prime"}}, []string{ruleReverted}},
		{"recovered command", []step{{1, "log", "stop"}, {2, "actuate", "stop"}, {101, "log", "run"}, {102, "log", "stop"}}, nil},
		{"recovered command undone", []step{{1, "log", "stop"}, {2, "actuate", "stop"}, {101, "log", "run"}, {102, "actuate", "run"}, {103, "log", "stop"}}, []string{ruleReverted}},
		{"recovered setpoint overtaken", []step{{101, "log", "run"}, {102, "log", "stop"}, {103, "actuate", "stop"}}, []string{ruleSkipped}},
		{"command that never arrived", []step{{101, "log", "run"}}, []string{ruleSkipped}},
	} {
		var events []event
		for _, order := range orders {
			events = append(events, event{Kind: kindSigned, Entry: order})
			for witness := range witnessCount {
				events = append(events, event{Kind: kindFollowed, Peer: witness, Entry: order})
			}
		}
		final := event{Kind: kindFinalLog, Peer: station, Time: 200 * time.Second}
		events = append(events, event{Kind: kindOnline, Peer: station})
		for _, s := range testCase.steps {
			if s.seconds > 100 && final.Disk == 0 {
				final.Disk, final.Log = 1, nil
				for _, kind := range []eventKind{kindDiskReplaced, kindCursorRefused, kindStarted, kindOnline, kindResumed} {
					events = append(events, event{Kind: kind, Peer: station, Disk: 1, Time: 100 * time.Second, WallTime: time.Unix(100, 0), Detail: diskEmpty})
				}
			}
			at := time.Duration(s.seconds) * time.Second
			observed := event{Kind: kindHanded, Peer: station, Disk: final.Disk, Time: at, RequestedAt: at, Entry: orders[s.id], Detail: actuatorConsumer}
			if observed.Entry.Attempt, observed.Entry.Sequence = 1, len(final.Log)+1; s.action == "log" {
				final.Log, observed.Detail = append(final.Log, observed.Entry), archiveConsumer
				followed := observed
				followed.Kind = kindFollowed
				events = append(events, followed)
			}
			events = append(events, observed)
		}
		slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.Time, b.Time) })
		found := slices.DeleteFunc(checkHistory(append(events, final)).violations, func(v violation) bool { return v.rule != ruleReverted && v.rule != ruleSkipped })
		if !slices.EqualFunc(found, testCase.expected, func(v violation, rule string) bool { return v.rule == rule }) {
			t.Errorf("%s: violations %+v, expected the rules %q", testCase.name, found, testCase.expected)
		}
	}
}

// stationHistory builds the history of a station whose witnesses hold every order from the start.
type stationHistory struct {
	events []event
	log    []entry
	disk   int
}

func newStationHistory(orders ...entry) *stationHistory {
	h := &stationHistory{}
	for peer := range witnessCount + 1 {
		h.events = append(h.events, event{Kind: kindStarted, Peer: peer}, event{Kind: kindOnline, Peer: peer}, event{Kind: kindResumed, Peer: peer})
	}
	for _, order := range orders {
		h.addEvent(10, event{Kind: kindSigned, Entry: order})
		for witness := range witnessCount {
			h.events = append(h.events, event{Kind: kindFollowed, Peer: witness, Entry: order, Time: 10 * time.Second})
		}
	}
	return h
}

func (h *stationHistory) addEvent(seconds int64, observed event) {
	observed.Peer, observed.Disk = witnessCount, h.disk
	observed.Time, observed.WallTime = time.Duration(seconds)*time.Second, time.Unix(seconds, 0)
	h.events = append(h.events, observed)
}

func (h *stationHistory) appendToLog(seconds int64, order entry) {
	order.Sequence, order.DeliveredAt = len(h.log)+1, time.Unix(seconds, 0)
	h.log = append(h.log, order)
	h.addEvent(seconds, event{Kind: kindFollowed, Entry: order})
}

func (h *stationHistory) handOut(seconds int64, order entry) {
	order.Attempt = 1
	h.addEvent(seconds, event{Kind: kindHanded, Entry: order, Detail: actuatorConsumer, RequestedAt: time.Duration(seconds) * time.Second})
}

// replaceDisk starts the station on a disk with the given loss. An image is from 5 s.
func (h *stationHistory) replaceDisk(seconds int64, loss string) {
	h.disk, h.log = h.disk+1, nil
	for _, kind := range []eventKind{kindDiskReplaced, kindCursorRefused, kindStarted, kindResumed, kindOnline} {
		h.addEvent(seconds, event{Kind: kind, Detail: loss, RequestedAt: 5 * time.Second})
	}
}

// interruptWitnesses takes two of the three witnesses offline.
func (h *stationHistory) interruptWitnesses(seconds time.Duration) {
	for witness := 1; witness < witnessCount; witness++ {
		h.events = append(h.events, event{Kind: kindOffline, Peer: witness, Time: seconds * time.Second})
	}
}

func (h *stationHistory) countViolations(rule string) int {
	h.addEvent(1000, event{Kind: kindFinalLog, Log: h.log})
	slices.SortStableFunc(h.events, func(a, b event) int { return cmp.Compare(a.Time, b.Time) })
	return len(slices.DeleteFunc(checkHistory(h.events).violations, func(found violation) bool { return found.rule != rule }))
}

func createCommand(id string, issueSeconds int64) entry {
	issuedAt := time.Unix(issueSeconds, 0)
	return entry{ID: id, Subject: "pump", Generation: 1, OneShot: true, IssuedAt: issuedAt, Version: issuedAt.UnixMilli()}
}

func TestInterruptedCommandNeedsALostRequestAndAReport(t *testing.T) {
	first, second := createCommand("first", 10), createCommand("second", 10)
	second.Subject = "gate"
	for _, testCase := range []struct {
		name         string
		lostSeconds  []int64
		reason       string
		skippedCount int
	}{
		{"two crashes", []int64{12, 13}, "the result is unknown", 0},
		{"one crash", []int64{12}, "the result is unknown", 1},
		{"crashes before the commands", []int64{8, 9}, "the result is unknown", 2},
		{"no report", []int64{12, 13}, "", 2},
	} {
		h := newStationHistory(first, second)
		for _, seconds := range testCase.lostSeconds {
			h.addEvent(seconds, event{Kind: kindRequestLost})
		}
		for _, command := range []entry{first, second} {
			h.appendToLog(11, command)
			h.addEvent(20, event{Kind: kindSurveyed, Entry: command, Detail: "failed", Reason: testCase.reason})
		}
		if count := h.countViolations(ruleSkipped); count != testCase.skippedCount {
			t.Errorf("%s: %d skipped commands, expected %d", testCase.name, count, testCase.skippedCount)
		}
	}
}

// The station restarts at 20 s, and has the lower command at 21 s and the higher one at 30 s.
func TestCommandOvertakesAnOrderInTheLogOnlyIfThatWaits(t *testing.T) {
	for _, testCase := range []struct {
		name                         string
		issueSeconds, handoutSeconds int64
		areWitnessesAway, isRight    bool
	}{
		{"waits for nothing", 10, 40, false, false},
		{"waits for witnesses", 10, 40, true, true},
		{"waits for witnesses, overtaken at once", 10, 31, true, false},
		{"needs no witness", 25, 40, true, false},
		{"waits for its issue time", 45, 40, false, true},
	} {
		lower, higher := createCommand("lower", testCase.issueSeconds), createCommand("higher", 29)
		higher.Version, higher.IsInformed = lower.Version+100_000, true
		h := newStationHistory(lower, higher)
		if testCase.areWitnessesAway {
			h.interruptWitnesses(15)
		}
		h.addEvent(20, event{Kind: kindStarted})
		h.appendToLog(21, lower)
		h.appendToLog(30, higher)
		h.handOut(testCase.handoutSeconds, higher)
		if count := h.countViolations(ruleSkipped); (count == 0) != testCase.isRight {
			t.Errorf("%s: %d skipped commands, expected none: %t", testCase.name, count, testCase.isRight)
		}
	}
}

// An image from 5 s is restored at 50 s, after which the station gets a lower order than before.
func TestImageExcusesOnlyASetpointAndOnlyWithoutAnInformedWitness(t *testing.T) {
	type outage struct {
		peer                     int
		startSeconds, endSeconds int64
	}
	const station = witnessCount
	twoAway := []outage{{1, 40, 900}, {2, 40, 900}}
	for _, testCase := range []struct {
		name                             string
		isOneShot                        bool
		outages                          []outage
		confirmedSeconds, handoutSeconds int64
		isExcused                        bool
	}{
		{"all witnesses serve", false, nil, 900, 65, false},
		{"one witness serves", false, twoAway, 900, 65, false},
		{"that witness has missed the replaced start", false, append(twoAway, outage{0, 6, 45}), 900, 65, true},
		{"all witnesses are away", false, append(twoAway, outage{0, 40, 900}), 900, 65, true},
		{"one of them returns in time", false, append(twoAway, outage{0, 40, 55}), 900, 65, false},
		{"the station is cut off", false, []outage{{station, 51, 900}}, 900, 65, true},
		{"a command at that station", true, []outage{{station, 51, 900}}, 900, 65, false},
		{"before the end of the wait", false, []outage{{station, 51, 900}}, 900, 59, false},
		{"cut off after the confirmation", false, []outage{{station, 53, 900}}, 52, 65, false},
		{"cut off after the wait", false, []outage{{station, 60, 900}}, 900, 65, false},
		{"cut off for a second", false, []outage{{station, 53, 54}}, 900, 65, false},
	} {
		lower, higher := createCommand("lower", 9), createCommand("higher", 10)
		lower.OneShot = testCase.isOneShot
		h := newStationHistory(lower, higher)
		h.handOut(11, higher)
		h.replaceDisk(50, diskImage)
		for _, away := range testCase.outages {
			h.events = append(h.events, event{Kind: kindOffline, Peer: away.peer, Disk: away.peer / station, Time: time.Duration(away.startSeconds) * time.Second},
				event{Kind: kindOnline, Peer: away.peer, Disk: away.peer / station, Time: time.Duration(away.endSeconds) * time.Second})
		}
		h.addEvent(testCase.confirmedSeconds, event{Kind: kindStatus})
		h.handOut(testCase.handoutSeconds, lower)
		if count := h.countViolations(ruleReverted); (count == 0) != testCase.isExcused {
			t.Errorf("%s: %d reverted orders, expected none: %t", testCase.name, count, testCase.isExcused)
		}
	}
}

// The station is wiped at 20 s and starts again at 40 s. The command is issued at 30 s.
func TestSecondStartDatesTheFenceOnlyIfTheFirstLackedTheTime(t *testing.T) {
	for awaited, expectedCount := range map[string]int{"clock": 0, "recovery": 1} {
		command := createCommand("command", 30)
		h := newStationHistory(command)
		h.disk++
		for _, kind := range []eventKind{kindDiskReplaced, kindStarted, kindResumed} {
			h.addEvent(20, event{Kind: kind, Detail: diskEmpty})
		}
		h.addEvent(21, event{Kind: kindStatus, Status: peerStatus{Evidence: evidence{Awaited: []string{awaited}}}})
		h.addEvent(40, event{Kind: kindStarted})
		h.addEvent(41, event{Kind: kindStatus})
		h.appendToLog(42, command)
		if count := h.countViolations(ruleSkipped); count != expectedCount {
			t.Errorf("the first start awaits %s: %d skipped commands, expected %d", awaited, count, expectedCount)
		}
	}
}

// An image is restored at 50 s with all witnesses online. The station is partitioned for 1 s, long after its registration.
func TestLateFaultExcusesNoReversalOnAnImage(t *testing.T) {
	lower, higher := createCommand("lower", 9), createCommand("higher", 10)
	lower.OneShot = false
	h := newStationHistory(lower, higher)
	h.handOut(11, higher)
	h.disk++
	for _, kind := range []eventKind{kindDiskReplaced, kindStarted, kindResumed, kindOnline} {
		h.addEvent(50, event{Kind: kind, Detail: diskImage, RequestedAt: 5 * time.Second})
	}
	h.addEvent(500, event{Kind: kindOffline, Detail: "partition"})
	h.addEvent(501, event{Kind: kindOnline})
	h.handOut(600, lower)
	if count := h.countViolations(ruleReverted); count != 1 {
		t.Errorf("%d reverted orders, expected 1", count)
	}
}

// The station runs a command at 11 s, starts on an empty disk at 15 s, and gets a lower setpoint at 60 s.
func TestUnsuppliedOrderExcusesALowerOneOnlyUntilItCanArrive(t *testing.T) {
	const oneIsDown = "one of the two is down, so the third has answered"
	for _, testCase := range []struct {
		name string
		// Two witnesses have the command from witnessSeconds on, and the new log from logSeconds on.
		witnessSeconds, logSeconds int64
		// partitioned are the peers that are cut off from 14 to 50 s.
		partitioned    []int
		violationCount int
	}{
		{"the witnesses lack it", 20, 70, nil, 0},
		{oneIsDown, 20, 70, nil, 1},
		{"the witnesses have it", 14, 70, nil, 1},
		{"it has arrived", 20, 30, nil, 1},
		{"they have it before they can answer", 20, 70, []int{witnessCount}, 1},
		{"they can answer in the partition", 55, 70, []int{1, 2, witnessCount}, 0},
		{"they lack it after the partition", 55, 70, []int{witnessCount}, 0},
	} {
		lower, command := createCommand("lower", 9), createCommand("command", 10)
		lower.OneShot = false
		h := newStationHistory(lower, command)
		for index, observed := range h.events {
			if observed.Kind == kindFollowed && observed.Peer != controlRoomIndex && observed.Entry.ID == command.ID {
				h.events[index].Time = time.Duration(testCase.witnessSeconds) * time.Second
			}
		}
		h.handOut(11, command)
		if testCase.name == oneIsDown {
			h.events = append(h.events, event{Kind: kindStopped, Peer: 2, Time: 12 * time.Second})
		}
		for _, index := range testCase.partitioned {
			h.events = append(h.events, event{Kind: kindOffline, Peer: index, Time: 14 * time.Second, Detail: faultPartition},
				event{Kind: kindOnline, Peer: index, Disk: index / witnessCount, Time: 50 * time.Second})
		}
		h.disk++
		for _, kind := range []eventKind{kindDiskReplaced, kindStarted, kindResumed} {
			h.addEvent(15, event{Kind: kind, Detail: diskEmpty})
		}
		h.appendToLog(testCase.logSeconds, command)
		h.handOut(60, lower)
		if count := h.countViolations(ruleReverted); count != testCase.violationCount {
			t.Errorf("%s: %d reverted orders, expected %d", testCase.name, count, testCase.violationCount)
		}
	}
}

// The station starts on an empty disk at 100 s. Peer 4 fetches the setpoint of its backlog at 160 s.
func TestThirdPeerDoesNotShortenTheWaitForWitnesses(t *testing.T) {
	for _, testCase := range []struct {
		// If areWitnessesAway, they return at 150 s.
		areWitnessesAway bool
		handoutSeconds   int64
		violationCount   int
	}{{false, 190, 0}, {false, 191, 1}, {true, 270, 0}, {true, 281, 1}} {
		setpoint := createCommand("setpoint", 10)
		setpoint.OneShot = false
		h := newStationHistory(setpoint)
		if testCase.areWitnessesAway {
			h.interruptWitnesses(90)
			h.events = append(h.events, event{Kind: kindOnline, Peer: 1, Time: 150 * time.Second})
		}
		h.events = append(h.events, event{Kind: kindOnline, Peer: 4, Time: 155 * time.Second}, event{Kind: kindFollowed, Peer: 4, Entry: setpoint, Time: 160 * time.Second})
		h.addEvent(11, event{Kind: kindOffline})
		h.disk++
		for _, kind := range []eventKind{kindDiskReplaced, kindStarted, kindResumed} {
			h.addEvent(100, event{Kind: kind, Detail: diskEmpty})
		}
		h.appendToLog(100, setpoint)
		h.addEvent(101, event{Kind: kindOnline})
		h.handOut(testCase.handoutSeconds, setpoint)
		for index := range 5 { // The other peers act at once.
			if index != witnessCount {
				h.events = append(h.events, event{Kind: kindHanded, Peer: index, Entry: setpoint, Detail: actuatorConsumer, Time: 10 * time.Second})
			}
		}
		if count := h.countViolations(ruleArrival); count != testCase.violationCount {
			t.Errorf("%+v: %d late handouts", testCase, count)
		}
	}
}
