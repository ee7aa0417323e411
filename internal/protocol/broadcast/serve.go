package broadcast

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// sink is a neighbor to which this peer sends pieces of one body.
type sink struct {
	neighbor         *neighbor
	shards           ShardSet // granted and not yet sent
	sent, held       ShardSet
	limit, sentCount int
	grantedCount     int // limit without an advance
}

func (k *sink) getRemainingCount() int { return k.limit - k.sentCount }

// getPieceLimit returns the most pieces of one body that one link carries. That suffices at 60% loss.
func getPieceLimit(body *record.BodyCommitment) int { return 3*body.DataShardCount() + 16 }

// newEncodeBudget limits the encoding of bodies, each as costly as about six public-key operations, to a tenth of the CPU.
func newEncodeBudget(publicKeyCost time.Duration) wire.Budget {
	return wire.NewBudget(0.1/(6*max(publicKeyCost, 50*time.Microsecond).Seconds()), maxFetchCount)
}

// isSentReliably reports whether pieces are too large for one packet of n's link, which then retransmits their fragments.
func (t *transfer) isSentReliably(n *neighbor) bool {
	return pieceHeaderSize+t.body.ShardLength()+t.body.ProofLength() > n.link.MaxUnfragmentedSize()
}

func (t *transfer) findSink(n *neighbor) int {
	return slices.IndexFunc(t.sinks, func(k *sink) bool { return k.neighbor == n })
}

// removeSink stops the pieces for n. Its record stays while the link is open, as it bounds what n can ask for again.
func (t *transfer) removeSink(n *neighbor) {
	index := t.findSink(n)
	if index < 0 {
		return
	}
	n.link.Cancel(KindPiece, t.prefix)
	if k := t.sinks[index]; n.link.IsOpen() {
		k.limit, k.sentCount = 0, getPieceLimit(t.body)
	} else {
		t.sinks = slices.Delete(t.sinks, index, index+1)
	}
}

// forgetAdvances follows the cancellation of the pieces for n, whose next grants must be served in full.
func (b *Broadcaster) forgetAdvances(n *neighbor) {
	for _, t := range b.transfers {
		if index := t.findSink(n); index >= 0 && t.sinks[index].limit > 0 {
			k := t.sinks[index]
			k.limit, k.sentCount, k.sent = k.grantedCount, k.grantedCount, ShardSet{}
		}
	}
}

func (b *Broadcaster) handleGrant(now time.Duration, n *neighbor, grant *Grant, isAdvance bool) {
	t := b.findTransfer(grant.Prefix)
	if t == nil || (n.isRelay && !t.forwarding && !b.isDependent(n)) {
		return
	}
	index := t.findSink(n)
	if index < 0 {
		index, t.sinks = len(t.sinks), append(t.sinks, &sink{neighbor: n})
	}
	k := t.sinks[index]
	limit := min(grant.Limit, getPieceLimit(t.body))
	if !isAdvance {
		k.grantedCount = max(k.grantedCount, limit)
	}
	if limit > k.limit {
		k.limit, k.shards, k.held = limit, grant.Shards.subtract(k.sent), grant.Held
		if t.fetch == nil && k.shards.count() < k.getRemainingCount() { // what was sent and is granted again was lost
			k.shards = grant.Shards
		}
		b.serveSink(now, t, k)
	} else { // an advance has covered the grant
		t.sendPieceCount(k)
	}
}

// serveSink queues every piece that k has granted and this peer has.
func (b *Broadcaster) serveSink(now time.Duration, t *transfer, k *sink) {
	if k.getRemainingCount() <= 0 || (t.pieces == nil && !b.encodePieces(now, t)) {
		return
	}
	if t.fetch == nil {
		t.activeAt = now
	}
	start := 0 // a slow peer recognizes advance pieces by their order
	if !link.IsSlow(*k.neighbor.class) {
		start = b.config.Random.IntN(len(t.pieces))
	}
	for offset := 0; offset < len(t.pieces) && k.getRemainingCount() > 0; offset++ {
		if index := (start + offset) % len(t.pieces); t.pieces[index] != nil && k.shards.contains(index) {
			t.sendPiece(k, index)
		}
	}
	t.sendPieceCount(k)
}

// sendPieceCount lets a slow peer notice the loss of the last pieces. Later pieces reveal that of any others.
func (t *transfer) sendPieceCount(k *sink) {
	if n := k.neighbor; link.IsSlow(*n.class) && !t.isSentReliably(n) && k.held.count()+k.sent.subtract(k.held).count() >= t.body.DataShardCount() {
		// The first copy shares the packet of the last piece.
		n.link.Send(link.Message{
			Kind: KindPieceCount, Priority: link.PriorityBody, Body: append(encodePrefix(t.prefix), byte(k.sentCount)),
			Unacknowledged: true, Copies: 2, Rank: t.getRank(*n.class),
		})
	}
}

func (t *transfer) sendPiece(k *sink, index int) {
	header := append(binary.BigEndian.AppendUint64(make([]byte, 0, pieceHeaderSize), t.prefix), byte(index), byte(k.sentCount))
	k.neighbor.link.Send(link.Message{
		Kind: KindPiece, Priority: link.PriorityBody, Body: header, Tail: t.shortenPiece(index, k.held), Key: t.prefix, OrderPrefix: t.prefix,
		Unreliable: true, RetryCopies: getRetryCopies(*k.neighbor.class, 0), Rank: t.getRank(*k.neighbor.class),
	})
	k.sentCount++
	k.sent.Add(index)
	k.shards.remove(index)
}

// isEvictedBefore orders the encoded bodies: those that are no longer fresh first, then the least recently used.
func (t *transfer) isEvictedBefore(now time.Duration, other *transfer) bool {
	if isFresh := now < t.freshUntil; isFresh != (now < other.freshUntil) {
		return !isFresh
	}
	return t.activeAt < other.activeAt
}

// encodePieces computes all pieces of a whole body, and reports whether it could. Only repeated encodings need
// the budget, so a neighbor that spends it on old bodies cannot keep a new one from being served.
func (b *Broadcaster) encodePieces(now time.Duration, t *transfer) bool {
	if t.freshUntil == 0 {
		t.freshUntil = now + freshLifetime
	} else if !b.encodeBudget.Take(now, 1) {
		return false
	}
	_, payload, err := b.config.OrderSet.Load(t.order.ID())
	if err != nil {
		return false
	}
	var evicted *transfer
	encodedCount := 0
	for _, other := range b.transfers {
		if other.fetch == nil && other.pieces != nil {
			if encodedCount++; evicted == nil || other.isEvictedBefore(now, evicted) {
				evicted = other
			}
		}
	}
	if encodedCount >= maxEncodedCount {
		evicted.pieces = nil
	}
	t.pieces, err = b.config.EncodePieces(t.body, payload)
	b.releaseAt = min(b.releaseAt, now+pieceLifetime)
	return err == nil
}
