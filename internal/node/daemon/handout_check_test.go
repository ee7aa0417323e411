package daemon

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

func (p *testPeer) checkHandout(epoch uint64, id string) client.HandoutCheck {
	p.t.Helper()
	check, err := p.consumers.CheckHandout("bridge", epoch, id, 0)
	requireSuccess(p.t, err)
	return check
}

func TestForwardedOrderFromBeforeAStartWaitsForTheCatchUp(t *testing.T) {
	t.Parallel()
	witness := enrollPeer(t, 1)
	witness.LossPercent = 0
	station := enrollPeer(t, 2, witness.start())
	station.LossPercent = 0
	station.start().waitForOrderCount(0)
	station.waitForEvidence()
	bridge := station.connectConsumer("bridge", client.ConsumerOptions{AwaitsResult: true})
	station.issueOrder(record.Header{Subject: "intake"}, "open")
	delivery := station.requireNext(bridge, "open", 1)
	requireSuccess(t, bridge.Acknowledge(t.Context(), delivery.BuildAcknowledgement(client.ResultNone)))
	if check := station.checkHandout(0, delivery.ID); check.State != client.HandoutValid || check.Rank != delivery.Rank {
		t.Fatalf("check %+v, expected a valid handout with the rank %s", check, delivery.Rank)
	}
	station.stop()
	witness.stop()
	epoch := station.start().consumers.List()[0].Epoch
	// The bridge's own check shows the end of the start's wait.
	for deadline := time.Now().Add(2 * liveDeadline); ; time.Sleep(10 * time.Millisecond) {
		if check := station.checkHandout(epoch, delivery.ID); check.State == client.HandoutValid {
			break
		} else if check.State != client.HandoutHeld || time.Now().After(deadline) {
			t.Fatalf("check %+v, expected a hold that ends", check)
		}
	}
	if check := station.checkHandout(0, delivery.ID); check.State != client.HandoutHeld {
		t.Errorf("check %+v before any catch-up, expected a hold", check)
	}
	station.waitForStatus("the end of that hold", func(client.Status) bool { return station.checkHandout(0, delivery.ID).State == client.HandoutValid })
}
