package reconcile

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// connectBlocked returns a node without orders whose links to serverCount servers are open and blocked, and the
// function that unblocks them.
func (f *fleet) connectBlocked(serverCount int, orders []credentials.Order) (returning *node, unblock func()) {
	returning, isBlocked := f.addNode(cellular, nil), true
	returning.config.IsBlocked = func(*link.Link) bool { return isBlocked }
	for range serverCount {
		returning.dial(f.addNode(cellular, orders))
	}
	f.Run(5 * time.Second)
	return returning, func() {
		isBlocked = false
		for l := range returning.endpoint.Links() {
			returning.Resynchronize(f.Now(), l)
		}
	}
}

// waitForNewest waits until n has the last count of orders on disk, and returns the time taken.
func (n *node) waitForNewest(orders []credentials.Order, count int) time.Duration {
	n.fleet.t.Helper()
	start := n.fleet.Now()
	n.fleet.waitUntil(catchUpDeadline, "the newest orders", func() bool {
		return !slices.ContainsFunc(orders[len(orders)-count:], func(order credentials.Order) bool { return !n.orderSet.IsDurable(order.ID) })
	})
	return n.fleet.Now() - start
}

// A returning peer on a saturated CPU handles packets seconds late, so its partners' congestion windows shrink to two
// packets. It requested all the newest orders from one partner, and got them after the older ones from all others.
func TestNewestOrdersArriveFirstWhenPacketsAreHandledLate(t *testing.T) {
	const seedCount = 20
	orders := newOrders(150, credentials.Epoch, 1000, 512)
	var totalTime time.Duration
	for seed := range uint64(seedCount) {
		f := newFleet(t, seed)
		returning, unblock := f.connectBlocked(8, orders)
		returning.host.Delay = time.Second
		for index, server := range f.nodes[1:] {
			server.host.Delay += time.Duration(index) * 20 * time.Millisecond
			// Bulk traffic of an unknown kind meets the delay, as live bodies would.
			server.endpoint.FindLink(returning.serial).Send(link.Message{Kind: KindEvicted + 2, Priority: link.PriorityCatchUp, Body: make([]byte, 48<<10)})
		}
		f.Run(time.Minute)
		unblock()
		f.waitUntil(catchUpDeadline, "a listing", func() bool { return returning.transfer.CountListed() > 0 })
		totalTime += returning.waitForNewest(orders, 24)
	}
	expectAtMost(t, "mean time from the listing to the newest 24 orders", totalTime/seedCount, 11*time.Second)
}

// The source of the newest order does not answer, and round trips take seconds.
func TestNewestOrderIsRequestedElsewhereAfterOneTimeout(t *testing.T) {
	f, orders := newFleet(t, 1), newOrders(150, credentials.Epoch, 1000, 512)
	f.LossRate = 0
	returning := f.addNode(cellular, nil)
	returning.host.Delay = time.Second
	var stalledSerial uint32
	for range 4 {
		server := f.addNode(cellular, orders)
		server.filter = func(_ *link.Link, message *link.Message) bool {
			return message.Kind != transfer.KindEnvelope || server.serial != stalledSerial
		}
		returning.dial(server)
	}
	returning.filter = func(l *link.Link, message *link.Message) bool {
		if message.Kind == transfer.KindRequest && stalledSerial == 0 {
			stalledSerial = l.Certificate().Serial
		}
		return true
	}
	f.waitUntil(time.Minute, "the first request", func() bool { return stalledSerial != 0 })
	const roundTrip = 2050 * time.Millisecond
	expectAtMost(t, "time of the newest order", returning.waitForNewest(orders, 1), 3*roundTrip)
	returning.waitForOrders(len(orders), catchUpDeadline)
	expectAtMost(t, "signature checks", returning.signatureCheckCount, len(orders)*administrators.Chain.Head().Threshold)
}

func TestListingOverlapsTheChainFetchAndHasNoEffectUntilTheLinkIsUnblocked(t *testing.T) {
	f, orders := newFleet(t, 1), newOrders(30, credentials.Epoch, 1000, 128)
	f.LossRate = 0
	returning, unblock := f.connectBlocked(3, orders)
	expectAtMost(t, "queries while the chain is not pending", returning.progress.queryCount, 0)
	returning.config.IsChainPending = func() bool { return true }
	returning.HandleChainChanged(f.Now())
	returning.transfer.HandleChainChanged(f.Now())
	f.Run(20 * time.Second)
	if answerCount := returning.receivedCounts[KindAnswer]; answerCount != 1 || returning.transfer.CountListed() != 0 || returning.getStatus().Synchronized {
		t.Fatalf("%d answers, %d missing orders and status %+v, expected one answer without effect", answerCount, returning.transfer.CountListed(), returning.getStatus())
	}
	unblock()
	const roundTrip = 100 * time.Millisecond
	expectAtMost(t, "time from unblocking to the newest order", returning.waitForNewest(orders, 1), roundTrip*3/2)
}
