package reconcile

import (
	"math/rand/v2"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// Regression: a gateway that got a partner's final digest during its own catch-up did not announce the orders that it
// fetched afterwards. The partner found them only by a periodic digest, which takes minutes on a metered link.
func TestPartnerLearnsOfOrdersFetchedAfterItsFinalDigest(t *testing.T) {
	t.Parallel()
	const catchUpTime, timeout = 4 * time.Second, 10 * time.Second
	orders := newOrders(21, credentials.Epoch-day, 1000, 2000)
	for seed := range uint64(400) {
		f, random := newFleet(t, seed), rand.New(rand.NewPCG(seed, 0))
		f.LossRate = 0
		drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		relay, gateway := f.addNode(cellular, orders), f.addNode(cellular, orders[:1])
		station := f.addNode(record.LinkClass{UplinkKbit: 2000, DownlinkKbit: 8000, MTU: 1280, Metered: true}, orders[:1])
		servedAt := map[uint64]time.Duration{}
		for _, order := range orders {
			servedAt[order.ID.Prefix()] = f.Now() + drawDuration(catchUpTime)
		}
		relay.filter = func(_ *link.Link, message *link.Message) bool {
			return message.Kind != transfer.KindPiece || f.Now() >= servedAt[message.Key]
		}
		station.host.Delay = drawDuration(100 * time.Millisecond)
		gateway.dial(relay)
		f.Run(drawDuration(catchUpTime))
		station.dial(gateway)
		gateway.waitForOrders(len(orders), catchUpDeadline)
		if !f.RunUntil(timeout, func() bool { return len(station.disk) == len(orders) }) {
			t.Errorf("seed %d: the station has %d of %d orders %v after the gateway had all", seed, len(station.disk), len(orders), timeout)
		}
	}
}
