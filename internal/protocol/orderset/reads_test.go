package orderset

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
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
