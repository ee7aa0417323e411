package delivery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// upgradeWithGroups restarts the device with a state of the consumer "valve" that has no view, as in the second release.
func (d *device) upgradeWithGroups(groups ...string) {
	state := d.consumers.states["valve"].cloneWithoutReservation()
	state.Version, state.View = 2, nil
	requireSuccess(d.t, d.consumers.saveState("valve", state))
	d.restartWithGroups(groups...)
}

func TestConsumerEndsAtCurrentOrderAfterLeavingGroupDuringUpgrade(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(newOrder("open", record.Header{Subject: "intake", TargetGroups: []string{"pumps"}}),
		newOrder("close", record.Header{Subject: "intake", IssuedAt: 1, TargetGroups: []string{"valves"}}))
	d.expectPayloads("valve", "close")
	d.upgradeWithGroups("pumps", "valves")
	d.expectPayloads("valve")
	d.upgradeWithGroups("pumps")
	d.expectPayloads("valve", "open")
}

func TestConsumerEndsAtCurrentOrderAfterJoiningGroupDuringUpgrade(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(newOrder("close", record.Header{TargetGroups: []string{"flood"}}))
	d.expectPayloads("valve")
	d.upgradeWithGroups("flood")
	d.expectPayloads("valve", "close")
	d.upgradeWithGroups("flood")
	d.expectPayloads("valve")
}

func TestUpgradeRevivesNoSetpointOfEarlierGroupOrBeforeStartAtEnd(t *testing.T) {
	d, skipped := newDevice(t), newOrder("skipped", record.Header{TargetGroups: []string{"valves"}})
	d.deliverOrders(newOrder("earlier", record.Header{TargetGroups: []string{"pumps"}}))
	d.openConsumer("valve", client.ConsumerOptions{StartAtEnd: true})
	d.setAssessment(eligibility.Assessment{PendingSuccessor: record.OrderID{1}}, skipped)
	d.deliverOrders(newOrder("close", record.Header{TargetGroups: []string{"valves"}}), skipped)
	d.expectPayloads("valve", "close")
	clear(d.assessments)
	d.upgradeWithGroups("pumps", "valves")
	d.expectPayloads("valve")
}

func TestConsumerWithStartAtEndGetsOrderOfGroupJoinedDuringUpgrade(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{StartAtEnd: true})
	d.deliverOrders(newOrder("close", record.Header{TargetGroups: []string{"flood"}}))
	d.expectPayloads("valve")
	d.upgradeWithGroups("flood")
	knownbug.ExpectFailure(t, "Z5", d.checkNextPayload("close"))
}

// pruneAndUpgrade prunes the present orders, and upgrades a consumer that has passed them.
func (d *device) pruneAndUpgrade() {
	for index := range 66 { // Fills the first segment.
		d.deliverOrders(newOrder(strings.Repeat("x", record.MaxPayloadSize), record.Header{Subject: fmt.Sprint(index), TargetGroups: []string{"tablets"}}))
	}
	_, err := d.store.Prune(credentials.Epoch+time.Hour.Milliseconds(), nil)
	requireSuccess(d.t, err)
	d.consumers.states["valve"].Position = d.store.LastSequence() // The second release left no report.
	d.upgradeWithGroups("pumps", "valves")
	d.log.config.OnPrunedAwaited = func(record.OrderID) bool { return true }
}

func TestUpgradeReopensSetpointThatWasSkippedAsPruned(t *testing.T) {
	d, applied, skipped := newDeviceWithConsumer(t), newOrder("applied", record.Header{}), newOrder("close", record.Header{})
	d.deliverOrders(applied)
	d.expectPayloads("valve", "applied")
	d.deliverOrders(skipped)
	d.pruneAndUpgrade()
	if lists := d.consumers.ListRefetchCandidates(); len(lists) != 1 || len(lists[0]) != 1 || lists[0][0].ID != skipped.ID {
		t.Fatalf("refetch candidates %+v, expected only the skipped setpoint", lists)
	}
	d.expectOutcome(applied, eligibility.OutcomeApplied, "")
}

func TestUpgradeUndoesNoPassedCommandWithAPrunedSetpoint(t *testing.T) {
	d, run := newDeviceWithConsumer(t), newPumpSetpoint("run", 0)
	d.deliverOrders(run, newPumpCommand("stop", 1)) // An earlier name of the consumer ran both.
	d.pruneAndUpgrade()
	if lists := d.consumers.ListRefetchCandidates(); len(lists) != 0 {
		t.Errorf("refetch candidates %+v, expected none", lists)
	}
	d.expectPayloads("valve")
	d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
}

func TestUpgradeReopensSetpointOfJoinedGroupDespiteALaterOrderOfThatGroup(t *testing.T) {
	d, flood := newDeviceWithConsumer(t), []string{"flood"}
	d.deliverOrders(newOrder("close", record.Header{TargetGroups: flood}))
	d.expectPayloads("valve")
	requireSuccess(t, d.consumers.ReleaseReservations())
	d.restartWithGroups("flood")
	d.consumers.states["valve"].View = d.log.buildView(&client.ConsumerOptions{}) // The second release reopened nothing.
	d.deliverOrders(newOrder("run", record.Header{TargetGroups: flood}))
	d.expectPayloads("valve", "run")
	d.upgradeWithGroups("flood")
	d.expectPayloads("valve", "close")
}

func TestNewNameInheritsCommandsOfANameDeletedBeforeTheUpgrade(t *testing.T) {
	d, stop := newDevice(t), newPumpCommand("stop", 1)
	d.deliverOrders(newPumpSetpoint("run", 0), stop, newOrder("dose", record.Header{OneShot: true}))
	requireSuccess(t, d.store.WriteState(tombstonesStateName, fmt.Appendf(nil, `{"log_epoch":%d,"covered_through":{"gate":2}}`, d.store.GetEpoch())))
	d.restart(func() {})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.expectPayloads("valve", "dose")
	d.expectOutcome(stop, eligibility.OutcomeSkipped, ReasonInherited)
}

// renameBeforeUpgrade replaces the consumer "gate" with "valve", and leaves only what the second release recorded of that.
// The new name has passed the whole log.
func (d *device) renameBeforeUpgrade(options client.ConsumerOptions, isDeleted bool) {
	d.openConsumer("valve", options)
	state := d.consumers.states["valve"]
	state.Position, state.CreatedAfter, state.InheritedCommands = d.store.LastSequence(), 0, nil
	if isDeleted {
		requireSuccess(d.t, d.consumers.Delete("gate"))
		requireSuccess(d.t, d.store.WriteState(tombstonesStateName,
			fmt.Appendf(nil, `{"log_epoch":%d,"covered_through":{"gate":%d}}`, d.store.GetEpoch(), state.Position)))
	}
}

// newDeviceWithForeignSetpoint returns a device whose consumer "gate" has passed a setpoint of the group "flood"
// and the later command "close" for commandGroups.
func newDeviceWithForeignSetpoint(t *testing.T, commandGroups []string, expectedPayloads ...string) (*device, credentials.Order) {
	d, setpoint := newDevice(t), newOrder("open", record.Header{Subject: "intake", TargetGroups: []string{"flood"}})
	d.openConsumer("gate", client.ConsumerOptions{})
	d.deliverOrders(setpoint, newOrder("close", record.Header{Subject: "intake", IssuedAt: 1, OneShot: true, TargetGroups: commandGroups}))
	d.expectPayloads("gate", expectedPayloads...)
	return d, setpoint
}

func TestGroupChangeUndoesNoCommandOfANameFromBeforeTheUpgrade(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		d, setpoint := newDeviceWithForeignSetpoint(t, nil, "close")
		d.renameBeforeUpgrade(client.ConsumerOptions{StartAtEnd: true}, isDeleted)
		d.upgradeWithGroups("pumps")
		d.restartWithGroups("flood")
		d.expectPayloads("valve")
		d.expectOutcome(setpoint, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
	}
}

func TestUpgradeUndoesNoCommandOfAnEarlierNameAndGroup(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		d, setpoint := newDeviceWithForeignSetpoint(t, []string{"pumps"}, "close")
		d.renameBeforeUpgrade(client.ConsumerOptions{}, isDeleted)
		d.upgradeWithGroups("flood")
		d.expectPayloads("valve")
		d.expectOutcome(setpoint, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
	}
}

func TestUpgradeWithholdsNoSetpointForACommandThatNoConsumerGot(t *testing.T) {
	d, _ := newDeviceWithForeignSetpoint(t, []string{"tablets"})
	d.renameBeforeUpgrade(client.ConsumerOptions{}, false)
	d.upgradeWithGroups("flood")
	d.expectPayloads("valve", "open")
}

func TestUpgradeReopensSetpointOfJoinedGroupDespiteAnOrderForBothGroups(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOrders(newOrder("run", record.Header{TargetGroups: []string{"flood", "pumps"}}), newOrder("close", record.Header{TargetGroups: []string{"flood"}}))
	d.expectPayloads("valve", "run")
	d.upgradeWithGroups("flood")
	d.expectPayloads("valve", "close")
}

func TestUpgradeReopensNoSetpointFromBeforeStartAtEnd(t *testing.T) {
	d, valves := newDevice(t), []string{"valves"}
	expired := newOrder("boost", record.Header{TargetGroups: valves, ExpiresAt: 10})
	d.deliverOrders(newOrder("ignored", record.Header{TargetGroups: valves}))
	d.openConsumer("valve", client.ConsumerOptions{StartAtEnd: true})
	d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryReached}, expired)
	d.deliverOrders(newOrder("first", record.Header{}), expired, newOrder("close", record.Header{TargetGroups: []string{"flood"}}))
	d.expectPayloads("valve", "first")
	d.consumers.states["valve"].SkippedCommands = nil // The second release reported no expired setpoint.
	d.upgradeWithGroups("flood", "valves")
	d.expectPayloads("valve", "close")
	d.restart(func() {})
	d.expectPayloads("valve")
}

// newDeviceWithUnrecordedRecovery returns a device that has skipped the setpoint "run" and a later recovered command of the group "valves",
// with a state that has a view but no UncertainCommands.
func newDeviceWithUnrecordedRecovery(t *testing.T, isCommandReported bool) (*device, credentials.Order) {
	d, run, stop := newDeviceWithConsumer(t), newPumpSetpoint("run", 0), newPumpCommand("stop", 1, "valves")
	d.hasLostState = true
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, run, stop)
	d.deliverOrders(run, stop)
	d.expectPayloads("valve")
	state := d.consumers.states["valve"].cloneWithoutReservation()
	if state.Version, state.UncertainCommands = 2, nil; !isCommandReported {
		state.SkippedCommands = slices.DeleteFunc(slices.Clone(state.SkippedCommands), func(r report) bool { return r.Reason == ReasonRecovered })
	}
	requireSuccess(t, d.consumers.saveState("valve", state))
	return d, run
}

func TestLeavingAGroupUndoesNoCommandReportedBeforeTheUpgrade(t *testing.T) {
	for _, isOnlyReported := range []bool{false, true} {
		d, run := newDeviceWithUnrecordedRecovery(t, true)
		if isOnlyReported {
			clear(d.assessments)
		}
		d.restartWithGroups("south")
		d.expectPayloads("valve")
		d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
	}
}

func TestLeavingAGroupUndoesNoUnreportedCommandRecoveredBeforeTheUpgrade(t *testing.T) {
	d, run := newDeviceWithUnrecordedRecovery(t, false)
	for _, group := range []string{"south", "east"} { // The second start reads a state of this version.
		d.restartWithGroups(group)
		d.openConsumer("valve", client.ConsumerOptions{})
		d.expectPayloads("valve")
		d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
	}
	requireSuccess(t, d.consumers.Delete("valve"))
	d.openConsumer("gate", client.ConsumerOptions{})
	d.expectPayloads("gate")
}

func TestCommandThatExpiredBeforeTheUpgradeWithholdsNoSetpoint(t *testing.T) {
	d, stop := newDeviceWithConsumer(t), newOrder("stop", record.Header{Subject: "pump", IssuedAt: 1, ExpiresAt: 2, OneShot: true, TargetGroups: []string{"valves"}})
	d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryReached}, stop)
	d.deliverOrders(newOrder("run", record.Header{Subject: "pump", TargetGroups: []string{"south"}}), stop)
	d.expectPayloads("valve")
	d.consumers.states["valve"].Version = 2
	requireSuccess(t, d.consumers.saveState("valve", d.consumers.states["valve"]))
	d.restartWithGroups("south")
	d.expectPayloads("valve", "run")
}

func TestNewNameGetsCommandThatANameDeletedBeforeTheUpgradeFilteredOut(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("gate", client.ConsumerOptions{Subjects: []string{"test/*"}})
	d.deliverOrders(newOrder("dose", record.Header{Subject: "dosing/1", OneShot: true}), newOrder("on", record.Header{Subject: "test/lamp"}))
	d.expectPayloads("gate", "on")
	requireSuccess(t, d.consumers.Delete("gate"))
	requireSuccess(t, d.store.WriteState(tombstonesStateName, fmt.Appendf(nil, `{"log_epoch":%d,"covered_through":{"gate":2}}`, d.store.GetEpoch())))
	d.restart(func() {})
	d.openConsumer("valve", client.ConsumerOptions{Subjects: []string{"dosing/*"}})
	knownbug.ExpectFailure(t, "F45", d.checkNextPayload("dose"))
}

func TestUpgradeWithholdsNoSetpointForACommandThatNoDeletedNameGot(t *testing.T) {
	d, _ := newDeviceWithForeignSetpoint(t, []string{"tablets"})
	d.renameBeforeUpgrade(client.ConsumerOptions{}, true)
	d.upgradeWithGroups("flood")
	knownbug.ExpectFailure(t, "F47", d.checkNextPayload("open"))
}

func TestUpgradeTakesNoExpiredSetpointForAJoinedGroup(t *testing.T) {
	d, valves := newDeviceWithConsumer(t), []string{"valves"}
	expired, failed := newOrder("boost", record.Header{TargetGroups: valves, ExpiresAt: 10}), newOrder("close", record.Header{TargetGroups: valves})
	d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryReached}, expired)
	d.deliverOrders(expired, failed)
	d.expectAttempt("close", 1)
	d.consumers.states["valve"].SkippedCommands, d.consumers.states["valve"].Unresolved = nil, nil // The second release reported no expired setpoint.
	requireSuccess(t, d.consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: failed.ID.String(), Result: client.ResultFailed}))
	d.upgradeWithGroups("valves")
	d.expectPayloads("valve")
	d.expectOutcome(failed, eligibility.OutcomeFailed, "valve: ")
}

func TestUpgradeReopensExpiringSetpointOfJoinedGroup(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOrders(newOrder("close", record.Header{Subject: "intake", IssuedAt: 1, ExpiresAt: 100, TargetGroups: []string{"flood"}}),
		newOrder("open", record.Header{Subject: "intake", TargetGroups: []string{"pumps"}}))
	d.expectPayloads("valve", "open")
	d.upgradeWithGroups("flood", "pumps")
	d.expectPayloads("valve", "close")
	d.restartWithGroups("pumps")
	d.expectPayloads("valve", "open")
}

// upgradeWithWidenedFilter returns a device whose consumer has read orders under the filter "pump", and lost that filter under the second release.
func upgradeWithWidenedFilter(t *testing.T, orders ...credentials.Order) *device {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{Subjects: []string{"pump"}})
	d.deliverOrders(orders...)
	d.expectPayloads("valve", "run")
	d.consumers.states["valve"].Options.Subjects, d.consumers.states["valve"].Position = nil, d.store.LastSequence()
	d.upgradeWithGroups("pumps")
	return d
}

func TestUpgradeReopensSetpointOfWidenedFilter(t *testing.T) {
	run, setpoint := newPumpSetpoint("run", 1), newOrder("close", record.Header{Subject: "intake"})
	d := upgradeWithWidenedFilter(t, run, setpoint)
	d.expectPayloads("valve", "close")
	d = upgradeWithWidenedFilter(t, run, setpoint, newOrder("open", record.Header{Subject: "intake", IssuedAt: 1, OneShot: true}))
	d.expectPayloads("valve")
	d.expectOutcome(setpoint, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
}

func TestUpgradeReportsSetpointOfWidenedFilterThatMayHaveBeenSkipped(t *testing.T) {
	run, setpoint := newPumpSetpoint("run", 1), newOrder("close", record.Header{})
	for _, orders := range [][]credentials.Order{{setpoint, run}, {newPumpSetpoint("superseded", 0), run, setpoint}} {
		d := upgradeWithWidenedFilter(t, orders...)
		d.expectProblems(client.ProblemCommandSkipped)
		d.expectOutcome(setpoint, eligibility.OutcomeSkipped, ReasonPassed)
		knownbug.ExpectFailure(t, "Q73", d.checkNextPayload("close"))
		d.acknowledge(setpoint, client.ResultDismissed)
		d.restart(func() {})
		d.expectProblems()
	}
}

func TestUpgradeWithholdsNoSetpointForALaterCommandOfTheFormerGroup(t *testing.T) {
	for history, expected := range map[eligibility.History][]string{eligibility.HistoryNew: {"close"}, eligibility.HistoryRecovered: nil} {
		d, flush := newDeviceWithConsumer(t), newPumpCommand("flush", 2, "pumps")
		d.deliverOrders(newPumpSetpoint("open", 0, "pumps"), newPumpSetpoint("close", 1, "flood"))
		d.expectPayloads("valve", "open")
		d.hasLostState = history == eligibility.HistoryRecovered
		d.setAssessment(eligibility.Assessment{History: history}, flush)
		d.deliverOrders(flush)
		d.consumers.states["valve"].Position = d.store.LastSequence() // The second release has passed it without a report.
		d.upgradeWithGroups("flood")
		d.expectPayloads("valve", expected...)
	}
}

func TestUpgradeReportsSetpointFromBeforeAStartAtEndThatALaterOpeningOmitted(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		d, valves := newDevice(t), []string{"valves"}
		ignored := newOrder("ignored", record.Header{TargetGroups: valves})
		d.deliverOrders(ignored)
		d.openConsumer("valve", client.ConsumerOptions{StartAtEnd: true})
		d.deliverOrders(newOrder("first", record.Header{TargetGroups: valves}))
		d.expectPayloads("valve", "first")
		if d.openConsumer("valve", client.ConsumerOptions{}); isPruned {
			d.pruneAndUpgrade()
		} else {
			d.upgradeWithGroups("valves")
		}
		if lists := d.consumers.ListRefetchCandidates(); len(lists) != 0 {
			t.Errorf("refetch candidates %+v, expected none", lists)
		}
		d.expectPayloads("valve")
		d.expectOutcome(ignored, eligibility.OutcomeSkipped, ReasonPassed)
		d.expectProblems(client.ProblemCommandSkipped)
	}
}

func TestUpgradeRetriesNoFailedSetpointForAnInferredJoin(t *testing.T) {
	d, valves := newDevice(t), []string{"valves"}
	d.openConsumer("valve", client.ConsumerOptions{Subjects: []string{"first", "close"}})
	failed := newOrder("close", record.Header{TargetGroups: valves})
	d.deliverOrders(newOrder("first", record.Header{}))
	d.expectPayloads("valve", "first")
	d.deliverOrders(newOrder("filtered", record.Header{TargetGroups: valves}), failed)
	d.expectAttempt("close", 1)
	requireSuccess(t, d.consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: failed.ID.String(), Result: client.ResultFailed}))
	d.consumers.states["valve"].Options.Subjects = nil
	d.upgradeWithGroups("valves")
	d.restart(func() {})
	d.expectPayloads("valve", "filtered")
	d.expectOutcome(failed, eligibility.OutcomeFailed, "valve: ")
}

func TestUpgradeRunsNoSetpointFromBeforeAnOmittedStartAtEndForAnInferredJoin(t *testing.T) {
	d, valves := newDevice(t), []string{"valves"}
	ignored := newOrder("ignored", record.Header{TargetGroups: valves})
	d.deliverOrders(ignored)
	d.openConsumer("valve", client.ConsumerOptions{StartAtEnd: true, Subjects: []string{"ignored", "first", "second"}})
	d.deliverOrders(newOrder("first", record.Header{}), newOrder("filtered", record.Header{TargetGroups: valves}), newOrder("second", record.Header{TargetGroups: valves}))
	d.expectPayloads("valve", "first", "second")
	state := d.consumers.states["valve"]
	state.Epoch, state.Options = 2, client.ConsumerOptions{}
	d.upgradeWithGroups("valves")
	d.expectPayloads("valve", "filtered")
	d.expectOutcome(ignored, eligibility.OutcomeSkipped, ReasonPassed)
	d.acknowledge(ignored, client.ResultDismissed)
	d.restart(func() {})
	d.expectPayloads("valve")
}

func TestUpgradeReopensOnlyThePrunedSetpointsThatTheSkipCountCovers(t *testing.T) {
	d, ignored, skipped := newDevice(t), newOrder("ignored", record.Header{}), newOrder("close", record.Header{})
	d.deliverOrders(ignored, skipped)
	d.openConsumer("valve", client.ConsumerOptions{StartAtEnd: true})
	d.deliverOrders(newOrder("first", record.Header{}))
	d.expectPayloads("valve", "first")
	d.openConsumer("valve", client.ConsumerOptions{Subjects: []string{"ignored", "close", "first"}})
	d.deliverOrders(newOrder("filtered", record.Header{}))
	d.consumers.states["valve"].SkippedCount = 1 // The consumer was created before skipped, which was pruned.
	d.pruneAndUpgrade()
	if lists := d.consumers.ListRefetchCandidates(); len(lists) != 1 || len(lists[0]) != 1 || lists[0][0].ID != skipped.ID {
		t.Errorf("refetch candidates %+v, expected only the skipped setpoint", lists)
	}
	d.expectOutcome(ignored, eligibility.OutcomeSkipped, ReasonPassed)
}

func TestUpgradeReportsNoAcknowledgementThatTheFirstReleaseDidNotStore(t *testing.T) {
	for _, epoch := range []int{1, 2} {
		d := newDevice(t)
		d.deliverOrders(newOrder("applied", record.Header{}), newOrder("acknowledged", record.Header{}))
		requireSuccess(t, d.store.WriteState(stateNamePrefix+"valve", fmt.Appendf(nil, `{"epoch":%d,"position":2,"applied":[[1,1]],"applied_count":1}`, epoch)))
		d.restart(func() {})
		d.expectPayloads("valve")
		var violation error
		if problems := d.consumers.ListProblems(); len(problems) > 0 {
			violation = fmt.Errorf("problems %+v, expected none", problems)
		}
		if epoch == 1 {
			requireSuccess(t, violation)
		} else { // A narrower filter of the first opening leaves the same state.
			knownbug.ExpectFailure(t, "Q73", violation)
		}
	}
}

func TestUpgradeReportsAReversalOfTheSecondRelease(t *testing.T) {
	setpoint, command := newPumpSetpoint("run", 1), newPumpCommand("stop", 2, "pumps")
	for name, c := range map[string]struct {
		orders     []credentials.Order
		isReversed bool
	}{
		"late command":  {[]credentials.Order{setpoint, newPumpCommand("flush", 0)}, true},
		"late setpoint": {[]credentials.Order{command, setpoint}, true},
		"in sequence":   {[]credentials.Order{setpoint, command}, false},
		"resolved":      {[]credentials.Order{command, setpoint, newPumpSetpoint("idle", 3)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeviceWithConsumer(t)
			d.deliverOrders(newOrder("joined", record.Header{TargetGroups: []string{"pumps"}})) // The inferred view lacks that group.
			d.deliverOrders(c.orders...)
			state := d.consumers.states["valve"]
			state.Position = d.store.LastSequence()
			state.Applied = sequenceSet{{2, state.Position}}
			d.upgradeWithGroups("pumps")
			if d.expectPayloads("valve", "joined"); c.isReversed {
				d.expectOutcome(c.orders[0], eligibility.OutcomeFailed, "valve: "+ReasonReversed)
				d.expectProblems(client.ProblemOrderReversed)
				d.acknowledge(c.orders[0], client.ResultDismissed)
			}
			d.restart(func() {})
			d.expectOutcome(c.orders[0], eligibility.OutcomeApplied, "")
			d.expectProblems()
		})
	}
}

func TestRestoreRevivesNoCommandThatExpiredBeforeTheUpgrade(t *testing.T) {
	for _, c := range []struct{ hasView, hasLostState bool }{{}, {hasView: true}, {hasLostState: true}} {
		d, flush := newDeviceWithConsumer(t), newOrder("flush", record.Header{Subject: "pump", IssuedAt: 1, ExpiresAt: 2, OneShot: true, TargetGroups: []string{"valves"}})
		d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryReached}, flush)
		d.deliverOrders(newPumpSetpoint("run", 0, "south"), flush)
		d.expectPayloads("valve")
		if d.hasLostState = c.hasLostState; c.hasView {
			d.consumers.states["valve"].Version = 2
			requireSuccess(t, d.consumers.saveState("valve", d.consumers.states["valve"]))
			d.restart(func() {})
		} else {
			d.upgradeWithGroups("valves")
		}
		d.hasLostState = true
		d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryReached, History: eligibility.HistoryRecovered}, flush)
		if d.restartWithGroups("south"); c.hasLostState {
			knownbug.ExpectFailure(t, "F79", d.checkNextPayload("run"))
		} else {
			d.expectPayloads("valve", "run")
		}
	}
}

func TestUpgradeInfersNoLastHandoutFromAFailedLateCommand(t *testing.T) {
	for reason, expectedProblems := range map[string][]client.ProblemCode{
		"no MQTT subscriber": {client.ProblemOrderFailed},
		"jammed":             {client.ProblemOrderFailed, client.ProblemOrderReversed},
	} {
		t.Run(reason, func(t *testing.T) {
			d := newDeviceWithConsumer(t)
			d.deliverOrders(newPumpSetpoint("run", 1), newPumpCommand("flush", 0))
			state := d.consumers.states["valve"]
			state.Position, state.Applied, state.Failed = 2, sequenceSet{{1, 1}}, sequenceSet{{2, 2}}
			state.Failures = []report{{Sequence: 2, Reason: reason}}
			d.upgradeWithGroups()
			d.expectPayloads("valve")
			d.expectProblems(expectedProblems...)
			// The MQTT bridge deletes a retained setpoint if the last handout is a command.
			if last := d.log.findLastHandout(d.consumers.states["valve"], "pump"); last.Sequence != 1 {
				t.Errorf("last handout is entry %d, expected the setpoint at 1", last.Sequence)
			}
		})
	}
}

func TestUpgradeReportsNoReversalIfTheRetryOfTheSetpointRanLast(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOrders(newPumpSetpoint("run", 1), newPumpCommand("flush", 0))
	state := d.consumers.states["valve"]
	state.Position, state.Applied = 2, sequenceSet{{1, 2}} // The second release kept no record of a successful retry.
	d.upgradeWithGroups()
	d.expectPayloads("valve")
	knownbug.ExpectFailure(t, "A75", d.checkNoProblem())
}

func TestUpgradeRunsNoIgnoredSetpointForASkipUnderAnEarlierFilter(t *testing.T) {
	for name, c := range map[string]struct {
		skipped             record.Header
		isPruned, isOpenBug bool
	}{
		"expired":                  {skipped: record.Header{ExpiresAt: 2}},
		"expired in another group": {skipped: record.Header{ExpiresAt: 2, TargetGroups: []string{"north"}}},
		"expired and pruned":       {skipped: record.Header{ExpiresAt: 2}, isPruned: true},
		"pruned":                   {isPruned: true, isOpenBug: true},
	} {
		t.Run(name, func(t *testing.T) {
			d, ignored := newDevice(t), newOrder("ignored", record.Header{TargetGroups: []string{"valves"}})
			d.restartWithGroups("pumps", "valves")
			d.deliverOrders(ignored)
			d.openConsumer("valve", client.ConsumerOptions{StartAtEnd: true})
			d.deliverOrders(newOrder("first", record.Header{TargetGroups: []string{"valves"}}))
			d.expectPayloads("valve", "first")
			d.openConsumer("valve", client.ConsumerOptions{Subjects: []string{"ignored", "first"}})
			d.deliverOrders(newOrder("skipped", c.skipped))
			state := d.consumers.states["valve"]
			state.Position, state.SkippedCount = d.store.LastSequence(), 1
			if c.isPruned {
				d.pruneAndUpgrade()
			} else {
				d.upgradeWithGroups("pumps", "valves")
				d.expectPayloads("valve")
			}
			var violation error
			if outcome, reason := d.consumers.FindResult(ignored.ID, d.log.config.Assess); reason != ReasonPassed {
				violation = fmt.Errorf("outcome %d with reason %q, expected the reason %q", outcome, reason, ReasonPassed)
			}
			if c.isOpenBug {
				knownbug.ExpectFailure(t, "A73", violation)
			} else {
				requireSuccess(t, violation)
			}
		})
	}
}

func TestUpgradeCountsNoCommandWithoutASubscriberAsRun(t *testing.T) {
	for name, test := range map[string]struct {
		reason                 string
		isSetpointLate         bool
		deferredAttemptCount   uint32
		outstandingAttempt     uint32
		isCommandExpectedAsRun bool
	}{
		"final failure":       {reason: "no MQTT subscriber"},
		"late setpoint":       {reason: "no MQTT subscriber", isSetpointLate: true},
		"pending retry":       {reason: "no MQTT subscriber", deferredAttemptCount: 3},
		"attempt in progress": {reason: "no MQTT subscriber", outstandingAttempt: 3, isCommandExpectedAsRun: true},
		"other reason":        {reason: "jammed", isCommandExpectedAsRun: true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeviceWithConsumer(t)
			setpoint, command := newPumpSetpoint("run", 0), newPumpCommand("flush", 1)
			setpointSequence, commandSequence := uint64(1), uint64(2)
			if test.isSetpointLate {
				setpointSequence, commandSequence = 2, 1
				d.deliverOrders(command, setpoint)
			} else {
				d.deliverOrders(setpoint, command)
			}
			state := d.consumers.states["valve"]
			state.Position, state.Failures = 2, []report{{Sequence: commandSequence, Reason: test.reason}}
			state.Acknowledged.add(setpointSequence)
			state.Failed.add(commandSequence)
			if test.deferredAttemptCount > 0 {
				state.deferEntry(commandSequence, test.deferredAttemptCount)
			} else if test.outstandingAttempt > 0 {
				state.Outstanding, state.Attempt = commandSequence, test.outstandingAttempt
			}
			d.upgradeWithGroups()
			// The MQTT bridge deletes a retained setpoint if the last handout is a command.
			if last := d.log.findLastHandout(d.consumers.states["valve"], "pump"); last.Sequence == 0 || last.OneShot != test.isCommandExpectedAsRun {
				t.Errorf("last handout is entry %d with OneShot=%t, expected OneShot=%t", last.Sequence, last.OneShot, test.isCommandExpectedAsRun)
			}
		})
	}
}

func TestUpgradeCountsNoCommandAsRunWhoseNoSubscriberReasonWasEvicted(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOrders(newPumpSetpoint("run", 0), newPumpCommand("flush", 1))
	state := d.consumers.states["valve"]
	state.Position, state.Acknowledged, state.Failed = 2, sequenceSet{{1, 1}}, sequenceSet{{2, 2}} // maxReportCount later failures evict the reason.
	d.upgradeWithGroups()
	var err error
	if last := d.log.findLastHandout(d.consumers.states["valve"], "pump"); last.Sequence != 1 {
		err = fmt.Errorf("last handout is entry %d, expected the setpoint at 1", last.Sequence)
	}
	knownbug.ExpectFailure(t, "V71", err)
}
