package broadcast

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxRetainedCount limits the publications that wait for new neighbors. Reconciliation spreads older ones.
	maxRetainedCount = 64
	// reannouncementDelay lets the remote end of a slow link learn of this peer's chain. It drops offers until then.
	reannouncementDelay = 10 * time.Second
)

// retainedPublication is an order of this peer's own that may have reached no neighbor.
type retainedPublication struct {
	order     *record.VerifiedOrder
	expiresAt time.Duration // wire.Never until the next neighbor connects
}

// Publish spreads an order that was published at this peer. A peer that is disconnected or catching up also announces it to
// its next neighbors, because reconciliation lets them search for it only after this peer has fetched its whole backlog.
func (b *Broadcaster) Publish(now time.Duration, order *record.VerifiedOrder, isCatchingUp bool) {
	if isCatchingUp || !slices.ContainsFunc(b.neighbors, func(n *neighbor) bool { return n.link.IsResponsive() }) {
		b.retained = append(b.retained, retainedPublication{order, wire.Never})
		b.retained = b.retained[max(0, len(b.retained)-maxRetainedCount):]
		b.reannounceAt = now + reannouncementDelay
	}
	b.Spread(now, order, nil)
}

// offerRetained announces each retained publication to the neighbors that connect within liveTimeout of the first one.
func (b *Broadcaster) offerRetained(now time.Duration, n *neighbor) {
	for index := range b.retained {
		b.retained[index].expiresAt = min(b.retained[index].expiresAt, now+liveTimeout)
	}
	if b.announceRetained(now, n); len(b.retained) > 0 {
		b.reannounceAt = min(b.reannounceAt, now+reannouncementDelay)
	}
}

func (b *Broadcaster) announceRetained(now time.Duration, neighbors ...*neighbor) {
	b.retained = slices.DeleteFunc(b.retained, func(p retainedPublication) bool {
		_, isHeld := b.config.Ledger.FindByPrefix(p.order.ID().Prefix())
		return !isHeld || now > p.expiresAt
	})
	for _, p := range b.retained {
		prefix := p.order.ID().Prefix()
		if p.order.Header().Body != nil && b.findTransfer(prefix) == nil {
			b.addTransfer(now, p.order, true)
		}
		for _, n := range neighbors {
			announce(now, n, prefix, encodePrefix(prefix), true)
		}
	}
}
