package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// plantFleet is three witnesses and a station with an actuator, which have all started.
type plantFleet struct {
	*testFleet
	witnesses []*testPeer
	station   *testPeer
	labels    map[record.OrderID]string
}

// runPlantTest runs test on several seeds.
func runPlantTest(t *testing.T, class record.LinkClass, test func(*plantFleet)) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := &plantFleet{testFleet: newTestFleet(t, seed), labels: map[record.OrderID]string{}}
			f.witnesses = f.addRelays(0)
			f.station = f.addStation(class)
			f.setStationGroups("north")
			test(f)
		})
	}
}

func (f *plantFleet) restartStation() {
	f.restart(f.station, f.witnesses...)
	f.settle()
}

// setStationGroups installs a new certificate for the station's key.
func (f *plantFleet) setStationGroups(groups ...string) {
	previous := f.station.config.Certificate
	device := f.keys.Enroll(record.Certificate{Serial: previous.Serial, Name: previous.Name, Link: previous.Link, Groups: groups})
	f.station.config.Certificate, f.station.config.DeviceKey = device.Certificate, device.Key
	f.restartStation()
}

func (f *plantFleet) wipeStation() {
	f.restore(f.station, nil, f.witnesses...)
	f.station.actuator.actions = nil
}

// signPlantOrder returns an order of header with the payload label, padded to size. The default subject is "gate".
func (f *plantFleet) signPlantOrder(label string, size int, header record.Header) credentials.Order {
	if f.Run(time.Millisecond); header.IssuedAt == 0 {
		header.IssuedAt = credentials.Epoch + f.Now().Milliseconds()
	}
	if header.Subject == "" {
		header.Subject = "gate"
	}
	payload := append([]byte(label), make([]byte, max(0, size-len(label)))...)
	if header.Tombstone {
		payload = nil
	}
	order := f.keys.SignOrder(header, payload)
	f.labels[order.ID] = label
	return order
}

// spread publishes an order, and waits until the peers that are online have it and have acted on it.
func (f *plantFleet) spread(order credentials.Order) credentials.Order {
	f.t.Helper()
	f.publishAt(order, f.witnesses[0])
	f.requireDelivery(order, liveDeadline, slices.DeleteFunc(slices.Clone(f.peers), func(p *testPeer) bool { return p.host.Offline })...)
	f.Run(time.Second)
	return order
}

func (f *plantFleet) issue(label string, header record.Header) credentials.Order {
	f.t.Helper()
	return f.spread(f.signPlantOrder(label, 0, header))
}

// requireReports compares each unresolved order of the actuator name as "LABEL: REASON".
func (f *plantFleet) requireReports(name string, expected ...string) {
	f.t.Helper()
	status, err := f.station.Actuators().GetStatus(f.Now(), name)
	var actual []string
	for _, order := range status.Unresolved {
		actual = append(actual, f.labels[order.ID]+": "+string(order.Reason))
	}
	if slices.Sort(actual); err != nil || !slices.Equal(actual, expected) {
		f.t.Fatalf("reports of %q: %q with error %v, expected %q", name, actual, err, expected)
	}
}

func (f *plantFleet) requireOutcome(actions []string, reports ...string) {
	f.t.Helper()
	f.requireActions(f.station, actions...)
	f.requireReports(testActuatorName, reports...)
}

// reasonFencedAndLost is that of a fenced order whose record the station may have lost.
const reasonFencedAndLost = "fenced, but " + survey.CauseRecordLost

func (f *plantFleet) requireReceipt(order credentials.Order, expectedState survey.State, expectedReason actuator.Reason) {
	f.t.Helper()
	if state, reason := f.station.Actuators().GetReceipt(f.Now(), order.ID); state != expectedState || reason != string(expectedReason) {
		f.t.Fatalf("receipt of %q: state %d with reason %q, expected %d with %q",
			f.labels[order.ID], state, reason, expectedState, expectedReason)
	}
}

func (f *plantFleet) openConsumer(name string, options actuator.Options) {
	f.station.Actuators().Open(f.Now(), name, options, func(uint64, error) {})
	f.Run(liveDeadline)
}

// takeOrder requires that the next order of name has the label expected, or that there is none if that is empty.
func (f *plantFleet) takeOrder(name, expected string) {
	f.t.Helper()
	actual := "no answer"
	f.station.Actuators().TakeNext(f.Now(), name, 0, nil, func(handout *actuator.Handout, err error) {
		if actual = ""; handout != nil {
			actual = f.labels[handout.Rank.ID]
		} else if err != nil {
			actual = err.Error()
		}
	})
	if f.Run(time.Millisecond); actual != expected {
		f.t.Fatalf("next order of %q is %q, expected %q", name, actual, expected)
	}
}

func (f *plantFleet) respond(name string, order credentials.Order, response actuator.Response) {
	f.station.Actuators().Acknowledge(f.Now(), name, 0, actuator.Acknowledgement{ID: order.ID, Response: response}, func(err error) {
		if err != nil {
			f.t.Error(err)
		}
	})
	f.Run(time.Millisecond)
}

// publishBacklog publishes 1.6 MB of orders for other stations.
func (f *plantFleet) publishBacklog() {
	for index := range 800 {
		header := record.Header{Subject: fmt.Sprint("other/", index), TargetGroups: []string{"south"}}
		f.publishAt(f.signPlantOrder("schedule", 2000, header), f.witnesses...)
	}
	f.Run(2 * time.Minute)
}

var (
	plainSetpoint = record.Header{}
	plainCommand  = record.Header{OneShot: true}
)

// A104
func TestNewCommandDuringARecoveryFollowsTheStandingSetpoint(t *testing.T) {
	runPlantTest(t, record.LinkClass{UplinkKbit: 500, DownlinkKbit: 500, MTU: 1280}, func(f *plantFleet) {
		f.station.host.Offline = true
		f.spread(f.signPlantOrder("speed", 4000, record.Header{IssuedAt: credentials.Epoch - 10*24*time.Hour.Milliseconds()}))
		f.publishBacklog()
		f.station.host.Offline = false
		f.wipeStation()
		if f.Run(8 * time.Second); !f.station.IsRecovering() {
			f.t.Fatal("the recovery has ended within 8 s")
		}
		f.issue("start", plainCommand)
		f.requireEndOfRecovery(5*time.Minute, f.station)
		f.requireOutcome([]string{"speed again", "start"})
	})
}

// A107
func TestOrdersWithOneIssueTimeEndAlikeInEitherSequenceOfArrival(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		for _, subject := range []string{"ascending", "descending"} {
			header := record.Header{Subject: subject, IssuedAt: credentials.Epoch + f.Now().Milliseconds()}
			orders := []credentials.Order{f.signPlantOrder("run", 0, header)}
			header.OneShot = true
			orders = append(orders, f.signPlantOrder("stop", 0, header))
			slices.SortFunc(orders, func(a, b credentials.Order) int { return slices.Compare(a.ID[:], b.ID[:]) })
			highest := f.labels[orders[1].ID]
			if subject == "descending" {
				slices.Reverse(orders)
			}
			f.spread(orders[0])
			f.spread(orders[1])
			if actions := f.station.actuator.actions; actions[len(actions)-1] != highest {
				f.t.Fatalf("actions %q after the %s arrival, expected %q last", actions, subject, highest)
			}
		}
		if status, _ := f.station.Actuators().GetStatus(f.Now(), testActuatorName); len(status.Unresolved) != 1 {
			f.t.Fatalf("reports %+v, expected one for the order that arrived late", status.Unresolved)
		}
	})
}

// A108
func TestPostdatedOrderBlocksNoEmergencyOrder(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		getTime := func(offset time.Duration) int64 { return credentials.Epoch + (f.Now() + offset).Milliseconds() }
		f.publishAt(f.signPlantOrder("refused", 0, record.Header{IssuedAt: getTime(4 * time.Minute)}), f.witnesses[0])
		f.Run(liveDeadline)
		f.requireOutcome(nil)
		issuedAt := getTime(25 * time.Second)
		f.issue("open", record.Header{IssuedAt: issuedAt})
		f.issue("close", record.Header{Version: record.ComputeVersion(getTime(0), issuedAt)})
		f.Run(5 * time.Minute)
		f.requireOutcome([]string{"open", "close"})
	})
}

// Q23
func TestSetpointFollowsACommandOfAFastDraftingClock(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		issuedAt := credentials.Epoch + (f.Now() + 25*time.Second).Milliseconds()
		f.issue("stop", record.Header{OneShot: true, IssuedAt: issuedAt})
		f.Run(liveDeadline)
		slowTime := issuedAt - time.Minute.Milliseconds()
		f.issue("run", record.Header{IssuedAt: slowTime, Version: record.ComputeVersion(slowTime, issuedAt)})
		f.requireOutcome([]string{"stop", "run"})
	})
}

// Q31
func TestNewCommandFollowsItsSetpointAfterTheRecoveryWasClosed(t *testing.T) {
	runPlantTest(t, record.LinkClass{UplinkKbit: 500, DownlinkKbit: 500, MTU: 1280}, func(f *plantFleet) {
		relay := f.addPeer(wiredClass, f.witnesses...)
		f.station.host.Offline = true
		f.spread(f.signPlantOrder("speed", 4000, record.Header{IssuedAt: credentials.Epoch - 10*24*time.Hour.Milliseconds()}))
		f.publishBacklog()
		f.station.setWitnesses(f.witnesses...)
		f.station.setSynchronized()
		setOffline(true, f.witnesses...)
		f.station.host.Offline = false
		f.restore(f.station, nil, relay)
		if err := f.station.CloseRecovery(f.Now(), func(error) {}); err != nil {
			f.t.Fatal(err)
		}
		f.Run(8 * time.Second)
		f.publishAt(f.signPlantOrder("start", 0, plainCommand), relay)
		f.Run(5 * time.Minute)
		f.requireOutcome([]string{"speed again", "start"})
	})
}

// U12
func TestLateOrderIsReportedAndFollowsNoHigherOne(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		flush := f.signPlantOrder("flush", 0, plainCommand)
		rate := f.signPlantOrder("rate", 0, record.Header{Subject: "doser"})
		dose := f.signPlantOrder("first dose", 0, record.Header{Subject: "doser", OneShot: true})
		f.issue("close", plainSetpoint)
		f.issue("second dose", record.Header{Subject: "doser", OneShot: true})
		for _, order := range []credentials.Order{flush, rate, dose} {
			f.spread(order)
		}
		for range 2 {
			f.requireOutcome([]string{"close", "second dose"}, "first dose: overtaken", "flush: superseded", "rate: overtaken")
			f.requireReceipt(dose, survey.StateSkipped, actuator.ReasonOvertaken)
			f.restartStation()
		}
	})
}

// U12
func TestOrdersOfAnOutageRunByRank(t *testing.T) {
	for name, duration := range map[string]time.Duration{"short": 2 * time.Second, "long": 10 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runPlantTest(t, cellularClass, func(f *plantFleet) {
				f.station.host.Offline = true
				for _, order := range []credentials.Order{
					f.signPlantOrder("rate", 8000, plainSetpoint), f.signPlantOrder("first", 2000, plainCommand),
					f.signPlantOrder("second", 0, plainCommand),
				} {
					f.spread(order)
				}
				f.Run(duration)
				f.station.host.Offline = false
				f.Run(3 * time.Minute)
				f.requireOutcome([]string{"rate", "first", "second"})
			})
		})
	}
}

// Q11
func TestConsumerThatIsRenamedAndRenamedBackRepeatsNoCommand(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		f.station.actuator.isPaused = true
		f.openConsumer("renamed", actuator.Options{})
		command := f.issue("flush", plainCommand)
		f.takeOrder("renamed", "flush")
		f.respond("renamed", command, actuator.ResponseApplied)
		f.station.actuator.isPaused = false
		f.restartStation()
		f.issue("prime", record.Header{Subject: "pump", OneShot: true})
		f.requireOutcome([]string{"prime"}, "flush: fenced")
	})
}

// C15
func TestConsumerWithStartAtEndGetsItsSetpointsLongAfterALostDisk(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		f.issue("close", plainSetpoint)
		f.station.actuator.options.StartsAtEnd, f.station.actuator.isPaused = true, true
		f.wipeStation()
		f.settle()
		setOffline(true, f.peers...)
		f.Run(25 * time.Hour)
		setOffline(false, f.peers...)
		f.station.actuator.isPaused = false
		f.restartStation()
		f.requireOutcome([]string{"close again"})
	})
}

// Q52: the lost disk may or may not have run the command.
func TestFencedCommandWithholdsItsSetpointUntilThatIsIssuedAnew(t *testing.T) {
	for _, hasRun := range []bool{false, true} {
		t.Run(fmt.Sprint("has run ", hasRun), func(t *testing.T) {
			runPlantTest(t, cellularClass, func(f *plantFleet) {
				setpoint := f.issue("run", plainSetpoint)
				f.station.host.Offline = !hasRun
				f.issue("stop", plainCommand)
				f.station.host.Offline = false
				f.wipeStation()
				f.settle()
				f.requireOutcome(nil, "stop: fenced")
				f.requireReceipt(setpoint, survey.StateUncertain, reasonFencedAndLost)
				f.issue("run anew", plainSetpoint)
				f.requireActions(f.station, "run anew")
			})
		})
	}
}

// Only a record can tell a former member of a group from a station that never was one.
func TestCommandOfAFormerGroupIsNotUndoneAfterTheLossOfTheDisk(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		f.issue("run", plainSetpoint)
		f.issue("stop", record.Header{OneShot: true, TargetGroups: []string{"north"}})
		f.setStationGroups()
		f.requireOutcome([]string{"run", "stop"}, "run: overtaken")
		restoreImage := f.takeDiskImage(f.station)
		f.restartStation()
		restoreImage(f.witnesses...)
		f.settle()
		f.requireOutcome([]string{"run", "stop"}, "run: fenced")
		f.wipeStation()
		f.settle()
		f.requireOutcome(nil, "run: fenced")
	})
}

func TestStationFollowsTheHeadsOfItsPresentGroups(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		f.issue("unchanged", record.Header{Subject: "valve"})
		f.issue("everywhere", plainSetpoint)
		f.issue("south", record.Header{TargetGroups: []string{"south"}})
		f.issue("prime", record.Header{Subject: "pump", OneShot: true, TargetGroups: []string{"south"}})
		f.setStationGroups("south")
		f.requireOutcome([]string{"unchanged", "everywhere", "south again"}, "prime: fenced")
		f.setStationGroups("north")
		f.issue("flush", plainCommand)
		f.requireOutcome([]string{"unchanged", "everywhere", "south again", "everywhere again", "flush"})
	})
}

// G48
func TestRestoreKeepsTheResultOfASetpointDespiteOneOfAnotherGroup(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		setpoint, command := f.issue("run", plainSetpoint), f.issue("stop", plainCommand)
		f.issue("foreign", record.Header{TargetGroups: []string{"south"}})
		restoreImage := f.takeDiskImage(f.station)
		f.restartStation()
		restoreImage(f.witnesses...)
		f.settle()
		f.requireOutcome([]string{"run", "stop"}, "stop: fenced")
		f.requireReceipt(setpoint, survey.StateApplied, "")
		f.requireReceipt(command, survey.StateApplied, "")
	})
}

// Q53
func TestLateCommandBelowAFencedOneReversesNothing(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		late := f.signPlantOrder("flush", 0, plainCommand)
		f.station.host.Offline = true
		f.issue("stop", plainCommand)
		f.station.host.Offline = false
		f.wipeStation()
		f.settle()
		f.spread(late)
		f.requireOutcome(nil, "stop: fenced")
		f.requireReceipt(late, survey.StateUncertain, reasonFencedAndLost)
	})
}

// Q84
func TestRestoreMakesNoAppliedSetpointFailed(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		late := f.signPlantOrder("flush", 0, plainCommand)
		setpoint := f.issue("close", plainSetpoint)
		f.spread(late)
		restoreImage := f.takeDiskImage(f.station)
		f.wipeStation()
		f.settle()
		restoreImage(f.witnesses...)
		f.settle()
		f.requireActions(f.station, "close again", "close again")
		f.requireReceipt(setpoint, survey.StateApplied, "")
	})
}

// K14: the crash may precede or follow the action.
func TestCrashDuringAnAttemptRepeatsASetpointAndReportsACommand(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		f.station.actuator.isPaused = true
		setpoint, command := f.issue("open", record.Header{Subject: "valve"}), f.issue("flush", plainCommand)
		f.takeOrder(testActuatorName, "open")
		f.respond(testActuatorName, setpoint, actuator.ResponseRunning)
		f.takeOrder(testActuatorName, "flush")
		f.station.actuator.isPaused = false
		f.restartStation()
		f.issue("close", plainSetpoint)
		f.requireOutcome([]string{"open again", "close"}, "flush: "+string(actuator.ReasonInterrupted))
		f.requireReceipt(command, survey.StateFailed, testActuatorName+": "+actuator.ReasonInterrupted)
	})
}

// Q12
func TestSurveyShowsNoResultThatAForwarderStillOwes(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		operator := f.addOperator(wiredClass, f.witnesses...)
		f.openConsumer("forwarder", actuator.Options{})
		order := f.issue("open", plainSetpoint)
		f.takeOrder("forwarder", "open")
		for response, expected := range []survey.State{survey.StateStored, survey.StateApplied} {
			f.respond("forwarder", order, []actuator.Response{actuator.ResponseNone, actuator.ResponseApplied}[response])
			if receipt := f.runSurvey(operator, order)[f.station.getSerial()-1]; receipt == nil || !receipt.Results.Contains(expected) {
				f.t.Fatalf("receipt %+v, expected the state %d", receipt, expected)
			}
		}
	})
}

func TestTombstoneCancelsAnOrderThatIsPublishedAfterIt(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		mistake := f.signPlantOrder("mistake", 0, plainCommand)
		tombstone := f.issue("cancel", record.Header{Tombstone: true})
		f.spread(mistake)
		f.requireOutcome(nil, "mistake: superseded")
		f.requireReceipt(tombstone, survey.StateSkipped, actuator.ReasonCancellation)
	})
}

func TestOrderThatExpiresUnreadIsReportedAndNeverRuns(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		f.station.actuator.isPaused = true
		f.issue("flush", record.Header{OneShot: true, ExpiresAt: credentials.Epoch + (f.Now() + time.Minute).Milliseconds()})
		f.Run(2 * time.Minute)
		f.requireReports(testActuatorName, "flush: expired")
		f.station.actuator.isPaused = false
		f.restartStation()
		f.requireOutcome(nil, "flush: expired")
	})
}

func TestFailingDiskDelaysACommandAndRunsItOnce(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		f.station.actuator.isPaused = true
		f.issue("flush", plainCommand)
		f.station.diskError = fmt.Errorf("disk failure")
		f.takeOrder(testActuatorName, "disk failure")
		f.station.diskError, f.station.actuator.isPaused = nil, false
		f.Run(liveDeadline)
		f.restartStation()
		f.requireOutcome([]string{"flush"})
	})
}

func TestNewNameDoesNotUndoAnOrderThatASealOmits(t *testing.T) {
	runPlantTest(t, cellularClass, func(f *plantFleet) {
		sealed, omitted := f.issue("open", plainSetpoint), f.signPlantOrder("close", 0, plainSetpoint)
		setOffline(true, f.witnesses[2])
		f.spread(omitted)
		f.rotateAt(f.witnesses[2], sealed)
		setOffline(false, f.witnesses[2])
		f.Run(2 * time.Minute)
		f.openConsumer("renamed", actuator.Options{})
		f.takeOrder("renamed", "")
		f.requireReports("renamed", "open: fenced")
		f.requirePublication(f.witnesses[2], f.keys.Adopt(omitted.ID), nil)
		f.settle()
		f.takeOrder("renamed", "close")
	})
}
