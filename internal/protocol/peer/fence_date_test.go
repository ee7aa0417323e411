package peer

import (
	"fmt"
	"maps"
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// The clock that dated the fence is corrected only after a restart.
func TestFenceFromAFastClockEndsAtALaterStart(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishCommand("dose")
		s.station.config.IsWallClockTrusted = true
		s.station.setClock(year)
		setOffline(true, s.station)
		s.wipeStation()
		s.Run(time.Minute)
		s.station.setClock(0)
		s.restartStation()
		setOffline(false, s.station)
		s.Run(2 * time.Minute)
		s.publishCommand("flush")
		s.expectActions(0, "dose", "flush")
	})
}

// The heads before the wrong date are the setpoint and the new command, and not the command that has run.
func TestCorrectedFenceAsksForTheHeadsBeforeItsNewDate(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishSetpoint("open")
		backup := s.station.orderSet.Index().Clone()
		s.publish(s.signOrder("close", record.Header{OneShot: true, ExpiresAt: 20_000}))
		s.station.config.IsWallClockTrusted = true
		s.station.setClock(time.Hour)
		s.station.filterIncoming = ignoreCatchUp
		s.restore(s.station, backup)
		setOffline(true, s.station)
		s.Run(time.Second)
		s.publishAt(s.signOrder("flush", record.Header{OneShot: true}), s.relay)
		s.Run(3 * time.Second)
		setOffline(false, s.station)
		s.expectActions(2*time.Minute, "open", "close", "flush")
	})
}

func TestWitnessesOutvoteATrustedClockInTheDateOfANewActuator(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, year} {
		t.Run(offset.String(), func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				s.publishCommand("dose")
				s.station.Actuators().Delete(s.Now(), testActuatorName, func(error) {})
				s.station.actuator.isPaused = true
				s.Run(time.Second)
				s.station.config.IsWallClockTrusted = true
				s.station.setClock(offset)
				s.station.actuator.isPaused = false
				s.restartStation()
				s.Run(2 * time.Minute)
				s.publishCommand("flush")
				s.expectActions(0, "dose", "flush")
			})
		})
	}
}

// Two witnesses return with the clocks of their shutdown, and the one that agrees with the station a moment later.
func TestFirstWitnessesToReturnDoNotDateAFenceAgainstTheStation(t *testing.T) {
	const outage = 5 * time.Minute
	runSite(t, func(_ *testing.T, s *site) {
		s.publishCommand("dose")
		setOffline(true, s.witnesses...)
		s.wipeStation()
		s.Run(outage)
		s.witnesses[2].dropsRequest = dropAllRequests
		for _, w := range s.witnesses[:2] {
			w.setClock(-outage)
			s.restart(w)
		}
		setOffline(false, s.witnesses...)
		s.RunUntil(time.Minute, func() bool { return s.getEvidence().Time.IsKnown })
		s.Run(2 * time.Second)
		s.witnesses[2].dropsRequest = nil
		s.expectActions(2*outage, "dose")
	})
}

// laggingNode runs a peer whose monotonic and wall clocks have both missed lag.
type laggingNode struct {
	*testPeer
	lag time.Duration
}

func (n laggingNode) HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	n.Peer.HandlePacket(now-n.lag, from, datagram)
}

func (n laggingNode) HandleTimer(now time.Duration) { n.Peer.HandleTimer(now - n.lag) }

func (n laggingNode) Flush(now time.Duration) time.Duration {
	return min(n.testPeer.Flush(now-n.lag), year) + n.lag
}

// resumeSnapshotAfterCommand publishes a command at delay after a snapshot of the running station, and later resumes that
// with both clocks where it has stopped them, as a hypervisor does. It returns the actions and the final status.
func (s *site) resumeSnapshotAfterCommand(delay time.Duration, hidden ...*testPeer) ([]string, actuator.Status) {
	s.station.setSynchronized()
	s.restartStation()
	s.Run(5 * time.Minute)
	snapshot, consumer, takenAt := s.station.Peer, *s.station.actuator, s.Now()
	journal, states := maps.Clone(s.station.journal), maps.Clone(s.station.states)
	s.restartStation()
	s.Run(delay)
	s.publishCommand("dose")
	s.Run(registrationDelay)
	consumer.actions = s.station.actuator.actions
	s.station.Peer, s.station.journal, s.station.states, *s.station.actuator = snapshot, journal, states, consumer
	s.hideWitnesses(hidden...)
	lag := s.Now() - takenAt
	s.station.host.Node = laggingNode{s.station, lag}
	s.Run(lag)
	status, _ := s.station.Actuators().GetStatus(s.Now()-lag, testActuatorName)
	return s.station.actuator.actions, status
}

func TestResumedSnapshotWithItsOldClocksRepeatsNoCommand(t *testing.T) {
	for _, delay := range []time.Duration{time.Minute, 10 * time.Minute} {
		t.Run(delay.String(), func(t *testing.T) {
			runSite(t, func(t *testing.T, s *site) {
				actions, status := s.resumeSnapshotAfterCommand(delay)
				if len(actions) != 1 || len(status.Unresolved) != 1 || status.Unresolved[0].Reason != actuator.ReasonFenced {
					t.Fatalf("actions %q and reports %+v, expected the command once, and then as fenced", actions, status.Unresolved)
				}
			})
		})
	}
}

// The command's issue time passes again before the link to a silent witness has failed.
func TestResumedSnapshotRepeatsNoCommandOfItsFirstSeconds(t *testing.T) {
	for _, delay := range []time.Duration{0, 3 * time.Second, 10 * time.Second, 25 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runSite(t, func(t *testing.T, s *site) {
				if actions, _ := s.resumeSnapshotAfterCommand(delay, s.witnesses[0]); len(actions) != 1 {
					t.Fatalf("actions %q, expected the command once", actions)
				}
			})
		})
	}
}

// resumeSnapshotWithDueCommand resumes a snapshot with a command that the consumer had yet to request, and that has run since.
// It returns the actions, and requires the report of the command as fenced.
func (s *site) resumeSnapshotWithDueCommand(hasHardwareClock bool) (actions []string) {
	s.Run(time.Minute)
	s.station.actuator.isPaused = true
	command := s.publishCommand("dose")
	s.Run(registrationDelay)
	snapshot, consumer, takenAt := s.station.Peer, *s.station.actuator, s.Now()
	journal, states := maps.Clone(s.station.journal), maps.Clone(s.station.states)
	s.station.actuator.isPaused = false
	s.restartStation()
	s.expectActions(time.Minute, "dose")
	consumer.actions, consumer.isPaused, consumer.isDue = s.station.actuator.actions, false, true
	s.station.Peer, s.station.journal, s.station.states, *s.station.actuator = snapshot, journal, states, consumer
	lag := s.Now() - takenAt
	if s.station.host.Node = (laggingNode{s.station, lag}); hasHardwareClock {
		s.station.HandleMissedTime(takenAt, lag)
	}
	s.Run(time.Minute)
	status, _ := s.station.Actuators().GetStatus(s.Now()-lag, testActuatorName)
	if len(status.Unresolved) != 1 || status.Unresolved[0].ID != command.ID || status.Unresolved[0].Reason != actuator.ReasonFenced {
		s.t.Errorf("actions %q and reports %+v, expected the command as fenced", s.station.actuator.actions, status.Unresolved)
	}
	return s.station.actuator.actions
}

func TestResumedSnapshotWithARealTimeClockRepeatsNoCommandThatWasDueInIt(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		if actions := s.resumeSnapshotWithDueCommand(true); len(actions) != 1 {
			t.Errorf("actions %q, expected the command once", actions)
		}
	})
}

// Without that clock, the resumed machine has the state and the clocks of the original, so it acts like that until a packet
// arrives. Then it fences, and reports the command.
func TestResumedSnapshotReportsACommandThatWasDueInIt(t *testing.T) {
	t.Parallel()
	var violation error
	if actions := newSite(t, 0, cellularClass).resumeSnapshotWithDueCommand(false); len(actions) != 1 {
		violation = fmt.Errorf("actions %q, expected the command once", actions)
	}
	knownbug.ExpectFailure(t, "K90", violation)
}

// A host that is restored from a backup brings back a witness and a station together.
func TestImageOfAWitnessHidesNoImageOfAStation(t *testing.T) {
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
		s.Run(3 * time.Second)
		s.witnesses[0].dropsAnswers = nil
		s.expectActions(2*time.Minute, "dose")
	})
}

func ignoreCatchUp(_ *link.Link, kind wire.Kind, _ []byte) bool {
	return kind.Protocol() != wire.KindReconcile
}
