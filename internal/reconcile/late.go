package reconcile

import (
	"time"

	"marrowbasin.example/quorumcast/internal/ledger"
	"marrowbasin.example/quorumcast/internal/wire"
)

// joinDuration is the time after the first digest in which the newest orders may not have been listed yet.
// It also bounds what a partner gains by claiming a false issue time.
const joinDuration = 10 * time.Second

// join is what the partners held when this peer first met them after its start.
type join struct {
	endsAt         time.Duration // wire.Never until the first digest
	newestIssuedAt int64
}

func (j *join) handleFirstDigest(now time.Duration, digest *Digest) {
	if j.endsAt == wire.Never {
		j.endsAt = now + joinDuration
	}
	if now < j.endsAt {
		j.newestIssuedAt = max(j.newestIssuedAt, digest.Until)
	}
}

// IsLate reports whether an order that is being accepted was probably in the network before this peer
// joined, whichever way it arrives: a neighbor that has just caught up broadcasts what it had missed,
// and an author who got no confirmation publishes again.
// isComparingChain means that few partners may have answered yet.
func (r *Reconciler) IsLate(now time.Duration, write ledger.Write, isComparingChain bool) bool {
	if order := r.missing.find(write.Order.ID()); order != nil && order.isLate {
		return true
	}
	// A publication is late only on evidence, since it may be the first order of a peer that has no neighbors yet.
	isPresumedLate := write.Origin != ledger.OriginPublish && (isComparingChain || r.join.endsAt == wire.Never)
	return now < r.join.endsAt && (isPresumedLate || write.Order.Header().IssuedAt <= r.join.newestIssuedAt)
}
