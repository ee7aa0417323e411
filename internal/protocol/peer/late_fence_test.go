package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/actuator"
)

// restoreImageWithoutWitnesses starts an outdated image with a correct, trusted clock, and hides its witnesses.
func (s *site) restoreImageWithoutWitnesses() {
	s.station.config.IsWallClockTrusted = true
	s.restartStation()
	s.Run(time.Minute)
	restoreImage := s.takeDiskImage(s.station)
	s.restartStation()
	s.Run(time.Minute)
	s.hideWitnesses(s.witnesses...)
	restoreImage(s.relay)
	s.Run(time.Minute)
}

// The cursor and the fence date the same start with two estimates of the time.
func TestLateFenceRepeatsNoSetpointThatWasIssuedAfterTheStart(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.restoreImageWithoutWitnesses()
		s.publishSetpoint("open")
		s.expectActions(time.Second, "open")
		s.hideWitnesses()
		s.expectActions(5*time.Minute, "open")
	})
}

// B1705: the same cause repeats a command at a consumer with IncludesFenced.
func TestLateFenceRepeatsNoCommandThatWasIssuedAfterTheStart(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.station.actuator.options = actuator.Options{IncludesFenced: true}
		s.restoreImageWithoutWitnesses()
		s.publishCommand("dose")
		s.expectActions(time.Second, "dose")
		s.hideWitnesses()
		s.expectActions(5*time.Minute, "dose")
	})
}
