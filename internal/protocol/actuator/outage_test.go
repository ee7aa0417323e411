package actuator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

// runOutage fails each attempt without an effect for duration, and returns when each order was first handed out.
func (d *testDevice) runOutage(duration time.Duration) (handoutTimes map[string]time.Duration) {
	handoutTimes = map[string]time.Duration{}
	for startTime := d.now; d.now < startTime+duration; d.advance(100 * time.Millisecond) {
		for handout := d.takeNext("a"); handout != nil; handout = d.takeNext("a") {
			if _, isKnown := handoutTimes[d.labels[handout.Rank.ID]]; !isKnown {
				handoutTimes[d.labels[handout.Rank.ID]] = d.now - startTime
			}
			failure := newFailure(d.byID[handout.Rank.ID])
			failure.IsUndelivered = true
			d.requireSuccess(d.tryAcknowledge("a", d.epochs["a"], failure))
		}
	}
	return handoutTimes
}

// applyOrders applies every order that is due within maxBackoff.
func (d *testDevice) applyOrders(expected ...string) {
	d.t.Helper()
	var actual []string
	d.advance(maxBackoff)
	for handout := d.takeNext("a"); handout != nil; handout = d.takeNext("a") {
		actual = append(actual, d.labels[handout.Rank.ID])
		d.respond("a", d.byID[handout.Rank.ID], ResponseApplied)
	}
	if !slices.Equal(actual, expected) {
		d.t.Fatalf("actions %q, expected %q", actual, expected)
	}
}

func newDeviceWithCommands(t *testing.T, options ...orderOption) *testDevice {
	d := newOpenDevice(t, Options{})
	for _, label := range []string{"first", "second", "third"} {
		d.publish("gate", label, append(options, asCommand)...)
	}
	return d
}

func TestShortOutageDropsNoCommand(t *testing.T) {
	for _, duration := range []time.Duration{3 * time.Second, 9 * time.Second} {
		d := newDeviceWithCommands(t)
		d.advance(time.Minute) // A wait for a slow attempt or an absent consumer does not count.
		d.runOutage(duration)
		d.applyOrders("first", "second", "third")
	}
}

// The consumer spends the whole wait in another subject's attempt.
func TestCommandWithoutAnEffectGetsALastAttemptBeforeItYields(t *testing.T) {
	for isUndelivered, expected := range map[bool][]string{true: {"first", "second"}, false: {"second"}} {
		d := newOpenDevice(t, Options{RetriesCommands: true})
		failure := newFailure(d.publish("gate", "first", asCommand))
		d.publish("gate", "second", asCommand)
		d.requireNext("a", "first")
		failure.IsUndelivered = isUndelivered
		d.requireSuccess(d.tryAcknowledge("a", d.epochs["a"], failure))
		d.advance(2 * decision.LowerOrderTimeout)
		d.applyOrders(expected...)
	}
}

func TestFailingCommandsDelayAHigherOneOnlyOnce(t *testing.T) {
	d := newDeviceWithCommands(t)
	handoutTimes := d.runOutage(time.Minute)
	if handoutTimes["second"] != decision.LowerOrderTimeout || handoutTimes["third"] != decision.LowerOrderTimeout {
		t.Errorf("first handouts after %v, expected the second and third after %s", handoutTimes, decision.LowerOrderTimeout)
	}
	d.applyOrders("third")
	d.requireReports("a", "first: failed", "second: failed")
}

func TestFailingCommandLetsNoHigherOneExpire(t *testing.T) {
	if handoutTimes := newDeviceWithCommands(t, withLifetime(5*time.Second)).runOutage(time.Second); len(handoutTimes) != 3 {
		t.Errorf("first handouts after %v, expected all three within 1 s", handoutTimes)
	}
}

func TestCommandEndsNoReportOfASetpointWithoutAResult(t *testing.T) {
	d := newOpenDevice(t, Options{AwaitsResult: true})
	setpoint := d.publish("gate", "open")
	d.requireNext("a", "open")
	d.respond("a", setpoint, ResponseNone)
	d.publish("gate", "flush", asCommand)
	d.requireActions("a", "flush")
	d.advance(ResultTimeout)
	d.requireReports("a", "open: "+string(ReasonNoResult))
	d.publish("gate", "close")
	d.requireActions("a", "close")
	d.requireReports("a")
}

func TestDismissedSetpointIsNotForwardedAgain(t *testing.T) {
	d := newOpenDevice(t, Options{AwaitsResult: true})
	setpoint := d.publish("gate", "open")
	d.runOutage(time.Second)
	d.respond("a", setpoint, ResponseDismissed)
	if state, _, err := d.GetSubject(d.now, "a", 0, "gate"); err != nil || state.Setpoint != nil {
		t.Errorf("state %+v and error %v, expected no setpoint to repeat", state, err)
	}
	d.requireCheck(setpoint, 0, "ended")
}

func TestReservationsOfACrashLeaveRoomForARunningAttempt(t *testing.T) {
	d := newOpenDevice(t, Options{})
	for index := range MaxReservationCount + 2 {
		d.publish(fmt.Sprint("gate/", index), "open")
	}
	applied := Acknowledgement{ID: d.requireNext("a", "open").Rank.ID, Response: ResponseApplied}
	var slow *Handout
	d.TakeNextAfter(d.now, "a", d.epochs["a"], []Acknowledgement{applied}, nil, func(handout *Handout, _ error) { slow = handout })
	d.syncJournal()
	d.restart()
	d.respond("a", d.byID[slow.Rank.ID], ResponseRunning)
}

func TestSetpointThatLeavesTheFilterOfItsMonitorIsUnreadable(t *testing.T) {
	d := newOpenDevice(t, Options{Subjects: []string{"gate", "pump"}})
	setpoint := d.publish("gate", "open")
	d.requireNext("a", "open")
	applied := Acknowledgement{ID: setpoint.Rank.ID, Response: ResponseApplied, Reading: Reading{Value: "40"}}
	d.requireSuccess(d.tryAcknowledge("a", d.epochs["a"], applied))
	d.open("a", Options{Subjects: []string{"pump"}})
	d.requireReceipt(setpoint, survey.StateApplied, survey.FaultUnreadable)
	d.open("b", Options{Subjects: []string{"gate"}})
	d.requireActions("b", "open#2")
	d.requireReceipt(setpoint, survey.StateApplied, "")
}

func TestSetpointWithAReadingIsNeededWhileItIsInForce(t *testing.T) {
	d := newOpenDevice(t, Options{})
	setpoint := d.publish("gate", "open")
	d.requireActions("a", "open")
	requireNeed := func(isExpected bool) {
		t.Helper()
		if isNeeded := d.IsOrderNeeded(d.now, setpoint.Rank.ID); isNeeded != isExpected {
			t.Errorf("the payload is needed: %t, expected %t", isNeeded, isExpected)
		}
	}
	requireNeed(false)
	observation := Acknowledgement{ID: setpoint.Rank.ID, Response: ResponseObserved, Reading: Reading{Value: "40"}}
	d.requireSuccess(d.tryAcknowledge("a", 0, observation))
	requireNeed(true)
	d.publish("gate", "", asTombstone)
	requireNeed(false)
}

func TestSetpointLacksAResultUntilItsSubscriberOrAnOperatorAnswers(t *testing.T) {
	for _, response := range []Response{ResponseApplied, ResponseDismissed} {
		d := newOpenDevice(t, Options{AwaitsResult: true})
		setpoint := d.publish("gate", "open")
		d.requireNext("a", "open")
		d.respond("a", setpoint, ResponseNone)
		before, _, _ := d.GetSubject(d.now, "a", 0, "gate")
		d.requireSuccess(d.tryAcknowledge("a", 0, Acknowledgement{ID: setpoint.Rank.ID, Response: response}))
		if after, _, _ := d.GetSubject(d.now, "a", 0, "gate"); !before.IsResultMissing || after.IsResultMissing {
			t.Errorf("states %+v and %+v, expected a missing result only before %q", before, after, response)
		}
	}
}

func TestForwardedRetryOfASetpointLacksAResult(t *testing.T) {
	for _, response := range []Response{ResponseApplied, ResponseFailed, ResponseDismissed} {
		d := newOpenDevice(t, Options{AwaitsResult: true})
		setpoint := d.publish("gate", "open")
		d.requireNext("a", "open")
		d.respond("a", setpoint, ResponseNone)
		d.requireSuccess(d.tryAcknowledge("a", 0, newFailure(setpoint)))
		requireMissingResult := func(isExpected bool) {
			t.Helper()
			state, _, _ := d.GetSubject(d.now, "a", 0, "gate")
			_, reason := d.GetReceipt(d.now, setpoint.Rank.ID)
			if state.IsResultMissing != isExpected || survey.IsRetryReason(reason) != isExpected {
				t.Errorf("state %+v and reason %q, expected a missing result and a retry: %t", state, reason, isExpected)
			}
		}
		d.advance(maxBackoff)
		d.requireNext("a", "open#2")
		d.respond("a", setpoint, ResponseNone)
		requireMissingResult(true)
		d.requireSuccess(d.tryAcknowledge("a", 0, Acknowledgement{ID: setpoint.Rank.ID, Response: response}))
		requireMissingResult(false)
	}
}

func TestCommandWaitsForTheAttemptAtAnOrderThatIsDatedAhead(t *testing.T) {
	d := newOpenDevice(t, Options{})
	running := d.publish("gate", "open", withAge(-20*time.Second))
	d.requireNext("a", "open")
	d.respond("a", running, ResponseRunning)
	d.advance(5 * time.Second)
	d.publish("gate", "close", asCommand, func(order *Order) { order.Rank.Version = running.Rank.Version + 1 })
	if !d.IsCommandWaiting(d.now, "a", running.Rank.ID) {
		t.Error("no command is waiting, expected the higher one whose issue time is 15 s earlier")
	}
}

func TestInterruptedCommandThatMayRepeatYieldsOnlyAfterAWait(t *testing.T) {
	d := newOpenDevice(t, Options{RetriesCommands: true})
	d.publish("gate", "first", asCommand)
	d.publish("gate", "second", asCommand)
	d.advance(time.Minute)
	for _, expected := range []string{"first", "first#2", "first#3", "first#4", "second"} {
		d.requireNext("a", expected)
		d.advance(decision.LowerOrderTimeout * 2 / 5)
		d.open("a", Options{RetriesCommands: true})
	}
}

func TestHandoutSaysWhetherAllEarlierAttemptsOfACommandWereUndelivered(t *testing.T) {
	d := newOpenDevice(t, Options{RetriesCommands: true})
	d.publish("gate", "dose", asCommand)
	for _, isExpected := range []bool{true, false} {
		d.runOutage(time.Second)
		d.advance(maxBackoff)
		if handout := d.takeNext("a"); handout.Attempt < 2 || handout.WasUndelivered != isExpected {
			t.Errorf("handout %+v, expected a retry with WasUndelivered %t", handout, isExpected)
		}
		d.open("a", Options{RetriesCommands: true}) // That attempt may have acted.
	}
}

func TestCommandWithoutAnEffectEndsNoMonitoringOfItsSetpoint(t *testing.T) {
	for _, isUndelivered := range []bool{true, false} {
		d := newOpenDevice(t, Options{})
		setpoint := d.publish("gate", "40")
		d.requireNext("a", "40")
		d.requireSuccess(d.reportReading(setpoint, ResponseApplied, Reading{Value: "40"}))
		for _, isCommandUndelivered := range []bool{isUndelivered, true} {
			command := d.publish("gate", "flush", asCommand)
			d.requireNext("a", "flush")
			failure := Acknowledgement{ID: command.Rank.ID, Response: ResponseFailed, IsUndelivered: isCommandUndelivered}
			d.requireSuccess(d.tryAcknowledge("a", d.epochs["a"], failure))
		}
		d.restart()
		state, _, _ := d.GetSubject(d.now, "a", 0, "gate")
		if isOffered := state.Setpoint != nil && state.Setpoint.Rank == setpoint.Rank; isOffered != isUndelivered {
			t.Errorf("state %+v after a first command with IsUndelivered %t", state, isUndelivered)
		}
		if d.requireSuccess(d.reportReading(setpoint, ResponseObserved, Reading{Value: "100", IsDrifted: true})); isUndelivered {
			d.requireReading(setpoint, "100", survey.FaultDrifted)
		} else {
			d.requireReading(setpoint, "", "")
		}
		d.requireActions("a")
	}
}
