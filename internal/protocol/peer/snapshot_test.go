package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/session"
)

func TestDetectedSnapshotSendsNothingOnItsEarlierSessions(t *testing.T) {
	for name, isClockCorrected := range map[string]bool{"real-time clock": false, "corrected wall clock": true} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(t *testing.T, s *site) {
				clock := (&steppingClock{offset: -time.Hour}).install(s.station)
				s.restartStation()
				s.settle()
				earlierLinks := slices.Collect(s.station.endpoint.Links())
				if isClockCorrected {
					clock.offset = 0
				} else {
					s.station.HandleMissedTime(s.Now(), time.Hour)
				}
				for _, l := range earlierLinks {
					l.Probe()
				}
				var effects Effects
				s.station.Peer.Flush(s.Now(), &effects)
				for _, packet := range effects.Packets {
					if !session.IsInitiation(packet.Data) && packet.Data[0] != signalType {
						t.Errorf("a packet of type %d follows the gap, expected only handshakes and signals", packet.Data[0])
					}
				}
				if len(earlierLinks) == 0 || slices.ContainsFunc(earlierLinks, (*link.Link).IsOpen) {
					t.Errorf("one of the %d earlier links is open, expected none", len(earlierLinks))
				}
				s.station.writeJournal(s.Now(), effects.JournalWrites)
				s.Run(time.Second)
				s.publishSetpoint("open")
				s.expectActions(0, "open")
			})
		})
	}
}

// The restored witness gets no answer until its own wait has timed out, and the only other one in reach lacks the latest token.
func TestImageOfAWitnessConfirmsNoImageAfterItsTimeout(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		restoreStation, restoreWitness := s.takeDiskImage(s.station), s.takeDiskImage(s.witnesses[0])
		s.restart(s.witnesses[0])
		s.hideWitnesses(s.witnesses[2])
		s.publishCommand("dose")
		s.Run(registrationDelay)
		s.hideWitnesses(s.witnesses[1])
		s.witnesses[0].dropsAnswers = dropAllAnswers
		restoreWitness()
		restoreStation(s.relay)
		s.Run(time.Minute)
		s.witnesses[0].dropsAnswers = nil
		s.expectActions(2*time.Minute, "dose")
	})
}

func TestWitnessWithAnUnreadableTokenHidesNoImageOfAStation(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		restoreStation := s.takeDiskImage(s.station)
		s.hideWitnesses(s.witnesses[2])
		s.publishCommand("dose")
		s.Run(registrationDelay)
		s.hideWitnesses(s.witnesses[1])
		s.witnesses[0].journal[fmt.Sprint(registration.TableKeyPrefix, s.station.getSerial())] = []byte{1}
		s.restart(s.witnesses[0])
		s.settle()
		restoreStation(s.relay)
		s.expectActions(2*time.Minute, "dose")
		if !s.getEvidence().IsConfirmed {
			t.Error("the station is unconfirmed, expected the witness to serve after its copy")
		}
	})
}
