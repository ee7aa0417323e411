package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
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
		s.hideWitnesses(s.witnesses...)
		s.witnesses[0].journal[fmt.Sprint(registration.TableKeyPrefix, s.station.getSerial())] = []byte{1}
		s.restart(s.witnesses[0])
		s.settle()
		s.hideWitnesses(s.witnesses[1])
		restoreStation(s.relay)
		s.expectActions(2*time.Minute, "dose")
		if !s.getEvidence().IsConfirmed {
			t.Error("the station is unconfirmed, expected the witness to serve after its copy")
		}
	})
}

func TestWitnessWithAnUncheckedDiskReportsThatAndIsRarelyAsked(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		lone, requestCount := s.witnesses[0], 0
		setOffline(true, s.witnesses[1:]...)
		s.restart(lone)
		s.restart(s.station, lone)
		s.Run(10 * time.Minute)
		lone.dropsRequest = func(serial uint32, request *starts.Request) bool {
			if serial == s.station.getSerial() && request.Token != nil {
				requestCount++
			}
			return false
		}
		if s.Run(10 * time.Minute); !lone.Status(s.Now()).Witnesses.IsDiskUnchecked || requestCount > 10 {
			t.Errorf("status %+v after %d requests in 10 minutes, expected an unchecked disk and at most 10", lone.Status(s.Now()).Witnesses, requestCount)
		}
		setOffline(false, s.witnesses[1])
		s.restart(s.witnesses[1])
		s.Run(5 * time.Second)
		s.restartStation()
		if !s.runUntilConfirmed(liveDeadline, s.station) {
			t.Errorf("the station is unconfirmed %v after a second witness has returned", liveDeadline)
		}
	})
}

// The second witness returns from a partition, so no start of it tells the first one to ask again.
func TestWitnessWithAnUncheckedDiskServesSoonAfterAPartitionEnds(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		setOffline(true, s.witnesses[1:]...)
		s.restart(s.witnesses[0])
		s.Run(6 * time.Hour)
		setOffline(false, s.witnesses[1])
		if !s.RunUntil(time.Minute, func() bool { return !s.witnesses[0].Status(s.Now()).Witnesses.IsDiskUnchecked }) {
			t.Error("the disk is unchecked a minute after the partition has ended")
		}
	})
}
