package actuator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

func (d *testDevice) reportReading(order *Order, response Response, reading Reading) error {
	return d.tryAcknowledge("a", d.epochs["a"], Acknowledgement{ID: order.Rank.ID, Response: response, Reading: reading})
}

func (d *testDevice) requireReading(order *Order, expectedValue string, expectedFault Reason) {
	d.t.Helper()
	if d.requireReceipt(order, survey.StateApplied, expectedFault); d.GetValue(order.Rank.ID) != expectedValue {
		d.t.Fatalf("value %q, expected %q", d.GetValue(order.Rank.ID), expectedValue)
	}
}

func TestDriftSurvivesARestartAndEndsWithItsSetpoint(t *testing.T) {
	d, drifted := newOpenDevice(t, Options{}), Reading{Value: "100", IsDrifted: true}
	setpoint := d.publish("gate", "40", withLifetime(time.Hour))
	if err := d.reportReading(setpoint, ResponseObserved, drifted); !errors.Is(err, ErrInvalidRequest) {
		t.Fatalf("an observation before the handout returned %v, expected a refusal", err)
	}
	d.requireNext("a", "40")
	d.requireSuccess(d.reportReading(setpoint, ResponseObserved, drifted))
	d.requireReceipt(setpoint, survey.StatePending, "a")
	d.requireSuccess(d.reportReading(setpoint, ResponseApplied, Reading{Value: "40"}))
	d.requireReading(setpoint, "40", "")

	d.requireSuccess(d.reportReading(setpoint, ResponseObserved, Reading{IsUnreadable: true}))
	d.restart()
	d.requireReading(setpoint, "", survey.FaultUnreadable)
	d.requireSuccess(d.reportReading(setpoint, ResponseObserved, drifted))
	d.respond("a", setpoint, ResponseApplied) // A repetition without a value.
	d.restart()
	d.requireReading(setpoint, "100", survey.FaultDrifted)
	d.requireActions("a")

	d.advance(2 * time.Hour)
	d.requireReading(setpoint, "100", "")
	d.publish("gate", "flush", asCommand)
	d.advance(time.Second)
	d.requireActions("a", "flush")
	d.requireReading(setpoint, "", "")
}

func TestStoppedConsumerHasNoValue(t *testing.T) {
	d := newOpenDevice(t, Options{})
	measured := d.publish("gate", "40")
	d.requireNext("a", "40")
	d.requireSuccess(d.reportReading(measured, ResponseApplied, Reading{Value: "40"}))
	unmeasured := d.publish("notice", "boil")
	d.requireActions("a", "boil")
	d.SetStopCheck(func(time.Duration, string, int) bool { return true })
	d.requireReading(measured, "", survey.FaultUnmonitored)
	d.requireReading(unmeasured, "", "")
	d.publish("gate", "cancel", asTombstone)
	d.requireReading(measured, "", "")
}

func TestOnlyALaterRunnableCommandWaitsForAnAttempt(t *testing.T) {
	d := newOpenDevice(t, Options{})
	running := d.publish("gate", "open")
	d.publish("gate", "same batch", asCommand)
	d.requireNext("a", "open")
	d.respond("a", running, ResponseRunning)
	d.advance(batchIssueSpan)
	for _, option := range []orderOption{withTargets("elsewhere"), withLifetime(time.Millisecond), asIncomplete} {
		d.publish("gate", "not runnable", asCommand, option)
	}
	d.publish("pump", "other subject", asCommand)
	if d.advance(time.Second); d.IsCommandWaiting(d.now, "a", running.Rank.ID) {
		t.Fatal("a command preempts although it is of the same batch or cannot run")
	}
	d.requireActions("a", "other subject")
	d.publish("gate", "close", asCommand)
	d.advance(time.Second)
	isNotified := false
	d.config.OnChanged = func() { isNotified = true }
	if d.advance(decision.LowerOrderTimeout); !isNotified || !d.IsCommandWaiting(d.now, "a", running.Rank.ID) {
		t.Errorf("notified: %t, expected that and a waiting command once its hold has ended", isNotified)
	}
}

func TestOversizedValueKeepsItsResult(t *testing.T) {
	d, oversized := newOpenDevice(t, Options{}), Reading{Value: strings.Repeat("9", survey.MaxValueSize+1)}
	setpoint := d.publish("gate", "40")
	d.requireNext("a", "40")
	d.requireSuccess(d.reportReading(setpoint, ResponseApplied, oversized))
	d.requireReceipt(setpoint, survey.StateApplied, "")
	for response, reading := range map[Response]Reading{ResponseObserved: oversized, ResponseApplied: {IsDrifted: true}} {
		if err := d.reportReading(setpoint, response, reading); !errors.Is(err, ErrInvalidRequest) {
			t.Errorf("result %q with %+v returned %v, expected a refusal", response, reading, err)
		}
	}
	d.requireReading(setpoint, oversizedValue, "")
}

func TestInterruptedSetpointIsRepeatedUnlessSuperseded(t *testing.T) {
	d := newOpenDevice(t, Options{})
	setpoint := d.publish("gate", "open")
	d.requireNext("a", "open")
	d.respond("a", setpoint, ResponseRunning)
	d.respond("a", setpoint, ResponseInterrupted)
	d.requireNext("a", "open#2")
	d.respond("a", setpoint, ResponseRunning)
	d.publish("gate", "close")
	d.respond("a", setpoint, ResponseInterrupted)
	d.requireActions("a", "close")
	d.requireUncertainReceipt(setpoint, ReasonSuperseded, survey.CauseInterrupted)
	d.requireCounters("a", Counters{AppliedCount: 1, SkippedCount: 1})
}
