package delivery

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

// A handler runs a one-shot command only as attempt 1.
func TestOnlyAnUnreceivedCommandIsAFirstAttemptAgain(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.deliverOrders(newOrder("siren", record.Header{OneShot: true}))
	requireSuccess(t, d.consumers.WithdrawDelivery("valve", d.takeNext("valve")))
	d.restart(func() {})
	first := d.takeNext("valve")
	if string(first.Payload) != "siren" || first.Attempt != 1 {
		t.Fatalf("received %q, attempt %d after a withdrawal, expected attempt 1 of the command", first.Payload, first.Attempt)
	}
	d.expectAttempt("siren", 2)
	requireSuccess(t, d.consumers.WithdrawDelivery("valve", first))
	d.expectAttempt("siren", 3)
}
