package orderset

import (
	"errors"
	"testing"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// Known failure: a rotation overtakes a queued write, and the order is dropped although its seal page is about to arrive.
// Delivering it without that page would admit an order of removed keys.
func TestQueuedOrderWaitsForItsSealPage(t *testing.T) {
	for name, test := range map[string]struct {
		sealError                error
		writeCount, revokedCount int
	}{
		"the page lists it": {nil, 1, 0},
		"the page omits it": {errors.New("not in the seal"), 0, 1},
		"no page arrives":   {ErrSealPending, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f, order := newFixture(t), newOrder(credentials.Epoch, 100)
			f.expectError(f.offer(order), nil)
			f.sealError = ErrSealPending
			if count := f.flush(nil); count != 0 || !f.Contains(order.ID) || f.NextDeadline() != sealTimeout {
				t.Fatalf("%d writes, held %t, deadline %v; expected 0, true, %v", count, f.Contains(order.ID), f.NextDeadline(), sealTimeout)
			}
			f.sealError = test.sealError
			f.HandleSealChanged()
			count := f.flush(nil)
			f.HandleTimer(sealTimeout)
			f.HandleSealChanged()
			if count += f.flush(nil); count != test.writeCount || len(f.revoked) != test.revokedCount {
				t.Errorf("%d writes and %d revocations, expected %d and %d", count, len(f.revoked), test.writeCount, test.revokedCount)
			}
			if f.UnwrittenBytes() != 0 || f.NextDeadline() != wire.Never {
				t.Errorf("%d unwritten bytes, deadline %v; expected 0 and none", f.UnwrittenBytes(), f.NextDeadline())
			}
		})
	}
}

func TestLaterOrderNeitherWaitsForASealPageNorExtendsTheWait(t *testing.T) {
	f, overtaken, later := newFixture(t), newOrder(credentials.Epoch, 100), newOrder(credentials.Epoch+1, 100)
	f.expectError(f.offer(overtaken), nil)
	f.sealError = ErrSealPending
	f.flush(nil)
	f.sealError = nil // the later order is of the new generation
	f.expectError(f.Accept(sealTimeout/2, Write{Order: later.Verified, Payload: later.Payload, Origin: OriginLive}), nil)
	f.HandleTimer(sealTimeout - 1)
	if count := f.flush(nil); count != 1 || !f.IsDurable(later.ID) || !f.Contains(overtaken.ID) {
		t.Fatalf("%d writes, later order durable %t, overtaken order held %t; expected 1, true, true", count, f.IsDurable(later.ID), f.Contains(overtaken.ID))
	}
	if f.HandleTimer(sealTimeout); f.Contains(overtaken.ID) {
		t.Errorf("the overtaken order is held after %v, expected it to be revoked", sealTimeout)
	}
}
