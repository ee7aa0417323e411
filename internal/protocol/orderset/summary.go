package orderset

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"

	"marrowbasin.example/quorumcast/record"
)

// Key is the position of an order in an Index: its signed issue time, then the first bytes of its ID.
type Key struct {
	IssuedAt int64
	Prefix   uint64
}

// MaxKey is above the key of every order.
var MaxKey = Key{IssuedAt: math.MaxInt64}

// Compare returns -1, 0 or 1 if k is below, equal to or above other.
func (k Key) Compare(other Key) int {
	if k.IssuedAt != other.IssuedAt {
		return cmp.Compare(k.IssuedAt, other.IssuedAt)
	}
	return cmp.Compare(k.Prefix, other.Prefix)
}

// Range holds the keys from From, inclusive, to To, exclusive.
type Range struct{ From, To Key }

// IsEmpty reports whether no key can be in r.
func (r Range) IsEmpty() bool { return r.From.Compare(r.To) >= 0 }

// Contains reports whether key is in r.
func (r Range) Contains(key Key) bool { return key.Compare(r.From) >= 0 && key.Compare(r.To) < 0 }

// idSum is a sum of order IDs modulo 2^256, least significant word first.
type idSum [4]uint64

func (s *idSum) addID(id *record.OrderID) {
	var carry uint64
	for i := range s {
		s[i], carry = bits.Add64(s[i], binary.LittleEndian.Uint64(id[8*i:]), carry)
	}
}

func (s *idSum) subtract(other idSum) {
	var borrow uint64
	for i := range s {
		s[i], borrow = bits.Sub64(s[i], other[i], borrow)
	}
}

// Summary is the count and the sum modulo 2^256 of a set of order IDs. The zero value is the empty set.
type Summary struct {
	Count int
	sum   idSum
}

// Add adds id, which must not be in the set yet.
func (s *Summary) Add(id *record.OrderID) {
	s.Count++
	s.sum.addID(id)
}

// Remove removes id, which must be in the set.
func (s *Summary) Remove(id *record.OrderID) {
	var term idSum
	term.addID(id)
	s.Count--
	s.sum.subtract(term)
}

// Checksum returns the low 32 bits of the sum. If two sets differ by one ID, the difference
// of their checksums is the first four bytes of that ID, little endian. See Index.FindByChecksum.
func (s *Summary) Checksum() uint32 { return uint32(s.sum[0]) }

// Append appends the 40-byte canonical encoding of s.
func (s *Summary) Append(encoded []byte) []byte {
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(s.Count))
	for _, word := range s.sum {
		encoded = binary.LittleEndian.AppendUint64(encoded, word)
	}
	return encoded
}
