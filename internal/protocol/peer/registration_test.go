package peer

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/record"
)

// registrationDelay is how long a site's station can take to register after a command.
const registrationDelay = 2 * time.Minute

func TestIntactStationRunsACommandThatWasIssuedWhileItWasOff(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		fenceTime := s.getEvidence().Fence.Time
		s.publishWhileOff(s.newCommand(0))
		s.publishWhileOff(s.signOrder("open", record.Header{}))
		s.station.setSynchronized()
		s.hideWitnesses(s.witnesses[1:]...)
		for range 300 {
			s.restartStation()
			s.Run(time.Second)
		}
		s.expectActions(10*time.Minute, "open")
		s.requireHeld(decision.StatusAwaitsConfirmation)
		s.hideWitnesses(s.witnesses[2])
		if s.expectActions(2*time.Minute, "open", "sound"); s.getEvidence().Fence.Time != fenceTime {
			t.Errorf("evidence %+v, expected no new fence", s.getEvidence())
		}
	})
}

func TestDiskImageRepeatsNoCommandAndUndoesNone(t *testing.T) {
	for name, class := range map[string]record.LinkClass{"cellular": cellularClass, "metered": meteredClass, "UHF": uhfClass} {
		t.Run(name, func(t *testing.T) {
			runSiteAs(t, class, func(_ *testing.T, s *site) {
				s.station.actuator.isPaused = true
				s.publishSetpoint("open")
				restoreImage := s.takeDiskImage(s.station)
				s.station.actuator.isPaused = false
				command := s.publishCommand("close")
				s.Run(registrationDelay)
				setOffline(true, s.witnesses[0])
				restoreImage(s.relay)
				s.expectActions(2*time.Minute, "open", "close")
				s.requireFencedReport(command)
			})
		})
	}
}

func TestDiskImageHoldsItsCommandsUntilAMajorityAnswers(t *testing.T) {
	for name, prepare := range map[string]func(s *site) (restoreImage func(...*testPeer)){
		"plain image": func(s *site) func(...*testPeer) { return s.takeDiskImage(s.station) },
		"image of a recovered disk, then a wipe": func(s *site) func(...*testPeer) {
			s.hideWitnesses(s.witnesses[0])
			s.wipeStation()
			s.settle()
			defer s.settle()
			defer s.wipeStation()
			defer s.hideWitnesses()
			return s.takeDiskImage(s.station)
		},
		"image from during a recovery": func(s *site) func(...*testPeer) {
			s.wipeStation()
			s.RunUntil(time.Minute, func() bool { return s.getEvidence().Fence.Time != decision.Undated })
			defer s.settle()
			return s.takeDiskImage(s.station)
		},
		"image without a token": func(s *site) func(...*testPeer) {
			token := s.station.journal[registration.JournalKey]
			defer func() { s.station.journal[registration.JournalKey] = token }()
			delete(s.station.journal, registration.JournalKey)
			return s.takeDiskImage(s.station)
		},
		"copy of the enrollment directory": func(s *site) func(...*testPeer) {
			return func(pinned ...*testPeer) { s.enrollAnew(s.station, pinned...) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(t *testing.T, s *site) {
				s.station.setSynchronized()
				restoreImage := prepare(s)
				command := s.publishCommand("dose")
				s.Run(registrationDelay)
				s.hideWitnesses(s.witnesses...)
				restoreImage(s.relay)
				for range 3 { // Starts without an answer must not raise the disk's token.
					s.Run(time.Minute)
					s.restartStation()
				}
				s.hideWitnesses(s.witnesses[1:]...)
				s.expectActions(5*time.Minute, "dose")
				s.hideWitnesses(s.witnesses[2])
				s.expectActions(2*time.Minute, "dose")
				if s.requireFencedReport(command); s.getEvidence().Fence.IsFirst || !s.getEvidence().IsConfirmed {
					t.Errorf("evidence %+v, expected an ordinary fence and a confirmation", s.getEvidence())
				}
			})
		})
	}
}

// The image equals the disk of a station that was off when the command was issued.
func TestImageOfWorkThatNoWitnessKnowsRepeatsItsCommand(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		restoreImage := s.takeDiskImage(s.station)
		s.hideWitnesses(s.witnesses...)
		s.publishCommand("dose")
		s.hideWitnesses()
		restoreImage(s.relay)
		s.expectActions(time.Minute, "dose", "dose")
	})
}

func TestSpareThatWasTestedRepeatsNoCommandOfItsPredecessor(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		predecessor, spare := s.station, s.addStation(cellularClass)
		device := s.keys.Enroll(record.Certificate{Serial: predecessor.getSerial(), Name: "spare", Link: cellularClass})
		spare.config.Certificate, spare.config.DeviceKey = device.Certificate, device.Key
		spare.setWitnesses(s.witnesses...)
		setOffline(true, predecessor)
		s.enrollAnew(spare, s.relay)
		s.Run(10 * time.Minute)
		setOffline(true, spare)
		setOffline(false, predecessor)
		s.restartStation()
		s.Run(10 * time.Minute)
		command := s.publishCommand("dose")
		s.expectActions(registrationDelay, "dose")
		setOffline(true, predecessor)
		s.revokeAt(s.relay, predecessor.config.Certificate)
		setOffline(false, spare)
		s.station = spare
		s.restartStation()
		s.expectActions(2 * time.Minute)
		s.requireFencedReport(command)
	})
}

// Another core continues from the disk of the frozen one, as the machine did after its snapshot.
func TestResumedSnapshotOfARunningMachineRepeatsNoCommand(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.station.setSynchronized()
		s.restartStation()
		s.settle()
		snapshot, consumer := s.station.Peer, *s.station.actuator
		journal, states := maps.Clone(s.station.journal), maps.Clone(s.station.states)
		s.restartStation()
		s.settle()
		command := s.publishCommand("dose")
		s.Run(registrationDelay)
		consumer.actions = s.station.actuator.actions
		s.station.Peer, s.station.journal, s.station.states, *s.station.actuator = snapshot, journal, states, consumer
		s.expectActions(3*time.Minute, "dose")
		s.requireFencedReport(command)
	})
}

func TestRegistrationAfterACommandExposesAClone(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		clone := s.addPeer(cellularClass)
		config := s.station.config
		config.Interceptor, config.Journal, config.Pinned = testInterceptor{clone}, maps.Clone(s.station.journal), nil
		setOffline(true, s.station)
		s.startCore(clone, config, nil)
		s.RunUntil(5*time.Minute, func() bool { return clone.GetEvidence(s.Now()).IsConfirmed })
		setOffline(true, clone)
		setOffline(false, s.station)
		s.Run(10 * time.Minute)
		command := s.publishCommand("dose")
		s.expectActions(registrationDelay, "dose")
		if fence := s.getEvidence().Fence; fence.IsFirst || fence.Time <= command.Verified.Header().IssuedAt {
			t.Errorf("fence %+v, expected one after the command", fence)
		}
	})
}

func TestFailingDiskSendsNoToken(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		s.station.diskError = errors.New("disk full")
		s.restartStation()
		if s.settle(); s.getEvidence().IsConfirmed {
			t.Fatal("the station is confirmed without a token on its disk")
		}
		fence := s.getEvidence().Fence
		s.station.diskError = nil
		s.restartStation()
		if s.settle(); !s.getEvidence().IsConfirmed || s.getEvidence().Fence != fence {
			t.Fatalf("evidence %+v, expected a confirmation and no new fence", s.getEvidence())
		}
	})
}

// largeQuorumFleet has a UHF station with so many witnesses that it has no link to most of them.
type largeQuorumFleet struct {
	*testFleet
	station             *testPeer
	witnesses, unlinked []*testPeer
}

func newLargeQuorumFleet(t *testing.T) *largeQuorumFleet {
	f := &largeQuorumFleet{testFleet: newTestFleet(t, 1)}
	for f.witnesses = f.addRelays(0); len(f.witnesses) < 31; {
		f.witnesses = append(f.witnesses, f.addPeer(wiredClass, f.witnesses[0]))
	}
	neighbor := f.addPeer(wiredClass, f.witnesses[0])
	f.station = f.addStation(uhfClass)
	f.station.host.Delay, f.LossRate = 300*time.Millisecond, 0
	f.station.setWitnesses(f.witnesses...)
	f.enrollAnew(f.station, neighbor)
	f.Run(10 * time.Minute)
	f.unlinked = slices.DeleteFunc(slices.Clone(f.witnesses), func(w *testPeer) bool { return f.station.endpoint.FindLink(w.getSerial()) != nil })
	return f
}

// register reports a command, and returns the number of witnesses that have a new token after duration, and that of the handshakes.
func (f *largeQuorumFleet) register(duration time.Duration) (holderCount int, handshakeCount int) {
	isQuery, beganAt := map[*link.Link]bool{}, f.Now()
	key, before := registration.TableKeyPrefix+"33", map[*testPeer][]byte{}
	for _, w := range f.witnesses {
		before[w] = w.journal[key]
	}
	// The overlay opens links for queries of its own, and a round uses those too.
	f.station.filterOutgoing = func(l *link.Link, message *link.Message) bool {
		isQuery[l] = isQuery[l] || message.Kind == overlay.KindQuery || message.Kind == checkpoint.KindStandby || l.OpenedAt() < beganAt
		return true
	}
	f.station.handleCommandHandedOut(f.Now())
	f.Run(duration)
	holders := slices.DeleteFunc(slices.Clone(f.witnesses), func(w *testPeer) bool { return slices.Equal(w.journal[key], before[w]) })
	maps.DeleteFunc(isQuery, func(l *link.Link, isQuery bool) bool { return isQuery || f.station.overlay.IsNeighbor(l) })
	return len(holders), len(isQuery)
}

// Regression: the concurrent handshakes after a command overflowed a UHF downlink, so small orders of a burst were late.
func TestSlowStationRegistersWithoutHandshakesAndWithinItsBudget(t *testing.T) {
	t.Parallel()
	f := newLargeQuorumFleet(t)
	for round := range 3 {
		if holderCount, handshakeCount := f.register(90 * time.Second); holderCount < 16 || handshakeCount > 0 {
			t.Fatalf("round %d: %d holders after %d handshakes, expected a majority without any", round, holderCount, handshakeCount)
		}
	}
	if holderCount, _ := f.register(90 * time.Second); holderCount > 0 {
		t.Errorf("a fourth round has %d holders, expected none until the budget has refilled", holderCount)
	}
}

func TestRegistrationPassesDeadWitnesses(t *testing.T) {
	t.Parallel()
	f := newLargeQuorumFleet(t)
	setOffline(true, f.unlinked[:len(f.unlinked)/2]...)
	if holderCount, _ := f.register(3 * time.Minute); holderCount < 16 {
		t.Errorf("%d witnesses have the new token, expected a majority", holderCount)
	}
}
