package broadcast

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The message kinds. An order is named by the first 8 bytes of its ID, its prefix. A false prefix costs
// only a request to the neighbor that stated it.
const (
	// KindSubscribe carries a version number (varint) and the number of copies of each envelope that the sender
	// asks for (one byte). With 0 copies, which is the initial state, it gets announcements.
	// A slow peer adds its estimate of the least round trip (milliseconds, two bytes), which sizes its feeder's window.
	// To a new feeder it also adds a backfill request.
	KindSubscribe = wire.KindBroadcast + iota
	// KindEnvelope carries the envelope of an order that the sender holds whole.
	KindEnvelope
	// KindPartialEnvelope carries the envelope of an order whose body the sender is still receiving.
	KindPartialEnvelope
	// KindAnnounce carries the prefix of an order that the sender holds whole.
	KindAnnounce
	// KindPartialAnnounce carries the prefix of an order whose body the sender is still receiving.
	KindPartialAnnounce
	// KindRequest carries the prefix of an announced order, and asks for its envelope with a number of extra copies (one byte).
	KindRequest
	// KindGrant carries a Grant.
	KindGrant
	// KindPiece carries a prefix, the shard index, the number of earlier pieces of that order on this link
	// (one byte each), and the shard with its proof. The proof may omit the upper nodes that it shares with one of Grant.Held.
	KindPiece
	// KindPieceCount carries a prefix and the number of pieces of that order that the sender has sent on this link (one byte).
	// It follows the pieces that should complete a body at a slow peer, which would otherwise learn of its loss only from a timeout.
	KindPieceCount
)

// pieceHeaderSize is the size of a KindPiece message before the shard.
const pieceHeaderSize = 8 + 1 + 1

// maxPieceSize is the size of the largest shard with its proof.
const maxPieceSize = record.ShardSize + 8*record.ProofNodeSize

// ShardSet is a set of shard indexes.
type ShardSet [4]uint64

// Add inserts index.
func (s *ShardSet) Add(index int) { s[index/64] |= 1 << (index % 64) }

func (s *ShardSet) remove(index int) { s[index/64] &^= 1 << (index % 64) }

func (s ShardSet) contains(index int) bool { return s[index/64]>>(index%64)&1 == 1 }

func (s ShardSet) subtract(other ShardSet) ShardSet {
	for word := range s {
		s[word] &^= other[word]
	}
	return s
}

func (s ShardSet) count() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// appendTo appends a length-prefixed little-endian bitmap without trailing zero bytes.
func (s ShardSet) appendTo(encoded []byte) []byte {
	bitmap := make([]byte, 0, 32)
	for _, word := range s {
		bitmap = binary.LittleEndian.AppendUint64(bitmap, word)
	}
	return wire.AppendLengthPrefixed(encoded, bytes.TrimRight(bitmap, "\x00"))
}

func readShardSet(reader *wire.Reader) (s ShardSet) {
	for index, b := range reader.Bytes(reader.Count(32)) {
		s[index/8] |= uint64(b) << (index % 8 * 8)
	}
	return s
}

// Grant permits a neighbor to send pieces of one order. It is cumulative, so a later Grant makes up for a lost one.
type Grant struct {
	Prefix uint64
	// Limit is the number of pieces that the neighbor may send in all, including those that it has sent.
	Limit int
	// Shards are the shards that it may choose from. The receiver keeps the sets of its sources nearly disjoint.
	Shards ShardSet
	// Held are the shards that the receiver has. It completes a shortened proof from them.
	Held ShardSet
}

// Encode returns the body of a KindGrant message: the prefix, Limit in one byte, Shards and Held.
func (g *Grant) Encode() []byte {
	encoded := append(binary.BigEndian.AppendUint64(make([]byte, 0, 9+2*33), g.Prefix), byte(g.Limit))
	return g.Held.appendTo(g.Shards.appendTo(encoded))
}

// DecodeGrant decodes the body of a KindGrant message.
func DecodeGrant(body []byte) (Grant, error) {
	reader := wire.NewReader(body)
	grant := Grant{Prefix: reader.Uint64(), Limit: int(reader.Byte()), Shards: readShardSet(reader), Held: readShardSet(reader)}
	return grant, reader.Finish()
}

func encodePrefix(prefix uint64) []byte { return binary.BigEndian.AppendUint64(nil, prefix) }
