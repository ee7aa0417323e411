package broadcast

import (
	"errors"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// maxAwaitingSealCount limits the complete bodies that wait for a seal page. Reconciliation fetches further ones again.
const maxAwaitingSealCount = 8

// acceptOrAwaitSeal returns the error of OrderSet.Accept. If a rotation has overtaken the body and its seal page
// is still being fetched, the body is kept for HandleSealChanged.
func (b *Broadcaster) acceptOrAwaitSeal(now time.Duration, write orderset.Write) error {
	err := b.config.OrderSet.Accept(now, write)
	if errors.Is(err, orderset.ErrSealPending) && len(b.awaitingSeal) < maxAwaitingSealCount {
		b.awaitingSeal = append(b.awaitingSeal, write)
	}
	return err
}

// HandleSealChanged schedules another attempt to accept the bodies that wait for a seal page.
func (b *Broadcaster) HandleSealChanged(now time.Duration) {
	if len(b.awaitingSeal) > 0 {
		b.retrySealAt = now
	}
}

func (b *Broadcaster) retryAwaitingSeal(now time.Duration) {
	writes := b.awaitingSeal
	b.awaitingSeal, b.retrySealAt = nil, wire.Never
	for _, write := range writes {
		if b.acceptOrAwaitSeal(now, write) == nil { // An order that is refused or already held needs nothing more.
			b.Spread(now, write.Order, nil)
		}
	}
}
