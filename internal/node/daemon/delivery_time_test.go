package daemon

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
)

func TestWrongClockDoesNotDateADeliveryOnceTheTimeIsKnown(t *testing.T) {
	t.Parallel()
	for _, clockError := range []time.Duration{40 * 24 * time.Hour, -time.Hour} {
		first := enrollPeer(t, 1).start()
		station := enrollPeer(t, 3, first, enrollPeer(t, 2, first).start())
		station.Now = func() time.Time { return time.Now().Add(clockError) }
		station.start().waitForStatus("the known time", func(status client.Status) bool { return !status.Evidence.EarliestTime.IsZero() })
		first.publishOrders(network.NewOrder("gate", time.Now().UnixMilli(), nil))
		station.waitForStatus("the order", func(status client.Status) bool { return status.OrderCount == 1 })
		if deliveredAt := station.readLog()[0].DeliveredAt; time.Since(deliveredAt.Time).Abs() > 10*time.Minute {
			t.Errorf("clock error %v: delivered at %s, expected about %s", clockError, deliveredAt, time.Now())
		}
	}
}
