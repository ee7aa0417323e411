package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// unsetOffset is that of a clock which has started in 1970.
const unsetOffset = -time.Duration(credentials.Epoch) * time.Millisecond

// setClocks restarts the witnesses, and then the station, with wrong clocks.
func (s *site) setClocks(own time.Duration, witnessOffsets ...time.Duration) {
	for index, offset := range witnessOffsets {
		s.witnesses[index].setClock(offset)
		s.restart(s.witnesses[index])
	}
	s.relay.config.IsWallClockTrusted = true
	s.restart(s.relay, s.witnesses...)
	s.settle()
	s.station.setClock(own)
	s.restartStation()
}

func (s *site) signExpiringOrder(text string, lifetime time.Duration) credentials.Order {
	return s.signOrder(text, record.Header{Subject: text, ExpiresAt: lifetime.Milliseconds()})
}

func TestExpiryFollowsTheKnownTime(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		own            time.Duration
		witnessOffsets []time.Duration
		isSynchronized bool
		expected       []string
		wrongCount     int
	}{
		"right clocks":                  {expected: []string{"valid"}},
		"own clock unset":               {own: unsetOffset, expected: []string{"valid"}},
		"own clock slow":                {own: -day, expected: []string{"valid"}, wrongCount: 1},
		"own clock fast":                {own: day, isSynchronized: true, expected: []string{"valid"}, wrongCount: 1},
		"two different errors":          {own: -day, witnessOffsets: []time.Duration{day}, expected: []string{"valid"}, wrongCount: 2},
		"two witnesses differ":          {witnessOffsets: []time.Duration{day, 2 * day}, expected: []string{"valid"}},
		"half slow, own among them":     {own: -day, witnessOffsets: []time.Duration{-day}, wrongCount: 2},
		"half fast, own among them":     {own: day, witnessOffsets: []time.Duration{day}, wrongCount: 2},
		"half slow, own right":          {witnessOffsets: []time.Duration{-day, -day}, wrongCount: 2},
		"half slow, own synchronized":   {witnessOffsets: []time.Duration{-day, -day}, isSynchronized: true, expected: []string{"valid"}},
		"most fast, which none can see": {own: day, witnessOffsets: []time.Duration{day, day}},
	} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(t *testing.T, s *site) {
				s.publishWhileOff(s.signExpiringOrder("expired", 20*time.Second))
				s.publishWhileOff(s.signExpiringOrder("valid", time.Hour))
				setOffline(true, s.station)
				if test.isSynchronized {
					s.station.setSynchronized()
				}
				s.setClocks(test.own, test.witnessOffsets...)
				setOffline(false, s.station)
				s.expectActions(2*time.Minute, test.expected...)
				if wrongClocks := s.station.Status(s.Now()).Witnesses.WrongClocks; len(wrongClocks) < test.wrongCount {
					t.Errorf("wrong clocks %+v, expected at least %d", wrongClocks, test.wrongCount)
				}
			})
		})
	}
}

func TestOrderThatCanExpireWaitsForTheTimeHoweverLong(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishWhileOff(s.signExpiringOrder("expired", 20*time.Second))
		s.publishWhileOff(s.signExpiringOrder("valid", 3*time.Hour))
		s.publishWhileOff(s.signOrder("lasting", record.Header{}))
		s.hideWitnesses(s.witnesses...)
		s.restartStation()
		s.expectActions(time.Hour, "lasting")
		s.requireHeld(decision.StatusAwaitsTime)
		s.hideWitnesses(s.witnesses[1:]...)
		s.expectActions(time.Minute, "lasting", "valid")
	})
}

func TestKernelSynchronizationEndsTheWaitForTheTime(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		isSynchronized := false
		s.station.config.IsWallClockSynchronized = func() bool { return isSynchronized }
		s.hideWitnesses(s.witnesses...)
		s.restartStation()
		s.Run(time.Second)
		s.publishCommand("flush")
		s.expectActions(time.Minute)
		isSynchronized = true
		s.expectActions(15*time.Second, "flush")
	})
}

func TestCorrectedClocksEndAFalseExpiry(t *testing.T) {
	for _, isOwnCorrected := range []bool{false, true} {
		t.Run(map[bool]string{false: "witnesses", true: "own"}[isOwnCorrected], func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				s.publishWhileOff(s.signExpiringOrder("valid", 3*time.Hour))
				setOffline(true, s.station)
				if isOwnCorrected {
					s.setClocks(0, year)
				} else {
					s.setClocks(0, year, year, year)
				}
				clock := (&steppingClock{offset: year}).install(s.station)
				s.restartStation()
				setOffline(false, s.station)
				s.expectActions(5 * time.Minute)
				if isOwnCorrected {
					clock.offset = 0
				} else {
					for _, w := range s.witnesses {
						w.setClock(0)
						s.restart(w)
					}
				}
				s.expectActions(35*time.Minute, "valid")
			})
		})
	}
}

// The monotonic clock omits a suspension, so the witnesses' times from before it are too low.
func TestOrderThatExpiredDuringASuspensionIsSkipped(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		clock := new(steppingClock)
		for _, p := range s.peers {
			clock.install(p)
		}
		for _, w := range s.witnesses {
			s.restart(w)
		}
		s.restartStation()
		s.settle()
		s.station.actuator.isPaused = true
		s.publish(s.signExpiringOrder("expired", time.Hour))
		s.publish(s.signExpiringOrder("valid", 3*time.Hour))
		clock.suspendedTime, s.station.actuator.isPaused = 2*time.Hour, false
		s.expectActions(time.Minute, "valid")
	})
}

func TestLiveOrdersCauseNoTimeRequestAndDoNotWait(t *testing.T) {
	for _, own := range []time.Duration{0, -4 * time.Second, 4 * time.Second, unsetOffset} {
		t.Run(own.String(), func(t *testing.T) {
			runSite(t, func(t *testing.T, s *site) {
				s.setClocks(own)
				s.settle()
				s.station.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
					if message.Kind == witness.KindTimeRequest {
						t.Error("the station asks for the time")
					}
					return true
				}
				for _, w := range s.witnesses {
					w.dropsRequest = func(serial uint32, request *starts.Request) bool {
						if serial == s.station.getSerial() && request.Token == nil {
							t.Error("the station asks a witness for something other than its registration")
						}
						return false
					}
				}
				command := s.signOrder("flush", record.Header{OneShot: true, ExpiresAt: time.Minute.Milliseconds()})
				s.publishAt(command, s.relay)
				s.requireDelivery(command, liveDeadline, s.station)
				s.requireHeld(decision.StatusAwaitsLowerOrder) // Only a command that has all its evidence waits for its reordering window.
				s.expectActions(250*time.Millisecond, "flush")
			})
		})
	}
}

func TestPublishRefusesAnIssueTimeAheadOfTheKnownTime(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lead, own            time.Duration
		witnessOffsets       []time.Duration
		isTrusted, isUnknown bool
		expected             error
	}{
		"4 minutes ahead":           {lead: 4 * time.Minute, witnessOffsets: []time.Duration{0}, expected: witness.ErrPostdated},
		"45 s ahead":                {lead: 45 * time.Second, witnessOffsets: []time.Duration{0, 0}, expected: witness.ErrPostdated},
		"29 s ahead":                {lead: 29 * time.Second, witnessOffsets: []time.Duration{0, 0}},
		"publisher fast too":        {lead: year, own: year, witnessOffsets: []time.Duration{0, 0}, expected: witness.ErrPostdated},
		"publisher slow":            {own: -year, witnessOffsets: []time.Duration{0, 0}},
		"one clock against another": {own: -year, witnessOffsets: []time.Duration{0}, isUnknown: true},
		"no witness":                {lead: year, isUnknown: true},
		"trusted, and no witness":   {lead: time.Minute, isTrusted: true, expected: witness.ErrPostdated},
		"most clocks slow":          {witnessOffsets: []time.Duration{-time.Hour, -time.Hour}, expected: witness.ErrPostdated},
		"trusted against slow ones": {witnessOffsets: []time.Duration{-time.Hour, -time.Hour}, isTrusted: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1)
			witnesses := f.addClockedWitnesses(test.witnessOffsets...)
			f.settle()
			entry := f.addPeer(wiredClass)
			entry.setClock(test.own)
			entry.config.IsWallClockTrusted = test.isTrusted
			f.restart(entry, witnesses...)
			if f.requirePublication(entry, f.newDatedAction("close", test.lead).File, test.expected); entry.results[0].IsTimeUnknown != test.isUnknown {
				t.Errorf("result %+v, expected IsTimeUnknown %v", entry.results[0], test.isUnknown)
			}
		})
	}
}

// Every station ends at the correction, whenever it gets the two orders and whatever its clocks say.
func TestVersionRanksACorrectionAboveAPostdatedOrder(t *testing.T) {
	for name, isCommand := range map[string]bool{"setpoint": false, "command": true} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				s.publishSetpoint("before")
				postdated := s.publishUnchecked(s.signOrder("postdated", record.Header{IssuedAt: (20 * time.Minute).Milliseconds(), OneShot: isCommand}))
				s.publish(s.signOrder("correction", record.Header{Version: postdated.Verified.Header().IssuedAt + 1}))
				s.Run(time.Hour)
				s.setClocks(-year, -year)
				s.wipeStation()
				expected := []string{"before", "postdated", "correction", "correction again"}
				if isCommand {
					expected = slices.Delete(expected, 1, 2)
				}
				s.expectActions(2*time.Minute, expected...)
			})
		})
	}
}

func TestIssueTimeExpiresNoOtherOrderAndMovesNoWindow(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		setOffline(true, s.station)
		s.publish(s.signOrder("flush", record.Header{Subject: "drain", OneShot: true, ExpiresAt: (30 * time.Minute).Milliseconds()}))
		s.publishUnchecked(s.signOrder("postdated", record.Header{IssuedAt: year.Milliseconds()}))
		setOffline(false, s.station)
		s.restartStation()
		s.Run(time.Minute)
		slices.Sort(s.station.actuator.actions)
		if s.expectActions(0, "flush", "postdated"); s.station.Status(s.Now()).WindowStart > credentials.Epoch {
			t.Errorf("the window starts at %d, expected a time before the present", s.station.Status(s.Now()).WindowStart)
		}
	})
}
