package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// blockHandshakes leaves the station only datagrams to its witnesses.
func (s *site) blockHandshakes() {
	s.Filter = func(from, to *virtualnet.Host, datagram []byte) bool {
		isEnd := func(w *testPeer) bool { return w.host == from || w.host == to }
		return !session.IsInitiation(datagram) || from != s.station.host && to != s.station.host || !slices.ContainsFunc(s.witnesses, isEnd)
	}
}

func TestStartNeedsNoSessionWithAWitness(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		s.publishWhileOff(s.newCommand(0))
		s.blockHandshakes()
		s.restartStation()
		s.expectActions(fence.MinWaitTime-time.Second, "sound")
		if status := s.station.Status(s.Now()); !status.Checkpoint.IsCurrent || !s.station.heads.IsCompared() || status.Witnesses.StartTimeoutCount > 0 {
			t.Errorf("checkpoint %+v, compared heads %v and %d timeouts, expected a current station that has compared them in time",
				status.Checkpoint, s.station.heads.IsCompared(), status.Witnesses.StartTimeoutCount)
		}
	})
}

func TestDigestsCloseAFenceOnlyIfNoHeadIsMissing(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		s.publishSetpoint("open")
		s.blockHandshakes()
		s.wipeStation()
		s.expectActions(time.Minute, "open", "open again")
		s.publishAt(s.signOrder("auto", record.Header{Subject: "mode", IssuedAt: -year.Milliseconds()}), s.witnesses[0])
		s.Run(2 * time.Minute)
		s.relay.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind.Protocol() != wire.KindHeads }
		s.station.actuator.actions = nil
		s.wipeStation()
		s.expectActions(time.Minute)
		s.requireHeld(decision.StatusAwaitsFence)
		s.Filter = nil
		if !s.RunUntil(2*time.Minute, func() bool { return len(s.station.actuator.actions) == 2 }) {
			t.Errorf("actions %q, expected both setpoints once links can open", s.station.actuator.actions)
		}
	})
}

// deferComparisons uses up the invitations of a witness before each request, as the other stations of a mass recovery do.
func (s *site) deferComparisons(w *testPeer) {
	w.dropsRequest = func(uint32, *starts.Request) bool {
		for verdict := heads.VerdictDifferent; verdict == heads.VerdictDifferent; {
			verdict, _, _ = w.heads.CompareDigest(s.Now(), s.relay.config.Certificate, heads.Digest{}, 0)
		}
		return false
	}
}

// The station gets no order. Only a head of the last minute, or a postdated one, could outrank a new order.
// Either start times out only once the deferral has ended with an open fence.
func TestDeferredStartIsProlongedOnlyWithoutARecentHead(t *testing.T) {
	for age, lacksRecentHead := range map[time.Duration]bool{5 * time.Minute: false, 0: true} {
		t.Run(age.String(), func(t *testing.T) {
			runSite(t, func(t *testing.T, s *site) {
				s.publishSetpoint("open")
				s.Run(age)
				for _, w := range s.witnesses {
					s.deferComparisons(w)
				}
				s.Filter = func(_, to *virtualnet.Host, datagram []byte) bool {
					return to != s.station.host || session.IsSignal(datagram, byte(starts.KindAnswer)) || session.IsSignal(datagram, byte(starts.KindEscalation))
				}
				startedAt := s.Now()
				s.wipeStation()
				s.Run(fence.MaxWaitTime)
				isProlonged := s.getEvidence().IsStartAwaited
				s.Run(fence.MaxBusyWaitTime - fence.MaxWaitTime + time.Second)
				if evidence := s.getEvidence(); isProlonged != lacksRecentHead || !evidence.IsFenceOpen || !evidence.IsConfirmed {
					t.Errorf("prolonged %t and evidence %+v, expected %t and an open fence", isProlonged, evidence, lacksRecentHead)
				}
				const documentedDeferralTime = 100 * time.Second
				s.Run(startedAt + documentedDeferralTime - time.Millisecond - s.Now())
				count := s.station.Status(s.Now()).Witnesses.StartTimeoutCount
				s.Run(2 * time.Millisecond)
				if finalCount := s.station.Status(s.Now()).Witnesses.StartTimeoutCount; count != 0 || finalCount != 1 {
					t.Errorf("%d timeouts 1 ms before %v and %d timeouts 1 ms after it, expected 0 and 1", count, documentedDeferralTime, finalCount)
				}
			})
		})
	}
}

func TestDeferredStationGetsOnlyItsOlderHeadsFromAWitness(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		s.publishAt(s.signOrder("auto", record.Header{Subject: "mode", IssuedAt: -year.Milliseconds()}), s.witnesses[0])
		s.publishSetpoint("open")
		s.Run(2 * time.Minute)
		for _, w := range s.witnesses {
			s.deferComparisons(w)
			w.filterOutgoing = func(l *link.Link, message *link.Message) bool {
				page, _ := heads.DecodePage(message.Body)
				if message.Kind == heads.KindPage && l.Certificate().Serial == s.station.getSerial() && len(page.Heads) > 1 {
					t.Errorf("a page lists %d heads, expected only the old one", len(page.Heads))
				}
				return true
			}
		}
		s.station.actuator.actions = nil
		s.wipeStation()
		if !s.RunUntil(time.Minute, func() bool { return len(s.station.actuator.actions) == 2 }) {
			t.Errorf("actions %q, expected both setpoints; evidence %+v", s.station.actuator.actions, s.getEvidence())
		}
	})
}

func TestBusyWitnessProlongsTheWaitOfAStartWithinItsLimit(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		for _, w := range s.witnesses {
			w.dropsDatagrams = true
			w.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
				if answer, _ := starts.DecodeAnswer(message.Body); message.Kind == starts.KindAnswer {
					message.Body = (&starts.Answer{Tag: answer.Tag, RetryAfter: starts.MaxDelay}).Encode()
				}
				return true
			}
		}
		startedAt := s.Now()
		s.restart(s.station, s.witnesses...)
		if s.Run(time.Minute); s.getEvidence().StartWaitEndedAt != startedAt+fence.MaxBusyWaitTime {
			t.Errorf("the wait has ended after %v, expected %v", s.getEvidence().StartWaitEndedAt-startedAt, fence.MaxBusyWaitTime)
		}
		for _, w := range s.witnesses {
			w.filterOutgoing = nil
		}
		if !s.runUntilConfirmed(time.Minute, s.station) {
			t.Error("the station is unconfirmed a minute after the witnesses have caught up")
		}
	})
}
