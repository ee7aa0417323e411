package actuator

import (
	"fmt"
	"maps"
	"testing"
)

func TestCommandsBehindARunningSetpointKeepTheirSequenceAndDelayNoOtherSubject(t *testing.T) {
	d := newOpenDevice(t, Options{})
	setpoint := d.publish("pump", "run")
	d.requireNext("a", "run")
	d.respond("a", setpoint, ResponseRunning)
	earlier := d.draft("pump", "stop", asCommand)
	d.publish("pump", "drain", asCommand)
	d.receive(earlier)
	d.publish("valve", "close", asCommand)
	d.requireActions("a", "close")
	d.respond("a", setpoint, ResponseApplied)
	d.requireActions("a", "stop", "drain")
	d.requireReports("a")
}

func TestAnyNumberOfDeletedNamesFencesOnlyEarlierCommandsAndLeavesNoState(t *testing.T) {
	d := newTestDevice(t)
	openAndRemove := func(number int) {
		name := fmt.Sprint("monitor-", number)
		d.open(name, Options{StartsAtEnd: true})
		d.remove(name)
	}
	openAndRemove(0)
	keyCount := len(d.disk)
	for number := range 300 {
		openAndRemove(number)
	}
	if len(d.disk) != keyCount {
		t.Errorf("the journal has %d keys, expected %d as after one deletion", len(d.disk), keyCount)
	}
	d.publish("gate", "flush", asCommand)
	openAndRemove(300)
	d.open("a", Options{})
	d.requireActions("a")
	d.requireReports("a", "flush: fenced")
	d.publish("gate", "prime", asCommand)
	openAndRemove(301)
	d.requireActions("a", "prime")
}

func TestEveryFencedSubjectStaysReportedUntilItIsDismissed(t *testing.T) {
	const commandCount = 100
	d := newOpenDevice(t, Options{})
	backup := maps.Clone(d.disk)
	var commands []*Order
	for index := range commandCount {
		commands = append(commands, d.publish(fmt.Sprint("sampler/", index), "sample", asCommand))
		d.requireActions("a", "sample")
	}
	d.publish("siren", "sound", asCommand)
	d.restore(backup)
	d.requireActions("a")
	d.restart()
	if count := len(d.getStatus("a").Unresolved); count != commandCount+1 {
		t.Fatalf("%d reports, expected %d", count, commandCount+1)
	}
	for _, command := range commands {
		d.respond("a", command, ResponseDismissed)
	}
	d.requireReports("a", "sound: fenced")
}
