package broadcast

import (
	"bytes"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

// An advance is the first pieces of a body, sent behind its envelope to a slow peer without a grant. They are the
// shards from index 0 in order, which the receiver's first grant names too, so they count against it and save its round trip.
const (
	maxAdvanceCount = 20
	// advanceMargin wastes almost nothing. The receiver knows the deadline, and grants more if it needs to.
	advanceMargin = -1.0
	// There is no advance behind maxAdvanceBacklog queued pieces, where it would save nothing.
	maxAdvanceBacklog = 8
	// maxRepairAdvanceCount is the size, in pieces, of the largest body that follows an envelope requested from a neighbor other than the feeder.
	maxRepairAdvanceCount = 8
	// maxEarlyPieceCount limits the pieces that are kept while their envelope is being retransmitted.
	maxEarlyPieceCount = 32
)

// earlyPiece is an unverified advance piece whose envelope has not arrived, or a piece count in index if piece is nil.
type earlyPiece struct {
	neighbor *neighbor
	prefix   uint64
	index    int
	piece    []byte
}

func (b *Broadcaster) sendAdvance(now time.Duration, n *neighbor, prefix uint64) {
	t := b.findTransfer(prefix)
	if t == nil || t.fetch != nil || t.findSink(n) >= 0 || n.link.QueuedBytes(link.PriorityBody) > maxAdvanceBacklog*t.getPieceSize() {
		return
	}
	count := t.body.DataShardCount()
	if n.pushCopies == 0 && (count > maxRepairAdvanceCount || isSingleCopy(*n.class)) {
		return
	}
	if !t.isSentReliably(n) {
		count = computeTargetCount(count, min(n.link.LossRate(), maxLossRate), advanceMargin)
	}
	grant := Grant{Prefix: prefix, Limit: min(count, maxAdvanceCount)}
	for index := range grant.Limit {
		grant.Shards.Add(index)
	}
	b.handleGrant(now, n, &grant, true)
}

// acceptAdvance extends the grant of s to the first count pieces, if this peer has lately asked it for envelopes.
func (b *Broadcaster) acceptAdvance(now time.Duration, t *transfer, s *source, count int) {
	n := s.neighbor
	isAsked := b.isFeeder(n) || b.feed != nil && n.service.askedAt > 0 && now-n.service.askedAt < failureMemory
	if !isAsked || count > min(maxAdvanceCount, t.body.ShardCount()) {
		return
	}
	for index := range count {
		s.shards.Add(index)
	}
	if count > s.grantedCount {
		s.grantedCount, s.whole, t.fetch.wholeCursor = count, true, max(t.fetch.wholeCursor, count)%t.body.ShardCount()
		b.awaitGrants(now, t, s, 0)
	}
}

func (b *Broadcaster) keepEarlyPiece(n *neighbor, prefix uint64, index int, piece []byte) {
	if !b.isFeeder(n) || index > maxAdvanceCount || len(piece) > maxPieceSize {
		return
	}
	if _, held := b.config.OrderSet.FindByPrefix(prefix); !held {
		f := b.feed
		f.earlyPieces = slices.Delete(f.earlyPieces, 0, max(0, len(f.earlyPieces)+1-maxEarlyPieceCount))
		f.earlyPieces = append(f.earlyPieces, earlyPiece{n, prefix, index, bytes.Clone(piece)})
	}
}

// replayEarlyPieces hands a new fetch the pieces that came before its envelope.
func (b *Broadcaster) replayEarlyPieces(now time.Duration, t *transfer) {
	f := b.feed
	for _, early := range f.earlyPieces {
		if early.prefix != t.prefix || t.fetch == nil || !early.neighbor.link.IsOpen() {
			continue
		}
		b.handleTransferOffer(now, t, offer{early.neighbor, true})
		if early.piece == nil {
			b.handlePieceCount(now, early.neighbor, t.prefix, early.index)
		} else if b.handlePiece(now, early.neighbor, t.prefix, early.index, early.index, early.piece) != nil {
			early.neighbor.link.Close(link.ReasonMalformed)
		}
	}
	if f.earlyPieces = slices.DeleteFunc(f.earlyPieces, func(early earlyPiece) bool { return early.prefix == t.prefix }); len(f.earlyPieces) == 0 {
		f.earlyPieces = nil
	}
}
