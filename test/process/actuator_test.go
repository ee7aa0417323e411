package process

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// requireActions requires the default consumer of station to get exactly the expected orders before a newly published one.
func (c *cluster) requireActions(station *localcluster.Peer, expected ...credentials.Order) {
	c.t.Helper()
	ctx := newContext(c.t, catchUpDeadline)
	consumer, err := station.Client.OpenConsumer(ctx, "actuator", client.ConsumerOptions{})
	requireSuccess(c.t, err)
	requireNext := func(order credentials.Order) {
		c.t.Helper()
		delivery, err := consumer.Next(ctx)
		if err != nil || delivery.ID != order.ID.String() {
			c.t.Fatalf("the consumer got %.20q, error %v, expected %.20q", delivery.Payload, err, order.Payload)
		}
		requireSuccess(c.t, consumer.Acknowledge(ctx, client.Acknowledgement{ID: delivery.ID}))
	}
	for _, order := range expected {
		requireNext(order)
	}
	requireSuccess(c.t, station.WaitForStatus(ctx, func(status client.Status) bool { return status.OrderCount >= uint64(len(c.published)) }))
	requireNext(c.publishCurrentCommand("marker", "marker"))
}

func TestReturningStationActsOnlyOnWhatIsStillInForce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	station := c.Peers[3]
	station.Kill()
	c.publishText("intake/14", "open")
	c.rotate()
	closing := c.publishOrder(c.Peers[0], c.newOrder("intake/14", newRandomPayload(record.MaxPayloadSize)))
	expiresAt := time.Now().Add(time.Second)
	c.publishOrder(c.Peers[0], c.Network.SignOrder(record.Header{Subject: "pump/7", IssuedAt: credentials.Epoch, ExpiresAt: expiresAt.UnixMilli()}, []byte("start")))
	time.Sleep(time.Until(expiresAt.Add(time.Second)))
	requireSuccess(t, station.Start(newContext(t, liveDeadline)))
	c.requireActions(station, closing)
}

func TestWipedStationActsOnNothingUntilItsWitnessesAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	stale, station, ctx := c.Peers[2], c.Peers[4], newContext(t, catchUpDeadline)
	c.publishText("intake/14", "open")
	c.waitForConvergence(liveDeadline)
	stale.Kill()
	forged := c.Network.NewOrder("intake/15", credentials.Epoch, []byte("removed keys"))
	c.rotate()
	closing := c.publishText("intake/14", "close")
	requireSuccess(t, station.WaitForStatus(ctx, func(status client.Status) bool { return status.OrderCount == 2 }))
	c.requireActions(station, closing)

	c.wipePeer(station)
	c.Peers[0].Kill()
	c.Peers[1].Kill()
	c.Peers[3].Kill()
	requireSuccess(t, stale.Start(ctx))
	requireSuccess(t, station.Start(ctx))
	station.Client.SkipsConfirmation = true
	_, err := station.Client.Publish(ctx, forged.File.Armor())
	requireSuccess(t, err)
	requireSuccess(t, station.WaitForStatus(ctx, func(status client.Status) bool {
		// The start's wait runs from the first link, so it can outlast the publication's wait.
		return status.OrderCount == 2 && status.SnapshotOpen && !status.Healthy && !slices.Contains(status.Evidence.Awaited, client.HeldStart)
	}))
	requireFailure(t, "recovering", "current", "--data", station.Directory)
	for _, order := range readLog(t, station) {
		if order.Held != client.HeldRecovery {
			t.Errorf("order %q has the hold %q, expected %q", order.Payload, order.Held, client.HeldRecovery)
		}
	}
	for _, witness := range c.Peers[:2] {
		requireSuccess(t, witness.Start(ctx))
	}
	c.requireActions(station, closing)
}
