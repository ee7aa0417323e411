package orderset

import (
	"errors"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// Without its entry, an order that the log has already would be delivered a second time.
func TestRevokedRepairLeavesTheOrderKnownAndDamaged(t *testing.T) {
	f, order := newFixture(t), newOrder(credentials.Epoch, 100)
	f.expectError(f.offer(order), nil)
	f.flush(nil)
	f.markDamaged([]record.OrderID{order.ID})
	f.isHeld = true
	f.expectError(f.offer(order), nil)
	f.isHeld, f.sealError = false, errors.New("not in the seal")
	writeCount := f.flush(nil)
	if entry, isKnown := f.index.Find(order.ID); writeCount != 0 || !isKnown || !entry.Damaged {
		t.Fatalf("%d writes, known %t, damaged %t; expected no write, and the damaged entry", writeCount, isKnown, entry.Damaged)
	}
	_, _, err := f.loadOrder(order.ID)
	f.expectError(err, ErrDamaged)
}
