package delivery

import (
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

var (
	finalFailure       = client.Acknowledgement{Result: client.ResultFailed, Reason: "jammed"}
	retriedFailure     = client.Acknowledgement{Result: client.ResultFailed, Reason: "jammed", Retry: true}
	undeliveredFailure = client.Acknowledgement{Result: client.ResultFailed, Reason: "offline", Undelivered: true}
	undeliveredRetry   = client.Acknowledgement{Result: client.ResultFailed, Reason: "offline", Undelivered: true, Retry: true}
)

// acknowledgeAsBridge reports for the consumer "valve" with its epoch.
func (d *device) acknowledgeAsBridge(order credentials.Order, acknowledgement client.Acknowledgement) {
	d.t.Helper()
	acknowledgement.ID = order.ID.String()
	requireSuccess(d.t, d.consumers.Acknowledge("valve", d.consumers.List()[0].Epoch, acknowledgement))
}

// acknowledgeAsSubscriber reports for the consumer "valve" without an epoch.
func (d *device) acknowledgeAsSubscriber(order credentials.Order, acknowledgement client.Acknowledgement) {
	d.t.Helper()
	acknowledgement.ID = order.ID.String()
	requireSuccess(d.t, d.consumers.Acknowledge("valve", 0, acknowledgement))
}

// forwardAttempt takes order as the next one, and acknowledges it without a result.
func (d *device) forwardAttempt(order credentials.Order, attempt uint32) {
	d.t.Helper()
	d.expectAttempt(string(order.Payload), attempt)
	d.acknowledgeAsBridge(order, client.Acknowledgement{})
}

// newDeviceWithRequestedRetry returns a device whose subscriber has failed the setpoint "open" of "intake" once.
func newDeviceWithRequestedRetry(t *testing.T) (*device, credentials.Order) {
	d, setpoint := newDevice(t), newOrder("open", record.Header{Subject: "intake"})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(setpoint)
	d.forwardAttempt(setpoint, 1)
	d.acknowledgeAsSubscriber(setpoint, retriedFailure)
	return d, setpoint
}

func (d *device) deliverIntakeCommand(payload string, issuedAt int64) credentials.Order {
	command := newOrder(payload, record.Header{Subject: "intake", OneShot: true, IssuedAt: issuedAt})
	d.deliverOrders(command)
	return command
}

func TestForwardedRetryCanBeRepeatedUntilItIsDismissed(t *testing.T) {
	d, setpoint := newDeviceWithRequestedRetry(t)
	revision := ""
	expectRepetition := func(isExpected bool) {
		t.Helper()
		list, err := d.consumers.ListSubjects("valve", 0, revision)
		if requireSuccess(t, err); len(list.Subjects) != 1 || (list.Subjects[0].State == client.SubjectAcknowledged) != isExpected {
			t.Fatalf("list %+v, expected a new revision, and the state acknowledged: %t", list, isExpected)
		}
		revision = list.Revision
		list, err = d.consumers.GetSubject("valve", 0, "intake")
		if requireSuccess(t, err); (list.Subjects[0].Delivery != nil) != isExpected {
			t.Fatalf("subject %+v, expected a delivery: %t", list.Subjects[0], isExpected)
		}
	}
	expectRepetition(false)
	d.now += maxBackoff
	d.forwardAttempt(setpoint, 2)
	expectRepetition(true)
	d.restart(func() {})
	command := d.deliverIntakeCommand("flush", 1)
	d.expectAttempt("flush", 1)
	d.acknowledgeAsBridge(command, undeliveredRetry)
	expectRepetition(true)
	d.acknowledge(setpoint, client.ResultDismissed)
	expectRepetition(false)
}

func TestFailureOfASubscriberCountsOnceWhenItsRetriesEnd(t *testing.T) {
	for name, lastReport := range map[string]client.Acknowledgement{
		"applied": {Result: client.ResultApplied}, "failed": finalFailure, "dismissed": {Result: client.ResultDismissed}, "superseded": retriedFailure,
	} {
		t.Run(name, func(t *testing.T) {
			d, setpoint := newDeviceWithRequestedRetry(t)
			expectFailedCount := func(expected uint64) {
				t.Helper()
				if count := d.consumers.List()[0].FailedCount; count != expected {
					t.Fatalf("failed_count is %d, expected %d", count, expected)
				}
			}
			d.now += maxBackoff
			d.forwardAttempt(setpoint, 2)
			d.acknowledgeAsSubscriber(setpoint, retriedFailure)
			d.now += maxBackoff
			d.forwardAttempt(setpoint, 3)
			d.restart(func() {})
			expectFailedCount(0)
			d.acknowledgeAsSubscriber(setpoint, lastReport)
			d.acknowledgeAsSubscriber(setpoint, lastReport)
			d.deliverOrders(newOrder("close", record.Header{Subject: "intake", IssuedAt: 1}))
			d.now += maxBackoff
			if d.expectPayloads("valve", "close"); name == "applied" {
				expectFailedCount(0)
			} else {
				expectFailedCount(1)
			}
		})
	}
}

func TestRepeatedAcknowledgementOfABridgeKeepsTheRetry(t *testing.T) {
	d, setpoint := newDeviceWithRequestedRetry(t)
	d.restart(func() {})
	d.acknowledgeAsBridge(setpoint, client.Acknowledgement{})
	d.now += maxBackoff
	d.expectAttempt("open", 2)
}

func TestCommandThatASubscriberReportsAsUndeliveredEndsNoRetries(t *testing.T) {
	for _, isReportLate := range []bool{false, true} {
		t.Run(fmt.Sprint("late=", isReportLate), func(t *testing.T) {
			d, setpoint := newDeviceWithRequestedRetry(t)
			command := d.deliverIntakeCommand("flush", 1)
			if d.forwardAttempt(command, 1); isReportLate {
				d.now += maxBackoff
				d.expectPayloads("valve")
				d.restart(func() {})
			}
			d.acknowledgeAsSubscriber(command, undeliveredFailure)
			d.acknowledgeAsSubscriber(command, undeliveredFailure)
			d.now += maxBackoff
			d.forwardAttempt(setpoint, 2)
			d.expectOutcome(setpoint, eligibility.OutcomeFailed, "valve: jammed")
			d.expectPayloads("valve")
			if count := d.consumers.List()[0].FailedCount; count != 1 {
				t.Errorf("failed_count is %d, expected 1 for the command", count)
			}
		})
	}
}

func TestUndeliveredCommandResumesNoSetpointThatEndedForAnotherCause(t *testing.T) {
	for name, endSetpoint := range map[string]func(*device, credentials.Order){
		"dismissal":     func(d *device, setpoint credentials.Order) { d.acknowledge(setpoint, client.ResultDismissed) },
		"final failure": func(d *device, setpoint credentials.Order) { d.acknowledgeAsSubscriber(setpoint, finalFailure) },
		"other command": func(d *device, _ credentials.Order) { d.forwardAttempt(d.deliverIntakeCommand("stop", 2), 1) },
	} {
		t.Run(name, func(t *testing.T) {
			d, setpoint := newDeviceWithRequestedRetry(t)
			command := d.deliverIntakeCommand("flush", 1)
			d.forwardAttempt(command, 1)
			d.now += maxBackoff
			d.expectPayloads("valve")
			endSetpoint(d, setpoint)
			d.acknowledgeAsSubscriber(command, undeliveredFailure)
			d.now += maxBackoff
			d.expectPayloads("valve")
			if count := d.consumers.List()[0].FailedCount; count != 2 {
				t.Errorf("failed_count is %d, expected 1 for each of the two orders", count)
			}
		})
	}
}

func TestRetriedCommandWithholdsItsSetpointUnlessEveryAttemptWasUndelivered(t *testing.T) {
	for _, firstReport := range []client.Acknowledgement{undeliveredRetry, retriedFailure} {
		d, command := newDevice(t), newOrder("flush", record.Header{Subject: "intake", OneShot: true, IssuedAt: 1})
		d.openConsumer("valve", client.ConsumerOptions{OneShotRetry: client.OneShotRetryAlways})
		d.deliverOrders(command)
		d.forwardAttempt(command, 1)
		d.acknowledgeAsSubscriber(command, firstReport)
		d.now += maxBackoff
		d.expectAttempt("flush", 2)
		d.acknowledgeAsBridge(command, undeliveredRetry)
		d.now += maxBackoff
		d.forwardAttempt(command, 3)
		d.deliverOrders(newOrder("open", record.Header{Subject: "intake"}))
		d.expectPayloads("valve") // Attempt 3 may have an effect.
		if d.acknowledgeAsSubscriber(command, undeliveredFailure); firstReport.Undelivered {
			d.expectAttempt("open", 1)
		} else {
			d.expectPayloads("valve")
		}
	}
}
