package peer

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/system"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// moveDeadline covers the copy at the new witnesses, a start's wait and the registration, at 20% loss.
const moveDeadline = 2 * time.Minute

// systemFleet has two sets of witnesses, of which every peer is enrolled with the old one.
type systemFleet struct {
	*plantFleet
	oldWitnesses, newWitnesses, relays []*testPeer
	enrolled                           *record.Certificate
}

func runSystemTest(t *testing.T, test func(*systemFleet)) {
	t.Parallel()
	for seed := range uint64(systemSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := &systemFleet{plantFleet: &plantFleet{testFleet: newTestFleet(t, seed), labels: map[record.OrderID]string{}}}
			f.relays, f.oldWitnesses, f.newWitnesses = f.addPeers(2, wiredClass), f.addPeers(3, wiredClass), f.addPeers(3, wiredClass)
			f.station, f.witnesses = f.addStation(cellularClass), f.relays
			f.enrolled = f.issueCertificate("north")
			f.station.config.Certificate = f.enrolled
			for index, p := range f.peers {
				p.config.Bootstrap = listAddresses(f.oldWitnesses)
				f.enrollAnew(p, f.relays[:min(index, len(f.relays))]...)
			}
			f.settle()
			test(f)
		})
	}
}

const systemSeedCount = 3

func listAddresses(peers []*testPeer) (addresses []netip.AddrPort) {
	for _, p := range peers {
		addresses = append(addresses, p.host.Address)
	}
	return addresses
}

func buildWitnessList(witnesses []*testPeer) (list system.WitnessList) {
	for _, w := range witnesses {
		certificate := w.GetCertificate()
		list = append(list, system.Witness{Address: w.host.Address.String(), Fingerprint: certificate.ComputeFingerprint(), Name: certificate.Name})
	}
	return list
}

func (f *systemFleet) issueCertificate(groups ...string) *record.Certificate {
	template := *f.station.GetCertificate()
	template.Groups = groups
	certificate, err := f.keys.Chain.IssueCertificate(template, f.keys.EnrollmentKey.Signer)
	if err != nil {
		f.t.Fatal(err)
	}
	return certificate
}

func (f *systemFleet) signList(list system.WitnessList, groups ...string) credentials.Order {
	return f.signPlantOrder(string(list.Encode()), 0, record.Header{Subject: record.WitnessesSubject, System: true, TargetGroups: groups})
}

func (f *systemFleet) signCertificate(certificate *record.Certificate) credentials.Order {
	header := record.Header{Subject: record.CertificateSubject, System: true, TargetGroups: []string{record.FormatDeviceTarget(f.enrolled.Name)}}
	return f.signPlantOrder(string(certificate.Encode()), 0, header)
}

// waitForReceipt waits for a state, and for a reason that contains reasonPart.
func (f *systemFleet) waitForReceipt(order credentials.Order, expected survey.State, reasonPart string, peers ...*testPeer) {
	f.t.Helper()
	for _, p := range peers {
		var state survey.State
		var reason string
		for end := f.Now() + moveDeadline; state != expected || !strings.Contains(reason, reasonPart); f.Run(100 * time.Millisecond) {
			if state, reason = p.Actuators().GetReceipt(f.Now(), order.ID); f.Now() > end {
				f.t.Fatalf("peer %d: receipt state %d with reason %q, expected %d with %q", p.getSerial(), state, reason, expected, reasonPart)
			}
		}
	}
}

func (f *systemFleet) requireWitnesses(expected []*testPeer) {
	f.t.Helper()
	f.Run(time.Second)
	var addresses []netip.AddrPort
	for _, w := range f.station.Status(f.Now()).Witnesses.Witnesses {
		addresses = append(addresses, w.Address)
	}
	if !slices.Equal(addresses, listAddresses(expected)) {
		f.t.Fatalf("witnesses %v, expected %v", addresses, listAddresses(expected))
	}
}

// replaceWitnesses moves every online peer to the new witnesses, and then stops the old ones.
func (f *systemFleet) replaceWitnesses() credentials.Order {
	f.t.Helper()
	order := f.moveOnlinePeers(f.newWitnesses)
	setOffline(true, f.oldWitnesses...)
	return order
}

// restartAsEnrolled starts the station with the certificate of its enrollment, as a daemon does.
func (f *systemFleet) restartAsEnrolled() {
	f.station.host.Offline, f.station.config.Certificate = false, f.enrolled
	f.restart(f.station, f.relays...)
}

// wipeStore keeps the states that a daemon saves outside its store.
func (f *systemFleet) wipeStore() {
	p := f.station
	maps.DeleteFunc(p.states, func(name string, _ []byte) bool {
		return name != system.WitnessesStateName && name != system.CertificateStateName
	})
	clear(p.journal)
	config := p.config
	config.Certificate, config.State, config.LogEpoch, config.IsNeverRun = f.enrolled, maps.Clone(p.states), config.LogEpoch+1, false
	p.actuator.actions = nil
	f.startCore(p, config, nil)
}

func TestStationThatMissedTheReplacementOfAllWitnessesRunsItsCommands(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		f.issue("open", record.Header{})
		f.station.host.Offline = true
		order := f.replaceWitnesses()
		for _, w := range f.newWitnesses {
			if w.journal[fmt.Sprint(registration.TableKeyPrefix, f.station.getSerial())] == nil {
				f.t.Errorf("new witness %d lacks the token of the offline station", w.getSerial())
			}
		}
		f.issue("dose", record.Header{OneShot: true})
		f.Run(time.Minute)
		f.restartAsEnrolled()
		f.waitForReceipt(order, survey.StateApplied, "", f.station)
		f.Run(liveDeadline)
		f.requireOutcome([]string{"open", "dose"})
		f.requireWitnesses(f.newWitnesses)
		if status := f.station.Status(f.Now()); !status.Checkpoint.IsCurrent {
			f.t.Errorf("checkpoint %+v, expected a current one of a new witness", status.Checkpoint)
		}
	})
}

func TestListOlderThanTheRetentionWindowComesFromANeighbor(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		f.station.host.Offline = true
		header := record.Header{Subject: record.WitnessesSubject, System: true, IssuedAt: credentials.Epoch - 2*orderset.Retention.Milliseconds()}
		order := f.signPlantOrder(string(buildWitnessList(f.newWitnesses).Encode()), 0, header)
		f.issue("open", record.Header{})
		f.publishAt(order, f.peers[:len(f.peers)-1]...)
		f.waitForReceipt(order, survey.StateApplied, "", f.peers[:len(f.peers)-1]...)
		setOffline(true, f.oldWitnesses...)
		f.Run(5 * time.Minute)
		f.restartAsEnrolled()
		f.waitForReceipt(order, survey.StateApplied, "", f.station)
	})
}

func TestImageFromBeforeTheReplacementRepeatsNoCommand(t *testing.T) {
	for name, areOldWitnessesGone := range map[string]bool{"old witnesses gone": true, "old witnesses running": false} {
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				p := f.station
				restoreImage := f.takeDiskImage(p)
				order := f.replaceWitnesses()
				setOffline(areOldWitnessesGone, f.oldWitnesses...)
				f.issue("dose", record.Header{OneShot: true})
				f.Run(registrationDelay)
				restoreImage(f.relays...)
				f.waitForReceipt(order, survey.StateApplied, "", p)
				f.settle()
				f.requireOutcome([]string{"dose"}, "dose: fenced")
			})
		})
	}
}

// These new witnesses have known only each other, so their own copy has brought them nothing.
func TestOldWitnessesHandOverTheRecordsOfAnOfflineStation(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		f.enrollUnrelatedWitnesses()
		restoreImage, others := f.takeDiskImage(f.station), f.peers[:len(f.peers)-3]
		command := f.signPlantOrder("dose", 0, record.Header{OneShot: true})
		head := f.signPlantOrder("old head", 0, record.Header{
			Subject: "weir", TargetGroups: []string{"south"}, IssuedAt: credentials.Epoch - 2*orderset.Retention.Milliseconds(),
		})
		f.publishAt(command, others...)
		f.publishAt(head, f.oldWitnesses...)
		f.Run(registrationDelay)
		f.station.host.Offline = true
		order := f.signList(buildWitnessList(f.newWitnesses))
		f.publishAt(order, f.relays...)
		f.waitForReceipt(order, survey.StateApplied, "", f.oldWitnesses...)
		setOffline(true, f.oldWitnesses...)
		if count := countHolders(head, f.newWitnesses...); count < 2 {
			f.t.Errorf("%d new witnesses have the old head, expected a majority", count)
		}
		f.station.host.Offline = false
		restoreImage(f.relays...)
		f.waitForReceipt(order, survey.StateApplied, "", f.station)
		f.settle()
		f.requireOutcome([]string{"dose"}, "dose: fenced")
	})
}

// Regression: each command began a round of the registration, which the distant list never finished in time.
func TestStationMovesWhileItKeepsRunningCommands(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		f.restart(f.station, f.oldWitnesses...)
		for index, w := range f.newWitnesses {
			w.host.Delay = time.Duration(index+1) * 60 * time.Millisecond
		}
		f.settle()
		order := f.signList(buildWitnessList(f.newWitnesses), "north")
		f.publishAt(order, f.relays...)
		for range 30 {
			f.publishAt(f.signPlantOrder("dose", 0, record.Header{OneShot: true}), f.oldWitnesses...)
			f.Run(500 * time.Millisecond)
		}
		if state, reason := f.station.Actuators().GetReceipt(f.Now(), order.ID); state != survey.StateApplied {
			f.t.Errorf("receipt state %d with reason %q after 30 commands, expected applied", state, reason)
		}
	})
}

func TestWrongListLeavesTheOldWitnessesInForce(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		list := buildWitnessList(f.newWitnesses)
		list[0].Fingerprint[0]++
		list[1].Address = "192.0.2.1:7450"
		wrong := f.spread(f.signList(list, "north"))
		f.waitForReceipt(wrong, survey.StateHeld, fmt.Sprintf("1 of 2 (%s: another device answers, %s: no answer)", list[0].Name, list[1].Name), f.station)
		f.station.host.Offline = true
		f.issue("dose", record.Header{OneShot: true})
		f.Run(time.Minute)
		f.restartAsEnrolled()
		f.Run(10 * time.Minute)
		f.requireOutcome([]string{"dose"})
		f.requireWitnesses(f.oldWitnesses)
		f.waitForReceipt(wrong, survey.StateHeld, "1 of 2", f.station)

		tombstone := f.issue("", record.Header{Subject: record.WitnessesSubject, System: true, Tombstone: true})
		f.waitForReceipt(tombstone, survey.StateSkipped, "cancellation", f.station)
		if _, next := f.station.GetWitnessLists(); next != nil {
			f.t.Fatalf("next list %v after its cancellation, expected none", next)
		}
		f.waitForReceipt(f.spread(f.signList(buildWitnessList(f.newWitnesses), "north")), survey.StateApplied, "", f.station)
		f.waitForReceipt(wrong, survey.StateUncertain, "superseded", f.station)
		f.requireWitnesses(f.newWitnesses)
	})
}

func TestNewWitnessesAcceptNoTokenBeforeTheirCopy(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		setOffline(true, f.oldWitnesses...)
		order := f.spread(f.signList(buildWitnessList(f.newWitnesses)))
		f.Run(5 * time.Minute)
		f.waitForReceipt(order, survey.StateHeld, "0 of 2", f.station)
		f.waitForReceipt(order, survey.StateHeld, "is copying", f.station)
		for _, w := range f.newWitnesses {
			if err := w.CloseRecovery(f.Now(), func(error) {}); err != nil {
				f.t.Fatal(err)
			}
		}
		f.Run(15 * time.Minute)
		f.waitForReceipt(order, survey.StateApplied, "", f.station)
	})
}

func TestListMayKeepWitnessesOrNameOnlyOne(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		for _, witnesses := range [][]*testPeer{{f.oldWitnesses[1], f.oldWitnesses[2], f.newWitnesses[0]}, f.newWitnesses[1:2], f.oldWitnesses} {
			f.waitForReceipt(f.spread(f.signList(buildWitnessList(witnesses))), survey.StateApplied, "", f.peers...)
			f.restartAsEnrolled()
			if f.requireWitnesses(witnesses); !f.runUntilConfirmed(liveDeadline, f.station) {
				f.t.Fatalf("the witnesses %v have not confirmed a start", listAddresses(witnesses))
			}
		}
	})
}

func TestNewCertificateFencesOnlyTheSubjectsWhoseHeadsChange(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		north, south := []string{"north"}, []string{"south"}
		old := credentials.Epoch - 2*orderset.Retention.Milliseconds()
		f.issue("pump on", record.Header{Subject: "pump"})
		f.issue("dose all", record.Header{Subject: "doser", OneShot: true})
		f.issue("open south", record.Header{TargetGroups: south})
		f.issue("open north", record.Header{TargetGroups: north})
		f.issue("sound south", record.Header{Subject: "siren", OneShot: true, TargetGroups: south})
		f.publishAt(f.signPlantOrder("old head", 0, record.Header{Subject: "weir", TargetGroups: south, IssuedAt: old}), f.oldWitnesses...)
		f.requireOutcome([]string{"pump on", "dose all", "open north"})

		certificate := f.issueCertificate(south...)
		f.waitForReceipt(f.spread(f.signCertificate(certificate)), survey.StateApplied, "", f.station)
		f.Run(liveDeadline)
		lacksCertificate := func(w *testPeer) bool {
			return !bytes.Contains(w.journal[fmt.Sprint(registration.TableKeyPrefix, certificate.Serial)], certificate.Encode())
		}
		if count := len(slices.DeleteFunc(slices.Clone(f.oldWitnesses), lacksCertificate)); count < 2 {
			f.t.Errorf("%d witnesses have a token with the new certificate, expected a majority", count)
		}
		f.issue("sound again", record.Header{Subject: "siren", OneShot: true, TargetGroups: south})
		f.issue("close north", record.Header{TargetGroups: north})
		f.requireOutcome([]string{"pump on", "dose all", "open north", "open south again", "old head again", "sound again"}, "sound south: fenced")
		for _, relay := range f.relays {
			if l := relay.endpoint.FindLink(certificate.Serial); l == nil || !slices.Equal(l.Certificate().Groups, south) {
				f.t.Errorf("relay %d has no link with the new certificate", relay.getSerial())
			}
		}
	})
}

func TestReturningStationTakesItsCertificateBeforeAnOrderOfItsFormerGroup(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		setOffline(true, append(f.oldWitnesses, f.station)...)
		order := f.spread(f.signCertificate(f.issueCertificate("south")))
		f.issue("open north", record.Header{TargetGroups: []string{"north"}})
		disk := newDelayedDisk(f.station, rand.New(f.random))
		disk.onFlush = func() { // Only the states are slow, so a cursor would be on disk first.
			for index := range disk.stateWrites {
				if !f.station.GetEvidence(f.Now()).IsStartAwaited {
					disk.stateWrites[index].dueAt = max(disk.stateWrites[index].dueAt, f.station.GetEvidence(f.Now()).StartWaitEndedAt+5*time.Second)
				}
			}
		}
		f.restartAsEnrolled()
		f.waitForReceipt(order, survey.StateApplied, "", f.station)
		f.issue("pump on", record.Header{Subject: "pump"})
		f.settle()
		f.requireOutcome([]string{"pump on"})
	})
}

// Regression: the consumers were released while only the header of the certificate's order was known.
func TestStartWaitsABoundedTimeForTheBodyOfAKnownCertificate(t *testing.T) {
	for name, test := range map[string]struct {
		writeDelay      time.Duration
		expectedActions []string
	}{
		"within the timeout": {decision.LowerOrderTimeout / 2, nil},
		"after the timeout":  {2 * decision.LowerOrderTimeout, []string{"pump on"}},
	} {
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				f.station.actuator.isPaused = true
				f.restartAsEnrolled()
				f.issue("open north", record.Header{TargetGroups: []string{"north"}})
				f.issue("pump on", record.Header{Subject: "pump"})
				setOffline(true, append(f.oldWitnesses, f.station)...)
				order := f.spread(f.signCertificate(f.issueCertificate("south")))
				disk := newDelayedDisk(f.station, rand.New(f.random))
				disk.onFlush = func() { // The only write is that of the certificate's order.
					if len(disk.orderWrites) > 0 {
						disk.orderWrites[0].dueAt, disk.onFlush = f.Now()+test.writeDelay, nil
					}
				}
				f.station.actuator.isPaused = false
				f.restartAsEnrolled()
				f.waitForReceipt(order, survey.StateApplied, "", f.station)
				f.requireOutcome(test.expectedActions)
			})
		})
	}
}

func TestWipeLosesNeitherSystemOrderAndNoLowerOneReturns(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		lowerList, lowerCertificate := f.signList(buildWitnessList(f.oldWitnesses)), f.signCertificate(f.issueCertificate("west"))
		f.waitForReceipt(f.spread(f.signCertificate(f.issueCertificate("south"))), survey.StateApplied, "", f.station)
		f.issue("open", record.Header{TargetGroups: []string{"south"}})
		f.replaceWitnesses()
		setOffline(true, f.peers...)
		f.wipeStore()
		f.publishAt(lowerList, f.station)
		f.publishAt(lowerCertificate, f.station)
		f.waitForReceipt(lowerList, survey.StateUncertain, "overtaken", f.station)
		f.waitForReceipt(lowerCertificate, survey.StateUncertain, "overtaken", f.station)
		setOffline(false, slices.Concat(f.relays, f.newWitnesses, []*testPeer{f.station})...)
		f.requireEndOfRecovery(moveDeadline, f.station)
		f.requireWitnesses(f.newWitnesses)
		f.requireOutcome([]string{"open again"})
	})
}

func TestUnusableSystemOrderChangesNothingAndIsReported(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		forged, renamed := *f.issueCertificate("south"), *f.enrolled
		forged.Operator, renamed.Serial = true, 99
		f.waitForReceipt(f.spread(f.signCertificate(f.relays[0].GetCertificate())), survey.StateSkipped, "another device key", f.station)
		f.waitForReceipt(f.spread(f.signCertificate(&forged)), survey.StateFailed, "signature", f.station)
		f.waitForReceipt(f.spread(f.signCertificate(&renamed)), survey.StateFailed, "serial 99", f.station)
		f.waitForReceipt(f.issue("text", record.Header{Subject: record.WitnessesSubject, System: true}), survey.StateFailed, "line 1", f.station)
		if current, next := f.station.GetWitnessLists(); current != nil || next != nil || !slices.Equal(f.station.GetCertificate().Encode(), f.enrolled.Encode()) {
			f.t.Errorf("lists %v and %v, certificate %+v, expected no change", current, next, f.station.GetCertificate())
		}
		f.requireOutcome(nil)
	})
}

func TestCertificateTakesEffectOnlyOnceSavedAndYieldsToAnInstalledOne(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		setOffline(true, append(f.oldWitnesses, f.station)...) // The start's wait holds the order until the disk has failed.
		order := f.spread(f.signCertificate(f.issueCertificate("south")))
		f.restartAsEnrolled()
		f.requireDelivery(order, liveDeadline, f.station)
		f.station.diskError = errors.New("disk full")
		f.waitForReceipt(order, survey.StateHeld, "awaits_start", f.station)
		f.settle()
		if f.waitForReceipt(order, survey.StateHeld, "disk", f.station); f.station.GetCertificate().Groups[0] != "north" {
			f.t.Fatal("the station uses a certificate that it has not saved")
		}
		f.station.diskError = nil
		f.waitForReceipt(order, survey.StateApplied, "", f.station)

		f.enrolled = f.issueCertificate("east")
		f.restartAsEnrolled()
		f.settle()
		if f.waitForReceipt(order, survey.StateSkipped, "device install", f.station); f.station.GetCertificate().Groups[0] != "east" {
			f.t.Errorf("groups %q, expected those of the installed certificate", f.station.GetCertificate().Groups)
		}
	})
}

func TestSpareAtAWitnessAddressTakesOverByAList(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		w := f.oldWitnesses[0]
		spare := f.keys.Enroll(record.Certificate{Serial: 50, Link: wiredClass})
		w.config.Certificate, w.config.DeviceKey = spare.Certificate, spare.Key
		f.restore(w, nil, f.relays...)
		f.settle()
		f.waitForReceipt(f.spread(f.signList(buildWitnessList(f.oldWitnesses))), survey.StateApplied, "", f.station)
		f.oldWitnesses[1].host.Offline = true
		f.restartAsEnrolled()
		if !f.runUntilConfirmed(liveDeadline, f.station) || len(f.station.Status(f.Now()).Witnesses.Conflicts) > 0 {
			f.t.Fatalf("witnesses %+v, expected a confirmation that needs the spare, and no conflict", f.station.Status(f.Now()).Witnesses)
		}
	})
}

func TestCertificateOfALaterEnrollmentKeySurvivesAWipe(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		draft := record.RotationDraft{}
		for _, p := range f.peers {
			draft.IssuedCertificates = append(draft.IssuedCertificates, p.GetCertificate())
		}
		var rotation *record.File
		f.keys, rotation = f.keys.Rotate(credentials.RotationOptions{RetireEnrollmentKey: true, Draft: draft})
		f.requirePublication(f.relays[0], rotation, nil)
		f.waitForReceipt(f.spread(f.signCertificate(f.issueCertificate("south"))), survey.StateApplied, "", f.station)
		f.issue("open", record.Header{TargetGroups: []string{"south"}})
		f.wipeStore()
		f.requireEndOfRecovery(moveDeadline, f.station)
		f.requireOutcome([]string{"open again"})
	})
}

func TestOrderOfAnAbandonedBranchOutranksNoGenuineOne(t *testing.T) {
	t.Parallel()
	f := &systemFleet{plantFleet: &plantFleet{testFleet: newTestFleet(t, 1), labels: map[record.OrderID]string{}}}
	misled, falseKeys := f.addMisledPeer()
	f.station, f.enrolled = misled, misled.GetCertificate()
	trueKeys, genuine := f.keys, f.signCertificate(f.issueCertificate("south"))
	f.keys = falseKeys
	forged := f.signCertificate(f.issueCertificate("west"))
	f.publishAt(forged, misled)
	f.waitForReceipt(forged, survey.StateApplied, "", misled)
	f.keys = trueKeys
	f.pinTrueChain(misled)
	f.publishAt(genuine, misled)
	f.waitForReceipt(genuine, survey.StateApplied, "", misled)
}

func TestCellStationsTakeSystemOrdersButNoListOfOnlyTheirBase(t *testing.T) {
	t.Parallel()
	radio := newCellFleet(t, 1, 1, 4)
	f := &systemFleet{plantFleet: &plantFleet{testFleet: radio.testFleet, station: radio.stations[0], labels: map[record.OrderID]string{}}}
	f.witnesses, f.enrolled, f.newWitnesses = radio.witnesses, f.station.GetCertificate(), f.addPeers(3, wiredClass)
	for index, w := range f.newWitnesses {
		w.config.Bootstrap = listAddresses(f.witnesses)
		f.enrollAnew(w, slices.Concat(radio.witnesses, radio.bases, f.newWitnesses[:index])...)
	}
	f.settle()
	refused := f.spread(f.signList(buildWitnessList(radio.bases), record.FormatDeviceTarget(f.enrolled.Name)))
	f.waitForReceipt(refused, survey.StateFailed, "only witness", f.station)
	f.waitForReceipt(f.spread(f.signList(buildWitnessList(f.newWitnesses))), survey.StateApplied, "", f.peers...)
	setOffline(true, radio.witnesses...)
	f.witnesses = f.newWitnesses
	f.waitForReceipt(f.spread(f.signCertificate(f.issueCertificate("south"))), survey.StateApplied, "", f.station)
	order := f.signPlantOrder("open", 0, record.Header{TargetGroups: []string{"south"}})
	f.publishAt(order, f.newWitnesses...)
	f.requireDelivery(order, liveDeadline, radio.stations...)
	radio.requireServed(5*time.Minute, radio.bases[0], radio.stations...)
}
