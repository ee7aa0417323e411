package actuator

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

func TestSkippedOrdersAreReportedAndCountedOnce(t *testing.T) {
	d := newOpenDevice(t, Options{})
	overtaken, overtakenSetpoint := d.draft("doser", "late dose", asCommand), d.draft("doser", "late rate", withAge(time.Second))
	d.publish("doser", "dose", asCommand)
	d.requireActions("a", "dose")
	d.receive(overtaken)
	d.receive(overtakenSetpoint)
	expired := d.publish("pump", "prime", asCommand, withLifetime(time.Second))
	d.publish("valve", "throttle", withLifetime(time.Second))
	superseded, supersededSetpoint := d.publish("gate", "flush", asCommand), d.publish("gate", "open")
	d.publish("gate", "close")
	d.advance(time.Second)
	for range 2 {
		d.requireReports("a", "flush: superseded", "late dose: overtaken", "late rate: overtaken",
			"prime: expired", "throttle: expired")
		d.requireCounters("a", Counters{
			AppliedCount: 1, SkippedCount: 6, SkippedCommandCount: 3, OvertakenCount: 2,
			HasMissedOrder: true,
		})
		d.restart()
	}
	d.advance(reportPeriod)
	d.requireReports("a", "late rate: overtaken")
	if d.requireActions("a", "close"); d.getStatus("a").HasMissedOrder {
		t.Fatal("HasMissedOrder outlasts a request")
	}
	d.requireReceipt(overtaken, survey.StateSkipped, ReasonOvertaken)
	d.requireReceipt(expired, survey.StateSkipped, ReasonExpired)
	d.requireReceipt(superseded, survey.StateSkipped, ReasonSuperseded)
	d.requireReceipt(supersededSetpoint, survey.StateSkipped, ReasonSuperseded)
}

func TestCommandThatWaitedForDaysIsReportedWhenItIsSuperseded(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("gate", "flush", asCommand)
	d.advance(3 * reportPeriod)
	d.publish("gate", "close")
	d.requireReports("a", "flush: superseded")
}

func TestReportOfAnOldCommandLastsForTheWholePeriod(t *testing.T) {
	d := newOpenDevice(t, Options{})
	command := d.publish("gate", "flush", asCommand)
	d.advance(3 * reportPeriod)
	d.requireNext("a", "flush")
	d.requestRetry("a", command)
	d.publish("other", "postdated", withAge(-100*reportPeriod), withTargets("south"))
	d.advance(reportPeriod - time.Second)
	d.requireReports("a", "flush: failed")
	d.advance(time.Second)
	d.requireReports("a")
	d.requireReceipt(command, survey.StateFailed, "a: jammed")
}

func TestResultsOutlastTheCursorAndEndWithTheirOrders(t *testing.T) {
	d := newOpenDevice(t, Options{})
	var orders []*Order
	for index := range 4 * minSweepThreshold {
		order := d.publish(fmt.Sprint("gate/", index%64), "dose", asCommand)
		if d.requireNext("a", "dose"); index%2 == 0 {
			d.requestRetry("a", order)
		} else {
			d.respond("a", order, ResponseApplied)
		}
		if orders = append(orders, order); len(orders) > 2*minSweepThreshold {
			delete(d.byID, orders[0].Rank.ID)
			d.orders[orders[0].Subject], orders = d.orders[orders[0].Subject][1:], orders[1:]
		}
	}
	if d.restart(); len(d.disk) > 3*minSweepThreshold {
		t.Fatalf("the journal has %d keys for %d orders", len(d.disk), len(orders))
	}
	d.requireReceipt(orders[0], survey.StateFailed, "a: jammed")
	d.requireReceipt(orders[1], survey.StateApplied, "")
}

func TestResultOfOneConsumerHidesNothingOfAnother(t *testing.T) {
	for name, test := range map[string]struct {
		options Options
		act     func(*testDevice, *Order)
		state   survey.State
		reason  Reason
	}{
		"unread": {Options{}, func(*testDevice, *Order) {}, survey.StatePending, "b"},
		"expired": {
			Options{}, func(d *testDevice, _ *Order) { d.advance(time.Hour) },
			survey.StateUncertain, "expired, but a consumer has applied it",
		},
		"failed": {
			Options{}, func(d *testDevice, o *Order) { d.takeNext("b"); d.requestRetry("b", o) },
			survey.StateFailed, "b: jammed; will be retried",
		},
		"no result": {
			Options{}, func(d *testDevice, o *Order) { d.takeNext("b"); d.respond("b", o, ResponseNone) }, survey.StateStored, "",
		},
		"display": {
			Options{IsDisplay: true}, func(d *testDevice, o *Order) { d.takeNext("b"); d.respond("b", o, ResponseNone) },
			survey.StateApplied, "",
		},
		"other subjects": {Options{Subjects: []string{"pump"}}, func(*testDevice, *Order) {}, survey.StateApplied, ""},
	} {
		t.Run(name, func(t *testing.T) {
			d := newOpenDevice(t, Options{})
			d.open("b", test.options)
			order := d.publish("gate", "open", withLifetime(time.Hour))
			d.requireActions("a", "open")
			test.act(d, order)
			d.requireReceipt(order, test.state, test.reason)
		})
	}
}

func TestWipedDeviceWithoutConsumerReportsTheFenceOfACommandToEveryDevice(t *testing.T) {
	d := newTestDevice(t)
	command := d.publish("siren", "sound", asCommand)
	d.advance(time.Minute)
	d.restore(nil)
	fence := d.evidence.Fence
	d.evidence.Fence.Time = decision.Undated
	if state, reason := d.GetReceipt(d.now, command.Rank.ID); state != survey.StateHeld {
		t.Errorf("receipt %v (%s) before the fence has a date, expected %v", state, reason, survey.StateHeld)
	}
	d.evidence.Fence = fence
	d.advance(time.Minute)
	d.requireUncertainReceipt(command, ReasonFenced, survey.CauseRecordLost)
	d.requireReceipt(d.publish("siren", "sound again", asCommand), survey.StateStored, ReasonNoConsumer)
}

func TestEveryOrderHasAReceiptWithoutAMatchingConsumer(t *testing.T) {
	d := newTestDevice(t)
	superseded, current := d.publish("gate", "open"), d.publish("gate", "close", withTargets("north"))
	foreign, tombstone := d.publish("pump", "run", withTargets("south")), d.publish("valve", "cancel", asTombstone)
	broadcast := d.publish("a", "a", withLifetime(time.Second))
	expired := d.publish("b", "b", withLifetime(time.Second), withTargets("north"))
	unsealed, abandoned := d.publish("c", "c"), d.draft("d", "d")
	d.invalid[unsealed.Rank.ID] = true
	d.advance(time.Second)
	d.requireReceipt(superseded, survey.StateSkipped, ReasonSuperseded)
	d.requireReceipt(current, survey.StateStored, ReasonNoConsumer)
	d.requireReceipt(broadcast, survey.StateStored, ReasonNoConsumer)
	d.requireReceipt(d.publish("e", "pruned", asIncomplete, withTargets("north")), survey.StateStored, ReasonNoConsumer)
	d.requireReceipt(expired, survey.StateSkipped, ReasonExpired)
	d.requireReceipt(unsealed, survey.StateHeld, ReasonUnsealed)
	d.requireReceipt(abandoned, survey.StateSkipped, ReasonAbandoned)
	d.open("a", Options{Subjects: []string{"other"}})
	d.requireReceipt(current, survey.StateSkipped, ReasonNoMatch)
	d.requireReceipt(foreign, survey.StateUntargeted, "")
	d.requireReceipt(tombstone, survey.StateSkipped, ReasonCancellation)
}

func TestCancellationIsInForceOnceTheCancelledAttemptHasEnded(t *testing.T) {
	d := newOpenDevice(t, Options{})
	order := d.publish("gate", "open")
	d.requireNext("a", "open")
	tombstone := d.publish("gate", "cancel", asTombstone)
	d.requireReceipt(tombstone, survey.StatePending, "a")
	d.respond("a", order, ResponseApplied)
	d.requireActions("a")
	d.requireReceipt(tombstone, survey.StateSkipped, ReasonCancellation)
	d.publish("gate", "close")
	d.requireReceipt(tombstone, survey.StateSkipped, ReasonSuperseded)
}

func TestSubjectStateNamesOnlyAValidSetpointAtTheCursor(t *testing.T) {
	d := newOpenDevice(t, Options{})
	var lastRevision uint64
	var lastState string
	requireState := func(expected string) {
		t.Helper()
		revision, err := d.GetRevision(d.now, "a", 0)
		d.requireSuccess(err)
		states, err := d.Set.ListSubjects(d.now, "a", 0)
		d.requireSuccess(err)
		actual := d.describeHandout(states[0].Setpoint)
		if states[0].IsUndecided {
			actual = "undecided"
		}
		if actual != expected || actual != lastState && revision == lastRevision {
			t.Fatalf("state %q at revision %d after %q at %d, expected %q", actual, revision, lastState, lastRevision, expected)
		}
		lastRevision, lastState = revision, actual
	}
	d.publish("gate", "open", withLifetime(time.Hour))
	requireState("")
	d.requireActions("a", "open")
	requireState("open#2")
	d.evidence.IsStartAwaited = true
	d.HandleEvidenceChanged()
	requireState("undecided")
	d.evidence.IsStartAwaited, d.evidence.Fence.Time = false, d.getWallTime()
	d.HandleEvidenceChanged()
	requireState("undecided")
	d.requireActions("a", "open#2")
	requireState("open#2")
	d.advance(time.Hour)
	requireState("")
	d.publish("gate", "close")
	d.requireActions("a", "close")
	requireState("close#2")
	d.publish("gate", "half", asIncomplete)
	requireState("")
	d.publish("gate", "full")
	d.publish("gate", "stop", asCommand)
	d.requireActions("a", "full", "stop")
	requireState("")
}

func TestOrderIsNeededUntilEveryActuatorHasFinishedIt(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.open("b", Options{})
	superseded, order := d.publish("gate", "open"), d.publish("gate", "close")
	for _, step := range []func(){
		func() { d.requireActions("a", "close") }, func() { d.takeNext("b") }, func() { d.requestRetry("b", order) }, d.restart,
	} {
		if step(); !d.IsOrderNeeded(d.now, order.Rank.ID) || d.IsOrderNeeded(d.now, superseded.Rank.ID) {
			t.Fatal("IsOrderNeeded does not select exactly the unfinished order")
		}
	}
	if d.requireActions("b", "close#2"); d.IsOrderNeeded(d.now, order.Rank.ID) {
		t.Fatal("the applied order is needed")
	}
}

func TestAssessmentNeedsNoActuator(t *testing.T) {
	d := newTestDevice(t)
	superseded, current := d.publish("gate", "open", withLifetime(time.Second)), d.publish("gate", "close")
	foreign, command := d.publish("gate", "half", withTargets("south")), d.publish("gate", "flush", asCommand)
	d.restore(nil)
	for order, expected := range map[*Order]Assessment{
		superseded: {Status: decision.StatusSuperseded, IsTargeted: true, IsExpired: true},
		current:    {IsTargeted: true}, foreign: {}, command: {IsTargeted: true},
	} {
		actual, _ := d.AssessOrder(d.now, order.Rank.ID, Options{})
		if expected.IsFenced, expected.IsRecovered, expected.ReviewAt = true, true, actual.ReviewAt; actual != expected {
			t.Errorf("assessment of %q: %+v, expected %+v", d.labels[order.Rank.ID], actual, expected)
		}
	}
	if orders := d.ListCurrentOrders(nil); len(orders) != 1 || orders[0].Rank != current.Rank {
		t.Errorf("current orders %+v, expected only %v", orders, current.Rank)
	}
}

// A seal rightly omits the orders before its window that are no heads.
func TestOrderThatASealOmitsIsHeldOnlyIfAnAdoptionCouldRunIt(t *testing.T) {
	d := newOpenDevice(t, Options{})
	superseded, overtaken := d.publish("gate", "superseded", asCommand), d.draft("pump", "overtaken", asCommand)
	d.publish("gate", "close")
	d.publish("pump", "dose", asCommand)
	d.requireActions("a", "close", "dose")
	d.receive(overtaken)
	adoptable := d.publish("pump", "adoptable", asCommand)
	d.invalid[superseded.Rank.ID], d.invalid[overtaken.Rank.ID], d.invalid[adoptable.Rank.ID] = true, true, true
	d.restart()
	d.requireReceipt(superseded, survey.StateSkipped, ReasonSuperseded)
	d.requireReceipt(overtaken, survey.StateSkipped, ReasonOvertaken)
	d.requireReceipt(adoptable, survey.StateHeld, ReasonUnsealed)
}

func TestReceiptSaysSupersededOnlyOnceTheSuccessorSurvivesAPowerLoss(t *testing.T) {
	d := newOpenDevice(t, Options{})
	setpoint, command := d.publish("gate", "open"), d.publish("gate", "flush", asCommand)
	successor := d.publish("gate", "close", asIncomplete, func(order *Order) { order.IsVolatile = true })
	d.requireActions("a")
	d.requireReceipt(setpoint, survey.StatePending, "a")
	d.requireReceipt(command, survey.StatePending, "a")
	successor.IsVolatile = false
	d.requireReceipt(setpoint, survey.StateSkipped, ReasonSuperseded)
	d.requireReceipt(command, survey.StateSkipped, ReasonSuperseded)
}
