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
	d.expectAttempt("close", 1)
	d.acknowledge(second, client.ResultRunning)
	d.restart(func() {})
	d.log.SetRestoreEpoch(7)
	d.expectPayloads("valve")
}
