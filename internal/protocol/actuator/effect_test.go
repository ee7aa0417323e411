package actuator

import (
	"maps"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

func TestCancelledOrderIsSkippedOnlyIfNoRecordOfItCanBeLost(t *testing.T) {
	losses := map[string]func(d *testDevice, backup map[string][]byte){
		"wipe":     func(d *testDevice, _ map[string][]byte) { d.restore(nil); d.open("a", Options{}) },
		"restore":  func(d *testDevice, backup map[string][]byte) { d.restore(backup) },
		"rename":   func(d *testDevice, _ map[string][]byte) { d.remove("a"); d.open("b", Options{}) },
		"deletion": func(d *testDevice, _ map[string][]byte) { d.remove("a"); d.restart() },
		"deletion beside a stopped consumer": func(d *testDevice, _ map[string][]byte) {
			d.open("b", Options{})
			d.remove("a")
		},
	}
	for name, loseRecords := range losses {
		for _, options := range [][]orderOption{{asCommand}, {}, {withAge(-maxPostdating + time.Second)}} {
			t.Run(name, func(t *testing.T) {
				d := newOpenDevice(t, Options{})
				backup := maps.Clone(d.disk)
				executed := d.publish("doser", "dose", options...)
				d.requireActions("a", "dose")
				d.publish("doser", "cancellation", asTombstone, withAge(-maxPostdating))
				loseRecords(d, backup)
				d.advance(2 * maxPostdating)
				d.requireUncertainReceipt(executed, ReasonSuperseded, survey.CauseRecordLost)

				skipped := d.publish("doser", "later dose", options...)
				d.publish("doser", "later cancellation", asTombstone, withAge(-maxPostdating))
				d.restart()
				d.requireReceipt(skipped, survey.StateSkipped, ReasonSuperseded)
			})
		}
	}
}

func TestFencesThatLoseNoRecordKeepASkipCertain(t *testing.T) {
	d := newOpenDevice(t, Options{})
	skipped := d.publish("doser", "dose", asCommand)
	d.publish("doser", "cancellation", asTombstone)
	d.open("second", Options{})
	d.open("display", Options{IsDisplay: true})
	d.remove("display")
	d.setGroups("south")
	d.requireReceipt(skipped, survey.StateSkipped, ReasonSuperseded)
}

func TestDeletionThatAnEarlierReleaseHasNotDatedIsDatedOnce(t *testing.T) {
	d := newTestDevice(t)
	earlier := d.publish("doser", "dose", asCommand)
	d.disk["a/"] = appendIntegers([]byte{wire.EncodeFlags(true)}, 7)
	d.restart()
	d.open("a", Options{})
	d.advance(time.Minute)
	later := d.publish("doser", "later dose", asCommand)
	d.publish("doser", "cancellation", asTombstone)
	d.restart()
	d.requireUncertainReceipt(earlier, ReasonFenced, survey.CauseRecordLost)
	d.requireReceipt(later, survey.StateSkipped, ReasonSuperseded)
}

func TestSetpointIsUncertainAfterAnInterruptionButNotAfterAReturn(t *testing.T) {
	for name, test := range map[string]struct {
		endAttempt func(*testDevice, *Order)
		mayHaveRun bool
	}{
		"killed bridge": {func(d *testDevice, _ *Order) { d.open("a", Options{}) }, true},
		"power loss":    {func(d *testDevice, _ *Order) { d.restart(); d.open("a", Options{}) }, true},
		"preemption":    {func(d *testDevice, o *Order) { d.respond("a", o, ResponseInterrupted) }, true},
		"unstarted":     {func(d *testDevice, o *Order) { d.respond("a", o, ResponseUnstarted) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := newOpenDevice(t, Options{})
			setpoint := d.publish("gate", "open")
			d.requireNext("a", "open")
			d.publish("gate", "cancellation", asTombstone)
			if test.endAttempt(d, setpoint); test.mayHaveRun {
				d.requireUncertainReceipt(setpoint, ReasonSuperseded, survey.CauseInterrupted)
			} else {
				d.requireReceipt(setpoint, survey.StateSkipped, ReasonSuperseded)
			}
		})
	}
}

func TestSkipOfAnOrderFromBeforeTheStartNeedsAConfirmedDisk(t *testing.T) {
	d := newOpenDevice(t, Options{})
	earlier := d.publish("doser", "dose", asCommand)
	d.evidence.IsConfirmed, d.evidence.IsStartAwaited = false, true
	d.restart()
	later := d.publish("doser", "later dose", asCommand)
	d.publish("doser", "cancellation", asTombstone)
	d.requireReceipt(earlier, survey.StateHeld, "awaits_start")
	d.evidence.IsStartAwaited = false
	d.HandleEvidenceChanged()
	d.advance(0) // It writes the skip.
	d.requireUncertainReceipt(earlier, ReasonSuperseded, survey.CauseDiskUnconfirmed)
	d.requireReceipt(later, survey.StateSkipped, ReasonSuperseded)
	d.evidence.IsConfirmed = true
	d.requireReceipt(earlier, survey.StateSkipped, ReasonSuperseded)
}

func TestOrderThatOneConsumerHasAppliedIsNeverSkipped(t *testing.T) {
	for _, isDisplay := range []bool{false, true} {
		d := newOpenDevice(t, Options{})
		d.open("b", Options{IsDisplay: isDisplay})
		d.advance(time.Second)
		command := d.publish("doser", "dose", asCommand)
		d.requireActions("a", "dose")
		if d.publish("doser", "cancellation", asTombstone); isDisplay {
			d.requireReceipt(command, survey.StateApplied, "")
		} else {
			d.requireUncertainReceipt(command, ReasonSuperseded, survey.CauseApplied)
		}
	}
}

func TestFailureWithoutEffectDescribesOnlyItsOwnAttempt(t *testing.T) {
	d := newOpenDevice(t, Options{})
	failUnwritten := func(order *Order) {
		t.Helper()
		failure := newFailure(order)
		failure.Reason, failure.IsUndelivered = "nothing was written", true
		d.requireSuccess(d.tryAcknowledge("a", d.epochs["a"], failure))
	}
	command := d.publish("doser", "dose", asCommand)
	d.requireNext("a", "dose")
	failUnwritten(command)
	d.requireReceipt(command, survey.StateFailed, "a: nothing was written; will be retried")
	backup := maps.Clone(d.disk)
	d.advance(maxBackoff)
	d.requireNext("a", "dose#2")
	d.requireReceipt(command, survey.StatePending, "a")
	d.respond("a", command, ResponseApplied)
	d.restore(backup)
	d.requireReceipt(command, survey.StateFailed, "a: another attempt may have run: nothing was written")

	d.advance(2 * maxPostdating)
	setpoint := d.publish("gate", "open")
	d.open("a", Options{})
	d.requireNext("a", "open")
	failUnwritten(setpoint)
	d.advance(maxBackoff)
	d.requireNext("a", "open#2")
	d.requireReceipt(setpoint, survey.StateFailed, "a: a retry is in progress")
	d.open("a", Options{})
	d.requireReceipt(setpoint, survey.StateFailed, "a: another attempt may have run: nothing was written; will be retried")
}

func TestOtherConsumersHideNoDrift(t *testing.T) {
	for name, test := range map[string]struct {
		options      Options
		acknowledges bool
		state        survey.State
	}{
		"stopped display":          {Options{IsDisplay: true}, false, survey.StateApplied},
		"consumer without results": {Options{}, true, survey.StateStored},
	} {
		t.Run(name, func(t *testing.T) {
			d := newOpenDevice(t, Options{})
			d.open("b", test.options)
			setpoint := d.publish("gate", "open")
			if d.requireActions("a", "open"); test.acknowledges {
				d.takeNext("b")
				d.respond("b", setpoint, ResponseNone)
			}
			reading := Reading{Value: "100", IsDrifted: true}
			observation := Acknowledgement{ID: setpoint.Rank.ID, Response: ResponseObserved, Reading: reading}
			d.requireSuccess(d.tryAcknowledge("a", d.epochs["a"], observation))
			d.requireReceipt(setpoint, test.state, survey.FaultDrifted)
		})
	}
}

func TestAppliedSetpointThatAFormerGroupHasUndoneIsNotReportedAsApplied(t *testing.T) {
	d := newOpenDevice(t, Options{})
	setpoint := d.publish("gate", "open")
	d.requireActions("a", "open")
	d.publish("gate", "flush", asCommand)
	d.requireActions("a", "flush")
	d.publish("gate", "close", withTargets("north"))
	d.requireActions("a", "close")
	d.setGroups("south")
	d.requireActions("a")
	d.requireUncertainReceipt(setpoint, ReasonFenced, survey.CauseApplied)
}
