package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestPeerReportsOnlyTheGenerationOnItsDisk(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	operator := f.addOperator(wiredClass)
	station := f.addPeer(wiredClass, operator)
	f.settle()
	order := f.broadcastOrder()
	station.diskError = errDiskFull
	f.rotateAt(operator, order)
	for _, expected := range []uint32{1, 2} {
		f.settle()
		if status, receipt := station.Status(f.Now()), f.runSurvey(operator, order)[1]; status.Generation != expected || receipt.Generation != expected {
			t.Errorf("generation %d in the status and %d in the receipt, expected %d", status.Generation, receipt.Generation, expected)
		}
		station.diskError = nil
	}
}

func TestFailedDiskEvictsTheOrdersThatArrivedFirst(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway := f.addPeer(wiredClass)
	f.settle()
	gateway.diskError, f.hasUniqueSubjects = errDiskFull, true
	acceptOrder := func(order credentials.Order) {
		f.Run(time.Second)
		if err := gateway.orderSet.Accept(f.Now(), orderset.Write{Order: order.Verified, Payload: order.Payload, Origin: orderset.OriginLive}); err != nil {
			t.Fatal(err)
		}
		gateway.Flush(f.Now())
	}
	drafted := []credentials.Order{f.newOrder(65536), f.newOrder(65536), f.newOrder(65536)}
	for range 200 {
		acceptOrder(f.newOrder(65536))
	}
	for _, order := range drafted {
		acceptOrder(order)
	}
	for index, order := range drafted {
		if entry, _ := gateway.orderSet.Index().Find(order.ID); !entry.IsReadable() {
			t.Errorf("order %d of the latest arrivals is evicted", index)
		}
	}
	gateway.diskError = nil
	f.settle()
	if status := gateway.Status(f.Now()); status.UnwrittenCount == 0 || status.OrderCount+status.UnwrittenCount != 203 {
		t.Errorf("%d orders on disk and %d unwritten, expected the evicted ones of 203 to count as unwritten", status.OrderCount, status.UnwrittenCount)
	}
}

func TestRepublishedOrderIsUnconfirmedUntilItHasSpread(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	witness := f.addPeer(wiredClass)
	gateway := f.addPeer(wiredClass, witness)
	f.settle()
	order := f.newOrder(5000)
	f.publishAt(order, witness)
	f.settle()
	gateway.orderSet.MarkPruned([]record.OrderID{order.ID})
	witness.host.Offline = true
	f.publishAt(order, gateway)
	checkUnconfirmed := func(stage string, expected bool) {
		if f.Run(3 * time.Minute); slices.Contains(gateway.ListUnconfirmedOrders(), order.ID) != expected {
			t.Errorf("%s: unconfirmed %t, expected %t", stage, !expected, expected)
		}
	}
	checkUnconfirmed("after the publication", true)
	f.restart(gateway, witness)
	checkUnconfirmed("after a restart", true)
	witness.host.Offline = false
	checkUnconfirmed("after the return of the witness", false)
}

func TestWriteFailureEndsWhenARotationRevokesTheOnlyUnwrittenOrder(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	station := f.addPeer(wiredClass)
	f.settle()
	station.diskError = errDiskFull
	f.publishAt(f.newOrder(100), station)
	if f.settle(); station.findDiskFailure() == nil {
		t.Fatal("no write has failed")
	}
	station.diskError = nil
	f.keys, _ = f.keys.Rotate(credentials.RotationOptions{})
	f.pinTrueChain(station)
	if f.settle(); station.findDiskFailure() != nil || len(station.deliveries) != 0 {
		t.Errorf("failure %v and %d deliveries, expected none", station.findDiskFailure(), len(station.deliveries))
	}
}
