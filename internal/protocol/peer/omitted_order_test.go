package peer

import (
	"fmt"
	"testing"
	"time"
)

func TestWipeBeforeASupplementUndoesNoOmittedOrder(t *testing.T) {
	for _, knowsRotation := range []bool{true, false} {
		t.Run(fmt.Sprint("lost disk knew the rotation ", knowsRotation), func(t *testing.T) {
			runPlantTest(t, cellularClass, func(f *plantFleet) {
				sealed, omitted := f.issue("open", plainSetpoint), f.signPlantOrder("close", 0, plainSetpoint)
				setOffline(true, f.witnesses[2])
				f.spread(omitted)
				f.rotateAt(f.witnesses[2], sealed)
				setOffline(!knowsRotation, f.station)
				setOffline(false, f.witnesses[2])
				f.Run(2 * time.Minute)
				f.requireActions(f.station, "open", "close")
				setOffline(false, f.station)
				f.wipeStation()
				f.settle()
				f.requireOutcome(nil, "open: fenced")
				f.restartStation()
				f.requireOutcome(nil, "open: fenced")
				f.requirePublication(f.witnesses[2], f.keys.Adopt(omitted.ID), nil)
				f.settle()
				f.requireOutcome([]string{"close again"})
			})
		})
	}
}
