package transfer

import (
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// partialBody collects the pieces of one body.
type partialBody struct {
	layout
	form      Form
	pieces    [][]byte // by index; nil where missing
	held      IndexSet
	heldCount int
	// requested holds every index that a request has named.
	requested IndexSet
	// unproven names the sender of each piece that came without a proof.
	unproven []unprovenPiece
	// hypotheses are the sets of senders that may have spoiled the body, and have not been left out of a decoding yet.
	hypotheses [][]*neighbor
	isDisputed bool
	// suspects are the unproven pieces of an earlier attempt, in which every hypothesis failed.
	suspects    []unprovenPiece
	suspectForm Form
}

type unprovenPiece struct {
	sender *neighbor
	index  int
	data   []byte
}

// getMissingCount returns the number of further pieces that it takes to test every hypothesis.
func (b *partialBody) getMissingCount() int {
	excludedCount := 0
	for _, senders := range b.hypotheses {
		excludedCount = max(excludedCount, b.countPiecesFrom(senders))
	}
	return b.dataCount + excludedCount - b.heldCount
}

func (b *partialBody) addPiece(index int, data []byte) {
	b.pieces[index] = data
	b.held.Add(index)
	b.heldCount++
}

func (b *partialBody) removePiece(index int) {
	b.pieces[index] = nil
	b.held.remove(index)
	b.heldCount--
}

func newPartialBody(commitment *record.BodyCommitment, form Form) *partialBody {
	b := &partialBody{layout: computeLayout(commitment, form), form: form, hypotheses: make([][]*neighbor, 1)}
	b.pieces = make([][]byte, b.totalCount)
	return b
}

// selectForm returns the form whose pieces fit maxMessageSize.
func selectForm(commitment *record.BodyCommitment, maxMessageSize int, prefersProofs bool) Form {
	spareSize := maxMessageSize - dataHeaderSize - wrapperAllowance - commitment.ShardLength()
	switch {
	case spareSize < 0:
		return FormCompactShards
	case prefersProofs && spareSize >= commitment.ProofLength():
		return FormProvenShards
	}
	return FormShards
}

// forwardsBodies reports whether this peer passes pieces on as they arrive. A leaf does so if it has no relay
// to do that for it, unless its link is too slow for the proofs.
func (t *Transfer) forwardsBodies() bool {
	if t.getAccess().IsRelay {
		return !t.isOutpaced
	}
	isRelay := func(n *neighbor) bool { return n.link.GetRemoteAccess().IsRelay }
	return !t.getAccess().IsSlow() && len(t.neighbors) > 1 && !slices.ContainsFunc(t.neighbors, isRelay)
}

// startBody sets it.body, unless the limit of memory is reached or nobody can be asked.
func (p *pass) startBody(it *item) outcome {
	limit, commitment := maxPartialBytes, it.order.Header().Body
	if it.isLive {
		limit *= 2
	}
	if p.missing.partialBytes+commitment.Size > limit && len(p.missing.queues[stageStalledBody]) == 0 {
		return outcomeBlocked
	}
	n := p.selectSource(p.now, it, p.buildBodySelection(it, true)).neighbor
	if n == nil {
		return outcomeBlocked
	}
	if p.evictStalledBodies(limit - commitment.Size); p.missing.partialBytes+commitment.Size > limit {
		return outcomeBlocked
	}
	p.isOutpaced = p.hasFasterNeighbors()
	prefersProofs := it.isLive && p.forwardsBodies() && (kProof == 0 || p.getAccess().IsPublic || slices.ContainsFunc(p.neighbors, func(n *neighbor) bool { r := n.link.GetRemoteAccess(); return !r.IsPublic || !r.IsRelay })) || p.now < p.disputedUntil
	it.body = newPartialBody(commitment, selectForm(commitment, n.link.MaxUnfragmentedIncomingSize(), prefersProofs))
	p.missing.partialBytes += commitment.Size
	return outcomeCovered
}

func (t *Transfer) discardBody(it *item) {
	if it.body != nil {
		it.body = nil
		t.missing.partialBytes -= it.order.Header().Body.Size
	}
}

// countUnrequested returns the number of missing pieces that no request is due to bring.
func (it *item) countUnrequested() int {
	count := it.body.getMissingCount()
	for _, r := range it.requests {
		if !r.isOverdue {
			count -= r.getOpenCount()
		}
	}
	return count
}

func (t *Transfer) handlePiece(now time.Duration, n *neighbor, message []byte) error {
	piece, err := DecodePiece(message)
	defer t.timeLateResponse(now, n, piece.Tag)
	if n.explainedPieceCount > 0 {
		n.explainedPieceCount--
	} else {
		n.link.ChargeWaste(len(message))
	}
	it := t.missing.byPrefix[piece.Prefix]
	if err != nil || it == nil || it.body == nil {
		return err
	}
	// A piece that was not requested is ignored unchecked, so checking costs no more than this peer asked for.
	body, h := it.body, it.findHolder(n)
	if !isPieceLength(it.order.Header().Body, len(piece.Data)) {
		return fmt.Errorf("%w: order %s has no pieces of %d bytes", wire.ErrMisbehavior, it.order.ID(), len(piece.Data))
	}
	if piece.Tag == 0 && n.mayPush(now) && len(piece.Data) == computePieceLength(it.order.Header().Body, FormProvenShards) {
		return t.handlePushedPiece(now, it, n, piece)
	}
	if h == nil || h.pieceCredit == 0 || piece.Index >= body.totalCount || !t.isExpectedLength(now, it, n, len(piece.Data)) {
		return nil
	}
	if !body.held.contains(piece.Index) {
		h.pieceCredit--
		h.hasSentPieces = true
	}
	r := it.findRequest(n, piece.Tag)
	if r != nil && !r.indexes.contains(piece.Index) && body.held.contains(piece.Index) {
		return nil // A repeated piece must not earn a score.
	}
	if err := t.storePiece(now, it, n, piece); err != nil {
		return err
	}
	if r != nil {
		r.releaseIndexes(piece.Index)
	}
	t.recordArrival(now, it, n, piece.Tag, piece.Sequence)
	t.completeBodyIfReady(now, it)
	return nil
}

func (t *Transfer) completeBodyIfReady(now time.Duration, it *item) {
	if it.body.heldCount >= it.body.dataCount && it.postponed == nil {
		t.completeBody(now, it)
	}
}

// isPieceLength reports whether the pieces of some Form have the given length.
func isPieceLength(commitment *record.BodyCommitment, length int) bool {
	return length == commitment.ShardLength() || length == commitment.ShardLength()+commitment.ProofLength() ||
		length == computeCompactLayout(commitment.Size).shardLength
}

// releaseIndexes follows the arrival of a piece. A source that has the whole body sends in ascending order,
// so the lower indexes of catch-up are lost, and can be requested again.
func (r *request) releaseIndexes(arrivedIndex int) {
	r.indexes.remove(arrivedIndex)
	for index := range r.indexes.all() {
		if r.isLive || index > arrivedIndex {
			return
		}
		r.indexes.remove(index)
	}
}

func (t *Transfer) storePiece(now time.Duration, it *item, n *neighbor, piece Piece) error {
	body := it.body
	if body.held.contains(piece.Index) {
		t.wakeAt(now)
		return nil
	}
	isProven := body.form != FormCompactShards && len(piece.Data) > body.shardLength
	if isProven {
		if err := it.order.Header().Body.VerifyPiece(piece.Index, piece.Data); err != nil {
			t.disputedUntil = now + disputeMemory
			return fmt.Errorf("%w: order %s: %w", wire.ErrMisbehavior, it.order.ID(), err)
		}
		n.hasSentTruePieces = true
	}
	data := t.config.OrderSet.Intern(piece.Data)
	body.addPiece(piece.Index, data)
	t.recordProgress(now, it)
	if body.form == FormProvenShards {
		t.forwardPiece(now, it, piece.Index)
	} else if !isProven {
		body.unproven = append(body.unproven, unprovenPiece{sender: n, index: piece.Index, data: data})
	}
	return nil
}

// completeBody decodes the body of it, and hands it to the order set, which checks its hash.
func (t *Transfer) completeBody(now time.Duration, it *item) {
	body, commitment := it.body, it.order.Header().Body
	pieces := body.takeHypothesis()
	if pieces == nil {
		if body.heldCount+body.getMissingCount() > body.totalCount {
			t.restartWithProofs(it)
			t.wakeAt(now)
		}
		return
	}
	payload := body.joinDataShards(pieces, commitment.Size)
	var err error
	switch {
	case payload != nil:
	case body.form == FormCompactShards:
		payload, err = t.config.DecodeCompactShards(pieces, commitment.Size)
	default:
		payload, err = t.config.DecodePayload(commitment, pieces)
	}
	if err != nil {
		t.disputeBody(now, it)
		return
	}
	t.acceptOrder(now, it, t.config.OrderSet.Intern(payload))
}

// extendBacklog accounts for a live order of payloadSize bytes. The promise for a body is liveDeadline, or the end
// of the backlog that it belongs to, at half the rate of the downlink.
func (t *Transfer) extendBacklog(b *backlog, publishedAt time.Duration, payloadSize int) {
	s := &t.missing
	if publishedAt > b.endsAt {
		for _, it := range s.queues[stageLiveBody] {
			if s.getBacklog(it) == b {
				it.deadline = t.getBodyDeadline(it)
			}
		}
		b.largestPayloadSize = 0
	}
	b.largestPayloadSize = max(b.largestPayloadSize, payloadSize)
	b.endsAt = max(b.endsAt, publishedAt) + 2*t.getAccess().Downlink.ComputeTransmitTime(payloadSize+envelopeOverhead)
	for _, it := range s.queues[stageLiveBody] {
		it.rank = t.computeRank(it)
	}
	slices.SortFunc(s.queues[stageLiveBody], compareRanks)
}

func (t *Transfer) getBodyDeadline(it *item) time.Duration {
	if it.deadline != 0 {
		return it.deadline
	}
	return max(it.publishedAt+liveDeadline, t.missing.getBacklog(it).endsAt)
}
