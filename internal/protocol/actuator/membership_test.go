package actuator

import (
	"maps"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

func TestSkippedCommandStaysSkippedWithoutItsSuccessor(t *testing.T) {
	omit := func(d *testDevice, successor *Order) {
		d.invalid[successor.Rank.ID] = true
		d.HandleAllSubjectsChanged()
	}
	leave := func(d *testDevice, _ *Order) { d.setGroups() }
	for name, test := range map[string]struct {
		successor   orderOption
		event       func(*testDevice, *Order)
		hasConsumer bool
	}{
		"a seal omits the tombstone":            {asTombstone, omit, true},
		"the device leaves a tombstone's group": {asTombstone, leave, true},
		"it leaves an expired setpoint's group": {withLifetime(-time.Millisecond), leave, true},
		"a seal precedes the first consumer":    {asTombstone, omit, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := newTestDevice(t)
			if test.hasConsumer {
				d.open("a", Options{})
			}
			command := d.publish("gate", "dose", asCommand)
			successor := d.publish("gate", "successor", test.successor, withTargets("north"))
			d.requireReceipt(command, survey.StateSkipped, ReasonSuperseded)
			test.event(d, successor)
			d.open("a", Options{})
			d.requireActions("a")
			d.publish("gate", "flush", asCommand)
			d.requireActions("a", "flush")
		})
	}
}

func TestFirstConsumerRunsNoCommandFromBeforeTheJoin(t *testing.T) {
	d := newTestDevice(t)
	d.publish("gate", "dose", asCommand, withTargets("south"))
	d.setGroups("south")
	d.publish("valve", "flush", asCommand, withTargets("south"))
	d.open("a", Options{})
	d.requireActions("a", "flush")
}

func TestObserverTakesACommandFromBeforeTheJoinAsFenced(t *testing.T) {
	d := newTestDevice(t)
	earlier := d.publish("gate", "dose", asCommand, withTargets("south"))
	kept := d.publish("pump", "prime", asCommand, withTargets("north", "south"))
	d.isTimeUnknown = true
	d.setGroups("north", "south")
	if assessment, _ := d.AssessOrder(d.now, earlier.Rank.ID, Options{}); !assessment.Status.IsHeld() {
		t.Errorf("assessment %+v before the join has a date, expected a hold", assessment)
	}
	d.isTimeUnknown = false
	d.HandleEvidenceChanged()
	d.advance(time.Second)
	later := d.publish("valve", "flush", asCommand, withTargets("south"))
	d.restart()
	for _, order := range []*Order{earlier, kept, later} {
		if assessment, _ := d.AssessOrder(d.now, order.Rank.ID, Options{}); assessment.IsFenced != (order == earlier) {
			t.Errorf("%s: IsFenced is %t", d.labels[order.Rank.ID], assessment.IsFenced)
		}
	}
}

func TestChangeOfGroupsFencesNoCommandThatFollowsItsStart(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("gate", "open", withTargets("north"))
	d.requireActions("a", "open")
	d.isTimeUnknown = true
	d.setGroups()
	d.advance(10 * time.Second)
	d.publish("gate", "flush", asCommand)
	d.advance(10 * time.Second)
	d.isTimeUnknown = false
	d.HandleEvidenceChanged()
	d.requireActions("a", "flush")
}

func TestCommandOfOneGroupWithholdsNoSetpointOfAnotherConsumerAfterAWipe(t *testing.T) {
	north, south := Options{Groups: []string{"north"}}, Options{Groups: []string{"south"}}
	d := newTestDevice(t)
	d.setGroups("north", "south")
	d.open("north", north)
	d.publish("gate", "default")
	d.publish("gate", "close", withTargets("south"))
	d.publish("gate", "flush", asCommand, withTargets("north"))
	d.requireActions("north", "default", "flush")
	note := d.EncodeFloors()
	d.restore(nil)
	d.MergeFloors(d.now, note)
	d.open("south", south)
	d.requireActions("south", "close#2")
	d.open("north", north)
	d.requireActions("north")
}

func TestFenceOfAHandoutDependsOnNoOrder(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.setGroups("north", "south")
	var fenceTimes [2]int64
	for index, options := range [][]orderOption{{withTargets("south")}, nil} {
		order := d.publish("gate", "open", options...)
		fenceTimes[index] = d.requireNext("a", "open").FenceTime
		d.respond("a", order, ResponseApplied)
	}
	d.publish("gate", "close")
	if fenceTime := d.requireNext("a", "close").FenceTime; fenceTimes != [2]int64{fenceTime, fenceTime} {
		t.Errorf("fences %v and %d, expected no change", fenceTimes, fenceTime)
	}
}

func TestNarrowedFilterWithdrawsADueOrder(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("gate", "open")
	d.requireActions("a", "open")
	d.publish("gate", "close")
	d.open("a", Options{Subjects: []string{"valve"}})
	d.requireActions("a")
}

func TestReceiptCallsACommandSupersededOnlyOnceItsSkipIsOnDisk(t *testing.T) {
	d := newOpenDevice(t, Options{})
	command := d.publish("gate", "dose", asCommand)
	d.diskError = errDisk
	d.publish("gate", "cancellation", asTombstone, withTargets("north"))
	d.requireReceipt(command, survey.StatePending, "a")
	d.diskError = nil
	d.advance(writeRetryDelay)
	d.requireReceipt(command, survey.StateSkipped, ReasonSuperseded)
}

func TestUnstartedSetpointEndsNoFloor(t *testing.T) {
	for _, hasOtherConsumer := range []bool{false, true} {
		d := newDeviceAfterGroupCommands(t, 1)
		setpoint := d.publish("gate/0", "half", withTargets("north"))
		d.requireNext("a", "half")
		if d.respond("a", setpoint, ResponseUnstarted); hasOtherConsumer {
			d.open("b", Options{})
			d.requireActions("b", "half#2")
			d.requireNext("a", "", "gate/0")
		}
		d.setGroups()
		d.requireActions("a")
	}
}

func TestRestoreWithANarrowerGroupUndoesNoCommand(t *testing.T) {
	d := newTestDevice(t)
	d.setGroups("north", "south")
	d.open("a", Options{})
	backup := maps.Clone(d.disk)
	d.publish("gate", "open")
	d.publish("gate", "close", asCommand, withTargets("north"))
	d.requireActions("a", "open", "close")
	d.isTimeUnknown = true
	d.restore(backup)
	d.MergeFloors(d.now, d.tokenNote)
	d.open("a", Options{Groups: []string{"south"}})
	d.isTimeUnknown = false
	d.HandleEvidenceChanged()
	d.requireActions("a")
}

func TestJoinThatAFastClockHasDatedIsLowered(t *testing.T) {
	d := newOpenDevice(t, Options{IsObserver: true})
	d.now += time.Hour
	d.setGroups("south")
	d.now -= time.Hour
	d.evidence.MinLoweredDate = d.getWallTime()
	d.restart()
	command := d.publish("gate", "dose", asCommand, withTargets("south"))
	if assessment, _ := d.AssessOrder(d.now, command.Rank.ID, Options{}); assessment.IsFenced {
		t.Error("a command that was issued after the join is fenced")
	}
}

func TestLoweredCursorPassesNoUnsealedCommand(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("gate", "open", withTargets("south"))
	command := d.publish("gate", "close", asCommand)
	d.requireActions("a", "close")
	d.invalid[command.Rank.ID] = true
	d.publish("gate", "half", withTargets("north"))
	d.requireNext("a", "half") // The daemon stops before the consumer has it.
	d.setGroups("south")
	d.requireActions("a")
}

func TestOtherConsumerEndsNoFloorOfADeletedOne(t *testing.T) {
	d := newTestDevice(t)
	d.setGroups("north", "south")
	d.open("a", Options{})
	d.open("other", Options{})
	d.publish("gate", "open")
	d.publish("gate", "close", asCommand, withTargets("north"))
	d.requireActions("a", "open", "close")
	d.requireActions("other", "open", "close")
	d.remove("a")
	d.restart()
	d.open("b", Options{Groups: []string{"south"}})
	d.requireActions("b")
}

func TestSuccessorOfAGroupEndsACommandOnlyIfItPrecedesThePendingDeparture(t *testing.T) {
	for name, precedesDeparture := range map[string]bool{"before the certificate order": true, "after it": false} {
		t.Run(name, func(t *testing.T) {
			d := newTestDevice(t)
			d.setGroups("north")
			d.open("a", Options{})
			d.advance(time.Second)
			departureIssuedAt := d.getWallTime() - time.Second.Milliseconds()
			if precedesDeparture {
				departureIssuedAt = d.getWallTime() + time.Minute.Milliseconds()
			}
			d.config.ListRetainedTargets = func() ([]string, int64) { return d.targets[1:], departureIssuedAt }
			d.publish("gate", "flush", asCommand)
			d.publish("gate", "cancel", asTombstone, withTargets("north"))
			d.RecordSkips(d.now)
			d.syncJournal()
			d.setGroups()
			if d.open("a", Options{}); precedesDeparture {
				d.requireActions("a")
			} else {
				d.requireActions("a", "flush")
			}
		})
	}
}
