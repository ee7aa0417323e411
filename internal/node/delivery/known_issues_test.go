package delivery

import (
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// checkNextPayload takes the next order of the consumer "valve". An empty expected means that there is none.
func (d *device) checkNextPayload(expected string) error {
	if payload := string(d.takeNext("valve").Payload); payload != expected {
		return fmt.Errorf("received %q, expected %q", payload, expected)
	}
	return nil
}

func (d *device) checkOutcome(order credentials.Order, expected eligibility.Outcome) error {
	if outcome, reason := d.consumers.FindResult(order.ID, d.log.config.Assess); outcome != expected {
		return fmt.Errorf("order %q: outcome %d with reason %q, expected %d", order.Payload, outcome, reason, expected)
	}
	return nil
}

func (d *device) checkNoProblem() error {
	if problems := d.consumers.ListProblems(); len(problems) > 0 {
		return fmt.Errorf("problems %+v, expected none", problems)
	}
	return nil
}

func TestRetryStartsWithinMaximumBackoffBesideRunningRetries(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	for index := range runningRetryLimit + 1 {
		order := newOrder("open", record.Header{Subject: fmt.Sprint(index)})
		d.deliverOrders(order)
		d.expectAttempt("open", 1)
		d.acknowledge(order, client.ResultFailed)
		if d.now += maxBackoff; index < runningRetryLimit {
			d.expectAttempt("open", 2)
			d.acknowledge(order, client.ResultRunning)
		}
	}
	knownbug.ExpectFailure(t, "C12", d.checkNextPayload("open"))
}

func TestLostConsumerGetsCurrentOrderAfterReopeningPeriod(t *testing.T) {
	d := newDevice(t)
	d.log.config.HasLostState = true
	d.deliverOrders(newOrder("close", record.Header{}))
	d.now += reopeningPeriod
	d.openConsumer("valve", client.ConsumerOptions{StartAtEnd: true})
	knownbug.ExpectFailure(t, "C15", d.checkNextPayload("close"))
}

func TestReturnToEarlierNameRepeatsNoCommand(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.openConsumer("renamed", client.ConsumerOptions{})
	d.deliverOrders(newOrder("dose", record.Header{OneShot: true}))
	d.expectPayloads("renamed", "dose")
	d.openConsumer("valve", client.ConsumerOptions{})
	knownbug.ExpectFailure(t, "Q11", d.checkNextPayload(""))
}

func TestLateCommandDoesNotFollowALaterSetpoint(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(newOrder("close", record.Header{Subject: "valve", IssuedAt: 1}))
	d.expectPayloads("valve", "close")
	d.deliverOrders(newOrder("open", record.Header{Subject: "valve", OneShot: true}))
	knownbug.ExpectFailure(t, "U12", d.checkNextPayload(""))
}

func TestSetpointFollowsCommandOfFastDraftingClock(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOrders(newPumpCommand("stop", 4)) // It was drafted at minute 0.
	d.expectPayloads("valve", "stop")
	d.deliverOrders(newPumpSetpoint("run", 1))
	knownbug.ExpectFailure(t, "Q23", d.checkNextPayload("run"))
}

func TestWipedStationUndoesNoCommandOfAFormerGroup(t *testing.T) {
	d, run, stop := newDeviceWithConsumer(t), newPumpSetpoint("run", 0), newPumpCommand("stop", 1, "flood") // The lost disk was in that group.
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, run, stop)
	d.deliverOrders(run, stop)
	knownbug.ExpectFailure(t, "G47", d.checkNextPayload(""))
}

// The slow-link schedules count this case as skipped_after_crash.
func TestCommandRunsAfterACrashInItsHandoutAndALaterOrder(t *testing.T) {
	d, flush := newDeviceWithConsumer(t), newPumpCommand("flush", 0)
	d.deliverOrders(flush)
	d.expectAttempt("flush", 1) // The response never reaches the consumer.
	d.restart(func() {})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.setAssessment(eligibility.Assessment{Hold: eligibility.HoldRepair}, flush)
	d.deliverOrders(newPumpSetpoint("run", 1))
	d.expectPayloads("valve", "run")
	d.setAssessment(eligibility.Assessment{}, flush)
	knownbug.ExpectFailure(t, "K14", d.checkNextPayload("flush"))
	d.expectOutcome(flush, eligibility.OutcomeSkipped, ReasonFollowedByOrder)
}

func TestSetpointRunsIfTheLaterCommandNeverRanAtTheStation(t *testing.T) {
	run, flush := newPumpSetpoint("run", 0, "flood"), newPumpCommand("flush", 1, "flood")
	for name, prepare := range map[string]func(*device){
		"off before a lost disk": func(d *device) {
			d.restartWithGroups("flood")
			d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, run, flush)
			d.deliverOrders(run, flush)
		},
		"joined group": func(d *device) {
			d.deliverOrders(run, flush)
			d.expectPayloads("valve")
			d.restartWithGroups("flood")
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeviceWithConsumer(t)
			prepare(d)
			knownbug.ExpectFailure(t, "Q52", d.checkNextPayload("run"))
			d.expectOutcome(run, eligibility.OutcomeSkipped, ReasonFollowedByCommand)
		})
	}
}

func TestCommandThatNeverRanIsNotReportedAsReversed(t *testing.T) {
	d, later := newDeviceWithConsumer(t), newPumpCommand("close", 1) // The station was off at its publication.
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, later)
	d.deliverOrders(later)
	d.expectPayloads("valve")
	d.acknowledge(later, client.ResultDismissed)
	d.expectProblems()
	d.deliverOrders(newPumpCommand("open", 0))
	d.expectPayloads("valve", "open")
	knownbug.ExpectFailure(t, "Q53", d.checkNoProblem())
}

func TestCommandThatRanOnlyBeforeTheImageIsNotSuspect(t *testing.T) {
	d, command := newDeviceWithConsumer(t), newPumpCommand("dose", 0)
	d.restartWithBaseRun(1) // This run reaches no witness, and the image follows it.
	d.deliverOrders(command)
	d.expectPayloads("valve", "dose")
	d.restartWithBaseRun(1)
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, command)
	d.detectRestore(1)
	knownbug.ExpectFailure(t, "K2", d.checkNoProblem())
}

func TestCommandOfABusySubjectLetsNoLaterCommandExpire(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.deliverOrders(newPumpCommand("stop", 0), newOrder("siren", record.Header{IssuedAt: 1, ExpiresAt: 2, OneShot: true}))
	delivery, _, err := d.consumers.TakeNext("valve", 0, "pump") // An unrelated bridge is stopping during its handler of that subject.
	if requireSuccess(t, err); string(delivery.Payload) != "siren" {
		err = fmt.Errorf("received %q, expected siren", delivery.Payload)
	}
	knownbug.ExpectFailure(t, "F75", err)
}

func TestRestoreReportsNoReversalThatALostDiskHasResolved(t *testing.T) {
	d, run := newDeviceWithConsumer(t), newPumpSetpoint("run", 1)
	d.deliverOrders(run)
	d.expectPayloads("valve", "run")
	d.deliverOrders(newPumpCommand("flush", 0))
	d.expectPayloads("valve", "flush")
	d.log.SetRestoreEpoch(1) // After this state's backup, a wiped disk has repeated run.
	d.expectPayloads("valve")
	var violation error
	if outcome, reason := d.consumers.FindResult(run.ID, d.log.config.Assess); outcome != eligibility.OutcomeApplied {
		violation = fmt.Errorf("outcome %d with reason %q, expected applied", outcome, reason)
	}
	knownbug.ExpectFailure(t, "Q84", violation)
}
