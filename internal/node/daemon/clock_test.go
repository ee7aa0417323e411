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
	trueTime, seed := time.Now(), enrollPeer(t, 1).start()
	station := enrollPeer(t, 3, seed, enrollPeer(t, 2, seed).start()).start()
	station.waitForOrderCount(0)
	seed.publishOrders(network.NewOrder("old", trueTime.Add(-29*day).UnixMilli(), make([]byte, 5000)))
	station.waitForOrderCount(1)
	consumer, err := station.client.OpenConsumer(t.Context(), "valve", client.ConsumerOptions{StartAtEnd: true})
	requireSuccess(t, err)

	for index, clock := range []time.Time{time.Unix(0, 0), trueTime.Add(-day), trueTime.Add(365 * day)} {
		history := station.readLog()
		station.stop()
		startTime := time.Now()
		station.Now = func() time.Time { return clock.Add(time.Since(startTime)) }
		seed.client.SkipsConfirmation = true
		order := seed.issueOrder(record.Header{Subject: fmt.Sprint("intake/", index), ExpiresAt: trueTime.Add(time.Hour).UnixMilli()}, "close")
		station.start().waitForStatus("only the report of the clock", func(status client.Status) bool {
			isReported := len(status.Problems) == 1 && hasProblem(status, client.ProblemClockWrong)
			if clock.Unix() == 0 { // Such a clock is not set, which is normal for a device without a battery.
				isReported = status.Healthy
			}
			return status.Synchronized && status.OrderCount == uint64(len(history)+1) && isReported
		})
		for index, entry := range station.readLog()[:len(history)] {
			if entry.Cursor != history[index].Cursor || entry.Unavailable != "" || entry.Expired {
				t.Errorf("clock %s: entry %+v, expected %+v", clock, entry, history[index])
			}
		}
		delivery, err := consumer.Next(t.Context())
		if err != nil || delivery.ID != order.ID.String() || delivery.Attempt != 1 {
			t.Fatalf("clock %s: delivery %+v, error %v, expected the first attempt of order %s", clock, delivery, err, order.ID)
		}
		requireSuccess(t, consumer.Acknowledge(t.Context(), client.Acknowledgement{ID: delivery.ID}))
	}
}

func TestOnlyATrustedOrSynchronizedClockExpiresOrdersByItself(t *testing.T) {
	t.Parallel()
	station := enrollPeer(t, 1).start()
	station.storeOrders(network.SignOrder(record.Header{Subject: "a", IssuedAt: credentials.Epoch, ExpiresAt: credentials.Epoch + 1}, nil))
	for _, clock := range []struct{ isTrusted, isSynchronized bool }{{}, {isTrusted: true}, {isSynchronized: true}} {
		station.stop()
		station.Config.Clock.Trusted, station.IsClockSynchronized = clock.isTrusted, func() bool { return clock.isSynchronized }
		expected := clock.isTrusted || clock.isSynchronized
		if order := station.start().readLog()[0]; order.Expired != expected || order.ExpiryUnknown == expected {
			t.Errorf("clock %+v: expired %t, expiry unknown %t", clock, order.Expired, order.ExpiryUnknown)
		}
	}
}
