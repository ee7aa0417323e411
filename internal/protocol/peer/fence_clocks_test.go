package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// The witnesses return from an outage with the clocks of their shutdown, which precede the wipe.
// If all are slow alike, the station cannot tell that from a fast clock of its own and a command that followed the wipe.
func TestWitnessesThatReturnWithSlowClocksRepeatACommandOnlyIfAllAgree(t *testing.T) {
	const outage = 5 * time.Minute
	for name, test := range map[string]struct {
		slowCount int
		expected  []string
	}{
		"one of three": {1, []string{"dose"}},
		"two of three": {2, []string{"dose"}},
		"all":          {3, []string{"dose", "dose"}},
	} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				s.publishCommand("dose")
				setOffline(true, s.witnesses...)
				s.wipeStation()
				s.Run(outage)
				for _, witness := range s.witnesses[:test.slowCount] {
					witness.setClock(-outage)
					s.restart(witness)
				}
				setOffline(false, s.witnesses...)
				s.expectActions(2*outage, test.expected...)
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
