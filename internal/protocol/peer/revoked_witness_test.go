package peer

import (
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// isolateRevokedWitness lets witnesses[1] talk only to the station, so that it never learns of its revocation.
// witnesses[2] is hidden from the station.
func (s *site) isolateRevokedWitness() {
	s.hideWitnesses(s.witnesses[2])
	isVisible, isIsolated := s.Filter, isolateWith(s.witnesses[1], s.station)
	s.Filter = func(from, to *virtualnet.Host, datagram []byte) bool {
		return isVisible(from, to, datagram) && isIsolated(from, to, datagram)
	}
}

func TestWitnessThatWasRevokedWhileAStationWasOffConfirmsNoStart(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.isolateRevokedWitness()
		setOffline(true, s.station)
		s.revokeAt(s.relay, s.witnesses[1].config.Certificate)
		s.publishWhileOff(s.newCommand(0))
		s.restartStation()
		s.expectActions(5 * time.Minute)
		s.requireHeld(decision.StatusAwaitsConfirmation)
		s.Filter = nil
		s.expectActions(time.Minute, "sound")
	})
}

func TestRevocationVoidsOnlyTheEvidenceThatDependsOnItsWitness(t *testing.T) {
	for name, revokedIndex := range map[string]int{"voter": 1, "hidden witness": 2} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(t *testing.T, s *site) {
				s.publishSetpoint("open")
				s.hideWitnesses(s.witnesses[2])
				s.wipeStation()
				s.expectActions(time.Minute, "open", "open again")
				s.revokeAt(s.relay, s.witnesses[revokedIndex].config.Certificate)
				s.Run(time.Minute)
				isVoid := revokedIndex == 1
				if evidence := s.getEvidence(); evidence.IsConfirmed == isVoid || evidence.IsFenceOpen != isVoid {
					t.Fatalf("evidence %+v, expected the confirmation and the fence to be void: %t", evidence, isVoid)
				}
				s.Filter = nil
				s.restart(s.witnesses[2])
				hasEvidence := func() bool { return s.getEvidence().IsConfirmed && !s.getEvidence().IsFenceOpen }
				if !s.RunUntil(10*time.Minute, hasEvidence) {
					t.Errorf("evidence %+v, expected it from the two valid witnesses", s.getEvidence())
				}
				s.expectActions(time.Minute, "open", "open again")
			})
		})
	}
}

func TestMissedSupplementProlongsAStartOnlyUntilItArrives(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		sealed, omitted := s.publishSetpoint("open"), s.signOrder("auto", record.Header{Subject: "mode"})
		setOffline(true, s.station)
		s.rotateAt(s.relay, sealed)
		s.requirePublication(s.station, omitted.File, nil)
		setOffline(false, s.station)
		s.Run(5 * time.Minute)
		s.requireUnsealed(s.station, omitted, true)
		setOffline(true, s.station)
		s.requirePublication(s.relay, s.keys.Adopt(omitted.ID), nil)
		s.settle()
		setOffline(false, s.station)
		s.LossRate = 0
		s.restart(s.station, append(s.witnesses, s.relay)...)
		if s.Run(fence.MinWaitTime / 2); s.getEvidence().IsStartAwaited {
			t.Errorf("evidence %+v after %v, expected the end of the wait", s.getEvidence(), fence.MinWaitTime/2)
		}
	})
}

func TestStationThatWasRevokedWhileItWasOffReportsTheRefusal(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		listRefusals := func() []netip.AddrPort { return s.station.Status(s.Now()).Witnesses.RefusingWitnesses }
		setOffline(true, s.station)
		s.revokeAt(s.relay, s.station.config.Certificate)
		s.restartStation()
		if s.settle(); len(listRefusals()) > 0 {
			t.Fatalf("refusals %v of a station that is cut off, expected none", listRefusals())
		}
		setOffline(false, s.station)
		s.restartStation()
		if s.settle(); len(listRefusals()) == 0 {
			t.Error("the station reports no refusal a minute after its start")
		}
	})
}

// The command is on the station's disk, so only the head of the valid witness shows that a revocation is missing.
func TestStartIsNotConfirmedBeforeAClaimedRevocationArrives(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.isolateRevokedWitness()
		s.station.actuator.isPaused = true
		s.publish(s.newCommand(0))
		setOffline(true, s.station)
		s.revokeAt(s.relay, s.witnesses[1].config.Certificate)
		s.settle()
		setOffline(false, s.station)
		s.station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() != wire.KindChain }
		s.restartStation()
		s.station.actuator.isPaused = false
		s.expectActions(fence.MinWaitTime + 2*time.Second)
		s.station.filterIncoming = nil
		s.station.endpoint.FindLink(s.relay.getSerial()).Close(link.ReasonFinished) // Each link is asked for amendments only once.
		s.expectActions(5 * time.Minute)
		s.requireHeld(decision.StatusAwaitsConfirmation)
	})
}

// The majority of a witness is both of the other two, so none can stand in for the revoked one.
func TestRevocationKeepsTheEvidenceOfARebuiltWitness(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		rebuilt := s.witnesses[0]
		s.publishSetpoint("open")
		s.restore(rebuilt, nil)
		s.restartStation()
		s.Run(2 * time.Minute)
		requireEvidence := func(isExpected bool) {
			t.Helper()
			if evidence := rebuilt.GetEvidence(s.Now()); evidence.IsConfirmed != isExpected || evidence.IsFenceOpen == isExpected {
				t.Fatalf("evidence %+v, expected a confirmation and a closed fence: %t", evidence, isExpected)
			}
		}
		requireEvidence(true)
		s.revokeAt(rebuilt, s.witnesses[2].config.Certificate)
		s.Run(time.Minute)
		requireEvidence(true)
		s.revokeAt(rebuilt, s.witnesses[1].config.Certificate)
		s.Run(time.Minute)
		requireEvidence(false)
	})
}
