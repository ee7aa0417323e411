package peer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// enrollUnrelatedWitnesses replaces newWitnesses with devices that know only each other, and so have copied nothing.
func (f *systemFleet) enrollUnrelatedWitnesses() {
	f.newWitnesses = f.addPeers(3, wiredClass)
	for _, w := range f.newWitnesses {
		w.config.Bootstrap = listAddresses(f.newWitnesses)
		f.enrollAnew(w)
	}
}

// moveOnlinePeers waits until every online peer has applied a list for the fleet.
func (f *systemFleet) moveOnlinePeers(witnesses []*testPeer) credentials.Order {
	f.t.Helper()
	order := f.spread(f.signList(buildWitnessList(witnesses)))
	f.waitForReceipt(order, survey.StateApplied, "", slices.DeleteFunc(slices.Clone(f.peers), func(p *testPeer) bool { return p.host.Offline })...)
	return order
}

func (f *systemFleet) signWrongList() credentials.Order {
	list := buildWitnessList(f.newWitnesses)
	list[0].Address, list[1].Address = list[1].Address, list[0].Address
	return f.signList(list)
}

func (f *systemFleet) signListTombstone() credentials.Order {
	return f.signPlantOrder("", 0, record.Header{Subject: record.WitnessesSubject, System: true, Tombstone: true})
}

func TestImageRepeatsNoCommandAtWitnessesThatGotNoHandover(t *testing.T) {
	for name, test := range map[string]struct {
		hasOutdatedCopy bool
		groups          []string
		// runningCount old witnesses get the order, of which the first may have missed the last token.
		runningCount int
	}{
		"no copy":                     {false, []string{"north"}, 3},
		"copy as old as the image":    {true, []string{"north"}, 3},
		"old witnesses lost":          {true, nil, 0},
		"minority of the old is left": {true, nil, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				if test.hasOutdatedCopy {
					f.moveOnlinePeers(f.newWitnesses)
					f.moveOnlinePeers(f.oldWitnesses)
				}
				restoreImage := f.takeDiskImage(f.station)
				f.oldWitnesses[0].host.Offline = test.runningCount == 1
				f.issue("dose", plainCommand)
				f.Run(registrationDelay)
				if f.station.host.Offline = true; !test.hasOutdatedCopy {
					f.enrollUnrelatedWitnesses()
				}
				setOffline(true, f.oldWitnesses...)
				setOffline(false, f.oldWitnesses[:test.runningCount]...)
				order := f.signList(buildWitnessList(f.newWitnesses), test.groups...)
				f.publishAt(order, f.relays...)
				if f.settle(); test.runningCount == 1 {
					f.waitForReceipt(order, survey.StateApplied, "", f.oldWitnesses[0])
				}
				setOffline(true, f.oldWitnesses...)
				f.station.host.Offline = false
				restoreImage(f.relays...)
				f.waitForReceipt(order, survey.StateApplied, "", f.station)
				f.settle()
				f.requireOutcome([]string{"dose"}, "dose: fenced")
			})
		})
	}
}

func TestHandoverSurvivesRestartsAndReachesWitnessesThatStay(t *testing.T) {
	for name, keptCount := range map[string]int{"none stays": 0, "one stays": 1} {
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				f.station.host.Offline = true
				witnesses := slices.Concat(f.oldWitnesses[:keptCount], f.newWitnesses[keptCount:])
				order := f.moveOnlinePeers(witnesses)
				setOffline(true, f.oldWitnesses[keptCount:]...)
				f.issue("dose", plainCommand)
				for _, w := range witnesses {
					f.restart(w, f.relays...)
					f.settle()
				}
				witnesses[2].host.Offline = true
				f.restartAsEnrolled()
				f.waitForReceipt(order, survey.StateApplied, "", f.station)
				f.settle()
				f.requireOutcome([]string{"dose"})
			})
		})
	}
}

// The station is one whose slot of the move comes last.
func TestCommandAfterTheHandoverReachesTheNewWitnessesBeforeTheSlotOfTheMove(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		enrolled := f.keys.Enroll(record.Certificate{Serial: 59_000, Link: cellularClass})
		f.enrolled, f.station.config.Certificate, f.station.config.DeviceKey = enrolled.Certificate, enrolled.Certificate, enrolled.Key
		f.enrollAnew(f.station, f.relays...)
		f.settle()
		restoreImage := f.takeDiskImage(f.station)
		f.station.host.Offline = true
		order := f.moveOnlinePeers(f.newWitnesses)
		f.issue("dose", plainCommand)
		f.restartAsEnrolled()
		f.Run(liveDeadline)
		f.requireOutcome([]string{"dose"})
		f.Run(registrationDelay)
		setOffline(true, f.oldWitnesses...)
		restoreImage(f.relays...)
		f.waitForReceipt(order, survey.StateApplied, "", f.station)
		f.settle()
		f.requireOutcome([]string{"dose"}, "dose: fenced")
	})
}

// The image and the intact disk are equal, and so is all that the new witnesses know. Both must therefore fence.
func TestStationThatMissedAListGetsWitnessesDespiteItsSuccessor(t *testing.T) {
	for name, test := range map[string]struct {
		signSuccessor func(*systemFleet) credentials.Order
		isImage       bool
		// expectedState and expectedReason are those of the successor's receipt.
		expectedState  survey.State
		expectedReason string
	}{
		"wrong list":           {(*systemFleet).signWrongList, false, survey.StateHeld, "another device answers"},
		"tombstone":            {(*systemFleet).signListTombstone, false, survey.StateSkipped, "cancellation"},
		"wrong list and image": {(*systemFleet).signWrongList, true, survey.StateHeld, "another device answers"},
		"tombstone and image":  {(*systemFleet).signListTombstone, true, survey.StateSkipped, "cancellation"},
	} {
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				restoreImage := f.takeDiskImage(f.station)
				f.station.host.Offline = true
				missed := f.moveOnlinePeers(f.newWitnesses)
				successor := f.spread(test.signSuccessor(f))
				f.issue("dose", plainCommand)
				f.Run(liveDeadline)
				var expectedActions []string
				if test.isImage {
					f.restartAsEnrolled()
					f.Run(registrationDelay)
					expectedActions = []string{"dose"}
				}
				setOffline(true, f.oldWitnesses...)
				if test.isImage {
					restoreImage(f.relays...)
				} else {
					f.restartAsEnrolled()
				}
				f.waitForReceipt(missed, survey.StateApplied, "", f.station)
				f.requireWitnesses(f.newWitnesses)
				f.settle()
				f.requireOutcome(expectedActions, "dose: fenced")
				f.waitForReceipt(successor, test.expectedState, test.expectedReason, f.station)

				f.station.host.Offline = true
				f.issue("flush", record.Header{Subject: "filter", OneShot: true})
				f.Run(liveDeadline)
				f.restartAsEnrolled()
				if f.settle(); !slices.Equal(f.station.actuator.actions, append(expectedActions, "flush")) {
					f.t.Errorf("actions %q, expected %q and the command of the next outage", f.station.actuator.actions, expectedActions)
				}
			})
		})
	}
}

func TestStationThatMissedAListForItsGroupGetsWitnessesDespiteAWrongSuccessor(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		f.moveOnlinePeers(f.newWitnesses)
		f.moveOnlinePeers(f.oldWitnesses)
		f.station.host.Offline = true
		f.spread(f.signList(buildWitnessList(f.newWitnesses), "north"))
		setOffline(true, f.oldWitnesses...)
		wrong := f.spread(f.signWrongList())
		f.issue("dose", plainCommand)
		f.Run(liveDeadline)
		f.restartAsEnrolled()
		f.waitForReceipt(wrong, survey.StateHeld, "another device answers", f.station)
		var violation error
		if !f.runUntilConfirmed(moveDeadline, f.station) {
			violation = errors.New("the start waits for witnesses that are gone")
		}
		knownbug.ExpectFailure(f.t, "R280", violation)
		f.waitForReceipt(f.spread(f.signList(buildWitnessList(f.newWitnesses), "north")), survey.StateApplied, "", f.station)
		f.settle()
		f.requireOutcome(nil, "dose: fenced")
	})
}

func TestImageRepeatsNoCommandOfADiskThatCouldNotFollowTheHandover(t *testing.T) {
	for name, test := range map[string]struct{ isMoveAwaited, areOldWitnessesStopped bool }{
		"old witnesses stopped before the move": {false, true},
		"old witnesses stopped after the move":  {true, true},
		"old witnesses running":                 {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				restoreImage := f.takeDiskImage(f.station)
				f.station.host.Offline = true
				order := f.moveOnlinePeers(f.newWitnesses)
				setOffline(true, f.newWitnesses...)
				f.issue("dose", plainCommand)
				f.restartAsEnrolled()
				f.Run(registrationDelay)
				f.requireOutcome([]string{"dose"})
				f.waitForReceipt(order, survey.StateHeld, "awaits new witnesses", f.station)
				if setOffline(false, f.newWitnesses...); test.isMoveAwaited {
					f.waitForReceipt(order, survey.StateApplied, "", f.station)
				}
				setOffline(test.areOldWitnessesStopped, f.oldWitnesses...)
				restoreImage(f.relays...)
				f.waitForReceipt(order, survey.StateApplied, "", f.station)
				if f.settle(); test.isMoveAwaited || !test.areOldWitnessesStopped {
					f.requireOutcome([]string{"dose"}, "dose: fenced")
					return
				}
				var violation error
				if len(f.station.actuator.actions) != 1 {
					violation = fmt.Errorf("actions %q, expected the command once", f.station.actuator.actions)
				}
				knownbug.ExpectFailure(f.t, "R282", violation)
			})
		})
	}
}

func TestOutageOfTheWitnessesRevivesNoCancelledList(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		f.enrollUnrelatedWitnesses()
		f.station.host.Offline = true
		cancelled := f.signList(buildWitnessList(f.newWitnesses))
		f.publishAt(f.signListTombstone(), f.relays...)
		f.settle()
		f.publishAt(cancelled, f.relays...)
		f.publishAt(f.signPlantOrder("dose", 0, plainCommand), f.relays...)
		f.settle()
		setOffline(true, f.oldWitnesses...)
		f.restartAsEnrolled()
		f.requireDelivery(cancelled, liveDeadline, f.station)
		f.Run(2 * moveDeadline)
		setOffline(false, f.oldWitnesses...)
		f.Run(moveDeadline)
		f.requireWitnesses(f.oldWitnesses)
		f.requireOutcome([]string{"dose"})
	})
}

func TestLostDiskGetsAnOldHeadAfterAListWithoutHandover(t *testing.T) {
	for name, test := range map[string]struct{ areUnrelated, isOffline bool }{
		"offline, witnesses have copied": {false, true},
		"online, witnesses have no copy": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				if test.areUnrelated {
					f.enrollUnrelatedWitnesses()
				}
				header := record.Header{TargetGroups: []string{"north"}, IssuedAt: credentials.Epoch - 2*orderset.Retention.Milliseconds()}
				f.publishAt(f.signPlantOrder("old head", 0, header), append(f.oldWitnesses, f.station)...)
				if f.settle(); !test.areUnrelated {
					f.moveOnlinePeers(f.newWitnesses)
					f.moveOnlinePeers(f.oldWitnesses)
				}
				f.station.host.Offline = test.isOffline
				order := f.signList(buildWitnessList(f.newWitnesses), "north")
				if f.publishAt(order, f.relays...); !test.isOffline {
					f.waitForReceipt(order, survey.StateApplied, "", f.station)
				}
				f.Run(time.Minute)
				setOffline(true, append(f.oldWitnesses, f.newWitnesses[0])...)
				f.station.host.Offline = false
				f.wipeStore()
				f.requireEndOfRecovery(moveDeadline, f.station)
				f.settle()
				f.requireOutcome([]string{"old head again"})
			})
		})
	}
}

// The list targets only the station's group, so the old witnesses hand over without moving.
func TestOfflineStationGetsAnOldHeadAfterAMoveToUnrelatedWitnesses(t *testing.T) {
	for name, test := range map[string]struct{ isDiskLost, areOldWitnessesStopped bool }{
		"lost disk, old witnesses stopped":   {true, true},
		"lost disk, old witnesses running":   {true, false},
		"missed head, old witnesses stopped": {false, true},
		"missed head, old witnesses running": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				f.enrollUnrelatedWitnesses()
				header := record.Header{TargetGroups: []string{"north"}, IssuedAt: credentials.Epoch - 2*orderset.Retention.Milliseconds()}
				head, holders := f.signPlantOrder("old head", 0, header), slices.Clone(f.oldWitnesses)
				if f.station.host.Offline = !test.isDiskLost; test.isDiskLost {
					holders = append(holders, f.station)
				}
				f.publishAt(head, holders...)
				f.settle()
				f.station.host.Offline = true
				order := f.signList(buildWitnessList(f.newWitnesses), "north")
				f.publishAt(order, f.relays...)
				f.waitForReceipt(order, survey.StateApplied, "", f.oldWitnesses...)
				setOffline(test.areOldWitnessesStopped, f.oldWitnesses...)
				expectedAction := "old head"
				if test.isDiskLost || test.areOldWitnessesStopped { // The start fences.
					expectedAction += " again"
				}
				if f.station.host.Offline = false; test.isDiskLost {
					f.wipeStore()
				} else {
					f.restartAsEnrolled()
				}
				f.waitForReceipt(order, survey.StateApplied, "", f.station)
				f.Run(moveDeadline)
				f.requireOutcome([]string{expectedAction})
			})
		})
	}
}

func TestOldWitnessHoldsEachListForOtherDevicesUntilItHasHandedOver(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		f.enrollUnrelatedWitnesses()
		unnamed := f.addPeers(1, wiredClass)
		unnamed[0].config.Bootstrap = listAddresses(f.newWitnesses)
		f.enrollAnew(unnamed[0])
		head := f.signPlantOrder("old head", 0, record.Header{TargetGroups: []string{"east"}, IssuedAt: credentials.Epoch - 2*orderset.Retention.Milliseconds()})
		f.publishAt(head, f.oldWitnesses...)
		f.settle()
		setOffline(true, f.newWitnesses[1:]...)
		lower, higher := f.signList(buildWitnessList(unnamed), "east"), f.signList(buildWitnessList(f.newWitnesses), "south")
		f.publishAt(lower, f.relays...)
		f.publishAt(higher, f.relays...)
		f.Run(time.Minute)
		f.restart(f.oldWitnesses[0], f.relays...)
		f.waitForReceipt(higher, survey.StateHeld, "hands over its heads", f.oldWitnesses...)
		f.waitForReceipt(higher, survey.StateUntargeted, "", f.relays...)
		setOffline(false, f.newWitnesses...)
		f.Run(2 * moveDeadline)
		f.waitForReceipt(lower, survey.StateApplied, "", f.oldWitnesses...)
		f.waitForReceipt(higher, survey.StateApplied, "", f.oldWitnesses...)
		f.requireDelivery(head, moveDeadline, append(unnamed, f.newWitnesses...)...)
		f.requireWitnesses(f.oldWitnesses)
	})
}

func TestStationReportsAMoveWithoutTheOldWitnesses(t *testing.T) {
	for name, isHandedOver := range map[string]bool{"old witnesses lost": false, "handover": true} {
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				f.enrollUnrelatedWitnesses()
				f.station.host.Offline = true
				setOffline(!isHandedOver, f.oldWitnesses...)
				order := f.signList(buildWitnessList(f.newWitnesses))
				if f.publishAt(order, f.relays...); isHandedOver {
					f.waitForReceipt(order, survey.StateApplied, "", f.oldWitnesses...)
				}
				f.settle()
				setOffline(true, f.oldWitnesses...)
				f.restartAsEnrolled()
				f.waitForReceipt(order, survey.StateApplied, "", f.station)
				if isReported := f.station.HasUnverifiedMove(f.Now()); isReported == isHandedOver {
					f.t.Errorf("HasUnverifiedMove is %t, expected %t", isReported, !isHandedOver)
				}
			})
		})
	}
}
