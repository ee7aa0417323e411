package delivery

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

func TestFailureOfAForwardedOrderIsRetriedWithBackoff(t *testing.T) {
	d, order := newDevice(t), newOrder("open", record.Header{Subject: "intake"})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(order)
	for index, seconds := range []time.Duration{1, 2, 4} {
		d.expectAttempt("open", uint32(index+1))
		d.acknowledge(order, client.ResultNone)
		d.restart(func() {})
		d.acknowledge(order, client.ResultFailed)
		d.acknowledge(order, client.ResultFailed) // A repeated request changes nothing.
		d.now += seconds*time.Second - 1
		d.expectPayloads("valve")
		d.now++
	}
	d.expectPayloads("valve", "open")
	d.expectProblems()
}

func TestFailureOfAForwardedOrderRepeatsNoCommandAndUndoesNoLaterOrder(t *testing.T) {
	setpoint, command := record.Header{Subject: "intake"}, record.Header{Subject: "intake", OneShot: true}
	for _, headers := range [][2]record.Header{{setpoint, setpoint}, {setpoint, command}, {command, {Subject: "other"}}} {
		headers[1].IssuedAt = 1
		d, order := newDevice(t), newOrder("first", headers[0])
		d.openConsumer("valve", client.ConsumerOptions{})
		d.deliverOrders(order)
		d.expectAttempt("first", 1)
		d.acknowledge(order, client.ResultNone)
		d.deliverOrders(newOrder("second", headers[1]))
		d.expectPayloads("valve", "second")
		d.acknowledge(order, client.ResultFailed)
		d.now += maxBackoff
		d.expectPayloads("valve")
		d.expectOutcome(order, eligibility.OutcomeFailed, "valve: jammed")
		if status := d.consumers.List()[0]; status.FailedCount != 1 || status.UnreadCount != 0 {
			t.Errorf("status %+v, expected one final failure", status)
		}
	}
}

func TestForwardingOfARetryKeepsTheFailureOfTheSubscriber(t *testing.T) {
	d, order := newDevice(t), newOrder("open", record.Header{Subject: "intake"})
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(order)
	report := func(result client.Result) {
		t.Helper()
		if err := d.consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: order.ID.String(), Result: result, Reason: "torque limit", Retry: result == client.ResultFailed}); err != nil {
			t.Fatal(err)
		}
	}
	forward := func(attempt uint32, result client.Result) {
		t.Helper()
		d.now += maxBackoff
		d.expectAttempt("open", attempt)
		if err := d.consumers.Acknowledge("valve", d.consumers.List()[0].Epoch, client.Acknowledgement{ID: order.ID.String(), Result: result, Retry: result == client.ResultFailed}); err != nil {
			t.Fatal(err)
		}
	}
	forward(1, client.ResultNone)
	report(client.ResultFailed)
	forward(2, client.ResultFailed) // The broker is down.
	for attempt := uint32(3); attempt <= 4; attempt++ {
		forward(attempt, client.ResultNone)
		d.restart(func() {})
		d.expectOutcome(order, eligibility.OutcomeFailed, "valve: torque limit")
		d.now += maxBackoff
		d.expectPayloads("valve")
		report(client.ResultFailed)
	}
	forward(5, client.ResultNone)
	report(client.ResultDismissed)
	report(client.ResultFailed)
	d.now += maxBackoff
	d.expectPayloads("valve")
	report(client.ResultApplied)
	d.expectOutcome(order, eligibility.OutcomeApplied, "")
}
