package chain

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestSealPagesAreRebuiltOrFetched(t *testing.T) {
	f := newTestFleet(t)
	orders := signOrders(f.genesis, 300) // pages of 44, 128, 64, 32, 16, 8 and 8
	second, file := sealOrders(f.genesis, orders...)
	entry, complete, behind, empty := f.addNode(f.genesis), f.addNode(f.genesis, orders...), f.addNode(f.genesis, orders[:290]...), f.addNode(f.genesis)
	complete.connect(entry, behind)
	empty.connect(behind)
	entry.publish(file)
	f.waitForChain(second, complete, behind, empty)
	backDated, fresh := f.genesis.NewOrder("x", credentials.Epoch+1, nil), f.genesis.NewOrder("x", credentials.Epoch+1e9, nil)
	for n, expectedCount := range map[*testNode]int{entry: 0, complete: 0, behind: 16, empty: 300} {
		if count := n.receivedBytes[KindPages] / len(record.OrderID{}); count < expectedCount || count > expectedCount+1 {
			t.Errorf("node %d fetched %d IDs, expected %d", n.device.Certificate.Serial, count, expectedCount)
		}
		n.restart()
		for _, order := range orders {
			f.expectError(n.checkSealed(order), nil)
		}
		f.expectError(n.checkSealed(backDated), ErrNotSealed)
		f.expectError(n.checkSealed(fresh), ErrNotSealed)
		f.expectError(n.checkSealed(second.NewOrder("x", credentials.Epoch, nil)), nil)
	}
}

func TestPagesArriveDespiteSilentAndLyingNeighbors(t *testing.T) {
	f := newTestFleet(t)
	orders := signOrders(f.genesis, 3)
	second, file := sealOrders(f.genesis, orders...)
	returning, silent, hostile, honest := f.addNode(f.genesis), f.addNode(second, orders...), f.addNode(second, orders...), f.addNode(second)
	silent.filter = dropKind(KindPages)
	hostile.filter = func(_ *link.Link, message *link.Message) bool {
		message.Tail = bytes.Replace(message.Tail, orders[0].ID[:], make([]byte, 32), 1)
		return true
	}
	returning.connect(silent, honest)
	returning.dial(hostile)
	f.waitUntil("the ban", func() bool { return len(returning.bans) == 1 })
	f.expectError(returning.checkSealed(orders[0]), orderset.ErrSealPending)

	honest.publish(file) // restores the pages that it lacks
	f.waitForChain(second, returning)
	f.expectError(returning.checkSealed(orders[0]), nil)
}

func TestRecordIsHeldOnlyOnDiskAndWithItsSeal(t *testing.T) {
	f := newTestFleet(t)
	orders := signOrders(f.genesis, 2)
	second, rotation := sealOrders(f.genesis, orders[0])
	n, supplement := f.addNode(second), second.Adopt(orders[1].ID)
	expectState := func(expected ...bool) {
		t.Helper()
		actual := []bool{
			n.HoldsRecord(rotation.ID()), n.IsSealed(orderset.NewEntry(orders[0].Verified)),
			n.HoldsRecord(supplement.ID()), n.IsSealed(orderset.NewEntry(orders[1].Verified)),
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("rotation held, order sealed, supplement held, order adopted: %v, expected %v", actual, expected)
		}
	}
	expectState(false, false, false, false)
	n.publish(rotation)
	expectState(true, true, false, false)
	n.diskError = io.ErrShortWrite
	_, err := n.Publish(f.Now(), supplement, RotationOptions{})
	f.expectError(err, nil)
	f.Run(time.Second)
	expectState(true, true, false, true)
	n.diskError = nil
	f.waitUntil("the save", n.IsSaved)
	expectState(true, true, true, true)
}

func TestPageThatNobodyHoldsCostsLittle(t *testing.T) {
	f := newTestFleet(t)
	second, _ := sealOrders(f.genesis, signOrders(f.genesis, 1)...)
	first, other := f.addNode(second), f.addNode(second)
	first.connect(other)
	if f.Run(24 * time.Hour); other.receivedBytes[KindPageRequest] > 50*6 || first.Status().MissingPageCount != 1 {
		t.Errorf("%d bytes of requests in a day, status %+v", other.receivedBytes[KindPageRequest], first.Status())
	}
}

func TestSupplementAdoptsAnOrderThatMissedTheSeal(t *testing.T) {
	f := newTestFleet(t)
	orders := signOrders(f.genesis, 3)
	missed := orders[1]
	second, file := sealOrders(f.genesis, orders[0], orders[2])
	holder, other := f.addNode(f.genesis, orders...), f.addNode(f.genesis)
	holder.connect(other)
	other.publish(file)
	f.waitForChain(second, holder)
	f.expectError(other.checkSealed(missed), ErrNotSealed)
	if unsealed := holder.Status().UnsealedOrders; !slices.Equal(unsealed, []record.OrderID{missed.ID}) {
		t.Fatalf("unsealed orders %v, expected %s", unsealed, missed.ID)
	}
	_, err := other.Publish(f.Now(), f.genesis.Adopt(missed.ID), RotationOptions{})
	f.expectError(err, record.ErrSuperseded)

	other.publish(second.Adopt(missed.ID))
	f.waitUntil("the supplement", func() bool { return len(holder.Status().UnsealedOrders) == 0 && holder.IsSaved() })
	holder.restart()
	f.expectError(holder.checkSealed(missed), nil)

	third, file := second.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{AdoptedOrders: holder.Status().AdoptedOrders}})
	holder.publish(file)
	fresh := f.addNode(f.genesis)
	fresh.connect(holder)
	f.waitForChain(third, fresh)
	f.expectError(fresh.checkSealed(missed), nil)
}

func TestSealIsReleasedWhenTheWindowHasPassedIt(t *testing.T) {
	f := newTestFleet(t)
	second, file := sealOrders(f.genesis, signOrders(f.genesis, 1)...)
	n := f.addNode(f.genesis)
	n.publish(file)
	f.Run(time.Hour)
	n.connect(f.addNode(second))
	savedCount := len(n.disk)
	n.index.Insert(orderset.NewEntry(second.NewOrder("x", credentials.Epoch+32*24*time.Hour.Milliseconds(), nil).Verified))
	if n.connect(f.addNode(second)); savedCount != 2 || len(n.disk) != 1 || len(n.sets) != 0 {
		t.Errorf("%d states before and %d after, with %d sets; expected 2, 1 and 0", savedCount, len(n.disk), len(n.sets))
	}
}
