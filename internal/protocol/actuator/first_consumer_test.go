package actuator

import "testing"

func TestFirstConsumerAfterAWipeKeepsTheFloorThatAnotherNeeds(t *testing.T) {
	for name, first := range map[string]Options{"restricted": {Groups: []string{"north"}}, "unrestricted": {}} {
		t.Run(name, func(t *testing.T) {
			d := newTestDevice(t)
			d.setGroups("north", "south", "east")
			d.open("first", first)
			d.open("second", Options{Groups: []string{"south", "east"}})
			d.publish("gate", "open", withTargets("south"))
			d.requireActions("second", "open")
			d.publish("gate", "close", asCommand, withTargets("east"))
			d.requireActions("second", "close")
			d.publish("gate", "half", withTargets("north"))
			d.requireActions("first", "half")
			d.setGroups("north", "south")
			note := d.EncodeFloors()

			d.restore(nil)
			d.MergeFloors(d.now, note)
			d.open("first", first)
			d.requireActions("first", "half#2")
			d.open("second", Options{Groups: []string{"south"}})
			d.requireActions("second")
		})
	}
}

func TestObserverGivesTheFirstActuatorNoFence(t *testing.T) {
	d := newOpenDevice(t, Options{IsObserver: true})
	d.setGroups("south")
	d.publish("gate", "open")
	d.publish("gate", "flush", asCommand)
	d.open("b", Options{})
	d.requireActions("b", "open", "flush")
}
