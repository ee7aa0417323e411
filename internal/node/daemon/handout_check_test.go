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

func TestForwardedOrderFromBeforeAStartIsHeldLikeAnyOther(t *testing.T) {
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
	if check := station.checkHandout(0, delivery.ID); check.State != client.HandoutHeld {
		t.Errorf("check %+v during the start's wait, expected a hold", check)
	}
	station.waitForStatus("the end of that hold", func(client.Status) bool { return station.checkHandout(0, delivery.ID).State == client.HandoutValid })
	if check := station.checkHandout(epoch, delivery.ID); check.State != client.HandoutValid {
		t.Errorf("check %+v of the bridge, expected the answer that its subscriber has got", check)
	}
}

func TestHandoutOfADeletedConsumerIsNotValid(t *testing.T) {
	t.Parallel()
	witness := enrollPeer(t, 1)
	witness.LossPercent = 0
	station := enrollPeer(t, 2, witness.start())
	station.LossPercent = 0
	station.start().waitForOrderCount(0)
	station.waitForEvidence()
	bridge := station.connectConsumer("bridge", client.ConsumerOptions{})
	station.issueOrder(record.Header{Subject: "intake"}, "open")
	delivery := station.requireNext(bridge, "open", 1)
	requireSuccess(t, client.New(string(station.Directory)).DeleteConsumer(t.Context(), "bridge"))
	time.Sleep(200 * time.Millisecond) // The daemon's last answer counts for 100 ms.
	if check, err := bridge.CheckHandout(t.Context(), &delivery); !client.HasCode(err, client.CodeNotFound) {
		t.Errorf("check %+v and error %v, expected the code %s", check, err, client.CodeNotFound)
	}
}
