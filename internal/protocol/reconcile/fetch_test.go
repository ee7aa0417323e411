package reconcile

import (
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/heap"
	"marrowbasin.example/quorumcast/record"
)

func TestSlowLinkGetsSmallAndNewOrdersFirst(t *testing.T) {
	f, small := newFleet(t, 1), getMonth()[560:]
	large := newOrders(2, credentials.Epoch-day/10, 1, 16384)
	holder, returning := f.addNode(cellular, slices.Concat(small, large)), f.addNode(radio, nil)
	returning.dial(holder)
	returning.waitForOrders(10, 30*time.Second)
	if slices.ContainsFunc(small[:20], func(order credentials.Order) bool { return returning.orderSet.Contains(order.ID) }) {
		t.Error("one of the first ten orders is from the older half")
	}
	returning.waitForOrders(len(small), time.Minute)
	if returning.orderSet.Contains(large[1].ID) {
		t.Error("a large order overtook the small ones")
	}
	returning.waitForOrders(len(small)+len(large), time.Minute)
}

func TestPiecesSurviveAChangeOfSource(t *testing.T) {
	f, orders := newFleet(t, 1), newOrders(1, credentials.Epoch, 1, record.MaxPayloadSize)
	first, second, returning := f.addNode(cellular, orders), f.addNode(cellular, orders), f.addNode(radio, nil)
	returning.dial(first)
	f.waitUntil(catchUpDeadline, "half of the pieces", func() bool { return returning.receivedBytes[transfer.KindPiece] >= record.MaxPayloadSize/2 })
	first.host.Offline = true
	f.Run(time.Minute)
	returning.dial(second)
	returning.waitForOrders(1, time.Minute)
	expectAtMost(t, "piece messages for 139 compact shards", returning.receivedCounts[transfer.KindPiece], 143)
}

func TestRestartFetchesOnlyWhatIsNotOnDisk(t *testing.T) {
	f, orders := newFleet(t, 1), getMonth()
	holder, returning := f.addNode(cellular, orders), f.addNode(cellular, nil)
	returning.dial(holder)
	returning.waitForOrders(250, catchUpDeadline)
	returning.start()
	remainingCount := len(orders) - len(returning.disk)
	returning.dial(holder)
	returning.waitForOrders(len(orders), catchUpDeadline)
	expectAtMost(t, "order messages after the restart", returning.receivedCounts[transfer.KindEnvelope], remainingCount)
}

func TestVerificationIsPacedAndStatusPredictsTheEnd(t *testing.T) {
	const signatureCost = 10 * time.Millisecond
	f, orders := newFleet(t, 1), getMonth()
	holder, returning := f.addNode(cellular, orders), f.addNode(cellular, nil)
	returning.publicKeyCost = signatureCost
	returning.start()
	returning.dial(holder)
	firstPart := returning.waitForOrders(200, catchUpDeadline)
	status, missingCount := returning.getStatus(), len(orders)-len(returning.disk)
	secondPart := returning.waitForOrders(len(orders), catchUpDeadline)
	if status.Synchronized || status.MissingCount != missingCount || status.MissingBytes != int64(missingCount)*128 || (status.TimeRemaining-secondPart).Abs() > secondPart/4 {
		t.Errorf("status %+v, expected %d missing orders and about %v", status, missingCount, secondPart)
	}
	work := time.Duration(returning.signatureCheckCount) * signatureCost
	if elapsed := firstPart + secondPart; elapsed < work || elapsed > work*3/2 {
		t.Errorf("catch-up took %v for %v of verification", elapsed, work)
	}
}

func TestFullDiskPausesCatchUp(t *testing.T) {
	fast := record.LinkClass{UplinkKbit: 100000, DownlinkKbit: 100000, MTU: 1500}
	f, orders := newFleet(t, 1), newOrders(150, credentials.Epoch, 1, record.MaxPayloadSize)
	holder, returning := f.addNode(fast, orders), f.addNode(fast, nil)
	returning.isDiskFull = true
	returning.dial(holder)
	f.Run(time.Minute)
	expectAtMost(t, "unwritten bytes", returning.orderSet.UnwrittenBytes(), orderset.MaxCatchUpBacklogBytes+2*record.MaxPayloadSize)
	returning.isDiskFull = false
	returning.waitForOrders(len(orders), 30*time.Second)
	expectAtMost(t, "order messages", returning.receivedCounts[transfer.KindEnvelope], len(orders)+3)
}

func TestDamagedOrderIsFetchedAgain(t *testing.T) {
	f, orders := newFleet(t, 1), getMonth()
	intact, damaged, returning := f.addNode(cellular, orders), f.addNode(cellular, orders), f.addNode(cellular, nil)
	delete(damaged.disk, orders[17].ID)
	damaged.dial(intact)
	returning.dial(damaged)
	returning.waitForOrders(len(orders), catchUpDeadline)
}

func TestNothingIsTakenFromABlockedLink(t *testing.T) {
	f, orders := newFleet(t, 1), getMonth()[:20]
	holder, returning := f.addNode(cellular, orders), f.addNode(cellular, nil)
	isBlocked := true
	returning.config.IsBlocked = func(*link.Link) bool { return isBlocked }
	returning.dial(holder)
	f.Run(20 * time.Second)
	expectAtMost(t, "orders from a blocked link", len(returning.disk), 0)
	isBlocked = false
	l := returning.endpoint.FindLink(holder.serial)
	returning.Resynchronize(f.Now(), l)
	if !returning.IsBusy(f.Now(), l) {
		t.Error("the link is idle before the catch-up")
	}
	returning.waitForOrders(len(orders), 5*time.Second)
	f.waitUntil(10*time.Second, "both ends idle", func() bool {
		return !returning.IsBusy(f.Now(), l) && !holder.IsBusy(f.Now(), holder.endpoint.FindLink(returning.serial))
	})
}

func TestOrdersWaitForTheirSealPage(t *testing.T) {
	f, orders := newFleet(t, 1), getMonth()[:100]
	holder, returning := f.addNode(cellular, orders), f.addNode(cellular, nil)
	returning.sealPendingUntil = orders[89].Verified.Header().IssuedAt
	returning.dial(holder)
	f.Run(20 * time.Second)
	if count := returning.receivedCounts[transfer.KindEnvelope]; count != 10 || returning.getStatus().Synchronized {
		t.Errorf("%d order messages and status %+v before the seal page, expected 10", count, returning.getStatus())
	}
	returning.sealPendingUntil = 0
	returning.HandleChainChanged(f.Now())
	returning.transfer.HandleChainChanged(f.Now())
	returning.waitForOrders(len(orders), 5*time.Second)
}

// Regression: a peer that resumed after a pause read the seal page, then noticed the timeout of the envelopes that
// waited for it, and refused them until the next change of the chain.
func TestSealPageOutranksATimeoutThatIsNoticedLater(t *testing.T) {
	const pause = 35 * time.Second
	f, orders := newFleet(t, 1), getMonth()[:100]
	holder, returning := f.addNode(cellular, orders), f.addNode(cellular, nil)
	returning.isSealPending = true
	returning.dial(holder)
	f.Run(20 * time.Second)
	expectAtMost(t, "orders before the seal page", len(returning.disk), 0)
	returning.isSealPending = false
	returning.HandleChainChanged(f.Now() + pause)
	returning.transfer.HandleChainChanged(f.Now() + pause)
	returning.waitForOrders(len(orders), pause+5*time.Second)
}

// TestYearOfOrdersKeepsMemoryFlat sends every order through catch-up, and prunes and forgets as the daemon does.
func TestYearOfOrdersKeepsMemoryFlat(t *testing.T) {
	if testing.Short() {
		t.Skip("long single-threaded simulation")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // Each thread that the collector starts would count as heap growth.
	const ordersPerDay = 8
	f := newFleet(t, 1)
	source, receiver := f.addNode(cellular, nil), f.addNode(cellular, nil)
	receiver.dial(source)
	measureHeapAfter := func(firstDay, endDay int64) int {
		for dayIndex := firstDay; dayIndex < endDay; dayIndex++ {
			expectedCount := len(receiver.disk) + ordersPerDay
			source.accept(newOrders(ordersPerDay, credentials.Epoch+dayIndex*day, day/ordersPerDay, 2000)...)
			receiver.waitForOrders(expectedCount, catchUpDeadline)
			f.Run(3 * time.Minute)
			for _, n := range f.nodes {
				for id, write := range n.disk {
					if write.Order.Header().IssuedAt < n.orderSet.WindowStart() {
						delete(n.disk, id)
						n.orderSet.MarkPruned([]record.OrderID{id})
						n.orderSet.Forget([]record.OrderID{id})
					}
				}
			}
		}
		for _, n := range f.nodes { // Deletions make the map of a test's disk double its size at random.
			n.disk = maps.Collect(maps.All(n.disk))
		}
		return heap.MeasureLiveBytes()
	}
	early := measureHeapAfter(0, 65)
	growth := (measureHeapAfter(65, 365) - early) / (300 * ordersPerDay * len(f.nodes))
	t.Logf("heap growth: %d bytes for each order and peer", growth)
	expectAtMost(t, "heap growth for each order and peer", growth, 16)
	if gap := receiver.getStatus().Gap; gap != nil {
		t.Errorf("gap %v, expected none", gap)
	}
}

// With some seeds, the transfers of large orders shared the downlink, timed out together and started again, several times.
func TestCatchUpFinishesOnALinkFarBelowItsNominalRate(t *testing.T) {
	orders := slices.Concat(getMonth()[400:], newOrders(8, credentials.Epoch-day, 1, record.MaxPayloadSize))
	const orderBytes = 200*(128+300) + 8*record.MaxPayloadSize
	for _, realKbit := range []float64{1000, 100} {
		for seed := range uint64(10) {
			f := newFleet(t, seed)
			returning := f.addNode(cellular, nil)
			returning.host.DownlinkKbit = realKbit
			for range 6 {
				returning.dial(f.addNode(cellular, orders))
			}
			elapsed := returning.waitForOrders(len(orders), time.Hour)
			expectAtMost(t, "time", elapsed, 3*link.ComputeTransmitTime(orderBytes, realKbit))
			expectAtMost(t, "received bytes", returning.host.ReceivedBytes, 5*orderBytes/2)
		}
	}
}
