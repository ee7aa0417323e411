package daemon

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

func TestDeliveryStatesRemainingLifetimeByWitnessClocks(t *testing.T) {
	t.Parallel()
	first := enrollPeer(t, 1).start()
	second := enrollPeer(t, 2, first).start()
	station := enrollPeer(t, 3, first, second)
	station.Now = func() time.Time { return time.Now().Add(2 * time.Hour) }
	_, err := station.start().consumers.Open("valve", client.ConsumerOptions{})
	requireSuccess(t, err)
	first.publishOrders(network.SignOrder(record.Header{Subject: "a", IssuedAt: time.Now().UnixMilli(), ExpiresAt: time.Now().Add(time.Hour).UnixMilli()}, nil))
	delivery, _, err := station.consumers.Next(t.Context(), "valve", 0)
	if seconds := delivery.ExpiresInSeconds; err != nil || seconds == nil || *seconds < 3000 || *seconds > 3660 {
		t.Errorf("delivery %+v, error %v, expected expires_in_s of about 3600", delivery, err)
	}
}
