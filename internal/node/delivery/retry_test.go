package delivery

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestFailedOrderIsRetriedWithBackoffUntilSupersededOrExpired(t *testing.T) {
	for _, ending := range []record.Header{{Subject: "intake", IssuedAt: 1}, {IssuedAt: 100}} {
		d := newDevice(t)
		d.openConsumer("valve", client.ConsumerOptions{IncludeSuperseded: true, IncludeExpired: true})
		order := newOrder("open", record.Header{Subject: "intake", ExpiresAt: 60})
		d.deliverOrders(order)
		for index, seconds := range []time.Duration{1, 2, 4, 8, 15, 15} {
			d.expectAttempt("open", uint32(index+1))
			d.acknowledge(order, client.ResultFailed)
			d.now += seconds*time.Second - 1
			d.deliverOrders(newOrder(fmt.Sprint(index), record.Header{}))
			d.expectPayloads("valve", fmt.Sprint(index))
			d.now++
			if deadline, exists := d.consumers.FindDeadline("valve"); !exists || deadline != d.now {
				t.Errorf("deadline %s, expected %s", deadline, d.now)
			}
		}
		d.restart(func() {})
		d.expectAttempt("open", 7)
		d.acknowledge(order, client.ResultFailed)
		d.expectProblems(client.ProblemOrderFailed)
		d.deliverOrders(newOrder("ending", ending))
		d.now += maxBackoff
		d.expectPayloads("valve", "ending")
		d.expectOutcome(order, eligibility.OutcomeFailed, "valve: jammed")
		d.expectProblems()
	}
}

func TestOneShotRetryPolicies(t *testing.T) {
	for policy, expected := range map[string][]string{
		"": {"interrupted"}, client.OneShotRetryNever: nil, client.OneShotRetryAlways: {"interrupted", "failed"},
	} {
		d, options := newDevice(t), client.ConsumerOptions{OneShotRetry: policy}
		d.openConsumer("valve", options)
		failed := newOrder("failed", record.Header{OneShot: true})
		d.deliverOrders(failed, newOrder("interrupted", record.Header{OneShot: true}))
		d.expectAttempt("failed", 1)
		d.acknowledge(failed, client.ResultFailed)
		d.expectAttempt("interrupted", 1)
		d.restart(func() {})
		d.openConsumer("valve", options)
		d.expectPayloads("valve", expected...)
		if unresolved := d.consumers.List()[0].Unresolved; len(unresolved)+len(expected) != 2 {
			t.Errorf("policy %q: unresolved %+v, expected every command that was not applied", policy, unresolved)
		}
	}
}

func TestDismissalEndsRetries(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	order := newOrder("open", record.Header{})
	d.deliverOrders(order)
	d.expectAttempt("open", 1)
	d.acknowledge(order, client.ResultFailed)
	d.now += maxBackoff
	d.expectAttempt("open", 2)
	d.acknowledge(order, client.ResultDismissed)
	d.acknowledge(order, client.ResultFailed)
	d.now += maxBackoff
	d.expectPayloads("valve")
	d.expectProblems()
}

func TestRunningOrdersBlockOnlyTheirSubjectsAndRetries(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	var order credentials.Order
	for index := range runningRetryLimit {
		order = newOrder("open", record.Header{Subject: fmt.Sprint(index)})
		d.deliverOrders(order)
		d.expectAttempt("open", 1)
		d.acknowledge(order, client.ResultFailed)
		d.now += defaultRetryDelay
		d.expectAttempt("open", 2)
		d.acknowledge(order, client.ResultRunning)
	}
	first := newOrder("start", record.Header{Subject: "pump"})
	d.deliverOrders(first)
	d.expectAttempt("start", 1)
	d.acknowledge(first, client.ResultRunning)
	failed := newOrder("failed", record.Header{})
	d.deliverOrders(newOrder("stop", record.Header{Subject: "pump", IssuedAt: 1}), failed)
	d.expectAttempt("failed", 1)
	d.acknowledge(failed, client.ResultFailed)
	d.deliverOrders(newOrder("close", record.Header{Subject: fmt.Sprint(runningRetryLimit - 1), IssuedAt: 1}), newOrder("other", record.Header{}))
	d.restart(func() {})
	d.expectPayloads("valve", "other")
	d.acknowledge(order, client.ResultFailed)
	d.now += maxBackoff
	d.expectPayloads("valve", "close", "failed")
	d.acknowledge(first, client.ResultApplied)
	d.expectPayloads("valve", "stop")
	d.openConsumer("valve", client.ConsumerOptions{})
	d.expectPayloads("valve", "open", "open", "open")
}

func TestConsumerIsDeadOnlyIfOrdersWaitForIt(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{Subjects: []string{"intake"}})
	d.deliverOrders(newOrder("other", record.Header{}))
	d.now += idleTimeout
	d.expectProblems()
	d.deliverOrders(newOrder("intake", record.Header{}))
	d.expectProblems(client.ProblemConsumerDead)
	d.expectAttempt("intake", 1)
	d.now += idleTimeout
	d.expectProblems()
	d.now += attemptTimeout
	d.expectProblems(client.ProblemConsumerDead)
}

func TestCommandOfUncertainHistoryIsSkippedAndReportedIfRetriesAreForbidden(t *testing.T) {
	d := newDevice(t)
	command, setpoint := newOrder("command", record.Header{OneShot: true}), newOrder("setpoint", record.Header{})
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryUncertain}, command, setpoint)
	d.deliverOrders(command, setpoint)
	d.expectOutcome(command, eligibility.OutcomeSkipped, ReasonUncertain)
	d.openConsumer("valve", client.ConsumerOptions{OneShotRetry: client.OneShotRetryNever})
	d.expectPayloads("valve", "setpoint")
	d.restart(func() {})
	d.expectOutcome(command, eligibility.OutcomeSkipped, ReasonUncertain)
	d.expectProblems(client.ProblemCommandSkipped)
	for name, options := range map[string]client.ConsumerOptions{"plain": {}, "replay": {OneShotRetry: client.OneShotRetryNever, IncludeRecovered: true}} {
		d.openConsumer(name, options)
		if delivery := d.takeNext(name); string(delivery.Payload) != "command" || delivery.Attempt != 2 {
			t.Errorf("consumer %s got %q, attempt %d, expected attempt 2 of the command", name, delivery.Payload, delivery.Attempt)
		}
	}
}

func TestOrderThatIsDismissedDuringAnAttemptDoesNotReturnAfterACrash(t *testing.T) {
	for _, isRunning := range []bool{false, true} {
		d, run := newDeviceWithConsumer(t), newPumpSetpoint("run", 0)
		d.deliverOrders(run)
		d.expectAttempt("run", 1)
		d.acknowledge(run, client.ResultFailed)
		d.now += maxBackoff
		if d.expectAttempt("run", 2); isRunning {
			d.acknowledge(run, client.ResultRunning)
		}
		d.acknowledge(run, client.ResultDismissed)
		d.restart(func() {})
		d.openConsumer("valve", client.ConsumerOptions{})
		d.now += maxBackoff
		d.expectPayloads("valve")
	}
}

func TestAttemptRisesWhenALapsedSetpointIsReopened(t *testing.T) {
	d, order := newDeviceWithConsumer(t), newOrder("close", record.Header{ExpiresAt: 10})
	d.deliverOrders(order)
	for attempt := uint32(1); attempt <= 3; attempt++ {
		d.expectAttempt("close", attempt)
		d.acknowledge(order, client.ResultFailed)
		d.now += maxBackoff
	}
	d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryReached}, order)
	d.expectPayloads("valve")
	d.restart(func() { clear(d.assessments) })
	d.log.config.IsCertainlyBefore = func(int64) bool { return true }
	d.expectAttempt("close", 4)
}
