package delivery

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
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
