package peer

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func (s *site) requireServing(witnesses ...*testPeer) {
	s.t.Helper()
	for _, w := range witnesses {
		if !s.RunUntil(2*time.Minute, w.canServeHeads) {
			s.t.Fatalf("witness %d does not serve: %+v", w.getSerial(), w.Status(s.Now()).Witnesses)
		}
	}
}

func TestWitnessesThatAreWipedInTurnKeepTheTokensAndHeads(t *testing.T) {
	for name, isReplaced := range map[string]bool{"wiped": false, "never run": true} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				s.publish(s.signOrder("auto", record.Header{Subject: "mode", IssuedAt: -year.Milliseconds(), TargetGroups: []string{record.FormatDeviceTarget(s.station.config.Certificate.Name)}}))
				restoreImage := s.takeDiskImage(s.station)
				command := s.publishCommand("dose")
				s.Run(registrationDelay)
				setOffline(true, s.station, s.relay)
				for _, w := range s.witnesses {
					if s.restore(w, nil); isReplaced {
						s.enrollAnew(w)
					}
					s.requireServing(w)
					s.settle()
				}
				setOffline(false, s.station)
				restoreImage()
				s.expectActions(2*time.Minute, "auto", "dose", "auto again")
				s.requireFencedReport(command)
				s.restore(s.station, nil)
				s.expectActions(2*time.Minute, "auto", "dose", "auto again", "auto again")
			})
		})
	}
}

// Only the wiped witness and the absent one had the token, so the two that answer are no majority.
func TestWipedWitnessAnswersNothingBeforeItHasCopied(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		restoreImage := s.takeDiskImage(s.station)
		s.hideWitnesses(s.witnesses[2])
		s.publishCommand("dose")
		s.Run(registrationDelay)
		setOffline(true, s.witnesses[1])
		s.restore(s.witnesses[0], nil)
		s.hideWitnesses()
		restoreImage(s.relay)
		s.expectActions(10*time.Minute, "dose")
		s.requireHeld(decision.StatusAwaitsConfirmation)
		if !slices.ContainsFunc(s.station.Status(s.Now()).Witnesses.Witnesses, func(w witness.Description) bool { return w.IsRecovering }) {
			t.Error("the station names no recovering witness")
		}
		setOffline(false, s.witnesses[1])
		s.requireServing(s.witnesses[0])
		setOffline(true, s.witnesses[1])
		if s.expectActions(2*time.Minute, "dose"); !s.getEvidence().IsConfirmed {
			t.Errorf("evidence %+v, expected a confirmation", s.getEvidence())
		}
	})
}

func TestLossOfEveryWitnessDiskRepeatsNoCommandAndLosesNoHead(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publish(s.signOrder("auto", record.Header{Subject: "mode", IssuedAt: -year.Milliseconds()}))
		s.publishSetpoint("open")
		s.publishCommand("close")
		for _, w := range s.witnesses {
			s.restore(w, nil)
		}
		s.wipeStation()
		s.requireServing(s.witnesses...)
		setOffline(true, s.relay)
		s.wipeStation()
		s.Run(2 * time.Minute)
		s.station.actuator.actions = slices.Compact(s.station.actuator.actions)
		s.expectActions(0, "auto", "open", "close", "auto again")
	})
}

func TestStationRegistersAgainAfterItsWitnessesHaveLostItsToken(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		for _, w := range s.witnesses {
			s.restore(w, nil)
		}
		s.Run(time.Hour)
		key := fmt.Sprint(registration.TableKeyPrefix, s.station.getSerial())
		if holders := slices.DeleteFunc(slices.Clone(s.witnesses), func(w *testPeer) bool { return w.journal[key] == nil }); len(holders) < 2 {
			t.Errorf("%d witnesses have a token of the station, expected a majority", len(holders))
		}
	})
}

// Regression: the frequent questions of the start's wait raised the backoff that applied after it to many minutes.
func TestPeersAreConfirmedSoonAfterTheirWitnessesHaveRecovered(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		s.publishSetpoint("open")
		for _, w := range s.witnesses {
			s.restore(w, nil)
		}
		s.restartStation()
		s.requireServing(s.witnesses...)
		s.Run(90 * time.Second)
		for _, p := range s.peers {
			if !p.GetEvidence(s.Now()).IsConfirmed {
				t.Errorf("peer %d is not confirmed", p.getSerial())
			}
		}
	})
}

func TestWitnessesThatCrashRepeatedlyRecoverFromEachOther(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishSetpoint("open")
		for _, w := range s.witnesses {
			s.restore(w, nil)
		}
		for round := range 12 {
			s.Run(700 * time.Millisecond)
			s.restart(s.witnesses[round%len(s.witnesses)])
		}
		s.requireEndOfRecovery(2*time.Minute, s.witnesses...)
		s.requireServing(s.witnesses...)
	})
}

// Regression: the second witness had read the first before its wipe, and then waited for its heads without asking again.
// So the first never learned that it is a witness, and waited for the second.
func TestWitnessIsWipedWhileAnotherCopiesFromIt(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		first, second := s.witnesses[0], s.witnesses[1]
		s.publishSetpoint("open")
		setOffline(true, s.relay, s.station)
		first.dropsRequest = func(serial uint32, _ *starts.Request) bool { return serial == s.witnesses[2].getSerial() }
		first.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != registration.KindPage }
		for _, w := range []*testPeer{first, second} { // Only a request can tell them that they are witnesses.
			w.config.Bootstrap = slices.DeleteFunc(w.config.Bootstrap, func(address netip.AddrPort) bool { return address == w.host.Address })
		}
		s.restore(second, nil)
		s.restart(s.witnesses[2])
		if s.Run(4 * time.Second); second.canServeHeads() {
			t.Fatal("the second witness serves without the tokens of the first")
		}
		first.filterOutgoing = nil
		s.restore(first, nil)
		s.requireServing(first, second)
	})
}

// Until a registration reaches it, a wiped peer may not know that it lacks the heads of a witness.
func TestHeadsCountOnlyOnceTheirWitnessHasAcceptedTheRegistration(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishSetpoint("open")
		s.witnesses[0].dropsRequest = dropRegistrations
		s.hideWitnesses(s.witnesses[1])
		s.station.setSynchronized()
		s.wipeStation()
		s.expectActions(2*time.Minute, "open")
		s.witnesses[0].dropsRequest = nil
		s.expectActions(2*time.Minute, "open", "open again")
	})
}

// The neighbors of the only witness stand in for its own witnesses, and one of them waits for it in turn.
func TestOnlyWitnessIsWipedBeforeAStationHasFenced(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 3*time.Second; delay += 250 * time.Millisecond {
		f := newTestFleet(t, 1)
		f.LossRate = 0
		center, stations := f.addPeer(wiredClass), f.addPeers(2, wiredClass)
		f.enrollAnew(center)
		for _, station := range stations {
			f.enrollAnew(station, center)
			f.Run(delay / 2)
		}
		f.publishNewOrder(stations[0])
		f.restore(center, nil)
		f.requireEndOfRecovery(80*time.Second, f.peers...)
	}
}

// Each names only the next one as its witness, or none at all.
func TestCycleOfWipedWitnessesRecovers(t *testing.T) {
	t.Parallel()
	for _, isNamed := range []bool{true, false} {
		f := newTestFleet(t, 1)
		relays := f.addRelays(2)
		holder := f.addPeer(wiredClass, relays...)
		f.settle()
		for index, relay := range relays {
			if isNamed {
				relay.setWitnesses(relays[(index+1)%len(relays)])
			}
			f.restore(relay, nil)
		}
		f.restart(holder, relays...)
		f.requireEndOfRecovery(3*time.Minute, relays...)
		for _, relay := range relays {
			if relay.orderSet.Count() != 2 {
				t.Errorf("peer %d has recovered with %d orders, expected 2", relay.getSerial(), relay.orderSet.Count())
			}
		}
	}
}

func TestIntactStationIsSynchronizedWhenAllWitnessesAreWipedAndOneNeverReturns(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishSetpoint("open")
		setOffline(true, s.witnesses[0])
		for _, w := range s.witnesses[1:] {
			s.restore(w, nil)
		}
		s.Run(10 * time.Minute)
		s.publishCommand("flush")
		s.expectActions(0, "open", "flush")
		var violation error
		if !s.station.Status(s.Now()).Synchronized {
			violation = fmt.Errorf("the station has all %d orders, and is not synchronized after 10 minutes", len(s.station.deliveries))
		}
		knownbug.ExpectFailure(t, "H26", violation)
		for _, w := range s.witnesses[1:] {
			s.closeRecovery(w)
		}
		s.requireEndOfRecovery(2*time.Minute, s.witnesses[1], s.witnesses[2], s.station)
	})
}

// The wiped witnesses and the station see the same as in the test above, but the absent witness is only cut off.
func TestWipedWitnessesVouchForNoLogThatLacksAnOrderOfTheAbsentOne(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		setOffline(true, s.relay, s.station)
		order := s.signOrder("close", record.Header{})
		s.publishAt(order, s.witnesses[0])
		s.requireDelivery(order, liveDeadline, s.witnesses...)
		setOffline(true, s.witnesses[0])
		for _, w := range s.witnesses[1:] {
			s.restore(w, nil)
		}
		s.settle()
		setOffline(false, s.relay, s.station)
		if s.expectActions(10 * time.Minute); s.station.Status(s.Now()).Synchronized {
			t.Fatal("the station is synchronized without the order")
		}
		setOffline(false, s.witnesses[0])
		s.expectActions(2*time.Minute, "close")
	})
}

func TestCappedWitnessAnswersNoRegistrationAndBothEndsReportIt(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		s.publishSetpoint("open")
		setCap := func(hasDiskCap bool) {
			for _, w := range s.witnesses[1:] {
				w.config.HasDiskCap = hasDiskCap
				s.restart(w)
			}
		}
		setCap(true)
		s.witnesses[1].filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if message.Kind == heads.KindPage && s.witnesses[1].config.HasDiskCap {
				t.Error("a capped witness lists heads")
			}
			return true
		}
		s.wipeStation()
		s.expectActions(5*time.Minute, "open")
		capped := slices.DeleteFunc(s.station.Status(s.Now()).Witnesses.Witnesses, func(w witness.Description) bool { return !w.HasDiskCap })
		if refused := s.witnesses[1].Status(s.Now()).Witnesses.RefusedStation; len(capped) != 2 || !strings.HasPrefix(refused, "device-") {
			t.Fatalf("the station names the capped witnesses %+v, and one of them the station %q", capped, refused)
		}
		setCap(false)
		s.expectActions(2*time.Minute, "open", "open again")
	})
}

func TestOperatorClosesTheFenceOfAGatewayWhoseWitnessesAreAllCapped(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishSetpoint("open")
		for _, w := range s.witnesses {
			w.config.HasDiskCap = true
			s.restart(w)
		}
		s.wipeStation()
		s.expectActions(5*time.Minute, "open")
		s.closeRecovery(s.station)
		s.requireEndOfRecovery(time.Minute, s.station)
		s.expectActions(0, "open", "open again")
	})
}

func TestSlowGatewayServesItsSiteWithoutTheTokensOfTheFleet(t *testing.T) {
	runSiteAs(t, uhfClass, func(t *testing.T, s *site) {
		gateway := s.station
		s.publishSetpoint("open")
		s.station = s.addStation(wiredClass)
		s.enrollAnew(s.station, gateway)
		s.expectActions(2*time.Minute, "open")
		if token := gateway.journal[fmt.Sprint(registration.TableKeyPrefix, s.relay.getSerial())]; token != nil || !s.getEvidence().IsConfirmed {
			t.Errorf("the gateway has the relay's token %x, and its station the evidence %+v", token, s.getEvidence())
		}
	})
}

func TestCappedNeighborNeitherCountsNorReports(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	center := f.addPeer(wiredClass)
	neighbors := f.addPeers(3, wiredClass, center)
	f.settle()
	for _, neighbor := range neighbors[1:] {
		neighbor.config.HasDiskCap = true
		f.restart(neighbor, center)
	}
	f.restore(center, nil)
	if f.requireEndOfRecovery(3*time.Minute, center); neighbors[1].Status(f.Now()).Witnesses.RefusedStation != "" {
		t.Error("a capped peer that no station names reports a refusal")
	}
}

// The witnesses ignore the requests of a start and the heads, as those of the previous release do.
func TestStationOfSilentWitnessesRunsSetpointsAndNewCommandsCheaply(t *testing.T) {
	runSiteAs(t, meteredClass, func(t *testing.T, s *site) {
		requestCount := 0
		for _, w := range s.witnesses {
			w.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind.Protocol() != wire.KindHeads }
			w.dropsRequest = func(serial uint32, request *starts.Request) bool {
				if request.Token != nil && serial == s.station.getSerial() {
					requestCount++
				}
				return true
			}
		}
		s.station.setSynchronized()
		s.publishWhileOff(s.signOrder("open", record.Header{}))
		s.publishWhileOff(s.signOrder("dose", record.Header{Subject: "pump", OneShot: true, ExpiresAt: (10 * time.Minute).Milliseconds()}))
		s.restartStation()
		s.Run(time.Minute)
		s.publish(s.newCommand(0))
		s.requireHeld(decision.StatusAwaitsConfirmation)
		s.expectActions(time.Hour, "open", "sound")
		requestCount = 0
		if s.Run(2 * time.Hour); requestCount > 0 {
			t.Errorf("%d requests in 2 hours without a waiting order, expected none", requestCount)
		}
	})
}

// FuzzWitnessAndSuccessorMessages checks that no message from one of three witnesses keeps a station from recovering and acting.
func FuzzWitnessAndSuccessorMessages(fuzzer *testing.F) {
	token := &registration.Token{Value: 1 << 50, Signature: make([]byte, 64)}
	for kind, body := range map[wire.Kind][]byte{
		starts.KindRequest:    (&starts.Request{IsNamed: true, Token: &registration.Request{Token: token}}).Encode(),
		starts.KindAnswer:     (&starts.Answer{Token: &registration.Answer{Status: registration.StatusRead, Later: token}}).Encode(),
		registration.KindPage: registration.Page{IsRequest: true}.Encode(),
		witness.KindTime:      make([]byte, 16), witness.KindStorageRequest: make([]byte, 33), witness.KindStored: make([]byte, 33),
		wire.KindSuccessor: {1, 0, 0, 0, 0, 0, 0, 0, 9, 0x71, 1}, wire.KindSuccessor + 1: {1},
	} {
		fuzzer.Add(byte(kind-wire.KindWitness), body)
	}
	fuzzer.Fuzz(func(t *testing.T, kind byte, body []byte) {
		f := newTestFleet(t, 1)
		witnesses, station := f.addRelays(1), f.addStation(cellularClass)
		witnesses[0].filterIncoming = func(l *link.Link, received wire.Kind, request []byte) bool {
			if received == starts.KindRequest {
				message := link.Message{Kind: wire.KindWitness + wire.Kind(kind&0x1f), Body: slices.Clone(body)}
				if message.Kind == starts.KindAnswer {
					copy(message.Body, request[4:8]) // the tag
				}
				l.Send(message)
			}
			return true
		}
		f.restore(station, nil, witnesses...)
		f.requireEndOfRecovery(2*time.Minute, station)
		order := f.newAction("close", 0)
		f.publishAt(order, witnesses[1])
		f.requireDelivery(order, liveDeadline, station)
		f.requireActions(station, "close")
	})
}
