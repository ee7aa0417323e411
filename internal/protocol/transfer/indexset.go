package transfer

import (
	"bytes"
	"iter"
	"math/bits"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// IndexSet is a set of shard indexes. Bit i of byte j is index 8j+i.
type IndexSet [32]byte

// Add inserts index.
func (s *IndexSet) Add(index int) { s[index/8] |= 1 << (index % 8) }

func (s *IndexSet) remove(index int) { s[index/8] &^= 1 << (index % 8) }

func (s *IndexSet) contains(index int) bool { return s[index/8]>>(index%8)&1 == 1 }

func (s *IndexSet) addAll(other *IndexSet) {
	for offset := range s {
		s[offset] |= other[offset]
	}
}

func (s *IndexSet) retainAll(other *IndexSet) {
	for offset := range s {
		s[offset] &= other[offset]
	}
}

// all yields the members in ascending order. The caller may remove them meanwhile.
func (s *IndexSet) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for offset, members := range s {
			for ; members != 0; members &= members - 1 {
				if !yield(8*offset + bits.TrailingZeros8(members)) {
					return
				}
			}
		}
	}
}

// appendTo appends the number of leading zero bytes, and the remaining bytes without trailing zeros.
func (s *IndexSet) appendTo(encoded []byte) []byte {
	rest := bytes.TrimLeft(s[:], "\x00")
	return wire.AppendLengthPrefixed(append(encoded, byte(len(s)-len(rest))), bytes.TrimRight(rest, "\x00"))
}

func readIndexSet(reader *wire.Reader) (s IndexSet) {
	offset := reader.Count(len(s))
	copy(s[offset:], reader.Bytes(reader.Count(len(s)-offset)))
	return s
}
