package daemon

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// Devices without a battery boot in 1970, and bad time sources jump either way.
// Systems that trusted the clock then failed handshakes, pruned their history or
// took old orders for new ones.
func TestWrongClockAfterBootChangesNothing(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	trueTime, startTime := time.UnixMilli(credentials.Epoch), time.Now()
	seed := enrollPeer(t, 1)
	seed.Now = func() time.Time { return trueTime.Add(time.Since(startTime)) }
	station := enrollPeer(t, 2, seed.start()).start()
	station.waitForOrderCount(0)
	seed.publishOrders(newOrder("old", -29*day, make([]byte, 5000)))
	station.waitForOrderCount(1)
	consumer, err := station.client.OpenConsumer(t.Context(), "valve", client.ConsumerOptions{StartAtEnd: true})
	requireSuccess(t, err)

	for index, clock := range []time.Time{time.Unix(0, 0), trueTime.Add(-day), trueTime.Add(365 * day)} {
		history := station.readLog()
		station.stop()
		station.Now = func() time.Time { return clock }
		station.start().waitForOrderCount(len(history))

		order := network.SignOrder(record.Header{
			Subject: fmt.Sprint("intake/", index), IssuedAt: credentials.Epoch, ExpiresAt: credentials.Epoch + time.Hour.Milliseconds(),
		}, []byte("close"))
		seed.publishOrders(order)
		station.waitForOrderCount(len(history) + 1)
		for index, entry := range station.readLog()[:len(history)] {
			if entry.Cursor != history[index].Cursor || entry.Unavailable != "" || entry.Expired {
				t.Errorf("clock %s: entry %+v, expected %+v", clock, entry, history[index])
			}
		}
		delivery, err := consumer.Next(t.Context())
		if err != nil || delivery.ID != order.ID.String() || delivery.Attempt != 1 || !delivery.DeliveredAt.Equal(clock) {
			t.Fatalf("clock %s: delivery %+v, error %v, expected the first attempt of order %s", clock, delivery, err, order.ID)
		}
		requireSuccess(t, consumer.Acknowledge(t.Context(), client.Acknowledgement{ID: delivery.ID}))
	}
}

func TestOnlyTrustedClockExpiresOrders(t *testing.T) {
	t.Parallel()
	station := enrollPeer(t, 1)
	station.Now = func() time.Time { return time.UnixMilli(credentials.Epoch + 2) }
	seed := enrollPeer(t, 2, station.start()).start()
	seed.publishOrders(network.SignOrder(record.Header{Subject: "a", IssuedAt: credentials.Epoch, ExpiresAt: credentials.Epoch + 1}, nil))
	station.waitForOrderCount(1)
	seed.stop() // Its clock would be the second one.
	for _, isTrusted := range []bool{false, true} {
		station.stop()
		station.Config.Clock.Trusted = isTrusted
		if isExpired := station.start().readLog()[0].Expired; isExpired != isTrusted {
			t.Errorf("clock.trusted %t: expired %t", isTrusted, isExpired)
		}
	}
}
