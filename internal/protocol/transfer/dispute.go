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

func (b *partialBody) countPiecesFrom(senders []*neighbor) (count int) {
	for _, piece := range b.unproven {
		if slices.Contains(senders, piece.sender) {
			count++
		}
	}
	return count
}

// takeHypothesis removes a hypothesis that leaves enough pieces to decode, and returns those, or nil.
func (b *partialBody) takeHypothesis() [][]byte {
	index := slices.IndexFunc(b.hypotheses, func(senders []*neighbor) bool {
		return b.heldCount-b.countPiecesFrom(senders) >= b.dataCount
	})
	if index < 0 {
		return nil
	}
	pieces := slices.Clone(b.pieces)
	for _, piece := range b.unproven {
		if slices.Contains(b.hypotheses[index], piece.sender) {
			pieces[piece.index] = nil
		}
	}
	b.hypotheses = slices.Delete(b.hypotheses, index, index+1)
	return pieces
}

// listHypotheses suspects each sender alone, together those that have sent least, and those without a good record.
func (b *partialBody) listHypotheses() (hypotheses [][]*neighbor) {
	var senders []*neighbor
	for _, piece := range b.unproven {
		if !slices.Contains(senders, piece.sender) {
			senders, hypotheses = append(senders, piece.sender), append(hypotheses, []*neighbor{piece.sender})
		}
	}
	hypotheses = append(hypotheses, b.listMinorSenderSets(senders)...)
	if senders = slices.DeleteFunc(senders, func(n *neighbor) bool { return n.hasSentTruePieces }); len(senders) > 1 {
		hypotheses = append(hypotheses, senders)
	}
	// Leaving out every piece saves nothing, and there may be no other source.
	return slices.DeleteFunc(hypotheses, func(senders []*neighbor) bool { return b.countPiecesFrom(senders) == b.heldCount })
}

// listMinorSenderSets returns the two senders with the fewest pieces, the three, and so on, while they have sent at most
// half. A few pieces of two forgers would otherwise cost the whole body again, in fragments if the MTU is small.
func (b *partialBody) listMinorSenderSets(senders []*neighbor) (sets [][]*neighbor) {
	senders = slices.Clone(senders)
	slices.SortStableFunc(senders, func(x, y *neighbor) int {
		return b.countPiecesFrom([]*neighbor{x}) - b.countPiecesFrom([]*neighbor{y})
	})
	for count := 2; count <= len(senders) && 2*b.countPiecesFrom(senders[:count]) <= b.heldCount; count++ {
		sets = append(sets, senders[:count])
	}
	return sets
}

// disputeBody follows a mismatch of the payload's hash. With a few more pieces, the erasure code can leave out
// each sender in turn, so a forger spoils only its own share.
func (t *Transfer) disputeBody(now time.Duration, it *item) {
	t.wakeAt(now)
	body := it.body
	if body.form == FormProvenShards { // The signed root does not belong to the signed hash.
		t.refuseItem(it)
		return
	}
	t.disputedUntil = now + disputeMemory
	if !body.isDisputed {
		body.isDisputed, body.hypotheses = true, body.listHypotheses()
	}
	if len(body.hypotheses) == 0 {
		t.restartWithProofs(it)
	} else {
		t.completeBody(now, it)
	}
}

func (t *Transfer) restartWithProofs(it *item) {
	t.removeRequests(it)
	failed := it.body
	it.body = newPartialBody(it.order.Header().Body, FormProvenShards)
	it.body.suspects, it.body.suspectForm = failed.unproven, failed.form
	for index, data := range failed.pieces {
		if len(data) > failed.shardLength {
			it.body.addPiece(index, data)
		}
	}
}

// discardPiecesFrom keeps the banned neighbor n from spoiling the bodies in progress.
func (t *Transfer) discardPiecesFrom(n *neighbor) {
	for _, it := range t.missing.listed {
		if b := it.body; b != nil && !b.isDisputed && it.postponed == nil {
			b.unproven = slices.DeleteFunc(b.unproven, func(piece unprovenPiece) bool {
				if piece.sender == n {
					b.removePiece(piece.index)
				}
				return piece.sender == n
			})
		}
	}
}

// exposeLiars compares the suspects of body with the true payload, and reports the senders of those that differ.
func (t *Transfer) exposeLiars(now time.Duration, order *record.VerifiedOrder, body *partialBody, payload []byte) {
	if body == nil {
		return
	}
	if body.isDisputed {
		body.suspects, body.suspectForm = body.unproven, body.form
	}
	if len(body.suspects) == 0 {
		for _, piece := range body.unproven {
			piece.sender.hasSentTruePieces = piece.sender.hasSentTruePieces || len(body.hypotheses) == 0
		}
		return
	}
	shards, err := t.encodeShards(order.Header().Body, payload, body.suspectForm)
	if err != nil {
		return
	}
	var liars []*neighbor
	for _, suspect := range body.suspects {
		if suspect.sender.link.WasBanned() {
			continue
		}
		if !bytes.HasPrefix(shards[suspect.index], suspect.data) && !slices.Contains(liars, suspect.sender) {
			liars = append(liars, suspect.sender)
			t.config.Observer.HandleMisbehavior(now, suspect.sender.link, fmt.Errorf("%w: order %s: %w: index %d",
				wire.ErrMisbehavior, order.ID(), record.ErrInvalidPiece, suspect.index))
		}
		suspect.sender.hasSentTruePieces = !slices.Contains(liars, suspect.sender)
	}
}
