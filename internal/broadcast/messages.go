package broadcast

import (
	"encoding/binary"
	"math/bits"

	"marrowbasin.example/quorumcast/internal/wire"
)

// The message kinds. An order is named by the first 8 bytes of its ID, its prefix. A false prefix costs
// only a request to the neighbor that stated it.
const (
	// KindSubscribe carries a version number (varint) and the number of copies of each envelope that the sender
	// asks for (one byte). With 0 copies, which is the initial state, it gets announcements.
	KindSubscribe = wire.KindBroadcast + iota
	// KindEnvelope carries the envelope of an order that the sender holds whole.
	KindEnvelope
	// KindPartialEnvelope carries the envelope of an order whose body the sender is still receiving.
	KindPartialEnvelope
	// KindAnnounce carries the prefix of an order that the sender holds whole.
	KindAnnounce
	// KindPartialAnnounce carries the prefix of an order whose body the sender is still receiving.
	KindPartialAnnounce
	// KindRequest carries the prefix of an announced order, and asks for its envelope.
	KindRequest
	// KindGrant carries a Grant.
	KindGrant
	// KindPiece carries a prefix, the shard index, the number of earlier pieces of that order on this link
	// (one byte each), and the shard with its proof.
	KindPiece
)

// pieceHeaderSize is the size of a KindPiece message before the shard.
const pieceHeaderSize = 8 + 1 + 1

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

// Grant permits a neighbor to send pieces of one order. It is cumulative, so a later Grant makes up for a lost one.
type Grant struct {
	Prefix uint64
	// Limit is the number of pieces that the neighbor may send in all, including those that it has sent.
	Limit int
	// Shards are the shards that it may choose from. The receiver keeps the sets of its sources nearly disjoint.
	Shards ShardSet
}

// Encode returns the body of a KindGrant message: the prefix, Limit in one byte, and Shards as a
// little-endian bitmap without trailing zero bytes.
func (g *Grant) Encode() []byte {
	encoded := append(binary.BigEndian.AppendUint64(make([]byte, 0, 9+32), g.Prefix), byte(g.Limit))
	for _, word := range g.Shards {
		encoded = binary.LittleEndian.AppendUint64(encoded, word)
	}
	for len(encoded) > 9 && encoded[len(encoded)-1] == 0 {
		encoded = encoded[:len(encoded)-1]
	}
	return encoded
}

// DecodeGrant decodes the body of a KindGrant message.
func DecodeGrant(body []byte) (Grant, error) {
	reader := wire.NewReader(body)
	grant := Grant{Prefix: reader.Uint64(), Limit: int(reader.Byte())}
	for index, b := range reader.Bytes(min(reader.Len(), 32)) {
		grant.Shards[index/8] |= uint64(b) << (index % 8 * 8)
	}
	return grant, reader.Finish()
}

func encodePrefix(prefix uint64) []byte { return binary.BigEndian.AppendUint64(nil, prefix) }
