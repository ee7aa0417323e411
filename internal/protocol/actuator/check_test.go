package actuator

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
)

// requireCheck compares the reason of a check, or else its status. "unknown" stands for no handout.
func (d *testDevice) requireCheck(order *Order, number uint32, expected string) {
	d.t.Helper()
	check, err := d.CheckHandout(d.now, "a", 0, order.Rank.ID, number)
	d.requireSuccess(err)
	actual := cmp.Or(string(check.Reason), check.Status.String())
	if check.Handout == nil {
		actual = "unknown"
	}
	if actual != expected {
		d.t.Fatalf("check of %q: %s, expected %s", d.labels[order.Rank.ID], actual, expected)
	}
}

func TestCheckGivesTheDecisionOnAHandoutThatHasNotStarted(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*testDevice, *Order)
		expected string
	}{
		"no change":        {func(*testDevice, *Order) {}, "pending"},
		"restart":          {func(d *testDevice, _ *Order) { d.restart() }, "pending"},
		"higher command":   {func(d *testDevice, _ *Order) { d.publish("gate", "flush", asCommand) }, "pending"},
		"pruned payload":   {func(_ *testDevice, order *Order) { order.IsComplete = false }, "pending"},
		"other targets":    {func(d *testDevice, _ *Order) { d.publish("gate", "", asTombstone, withTargets("elsewhere")) }, "pending"},
		"tombstone":        {func(d *testDevice, _ *Order) { d.publish("gate", "", asTombstone) }, "superseded"},
		"expiry":           {func(d *testDevice, _ *Order) { d.advance(2 * time.Hour) }, "expired"},
		"start":            {func(d *testDevice, _ *Order) { d.evidence.IsStartAwaited = true }, "awaits_start"},
		"unknown time":     {func(d *testDevice, _ *Order) { d.isTimeUnknown = true }, "awaits_time"},
		"seal is awaited":  {func(_ *testDevice, order *Order) { order.IsSealAwaited = true }, "awaits_seal"},
		"seal omits it":    {func(d *testDevice, order *Order) { d.invalid[order.Rank.ID] = true }, "withdrawn"},
		"restored journal": {func(d *testDevice, _ *Order) { d.restore(d.disk) }, "fenced"},
		"empty journal":    {func(d *testDevice, _ *Order) { d.restore(nil); d.open("a", Options{}) }, "unknown"},
	} {
		for _, kind := range []decision.Kind{decision.KindSetpoint, decision.KindCommand} {
			for _, isForwarded := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/kind %d/forwarded %t", name, kind, isForwarded), func(t *testing.T) {
					d := newOpenDevice(t, Options{})
					order := d.publish("gate", "open", withLifetime(time.Hour), func(order *Order) { order.Kind = kind })
					d.requireCheck(order, 0, "unknown")
					number := d.requireNext("a", "open").Number
					if isForwarded {
						d.respond("a", order, ResponseNone)
						d.requireCheck(order, number, "ended")
						number = 0
					}
					test.change(d, order)
					d.requireCheck(order, number, test.expected)
				})
			}
		}
	}
}

func TestForwardedCommandIsJudgedByTheGroupsOfItsConsumer(t *testing.T) {
	d := newTestDevice(t)
	d.setGroups("intakes", "pumps")
	d.open("a", Options{Groups: []string{"intakes"}})
	command := d.publish("gate", "flush", asCommand, withTargets("intakes"))
	d.requireNext("a", "flush")
	d.respond("a", command, ResponseNone)
	d.publish("gate", "close", withTargets("pumps"))
	d.requireCheck(command, 0, "pending")
}

func TestHeldCommandInASubscribersQueueDelaysAForwardedOneOnlyForTheUsualWait(t *testing.T) {
	d := newOpenDevice(t, Options{})
	first := d.publish("gate", "first", asCommand)
	d.requireNext("a", "first")
	d.respond("a", first, ResponseNone)
	d.evidence.IsConfirmed = false
	d.restart()
	d.advance(time.Minute)
	second := d.publish("gate", "second", asCommand)
	d.requireNext("a", "second")
	d.respond("a", second, ResponseNone)
	d.requireCheck(first, 0, "awaits_confirmation")
	d.advance(decision.LowerOrderTimeout)
	d.requireCheck(first, 0, "overtaken")
	d.requireCheck(second, 0, "pending")
}

func TestRepeatedUnstartedAcknowledgementReturnsNoLaterHandout(t *testing.T) {
	d := newOpenDevice(t, Options{})
	command := d.publish("gate", "dose", asCommand)
	first := d.requireNext("a", "dose")
	unstarted := Acknowledgement{ID: command.Rank.ID, Attempt: first.Attempt, Number: first.Number, Response: ResponseUnstarted}
	d.requireSuccess(d.tryAcknowledge("a", d.epochs["a"], unstarted))
	d.restart()
	second := d.requireNext("a", "dose")
	d.restart()
	d.requireSuccess(d.tryAcknowledge("a", d.epochs["a"], unstarted))
	d.requireCheck(command, first.Number, "ended")
	d.requireCheck(command, second.Number, "pending")
	d.open("a", Options{}) // The consumer has acted, and was killed.
	d.requireActions("a")
}

func TestResultCorrectsARepeatedUnstartedAcknowledgementWithoutANumber(t *testing.T) {
	d := newOpenDevice(t, Options{})
	command := d.publish("gate", "dose", asCommand)
	for range 2 {
		d.requireNext("a", "dose")
		d.respond("a", command, ResponseUnstarted)
	}
	d.respond("a", command, ResponseApplied)
	d.requireActions("a")
}

func TestNumberedHandoutCanBeReturnedAfterRunning(t *testing.T) {
	d := newOpenDevice(t, Options{})
	command := d.publish("gate", "dose", asCommand)
	number := d.requireNext("a", "dose").Number
	d.respond("a", command, ResponseRunning)
	unstarted := Acknowledgement{ID: command.Rank.ID, Number: number, Response: ResponseUnstarted}
	d.requireSuccess(d.tryAcknowledge("a", d.epochs["a"], unstarted))
	d.requireActions("a", "dose")
	d.requireReports("a")
}
