package actuator

import (
	"fmt"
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
				d.requireReceipt(lower, survey.StateSkipped, ReasonOvertaken)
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

func TestSecondReturnToAnEarlierNameRepeatsNoCommand(t *testing.T) {
	d := newOpenDevice(t, Options{})
	for _, name := range []string{"b", "a"} {
		d.restart()
		d.open(name, Options{})
	}
	d.publish("gate", "dose", asCommand)
	d.requireActions("a", "dose")
	d.restart()
	d.open("b", Options{})
	var violation error
	if handout := d.takeNext("b"); handout != nil {
		violation = fmt.Errorf("the name b gets %q, which the name a has run", d.describeHandout(handout))
	}
	knownbug.ExpectFailure(t, "R103", violation)
}
