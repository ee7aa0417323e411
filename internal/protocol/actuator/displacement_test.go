package actuator

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

// newDeviceWithAliases returns a device with two names of one valve that have been served together.
func newDeviceWithAliases(t *testing.T) (d *testDevice, valve Options) {
	valve = Options{Equipment: "valve"}
	d = newOpenDevice(t, valve)
	d.open("b", valve)
	d.requireActions("a")
	return d, valve
}

func TestUnstartedHandoutHidesNoCommandFromAnAlias(t *testing.T) {
	d, valve := newDeviceWithAliases(t)
	d.publish("gate", "dose 1", asCommand)
	d.requireActions("b", "dose 1")
	second := d.publish("gate", "dose 2", asCommand)
	d.requireNext("b", "dose 2")
	d.respond("b", second, ResponseUnstarted)
	d.open("a", valve)
	d.requireActions("a", "dose 2")
	d.open("b", valve)
	d.requireActions("b")
}

func TestFencedCursorHidesNoCommandFromAnAlias(t *testing.T) {
	d, valve := newDeviceWithAliases(t)
	d.publish("gate", "flush", asCommand)
	d.requireActions("b", "flush")
	d.open("c", Options{})
	d.requireNext("a", "", "gate") // It is still served, so only the return of b has a fence.
	d.open("b", valve)
	d.open("a", valve)
	d.requireActions("a")
}

func TestAddedFilterFencesOnlyItsSubjectsAtAnotherActuator(t *testing.T) {
	for name, addFilter := range map[string]func(*testDevice){
		"widened filter": func(d *testDevice) { d.open("plc", Options{Subjects: []string{"intake/14", "intake/15"}}) },
		"new name":       func(d *testDevice) { d.open("second", Options{Subjects: []string{"intake/15"}}) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newOpenDevice(t, Options{})
			d.open("plc", Options{Subjects: []string{"intake/14"}})
			d.publish("pump", "standby")
			d.requireActions("a", "standby")
			d.publish("chlorine", "dose", asCommand)
			d.publish("intake/14", "flush 14", asCommand)
			d.publish("intake/15", "flush 15", asCommand)
			d.restart()
			addFilter(d)
			d.restart()
			d.open("a", Options{})
			d.requireActions("a", "dose", "flush 14")
			d.requireReports("a", "flush 15: fenced")
		})
	}
}

func TestNarrowedFilterFencesNoOtherActuator(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.open("plc", Options{Subjects: []string{"intake/*"}})
	d.requireActions("a")
	d.publish("intake/14", "flush", asCommand)
	d.restart()
	d.open("plc", Options{Subjects: []string{"intake/14"}})
	d.open("a", Options{})
	d.requireActions("a", "flush")
}

func TestConsumerOfAFormerGroupStartsAfterARestartAndAWipe(t *testing.T) {
	both := Options{Groups: []string{"north", "south"}}
	d := newTestDevice(t)
	d.setGroups("north", "south")
	d.open("a", both)
	d.isReissued = true
	d.setGroups("south")
	d.open("a", both)
	if err := d.tryOpen("b", both); !errors.Is(err, ErrInvalidRequest) {
		t.Errorf("new name with a former group: error %v, expected ErrInvalidRequest", err)
	}
	d.restore(nil)
	d.open("a", both)
	d.publish("gate", "open", withTargets("south"))
	d.requireActions("a", "open")
	if err := d.tryOpen("a", Options{Groups: []string{"suoth"}}); !errors.Is(err, ErrInvalidRequest) {
		t.Errorf("misspelled group: error %v, expected ErrInvalidRequest", err)
	}
}

func TestStartAtEndIgnoresAPrunedOrder(t *testing.T) {
	d := newTestDevice(t)
	command := d.publish("gate", "dose", asCommand, asIncomplete, func(order *Order) { order.IsPruned = true })
	d.open("a", Options{StartsAtEnd: true})
	command.IsComplete, command.IsPruned = true, false
	d.receive(command)
	d.requireActions("a")
}

func TestStatusReadsEachSkippedCommandOnce(t *testing.T) {
	const commandCount = 200
	d := newOpenDevice(t, Options{})
	for index := range commandCount {
		d.publish("gate", fmt.Sprint("dose ", index), asCommand, withLifetime(time.Second))
	}
	d.advance(time.Minute)
	d.readCount = 0
	if count := len(d.getStatus("a").Unresolved); count != commandCount || d.readCount > 2*commandCount {
		t.Errorf("%d reports after %d reads, expected %d after at most %d", count, d.readCount, commandCount, 2*commandCount)
	}
}

func TestSetpointOfAFormerGroupFencesAnAliasOnlyOnce(t *testing.T) {
	valve := Options{Equipment: "valve"}
	d := newTestDevice(t)
	d.setGroups("north")
	d.open("a", valve)
	d.publish("gate", "open")
	d.requireActions("a", "open")
	d.publish("gate", "half", withTargets("north"))
	d.requireActions("a", "half")
	d.setGroups("south")
	d.open("a", valve)
	d.requireActions("a", "open#2")
	d.open("b", valve)
	d.requireActions("b", "open#2")
	d.advance(time.Second)
	d.publish("gate", "flush", asCommand)
	d.advance(time.Second)
	d.open("b", valve)
	d.requireActions("b", "flush")
}
