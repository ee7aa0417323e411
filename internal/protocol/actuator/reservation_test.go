package actuator

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

// startNextAfter is startNext of the actuator "a" with the results of applied.
func (d *testDevice) startNextAfter(applied ...*Handout) *testCall {
	call, results := new(testCall), make([]Acknowledgement, len(applied))
	for index, handout := range applied {
		results[index] = Acknowledgement{ID: handout.Rank.ID, Attempt: handout.Attempt, Response: ResponseApplied}
	}
	d.TakeNextAfter(d.now, "a", d.epochs["a"], results, nil, func(handout *Handout, err error) {
		*call = testCall{true, handout, err}
	})
	return call
}

// newReservingDevice has the orders "0" to "3" of separate subjects. It has applied "0", and returns the handout of "1".
func newReservingDevice(t *testing.T, options ...orderOption) (*testDevice, *Handout) {
	d := newOpenDevice(t, Options{})
	for index := range 4 {
		d.publish(fmt.Sprint("gate/", index), fmt.Sprint(index), options...)
	}
	call := d.startNextAfter(d.requireNext("a", "0"))
	if call.isDone || len(d.batches) != 1 {
		t.Fatalf("call %+v with %d batches, expected a result and a handout to await one batch", call, len(d.batches))
	}
	d.syncJournal()
	return d, call.handout
}

func TestSetpointsShareTheirSyncs(t *testing.T) {
	const orderCount = 3 * MaxReservationCount
	d := newOpenDevice(t, Options{})
	for index := range orderCount {
		d.publish(fmt.Sprint("gate/", index), fmt.Sprint(index))
	}
	unsynced, waitCount := []*Handout{d.requireNext("a", "0")}, 0
	for index := 1; index < orderCount; index++ {
		call := d.startNextAfter(unsynced...)
		if !call.isDone {
			waitCount++
			d.syncJournal()
		}
		if label := d.describeHandout(call.handout); label != fmt.Sprint(index) {
			t.Fatalf("handout %q, expected %d", label, index)
		} else if !call.handout.IsUnsynced {
			unsynced = nil
		}
		unsynced = append(unsynced, call.handout)
	}
	last := d.startNextAfter(unsynced...)
	if last.isDone || waitCount != 3 {
		t.Errorf("last call %+v after %d waits, expected it to await the disk after 3", last, waitCount)
	}
	d.syncJournal()
	d.restart()
	d.requireActions("a")
	d.requireCounters("a", Counters{AppliedCount: orderCount})
}

func TestCrashRaisesTheAttemptOfAReservedSetpoint(t *testing.T) {
	d, second := newReservingDevice(t)
	third := d.startNextAfter(second).handout
	d.restart()
	call := d.startNextAfter(second, third)
	if d.syncJournal(); d.describeHandout(call.handout) != "3#2" {
		t.Errorf("handout %q, expected 3#2", d.describeHandout(call.handout))
	}
	d.requireCounters("a", Counters{AppliedCount: 3})
}

func TestShutdownKeepsTheAttemptOfAReservedSetpoint(t *testing.T) {
	d, _ := newReservingDevice(t)
	d.CancelReservations()
	d.syncJournal()
	d.restart()
	d.requireActions("a", "1#2", "2", "3")
}

func TestCommandGetsNoReservation(t *testing.T) {
	d, second := newReservingDevice(t, asCommand)
	d.respond("a", d.byID[second.Rank.ID], ResponseApplied)
	d.restart()
	d.requireActions("a", "2", "3")
}

func TestReservationEndsWithItsDecision(t *testing.T) {
	d, second := newReservingDevice(t, withLifetime(time.Minute))
	d.publish("gate/2", "correction")
	d.advance(time.Minute)
	call := d.startNextAfter(second)
	if call.isDone {
		t.Fatalf("call %+v, expected it to await the cursor of the correction", call)
	}
	d.restart()
	d.requireActions("a", "correction")
	if result := d.getResult(d.actuators[0], d.orders["gate/3"][0].Rank.ID); result.WasHandedOut {
		t.Errorf("result %+v of the expired order, expected no handout", result)
	}
}

func TestFailedWriteOfAResultEndsTheUseOfReservations(t *testing.T) {
	d, second := newReservingDevice(t)
	d.diskError = errDisk
	third := d.startNextAfter(second).handout
	d.syncJournal()
	call := d.startNextAfter(second, third)
	if d.syncJournal(); !errors.Is(call.err, errDisk) {
		t.Errorf("call %+v, expected %v", call, errDisk)
	}
}

func TestRepeatedResultDoesNotEndTheAttemptAfterAFence(t *testing.T) {
	d := newOpenDevice(t, Options{})
	order := d.publish("gate", "close")
	first := d.requireNext("a", "close")
	d.respond("a", order, ResponseApplied)
	d.restore(d.disk)
	d.requireNext("a", "close#2") // The consumer does not get this response.
	call := d.startNextAfter(first)
	if d.syncJournal(); d.describeHandout(call.handout) != "close#3" {
		t.Errorf("handout %q, expected close#3", d.describeHandout(call.handout))
	}
}

func TestHandoutAwaitsTheEndOfItsAppend(t *testing.T) {
	for _, isAppendFailed := range []bool{false, true} {
		d := newOpenDevice(t, Options{})
		order := d.publish("siren", "sound", asCommand, func(order *Order) { order.IsAppending = true })
		call := d.startNext("a")
		if d.advance(time.Second); call.isDone {
			t.Fatalf("call %+v, expected it to await the append", call)
		}
		order.IsAppending, order.IsComplete = false, !isAppendFailed
		d.HandleOrderChanged(order.Subject, order.Rank.ID)
		if d.HandleTimer(d.now); !call.isDone || isAppendFailed != (call.handout == nil) {
			t.Fatalf("call %+v after an append with failure %t, expected its result without a further sync", call, isAppendFailed)
		} else if order.IsComplete = true; isAppendFailed {
			d.syncJournal()
			d.restart()
			d.requireActions("a", "sound")
		}
	}
}

func TestOnlyALaterStartRepeatsTheSyncOfAHandout(t *testing.T) {
	for _, shift := range []int64{-1, 1, 1000} {
		d := newOpenDevice(t, Options{})
		d.publish("gate", "close")
		call := d.startNext("a")
		d.evidence.StartedAt += shift
		if d.syncBatch(); call.isDone != (shift <= maxDatingError) {
			t.Errorf("call %+v after one sync, during which the date of the start has moved by %d ms", call, shift)
		}
	}
}
