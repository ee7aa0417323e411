package delivery

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

func TestNewNameUndoesNoInheritedCommand(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		d, run := newDevice(t), newOrder("run", record.Header{Subject: "pump"})
		d.openConsumer("valve", client.ConsumerOptions{})
		d.deliverOrders(run, newOrder("stop", record.Header{Subject: "pump", IssuedAt: 1, OneShot: true}),
			newOrder("flush", record.Header{Subject: "intake", OneShot: true}), newOrder("close", record.Header{Subject: "intake", IssuedAt: 1}))
		if d.expectPayloads("valve", "run", "stop", "flush", "close"); isDeleted {
			requireSuccess(t, d.consumers.Delete("valve"))
		}
		d.openConsumer("renamed", client.ConsumerOptions{})
		d.restart(func() {})
		d.expectPayloads("renamed", "close")
		d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
		d.openConsumer("archive", client.ConsumerOptions{IncludeRecovered: true})
		d.expectPayloads("archive", "run", "stop", "flush", "close")
	}
}

func TestJoinedGroupComparesSetpointAndCommandByIssueTime(t *testing.T) {
	d, flood := newDevice(t), []string{"flood"}
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders( // Each subject's orders arrive in the reverse of their issue times.
		newOrder("stop", record.Header{Subject: "pump", IssuedAt: 1, OneShot: true}), newOrder("run", record.Header{Subject: "pump", TargetGroups: flood}),
		newOrder("close", record.Header{Subject: "intake", IssuedAt: 1, TargetGroups: flood}), newOrder("flush", record.Header{Subject: "intake", OneShot: true}))
	d.expectPayloads("valve", "stop", "flush")
	d.restartWithGroups("flood")
	d.expectPayloads("valve", "close")
}

func TestJoinedGroupUndoesNoCommandWithSetpointBeyondSavedPosition(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(newOrder("stop", record.Header{Subject: "pump", IssuedAt: 1, OneShot: true}))
	d.deliverOrders(newOrder("close", record.Header{Subject: "intake", IssuedAt: 1, OneShot: true}))
	d.expectPayloads("valve", "stop", "close")
	d.deliverOrders(newOrder("open", record.Header{Subject: "intake", TargetGroups: []string{"flood"}}))
	d.deliverOrders(newOrder("notice", record.Header{}), newOrder("run", record.Header{Subject: "pump", TargetGroups: []string{"flood"}}))
	d.restartWithGroups("flood")
	d.expectPayloads("valve", "notice")
	d.expectProblems(client.ProblemCommandSkipped)
}

func TestIncludeSupersededGetsSetpointDespiteLaterCommand(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("archive", client.ConsumerOptions{IncludeSuperseded: true})
	d.deliverOrders(newOrder("run", record.Header{Subject: "pump", TargetGroups: []string{"flood"}}),
		newOrder("slow", record.Header{Subject: "pump", IssuedAt: 1, TargetGroups: []string{"north"}}),
		newOrder("stop", record.Header{Subject: "pump", IssuedAt: 2, OneShot: true}))
	d.expectPayloads("archive", "stop")
	d.restartWithGroups("flood")
	d.expectPayloads("archive", "run")
	d.expectProblems()
}

func TestLeavingAGroupUndoesNoRecoveredCommand(t *testing.T) {
	d, run, stop := newDeviceWithConsumer(t), newPumpSetpoint("run", 0), newPumpCommand("stop", 1, "valves")
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, run, stop)
	d.deliverOrders(run, stop)
	d.expectPayloads("valve")
	d.restartWithGroups("south")
	d.expectPayloads("valve")
	d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
	d.expectProblems(client.ProblemCommandSkipped)
}

func TestIncludeRecoveredUndoesNoCommandThatItCannotRepeat(t *testing.T) {
	recovered := eligibility.Assessment{History: eligibility.HistoryRecovered}
	expired := eligibility.Assessment{History: eligibility.HistoryRecovered, Expiry: eligibility.ExpiryReached}
	for _, isExpired := range []bool{false, true} {
		d, run, stop := newDevice(t), newPumpSetpoint("run", 0), newOrder("stop", record.Header{Subject: "pump", IssuedAt: 1, ExpiresAt: 60, OneShot: true})
		d.openConsumer("valve", client.ConsumerOptions{IncludeRecovered: true})
		d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered, MissingCommand: eligibility.MissingCommandAwaited}, run)
		d.deliverOrders(run)
		d.expectPayloads("valve")
		d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered, Hold: eligibility.HoldClock}, stop)
		d.deliverOrders(stop)
		d.setAssessment(recovered, run)
		if d.expectPayloads("valve"); isExpired {
			d.setAssessment(expired, stop)
			d.expectPayloads("valve")
			d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
		} else {
			d.setAssessment(recovered, stop)
			d.expectPayloads("valve", "run", "stop")
		}
	}
}

func TestNewNameWithIncludeRecoveredUndoesNoExpiredCommand(t *testing.T) {
	d, stop := newDeviceWithConsumer(t), newOrder("stop", record.Header{Subject: "pump", IssuedAt: 1, ExpiresAt: 60, OneShot: true})
	d.deliverOrders(newPumpSetpoint("run", 0), stop)
	d.expectPayloads("valve", "run", "stop")
	d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryReached}, stop)
	d.openConsumer("renamed", client.ConsumerOptions{IncludeRecovered: true})
	d.expectPayloads("renamed")
}

func TestPeerWithoutConsumersAnswersForASetpointThatACommandFollows(t *testing.T) {
	d, run, stop := newDevice(t), newPumpSetpoint("run", 0), newPumpCommand("stop", 1)
	d.deliverOrders(run, stop)
	d.expectOutcome(run, eligibility.OutcomeStored, client.ReasonNoConsumer)
	d.expectOutcome(stop, eligibility.OutcomeStored, client.ReasonNoConsumer)
}

func TestNewNameUndoesNoRecoveredCommandOfAFormerGroup(t *testing.T) {
	for _, test := range []struct {
		name      string
		isDeleted bool
	}{{"renamed", false}, {"renamed", true}, {"valve", true}} {
		d, run, stop := newDeviceWithConsumer(t), newPumpSetpoint("run", 0), newPumpCommand("stop", 1, "valves")
		d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, run, stop)
		d.deliverOrders(run, stop)
		d.expectPayloads("valve")
		if d.restartWithGroups("south"); test.isDeleted {
			requireSuccess(t, d.consumers.Delete("valve"))
		}
		d.openConsumer(test.name, client.ConsumerOptions{})
		d.restart(func() {})
		d.expectPayloads(test.name)
		d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
	}
}
