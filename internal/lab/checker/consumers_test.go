package checker

import (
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
			f.handOut(s.orderIndex, s.seconds, stationPeer, 1)
		case "second attempt":
			f.handOut(s.orderIndex, s.seconds, stationPeer, 2)
		case "delivery":
			f.deliver(s.orderIndex, s.seconds, stationPeer)
		case "interruption":
			f.RecordInterruptedHandout(stationPeer, at, getID(s.orderIndex))
		case "skip", "silent skip":
			f.appendToLog(s.orderIndex, s.seconds, stationPeer)
			f.RecordSkip(stationPeer, at, getID(s.orderIndex), s.event == "skip")
		default:
			f.t.Fatalf("unknown event %q", s.event)
		}
	}
}

func TestCheckerFindsEachConsumerViolation(t *testing.T) {
	kept, empty := scenario.DiskKept, scenario.DiskEmpty
	inOrder := []step{{4, "delivery", openOrder}, {5, "delivery", closeOrder}}
	recovered := []step{{61, "log", openOrder}, {62, "delivery", closeOrder}, {63, "skip", earlyCommand}}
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
		"in order":                 {disk: kept, before: inOrder},
		"superseded order skipped": {disk: kept, before: []step{{4, "delivery", closeOrder}, {5, "log", openOrder}}},
		"current order withheld":   {disk: kept, before: []step{{4, "delivery", openOrder}, {5, "log", closeOrder}}, missedCount: 1},
		"late handout":             {disk: kept, before: []step{{4, "delivery", openOrder}, {5, "log", closeOrder}, {33, "handout", closeOrder}}, missedCount: 1},
		"reverted":                 {disk: kept, before: []step{{4, "delivery", closeOrder}, {5, "delivery", openOrder}}, expected: Violations{Reverted: 1, Stale: 1}},
		"stale after a header":     {disk: kept, before: append([]step{{3, "header", closeOrder}}, inOrder...), expected: Violations{Stale: 1}},
		"header before a restart":  {disk: kept, after: append([]step{{49, "header", closeOrder}}, replayed[:2]...), expected: Violations{Stale: 1}, missedCount: 2},
		"header too late to save":  {disk: kept, after: append([]step{{49.9, "header", closeOrder}}, replayed[:2]...), missedCount: 2},
		"second attempt":           {disk: kept, before: inOrder, after: []step{{61, "second attempt", earlyCommand}}},
		"repeated":                 {disk: kept, before: inOrder, after: []step{{61, "handout", earlyCommand}}, expected: Violations{Repeated: 1}},
		"repeated without witness": {disk: kept, before: inOrder, after: []step{{61, "handout", earlyCommand}}, isWitnessLate: true, expected: Violations{Repeated: 1}},
		"recovered":                {disk: empty, before: inOrder, after: recovered},
		"replayed after a wipe":    {disk: empty, before: inOrder, after: replayed, expected: Violations{Reverted: 1, Repeated: 1}},
		"outside the assumption":   {disk: empty, before: inOrder, after: replayed, isWitnessLate: true, outsideCount: 2},
		"silent skip": {
			disk: empty, before: inOrder, after: []step{recovered[0], recovered[1], {63, "silent skip", earlyCommand}}, expected: Violations{Skipped: 1},
		},
		"new command skipped":  {disk: empty, before: inOrder, after: recovered, late: []step{{72, "skip", lateCommand}}, expected: Violations{Skipped: 1}, missedCount: 1},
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
	if actual, expected := f.evaluate().Violations, (Violations{Reverted: 1, Repeated: 1}); actual != expected {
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
		if isOnTime := test.logSeconds <= 180 && test.witnessStopSeconds < 180; f.CountPending(300*time.Second) != countTrue(isOnTime) {
			t.Errorf("%+v: %d pairs are pending at 300 s, expected %d", test, f.CountPending(300*time.Second), countTrue(isOnTime))
		}
		f.recordSteps(step{test.handoutSeconds, "handout", 0})
		if missedCount := f.evaluate().Groups[stationPeer].MissedCount; missedCount != test.missedCount {
			t.Errorf("%+v: %d missed", test, missedCount)
		}
	}
}

func TestRecoveringWitnessClosesNoSnapshot(t *testing.T) {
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
	if times := e.listQuorumTimes(3, e.listDisks(3)[1]); times.Contains(99*time.Second) || !times.Covers(scenario.Interval{Start: 100 * time.Second, End: scenario.Forever}) {
		t.Errorf("the station can reach a quorum in %v, expected from 100 s on", times)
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

func TestSkipIsAttributedOnlyToACrashInItsOwnHandout(t *testing.T) {
	const command, laterCommand, otherOrder = 0, 1, 2
	interruption, later, skip := step{5, "interruption", command}, step{7, "delivery", laterCommand}, step{8, "skip", command}
	other := step{6, "delivery", otherOrder}
	for name, testCase := range map[string]struct {
		steps    []step
		expected Violations
	}{
		"crash and later order": {[]step{interruption, other, later, skip}, Violations{SkippedAfterCrash: 1}},
		"no crash":              {[]step{other, later, skip}, Violations{Skipped: 1}},
		"other handout":         {[]step{{5, "interruption", otherOrder}, other, later, skip}, Violations{Skipped: 1}},
		"skip before the order": {[]step{interruption, other, skip, {9, "delivery", laterCommand}}, Violations{Skipped: 1}},
		"silent skip":           {[]step{interruption, other, later, {8, "silent skip", command}}, Violations{Skipped: 1}},
	} {
		f := newFixture(t, nil, newPublish(1, 100), newPublish(2, 100), newPublish(3, 100))
		orders := f.plan.Orders
		orders[command].IsOneShot, orders[laterCommand].IsOneShot, orders[laterCommand].Subject = true, true, orders[command].Subject
		f.deliverUpstream()
		f.recordSteps(testCase.steps...)
		if actual := f.evaluate().Violations; actual != testCase.expected {
			t.Errorf("%s: %v, expected %v", name, actual, testCase.expected)
		}
	}
}

func TestCommandMayBeSkippedOnlyOnceItHasExpired(t *testing.T) {
	for skipSeconds, expected := range map[float64]Violations{3600: {Skipped: 1}, 3601: {}} {
		f := newFixture(t, nil, newStop(0, "station"), newPublish(1, 100), newStart(3599, "station", scenario.DiskKept))
		f.plan.Orders[0].IsOneShot = true
		f.deliverUpstream()
		f.recordSteps(step{skipSeconds, "skip", 0})
		if actual := f.evaluate().Violations; actual != expected {
			t.Errorf("skip at %g s: %v, expected %v", skipSeconds, actual, expected)
		}
	}
}

func TestCheckerJudgesTheSequenceOfASubject(t *testing.T) {
	const prime, run, stop = 0, 1, 2
	inSequence := []step{{4, "delivery", prime}, {5, "delivery", run}, {6, "delivery", stop}}
	for name, test := range map[string]struct {
		steps       []step
		isWiped     bool
		expected    Violations
		missedCount int
	}{
		"in sequence":               {steps: inSequence},
		"late setpoint skipped":     {steps: []step{inSequence[0], {5, "delivery", stop}, {6, "log", run}}},
		"late setpoint handed out":  {steps: []step{inSequence[0], {5, "delivery", stop}, {6, "delivery", run}}, expected: Violations{Reverted: 1}},
		"unread setpoint overtaken": {steps: []step{inSequence[0], {5, "log", run}, {6, "delivery", stop}}, missedCount: 1},
		"late command":              {steps: []step{{4, "delivery", run}, {5, "delivery", prime}, {6, "delivery", stop}}},
		"unread command overtaken":  {steps: []step{{4, "log", prime}, {5, "delivery", run}, {6, "handout", prime}, {7, "delivery", stop}}, expected: Violations{Reverted: 1}},
		"recovered command":         {steps: append(inSequence[:3:3], step{61, "skip", prime}, step{62, "log", run}, step{63, "skip", stop}), isWiped: true},
		"recovered command undone": {
			steps: append(inSequence[:3:3], step{61, "skip", prime}, step{62, "delivery", run}, step{63, "skip", stop}), isWiped: true, expected: Violations{Reverted: 1},
		},
	} {
		events := []scenario.Event{newPublish(1, 100), newPublish(2, 100), newPublish(3, 100)}
		if test.isWiped {
			events = append(events, newStop(50, "station"), newStart(60, "station", scenario.DiskEmpty))
		}
		f := newFixture(t, nil, events...)
		for index := range f.plan.Orders {
			f.plan.Orders[index].Subject, f.plan.Orders[index].IsOneShot = "pump", index != run
		}
		f.deliverUpstream()
		f.recordSteps(test.steps...)
		if result := f.evaluate(); result.Violations != test.expected || result.Groups[stationPeer].MissedCount != test.missedCount {
			t.Errorf("%s: %v and %d missed, expected %v and %d", name, result.Violations, result.Groups[stationPeer].MissedCount, test.expected, test.missedCount)
		}
	}
}

// The station is wiped at 60 s. Only an order from before the closure of its snapshot can wait for a listing.
func TestOnlyAnOrderThatAwaitsAListingMayBeOvertaken(t *testing.T) {
	const notice, earlier, later = 0, 1, 2
	for _, test := range []struct {
		noticeSeconds float64
		heldIDs       [][32]byte
		expected      Violations
	}{{69, [][32]byte{getID(earlier)}, Violations{Reverted: 1}}, {72, nil, Violations{Reverted: 1}}, {72, [][32]byte{getID(earlier)}, Violations{}}} {
		f := newFixture(t, nil, newStop(50, "station"), newStart(60, "station", scenario.DiskEmpty), newPublish(68, 100), newPublish(70, 100), newPublish(71, 100))
		f.plan.Orders[earlier].Subject, f.plan.Orders[earlier].IsOneShot = f.plan.Orders[later].Subject, true
		f.deliverUpstream()
		f.recordSteps(step{test.noticeSeconds, "delivery", notice}, step{73, "log", earlier}, step{73.5, "log", later})
		f.handOut(later, 74, stationPeer, 1, test.heldIDs...)
		f.recordSteps(step{75, "handout", earlier})
		if actual := f.evaluate().Violations; actual != test.expected {
			t.Errorf("first handout at %g s, %d held orders: %v, expected %v", test.noticeSeconds, len(test.heldIDs), actual, test.expected)
		}
	}
}
