package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestFenceOnAnAbandonedBranchHoldsNothingAfterThePin(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]time.Duration{"correct issue time": 0, "issue time in 90 days": 90 * day} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1)
			gateway, falseKeys := f.addMisledPeer()
			falseKeys, rotation := falseKeys.Rotate(credentials.RotationOptions{Branch: "false"})
			f.requirePublication(gateway, rotation, nil)
			f.publishAt(falseKeys.NewOrder("intake/14", credentials.Epoch+offset.Milliseconds(), []byte("open")), gateway)
			f.settle()
			station := f.addStation(cellularClass)
			station.config.Chain = gateway.config.Chain
			f.restore(station, nil, gateway)
			f.requireEndOfRecovery(time.Minute, station)
			f.pinTrueChain(gateway)
			f.pinTrueChain(station)
			f.settle()
			station.actuator.actions = nil
			f.publishAt(f.newAction("close", 0), gateway)
			f.publishAt(f.newCommand(0), gateway)
			f.Run(liveDeadline)
			slices.Sort(station.actuator.actions)
			f.requireActions(station, "close", "sound")
		})
	}
}

func TestFenceClosesAfterItsWitnessLeavesALongerBranch(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway, falseKeys := f.addMisledPeer()
	for range 2 {
		keys, rotation := falseKeys.Rotate(credentials.RotationOptions{Branch: "false"})
		f.requirePublication(gateway, rotation, nil)
		falseKeys = keys
	}
	f.publishAt(falseKeys.NewOrder("intake/14", credentials.Epoch, []byte("open")), gateway)
	station := f.addStation(cellularClass)
	f.pinTrueChain(station)
	station.config.Chain = station.Chain()
	station.setWitnesses(gateway)
	f.restore(station, nil)
	f.Run(10 * time.Second)
	f.pinTrueChain(gateway)
	f.Run(90 * time.Second)
	f.publishAt(f.newAction("close", 0), gateway)
	f.Run(liveDeadline)
	if f.requireActions(station, "close"); station.IsRecovering() {
		t.Errorf("evidence %+v, expected the end of the recovery", station.GetEvidence(f.Now()))
	}
}

func TestCommandOfTheLostDiskIsNotRepeatedAfterItsAdoption(t *testing.T) {
	for name, isFenceOpen := range map[string]bool{"during the fence": true, "after the fence": false} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				setOffline(true, s.witnesses...)
				command := s.publishCommand("dose")
				setOffline(true, s.relay, s.station)
				setOffline(false, s.witnesses...)
				s.rotateAt(s.witnesses[0])
				s.wipeStation()
				if setOffline(false, s.peers...); isFenceOpen {
					s.hideWitnesses(s.witnesses...)
				}
				s.settle()
				s.requirePublication(s.relay, s.keys.Adopt(command.ID), nil)
				s.requireDelivery(command, 2*time.Minute, s.station)
				s.hideWitnesses()
				s.expectActions(2*time.Minute, "dose")
				s.requireFencedReport(command)
			})
		})
	}
}

// The station holds only the setpoints. One witness has answered before the change.
func TestChangeDuringAnOpenFenceUndoesNoCommand(t *testing.T) {
	for name, change := range map[string]func(s *site, orders []credentials.Order){
		"two rotations": func(s *site, orders []credentials.Order) {
			s.rotateAt(s.relay, orders...)
			s.settle()
			s.rotateAt(s.relay)
		},
		"new group": func(s *site, _ []credentials.Order) { s.setGroups(s.station, []string{"pumps", "valves"}) },
		"new witnesses": func(s *site, _ []credentials.Order) {
			successors := s.addPeers(3, wiredClass)
			for _, w := range successors {
				w.setWitnesses(s.witnesses...)
				s.enrollAnew(w)
			}
			s.station.setWitnesses(successors...)
			s.restart(s.station)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				s.setGroups(s.station, []string{"valves"}, s.relay)
				orders := []credentials.Order{
					s.publish(s.newAgedOrder(valveSetpoint, 90*day, "open", 0)), s.publish(s.signOrder("auto", record.Header{})),
				}
				backup := s.station.orderSet.Index().Clone()
				setOffline(true, s.witnesses[0])
				command := s.publish(s.signOrder("close", valveCommand))
				s.requireActions(s.station, "open again", "auto", "close")
				s.station.filterIncoming = ignoreCatchUp
				s.witnesses[0].filterIncoming = ignoreCatchUp
				setOffline(false, s.witnesses[0])
				s.hideWitnesses(s.witnesses[1:]...)
				s.restore(s.station, backup)
				s.settle()
				change(s, append(orders, command))
				s.settle()
				s.hideWitnesses()
				s.station.filterIncoming, s.witnesses[0].filterIncoming = nil, nil
				s.requireEndOfRecovery(3*time.Minute, s.station)
				s.expectActions(time.Minute, "open again", "auto", "close", "auto again")
				s.requireFencedReport(command)
			})
		})
	}
}

func TestOneAddressWithSeveralIdentitiesClosesNoFence(t *testing.T) {
	t.Parallel()
	f, station, witnesses := newWipedStation(t, 1)
	hostile := witnesses[0]
	for range 3 {
		stolen := f.addPeer(wiredClass)
		stolen.host.Offline = true
		config := hostile.config
		config.Pinned, config.Certificate, config.DeviceKey = nil, stolen.config.Certificate, stolen.config.DeviceKey
		f.startCore(hostile, config, nil)
		hostile.host.Offline = false
		f.Run(3 * time.Minute)
	}
	f.requireActions(station)
}

// A peer without configured witnesses needs a majority of its neighbors, which those of an earlier release never supply.
func TestFenceAmongSilentNeighborsIsReportedUntilAnOperatorClosesIt(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	bootstrap, relays := f.addPeer(wiredClass), f.addRelays(1)
	f.settle()
	f.restore(bootstrap, nil)
	for range 8 {
		f.addPeer(wiredClass, bootstrap).dropsRequest = dropRegistrations
	}
	if f.Run(time.Minute); !bootstrap.GetEvidence(f.Now()).IsFenceOpen {
		t.Fatal("the fence has closed without an answer")
	}
	for _, relay := range relays {
		f.restart(relay, bootstrap)
	}
	if f.Run(3 * time.Minute); !bootstrap.Status(f.Now()).Witnesses.IsStalled {
		t.Fatal("the peer does not report the stalled fence")
	}
	(&site{testFleet: f}).closeRecovery(bootstrap)
	f.requireEndOfRecovery(2*time.Minute, bootstrap)
}

// The new witnesses have never run, and copy the tokens from the former ones.
func TestNewWitnessesExposeAnImage(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		successors := s.addPeers(3, wiredClass)
		setOffline(true, successors...)
		s.station.setWitnesses(successors...)
		restoreImage := s.takeDiskImage(s.station)
		command := s.publishCommand("dose")
		s.Run(registrationDelay)
		for _, w := range successors {
			w.setWitnesses(s.witnesses...)
			s.enrollAnew(w)
		}
		setOffline(false, successors...)
		restoreImage(s.relay)
		s.expectActions(2*time.Minute, "dose")
		s.requireFencedReport(command)
	})
}

// The image has the token of the round that the first command has begun.
func TestCommandDuringARegistrationGetsItsOwnRound(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		isStoreLost := true
		for _, w := range s.witnesses {
			w.dropsRequest = func(_ uint32, request *starts.Request) bool { return isStoreLost && isStore(request) }
		}
		s.publishCommand("flush")
		restoreImage := s.takeDiskImage(s.station)
		s.publishCommand("dose")
		isStoreLost = false
		s.Run(15 * time.Minute)
		restoreImage(s.relay)
		s.expectActions(2*time.Minute, "flush", "dose")
	})
}
