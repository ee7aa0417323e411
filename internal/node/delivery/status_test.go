package delivery

import (
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

func TestCommandStaysUnresolvedAfterItsReasonIsDiscarded(t *testing.T) {
	for _, expected := range []client.ProblemCode{client.ProblemOrderFailed, client.ProblemCommandSkipped} {
		d := newDevice(t)
		d.openConsumer("valve", client.ConsumerOptions{})
		for index := range maxReportCount + 1 {
			order := newOrder(fmt.Sprint(index), record.Header{OneShot: true})
			if expected == client.ProblemCommandSkipped {
				d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, order)
			}
			if d.deliverOrders(order); d.takeNext("valve").Attempt > 0 {
				d.acknowledge(order, client.ResultFailed)
			}
			if index > 0 {
				d.acknowledge(order, client.ResultDismissed)
			}
		}
		d.restart(func() {})
		d.expectProblems(expected)
		first, _ := d.store.GetEntry(1)
		requireSuccess(t, d.consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: first.ID.String(), Result: client.ResultDismissed}))
		d.expectProblems()
	}
}

func TestStateWithoutUnresolvedSetKeepsItsProblemsAndDismissals(t *testing.T) {
	d := newDevice(t)
	for _, payload := range []string{"evicted", "dismissed", "failed", "skipped"} {
		d.deliverOrders(newOrder(payload, record.Header{OneShot: true}))
	}
	d.log.config.LogEpoch = 0
	consumers, err := LoadConsumers(d.log, map[string][]byte{"consumer.valve": []byte(`{"version":2,"epoch":1,"position":4,"failed":[[1,3]],
		"failures":[{"sequence":2,"dismissed":true},{"sequence":3}],"skipped_commands":[{"sequence":4,"reason":"expired"}]}`)})
	requireSuccess(t, err)
	var subjects string
	for _, order := range consumers.List()[0].Unresolved {
		subjects += order.Subject + " "
	}
	if expected := "evicted failed skipped "; subjects != expected {
		t.Errorf("unresolved subjects %q, expected %q", subjects, expected)
	}
}

func TestExpiryOfUnreadCommandEndsNoProblem(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	setpoint, command := newOrder("level", record.Header{ExpiresAt: 1}), newOrder("siren", record.Header{OneShot: true, ExpiresAt: 1})
	d.deliverOrders(setpoint, command)
	d.now += idleTimeout
	d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryReached}, setpoint, command)
	d.expectProblems(client.ProblemConsumerDead, client.ProblemCommandSkipped)
	d.acknowledge(command, client.ResultDismissed)
	d.expectProblems(client.ProblemCommandSkipped)
	d.acknowledge(setpoint, client.ResultDismissed)
	d.restart(func() {})
	d.expectPayloads("valve")
	d.expectProblems()
}

func TestConsumerThatIsOnlyOpenedBecomesDead(t *testing.T) {
	d := newDevice(t)
	d.deliverOrders(newOrder("close", record.Header{}))
	for range 3 {
		d.openConsumer("valve", client.ConsumerOptions{})
		d.now += idleTimeout / 2
	}
	d.expectProblems(client.ProblemConsumerDead)
}

func TestResultOfOneConsumerHidesNoSkipOfAnother(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("display", client.ConsumerOptions{})
	d.openConsumer("pump", client.ConsumerOptions{Subjects: []string{"pump"}})
	d.openConsumer("valve", client.ConsumerOptions{StartAtEnd: true})
	applied := newOrder("open", record.Header{Subject: "intake"})
	d.deliverOrders(applied)
	d.expectPayloads("display", "open")
	d.expectPayloads("valve", "open")
	missed := newOrder("close", record.Header{Subject: "intake", IssuedAt: 1, ExpiresAt: 2})
	d.deliverOrders(missed)
	d.expectPayloads("display", "close")
	d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryReached}, missed)
	d.expectOutcome(missed, eligibility.OutcomeSkipped, ReasonExpired)
	d.expectPayloads("valve")
	d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryUnknown}, missed)
	d.expectOutcome(missed, eligibility.OutcomeSkipped, ReasonExpired)

	d.openConsumer("late", client.ConsumerOptions{})
	d.expectOutcome(applied, eligibility.OutcomeApplied, "")
}

func TestSkippedSetpointIsProblemWhileItIsCurrent(t *testing.T) {
	d, order := newDevice(t), newOrder("close", record.Header{Subject: "intake", IssuedAt: 1, ExpiresAt: 2})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryReached}, order)
	d.deliverOrders(newOrder("open", record.Header{Subject: "intake"}), order)
	d.expectPayloads("valve")
	d.restart(func() {})
	d.expectProblems(client.ProblemCommandSkipped)
	d.deliverOrders(newOrder("close again", record.Header{Subject: "intake", IssuedAt: 3}))
	d.expectPayloads("valve", "close again")
	d.expectProblems()
}

func TestReportOfOldCommandLastsForWholePeriod(t *testing.T) {
	for _, problem := range []client.ProblemCode{client.ProblemOrderFailed, client.ProblemCommandSkipped} {
		d, command := newDeviceWithConsumer(t), newOrder("dose", record.Header{OneShot: true, ExpiresAt: 72 * 60})
		d.deliverOrders(newOrder("notice", record.Header{IssuedAt: 30 * 60}))
		d.expectPayloads("valve", "notice")
		if d.deliverOrders(command); problem == client.ProblemOrderFailed {
			d.expectAttempt("dose", 1)
			d.acknowledge(command, client.ResultFailed)
		} else {
			d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, command)
		}
		d.deliverOrders(newOrder("later", record.Header{IssuedAt: 30*60 + 1}))
		d.expectPayloads("valve", "later")
		d.restart(func() {})
		d.deliverOrders(newOrder("before the end", record.Header{IssuedAt: 53 * 60}))
		d.expectProblems(problem)
		d.deliverOrders(newOrder("after the end", record.Header{IssuedAt: 55 * 60}))
		d.expectProblems()
	}
}

func TestAcknowledgementWithoutResultCountsAfterReopening(t *testing.T) {
	d, command := newDeviceWithConsumer(t), newOrder("dose", record.Header{OneShot: true})
	d.deliverOrders(command)
	d.expectAttempt("dose", 1)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.acknowledge(command, client.ResultNone)
	d.expectOutcome(command, eligibility.OutcomeStored, "")
	d.openConsumer("renamed", client.ConsumerOptions{})
	d.expectPayloads("renamed")
}
