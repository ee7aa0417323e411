package reconcile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestPeersInSyncExchangeOneDigestEach(t *testing.T) {
	f := newFleet(t, 1)
	f.history = newSharedHistory(9000, credentials.Epoch)
	a, b := f.addNode(cellular, nil), f.addNode(cellular, nil)
	if a.getStatus().Synchronized {
		t.Error("a peer without partners is synchronized")
	}
	a.dial(b)
	f.waitUntil(7*time.Second, "both synchronized", func() bool { return a.getStatus().Synchronized && b.getStatus().Synchronized })
	for _, n := range f.nodes {
		if len(n.receivedCounts) != 1 || n.receivedCounts[KindDigest] != 1 || n.receivedBytes[KindDigest] > 32 {
			t.Errorf("node %d received messages %v of bytes %v, expected one short digest", n.serial, n.receivedCounts, n.receivedBytes)
		}
	}
}

// gapCost is what one catch-up from one partner costs the returning peer, the handshake included.
type gapCost struct {
	duration                                          time.Duration
	queryCount, searchBytes, receivedBytes, sentBytes int
}

func measureGap(t testing.TB, seed uint64, historyCount int, roundTrip time.Duration, missing []credentials.Order) gapCost {
	f := newFleet(t, seed)
	f.history = newSharedHistory(historyCount, credentials.Epoch-day/4)
	holder, returning := f.addNode(cellular, missing), f.addNode(cellular, nil)
	holder.host.Delay, returning.host.Delay = roundTrip/4, roundTrip/4
	returning.dial(holder)
	duration := returning.waitForOrders(len(missing), catchUpDeadline)
	return gapCost{
		duration, returning.getStatus().QueryCount, returning.receivedBytes[KindAnswer] + holder.receivedBytes[KindQuery],
		returning.host.ReceivedBytes, returning.host.SentBytes,
	}
}

func newLongGap() []credentials.Order { return newOrders(75, credentials.Epoch-day/4, day/300, 128) }

func newScatteredGaps() []credentials.Order {
	return omitOrders(getMonth(), func(index int) bool { return index%8 != 3 })
}

func TestCostFollowsWhatIsMissing(t *testing.T) {
	if testing.Short() {
		t.Skip("long single-threaded simulation")
	}
	for _, test := range []struct {
		name                          string
		missing                       []credentials.Order
		maxQueryCount, maxSearchBytes int
	}{{"one long gap", newLongGap(), 1, 3300}, {"scattered gaps", newScatteredGaps(), 8, 12000}, {"one old order", getMonth()[100:101], 1, 400}} {
		for _, historyCount := range []int{9000, 90000} {
			cost := measureGap(t, 1, historyCount, 2*time.Second, test.missing)
			name := fmt.Sprintf("%s, history of %d", test.name, historyCount)
			expectAtMost(t, name+": queries", cost.queryCount, test.maxQueryCount)
			expectAtMost(t, name+": search bytes", cost.searchBytes, test.maxSearchBytes)
		}
	}
}

// BenchmarkGapCost reports virtual time and bytes: the mean and the worst over its seeds.
// Run it with -benchtime 20x.
func BenchmarkGapCost(b *testing.B) {
	for _, gap := range []struct {
		name    string
		missing []credentials.Order
	}{{"long", newLongGap()}, {"single", getMonth()[100:101]}, {"scattered", newScatteredGaps()}} {
		for _, historyCount := range []int{9000, 90000} {
			for _, roundTrip := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
				b.Run(fmt.Sprintf("%s/%d/%v", gap.name, historyCount, roundTrip), func(b *testing.B) {
					sums, worst := make(map[string]float64), time.Duration(0)
					for seed := range b.N {
						cost := measureGap(b, uint64(seed), historyCount, roundTrip, gap.missing)
						worst = max(worst, cost.duration)
						sums["s"] += cost.duration.Seconds()
						sums["queries"] += float64(cost.queryCount)
						sums["search-B"] += float64(cost.searchBytes)
						sums["received-B"] += float64(cost.receivedBytes)
						sums["sent-B"] += float64(cost.sentBytes)
					}
					for unit, sum := range sums {
						b.ReportMetric(sum/float64(b.N), unit)
					}
					b.ReportMetric(worst.Seconds(), "worst-s")
					b.ReportMetric(0, "ns/op")
				})
			}
		}
	}
}

// TestRandomSetsConverge gives a line of peers random subsets, some with one issue time for many orders.
func TestRandomSetsConverge(t *testing.T) {
	orders := slices.Concat(getMonth()[300:], newOrders(150, credentials.Epoch-day, 0, 64), newOrders(5, credentials.Epoch-2*day, 1, 9000))
	for seed := range uint64(12) {
		f, random := newFleet(t, seed), rand.New(rand.NewPCG(seed, 1))
		owners := make([]int, len(orders))
		for index := range owners {
			owners[index] = random.IntN(4)
		}
		for position := range 4 {
			share := []float64{0, 0.5, 0.97, 1}[random.IntN(4)]
			n := f.addNode(cellular, omitOrders(orders, func(index int) bool { return owners[index] != position && random.Float64() >= share }))
			if position > 0 {
				n.dial(f.nodes[position-1])
			}
		}
		f.waitUntil(catchUpDeadline, fmt.Sprintf("seed %d: every peer synchronized with every order", seed), func() bool {
			return !slices.ContainsFunc(f.nodes, func(n *node) bool { return len(n.disk) < len(orders) || !n.getStatus().Synchronized })
		})
	}
}

func TestEightPartnersSendEachListingAndOrderOnce(t *testing.T) {
	f, orders := newFleet(t, 1), getMonth()
	returning := f.addNode(cellular, orders[:300])
	for range 8 {
		returning.dial(f.addNode(cellular, orders))
	}
	returning.waitForOrders(len(orders), 10*time.Second)
	f.Run(10 * time.Second)
	expectAtMost(t, "answer bytes", returning.receivedBytes[KindAnswer], 300*listedEntrySize*5/4)
	expectAtMost(t, "order messages", returning.receivedCounts[transfer.KindEnvelope], 305)
	expectAtMost(t, "signature checks", returning.signatureCheckCount, 300*credentials.Threshold)
}

// expectNoLoop checks that a difference that cannot be removed costs little, while new orders keep arriving.
// Every node must be synchronized, except for the incomplete ones.
func expectNoLoop(t *testing.T, f *fleet, incomplete ...*node) {
	t.Helper()
	f.Run(30 * time.Minute)
	for _, n := range f.nodes {
		n.resetCounters()
	}
	for _, order := range newOrders(12, f.nodes[0].orderSet.NewestIssuedAt(), 1000, 128) {
		for _, n := range f.nodes {
			n.accept(order)
		}
		f.Run(5 * time.Minute)
	}
	for _, n := range f.nodes {
		expectAtMost(t, "queries in an hour", n.receivedCounts[KindQuery], 8)
		expectAtMost(t, "orders in an hour", n.receivedCounts[transfer.KindEnvelope], 0)
		if status := n.getStatus(); status.Synchronized != (status.UnavailableCount == 0) || status.Synchronized == slices.Contains(incomplete, n) {
			t.Errorf("node %d has status %+v, expected it synchronized unless orders are unavailable", n.serial, n.getStatus())
		}
	}
	// The remembered difference must not hide a new one.
	expectedCount := len(f.nodes[1].disk) + 1
	f.nodes[0].accept(newOrders(1, f.nodes[0].orderSet.NewestIssuedAt()-day, 77, 128)...)
	f.nodes[1].waitForOrders(expectedCount, 30*time.Second)
}

func TestPrunedBodiesCauseNoLoop(t *testing.T) {
	f, orders := newFleet(t, 1), getMonth()
	capped, empty := f.addNode(cellular, orders), f.addNode(cellular, nil)
	for _, order := range orders[:400] {
		capped.orderSet.MarkPruned([]record.OrderID{order.ID})
	}
	empty.dial(capped)
	empty.waitForOrders(200, catchUpDeadline)
	expectNoLoop(t, f, empty)
}

func TestUnsealedOrdersCauseNoLoopAndArriveOnceAdopted(t *testing.T) {
	f, orders := newFleet(t, 1), getMonth()
	holder, strict := f.addNode(cellular, orders), f.addNode(cellular, orders[:500])
	strict.unsealed = map[record.OrderID]bool{orders[510].ID: true, orders[599].ID: true}
	strict.dial(holder)
	strict.waitForOrders(598, catchUpDeadline)
	expectNoLoop(t, f)
	strict.unsealed = nil
	strict.HandleChainChanged(f.Now())
	strict.transfer.HandleChainChanged(f.Now())
	strict.waitForOrders(len(holder.disk), 10*time.Second)
}

func TestLongAbsenceYieldsTheLastThirtyDaysAndAGapUntilTheHeadsAreCompared(t *testing.T) {
	f := newFleet(t, 1)
	before, during := newOrders(10, credentials.Epoch-50*day, day/2, 128), newOrders(10, credentials.Epoch-45*day, day, 128)
	holder, returning := f.addNode(cellular, slices.Concat(before, during, getMonth())), f.addNode(cellular, before)
	returning.dial(holder)
	returning.waitForOrders(len(before)+len(getMonth()), catchUpDeadline)
	expected := Gap{From: credentials.Epoch - 45*day, Until: holder.orderSet.WindowStart()}
	f.Run(time.Minute)
	if status := returning.getStatus(); status.Synchronized || status.Gap == nil {
		t.Errorf("status %+v, expected a gap that keeps the peer unsynchronized", status)
	}
	returning.start()
	if gap := returning.getStatus().Gap; gap == nil || *gap != expected || holder.getStatus().Gap != nil {
		t.Errorf("gap after a restart %v, expected %v; holder's gap %v", gap, expected, holder.getStatus().Gap)
	}
	if returning.orderSet.Contains(during[9].ID) {
		t.Error("an order from before the window was fetched")
	}
	returning.HandleHeadsRepaired()
	returning.dial(holder)
	f.waitUntil(time.Minute, "synchronized", func() bool { return returning.getStatus().Synchronized })
	expectNoLoop(t, f)
	if returning.start(); returning.getStatus().Gap != nil {
		t.Error("the gap remains after a comparison of heads")
	}
}

func TestQuietMonthIsNoGap(t *testing.T) {
	f := newFleet(t, 1)
	a, b := f.addNode(cellular, getMonth()[:1]), f.addNode(cellular, getMonth()[:1])
	a.dial(b)
	f.waitUntil(10*time.Second, "synchronized", func() bool { return a.getStatus().Synchronized })
	a.accept(newOrders(1, credentials.Epoch+20*day, 1, 128)...)
	if gap := a.getStatus().Gap; gap != nil {
		t.Errorf("gap %v, expected none", gap)
	}
}

func TestOrdersInFlightCauseNoQuery(t *testing.T) {
	f := newFleet(t, 1)
	a, b := f.addNode(cellular, getMonth()), f.addNode(cellular, getMonth())
	a.dial(b)
	f.Run(5 * time.Second)
	for _, order := range newOrders(300, credentials.Epoch, 1000, 128) {
		a.accept(order)
		f.Run(700 * time.Millisecond)
		if !b.orderSet.Contains(order.ID) {
			b.accept(order)
		}
		f.Run(300 * time.Millisecond)
	}
	expectAtMost(t, "queries", a.receivedCounts[KindQuery]+b.receivedCounts[KindQuery], 1)
}

func TestRepairedOrderSpreadsOn(t *testing.T) {
	f, orders := newFleet(t, 1), getMonth()
	for position := range 6 {
		if n := f.addNode(cellular, orders); position > 0 {
			n.dial(f.nodes[position-1])
		}
	}
	f.Run(5 * time.Second)
	otherSide := f.addNode(cellular, slices.Concat(orders, newOrders(1, credentials.Epoch, 1, 128), newOrders(1, credentials.Epoch-day, 1, 128)))
	otherSide.dial(f.nodes[0])
	f.nodes[5].waitForOrders(len(orders)+2, 15*time.Second)
}

func TestPrunedOrdersBeyondThoseListedStayUnavailable(t *testing.T) {
	f, orders := newFleet(t, 1), getMonth()[:100]
	capped, station := f.addNode(cellular, orders), f.addNode(cellular, nil)
	for _, order := range orders[:maxPrunedEntries+1] {
		capped.orderSet.MarkPruned([]record.OrderID{order.ID})
	}
	station.dial(capped)
	station.waitForOrders(len(orders)-maxPrunedEntries-1, catchUpDeadline)
	f.Run(time.Minute)
	station.accept(orders[1 : maxPrunedEntries+1]...) // as from a neighbor that lacks the oldest
	if f.RunUntil(time.Minute, func() bool { return station.getStatus().Synchronized }) {
		t.Errorf("status %+v, although the oldest order is missing", station.getStatus())
	}
	station.accept(orders[0])
	f.waitUntil(5*time.Second, "synchronization", func() bool { return station.getStatus().Synchronized })
}
