package survey

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// MaxOrderCount limits the orders of one survey.
const MaxOrderCount = 1000

// prefixList holds the ID prefixes of the surveyed orders, in ascending order.
type prefixList []uint64

func (p prefixList) append(encoded []byte) []byte {
	for _, prefix := range p {
		encoded = binary.BigEndian.AppendUint64(encoded, prefix)
	}
	return encoded
}

// readPrefixList reads count prefixes, from 1 to MaxOrderCount.
func readPrefixList(reader *wire.Reader, count int) (prefixes prefixList) {
	if count == 0 || count > MaxOrderCount {
		reader.Fail()
	}
	for len(prefixes) < count && reader.Err() == nil {
		prefixes = append(prefixes, reader.Uint64())
	}
	return prefixes
}

func (p prefixList) computeDigest() [sha256.Size]byte { return sha256.Sum256(p.append(nil)) }

// Selection identifies the orders of a survey.
type Selection struct {
	prefixes prefixList
	// idDigest commits to the whole IDs, and prefixDigest to prefixes.
	idDigest, prefixDigest [sha256.Size]byte
}

// SortOrderIDs puts ids in ascending order, which is that of a receipt's results.
func SortOrderIDs(ids []record.OrderID) {
	slices.SortFunc(ids, func(a, b record.OrderID) int { return slices.Compare(a[:], b[:]) })
}

// NewSelection requires 1 to MaxOrderCount IDs, in ascending order and with distinct prefixes.
func NewSelection(ids []record.OrderID) (Selection, error) {
	if len(ids) == 0 || len(ids) > MaxOrderCount {
		return Selection{}, fmt.Errorf("the survey has %d orders, expected 1 to %d", len(ids), MaxOrderCount)
	}
	var prefixes prefixList
	for index, id := range ids {
		if index > 0 && id.Prefix() <= prefixes[index-1] {
			return Selection{}, fmt.Errorf("order %s follows %s, expected ascending IDs that differ in their first 16 digits", id, ids[index-1])
		}
		prefixes = append(prefixes, id.Prefix())
	}
	return Selection{prefixes: prefixes, idDigest: computeIDDigest(ids), prefixDigest: prefixes.computeDigest()}, nil
}

func computeIDDigest(ids []record.OrderID) [sha256.Size]byte {
	hash := sha256.New()
	for index := range ids {
		hash.Write(ids[index][:])
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

// span is a range of issue times in Unix milliseconds, with both ends included.
// It names a batch in a few bytes, to a station that holds exactly that batch in the range.
type span struct{ from, to int64 }

// findSpan returns the span of those ids that orders holds.
func findSpan(orders *orderset.OrderSet, ids []record.OrderID) span {
	var issueTimes []int64
	for _, id := range ids {
		if entry, isFound := orders.Index().Find(id); isFound {
			issueTimes = append(issueTimes, entry.IssuedAt)
		}
	}
	if len(issueTimes) == 0 {
		return span{}
	}
	return span{slices.Min(issueTimes), slices.Max(issueTimes)}
}

func (p span) append(encoded []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(p.from)), uint64(p.to-p.from))
}

func readSpan(reader *wire.Reader) span {
	from := readMilliseconds(reader)
	return span{from, from + readMilliseconds(reader)}
}

// readMilliseconds drops the high bits, so that sums of such values cannot overflow.
func readMilliseconds(reader *wire.Reader) int64 { return int64(reader.Uvarint() & (1<<61 - 1)) }

// listPrefixes returns nil if the span holds more than MaxOrderCount orders.
func (p span) listPrefixes(orders *orderset.OrderSet) (prefixes prefixList) {
	for entry := range orders.Index().Descending(orderset.Range{From: orderset.Key{IssuedAt: p.from}, To: orderset.Key{IssuedAt: p.to + 1}}) {
		if len(prefixes) == MaxOrderCount {
			return nil
		}
		prefixes = append(prefixes, entry.ID.Prefix())
	}
	slices.Sort(prefixes)
	return prefixes
}
