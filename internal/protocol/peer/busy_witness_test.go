package peer

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// backloggedNode hands each datagram to its peer after delay, as a socket with a backlog does.
type backloggedNode struct {
	*testPeer
	delay time.Duration
	// hidesDelay makes it the driver of an earlier release.
	hidesDelay bool
	queue      []backloggedDatagram
}

type backloggedDatagram struct {
	dueAt time.Duration
	from  netip.AddrPort
	data  []byte
}

func (n *backloggedNode) HandlePacket(now time.Duration, from netip.AddrPort, data []byte) {
	n.queue = append(n.queue, backloggedDatagram{now + n.delay, from, slices.Clone(data)})
}

func (n *backloggedNode) Flush(now time.Duration) time.Duration {
	for ; len(n.queue) > 0 && n.queue[0].dueAt <= now; n.queue = n.queue[1:] {
		arrival := starts.Arrival{Delay: n.delay}
		if n.hidesDelay {
			arrival = starts.Arrival{}
		}
		n.HandleQueuedPacket(now, n.queue[0].from, n.queue[0].data, arrival)
	}
	deadline := n.testPeer.Flush(now)
	if len(n.queue) > 0 {
		return min(deadline, n.queue[0].dueAt)
	}
	return deadline
}

func (s *site) backlogWitnesses(delay time.Duration, hidesDelay bool) {
	for _, w := range s.witnesses {
		w.host.Node = &backloggedNode{testPeer: w, delay: delay, hidesDelay: hidesDelay}
	}
}

// prepareOutdatedImage runs "open" and the later command "close". Its result restores an image from before both.
func (s *site) prepareOutdatedImage() (restoreImage func(pinned ...*testPeer)) {
	s.station.setSynchronized()
	s.restartStation()
	s.settle()
	restoreImage = s.takeDiskImage(s.station)
	s.publishSetpoint("open")
	s.publishCommand("close")
	s.expectActions(registrationDelay, "open", "close")
	return restoreImage
}

// deferRegistrations makes each witness answer that it is busy, and nothing else, until the result is called.
func (s *site) deferRegistrations() (resume func()) {
	for _, w := range s.witnesses {
		w.dropsDatagrams = true
		w.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if answer, _ := starts.DecodeAnswer(message.Body); message.Kind == starts.KindAnswer {
				message.Body = (&starts.Answer{Tag: answer.Tag, RetryAfter: time.Second}).Encode()
			}
			return true
		}
	}
	return func() {
		for _, w := range s.witnesses {
			w.dropsDatagrams, w.filterOutgoing = false, nil
		}
	}
}

func TestRestoredStationRepeatsNoSetpointWhileItsWitnessesAreBusy(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		restoreImage := s.prepareOutdatedImage()
		resume := s.deferRegistrations()
		restoreImage(append(s.witnesses, s.relay)...)
		s.expectActions(fence.MaxDeferralTime-30*time.Second, "open", "close")
		s.requireHeld(decision.StatusAwaitsConfirmation)
		resume()
		s.expectActions(5*time.Minute, "open", "close")
	})
}

// Each of the two exchanges takes 9 s, in which the station repeats its request over 8 times.
func TestLateAnswersOfAWitnessProlongTheWait(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		restoreImage := s.prepareOutdatedImage()
		s.LossRate = 0
		s.backlogWitnesses(9*time.Second, true)
		restoreImage(s.relay)
		if s.expectActions(2*time.Minute, "open", "close"); !s.getEvidence().IsConfirmed {
			t.Errorf("evidence %+v, expected a confirmation by the late answers", s.getEvidence())
		}
	})
}

// overloadedNode takes readTime for each datagram that its peer does not discard. Other traffic arrives at twice that rate.
type overloadedNode struct {
	*testPeer
	freeAt, nextOtherAt time.Duration
	// queue has the time of arrival in dueAt.
	queue []backloggedDatagram
}

const readTime = 50 * time.Millisecond

func (n *overloadedNode) HandlePacket(now time.Duration, from netip.AddrPort, data []byte) {
	n.queue = append(n.queue, backloggedDatagram{now, from, slices.Clone(data)})
}

func (n *overloadedNode) Flush(now time.Duration) time.Duration {
	if now >= n.nextOtherAt {
		n.queue, n.nextOtherAt = append(n.queue, backloggedDatagram{now, n.host.Address, []byte{0}}), now+readTime/2
	}
	for ; len(n.queue) > 0 && now >= n.freeAt; n.queue = n.queue[1:] {
		next := n.queue[0]
		arrival := starts.Arrival{Delay: now - next.dueAt}
		if !n.witnesses.IsStale(next.data, arrival) {
			n.freeAt = now + readTime
		}
		n.HandleQueuedPacket(now, next.from, next.data, arrival)
	}
	return min(n.testPeer.Flush(now), n.nextOtherAt)
}

// Without a limit, the backlog would be 20 s when the station starts.
func TestOverloadedWitnessAnswersBeforeTheWaitOfAStartEnds(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		restoreImage := s.prepareOutdatedImage()
		for _, w := range s.witnesses {
			w.host.Node = &overloadedNode{testPeer: w}
		}
		s.Run(20 * time.Second)
		restoreImage(s.relay)
		if s.expectActions(5*time.Minute, "open", "close"); !s.getEvidence().IsConfirmed {
			t.Errorf("evidence %+v, expected a confirmation", s.getEvidence())
		}
	})
}

func TestBacklogInTheSocketOfAWitnessDatesNoFenceLate(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		s.backlogWitnesses(2500*time.Millisecond, false)
		startedAt := s.station.config.WallClock(s.Now())
		s.wipeStation()
		s.Run(2 * time.Minute)
		if lead := s.getEvidence().Fence.Time - startedAt; lead < 0 || lead > time.Second.Milliseconds() {
			t.Errorf("the fence is dated %d ms after the start, expected at most 1 s", lead)
		}
	})
}

func TestWitnessThatDefersForGoodHoldsOnlyOldOrdersWithinTheLimit(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		s.station.setSynchronized()
		s.publishWhileOff(s.signOrder("open", record.Header{}))
		s.deferRegistrations()
		startedAt := s.Now()
		s.restart(s.station, append(s.witnesses, s.relay)...)
		s.Run(time.Second)
		s.publishAt(s.signOrder("auto", record.Header{Subject: "mode"}), s.relay)
		s.publishAt(s.signOrder("dose", record.Header{OneShot: true}), s.relay)
		s.expectActions(startedAt+fence.MaxBusyWaitTime+time.Second-s.Now(), "auto")
		s.expectActions(startedAt+fence.MaxDeferralTime-time.Second-s.Now(), "auto")
		s.expectActions(2*time.Second, "auto", "open", "dose")
		if count := s.station.Status(s.Now()).Witnesses.StartTimeoutCount; count != 1 {
			t.Errorf("%d timeouts, expected 1", count)
		}
	})
}

// wipeWithDeferredHeads leaves the station confirmed, with the setpoint "open" held by its fence.
func (s *site) wipeWithDeferredHeads() {
	s.publishAt(s.signOrder("auto", record.Header{Subject: "mode", IssuedAt: -year.Milliseconds()}), s.witnesses[0])
	setOffline(true, s.station)
	s.publishSetpoint("open")
	s.Run(5 * time.Minute)
	setOffline(false, s.station)
	for _, w := range s.witnesses {
		s.deferComparisons(w)
	}
	s.blockHandshakes()
	s.relay.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind.Protocol() != wire.KindHeads }
	s.station.actuator.actions = nil
	s.wipeStation()
	s.Run(5 * time.Second)
}

func TestNewCommandOvertakesNoSetpointWhileTheWitnessesDeferTheHeads(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		s.wipeWithDeferredHeads()
		s.publishCommand("dose")
		s.expectActions(20 * time.Second)
		s.Filter, s.relay.filterOutgoing = nil, nil
		for _, w := range s.witnesses {
			w.dropsRequest = nil
		}
		s.Run(time.Minute)
		if actions := s.station.actuator.actions; len(actions) != 3 || slices.Index(actions, "dose") < slices.Index(actions, "open again") {
			t.Errorf("actions %q, expected both setpoints, and the command after that of its subject", actions)
		}
	})
}

func TestNewCommandWaitsForDeferredHeadsOnlyUntilItsExpiryOrTheLimit(t *testing.T) {
	for lifetime, expectedDelay := range map[time.Duration]time.Duration{
		time.Minute: time.Minute - decision.LowerOrderTimeout, time.Hour: fence.MaxDeferralTime - 5*time.Second,
	} {
		t.Run(lifetime.String(), func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				s.wipeWithDeferredHeads()
				s.publishAt(s.signOrder("dose", record.Header{OneShot: true, ExpiresAt: lifetime.Milliseconds()}), s.relay)
				s.expectActions(expectedDelay - 2*time.Second)
				s.expectActions(3*time.Second, "dose")
			})
		})
	}
}

func TestNewCommandOvertakesNoSetpointWhileTheWitnessesSupplyTheHeads(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.wipeWithDeferredHeads()
		for _, w := range s.witnesses {
			w.dropsRequest = nil
		}
		s.Run(5 * time.Minute)
		s.station.actuator.actions = nil
		s.wipeStation()
		s.Run(5 * time.Second)
		s.publishCommand("dose")
		s.expectActions(20 * time.Second)
		s.requireHeld(decision.StatusAwaitsLowerOrder)
	})
}
