package record

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/bits"
	"sync"

	"github.com/klauspost/reedsolomon"
)

const (
	// ProofNodeSize is the size in bytes of one node of a Merkle proof.
	ProofNodeSize = 16
	minShardCount = 16
	maxShardCount = 256 // the size of GF(2^8)
	// shardExpansion is high enough that neighbors that send different ranges of shards rarely overlap.
	shardExpansion = 4
	// minCoderShardCount keeps the library from building a table of 32 MB, which it does for fewer shards on
	// processors without vector instructions. A Cauchy shard does not depend on the shard count, so the
	// surplus ones are discarded.
	minCoderShardCount = 20

	merkleLeafPrefix   = 0
	merkleBranchPrefix = 1
)

type merkleNode = [ProofNodeSize]byte

// BodyCommitment commits to a payload that is too large to be inline. The payload is split into data
// shards, extended with systematic Cauchy Reed-Solomon parity, and Root covers all shards. A piece is
// a shard followed by its Merkle proof. Any DataShardCount pieces restore the payload.
//
// Root only protects pieces in transit. PayloadHash, a full SHA-256, decides what is delivered.
type BodyCommitment struct {
	Size        int
	PayloadHash Hash
	Root        [ProofNodeSize]byte
}

func newBodyCommitment(payload []byte) (*BodyCommitment, error) {
	body := &BodyCommitment{Size: len(payload), PayloadHash: sha256.Sum256(payload)}
	_, tree, err := body.encodeShards(payload)
	if err != nil {
		return nil, err
	}
	body.Root = tree[1]
	return body, nil
}

func (d *decoder) readBodyCommitment() *BodyCommitment {
	body := &BodyCommitment{Size: d.readCount("payload size", math.MaxInt32)}
	if body.Size > MaxPayloadSize {
		d.setError(newPayloadSizeError(body.Size))
	} else if body.Size <= MaxInlinePayloadSize {
		d.fail(ErrMalformed, "a payload of %d bytes must be inline", body.Size)
	}
	d.readInto("payload hash", body.PayloadHash[:])
	d.readInto("Merkle root", body.Root[:])
	return body
}

// DataShardCount returns the number of pieces that restore the payload.
func (b *BodyCommitment) DataShardCount() int { return (b.Size + ShardSize - 1) / ShardSize }

// ShardCount returns the number of data and parity shards.
func (b *BodyCommitment) ShardCount() int {
	return min(maxShardCount, max(minShardCount, shardExpansion*b.DataShardCount()))
}

// ShardLength returns the size of each shard in bytes.
func (b *BodyCommitment) ShardLength() int {
	return (b.Size + b.DataShardCount() - 1) / b.DataShardCount()
}

// ProofLength returns the size of each Merkle proof in bytes.
func (b *BodyCommitment) ProofLength() int { return b.getTreeDepth() * ProofNodeSize }

func (b *BodyCommitment) getTreeDepth() int { return bits.Len(uint(b.ShardCount() - 1)) }

// hashNode hashes the node at a position of the tree, where the root is 1 and the children of i are
// 2i and 2i+1. The salt and the position confine a second-preimage search to one node of one order.
func (b *BodyCommitment) hashNode(prefix byte, position int, left, right []byte) merkleNode {
	input := make([]byte, 0, len(b.PayloadHash)+3+ShardSize)
	input = append(append(input, b.PayloadHash[:]...), prefix, byte(position>>8), byte(position))
	digest := sha256.Sum256(append(append(input, left...), right...))
	return merkleNode(digest[:])
}

// VerifyPiece returns ErrInvalidPiece unless piece is the shard at index followed by its proof.
func (b *BodyCommitment) VerifyPiece(index int, piece []byte) error {
	shardLength := b.ShardLength()
	if index < 0 || index >= b.ShardCount() || len(piece) != shardLength+b.ProofLength() {
		return fmt.Errorf("%w: index %d with %d bytes, expected an index below %d with %d bytes",
			ErrInvalidPiece, index, len(piece), b.ShardCount(), shardLength+b.ProofLength())
	}
	position := 1<<b.getTreeDepth() + index
	node := b.hashNode(merkleLeafPrefix, position, piece[:shardLength], nil)
	for proof := piece[shardLength:]; position > 1; proof, position = proof[ProofNodeSize:], position/2 {
		left, right := node[:], proof[:ProofNodeSize]
		if position%2 == 1 {
			left, right = right, left
		}
		node = b.hashNode(merkleBranchPrefix, position/2, left, right)
	}
	if node != b.Root {
		return fmt.Errorf("%w: index %d", ErrInvalidPiece, index)
	}
	return nil
}

// coders caches one coder for each data shard count, because a new one allocates up to 800 kB of work
// space on first use. The garbage collector can release that space; the matrices take under 1 MB in all.
var coders sync.Map

func (b *BodyCommitment) getCoderShardCount() int { return max(minCoderShardCount, b.ShardCount()) }

func (b *BodyCommitment) getCoder() (reedsolomon.Encoder, error) {
	if coder, found := coders.Load(b.DataShardCount()); found {
		return coder.(reedsolomon.Encoder), nil
	}
	coder, err := reedsolomon.New(b.DataShardCount(), b.getCoderShardCount()-b.DataShardCount(),
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	if err == nil {
		coders.Store(b.DataShardCount(), coder)
	}
	return coder, err
}

// encodeShards returns all shards, each with the capacity for its proof, and the tree by position.
func (b *BodyCommitment) encodeShards(payload []byte) ([][]byte, []merkleNode, error) {
	shardLength := b.ShardLength()
	pieceLength := shardLength + b.ProofLength()
	shards := make([][]byte, b.getCoderShardCount())
	for i := range shards {
		// One buffer for all would stay in memory for as long as any piece waits in a link's queue.
		shards[i] = make([]byte, shardLength, pieceLength)
		payload = payload[copy(shards[i], payload):]
	}
	coder, err := b.getCoder()
	if err == nil {
		err = coder.Encode(shards)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("encode %d shards: %w", len(shards), err)
	}
	shards = shards[:b.ShardCount()]
	firstLeaf := 1 << b.getTreeDepth()
	tree := make([]merkleNode, 2*firstLeaf) // leaves without a shard stay zero
	for i, shard := range shards {
		tree[firstLeaf+i] = b.hashNode(merkleLeafPrefix, firstLeaf+i, shard, nil)
	}
	for position := firstLeaf - 1; position > 0; position-- {
		tree[position] = b.hashNode(merkleBranchPrefix, position, tree[2*position][:], tree[2*position+1][:])
	}
	return shards, tree, nil
}

// EncodePieces returns all ShardCount pieces. It returns ErrPayloadMismatch unless payload
// reproduces both PayloadHash and Root.
func (b *BodyCommitment) EncodePieces(payload []byte) ([][]byte, error) {
	if err := b.verifyPayload(payload); err != nil {
		return nil, err
	}
	pieces, tree, err := b.encodeShards(payload)
	if err != nil {
		return nil, err
	}
	if tree[1] != b.Root {
		return nil, fmt.Errorf("%w: Merkle root %x, expected %x", ErrPayloadMismatch, tree[1], b.Root)
	}
	for i := range pieces {
		for position := len(tree)/2 + i; position > 1; position /= 2 {
			pieces[i] = append(pieces[i], tree[position^1][:]...)
		}
	}
	return pieces, nil
}

// DecodePayload restores the payload and checks its SHA-256. pieces has ShardCount elements, which are
// nil where missing, and is not modified.
func (b *BodyCommitment) DecodePayload(pieces [][]byte) ([]byte, error) {
	shardLength := b.ShardLength()
	shards := make([][]byte, max(minCoderShardCount, len(pieces)))
	for i, piece := range pieces {
		if len(piece) >= shardLength {
			shards[i] = piece[:shardLength:shardLength]
		}
	}
	coder, err := b.getCoder()
	if err == nil {
		err = coder.ReconstructData(shards)
	}
	if err != nil {
		return nil, fmt.Errorf("decode payload from %d of %d shards: %w", b.DataShardCount(), b.ShardCount(), err)
	}
	payload := make([]byte, 0, b.Size)
	for _, shard := range shards[:b.DataShardCount()] {
		payload = append(payload, shard[:min(shardLength, b.Size-len(payload))]...)
	}
	if err := b.verifyPayload(payload); err != nil {
		return nil, err
	}
	return payload, nil
}
