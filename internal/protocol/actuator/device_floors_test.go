package actuator

import (
	"testing"
	"time"
)

// B1701: Delete discards actuator.groupCommands and the cursor, so no floor follows the later change of groups.
func TestDeletedNameAndChangeOfGroupsUndoNoCommand(t *testing.T) {
	d := newDeviceAfterGroupCommands(t, 1)
	d.remove("a")
	d.setGroups()
	d.open("b", Options{})
	d.requireActions("b")
}

// B1701: updateSubject skips a subject outside Options.Subjects, so its cursor raises no floor.
func TestNarrowedFilterAndChangeOfGroupsUndoNoCommand(t *testing.T) {
	d := newDeviceAfterGroupCommands(t, 1)
	d.open("a", Options{Subjects: []string{"valve"}})
	d.setGroups()
	d.open("b", Options{Subjects: []string{"gate/*"}})
	d.requireActions("b")
}

// newDeviceWithTwoActuators returns a device whose first actuator "a" has no fence, and whose actuator "b" has run "open".
func newDeviceWithTwoActuators(t *testing.T) *testDevice {
	d := newOpenDevice(t, Options{Subjects: []string{"valve"}})
	d.open("b", Options{Subjects: []string{"gate"}})
	d.advance(time.Second)
	d.publish("gate", "open")
	d.requireActions("b", "open")
	return d
}

// B1702: assessOrder applies Subject.Floor only with Evidence.Fence, and not with the Order.Fence of a widened filter.
func TestWidenedFilterRunsNoSetpointBelowAFloor(t *testing.T) {
	d := newDeviceWithTwoActuators(t)
	d.publish("gate", "close", asCommand, withTargets("north"))
	d.requireActions("b", "close")
	if d.setGroups(); len(d.floors) != 1 {
		t.Fatalf("floors %v, expected one", d.floors)
	}
	d.remove("b")
	d.open("a", Options{})
	d.requireActions("a")
}

// B1702: the same for a setpoint that has run, and that a seal omits.
func TestWidenedFilterRunsNoSetpointBelowAnOmittedOne(t *testing.T) {
	d := newDeviceWithTwoActuators(t)
	omitted := d.publish("gate", "close")
	d.requireActions("b", "close")
	d.invalid[omitted.Rank.ID] = true
	d.HandleAllSubjectsChanged()
	d.advance(time.Second)
	d.remove("b")
	d.open("a", Options{})
	d.requireActions("a")
}

func TestConsumerOfOtherSubjectsPromotesNoGroupFloor(t *testing.T) {
	lights := Options{Subjects: []string{"lights"}}
	for name, changeLights := range map[string]func(*testDevice){
		"deletion":       func(d *testDevice) { d.remove("lights") },
		"narrower group": func(d *testDevice) { d.open("lights", Options{Subjects: lights.Subjects, Groups: []string{"south"}}) },
	} {
		t.Run(name, func(t *testing.T) {
			south := Options{Subjects: []string{"gate"}, Groups: []string{"south"}}
			d := newTestDevice(t)
			d.setGroups("north", "south")
			d.open("lights", lights)
			d.open("south", south)
			d.open("north", Options{Subjects: south.Subjects, Groups: []string{"north"}})
			d.requireActions("south")
			d.advance(time.Second)
			d.publish("gate", "close", withTargets("south"))
			d.publish("gate", "flush", asCommand, withTargets("north"))
			d.requireActions("north", "flush")
			changeLights(d)
			d.requireActions("south", "close")
		})
	}
}
