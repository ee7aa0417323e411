package checker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// The orders of newValveFixture.
const (
	openOrder = iota
	closeOrder
	earlyCommand
	lateCommand
)

// newValveFixture publishes two orders of one subject and a one-shot command, restarts the station at 60 s, and
// publishes another command at 71 s. The entry peer is the station's only witness.
func newValveFixture(t *testing.T, disk scenario.Disk, events ...scenario.Event) *fixture {
	t.Helper()
	f := newFixture(t, nil, append(events, newPublish(1, 100), newPublish(2, 100), newPublish(3, 100),
		newStop(50, "station"), newStart(60, "station", disk), newPublish(71, 100))...)
	orders := f.plan.Orders
	orders[closeOrder].Subject, orders[earlyCommand].IsOneShot, orders[lateCommand].IsOneShot = orders[openOrder].Subject, true, true
	return f
}

// step is one event at the station.
type step struct {
	seconds    float64
	event      string
	orderIndex int
}

func (f *fixture) recordSteps(steps ...step) {
	for _, s := range steps {
		switch at := scenario.ConvertSeconds(s.seconds); s.event {
		case "header":
			f.RecordHeader(stationPeer, at, getID(s.orderIndex))
		case "log":
			f.appendToLog(s.orderIndex, s.seconds, stationPeer)
		case "handout":
			f.handOut(s.orderIndex, s.seconds, stationPeer)
		case "delivery":
			f.deliver(s.orderIndex, s.seconds, stationPeer)
		case "late at the relay":
			f.peers[relayPeer].deliveries[s.orderIndex].at = at
		case "interruption":
			f.RecordInterruption(stationPeer, at)
		default:
			f.recordSkip(s)
		}
	}
}

// recordSkip takes the name of a SkipReason as the event. It appends the order to the log if that lacks it.
func (f *fixture) recordSkip(s step) {
	at := scenario.ConvertSeconds(s.seconds)
	if !f.wasHeld(stationPeer, s.orderIndex, at) {
		f.appendToLog(s.orderIndex, s.seconds, stationPeer)
	}
	for reason := range SkipInterrupted + 1 {
		if reason.String() == s.event {
			f.RecordSkip(stationPeer, at, getID(s.orderIndex), reason)
			return
		}
	}
	f.t.Fatalf("unknown event %q", s.event)
}

func TestCheckerFindsEachConsumerViolation(t *testing.T) {
	kept, empty := scenario.DiskKept, scenario.DiskEmpty
	inOrder := []step{{4, "delivery", openOrder}, {5, "delivery", closeOrder}}
	recovered := []step{{61, "log", openOrder}, {62, "delivery", closeOrder}, {63, "fenced", earlyCommand}}
	replayed := []step{{61, "delivery", openOrder}, {62, "delivery", closeOrder}, {63, "delivery", earlyCommand}}
	for name, test := range map[string]struct {
		disk scenario.Disk
		// before precedes the restart and after follows it. late replaces the delivery of lateCommand at 72 s.
		before, after, late []step
		// isWitnessLate makes the orders before the restart reach the witness after it.
		isWitnessLate             bool
		expected                  Violations
		missedCount, outsideCount int
	}{
		"in order":                    {disk: kept, before: inOrder},
		"superseded order skipped":    {disk: kept, before: []step{{4, "delivery", closeOrder}, {5, "log", openOrder}}},
		"current order withheld":      {disk: kept, before: []step{{4, "delivery", openOrder}, {5, "log", closeOrder}}, expected: Violations{Skipped: 1}, missedCount: 1},
		"late handout":                {disk: kept, before: []step{{4, "delivery", openOrder}, {5, "log", closeOrder}, {33, "handout", closeOrder}}, missedCount: 1},
		"reverted":                    {disk: kept, before: []step{{4, "delivery", closeOrder}, {5, "delivery", openOrder}}, expected: Violations{Reverted: 1, Stale: 1}},
		"stale after a header":        {disk: kept, before: append([]step{{3, "header", closeOrder}}, inOrder...), expected: Violations{Stale: 1}},
		"header before a restart":     {disk: kept, after: append([]step{{49, "header", closeOrder}}, replayed[:2]...), expected: Violations{Stale: 1}, missedCount: 2},
		"header too late to save":     {disk: kept, after: append([]step{{49.9, "header", closeOrder}}, replayed[:2]...), missedCount: 2},
		"setpoint again":              {disk: kept, before: inOrder, after: []step{{61, "handout", closeOrder}}, expected: Violations{Repeated: 1}},
		"acknowledgement lost":        {disk: kept, before: []step{inOrder[0], {5, "log", closeOrder}, {48, "handout", closeOrder}}, after: []step{{61, "handout", closeOrder}}, missedCount: 1},
		"setpoint twice after a wipe": {disk: empty, before: inOrder, after: append(recovered, step{64, "handout", closeOrder}), expected: Violations{Repeated: 1}},
		"repeated":                    {disk: kept, before: inOrder, after: []step{{61, "handout", earlyCommand}}, expected: Violations{Repeated: 1}},
		"repeated without witness":    {disk: kept, before: inOrder, after: []step{{61, "handout", earlyCommand}}, isWitnessLate: true, expected: Violations{Repeated: 1}},
		"recovered":                   {disk: empty, before: inOrder, after: recovered},
		"replayed after a wipe":       {disk: empty, before: inOrder, after: replayed, expected: Violations{Reverted: 1, Repeated: 1}},
		"outside the assumption":      {disk: empty, before: inOrder, after: replayed, isWitnessLate: true, expected: Violations{Repeated: 1}, outsideCount: 1},
		"reverted after the higher order has arrived": {
			disk: empty, before: inOrder, after: []step{{61, "log", closeOrder}, {62, "delivery", openOrder}, {62, "handout", closeOrder}, recovered[2]},
			isWitnessLate: true, expected: Violations{Reverted: 1, Stale: 1},
		},
		"silent skip": {
			disk: empty, before: inOrder, after: []step{recovered[0], recovered[1], {63, "unreported", earlyCommand}}, expected: Violations{Skipped: 1}, missedCount: 1,
		},
		"new command skipped":  {disk: empty, before: inOrder, after: recovered, late: []step{{72, "fenced", lateCommand}}, expected: Violations{Skipped: 1}, missedCount: 1},
		"new command withheld": {disk: empty, before: inOrder, after: recovered, late: []step{{72, "log", lateCommand}}, expected: Violations{Skipped: 1}, missedCount: 1},
		"new command late":     {disk: kept, before: inOrder, late: []step{{200, "delivery", lateCommand}}, missedCount: 1},
	} {
		f := newValveFixture(t, test.disk)
		for orderIndex, order := range f.plan.Orders {
			f.deliver(orderIndex, order.At.Seconds(), relayPeer)
			f.deliver(orderIndex, max(order.At.Seconds(), 61*float64(countTrue(test.isWitnessLate))), entryPeer)
		}
		if test.late == nil {
			test.late = []step{{72, "delivery", lateCommand}}
		}
		for _, steps := range [][]step{test.before, {{33, "delivery", earlyCommand}}, test.after, test.late} {
			f.recordSteps(steps...)
		}
		result := f.evaluate()
		if missedCount := result.Groups[stationPeer].MissedCount; result.Violations != test.expected || missedCount != test.missedCount || result.OutsideAssumptionCount != test.outsideCount {
			t.Errorf("%s: %v, %d missed and %d outside the assumption; expected %v, %d and %d",
				name, result.Violations, missedCount, result.OutsideAssumptionCount, test.expected, test.missedCount, test.outsideCount)
		}
	}
}

func TestHistoryCountsAsHandedOutBeforeAWipe(t *testing.T) {
	f := newFixture(t, &scenario.History{Stream: scenario.NewStream(3, 100), Days: 0.5}, newStop(1, "relay"), newStart(2, "relay", scenario.DiskEmpty))
	f.plan.Orders[closeOrder].Subject, f.plan.Orders[earlyCommand].IsOneShot = f.plan.Orders[openOrder].Subject, true
	for orderIndex := range f.plan.Orders {
		f.deliver(orderIndex, float64(3+orderIndex), relayPeer)
	}
	if actual, expected := f.evaluate().Violations, (Violations{Reverted: 1, Expired: 1, Repeated: 1}); actual != expected {
		t.Errorf("%v, expected %v", actual, expected)
	}
}

// The witness is stopped from 55 s to 300 s, so the consumer has until 420 s, and the log until 180 s.
func TestDeadlinesApplyToTheLogWhileTheWitnessesAreUnreachable(t *testing.T) {
	for _, test := range []struct {
		witnessStopSeconds, logSeconds, handoutSeconds float64
		missedCount                                    int
	}{{55, 180, 420, 0}, {55, 181, 301, 1}, {55, 61, 421, 1}, {179, 61, 420, 0}, {181, 61, 301, 1}} {
		f := newFixture(t, nil, newStop(0, "station"), newPublish(1, 100), newStart(60, "station", scenario.DiskEmpty),
			newStop(test.witnessStopSeconds, "entry"), newStart(300, "entry", scenario.DiskKept))
		f.deliverUpstream()
		f.recordSteps(step{test.logSeconds, "log", 0})
		isLate := test.logSeconds > 180 || test.witnessStopSeconds > 180
		const now = 300 * time.Second
		if missedCount := f.Evaluate(now).Groups[stationPeer].MissedCount; missedCount != countTrue(isLate) || f.CountPending(now) != 1 {
			t.Errorf("%+v: %d pairs are missed and %d pending at 300 s, expected %d and 1", test, missedCount, f.CountPending(now), countTrue(isLate))
		}
		f.recordSteps(step{test.handoutSeconds, "handout", 0})
		if missedCount := f.evaluate().Groups[stationPeer].MissedCount; missedCount != test.missedCount {
			t.Errorf("%+v: %d missed", test, missedCount)
		}
	}
}

func TestRecoveringWitnessIsNoPartOfAMajority(t *testing.T) {
	s := scenario.New("test", 10)
	for _, name := range []string{"wiped", "stopped", "intact", "station"} {
		group := scenario.NewGroup(name, 1, scenario.NewLink(1000, 1000, 5))
		group.SeedCount = countTrue(name != "station")
		s.Groups = append(s.Groups, group)
	}
	s.Events = []scenario.Event{
		newStop(1, "wiped"), newStop(1, "stopped"), newStop(1, "station"), newStart(2, "wiped", scenario.DiskEmpty),
		newStart(3, "station", scenario.DiskEmpty), newStart(100, "stopped", scenario.DiskKept), newStop(200, "stopped"),
	}
	plan, err := scenario.Expand(s)
	if err != nil {
		t.Fatal(err)
	}
	e := New(plan).evaluatePeers(plan.End, true)
	if times := e.listMajorityTimes(3); times.Contains(99*time.Second) || !times.Covers(scenario.Interval{Start: 100 * time.Second, End: scenario.Forever}) {
		t.Errorf("the station can reach a majority in %v, expected from 100 s on", times)
	}
}

func TestConfirmationNeedsAWitnessThatStoredTheOrder(t *testing.T) {
	for witnessSeconds, expected := range map[float64]Violations{2: {}, 4: {FalseConfirmation: 1}} {
		f := newFixture(t, nil, scenario.NewPublishEvent(1, "relay", 1, scenario.NewStream(1, 100)))
		f.deliver(0, 1, relayPeer, stationPeer)
		f.deliver(0, witnessSeconds, entryPeer)
		f.RecordConfirmation(scenario.Action{At: 3 * time.Second, Type: scenario.ActionPublish, Peer: relayPeer})
		if actual := f.evaluate().Violations; actual != expected {
			t.Errorf("witness stores the order at %g s: %v, expected %v", witnessSeconds, actual, expected)
		}
	}
}

func TestCommandMayBeSkippedOnlyOnceItHasExpiredAndNeverRunsThen(t *testing.T) {
	for last, expected := range map[step]Violations{
		{3600, "expired", 0}: {Skipped: 1}, {3601, "expired", 0}: {}, {3601, "delivery", 0}: {}, {3601.1, "delivery", 0}: {Expired: 1},
		{3600, "log", 0}: {Skipped: 1},
	} {
		f := newFixture(t, nil, newStop(0, "station"), newPublish(1, 100), newStart(3599, "station", scenario.DiskKept))
		f.plan.Orders[0].IsOneShot = true
		f.deliverUpstream()
		f.recordSteps(last)
		if actual := f.evaluate().Violations; actual != expected {
			t.Errorf("%+v: %v, expected %v", last, actual, expected)
		}
	}
}

// newSubjectFixture publishes one order of a single subject each second from 1 s. kinds has a c for each command, and an s
// for each setpoint.
func newSubjectFixture(t *testing.T, kinds string, events ...scenario.Event) *fixture {
	t.Helper()
	for index := len(slices.DeleteFunc(slices.Clone(events), func(event scenario.Event) bool { return event.Count == 0 })); index < len(kinds); index++ {
		events = append(events, newPublish(float64(len(kinds)-index), 100))
	}
	f := newFixture(t, nil, events...)
	for index := range f.plan.Orders {
		f.plan.Orders[index].Subject, f.plan.Orders[index].IsOneShot = "pump", kinds[index] == 'c'
	}
	f.deliverUpstream()
	return f
}

// expectation is the judgement of the station.
type expectation struct {
	violations  Violations
	outcomes    Outcomes
	missedCount int
}

func (f *fixture) requireJudgement(name string, expected expectation) {
	f.t.Helper()
	result := f.evaluate()
	station := &result.Groups[stationPeer]
	if actual := (expectation{result.Violations, station.Outcomes, station.MissedCount}); actual != expected {
		f.t.Errorf("%s: %v, %s and %d missed; expected %v, %s and %d", name, actual.violations, actual.outcomes.Describe(), actual.missedCount,
			expected.violations, expected.outcomes.Describe(), expected.missedCount)
	}
}

var (
	wrongSkip = expectation{violations: Violations{Skipped: 1}, missedCount: 1}
	overtaken = expectation{outcomes: Outcomes{Overtaken: 1}}
	reverted  = expectation{violations: Violations{Reverted: 1}}
)

func TestCheckerJudgesTheSequenceOfASubject(t *testing.T) {
	for name, test := range map[string]struct {
		kinds    string
		steps    []step
		expected expectation
	}{
		"in sequence":              {"csc", []step{{4, "delivery", 0}, {5, "delivery", 1}, {6, "delivery", 2}}, expectation{}},
		"setpoint after a command": {"sc", []step{{4, "delivery", 1}, {5, "delivery", 0}}, reverted},
		"command after a command":  {"cc", []step{{4, "delivery", 1}, {5, "delivery", 0}}, reverted},
		"command after a setpoint": {"cs", []step{{4, "delivery", 1}, {5, "delivery", 0}}, expectation{violations: Violations{Reverted: 1, Stale: 1}}},
		"stale command":            {"cs", []step{{3, "header", 1}, {4, "delivery", 0}, {5, "delivery", 1}}, expectation{violations: Violations{Stale: 1}}},
		"superseded command":       {"cs", []step{{4, "delivery", 1}, {5, "superseded", 0}}, expectation{}},
		"superseded by a command":  {"sc", []step{{4, "delivery", 1}, {5, "superseded", 0}}, wrongSkip},
		"superseded too early":     {"ss", []step{{1.5, "superseded", 0}, {4, "delivery", 1}}, expectation{violations: Violations{Skipped: 1}}},
		"overtaken, not named":     {"sc", []step{{3, "late at the relay", 0}, {4, "delivery", 1}, {5, "overtaken", 0}}, overtaken},
		"name ignored":             {"sc", []step{{4, "delivery", 1}, {5, "overtaken", 0}}, wrongSkip},
		"overtaken silently":       {"sc", []step{{4, "delivery", 1}, {5, "unreported", 0}}, wrongSkip},
		"overtaken, no receipt":    {"sc", []step{{4, "delivery", 1}, {5, "log", 0}}, wrongSkip},
		"overtaken by nothing":     {"sc", []step{{4, "overtaken", 0}, {5, "delivery", 1}}, wrongSkip},
		"overtaken in the log":     {"cc", []step{{3, "log", 0}, {4, "delivery", 1}, {5, "overtaken", 0}}, wrongSkip},
		"named, and in time":       {"cc", []step{{3, "header", 0}, {4, "delivery", 1}, {13.9, "overtaken", 0}}, wrongSkip},
		"named, and too late":      {"cc", []step{{3, "header", 0}, {4, "log", 1}, {14, "handout", 1}, {14.1, "overtaken", 0}}, overtaken},
		"fenced on a kept disk":    {"c", []step{{4, "fenced", 0}}, wrongSkip},
		"interrupted":              {"c", []step{{4, "interruption", 0}, {5, "interrupted", 0}}, expectation{outcomes: Outcomes{Interrupted: 1}}},
		"interrupted silently":     {"c", []step{{4, "interruption", 0}, {5, "unreported", 0}}, wrongSkip},
		"interrupted, no crash":    {"c", []step{{5, "interrupted", 0}}, wrongSkip},
		"crash before the command": {"c", []step{{0.5, "interruption", 0}, {5, "interrupted", 0}}, wrongSkip},
		"interrupted setpoint":     {"s", []step{{4, "interruption", 0}, {5, "interrupted", 0}}, wrongSkip},
		"one crash, two commands": {
			"cc", []step{{4, "interruption", 0}, {5, "interrupted", 0}, {5, "interrupted", 1}},
			expectation{Violations{Skipped: 1}, Outcomes{Interrupted: 1}, 1},
		},
		"overtaken by an interrupted command": {
			"sc", []step{{3, "late at the relay", 0}, {4, "interruption", 0}, {5, "interrupted", 1}, {6, "overtaken", 0}},
			expectation{outcomes: Outcomes{Interrupted: 1, Overtaken: 1}},
		},
	} {
		f := newSubjectFixture(t, test.kinds)
		f.recordSteps(test.steps...)
		f.requireJudgement(name, test.expected)
	}
}

// The station is wiped at 60 s, and the last order is published at lastSeconds.
func TestFenceCoversEarlierCommandsAndTheSetpointsBelowThem(t *testing.T) {
	for name, test := range map[string]struct {
		kinds       string
		lastSeconds float64
		steps       []step
		expected    expectation
	}{
		"withheld setpoint":   {"sc", 2, []step{{61, "fenced", 1}, {62, "fenced", 0}}, expectation{outcomes: Outcomes{Fenced: 2}}},
		"withheld silently":   {"sc", 2, []step{{61, "fenced", 1}, {62, "unreported", 0}}, expectation{Violations{Skipped: 1}, Outcomes{Fenced: 1}, 1}},
		"undone command":      {"sc", 2, []step{{4, "delivery", 0}, {5, "delivery", 1}, {61, "delivery", 0}, {62, "fenced", 1}}, expectation{Violations{Reverted: 1}, Outcomes{Fenced: 1}, 0}},
		"setpoint above":      {"cs", 2, []step{{61, "fenced", 1}, {62, "superseded", 0}}, wrongSkip},
		"within the margin":   {"c", 70, []step{{72, "fenced", 0}}, expectation{outcomes: Outcomes{Fenced: 1}}},
		"after the margin":    {"c", 70.1, []step{{72, "fenced", 0}}, wrongSkip},
		"below one that ran":  {"sc", 65, []step{{61, "log", 0}, {66, "delivery", 1}, {67, "fenced", 0}}, wrongSkip},
		"below a new command": {"sc", 71, []step{{71.5, "fenced", 0}, {72, "delivery", 1}}, wrongSkip},
	} {
		f := newSubjectFixture(t, test.kinds, newStop(10, "station"), newStart(60, "station", scenario.DiskEmpty), newPublish(test.lastSeconds, 100))
		f.recordSteps(test.steps...)
		f.requireJudgement(name, test.expected)
	}
}

// The station starts at 60 s, and its witness is stopped until 300 s. The order is in the log at 71 s.
func TestWaitForWitnessesCoversOnlyOrdersThatNeedThem(t *testing.T) {
	held, missed := expectation{outcomes: Outcomes{HeldForWitness: 1}}, expectation{missedCount: 1}
	kept, empty := scenario.DiskKept, scenario.DiskEmpty
	for _, test := range []struct {
		kind                               string
		disk                               scenario.Disk
		publishSeconds, witnessStopSeconds float64
		isSynchronized                     bool
		expected                           expectation
	}{
		{"s", kept, 5, 55, true, missed}, {"c", kept, 5, 55, true, held}, {"s", empty, 5, 55, true, held},
		{"c", kept, 70, 55, true, missed}, {"s", empty, 70, 55, true, missed}, {"c", empty, 70, 55, true, missed},
		{"s", kept, 70, 55, false, missed}, {"c", kept, 70, 55, false, held}, {"s", empty, 70, 55, false, held},
		{"c", kept, 70, 95, false, missed}, {"s", empty, 70, 95, false, missed},
	} {
		publish := scenario.NewPublishEvent(test.publishSeconds, "relay", 1, scenario.NewStream(1, 100))
		f := newSubjectFixture(t, test.kind, newStop(0, "station"), newStart(60, "station", test.disk), publish,
			newStop(test.witnessStopSeconds, "entry"), newStart(300, "entry", kept))
		f.plan.Scenario.Groups[stationPeer].ClockSynchronized = &test.isSynchronized
		f.recordSteps(step{71, "log", 0}, step{420, "handout", 0})
		f.requireJudgement(fmt.Sprintf("%+v", test), test.expected)
	}
}

// The station starts at 60 s, has the lower command at 66 s, and a new one at 71 s.
func TestNewCommandOvertakesOneThatWaitsForWitnessesOnlyAfterItsTimeout(t *testing.T) {
	for _, test := range []struct {
		publishSeconds, handoutSeconds float64
		reason                         SkipReason
		expected                       expectation
	}{
		{1, 81, SkipOvertakenWhileHeld, expectation{outcomes: Outcomes{OvertakenWhileHeld: 1}}},
		{1, 80, SkipOvertakenWhileHeld, wrongSkip}, {1, 81, SkipOvertaken, wrongSkip}, {65, 81, SkipOvertakenWhileHeld, wrongSkip},
	} {
		f := newSubjectFixture(t, "cc", newStop(0, "station"), newStart(60, "station", scenario.DiskKept),
			newPublish(test.publishSeconds, 100), newPublish(70, 100))
		f.recordSteps(step{66, "log", 0}, step{71, "log", 1}, step{test.handoutSeconds, "handout", 1}, step{82, test.reason.String(), 0})
		f.requireJudgement(fmt.Sprintf("%+v", test), test.expected)
	}
}

// The relay publishes a successor at 2 s that the rotation at 5 s omits.
func TestOmittedSuccessorMakesNothingStale(t *testing.T) {
	for handoutSeconds, expected := range map[float64]Violations{4: {Stale: 1}, 6: {}} {
		rotation := scenario.NewEvent(5, scenario.EventRotate)
		rotation.From = "entry"
		f := newFixture(t, nil, newPublish(1, 100), scenario.NewPublishEvent(2, "relay", 1, scenario.NewStream(1, 100)), rotation)
		f.plan.Orders[1].Subject = f.plan.Orders[0].Subject
		f.deliver(0, 1, entryPeer, relayPeer)
		f.deliver(1, 2, relayPeer)
		f.recordSteps(step{3, "header", 1}, step{handoutSeconds, "delivery", 0})
		if actual := f.evaluate().Violations; actual != expected {
			t.Errorf("handout at %g s: %v, expected %v", handoutSeconds, actual, expected)
		}
	}
}

// The station has run a successor that the rotation at 5 s omits, and is wiped at 60 s. Its witness holds that successor.
func TestOmittedSuccessorWithholdsASetpointAfterAWipe(t *testing.T) {
	for event, expected := range map[string]Violations{"fenced": {}, "delivery": {Reverted: 1}} {
		rotation := scenario.NewEvent(5, scenario.EventRotate)
		rotation.From = "entry"
		f := newFixture(t, nil, newPublish(1, 100), scenario.NewPublishEvent(2, "relay", 1, scenario.NewStream(1, 100)), rotation,
			newStop(50, "station"), newStart(60, "station", scenario.DiskEmpty))
		f.plan.Orders[1].Subject = f.plan.Orders[0].Subject
		f.deliver(0, 1, entryPeer, relayPeer, stationPeer)
		f.deliver(1, 2, relayPeer, stationPeer)
		f.deliver(1, 5.5, entryPeer)
		f.recordSteps(step{61, event, 0})
		if actual := f.evaluate().Violations; actual != expected {
			t.Errorf("%s: %v, expected %v", event, actual, expected)
		}
	}
}

func TestStartTimeoutCountsOnlyWithAReachableMajority(t *testing.T) {
	for witnessStopSeconds, expected := range map[float64]int{65: 0, 71: 1} {
		f := newFixture(t, nil, newStop(0, "station"), newStart(60, "station", scenario.DiskKept), newStop(witnessStopSeconds, "entry"))
		f.RecordStartTimeout(stationPeer, 70*time.Second)
		f.requireJudgement(fmt.Sprintf("witness stops at %g s", witnessStopSeconds), expectation{outcomes: Outcomes{StartTimeouts: expected}})
	}
}

func TestOnlyAWrongClockAgainstOneWitnessLeavesTheTimeUnknown(t *testing.T) {
	held, missed := expectation{outcomes: Outcomes{HeldForWitness: 1}}, expectation{missedCount: 1}
	for offsetSeconds, expected := range map[float64]expectation{4: missed, 60: held, -86400: held, -1.7e9: missed} {
		f := newSubjectFixture(t, "c")
		f.plan.Scenario.Groups[stationPeer].ClockOffsetSeconds = offsetSeconds
		f.recordSteps(step{2, "log", 0}, step{200, "handout", 0})
		f.requireJudgement(fmt.Sprintf("clock offset of %g s", offsetSeconds), expected)
	}
}

// The station is wiped at 60 s, stops at stopSeconds and starts again at 100 s. Its witness is stopped from 55 to 99 s.
func TestLaterStartDatesTheFenceOnlyIfTheFirstCouldNotKnowTheTime(t *testing.T) {
	fenced := expectation{outcomes: Outcomes{Fenced: 1}}
	for _, test := range []struct {
		stopSeconds    float64
		isSynchronized bool
		expected       expectation
	}{{70, true, wrongSkip}, {60.1, true, fenced}, {70, false, fenced}} {
		f := newSubjectFixture(t, "c", newStop(0, "station"), newStart(60, "station", scenario.DiskEmpty), newStop(test.stopSeconds, "station"),
			newStart(100, "station", scenario.DiskKept), newStop(55, "entry"), newStart(99, "entry", scenario.DiskKept),
			scenario.NewPublishEvent(90, "relay", 1, scenario.NewStream(1, 100)))
		f.plan.Scenario.Groups[stationPeer].ClockSynchronized = &test.isSynchronized
		f.recordSteps(step{101, "fenced", 0})
		f.requireJudgement(fmt.Sprintf("%+v", test), test.expected)
	}
}

// The entry peer and the relay have the lower order at lowerSeconds. The command is published at 20 s.
func TestCommandWaitsForALowerOrderThatEverySourceHeld(t *testing.T) {
	for _, test := range []struct {
		lowerSeconds, handoutSeconds float64
		expected                     expectation
	}{{2, 21, wrongSkip}, {2, 31, overtaken}, {20.5, 21, overtaken}} {
		f := newFixture(t, nil, newPublish(1, 100), newPublish(20, 100))
		f.plan.Orders[1].Subject, f.plan.Orders[1].IsOneShot = f.plan.Orders[0].Subject, true
		f.deliver(0, 1, entryPeer)
		f.deliver(0, test.lowerSeconds, relayPeer)
		f.deliver(1, max(20, test.lowerSeconds), entryPeer, relayPeer)
		f.recordSteps(step{21, "log", 1}, step{test.handoutSeconds, "handout", 1}, step{max(test.handoutSeconds, 30), "overtaken", 0})
		f.requireJudgement(fmt.Sprintf("%+v", test), test.expected)
	}
}

func TestReceiptMayNotDenyAHandoutOfAnEarlierDisk(t *testing.T) {
	for reason, expected := range map[SkipReason]Violations{SkipFenced: {}, SkipFenced | SkipWithoutEffect: {Skipped: 1}} {
		f := newSubjectFixture(t, "c", newStop(10, "station"), newStart(60, "station", scenario.DiskEmpty))
		f.recordSteps(step{4, "delivery", 0}, step{61, "log", 0})
		f.RecordSkip(stationPeer, 62*time.Second, getID(0), reason)
		f.requireJudgement(fmt.Sprintf("reason %#x", uint8(reason)), expectation{violations: expected, outcomes: Outcomes{Fenced: 1}})
	}
}
