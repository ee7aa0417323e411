package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/system"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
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
	for name, test := range map[string]struct {
		areLostBefore bool
		signSuccessor func(*systemFleet) credentials.Order
	}{
		"old witnesses stopped at once": {false, (*systemFleet).signWrongList},
		"old witnesses lost":            {true, (*systemFleet).signWrongList},
		"old witnesses lost, tombstone": {true, (*systemFleet).signListTombstone},
	} {
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				f.moveOnlinePeers(f.newWitnesses)
				f.moveOnlinePeers(f.oldWitnesses)
				f.station.host.Offline = true
				setOffline(test.areLostBefore, f.oldWitnesses...)
				f.spread(f.signList(buildWitnessList(f.newWitnesses), "north"))
				setOffline(true, f.oldWitnesses...)
				successor := f.spread(test.signSuccessor(f))
				f.issue("dose", plainCommand)
				f.Run(liveDeadline)
				f.restartAsEnrolled()
				if f.requireDelivery(successor, liveDeadline, f.station); !f.runUntilConfirmed(moveDeadline, f.station) {
					f.t.Fatal("the start waits for witnesses that are gone")
				}
				f.settle()
				f.requireWitnesses(f.newWitnesses)
				f.requireOutcome(nil, "dose: fenced")
			})
		})
	}
}

// The witnesses reach the second list, and hand over to it. No station does, as with private addresses.
func TestStationThatMissedAListGetsWitnessesDespiteASuccessorOutOfItsReach(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		f.station.host.Offline = true
		missed := f.replaceWitnesses()
		unreachable := f.addPeers(1, wiredClass)
		unreachable[0].config.Bootstrap = listAddresses(f.newWitnesses)
		f.enrollAnew(unreachable[0], f.relays...)
		f.settle()
		f.moveOnlinePeers(unreachable)
		f.blockStationFrom(unreachable...)
		f.restartAsEnrolled()
		f.waitForReceipt(missed, survey.StateApplied, "", f.station)
		f.requireWitnesses(f.newWitnesses)
	})
}

// No neighbor of the station is in its group, and both lists have left the retention window before the rotation.
func TestSupersededListOutlastsTheRetentionWindowAndARotation(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		signOldList := func(list system.WitnessList, age time.Duration) credentials.Order {
			return f.signPlantOrder(string(list.Encode()), 0, record.Header{
				Subject: record.WitnessesSubject, System: true, TargetGroups: []string{"north"}, IssuedAt: credentials.Epoch - age.Milliseconds(),
			})
		}
		f.issue("open", record.Header{})
		f.station.host.Offline = true
		list, others := buildWitnessList(f.newWitnesses), f.peers[:len(f.peers)-1]
		missed := signOldList(list, 3*orderset.Retention)
		f.publishAt(missed, others...)
		f.waitForReceipt(missed, survey.StateApplied, "", f.oldWitnesses...)
		list[0].Address, list[1].Address = list[1].Address, list[0].Address
		f.publishAt(signOldList(list, 2*orderset.Retention), others...)
		f.settle()
		f.rotateAtWithHeads(f.oldWitnesses[0])
		if f.settle(); !f.relays[0].IsHeadKept(missed.ID) {
			f.t.Error("IsHeadKept is false for the superseded list at a relay, expected true")
		}
		setOffline(true, f.oldWitnesses...)
		f.Run(5 * time.Minute)
		f.restartAsEnrolled()
		f.Run(moveDeadline)
		f.waitForReceipt(missed, survey.StateApplied, "", f.station)
		f.requireWitnesses(f.newWitnesses)
	})
}

// The station is enrolled with the second list. A tombstone keeps it from applying that, so both are above its saved rank.
func TestOutageOfTheWitnessesRevivesNoListThatTheyHaveReplaced(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		f.station.host.Offline = true
		f.moveOnlinePeers(f.newWitnesses)
		f.moveOnlinePeers(f.oldWitnesses)
		tombstone := f.spread(f.signListTombstone())
		f.issue("dose", plainCommand)
		f.Run(liveDeadline)
		setOffline(true, f.oldWitnesses...)
		f.restartAsEnrolled()
		f.requireDelivery(tombstone, liveDeadline, f.station)
		f.Run(4 * moveDeadline)
		setOffline(false, f.oldWitnesses...)
		f.Run(moveDeadline)
		f.requireWitnesses(f.oldWitnesses)
		f.requireOutcome([]string{"dose"})
	})
}

// blockStationFrom drops the packets between the station and peers, which stay in reach of all others.
func (f *systemFleet) blockStationFrom(peers ...*testPeer) {
	f.Filter = func(from, to *virtualnet.Host, _ []byte) bool {
		isEnd := func(p *testPeer) bool { return p.host == from || p.host == to }
		return !isEnd(f.station) || !slices.ContainsFunc(peers, isEnd)
	}
}

// handOverBeforeACommand moves all peers but the station, which is off from before that until after the command "dose".
func (f *systemFleet) handOverBeforeACommand() (order credentials.Order, restoreImage func(pinned ...*testPeer)) {
	restoreImage, f.station.host.Offline = f.takeDiskImage(f.station), true
	order = f.moveOnlinePeers(f.newWitnesses)
	f.issue("dose", plainCommand)
	f.Run(liveDeadline)
	return order, restoreImage
}

func TestImageRepeatsNoCommandOfADiskThatCouldNotFollowTheHandover(t *testing.T) {
	for name, test := range map[string]struct{ isMoveAwaited, areOldWitnessesStopped, areWitnessesRestarted bool }{
		"old witnesses stopped before the move": {false, true, false},
		"old witnesses stopped after the move":  {true, true, false},
		"old witnesses running":                 {false, false, false},
		"all witnesses restarted":               {false, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				order, restoreImage := f.handOverBeforeACommand()
				for _, w := range slices.Concat(f.oldWitnesses, f.newWitnesses) {
					if test.areWitnessesRestarted {
						f.restart(w, f.relays...)
					}
				}
				f.blockStationFrom(f.newWitnesses...)
				f.restartAsEnrolled()
				if !f.RunUntil(liveDeadline, func() bool { return len(f.station.actuator.actions) > 0 }) {
					f.t.Fatal("no action, expected the command: the old witnesses reach the new ones")
				}
				if test.isMoveAwaited {
					f.waitForReceipt(order, survey.StateHeld, "awaits new witnesses", f.station)
					f.Filter = nil
					f.waitForReceipt(order, survey.StateApplied, "", f.station)
				}
				setOffline(test.areOldWitnessesStopped, f.oldWitnesses...)
				f.Filter = nil
				restoreImage(f.relays...)
				f.waitForReceipt(order, survey.StateApplied, "", f.station)
				f.settle()
				f.requireOutcome([]string{"dose"}, "dose: fenced")
			})
		})
	}
}

func TestImageAtTheOldWitnessesRepeatsNoCommandOfADiskThatMovedWithoutThem(t *testing.T) {
	for name, signSuccessor := range map[string]func(*systemFleet) credentials.Order{
		"no successor": nil, "wrong list": (*systemFleet).signWrongList, "tombstone": (*systemFleet).signListTombstone,
	} {
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				order, restoreImage := f.handOverBeforeACommand()
				f.blockStationFrom(f.oldWitnesses...)
				f.restartAsEnrolled()
				f.waitForReceipt(order, survey.StateApplied, "", f.station)
				if f.settle(); signSuccessor != nil {
					f.spread(signSuccessor(f))
				}
				f.requireOutcome([]string{"dose"})
				f.blockStationFrom(f.newWitnesses...)
				restoreImage(f.relays...)
				f.settle()
				f.requireOutcome([]string{"dose"}, "dose: fenced")
			})
		})
	}
}

// The list has only the heads, so the disk fences when it moves. It then runs a new command.
func TestImageAtTheOldWitnessesRepeatsNoCommandOfADiskThatMovedToTheListOfItsGroup(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		restoreImage := f.takeDiskImage(f.station)
		f.station.host.Offline = true
		order := f.spread(f.signList(buildWitnessList(f.newWitnesses), "north"))
		f.waitForReceipt(order, survey.StateApplied, "", f.oldWitnesses...)
		f.blockStationFrom(f.oldWitnesses...)
		f.restartAsEnrolled()
		f.waitForReceipt(order, survey.StateApplied, "", f.station)
		f.issue("dose", plainCommand)
		f.settle()
		f.blockStationFrom(f.newWitnesses...)
		restoreImage(f.relays...)
		f.settle()
		f.requireOutcome([]string{"dose"}, "dose: fenced")
	})
}

// Without the new list, the old witnesses cannot tell the intact disk from the image of one that has moved and run the command.
func TestCommandWaitsForTheListThatHasTheTokensOrForAHigherOrder(t *testing.T) {
	for name, endOutage := range map[string]func(*systemFleet){
		"list returns": func(f *systemFleet) { setOffline(false, f.newWitnesses...) },
		"tombstone":    func(f *systemFleet) { f.spread(f.signListTombstone()) },
		"old list":     func(f *systemFleet) { f.spread(f.signList(buildWitnessList(f.oldWitnesses))) },
	} {
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				_, restoreImage := f.handOverBeforeACommand()
				setOffline(true, f.newWitnesses...)
				f.restartAsEnrolled()
				f.Run(registrationDelay)
				f.issue("flush", record.Header{Subject: "filter", OneShot: true})
				f.requireOutcome([]string{"flush"})
				endOutage(f)
				f.Run(moveDeadline)
				f.requireOutcome([]string{"flush", "dose"})
				setOffline(false, f.newWitnesses...)
				f.Run(moveDeadline)
				setOffline(true, f.oldWitnesses...)
				restoreImage(f.relays...)
				if f.Run(2 * moveDeadline); len(f.station.actuator.actions) != 2 {
					f.t.Errorf("actions %q, expected each command once", f.station.actuator.actions)
				}
			})
		})
	}
}

// The image has the group north, whose list has the old witnesses' tokens. Its disk has run the command in the group south.
func TestImageRepeatsNoCommandOfADiskThatLeftTheGroupOfTheList(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		restoreImage, groups := f.takeDiskImage(f.station), []string{"north"}
		f.station.host.Offline = true
		for _, w := range f.oldWitnesses {
			groups = append(groups, record.FormatDeviceTarget(w.GetCertificate().Name))
		}
		slices.Sort(groups)
		order := f.spread(f.signList(buildWitnessList(f.newWitnesses), groups...))
		f.waitForReceipt(order, survey.StateApplied, "", f.oldWitnesses...)
		f.issue("dose", plainCommand)
		f.Run(liveDeadline)
		f.enrolled = f.issueCertificate("south")
		f.restartAsEnrolled()
		f.settle()
		f.requireOutcome([]string{"dose"})
		setOffline(true, f.oldWitnesses...)
		restoreImage(f.relays...)
		f.waitForReceipt(order, survey.StateApplied, "", f.station)
		f.settle()
		f.requireOutcome([]string{"dose"}, "dose: fenced")
	})
}

func TestRestartDoesNotUndoAHandoverToAListThatIsDown(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		order := f.spread(f.signList(buildWitnessList(f.newWitnesses), "south"))
		f.waitForReceipt(order, survey.StateApplied, "", f.oldWitnesses...)
		f.Run(time.Second)
		setOffline(true, f.newWitnesses...)
		f.restart(f.oldWitnesses[0], f.relays...)
		f.settle()
		f.waitForReceipt(order, survey.StateApplied, "", f.oldWitnesses[0])
	})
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
	for name, test := range map[string]struct {
		isHandedOver bool
		groups       []string
	}{"old witnesses lost": {}, "handover": {true, nil}, "handover of only the heads": {true, []string{"north"}}} {
		isHandedOver := test.isHandedOver
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				f.enrollUnrelatedWitnesses()
				f.station.host.Offline = true
				setOffline(!isHandedOver, f.oldWitnesses...)
				order := f.signList(buildWitnessList(f.newWitnesses), test.groups...)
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

func TestOneWitnessOfAListCannotInventAHandover(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		restoreImage := f.takeDiskImage(f.station)
		f.issue("dose", plainCommand)
		f.Run(registrationDelay)
		f.station.host.Offline = true
		f.enrollUnrelatedWitnesses()
		setOffline(true, f.oldWitnesses...)
		order := f.signList(buildWitnessList(f.newWitnesses))
		var serials []uint32
		for _, w := range f.oldWitnesses {
			serials = append(serials, w.getSerial())
		}
		f.newWitnesses[0].filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if answer, _ := starts.DecodeAnswer(message.Body); message.Kind == starts.KindAnswer && answer.Token != nil {
				answer.Token.Handovers = &registration.Handovers{OrderID: order.ID, Serials: serials, TokenSerials: serials, WasInForce: true}
				message.Body = answer.Encode()
			}
			return true
		}
		f.publishAt(order, f.relays...)
		f.settle()
		f.station.host.Offline = false
		restoreImage(f.relays...)
		f.waitForReceipt(order, survey.StateApplied, "", f.station)
		f.settle()
		f.requireOutcome([]string{"dose"}, "dose: fenced")
	})
}
