package peer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func TestWipedStationRepeatsItsSetpointAndNoCommand(t *testing.T) {
	for name, class := range map[string]record.LinkClass{"cellular": cellularClass, "metered": meteredClass, "UHF": uhfClass} {
		t.Run(name, func(t *testing.T) {
			runSiteAs(t, class, func(_ *testing.T, s *site) {
				s.publishSetpoint("open")
				s.publishSetpoint("close")
				command := s.publish(s.newCommand(0))
				s.wipeStation()
				s.expectActions(2*time.Minute, "open", "close", "sound", "close again")
				s.requireFencedReport(command)
				s.restartStation()
				s.expectActions(time.Minute, "open", "close", "sound", "close again")
			})
		})
	}
}

func TestFenceStaysOpenWithoutAMajorityAndThenRepeatsNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(siteSeedCount) {
		f, station, witnesses := newWipedStation(t, seed)
		f.Run(10 * time.Minute)
		f.requireOpenFence(station, 4)
		setOffline(false, witnesses[:2]...)
		f.Run(5 * time.Minute)
		if f.requireOpenFence(station, 2); !station.Status(f.Now()).Witnesses.IsStalled {
			t.Error("the station does not report the stalled fence")
		}
		f.restart(station, witnesses...)
		f.Run(time.Minute)
		f.requireOpenFence(station, 2)
		setOffline(false, witnesses[2])
		f.requireEndOfRecovery(2*time.Minute, station)
		f.requireActions(station, "close again")
	}
}

// The relay supplies only the setpoint, and a newer command has replaced the one that ran as the subject's head.
func TestCommandOfTheLostDiskWithholdsItsSetpointBehindANewerCommand(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishSetpoint("open")
		stale := s.addPeer(wiredClass, s.relay)
		s.settle()
		s.restart(stale)
		s.Filter = isolateWith(stale, s.station)
		s.publishCommand("close")
		s.station.setSynchronized()
		s.restore(s.station, nil, stale)
		setOffline(true, s.station)
		s.Run(time.Second)
		s.publishCommand("flush")
		setOffline(false, s.station)
		s.expectActions(2*time.Minute, "open", "close", "flush")
	})
}

func TestNewOrdersRunOnAnEmptyDiskWithoutWitnesses(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		s.publish(s.signOrder("old", record.Header{Subject: "mode"}))
		s.hideWitnesses(s.witnesses...)
		s.station.setSynchronized()
		s.wipeStation()
		s.Run(time.Second)
		s.publishSetpoint("open")
		s.publishCommand("flush")
		s.expectActions(0, "old", "open", "flush")
		s.requireHeld(decision.StatusAwaitsFence)
		if count := s.station.Status(s.Now()).Witnesses.StartTimeoutCount; count == 0 {
			t.Error("the station counts no start timeout")
		}
		s.hideWitnesses()
		s.expectActions(2*time.Minute, "old", "open", "flush", "old again")
	})
}

// Whenever the witnesses get the command, and however late the station's requests arrive, only its issue time counts.
func TestCommandThatIsDraftedJustAfterAWipeIsNew(t *testing.T) {
	for name, disturb := range map[string]func(s *site){
		"undisturbed":     func(*site) {},
		"station cut off": func(s *site) { setOffline(true, s.station) },
		"witnesses down":  func(s *site) { setOffline(true, s.witnesses...) },
		"witness wiped":   func(s *site) { s.restore(s.witnesses[0], nil); setOffline(true, s.witnesses[1:]...) },
		"witness slow": func(s *site) {
			s.witnesses[0].setClock(-10 * time.Minute)
			s.restart(s.witnesses[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				s.wipeStation()
				disturb(s)
				s.Run(300 * time.Millisecond)
				s.publishCommand("flush")
				s.witnesses[0].setClock(0)
				s.restart(s.witnesses[0])
				setOffline(false, s.peers...)
				s.expectActions(2*time.Minute, "flush")
			})
		})
	}
}

func TestRebootDuringAFenceKeepsItsDate(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishCommand("dose")
		s.station.setSynchronized()
		setOffline(true, s.station)
		s.wipeStation()
		s.Run(time.Second)
		s.restartStation()
		s.Run(time.Second)
		s.publishCommand("flush")
		s.restartStation()
		setOffline(false, s.station)
		s.expectActions(2*time.Minute, "dose", "flush")
	})
}

// The station cannot tell these histories from one in which its lost disk ran the command.
func TestCommandFromBeforeTheFenceIsReportedAndNeverRuns(t *testing.T) {
	for name, prepare := range map[string]func(s *site) credentials.Order{
		"published while the station was off": func(s *site) credentials.Order {
			defer s.wipeStation()
			return s.publishWhileOff(s.newCommand(0))
		},
		"drafted before the wipe": func(s *site) credentials.Order {
			command := s.newCommand(0)
			s.wipeStation()
			s.settle()
			return s.publish(command)
		},
		"reboot before the time is known": func(s *site) credentials.Order {
			setOffline(true, s.station)
			s.wipeStation()
			defer s.restartStation()
			return s.publishWhileOff(s.newCommand(0))
		},
		"new station": func(s *site) credentials.Order {
			command := s.publish(s.newCommand(0))
			s.station = s.addStation(cellularClass)
			s.station.setWitnesses(s.witnesses...)
			s.enrollAnew(s.station, s.relay)
			return command
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				command := prepare(s)
				s.expectActions(2 * time.Minute)
				s.requireFencedReport(command)
			})
		})
	}
}

func TestCommandThatNoWitnessHeldIsNotRepeatedAfterAWipe(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		setOffline(true, s.witnesses...)
		s.publishCommand("dose")
		setOffline(true, s.relay)
		s.wipeStation()
		s.Run(20 * time.Minute)
		setOffline(false, s.witnesses...)
		s.requireEndOfRecovery(3*time.Minute, s.station)
		setOffline(false, s.relay)
		s.expectActions(5*time.Minute, "dose")
	})
}

// No witness can supply the later setpoint. The station cannot tell that it ever had one.
func TestSetpointThatNoWitnessSuppliesRunsAgainOnceItArrives(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishSetpoint("open")
		setOffline(true, s.witnesses...)
		s.publishSetpoint("close")
		setOffline(true, s.relay)
		setOffline(false, s.witnesses...)
		s.wipeStation()
		s.expectActions(2*time.Minute, "open", "close", "open again")
		setOffline(false, s.relay)
		s.expectActions(5*time.Minute, "open", "close", "open again", "close again")
	})
}

func TestCorrectionOfTheClockBetweenTwoBootsRepeatsNoCommand(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishCommand("dose")
		s.hideWitnesses(s.witnesses...)
		s.station.setClock(-10 * time.Minute)
		s.wipeStation()
		s.Run(time.Minute)
		s.station.setClock(0)
		s.restartStation()
		s.hideWitnesses()
		s.expectActions(2*time.Minute, "dose")
	})
}

func TestWitnessesOutvoteATrustedClockInTheDateOfAFence(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				s.publishCommand("dose")
				s.station.config.IsWallClockTrusted = true
				s.station.setClock(offset)
				setOffline(true, s.station)
				s.wipeStation()
				s.Run(time.Minute)
				setOffline(false, s.station)
				s.Run(2 * time.Minute)
				s.publishCommand("flush")
				s.expectActions(0, "dose", "flush")
			})
		})
	}
}

// The station and one witness are slow alike, and the answer that ties them comes only after the start's wait.
func TestTieOfTheClocksWithdrawsTheDateOfAFence(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishCommand("dose")
		s.hideWitnesses(s.witnesses[2])
		s.setClocks(-time.Hour, -time.Hour)
		s.wipeStation()
		s.Run(time.Minute)
		s.hideWitnesses()
		s.Run(5 * time.Minute)
		s.station.setClock(0)
		s.restartStation()
		s.expectActions(2*time.Minute, "dose")
	})
}

func TestPostdatedCommandWaitsForItsIssueTimeAndRunsOnce(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishUnchecked(s.newCommand(10 * time.Minute))
		s.requireHeld(decision.StatusAwaitsIssueTime)
		s.wipeStation()
		s.expectActions(5 * time.Minute)
		s.RunUntil(6*time.Minute, func() bool { return len(s.station.actuator.actions) > 0 })
		s.wipeStation()
		s.expectActions(2*time.Minute, "sound")
	})
}

func TestOperatorClosesAFenceWithTheOrdersThatTheStationHas(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		s.publish(s.signOrder("auto", record.Header{Subject: "mode"}))
		s.publishSetpoint("open")
		command := s.publishCommand("close")
		setOffline(true, s.witnesses...)
		s.station.setSynchronized()
		s.wipeStation()
		s.expectActions(5*time.Minute, "auto", "open", "close")
		s.closeRecovery(s.station)
		s.restartStation()
		s.Run(time.Minute)
		s.publish(s.newCommand(0))
		s.expectActions(0, "auto", "open", "close", "auto again", "sound")
		s.requireFencedReport(command)
		if err := s.station.CloseRecovery(s.Now(), nil); !errors.Is(err, fence.ErrNotRecovering) {
			t.Errorf("error %v of a second closure, expected ErrNotRecovering", err)
		}
	})
}

func TestCommandThatArrivesAfterAClosedFenceIsReported(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishSetpoint("open")
		stale := s.addPeer(wiredClass, s.relay)
		s.settle()
		s.restart(stale)
		s.Filter = isolateWith(stale, s.station)
		command := s.publishCommand("close")
		setOffline(true, s.witnesses...)
		s.station.setSynchronized()
		s.restore(s.station, nil, stale)
		setOffline(true, s.relay)
		s.Run(time.Minute)
		s.closeRecovery(s.station)
		setOffline(false, s.witnesses...)
		s.expectActions(10*time.Minute, "open", "close", "open again")
		s.requireFencedReport(command)
	})
}

func TestWitnessThatOmitsOrWithholdsHeadsChangesNothing(t *testing.T) {
	for name, sabotage := range map[string]func(s *site, w *testPeer){
		"silent": func(_ *site, w *testPeer) {
			w.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != heads.KindRequest }
		},
		"empty": func(s *site, w *testPeer) {
			w.config.Bootstrap, w.config.LogEpoch = nil, 0
			clear(w.journal)
			s.startCore(w, w.config, nil)
			s.Filter = isolateWith(w, s.station)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				s.publishSetpoint("open")
				s.publishCommand("close")
				s.publish(s.signOrder("auto", record.Header{Subject: "mode"}))
				sabotage(s, s.witnesses[0])
				s.wipeStation()
				s.expectActions(time.Minute, "open", "close", "auto", "auto again")
			})
		})
	}
}

func TestNewStationFencesWithOneWitnessAndStartsAtTheFirstAttempt(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		s.publishSetpoint("open")
		s.publishSetpoint("close")
		setOffline(true, s.witnesses[1:]...)
		s.station = s.addStation(cellularClass)
		s.station.setWitnesses(s.witnesses...)
		s.enrollAnew(s.station, s.relay)
		s.Run(300 * time.Millisecond)
		s.publish(s.newCommand(0))
		slices.Sort(s.station.actuator.actions)
		s.expectActions(0, "close", "sound")
	})
}

// Stations that have lost the same orders, and neighbors that lack them, are no witnesses.
func TestRecoveringPeersDoNotEndEachOthersFence(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		spur := s.addStation(cellularClass, s.station)
		s.settle()
		s.publishSetpoint("open")
		backup := s.station.orderSet.Index().Clone()
		s.publishCommand("close")
		setOffline(true, append(s.witnesses, s.relay)...)
		s.restore(s.station, backup.Clone(), s.relay)
		s.restore(spur, backup.Clone(), s.station)
		if s.Run(10 * time.Minute); !s.getEvidence().IsFenceOpen || !spur.GetEvidence(s.Now()).IsFenceOpen {
			t.Fatal("a fence has closed without a witness")
		}
		setOffline(false, s.peers...)
		s.requireEndOfRecovery(3*time.Minute, s.station, spur)
		s.requireActions(spur, "open", "close")
		s.expectActions(0, "open", "close")
	})
}

func TestFenceDoesNotWaitForTheBacklog(t *testing.T) {
	runSiteAs(t, narrowbandClass, func(t *testing.T, s *site) {
		setOffline(true, s.station)
		for index := range 100 {
			header := record.Header{Subject: fmt.Sprint("map/", index), TargetGroups: []string{"others"}}
			s.publishAt(s.signOrder(string(make([]byte, 8000)), header), s.relay)
		}
		s.publishSetpoint("open")
		setOffline(false, s.station)
		s.wipeStation()
		s.Run(5 * time.Second)
		s.publish(s.newCommand(0))
		if !slices.Contains(s.station.actuator.actions, "sound") || s.getEvidence().IsFenceOpen || !s.station.IsRecovering() {
			t.Errorf("actions %q and evidence %+v, expected the command and a closed fence during the catch-up", s.station.actuator.actions, s.getEvidence())
		}
	})
}

func TestWipedStationActsOnNoOrderOfRemovedKeys(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		thief, sealed := s.addPeer(wiredClass), s.publishSetpoint("close")
		draft := record.RotationDraft{SealedOrders: credentials.ListSealEntries(sealed), IssuedAt: credentials.Epoch + s.Now().Milliseconds()}
		_, rotation := s.keys.Rotate(credentials.RotationOptions{ReplaceCount: 1, Draft: draft})
		s.requirePublication(s.relay, rotation, nil)
		s.settle()
		s.requirePublication(thief, s.signOrder("forged", record.Header{}).File, nil)
		s.hideWitnesses(s.witnesses...)
		s.restore(s.station, nil, thief)
		s.expectActions(2*time.Minute, "close")
		s.hideWitnesses()
		s.expectActions(3*time.Minute, "close")
		s.requireFencedReport(sealed) // The omitted order looks like a genuine one that the lost disk has run.
	})
}

func TestNewNetworkWithDeadAddressActsOnItsFirstCommand(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := range uint64(10) {
		f := newTestFleet(t, seed)
		peers := f.addPeers(3, wiredClass)
		setOffline(true, peers[2])
		f.enrollAnew(peers[0], peers...)
		f.enrollAnew(peers[1], peers...)
		f.Run(time.Second)
		command := f.newCommand(0)
		f.publishAt(command, peers[0])
		publishedAt := f.Now()
		f.requireLive(command, 5*time.Second, peers[0])
		f.requireLive(command, time.Second, peers[1])
		if latency := f.Now() - publishedAt; latency > 2*time.Second {
			violation = fmt.Errorf("seed %d: the first command took %v, expected at most 2s", seed, latency)
		}
		f.requireEndOfRecovery(liveDeadline, peers[:2]...)
	}
	knownbug.ExpectFailure(t, "K75", violation)
}

// These are the peers of the getting-started page, none of whose clocks is synchronized.
func TestNewNetworkStartsWithoutATimeout(t *testing.T) {
	t.Parallel()
	for _, witnessCount := range []int{1, 3} {
		f := newTestFleet(t, 1)
		f.LossRate = 0
		witnesses, station := f.addPeers(witnessCount, wiredClass), f.addStation(wiredClass)
		for _, p := range f.peers {
			p.host.Delay = time.Millisecond
			p.setWitnesses(witnesses...)
			f.enrollAnew(p)
		}
		f.Run(300 * time.Millisecond)
		f.publishAt(f.newCommand(0), witnesses[0])
		f.Run(2700 * time.Millisecond)
		f.requireActions(station, "sound")
		for _, p := range f.peers {
			if status := p.Status(f.Now()).Witnesses; status.Evidence.IsStartAwaited || status.IsRecovering || status.IsCopying {
				t.Errorf("%d witnesses: peer %d has the status %+v after 3 s", witnessCount, p.getSerial(), status)
			}
		}
	}
}
