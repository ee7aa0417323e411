package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// The witnesses return from an outage with the clocks of their shutdown, which precede the wipe.
func TestWitnessesThatReturnWithTheClocksOfTheirShutdownRepeatNoCommand(t *testing.T) {
	const outage = 5 * time.Minute
	for name, slowCount := range map[string]int{"one of three": 1, "two of three": 2, "all": 3} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				s.publishCommand("dose")
				setOffline(true, s.witnesses...)
				s.wipeStation()
				s.Run(outage)
				for _, witness := range s.witnesses[:slowCount] {
					witness.setClock(-outage)
					s.restart(witness)
				}
				setOffline(false, s.witnesses...)
				s.expectActions(2*outage, "dose")
			})
		})
	}
}

// The station does not know the time at the closure, and dates the fence only once the witnesses have returned.
func TestClosureWithoutWitnessesFencesOnlyTheCommandsThatWereDraftedBeforeTheWipe(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		earlier := s.signOrder("dose", record.Header{Subject: "dosing", OneShot: true})
		setOffline(true, s.witnesses...)
		s.wipeStation()
		s.Run(3 * time.Second)
		later := s.newCommand(0)
		s.Run(time.Minute)
		s.closeRecovery(s.station)
		setOffline(false, s.witnesses...)
		s.Run(5 * time.Minute)
		s.publish(earlier)
		s.publish(later)
		s.expectActions(time.Minute, "sound")
		s.requireFencedReport(earlier)
	})
}
