package checker

import (
	"strconv"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// The peers of a fixture, each in its own group.
const (
	entryPeer = iota
	relayPeer
	stationPeer
)

// fixture is a record that a test writes by hand. The station's downlink is 16 kbit/s, so its ideal queue
// drains 1,000 bytes a second.
type fixture struct {
	*Checker
	t *testing.T
}

func newFixture(t *testing.T, history *scenario.History, events ...scenario.Event) *fixture {
	t.Helper()
	s := scenario.New("test", 10)
	s.Groups = []scenario.Group{
		scenario.NewGroup("entry", 1, scenario.NewLink(1e6, 1e6, 5)), scenario.NewGroup("relay", 1, scenario.NewLink(1e6, 1e6, 5)),
		scenario.NewGroup("station", 1, scenario.NewLink(16, 16, 5)),
	}
	s.Groups[0].SeedCount, s.History, s.Events = 1, history, events
	if history != nil {
		s.Groups[stationPeer].MissedHours = history.Days * 12
	}
	plan, err := scenario.Expand(s)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{New(plan), t}
	for index := range plan.Orders {
		plan.Orders[index].Subject = strconv.Itoa(index)
		f.RecordOrder(index, getID(index), getID(index))
	}
	return f
}

func getID(orderIndex int) [32]byte { return [32]byte{byte(orderIndex + 1)} }

func newPublish(atSeconds float64, payloadSize int) scenario.Event {
	return scenario.NewPublishEvent(atSeconds, "entry", 1, scenario.NewStream(1, payloadSize))
}

func newStop(atSeconds float64, group string) scenario.Event {
	return scenario.NewEvent(atSeconds, scenario.EventStop, group)
}

func newStart(atSeconds float64, group string, disk scenario.Disk) scenario.Event {
	event := scenario.NewEvent(atSeconds, scenario.EventStart, group)
	event.Disk = disk
	return event
}

// deliver puts an order in the logs of peers, and hands it to their consumers at once.
func (f *fixture) deliver(orderIndex int, seconds float64, peers ...int) {
	for _, peerIndex := range peers {
		f.appendToLog(orderIndex, seconds, peerIndex)
		if orderIndex < len(f.orders) {
			f.handOut(orderIndex, seconds, peerIndex)
		}
	}
}

func (f *fixture) appendToLog(orderIndex int, seconds float64, peerIndex int) {
	f.RecordDelivery(peerIndex, scenario.ConvertSeconds(seconds), getID(orderIndex), getID(orderIndex))
}

func (f *fixture) handOut(orderIndex int, seconds float64, peerIndex int) {
	at := scenario.ConvertSeconds(seconds)
	f.RecordHandout(peerIndex, Handout{at, at, getID(orderIndex), getID(orderIndex)})
}

// deliverUpstream delivers every published order at once at the entry and the relay peer.
func (f *fixture) deliverUpstream() {
	for index := f.plan.HistoryCount; index < len(f.plan.Orders); index++ {
		f.deliver(index, f.plan.Orders[index].At.Seconds(), entryPeer, relayPeer)
	}
}

func (f *fixture) evaluate() *Result { return f.Evaluate(scenario.ConvertSeconds(10_000)) }

func TestCheckerFindsEachViolation(t *testing.T) {
	restart := scenario.ConvertSeconds(60)
	for name, test := range map[string]struct {
		disk     scenario.Disk
		tamper   func(*fixture)
		expected Violations
	}{
		"correct":  {scenario.DiskKept, func(f *fixture) { f.RecordRestart(stationPeer, restart, func([32]byte) bool { return true }) }, Violations{}},
		"forged":   {scenario.DiskKept, func(f *fixture) { f.deliver(7, 3, stationPeer) }, Violations{Invalid: 1}},
		"tampered": {scenario.DiskKept, func(f *fixture) { f.RecordDelivery(stationPeer, restart, getID(0), getID(7)) }, Violations{Invalid: 1}},
		"repeated": {scenario.DiskKept, func(f *fixture) { f.deliver(0, 61, stationPeer) }, Violations{Duplicate: 1, Repeated: 1}},
		"lost":     {scenario.DiskKept, func(f *fixture) { f.RecordRestart(stationPeer, restart, func([32]byte) bool { return false }) }, Violations{Lost: 1}},
		"once more on an empty disk": {scenario.DiskEmpty, func(f *fixture) {
			f.RecordRestart(stationPeer, restart, func([32]byte) bool { return false })
			f.deliver(0, 61, stationPeer)
		}, Violations{}},
		"twice more on an old disk": {scenario.DiskOld, func(f *fixture) { f.deliver(0, 61, stationPeer, stationPeer) }, Violations{Duplicate: 1, Repeated: 1}},
	} {
		f := newFixture(t, nil, newPublish(1, 100), newStop(50, "station"), newStart(60, "station", test.disk))
		f.deliverUpstream()
		f.deliver(0, 2, stationPeer)
		test.tamper(f)
		if result := f.evaluate(); result.Violations != test.expected || result.Groups[stationPeer].MissedCount != 0 {
			t.Errorf("%s: violations %+v and %d missed, expected %+v and 0", name, result.Violations, result.Groups[stationPeer].MissedCount, test.expected)
		}
	}
}

// Each case names the last time at which the station's delivery of order 0 is on time.
func TestCheckerComputesDeadlines(t *testing.T) {
	partition := scenario.NewEvent(0, scenario.EventPartition)
	partition.Sides = [][]string{{"entry", "relay"}, {"station"}}
	bridged := partition
	bridged.Sides = [][]string{{"entry"}, {"station"}}
	kept := scenario.DiskKept
	fade := scenario.NewEvent(11, scenario.EventSetLink, "station")
	fade.Link = scenario.NewLink(8, 8, 5)
	for name, test := range map[string]struct {
		events          []scenario.Event
		deadlineSeconds float64
		class           Class
		isExtended      bool
	}{
		"live":                              {[]scenario.Event{newPublish(1, 100)}, 31, ClassSmall, false},
		"small order behind a large one":    {[]scenario.Event{newPublish(1, 1000), newPublish(2, 59_700)}, 31, ClassSmall, false},
		"large order on a slow link":        {[]scenario.Event{newPublish(1, 49_700)}, 51, ClassLarge, true},
		"link that fades":                   {[]scenario.Event{newPublish(1, 49_700), fade}, 91, ClassLarge, true},
		"busy period includes later orders": {[]scenario.Event{newPublish(1, 49_700), newPublish(40, 9700), newPublish(62, 9700)}, 61, ClassLarge, true},
		"stop after the live period":        {[]scenario.Event{newPublish(1, 100), newStop(31, "station"), newStart(31.001, "station", kept)}, 31, ClassSmall, false},
		"entry peer stops after relaying":   {[]scenario.Event{newPublish(1, 100), newStop(2, "entry")}, 31, ClassSmall, false},
		"stop in the live period":           {[]scenario.Event{newPublish(1, 100), newStop(30, "station"), newStart(50, "station", kept)}, 170, ClassCatchUp, false},
		"further interruption": {
			[]scenario.Event{newStop(0, "station"), newPublish(1, 100), newStart(50, "station", kept), newStop(160, "station"), newStart(200, "station", kept)},
			320, ClassCatchUp, false,
		},
		"partition":                   {[]scenario.Event{partition, newPublish(1, 100), scenario.NewEvent(500, scenario.EventHeal)}, 620, ClassCatchUp, false},
		"holder on no side":           {[]scenario.Event{bridged, newPublish(1, 100)}, 121, ClassCatchUp, false},
		"every holder is stopped":     {[]scenario.Event{newStop(0, "station"), newPublish(1, 100), newStop(2, "entry"), newStop(2, "relay"), newStart(3, "station", kept), newStart(400, "relay", kept)}, 520, ClassCatchUp, false},
		"catch-up on a slow link":     {[]scenario.Event{newStop(0, "station"), newPublish(1, 100), newPublish(2, 64_700), newPublish(3, 64_700), newStart(50, "station", kept)}, 180.4, ClassCatchUp, true},
		"one copy after interruption": {[]scenario.Event{newPublish(1, 64_700), newPublish(2, 64_700), newStop(10, "station"), newStart(11, "station", kept)}, 141, ClassCatchUp, true},
	} {
		for lateness, expectedMissCount := range map[float64]int{0: 0, 0.002: 1} {
			f := newFixture(t, nil, test.events...)
			f.deliverUpstream()
			for index := 1; index < len(f.plan.Orders); index++ {
				if at := f.plan.Orders[index].At.Seconds(); at < test.deadlineSeconds {
					f.deliver(index, max(at, test.deadlineSeconds-10), stationPeer)
				}
			}
			f.deliver(0, test.deadlineSeconds+lateness, stationPeer)
			group := f.evaluate().Groups[len(f.plan.ReportGroups)-1]
			missCount := 0
			for _, pair := range group.WorstPairs[test.class] {
				if pair.OrderIndex == 0 {
					missCount = countTrue(pair.IsMissed)
					if pair.Deadline != scenario.ConvertSeconds(test.deadlineSeconds) {
						t.Errorf("%s: deadline is %v, expected %g s", name, pair.Deadline, test.deadlineSeconds)
					}
				}
			}
			if missCount != expectedMissCount || group.MissedCount < missCount || (group.BeyondPromiseCount > 0) != (test.isExtended || missCount > 0) {
				t.Errorf("%s, %g s late: order 0 missed %d times, expected %d; group %+v", name, lateness, missCount, expectedMissCount, group)
			}
		}
	}
}

func TestRunGoesOnUntilNothingIsPending(t *testing.T) {
	f := newFixture(t, nil, newPublish(1, 100))
	f.deliverUpstream()
	if before, after := f.CountPending(scenario.ConvertSeconds(31)), f.CountPending(scenario.ConvertSeconds(32)); before != 1 || after != 0 {
		t.Errorf("%d pairs pending at the deadline and %d after it, expected 1 and 0", before, after)
	}
	if group := f.evaluate().Groups[stationPeer]; group.MissedCount != 1 || group.UndeliveredCount != 1 {
		t.Errorf("an order that is never delivered gives %+v, expected one miss", group)
	}
}

func TestPeerThatNeverReturnsOwesNothing(t *testing.T) {
	f := newFixture(t, nil, newPublish(1, 100), newStop(5, "station"))
	f.deliverUpstream()
	if missed, pending := f.evaluate().Groups[stationPeer].MissedCount, f.CountPending(f.plan.End); missed != 0 || pending != 0 {
		t.Errorf("%d missed and %d pending, expected none", missed, pending)
	}
}

func TestRefusedOrderIsMissedByEveryPeer(t *testing.T) {
	f := newFixture(t, nil, newStop(0, "station"), newPublish(1, 100), newStart(5, "station", scenario.DiskKept))
	f.RecordRefusal(0)
	for index, group := range f.evaluate().Groups {
		if group.MissedCount != 1 {
			t.Errorf("group %d missed %d, expected 1", index, group.MissedCount)
		}
	}
}

func TestMissedHistoryIsOwedAndHeldHistoryIsNotRepeated(t *testing.T) {
	f := newFixture(t, &scenario.History{Stream: scenario.NewStream(4, 700), Days: 1}, newStart(5, "station", scenario.DiskKept))
	f.deliver(1, 6, stationPeer)
	f.deliver(2, 7, stationPeer)
	result := f.evaluate()
	group := result.Groups[stationPeer]
	if result.Violations.Duplicate != 1 || group.MissedCount != 1 || group.CatchUpDeliveredBytes != 2000 || group.CatchUpPeriods[0][0].Start != scenario.ConvertSeconds(5) {
		t.Errorf("result is %+v, expected order 1 as a duplicate, order 3 as a miss, and catch-up from 5 s", result)
	}
}

func TestOnlyUnsealedOrderMayBeRefused(t *testing.T) {
	rotation := scenario.NewEvent(5, scenario.EventRotate)
	rotation.From = "relay"
	f := newFixture(t, nil, newPublish(1, 100), newPublish(2, 100), rotation)
	f.deliver(0, 3, entryPeer, relayPeer)
	f.deliver(1, 4, stationPeer)
	f.RecordRefusal(1) // The rotation reached the entry peer before the order was on its disk.
	for index, expected := range [][2]int{entryPeer: {0, 1}, relayPeer: {0, 1}, stationPeer: {1, 0}} {
		if group := f.evaluate().Groups[index]; [2]int{group.MissedCount, group.RefusedSupersededCount} != expected {
			t.Errorf("group %d: %d missed and %d refused as superseded, expected %v", index, group.MissedCount, group.RefusedSupersededCount, expected)
		}
	}
}

func TestOrderOfAnExcludedEntryPeerIsOwedOnlyOnceAnotherPeerHasIt(t *testing.T) {
	f := newFixture(t, nil, newPublish(0, 100), newPublish(5, 100))
	f.ExcludePeer(entryPeer)
	f.deliver(0, 1, relayPeer)
	f.deliver(0, 31, stationPeer)
	for groupIndex, expectedCount := range []int{entryPeer: 0, relayPeer: 0, stationPeer: 1} {
		if missedCount := f.evaluate().Groups[groupIndex].MissedCount; missedCount != expectedCount {
			t.Errorf("group %d missed %d orders, expected %d", groupIndex, missedCount, expectedCount)
		}
	}
}

func TestRotationDoesNotExcuseAnEarlierMiss(t *testing.T) {
	rotation := scenario.NewEvent(40, scenario.EventRotate)
	rotation.From = "relay"
	f := newFixture(t, nil, newPublish(1, 100), rotation)
	f.deliver(0, 1, entryPeer)
	if group := f.evaluate().Groups[stationPeer]; group.MissedCount != 1 || group.RefusedSupersededCount != 0 {
		t.Errorf("%d missed and %d refused as superseded, expected 1 and 0", group.MissedCount, group.RefusedSupersededCount)
	}
}
