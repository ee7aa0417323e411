package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// All three witnesses have the right time. Only the sequence of the starts lets the station's clock date its fence.
func TestWipedStationWithAFastClockRunsCommandsAfterItsWitnessesRestart(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		s := newSite(t, 0, cellularClass)
		setOffline(true, s.witnesses...)
		s.station.setClock(10 * 24 * time.Hour)
		s.wipeStation()
		if s.Run(time.Minute); isRestarted {
			for _, witness := range s.witnesses {
				s.restart(witness)
			}
		}
		setOffline(false, s.witnesses...)
		s.Run(5 * time.Minute)
		if s.publishCommand("dose"); !isRestarted {
			s.expectActions(0, "dose")
			continue
		}
		var violation error
		if actions := s.station.actuator.actions; !slices.Equal(actions, []string{"dose"}) {
			violation = fmt.Errorf("actions %q, expected the command; evidence %+v", actions, s.getEvidence())
		}
		knownbug.ExpectFailure(t, "R121", violation)
	}
}
