package orderset

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestReadBeyondTheLimitFailsAndDamagesNothing(t *testing.T) {
	f, order := newFixture(t), network.NewOrder("gate", credentials.Epoch, nil)
	f.expectError(f.offer(order), nil)
	f.flush(nil)
	var errs []error
	for range maxReaderCount + 1 {
		f.Read(0, order.ID, func(_ time.Duration, result ReadResult) { errs = append(errs, result.Err) })
	}
	f.HandleRead(0, ReadResult{ID: order.ID, Envelope: order.Envelope})
	if f.expectError(errs[0], ErrReadBacklog); len(errs) != maxReaderCount+1 || errs[maxReaderCount] != nil || !f.IsStored(order.ID) {
		t.Errorf("%d results, stored %t; expected one for each read, and an intact order", len(errs), f.IsStored(order.ID))
	}
}

func TestReadOfOneAbandonedOrderRestoresNoOther(t *testing.T) {
	f := newFixture(t)
	dropped, read := network.NewOrder("gate", credentials.Epoch, nil), network.NewOrder("pump", credentials.Epoch, nil)
	f.expectError(f.offer(dropped), nil)
	f.expectError(f.offer(read), nil)
	f.flush(nil)
	f.DropAbandoned([]record.OrderID{dropped.ID})
	f.Read(0, read.ID, func(time.Duration, ReadResult) {})
	f.HandleRead(0, ReadResult{ID: read.ID, Err: ErrAbandonedBranch})
	if count := f.Index().Count(); count != 0 {
		t.Errorf("%d orders are held, expected none", count)
	}
}
