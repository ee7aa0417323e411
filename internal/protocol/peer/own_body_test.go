package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
)

// The station lacks hundreds of other orders, which checkpoints cover and which it does not request during its own body.
func TestOwnBodyOnASlowLinkIsNotDelayedByComparisons(t *testing.T) {
	t.Parallel()
	const seedCount, interval = 2, 200 * time.Millisecond
	for seed := range uint64(seedCount) {
		f := newTestFleet(t, seed)
		witnesses := f.addPeers(8, wiredClass)
		relays := f.addPeers(6, wiredClass, witnesses...)
		station := f.addPeer(uhfClass, relays...)
		for _, p := range f.peers {
			p.setWitnesses(witnesses...)
			f.restart(p, relays...)
		}
		f.Run(5 * time.Minute)
		publishOther := func() {
			f.publishAt(f.newTargetedOrder(nil, 128), relays[0])
			f.Run(interval)
		}
		for range 300 {
			publishOther()
		}
		order := f.newTargetedOrder(station, 32<<10)
		f.publishAt(order, relays[0])
		queryCount := 0
		station.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if message.Kind == reconcile.KindQuery && station.transfer.HasOwnBodyBacklog() {
				queryCount++
			}
			return true
		}
		for end := f.Now() + 2*liveDeadline; f.Now() < end && !station.orderSet.IsDurable(order.ID); {
			publishOther()
		}
		// One query passes in each 30 s.
		if f.requireDelivery(order, 0, station); queryCount > 2 {
			t.Errorf("seed %d: the station sent %d queries while it fetched its own body, expected at most 2", seed, queryCount)
		}
	}
}
