package transfer

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// For disputeMemory after a false shard, a peer asks for proofs. If those do not fit its MTU, a source without
// a good record counts as unprovenCostFactor times slower.
const (
	disputeMemory      = 24 * time.Hour
	unprovenCostFactor = 16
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
	// suspects are the pieces of an earlier attempt, which did not match the payload's hash.
	suspects    []unprovenPiece
	suspectForm Form
}

type unprovenPiece struct {
	sender *neighbor
	index  int
	data   []byte
}

func (b *partialBody) getMissingCount() int { return b.dataCount - b.heldCount }

func newPartialBody(commitment *record.BodyCommitment, form Form) *partialBody {
	b := &partialBody{layout: computeLayout(commitment, form), form: form}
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
	if p.missing.partialBytes+commitment.Size > limit {
		return outcomeBlocked
	}
	n := p.selectSource(p.now, it, p.buildBodySelection(it, true)).neighbor
	if n == nil {
		return outcomeBlocked
	}
	p.isOutpaced = p.hasFasterNeighbors()
	prefersProofs := it.isLive && p.forwardsBodies() || p.now < p.disputedUntil
	it.body = newPartialBody(commitment, selectForm(commitment, n.link.MaxUnfragmentedSize(), prefersProofs))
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
	if h == nil || h.pieceCredit == 0 || piece.Index >= body.totalCount || !t.isExpectedLength(now, it, n, len(piece.Data)) {
		return nil
	}
	if !body.held.contains(piece.Index) {
		h.pieceCredit--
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
	if body.getMissingCount() == 0 {
		t.completeBody(now, it)
	}
	return nil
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
	body.pieces[piece.Index] = data
	body.held.Add(piece.Index)
	body.heldCount++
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
	payload := body.joinDataShards(body.pieces, commitment.Size)
	var err error
	switch {
	case payload != nil:
	case body.form == FormCompactShards:
		payload, err = t.config.DecodeCompactShards(body.pieces, commitment.Size)
	default:
		payload, err = t.config.DecodePayload(commitment, body.pieces)
	}
	if err != nil {
		t.disputeBody(now, it)
		return
	}
	t.acceptOrder(now, it, t.config.OrderSet.Intern(payload))
}

// disputeBody follows a mismatch of the payload's hash. It starts again with proofs. If those need
// fragments, it first tries replacing the pieces of the senders without a good record.
func (t *Transfer) disputeBody(now time.Duration, it *item) {
	t.wakeAt(now)
	failed := it.body
	if failed.form == FormProvenShards { // The signed root does not belong to the signed hash.
		t.refuseItem(it)
		return
	}
	t.removeRequests(it)
	t.disputedUntil = now + disputeMemory
	hasTrustedSource := slices.ContainsFunc(it.holders, func(h holder) bool { return h.neighbor.hasSentTruePieces })
	if failed.form == FormCompactShards && len(failed.suspects) == 0 && hasTrustedSource && it.discardDoubtfulPieces() {
		return
	}
	it.body = newPartialBody(it.order.Header().Body, FormProvenShards)
	it.body.suspects, it.body.suspectForm = slices.Concat(failed.suspects, failed.unproven), failed.form
}

// discardDoubtfulPieces reports whether it has made any piece a suspect.
func (it *item) discardDoubtfulPieces() bool {
	body := it.body
	body.suspectForm = body.form
	body.unproven = slices.DeleteFunc(body.unproven, func(piece unprovenPiece) bool {
		if piece.sender.hasSentTruePieces && piece.sender.link.IsOpen() {
			return false
		}
		body.suspects, body.pieces[piece.index] = append(body.suspects, piece), nil
		body.held.remove(piece.index)
		body.heldCount--
		return true
	})
	return body.getMissingCount() > 0
}

// exposeLiars compares the suspects of body with the true payload, and reports the senders of those that differ.
func (t *Transfer) exposeLiars(now time.Duration, order *record.VerifiedOrder, body *partialBody, payload []byte) {
	if body == nil {
		return
	}
	for _, piece := range body.unproven {
		piece.sender.hasSentTruePieces = piece.sender.hasSentTruePieces || body.getMissingCount() == 0
	}
	if len(body.suspects) == 0 {
		return
	}
	shards, err := t.encodeShards(order.Header().Body, payload, body.suspectForm)
	if err != nil {
		return
	}
	var liars []*neighbor
	for _, suspect := range body.suspects {
		if !bytes.HasPrefix(shards[suspect.index], suspect.data) && !slices.Contains(liars, suspect.sender) {
			liars = append(liars, suspect.sender)
			t.config.Observer.HandleMisbehavior(now, suspect.sender.link, fmt.Errorf("%w: order %s: %w: index %d",
				wire.ErrMisbehavior, order.ID(), record.ErrInvalidPiece, suspect.index))
		}
		suspect.sender.hasSentTruePieces = !slices.Contains(liars, suspect.sender)
	}
}

// extendBacklog accounts for a live order of payloadSize bytes. The promise for a body is liveDeadline, or the end
// of the backlog that it belongs to, at half the rate of the downlink.
func (t *Transfer) extendBacklog(publishedAt time.Duration, payloadSize int) {
	s := &t.missing
	if publishedAt > s.backlogEndsAt {
		for _, it := range s.queues[stageLiveBody] {
			it.deadline = t.getBodyDeadline(it)
		}
	}
	duration := 2 * t.getAccess().Downlink.ComputeTransmitTime(payloadSize+envelopeOverhead)
	s.backlogEndsAt = max(s.backlogEndsAt, publishedAt) + duration
	for _, it := range s.queues[stageLiveBody] {
		it.rank = t.computeRank(it)
	}
	slices.SortFunc(s.queues[stageLiveBody], compareRanks)
}

func (t *Transfer) getBodyDeadline(it *item) time.Duration {
	if it.deadline != 0 {
		return it.deadline
	}
	return max(it.publishedAt+liveDeadline, t.missing.backlogEndsAt)
}
