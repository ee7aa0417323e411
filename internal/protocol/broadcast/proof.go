package broadcast

import (
	"slices"

	"marrowbasin.example/quorumcast/record"
)

// A Merkle proof lists its nodes from the leaf upward. Two shards in one aligned block of 2^n differ only in the
// first n nodes, so a piece need not carry the others if its receiver holds any shard of that block.

// findInBlock returns a member of s in the aligned block of 2^level indexes around index, or -1.
func (s ShardSet) findInBlock(index, level int) int {
	for other := index >> level << level; other < (index>>level+1)<<level; other++ {
		if s.contains(other) {
			return other
		}
	}
	return -1
}

// shortenPiece returns a piece without the proof nodes that it shares with one of held.
func (t *transfer) shortenPiece(index int, held ShardSet) []byte {
	for level := 1; level*record.ProofNodeSize < t.body.ProofLength(); level++ {
		if held.findInBlock(index, level) >= 0 {
			return t.pieces[index][:t.body.ShardLength()+level*record.ProofNodeSize]
		}
	}
	return t.pieces[index]
}

// completePiece undoes shortenPiece, and reports whether the piece then has its full length.
func (t *transfer) completePiece(index int, piece []byte) ([]byte, bool) {
	proofLength := len(piece) - t.body.ShardLength()
	if proofLength > 0 && proofLength < t.body.ProofLength() {
		if other := t.fetch.held.findInBlock(index, proofLength/record.ProofNodeSize); other >= 0 {
			return slices.Concat(piece, t.pieces[other][len(piece):]), true
		}
	}
	return piece, proofLength == t.body.ProofLength()
}
