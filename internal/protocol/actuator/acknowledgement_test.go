package actuator

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func TestFailedSetpointIsRetriedWithBackoffUntilItEnds(t *testing.T) {
	for name, end := range map[string]func(*testDevice, *Order){
		"superseded": func(d *testDevice, _ *Order) { d.publish("gate", "cancel", asTombstone) },
		"expired":    func(d *testDevice, _ *Order) { d.advance(time.Hour) },
		"dismissed":  func(d *testDevice, order *Order) { d.respond("a", order, ResponseDismissed) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newOpenDevice(t, Options{})
			order := d.publish("gate", "open", withLifetime(time.Hour))
			d.requireNext("a", "open")
			for index, seconds := range []time.Duration{1, 2, 4, 8, 15, 15} {
				d.requestRetry("a", order)
				d.advance(seconds*time.Second - time.Millisecond)
				d.requireNext("a", "")
				d.advance(time.Millisecond)
				d.requireNext("a", fmt.Sprint("open#", index+2))
			}
			d.requestRetry("a", order)
			d.requireReports("a", "open: failed")
			if status := d.getStatus("a"); status.RetryingCount != 1 || status.FailedCount != 0 {
				t.Fatalf("status %+v, expected 1 retry and no final failure", status)
			}
			end(d, order)
			d.restart()
			d.advance(time.Minute)
			d.requireActions("a")
			d.requireReports("a")
			d.requireCounters("a", Counters{FailedCount: 1})
			d.requireReceipt(order, survey.StateFailed, "a: jammed")
		})
	}
}

func TestCommandIsRetriedOnlyWithoutAnEffectOrOnRequest(t *testing.T) {
	for _, test := range []struct {
		retriesCommands, isUndelivered bool
		expected                       string
	}{{false, false, ""}, {false, true, "flush#2"}, {true, false, "flush#2"}} {
		d := newOpenDevice(t, Options{RetriesCommands: test.retriesCommands})
		failure := newFailure(d.publish("gate", "flush", asCommand))
		failure.IsUndelivered = test.isUndelivered
		d.requireNext("a", "flush")
		d.requireSuccess(d.tryAcknowledge("a", d.epochs["a"], failure))
		d.restart()
		d.requireNext("a", test.expected)
	}
}

func TestInterruptedRetryOfAnUndeliveredCommandMayHaveRun(t *testing.T) {
	d := newOpenDevice(t, Options{})
	command := d.publish("gate", "flush", asCommand)
	failure := newFailure(command)
	failure.IsUndelivered = true
	d.requireNext("a", "flush")
	d.requireSuccess(d.tryAcknowledge("a", d.epochs["a"], failure))
	d.advance(time.Second)
	d.requireNext("a", "flush#2")
	d.advance(time.Minute)
	d.requireActions("a")
	d.requireReceipt(command, survey.StateFailed, "a: "+ReasonInterrupted)
}

func TestRetryUndoesNoLaterCommand(t *testing.T) {
	d := newOpenDevice(t, Options{})
	setpoint := d.publish("gate", "open")
	d.requireNext("a", "open")
	d.requestRetry("a", setpoint)
	d.publish("gate", "stop", asCommand)
	d.requireActions("a", "stop")
	d.requestRetry("a", setpoint)
	d.advance(time.Minute)
	d.requireActions("a")
	d.requireReports("a", "open: failed")
	d.requireCounters("a", Counters{AppliedCount: 1, FailedCount: 1})
}

func TestDismissalDuringAnAttemptMakesItTheLast(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		d := newOpenDevice(t, Options{})
		order := d.publish("gate", "open")
		d.requireNext("a", "open")
		d.requestRetry("a", order)
		d.advance(time.Second)
		d.requireNext("a", "open#2")
		if d.respond("a", order, ResponseDismissed); !isInterrupted {
			d.requestRetry("a", order)
		}
		d.restart()
		d.requireActions("a")
		d.requireReports("a")
	}
}

func TestUnstartedAttemptDoesNotCount(t *testing.T) {
	d := newOpenDevice(t, Options{})
	command := d.publish("gate", "flush", asCommand)
	for range 2 {
		d.requireNext("a", "flush")
		d.respond("a", command, ResponseUnstarted)
		d.respond("a", command, ResponseUnstarted)
		d.restart()
		d.open("a", Options{})
	}
	d.publish("gate", "close")
	d.requireReports("a", "flush: superseded")
}

func TestRepeatedFailureEndsNoLaterAttempt(t *testing.T) {
	d := newOpenDevice(t, Options{})
	order := d.publish("gate", "open")
	failure := newFailure(order)
	failure.Attempt, failure.IsUndelivered, failure.IsBlocked = 1, true, true
	d.requireNext("a", "open")
	for range 2 {
		d.requireSuccess(d.tryAcknowledge("a", d.epochs["a"], failure))
	}
	d.restart()
	if handout := d.requireNext("a", "open#2"); handout.BlockedCount != 1 {
		t.Fatalf("BlockedCount is %d, expected 1", handout.BlockedCount)
	}
	d.respond("a", order, ResponseRunning)
	d.requireSuccess(d.tryAcknowledge("a", d.epochs["a"], failure))
	d.advance(time.Minute)
	d.requireNext("a", "")
}

func TestRunningAttemptsAreLimited(t *testing.T) {
	d := newOpenDevice(t, Options{})
	for index := range MaxRunningCount + 1 {
		order := d.publish(fmt.Sprint("gate/", index), "open")
		d.requireNext("a", "open")
		err := d.tryAcknowledge("a", 0, Acknowledgement{ID: order.Rank.ID, Response: ResponseRunning})
		if (err != nil) != (index == MaxRunningCount) {
			t.Fatalf("running attempt %d: error %v", index+1, err)
		}
	}
}

// startRunningAttempts starts an attempt, or a retry, at each of runningRetryLimit subjects.
// Another subject then has a retry due.
func startRunningAttempts(t *testing.T, areRetries bool) *testDevice {
	d := newOpenDevice(t, Options{})
	for index := range runningRetryLimit + 1 {
		order := d.publish(fmt.Sprint("gate/", index), "open")
		if d.requireNext("a", "open"); areRetries || index == runningRetryLimit {
			d.requestRetry("a", order)
		} else {
			d.respond("a", order, ResponseRunning)
		}
	}
	d.advance(maxBackoff)
	for index := 0; areRetries && index < runningRetryLimit; index++ {
		d.respond("a", d.byID[d.requireNext("a", "open#2").Rank.ID], ResponseRunning)
	}
	return d
}

func TestRunningFirstAttemptsDelayNoRetry(t *testing.T) {
	startRunningAttempts(t, false).requireNext("a", "open#2")
}

func TestRunningRetriesLeaveCapacityForNewOrders(t *testing.T) {
	d := startRunningAttempts(t, true)
	d.publish("pump", "run")
	d.requireActions("a", "run")
	d.respond("a", d.orders["gate/0"][0], ResponseApplied)
	d.requireNext("a", "open#2")
}

func TestRunningRetriesHoldNoCommandBehindAFailedOne(t *testing.T) {
	d := startRunningAttempts(t, true)
	d.publish("pump", "first", asCommand)
	d.runOutage(time.Second)
	d.publish("pump", "second", asCommand)
	duration := decision.LowerOrderTimeout + time.Second
	if _, isHandedOut := d.runOutage(duration)["second"]; !isHandedOut {
		t.Errorf("the second command has had no attempt within %v", duration)
	}
}

func TestRetryStartsWithinMaximumBackoffBesideRunningRetries(t *testing.T) {
	var violation error
	if startRunningAttempts(t, true).takeNext("a") == nil {
		violation = fmt.Errorf("no retry has started after %v", maxBackoff)
	}
	knownbug.ExpectFailure(t, "C12", violation)
}

func TestBridgeReplacesNoResultOfItsSubscriber(t *testing.T) {
	for _, isForwardingFailed := range []bool{false, true} {
		d := newOpenDevice(t, Options{AwaitsResult: true})
		order := d.publish("gate", "open")
		d.requireNext("a", "open")
		d.requireSuccess(d.tryAcknowledge("a", 0, Acknowledgement{ID: order.Rank.ID, Response: ResponseApplied}))
		if d.restart(); isForwardingFailed {
			d.requestRetry("a", order)
		} else {
			d.respond("a", order, ResponseNone)
		}
		d.advance(time.Minute)
		d.requireActions("a")
		d.requireReports("a")
		d.requireReceipt(order, survey.StateApplied, "")
	}
}

func TestFailureOfASubscriberIsRetriedAndCountsOnce(t *testing.T) {
	d := newOpenDevice(t, Options{AwaitsResult: true})
	order := d.publish("gate", "open")
	for _, expected := range []string{"open", "open#2", "open#3"} {
		d.requireNext("a", expected)
		if d.respond("a", order, ResponseNone); expected != "open" {
			d.requireReceipt(order, survey.StateFailed, "a: jammed; will be retried")
		}
		d.requireSuccess(d.tryAcknowledge("a", 0, newFailure(order)))
		d.respond("a", order, ResponseNone)
		d.requireNext("a", "")
		d.advance(maxBackoff)
		d.requireCounters("a", Counters{})
	}
	d.respond("a", order, ResponseDismissed)
	d.requireSuccess(d.tryAcknowledge("a", 0, newFailure(order)))
	d.advance(maxBackoff)
	d.requireActions("a")
	d.requireCounters("a", Counters{FailedCount: 1})
}

func TestForwardedRetryOfACommandHidesItsEarlierFailure(t *testing.T) {
	d := newOpenDevice(t, Options{AwaitsResult: true})
	order := d.publish("pump", "prime", asCommand)
	d.requireNext("a", "prime")
	d.respond("a", order, ResponseNone)
	failure := newFailure(order)
	failure.IsUndelivered = true
	d.requireSuccess(d.tryAcknowledge("a", 0, failure))
	d.advance(maxBackoff)
	d.requireNext("a", "prime#2")
	d.respond("a", order, ResponseNone)
	d.requireReceipt(order, survey.StateStored, "")
}

func TestLateFailureOfASubscriberRepeatsNoCommandAndUndoesNoLaterOrder(t *testing.T) {
	d := newOpenDevice(t, Options{})
	orders := []*Order{d.publish("gate", "open"), d.publish("gate", "flush", asCommand)}
	for _, order := range orders {
		d.requireNext("a", d.labels[order.Rank.ID])
		d.respond("a", order, ResponseNone)
	}
	for _, order := range orders {
		d.requireSuccess(d.tryAcknowledge("a", 0, newFailure(order)))
	}
	d.advance(time.Minute)
	d.requireActions("a")
	d.requireReports("a", "flush: failed", "open: failed")
}

func TestForwardedOrderWithoutAResultIsReported(t *testing.T) {
	d := newOpenDevice(t, Options{AwaitsResult: true})
	orders := []*Order{d.publish("gate", "open", withLifetime(time.Second)), d.publish("pump", "prime", asCommand)}
	for _, order := range orders {
		d.requireNext("a", d.labels[order.Rank.ID])
		d.respond("a", order, ResponseNone)
	}
	d.advance(ResultTimeout - time.Millisecond)
	d.requireReports("a")
	d.advance(time.Millisecond)
	d.requireReports("a", "open: "+string(ReasonNoResult), "prime: "+string(ReasonNoResult))
	d.restart()
	d.publish("gate", "close")
	d.requireReports("a", "open: "+string(ReasonNoResult), "prime: "+string(ReasonNoResult))
	d.requireActions("a", "close")
	d.requireSuccess(d.tryAcknowledge("a", 0, Acknowledgement{ID: orders[1].Rank.ID, Response: ResponseApplied}))
	d.requireReports("a")
}

func TestReportOfAMissingResultEndsWithATombstone(t *testing.T) {
	d := newOpenDevice(t, Options{AwaitsResult: true})
	order := d.publish("gate", "open")
	d.requireNext("a", "open")
	d.respond("a", order, ResponseNone)
	d.advance(ResultTimeout)
	d.requireReports("a", "open: "+string(ReasonNoResult))
	d.publish("gate", "cancellation", asTombstone)
	d.requireReports("a")
}
