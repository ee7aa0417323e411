package actuator

import (
	"fmt"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func TestCommandStaysOvertakenAfterTheReturnToItsGroup(t *testing.T) {
	for name, history := range map[string][][]string{
		"groups left in turn":  {{"pumps"}, {}, {"pumps"}},
		"groups left together": {{}, {"pumps"}},
	} {
		t.Run(name, func(t *testing.T) {
			d := newOpenDevice(t, Options{})
			d.setGroups("north", "pumps")
			lower := d.publish("gate", "open", asCommand, withTargets("pumps"))
			d.publish("gate", "close", asCommand, withTargets("north"))
			d.requireActions("a", "open", "close")
			for _, groups := range history {
				d.setGroups(groups...)
				d.requireActions("a")
			}
			for range 2 {
				d.requireUncertainReceipt(lower, ReasonOvertaken, survey.CauseApplied)
				d.requireReports("a", "open: overtaken")
				d.requireCounters("a", Counters{AppliedCount: 2, SkippedCount: 1, SkippedCommandCount: 1, OvertakenCount: 1})
				d.restart()
			}
			d.publish("gate", "flush", asCommand)
			d.requireActions("a", "flush")
			d.requireReports("a")
			d.requireReceipt(lower, survey.StateApplied, "")
		})
	}
}

// Two names that alternate make the same calls, whether they are one renamed consumer or two periodic ones.
func TestNamesThatAlternateRunEachCommandOnce(t *testing.T) {
	for name, beforeReturn := range map[string]func(*testDevice){"rename": (*testDevice).restart, "periodic": func(*testDevice) {}} {
		t.Run(name, func(t *testing.T) {
			d := newOpenDevice(t, Options{})
			d.open("b", Options{})
			d.open("a", Options{})
			for round, names := range [][2]string{{"a", "b"}, {"b", "a"}, {"a", "b"}, {"b", "a"}} {
				active, returning, label := names[0], names[1], fmt.Sprint("dose ", round)
				command := d.publish("gate", label, asCommand)
				d.publish("valve", "open")
				d.requireActions(active, label, "open")
				d.publish("pump", "prime", asCommand)
				beforeReturn(d)
				d.open(returning, Options{})
				d.requireActions(returning, "open#2", "prime")
				isReport := func(order UnresolvedOrder) bool { return order.ID == command.Rank.ID && order.Reason == ReasonFenced }
				if reports := d.getStatus(returning).Unresolved; !slices.ContainsFunc(reports, isReport) {
					t.Fatalf("round %d: reports of %q: %+v, expected %q as fenced", round, returning, reports, label)
				}
				d.respond(returning, command, ResponseDismissed)
			}
		})
	}
}

func TestReturnAfterTheDeletionOfTheOtherNameRepeatsNoCommand(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.open("b", Options{})
	d.open("a", Options{})
	d.publish("gate", "dose", asCommand)
	d.requireActions("a", "dose")
	d.remove("a")
	d.restart()
	d.open("b", Options{})
	d.requireActions("b")
	d.requireReports("b", "dose: fenced")
}

func TestPeriodicConsumersThatWereServedTogetherEachGetEveryCommand(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.open("b", Options{})
	d.open("a", Options{})
	d.requireActions("b")
	for range 3 {
		d.publish("gate", "dose", asCommand)
		for _, name := range []string{"a", "b"} {
			d.open(name, Options{})
			d.requireActions(name, "dose")
		}
	}
}

// The new name starts before the old one stops, and the change is later undone.
func TestReturnAfterAnOverlappingRenameRepeatsNoCommandAtTheSameEquipment(t *testing.T) {
	valve := Options{Equipment: "valve"}
	for name, test := range map[string]struct {
		options            Options
		isDeleted, isAlias bool
	}{
		"same equipment":   {valve, false, true},
		"new name deleted": {valve, true, true},
		"other equipment":  {Options{Equipment: "pump"}, false, false},
		"other groups":     {Options{Equipment: "valve", Groups: []string{"north"}}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := newOpenDevice(t, valve)
			d.setGroups("north")
			d.open("b", test.options)
			d.requireActions("a")
			d.publish("gate", "dose", asCommand)
			d.publish("valve", "open")
			d.requireActions("b", "dose", "open")
			d.publish("pump", "prime", asCommand)
			if test.isDeleted {
				d.remove("b")
			}
			d.restart()
			if d.open("a", valve); test.isAlias {
				d.requireActions("a", "open#2", "prime")
				d.requireReports("a", "dose: fenced")
			} else {
				d.requireActions("a", "dose", "open", "prime")
			}
		})
	}
}

// The same without Options.Equipment.
func TestReturnAfterAnOverlappingRenameRepeatsNoCommand(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.open("b", Options{})
	d.requireActions("a")
	d.publish("gate", "dose", asCommand)
	d.requireActions("b", "dose")
	d.restart()
	d.open("a", Options{})
	var violation error
	if handout := d.takeNext("a"); handout != nil {
		violation = fmt.Errorf("the name a gets %q, which the name b has run", d.describeHandout(handout))
	}
	knownbug.ExpectFailure(t, "R103", violation)
}

// Two programs, of which one has an outage, make the same calls today. Each gets the command, and neither gets it twice.
func TestNameThatWasServedBesideAnotherGetsTheCommandOfItsAbsenceOnce(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.open("b", Options{})
	d.requireActions("a")
	d.publish("gate", "dose", asCommand)
	d.requireActions("b", "dose")
	for _, expected := range [][]string{{"dose"}, nil} {
		d.restart()
		d.open("a", Options{})
		d.requireActions("a", expected...)
		d.open("b", Options{})
		d.requireActions("b")
	}
}

// Deleting the old name is what tells a rename from an outage.
func TestReturnOfADeletedNameAfterAnOverlappingRenameRepeatsNoCommand(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.open("b", Options{})
	d.requireActions("a")
	d.remove("a")
	d.publish("gate", "dose", asCommand)
	d.requireActions("b", "dose")
	d.restart()
	d.open("a", Options{})
	d.requireActions("a")
	d.requireReports("a", "dose: fenced")
}
