package delivery

import (
	"fmt"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func TestRestoreThatWitnessesDetectEndsEarlierAttemptsOnce(t *testing.T) {
	d := newDevice(t)
	first, second := newOrder("open", record.Header{Subject: "intake"}), newOrder("close", record.Header{Subject: "intake", IssuedAt: 1})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(first)
	d.expectAttempt("open", 1)
	d.acknowledge(first, client.ResultRunning)
	d.restart(func() {})
	d.deliverOrders(second)
	d.expectPayloads("valve")
	d.log.SetRestoreEpoch(7)
	d.expectPayloads("valve")
	if d.now, _ = d.consumers.FindDeadline("valve"); d.now != idleTimeout {
		t.Errorf("deadline %s, expected %s", d.now, idleTimeout)
	}
	d.expectAttempt("close", 1)
	d.acknowledge(second, client.ResultRunning)
	d.restart(func() {})
	d.log.SetRestoreEpoch(7)
	d.expectPayloads("valve")
}

func TestLateDetectionOfRestoreKeepsAttemptAcrossRestart(t *testing.T) {
	d, order := newDeviceWithConsumer(t), newOrder("open", record.Header{})
	d.deliverOrders(order)
	d.expectAttempt("open", 1)
	d.acknowledge(order, client.ResultRunning)
	d.restart(func() {})
	d.log.SetRestoreEpoch(7) // The restore preceded the first start.
	d.expectPayloads("valve")
	d.acknowledge(order, client.ResultRunning)
	d.now += idleTimeout
	d.expectPayloads("valve")
}

// checkRestoredResult restores a backup with an applied setpoint of minute 1, a command of minute 3, and a setpoint of another group.
func checkRestoredResult(t *testing.T, otherIssuedAt int64) error {
	d, setpoint := newDeviceWithConsumer(t), newPumpSetpoint("open", 1, "pumps")
	d.deliverOrders(newPumpSetpoint("close", otherIssuedAt, "south"), setpoint, newPumpCommand("flush", 3))
	d.expectPayloads("valve", "open", "flush")
	d.createBackup()()
	d.expectPayloads("valve")
	if outcome, reason := d.consumers.FindResult(setpoint.ID, d.log.config.Assess); outcome != eligibility.OutcomeApplied {
		return fmt.Errorf("outcome %d with reason %q, expected %d", outcome, reason, eligibility.OutcomeApplied)
	}
	d.expectProblems()
	return nil
}

func TestRestoreKeepsResultIfCommandFollowedSetpointOfOtherGroup(t *testing.T) {
	requireSuccess(t, checkRestoredResult(t, 0))
	requireSuccess(t, checkRestoredResult(t, 2))
}

func TestRestoreKeepsResultIfSetpointOfOtherGroupFollowedCommand(t *testing.T) {
	knownbug.ExpectFailure(t, "G48", checkRestoredResult(t, 4))
}

func TestRestoredSetpointIsPendingWhileItsConsumerIsDown(t *testing.T) {
	for _, history := range []eligibility.History{eligibility.HistoryNew, eligibility.HistoryRecovered} {
		d, own, other := newDeviceWithConsumer(t), newPumpSetpoint("close", 0, "pumps"), newPumpSetpoint("open", 1, "south")
		d.deliverOrders(own)
		d.expectPayloads("valve", "close")
		d.createBackup()()
		d.setAssessment(eligibility.Assessment{History: history}, other)
		d.deliverOrders(other)
		if d.now += idleTimeout; history == eligibility.HistoryRecovered {
			d.expectOutcome(own, eligibility.OutcomePending, "valve")
			d.expectProblems(client.ProblemConsumerDead)
			d.expectPayloads("valve", "close")
		}
		d.expectOutcome(own, eligibility.OutcomeApplied, "")
		d.expectProblems()
	}
}

func TestRestoreRepeatsSetpointIfOnlyACommandOfItsOwnGroupFollowedTheOtherSetpoint(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOrders(newPumpSetpoint("open", 0, "south"), newPumpCommand("flush", 1, "pumps"), newPumpSetpoint("close", 2, "pumps"))
	d.expectPayloads("valve", "flush", "close")
	d.createBackup()() // In south, the consumer would have got "open".
	d.expectPayloads("valve", "close")
}

func TestSkipAfterARestoreCanBeDismissedWhileItsConsumerIsDown(t *testing.T) {
	d, own, other := newDeviceWithConsumer(t), newPumpSetpoint("open", 0, "pumps"), newPumpSetpoint("close", 2, "south")
	d.deliverOrders(own, newPumpCommand("flush", 1))
	d.expectPayloads("valve", "open", "flush")
	d.createBackup()()
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, other)
	d.deliverOrders(other)
	d.expectProblems(client.ProblemCommandSkipped)
	d.acknowledge(own, client.ResultDismissed)
	d.expectProblems()
	d.expectPayloads("valve")
	d.expectProblems()
}

func TestRestoreHidesNoReversalByACommandOfTheLostDisk(t *testing.T) {
	for _, isOneShot := range []bool{false, true} {
		d, later, late := newDeviceWithConsumer(t), newOrder("close", record.Header{Subject: "pump", IssuedAt: 1, OneShot: isOneShot}), newPumpCommand("open", 0)
		d.deliverOrders(later)
		d.expectPayloads("valve", "close")
		d.createBackup()()
		d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, later, late)
		d.deliverOrders(late)
		d.expectOutcome(later, eligibility.OutcomeFailed, "valve: "+ReasonReversed) // The consumer is down.
		d.expectPayloads("valve")
		d.restart(func() {})
		d.acknowledge(late, client.ResultDismissed)
		d.expectProblems(client.ProblemOrderReversed)
		d.acknowledge(later, client.ResultDismissed)
		d.expectPayloads("valve")
		d.expectProblems()
	}
}

func TestRecoveredCommandReversesNoSetpointThatWasRepeatedAfterTheLoss(t *testing.T) {
	d, setpoint, command := newDeviceWithConsumer(t), newPumpSetpoint("close", 1), newPumpCommand("open", 0)
	d.createBackup()()
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, setpoint, command)
	d.deliverOrders(setpoint)
	d.expectPayloads("valve", "close")
	d.deliverOrders(command)
	d.expectPayloads("valve")
	d.expectOutcome(setpoint, eligibility.OutcomeApplied, "")
}

func TestSurveyAfterARestoreAssessesUnreadCommandsIndependentlyOfItsOrderCount(t *testing.T) {
	const orderCount = 40
	for _, subjectCount := range []int{1, orderCount} {
		d := newDeviceWithConsumer(t)
		var applied, unread []credentials.Order
		for index := range orderCount {
			subject := fmt.Sprint(index % subjectCount)
			applied = append(applied, newOrder("dose", record.Header{Subject: subject, IssuedAt: int64(index), OneShot: true}))
			unread = append(unread, newOrder("flush", record.Header{Subject: subject, IssuedAt: int64(orderCount + index), OneShot: true}))
		}
		d.deliverOrders(applied...)
		d.expectPayloads("valve", slices.Repeat([]string{"dose"}, orderCount)...)
		d.createBackup()()
		d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, slices.Concat(applied, unread)...)
		d.deliverOrders(unread...)
		assessmentCount := 0
		for _, order := range applied {
			outcome, _ := d.consumers.FindResult(order.ID, func(id record.OrderID, _ []string) eligibility.Assessment {
				assessmentCount++
				return d.assessments[id]
			})
			if outcome != eligibility.OutcomeApplied {
				t.Errorf("outcome %d, expected applied", outcome)
			}
		}
		if limit := 5 * orderCount; assessmentCount > limit {
			t.Errorf("%d subjects: %d assessments, expected at most %d", subjectCount, assessmentCount, limit)
		}
	}
}
