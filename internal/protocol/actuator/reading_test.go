package actuator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

func (d *testDevice) reportReading(order *Order, response Response, reading Reading) error {
	return d.tryAcknowledge("a", d.epochs["a"], Acknowledgement{ID: order.Rank.ID, Response: response, Reading: reading})
}

func (d *testDevice) requireReading(order *Order, expected Reading) {
	d.t.Helper()
	d.GetReceipt(d.now, order.Rank.ID)
	if reading := d.GetReading(order.Rank.ID); reading != expected {
		d.t.Fatalf("reading %+v, expected %+v", reading, expected)
	}
}

func TestDriftSurvivesARestartAndEndsWithItsSetpoint(t *testing.T) {
	d, drifted := newOpenDevice(t, Options{}), Reading{"100", true}
	setpoint := d.publish("gate", "40", withLifetime(time.Hour))
	if err := d.reportReading(setpoint, ResponseObserved, drifted); !errors.Is(err, ErrInvalidRequest) {
		t.Fatalf("an observation before the handout returned %v, expected a refusal", err)
	}
	d.requireNext("a", "40")
	d.requireSuccess(d.reportReading(setpoint, ResponseObserved, drifted))
	d.requireReceipt(setpoint, survey.StatePending, "a")
	d.requireSuccess(d.reportReading(setpoint, ResponseApplied, Reading{Value: "40"}))
	d.requireReading(setpoint, Reading{Value: "40"})

	d.requireSuccess(d.reportReading(setpoint, ResponseObserved, drifted))
	d.respond("a", setpoint, ResponseApplied) // A repetition without a value.
	d.restart()
	d.requireReading(setpoint, drifted)
	d.requireReceipt(setpoint, survey.StateApplied, "")
	d.requireActions("a")

	d.advance(2 * time.Hour)
	d.requireReading(setpoint, Reading{Value: "100"})
	d.publish("gate", "flush", asCommand)
	d.advance(time.Second)
	d.requireActions("a", "flush")
	d.requireReading(setpoint, Reading{})
}

func TestOversizedValueKeepsItsResult(t *testing.T) {
	d, oversized := newOpenDevice(t, Options{}), Reading{Value: strings.Repeat("9", survey.MaxValueSize+1)}
	setpoint := d.publish("gate", "40")
	d.requireNext("a", "40")
	d.requireSuccess(d.reportReading(setpoint, ResponseApplied, oversized))
	d.requireReceipt(setpoint, survey.StateApplied, "")
	for response, reading := range map[Response]Reading{ResponseObserved: oversized, ResponseApplied: {"1", true}} {
		if err := d.reportReading(setpoint, response, reading); !errors.Is(err, ErrInvalidRequest) {
			t.Errorf("result %q with %+v returned %v, expected a refusal", response, reading, err)
		}
	}
	d.requireReading(setpoint, Reading{Value: oversizedValue})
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
	d.requireReceipt(setpoint, survey.StateSkipped, ReasonSuperseded)
	d.requireCounters("a", Counters{AppliedCount: 1, SkippedCount: 1})
}
