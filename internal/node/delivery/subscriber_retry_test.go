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
