package survey

import (
	"encoding/binary"
	"sort"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// maxSetSize limits the encoding of a set, so that a round fits one message. It holds 500,000 consecutive serial numbers.
	maxSetSize = 64 << 10
	// maxSegmentGap is the longest run of zero bytes inside a segment. A longer one costs more than a new segment.
	maxSegmentGap = 3
	// maxBitmapSize is the size of a bitmap of all serial numbers.
	maxBitmapSize = 1 << 29
)

// serialSet is a bitmap without its long runs of zeros: one bit for each station of a dense set,
// and three or four bytes for each of a sparse one.
type serialSet []segment

type segment struct {
	offset int // in bytes
	bits   []byte
}

func (g *segment) getEnd() int { return g.offset + len(g.bits) }

// add requires that serial is not below any member.
func (s *serialSet) add(serial uint32) {
	offset := int(serial / 8)
	if len(*s) == 0 || offset > (*s)[len(*s)-1].getEnd()+maxSegmentGap {
		*s = append(*s, segment{offset: offset})
	}
	last := &(*s)[len(*s)-1]
	for last.getEnd() <= offset {
		last.bits = append(last.bits, 0)
	}
	last.bits[offset-last.offset] |= 1 << (serial % 8)
}

func (s serialSet) contains(serial uint32) bool {
	offset := int(serial / 8)
	index := sort.Search(len(s), func(index int) bool { return s[index].getEnd() > offset })
	return index < len(s) && s[index].offset <= offset && s[index].bits[offset-s[index].offset]>>(serial%8)&1 == 1
}

func (s serialSet) encode() (encoded []byte) {
	end := 0
	for _, g := range s {
		encoded, end = wire.AppendLengthPrefixed(binary.AppendUvarint(encoded, uint64(g.offset-end)), g.bits), g.getEnd()
	}
	return encoded
}

// decodeSerialSet retains encoded.
func decodeSerialSet(encoded []byte) (set serialSet, err error) {
	reader := wire.NewReader(encoded)
	for end := 0; reader.Len() > 0 && reader.Err() == nil; {
		g := segment{offset: end + reader.Count(maxBitmapSize), bits: reader.LengthPrefixed()}
		if end = g.getEnd(); end > maxBitmapSize || len(g.bits) == 0 {
			reader.Fail()
		}
		set = append(set, g)
	}
	return set, reader.Err()
}
