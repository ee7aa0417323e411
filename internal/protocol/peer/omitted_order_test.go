package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func TestWipeBeforeASupplementUndoesNoOmittedOrder(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		sealed, omitted := f.issue("open", plainSetpoint), f.signPlantOrder("close", 0, plainSetpoint)
		setOffline(true, f.witnesses[2])
		f.spread(omitted)
		f.rotateAt(f.witnesses[2], sealed)
		setOffline(false, f.witnesses[2])
		f.Run(2 * time.Minute)
		f.requireActions(f.station, "open", "close")
		f.wipeStation()
		f.settle()
		var violation error
		if actions := f.station.actuator.actions; len(actions) > 0 {
			violation = fmt.Errorf("the actions %q have undone the omitted setpoint", actions)
			f.requireOutcome([]string{"open again"})
		}
		knownbug.ExpectFailure(f.t, "R101", violation)
		f.station.actuator.actions = nil
		f.requirePublication(f.witnesses[2], f.keys.Adopt(omitted.ID), nil)
		f.settle()
		f.requireOutcome([]string{"close again"})
	})
}
