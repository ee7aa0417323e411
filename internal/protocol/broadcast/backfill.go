package broadcast

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// backfill asks a new feeder to push the orders that it got within maxAge, except those whose prefixes end in one of
// heldTags. A slow peer may have had no announcement of them, and has no time for the round trips of reconciliation.
type backfill struct {
	maxAge   time.Duration
	heldTags []uint16
}

// encodeBackfill asks for the orders since this peer's start that can still meet their deadline.
func (b *Broadcaster) encodeBackfill(now time.Duration) []byte {
	maxAge := min(now-b.feed.startedAt+time.Second+b.bestRoundTrip, liveTimeout)
	encoded := []byte{byte(maxAge / time.Second)}
	for _, prefix := range b.recent.prefixes {
		if prefix != 0 {
			encoded = binary.BigEndian.AppendUint16(encoded, uint16(prefix))
		}
	}
	return encoded
}

// readBackfill reads the optional end of a subscription.
func readBackfill(reader *wire.Reader) (request backfill) {
	if reader.Len() > 0 {
		request.maxAge = min(time.Duration(reader.Byte())*time.Second, liveTimeout)
	}
	for reader.Len() > 1 && len(request.heldTags) < recentOrderCount {
		request.heldTags = append(request.heldTags, reader.Uint16())
	}
	return request
}

// sendBackfill sends each order at most once, so repeating a subscription gains nothing.
func (b *Broadcaster) sendBackfill(now time.Duration, n *neighbor, request backfill) {
	n.heldTags = request.heldTags
	for offset := range recentOrderCount {
		slot := (b.recent.next + offset) % recentOrderCount
		prefix := b.recent.prefixes[slot]
		if now-b.recent.arrivalTimes[slot] < request.maxAge && n.backfilledSlots>>slot&1 == 0 && !slices.Contains(request.heldTags, uint16(prefix)) && !b.isTooLateFor(n, prefix) {
			n.backfilledSlots |= 1 << slot
			n.addRequestCredit()
			b.sendHeldEnvelope(now, n, prefix, min(getRepairCopies(*n.class, now-b.recent.arrivalTimes[slot]), 1))
		}
	}
}

// restoreTransfer lets a slow neighbor fetch a recent body that has no transfer, as after this relay's restart.
// It takes one request credit, and leaves half of the transfers to live orders.
func (b *Broadcaster) restoreTransfer(now time.Duration, n *neighbor, prefix uint64) {
	if !b.isRelay() || !link.IsSlow(*n.class) || n.requestCredit == 0 || len(b.transfers) >= maxTransferCount/2 || b.findTransfer(prefix) != nil {
		return
	}
	id, _ := b.config.OrderSet.FindByPrefix(prefix)
	entry, isHeld := b.config.OrderSet.Index().Find(id)
	ageMilliseconds := b.config.OrderSet.NewestIssuedAt() - entry.IssuedAt
	if !isHeld || entry.PayloadSize <= record.MaxInlinePayloadSize || ageMilliseconds > transferLifetime.Milliseconds() {
		return
	}
	n.requestCredit--
	envelope, _, err := b.config.OrderSet.Load(id)
	if err != nil {
		return
	}
	if order, err := b.config.OrderSet.VerifyStored(envelope); err == nil {
		t := b.addTransfer(now, order, true)
		t.startedAt -= time.Duration(ageMilliseconds) * time.Millisecond
		t.freshUntil = now // its pieces yield to those of live orders
	}
}
