package transfer

import (
	"time"

	"marrowbasin.example/quorumcast/record"
)

// maxUntestedBodySize bytes take about as long to fetch again on NB-IoT as the round trip that tests their source.
const maxUntestedBodySize = 4 << 10

// computePieceLength returns the length of Piece.Data in form.
func computePieceLength(commitment *record.BodyCommitment, form Form) int {
	if form == FormProvenShards {
		return commitment.ShardLength() + commitment.ProofLength()
	}
	return computeLayout(commitment, form).shardLength
}

// needsFirstProof reports whether a slow peer tests n with a proof before it risks the body of it on n.
func (t *Transfer) needsFirstProof(now time.Duration, it *item, n *neighbor) bool {
	return !n.hasSentTruePieces && (now < t.disputedUntil || it.order.Header().PayloadSize > maxUntestedBodySize) &&
		t.getAccess().IsSlow()
}

// selectRequestForm returns the form in which n is asked for the body of it. After a false piece, even a body
// that was started without proofs continues with them, if they fit a packet.
func (t *Transfer) selectRequestForm(now time.Duration, it *item, n *neighbor) Form {
	if it.body.form == FormShards && (now < t.disputedUntil || t.needsFirstProof(now, it, n)) &&
		selectForm(it.order.Header().Body, n.link.MaxUnfragmentedIncomingSize(), true) == FormProvenShards {
		return FormProvenShards
	}
	return it.body.form
}

// isExpectedLength reports whether n may send a piece of length bytes for the body of it.
func (t *Transfer) isExpectedLength(now time.Duration, it *item, n *neighbor, length int) bool {
	commitment := it.order.Header().Body
	return it.body.form != FormCompactShards && length == computePieceLength(commitment, FormProvenShards) ||
		length == computePieceLength(commitment, t.selectRequestForm(now, it, n))
}

// isOnProbation reports whether n may have only one open request for pieces, with a count of 1. The pieces
// that follow a false one would still occupy a slow downlink after the ban of their sender.
func (t *Transfer) isOnProbation(now time.Duration, it *item, n *neighbor) bool {
	return it.body != nil && t.needsFirstProof(now, it, n) && t.selectRequestForm(now, it, n) == FormProvenShards
}

func (r *request) isAwaitingPieces() bool { return r.form.IsBody() && !r.isOverdue }

// isExpectedPart reports whether an envelope part of it with the given tag may be joined with those of others.
// A false part forces a slow peer to fetch the whole envelope in fragments, so it takes no unsolicited one.
func (t *Transfer) isExpectedPart(now time.Duration, it *item, n *neighbor, tag uint16) bool {
	return n.mayPush(now) || tag != 0 && it.findHolder(n).wasRequested || !t.getAccess().IsSlow()
}
