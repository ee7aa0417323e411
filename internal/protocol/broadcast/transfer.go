package broadcast

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxFetchCount limits the bodies that are being received, and maxTransferCount the bodies that
	// are being received or served. Reconciliation handles orders beyond these limits.
	maxFetchCount    = 64
	maxTransferCount = 128
	// transferLifetime is how long after the last activity a body is still served. Slow neighbors queue their fetches.
	transferLifetime = 10 * time.Minute
	// pieceLifetime is how long after the last activity the encoded pieces of a whole body stay in memory.
	pieceLifetime = 10 * time.Second
	// maxEncodedCount limits the whole bodies whose pieces are in memory, at up to 300 kB each.
	maxEncodedCount = 8
	// freshLifetime is how long the pieces of a body that is being spread are evicted after those of older bodies.
	freshLifetime = 3 * time.Second
	// A body that takes x seconds of a slow downlink ranks as if it had come x*x/rankSeconds seconds later. So one that can meet
	// the 30 s deadline is not overtaken for long, and a larger one, which has until the backlog ends, goes last.
	rankSeconds = 3
	// fetchLifetime is how long a fetch survives while no piece of any order arrives.
	fetchLifetime = time.Minute
)

// transfer is a live order with an out-of-line body.
type transfer struct {
	prefix              uint64
	order               *record.VerifiedOrder
	body                *record.BodyCommitment
	forwarding          bool // see selectLacking
	startedAt, activeAt time.Duration
	// freshUntil is freshLifetime after the first encoding of the whole body, or 0 before it.
	freshUntil time.Duration

	// pieces is indexed by shard. While fetching it holds those received. Afterwards it holds all, or is nil.
	pieces [][]byte
	fetch  *fetch // nil once the body is whole
	sinks  []*sink
}

// getRank returns the link.Message.Rank of pieces for a receiver of the given class. At a slow one, a small body
// overtakes a larger one unless that has waited for long.
func (t *transfer) getRank(receiver record.LinkClass) uint32 {
	if !link.IsSlow(receiver) {
		return 0
	}
	seconds := link.ComputeTransmitTime(t.body.Size, receiver.DownlinkKbit).Seconds()
	return uint32(1 + max(0, t.startedAt.Seconds()) + seconds*seconds/rankSeconds)
}

func (t *transfer) getMissingCount() int { return t.body.DataShardCount() - t.fetch.held.count() }

// removeNeighbor reports whether n was a source.
func (t *transfer) removeNeighbor(n *neighbor) bool {
	t.removeSink(n)
	if t.fetch == nil || t.fetch.findSource(n) == nil {
		return false
	}
	t.fetch.sources = slices.DeleteFunc(t.fetch.sources, func(s *source) bool { return s.neighbor == n })
	return true
}

func (b *Broadcaster) findTransfer(prefix uint64) *transfer {
	for _, t := range slices.Backward(b.transfers) {
		if t.prefix == prefix {
			return t
		}
	}
	return nil
}

func (b *Broadcaster) addTransfer(now time.Duration, order *record.VerifiedOrder, forwarding bool) *transfer {
	if len(b.transfers) >= maxTransferCount {
		b.removeTransfer(b.transfers[slices.IndexFunc(b.transfers, func(t *transfer) bool { return t.fetch == nil })])
	}
	t := &transfer{prefix: order.ID().Prefix(), order: order, body: order.Header().Body, forwarding: forwarding, startedAt: now, activeAt: now}
	b.transfers = append(b.transfers, t)
	b.releaseAt = min(b.releaseAt, now+pieceLifetime)
	return t
}

// abandonGrants marks the sources of a fetch that ends without its body.
func (t *transfer) abandonGrants() {
	if t.fetch != nil {
		for _, s := range t.fetch.sources {
			s.neighbor.hasAbandonedGrant = true
		}
	}
}

func (b *Broadcaster) removeTransfer(t *transfer) {
	t.abandonGrants()
	b.transfers = slices.DeleteFunc(b.transfers, func(other *transfer) bool { return other == t })
}

// removeDroppedTransfers stops serving the bodies of orders that the order set has dropped, so they can be fetched again.
func (b *Broadcaster) removeDroppedTransfers() {
	if dropCount := b.config.OrderSet.DropCount(); dropCount != b.dropCount {
		b.dropCount = dropCount
		b.transfers = slices.DeleteFunc(b.transfers, func(t *transfer) bool {
			return t.fetch == nil && !b.config.OrderSet.Contains(t.order.ID())
		})
	}
}

// startFetch begins to receive the body of a verified order. Relays get its envelope at once, so that
// their grants are in place when the first piece arrives. Leaves get it with the whole body.
func (b *Broadcaster) startFetch(now, publishedAt time.Duration, order *record.VerifiedOrder, offers []offer, forwarding bool) {
	if len(b.getFetches()) >= maxFetchCount {
		return
	}
	t := b.addTransfer(now, order, forwarding)
	t.pieces = make([][]byte, t.body.ShardCount())
	t.fetch = newFetch(t.body.ShardCount())
	t.startedAt = publishedAt
	if b.isRelay() {
		t.fetch.shuffleShards(b.config.Random)
	}
	for _, o := range offers {
		if o.neighbor.link.IsOpen() {
			b.handleTransferOffer(now, t, o)
		}
	}
	lacking := b.selectLacking(offers, forwarding)
	b.offerOrder(now, order, false, func(n *neighbor) bool { return lacking(n) && b.isCutThrough(n) })
	if b.feed != nil {
		b.replayEarlyPieces(now, t)
	}
}

// isCutThrough reports whether this peer and n exchange pieces of bodies that are not yet whole.
func (b *Broadcaster) isCutThrough(n *neighbor) bool {
	return b.isRelay() && n.isRelay
}

// handleTransferOffer records how much a neighbor has of a body.
func (b *Broadcaster) handleTransferOffer(now time.Duration, t *transfer, o offer) {
	if o.whole {
		t.removeSink(o.neighbor)
	}
	if t.fetch == nil {
		return
	}
	s := t.fetch.findSource(o.neighbor)
	if s == nil {
		s = &source{neighbor: o.neighbor}
		t.fetch.sources = append(t.fetch.sources, s)
	}
	// It did not have the order, so it ignored the grants. The offer to a slow peer may merely have been delayed.
	if s.isPresumed && s.arrivedCount == 0 && b.feed == nil {
		*s = source{neighbor: s.neighbor, shards: s.shards}
	}
	if o.whole && !s.whole {
		s.whole = true
		b.awaitGrants(now, t, s, s.getOutstandingCount())
	}
	b.grantAt = now
}

func (b *Broadcaster) handlePiece(now time.Duration, n *neighbor, prefix uint64, index, sequence int, piece []byte) error {
	t := b.findTransfer(prefix)
	if t == nil && index == sequence {
		b.keepEarlyPiece(n, prefix, index, piece)
	}
	if t == nil || t.fetch == nil {
		return nil
	}
	// A piece that was not granted is ignored unchecked, so checking costs no more than what this peer asked for.
	// So is a repeated one, which must not settle a grant.
	s := t.fetch.findSource(n)
	if s != nil && index == sequence {
		b.acceptAdvance(now, t, s, index+1)
	}
	if s == nil || !s.shards.contains(index) || s.arrived.contains(index) {
		return nil
	}
	isNew := !t.fetch.held.contains(index)
	if isNew {
		var isComplete bool
		if piece, isComplete = t.completePiece(index, piece); !isComplete && n.hasAbandonedGrant {
			return nil
		}
	} else if !bytes.HasPrefix(piece, t.pieces[index][:t.body.ShardLength()]) {
		return nil // a few bytes must not settle a grant, or refund a whole piece
	}
	if isPaced(b.config.Link) {
		b.config.Endpoint.ReserveDownlink(-t.getPieceSize())
	}
	if isNew {
		if err := t.body.VerifyPiece(index, piece); err != nil {
			return fmt.Errorf("%w: order %s: %w", wire.ErrMisbehavior, t.order.ID(), err)
		}
		t.pieces[index] = b.config.OrderSet.Intern(piece)
		t.fetch.held.Add(index)
		b.recordService(now, n, now, len(piece))
		t.activeAt, b.lastPieceAt, t.fetch.stalled = now, now, false
	}
	if !t.isSentReliably(n) {
		b.settleEarlierGrants(t, n, s.findGrantTime(sequence))
	}
	s.arrived.Add(index)
	s.recordArrival(sequence, t.isSentReliably(n))
	b.grantAt = now
	if t.getMissingCount() == 0 {
		b.acceptBody(now, t)
	} else if isNew {
		for _, k := range t.sinks {
			if k.getRemainingCount() > 0 && k.shards.contains(index) {
				t.sendPiece(k, index)
			}
		}
	}
	return nil
}

// settleEarlierGrants gives up the unreliable pieces of other bodies that n would have sent before those of t granted at grantedAt.
func (b *Broadcaster) settleEarlierGrants(t *transfer, n *neighbor, grantedAt time.Duration) {
	if b.feed != nil { // an advance overtakes the grants that are on their way
		grantedAt -= b.getReplyTime(n) * 3 / 2
	}
	for _, other := range b.fetches {
		isAhead := b.feed == nil || other.body.Size <= t.body.Size && other.startedAt <= t.startedAt // see getRank
		if other != t && isAhead && other.fetch != nil && other.fetch.findSource(n) != nil && !other.isSentReliably(n) {
			other.fetch.findSource(n).settleGrantsBefore(grantedAt)
		}
	}
}

func (b *Broadcaster) handlePieceCount(now time.Duration, n *neighbor, prefix uint64, count int) {
	t := b.findTransfer(prefix)
	if t == nil {
		b.keepEarlyPiece(n, prefix, count, nil)
	}
	if t == nil || t.fetch == nil || t.isSentReliably(n) {
		return
	}
	if s := t.fetch.findSource(n); s != nil && count > s.settledCount {
		if count > s.grantedCount {
			b.acceptAdvance(now, t, s, count)
		}
		n.service.lostCount += min(count, s.grantedCount) - s.settledCount
		s.settlePieces(count)
		b.grantAt = now
	}
}

// acceptBody decodes a body from verified pieces and hands it to the order set, which calls handleAccepted.
// A failure is not the last sender's fault, so the order is left to reconciliation.
func (b *Broadcaster) acceptBody(now time.Duration, t *transfer) {
	payload, err := b.config.DecodePayload(t.body, t.pieces)
	if err == nil {
		err = b.acceptOrAwaitSeal(now, orderset.Write{Order: t.order, Payload: payload, Origin: orderset.OriginLive})
	}
	if err != nil {
		b.removeTransfer(t)
	}
}

// handleAccepted ends the fetch of an order, however the order reached the order set.
func (b *Broadcaster) handleAccepted(now time.Duration, write orderset.Write) {
	prefix := write.Order.ID().Prefix()
	b.takeMissing(now, prefix, nil)
	t := b.findTransfer(prefix)
	if t == nil {
		return
	}
	if t.fetch == nil { // the order set had dropped the order, so it must be offered anew
		b.removeTransfer(t)
		return
	}
	f := t.fetch
	t.fetch, t.pieces, t.activeAt, b.grantAt = nil, nil, now, now
	encodedPrefix, served := encodePrefix(prefix), b.selectLacking(nil, t.forwarding)
	var unaware []*neighbor
	for _, n := range b.neighbors {
		switch s := f.findSource(n); {
		case s != nil && (s.getOutstandingCount() > 0 || t.isSentReliably(n) && s.arrivedCount < s.grantedCount):
			// This announcement stops pieces that are no longer needed, so it is urgent.
			n.link.Cancel(KindGrant, prefix)
			n.link.Send(link.Message{Kind: KindAnnounce, Body: encodedPrefix, Copies: 1})
		case !served(n) || (s != nil && s.whole):
		case s != nil || b.isCutThrough(n):
			announce(now, n, prefix, encodedPrefix, true)
		default:
			unaware = append(unaware, n)
		}
	}
	b.offerOrder(now, t.order, true, func(n *neighbor) bool { return slices.Contains(unaware, n) })
	for _, k := range t.sinks {
		b.serveSink(now, t, k)
	}
	if !t.forwarding && !slices.ContainsFunc(b.neighbors, served) {
		b.removeTransfer(t)
	}
}

// releaseTransfers frees what is no longer in use.
func (b *Broadcaster) releaseTransfers(now time.Duration) {
	b.releaseAt = wire.Never
	b.transfers = slices.DeleteFunc(b.transfers, func(t *transfer) bool {
		expiresAt := t.activeAt + transferLifetime
		if t.fetch != nil {
			expiresAt = max(t.activeAt, b.lastPieceAt) + fetchLifetime
			if b.feed != nil && b.feed.feeder != nil { // envelopes alone can fill a slow downlink for that long
				expiresAt = max(expiresAt, b.feed.feeder.service.servedAt+fetchLifetime)
			}
		} else if now >= t.activeAt+pieceLifetime {
			t.pieces = nil
		}
		if now >= expiresAt {
			t.abandonGrants()
			return true
		}
		if t.pieces != nil {
			expiresAt = now + pieceLifetime
		}
		b.releaseAt = min(b.releaseAt, expiresAt)
		return false
	})
}
