package delivery

import (
	"errors"
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func TestCommandDoesNotOvertakeOneThatWaitsForItsSubject(t *testing.T) {
	d, running := newDevice(t), newOrder("speed", record.Header{Subject: "pump"})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(running)
	d.expectAttempt("speed", 1)
	d.acknowledge(running, client.ResultRunning)
	d.deliverOrders(newOrder("stop pump", record.Header{Subject: "pump", OneShot: true}), newOrder("close valve", record.Header{Subject: "valve", OneShot: true}),
		newOrder("valve mode", record.Header{Subject: "valve"}), newOrder("notice", record.Header{}))
	d.expectPayloads("valve", "notice")
	d.acknowledge(running, client.ResultApplied)
	d.expectPayloads("valve", "stop pump", "close valve", "valve mode")
}

func TestCommandDoesNotOvertakeOneWhoseHoldEndedBeforeRescan(t *testing.T) {
	d, first := newDevice(t), newOrder("first", record.Header{OneShot: true})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.setAssessment(eligibility.Assessment{Hold: eligibility.HoldClock}, first)
	d.deliverOrders(first)
	d.expectPayloads("valve")
	clear(d.assessments)
	d.deliverOrders(newOrder("second", record.Header{OneShot: true}))
	d.expectPayloads("valve", "first", "second")
}

func TestRunningFirstAttemptsDelayNoRetry(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	for index := range runningRetryLimit {
		order := newOrder(fmt.Sprint(index), record.Header{})
		d.deliverOrders(order)
		d.takeNext("valve")
		d.acknowledge(order, client.ResultRunning)
	}
	order := newOrder("failed", record.Header{})
	d.deliverOrders(order)
	d.expectAttempt("failed", 1)
	d.acknowledge(order, client.ResultFailed)
	d.now += defaultRetryDelay
	d.expectAttempt("failed", 2)
}

func TestFailedSaveOfSkipIsRepeated(t *testing.T) {
	var storage memoryStorage
	assessment := eligibility.Assessment{Expiry: eligibility.ExpiryReached}
	config := Config{Assess: func(record.OrderID, []string) eligibility.Assessment { return assessment }}
	consumers, command := storage.startConsumers(t, config), newEntry(1, "siren")
	command.OneShot, command.ExpiresAt = true, 2
	storage.appendEntry(command)
	saved := storage.states["consumer.valve"]
	for _, storage.writeError = range []error{errors.New("no space"), nil} {
		storage.states["consumer.valve"] = saved
		_, _, err := consumers.TakeNext("valve", 0)
		requireSuccess(t, err)
	}
	assessment.Expiry = eligibility.ExpiryUnknown
	if _, isFound, err := storage.startConsumers(t, config).TakeNext("valve", 0); isFound || err != nil {
		t.Errorf("found %t, error %v, expected the expired command to stay skipped", isFound, err)
	}
}

func TestUnstartedCommandIsFirstAttemptOfNextProcess(t *testing.T) {
	d, options := newDevice(t), client.ConsumerOptions{OneShotRetry: client.OneShotRetryNever}
	d.openConsumer("valve", options)
	command := newOrder("siren", record.Header{OneShot: true})
	d.deliverOrders(command, newOrder("horn", record.Header{OneShot: true}))
	d.expectAttempt("siren", 1)
	d.acknowledge(command, "unstarted")
	d.acknowledge(command, "unstarted")
	d.restart(func() {})
	d.openConsumer("valve", options)
	d.expectAttempt("siren", 1)
}

func TestFailureOfForwardingReplacesNoResultOfSubscriber(t *testing.T) {
	d, order := newDevice(t), newOrder("close", record.Header{})
	epoch := d.openConsumer("valve", client.ConsumerOptions{}).Epoch
	d.deliverOrders(order)
	d.expectAttempt("close", 1)
	d.acknowledge(order, client.ResultApplied)
	requireSuccess(t, d.consumers.Acknowledge("valve", epoch, client.Acknowledgement{ID: order.ID.String(), Result: client.ResultFailed, Retry: true}))
	d.expectOutcome(order, eligibility.OutcomeApplied, "")
	d.expectProblems()
}

func TestRepeatedAcknowledgementEndsNoLaterAttempt(t *testing.T) {
	d, order := newDevice(t), newOrder("close", record.Header{})
	epoch := d.openConsumer("valve", client.ConsumerOptions{}).Epoch
	d.deliverOrders(order)
	failure := client.Acknowledgement{ID: order.ID.String(), Attempt: 1, Result: client.ResultFailed, Retry: true}
	d.expectAttempt("close", 1)
	requireSuccess(t, d.consumers.Acknowledge("valve", epoch, failure))
	d.restart(func() {})
	d.expectAttempt("close", 2)
	requireSuccess(t, d.consumers.Acknowledge("valve", epoch, failure))
	d.acknowledge(order, client.ResultRunning)
}

func TestCommandRunsExactlyOnceWhereverItsConsumerCrashes(t *testing.T) {
	var violation error
	for _, runCount := range []int{0, 1} { // The crash precedes or follows the action.
		d, options := newDevice(t), client.ConsumerOptions{OneShotRetry: client.OneShotRetryNever}
		d.openConsumer("valve", options)
		d.deliverOrders(newOrder("dose", record.Header{OneShot: true}))
		d.expectAttempt("dose", 1)
		if d.openConsumer("valve", options); d.takeNext("valve").Attempt > 0 {
			runCount++
		}
		if runCount != 1 {
			violation = fmt.Errorf("the command ran %d times, expected 1", runCount)
		}
	}
	knownbug.ExpectFailure(t, "K14", violation)
}
