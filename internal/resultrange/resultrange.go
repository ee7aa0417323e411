// Package resultrange holds one station's results as ranges of order indexes. An operator's peer assigns those indexes, and
// consecutive orders mostly have equal results. The package gives no meaning to a state or a reason.
package resultrange

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"unique"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// FirstTargetedIndex is the lowest index of an order with targets. The orders to every device, and those that were unknown
// when they got their indexes, start at 1, so that the orders of other stations do not split their ranges. 0 is no index.
const FirstTargetedIndex = 1 << 31

// initialCapacity holds the ranges of a usual station without a reallocation.
const initialCapacity = 4

// Value is what a station has stated about an order.
type Value struct {
	State  client.ReceiptState
	Reason string
	Cloned bool
}

// Result is a compact client.OrderResult without a count. Its zero value means that there is no result.
type Result struct {
	Value unique.Handle[Value]
	// ReceivedAt and AppliedAt are in Unix milliseconds. AppliedAt is 0 if the state is client.ReceiptApplied.
	ReceivedAt, AppliedAt int64
}

// NewResult ignores stated.Count.
func NewResult(stated client.OrderResult) Result {
	return Result{
		unique.Make(Value{stated.State, stated.Reason, stated.Cloned}), max(stated.ReceivedAt.UnixMilli(), 0), max(stated.AppliedAt.UnixMilli(), 0),
	}
}

// IsZero reports whether there is no result.
func (r Result) IsZero() bool { return r == Result{} }

// Describe returns the result of one order. Its State is empty if r is zero.
func (r Result) Describe() client.OrderResult {
	if r.IsZero() {
		return client.OrderResult{Count: 1}
	}
	value := r.Value.Value()
	return client.OrderResult{
		Count: 1, State: value.State, Reason: value.Reason, Cloned: value.Cloned,
		ReceivedAt: client.NewTimestamp(r.ReceivedAt), AppliedAt: client.NewTimestamp(r.AppliedAt),
	}
}

func (r Result) isApplied() bool {
	return !r.IsZero() && r.Value.Value().State == client.ReceiptApplied
}

// Replace returns added, with the time at which previous has last stated client.ReceiptApplied.
func Replace(previous, added Result) Result {
	switch {
	case added.isApplied():
		added.AppliedAt = 0
	case previous.isApplied():
		added.AppliedAt = max(added.AppliedAt, previous.ReceivedAt)
	default:
		added.AppliedAt = max(added.AppliedAt, previous.AppliedAt)
	}
	return added
}

// MergeByTime is Replace, unless previous has the later ReceivedAt. That then replaces added.
func MergeByTime(previous, added Result) Result {
	if previous.ReceivedAt > added.ReceivedAt {
		return Replace(added, previous)
	}
	return Replace(previous, added)
}

// Range is the result of the orders with the indexes from First up to, but excluding, End.
type Range struct {
	First, End uint32
	Result
}

// Ranges is in ascending order, without overlaps. Only Append modifies an existing array.
type Ranges []Range

// Append takes a range that follows the others. It ignores one that is empty or has no result.
func (r Ranges) Append(added Range) Ranges {
	if added.First >= added.End || added.IsZero() {
		return r
	} else if last := len(r) - 1; last >= 0 && r[last].End == added.First && r[last].Result == added.Result {
		r[last].End = added.End
		return r
	}
	if cap(r) == 0 {
		r = make(Ranges, 0, initialCapacity)
	}
	return append(r, added)
}

// Find returns the result of the order with index.
func (r Ranges) Find(index uint32) Result {
	position := sort.Search(len(r), func(position int) bool { return r[position].End > index })
	if position < len(r) && r[position].First <= index {
		return r[position].Result
	}
	return Result{}
}

// Overlay returns r, with the result of merge for each order of added. The argument previous is zero where r has no result.
func (r Ranges) Overlay(added Ranges, merge func(previous, added Result) Result) Ranges {
	merged := make(Ranges, 0, len(r)+len(added))
	// takeSegment returns the result at index, and the index at which that ends.
	takeSegment := func(remaining *Ranges, index uint32) (Result, uint32) {
		for len(*remaining) > 0 && (*remaining)[0].End <= index {
			*remaining = (*remaining)[1:]
		}
		if len(*remaining) == 0 {
			return Result{}, math.MaxUint32
		} else if next := (*remaining)[0]; next.First <= index {
			return next.Result, next.End
		}
		return Result{}, (*remaining)[0].First
	}
	for index := uint32(0); index < math.MaxUint32; {
		result, previousEnd := takeSegment(&r, index)
		addedResult, addedEnd := takeSegment(&added, index)
		if !addedResult.IsZero() {
			result = merge(result, addedResult)
		}
		end := min(previousEnd, addedEnd)
		merged, index = merged.Append(Range{index, end, result}), end
	}
	return merged
}

// Transform returns r with each result replaced. A zero result is removed.
func (r Ranges) Transform(replace func(Result) Result) (transformed Ranges) {
	for _, current := range r {
		current.Result = replace(current.Result)
		transformed = transformed.Append(current)
	}
	return transformed
}

// Select returns the results of the ascending indexes, as ranges of positions in that slice.
func (r Ranges) Select(indexes []uint32) (selected Ranges) {
	for _, current := range r {
		first, _ := slices.BinarySearch(indexes, current.First)
		end, _ := slices.BinarySearch(indexes, current.End)
		selected = selected.Append(Range{uint32(first), uint32(end), current.Result})
	}
	return selected
}

// Coalesce joins adjacent ranges that differ only in their times, if isAllowed accepts them. They get the later times.
func (r Ranges) Coalesce(isAllowed func(a, b Result) bool) (joined Ranges) {
	for _, current := range r {
		if count := len(joined); count > 0 {
			last := &joined[count-1]
			if last.End == current.First && last.Value == current.Value && (last.AppliedAt == 0) == (current.AppliedAt == 0) && isAllowed(last.Result, current.Result) {
				last.End, last.ReceivedAt, last.AppliedAt = current.End, max(last.ReceivedAt, current.ReceivedAt), max(last.AppliedAt, current.AppliedAt)
				continue
			}
		}
		joined = append(joined, current)
	}
	return joined
}

// Encode appends r to encoded. A value is written at its first use, and its number afterwards. A time is relative to the previous one.
func (r Ranges) Encode(encoded []byte) []byte {
	var values []unique.Handle[Value]
	var previous Range
	for _, current := range r {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(current.First-previous.End)), uint64(current.End-current.First))
		number := slices.Index(values, current.Value)
		isNew := number < 0
		if isNew {
			number, values = len(values), append(values, current.Value)
		}
		if encoded = binary.AppendUvarint(encoded, uint64(number)<<1|encodeBit(current.AppliedAt != 0)); isNew {
			value := current.Value.Value()
			encoded = wire.AppendLengthPrefixed(wire.AppendLengthPrefixed(encoded, []byte(value.State)), []byte(value.Reason))
			encoded = append(encoded, byte(encodeBit(value.Cloned)))
		}
		if encoded = binary.AppendVarint(encoded, current.ReceivedAt-previous.ReceivedAt); current.AppliedAt != 0 {
			encoded = binary.AppendUvarint(encoded, uint64(current.AppliedAt))
		}
		previous = current
	}
	return encoded
}

func encodeBit(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

// Decode reverses Encode. After an error it returns no ranges.
func Decode(encoded []byte) (decoded Ranges, err error) {
	var values []unique.Handle[Value]
	var previous Range
	reader := wire.NewReader(encoded)
	for reader.Len() > 0 {
		gap, count := reader.Uvarint(), reader.Uvarint()
		if room := uint64(math.MaxUint32 - previous.End); count == 0 || gap > room || count > room-gap {
			reader.Fail()
		}
		current := Range{First: previous.End + uint32(gap), End: previous.End + uint32(gap+count)}
		code := reader.Count(len(values)<<1 | 1)
		if code>>1 == len(values) {
			values = append(values, unique.Make(Value{client.ReceiptState(reader.LengthPrefixed()), string(reader.LengthPrefixed()), reader.Byte() == 1}))
		}
		zigzag := reader.Uvarint() // binary.AppendVarint has the sign in the lowest bit.
		if current.Value, current.ReceivedAt = values[code>>1], previous.ReceivedAt+(int64(zigzag>>1)^-int64(zigzag&1)); code&1 != 0 {
			current.AppliedAt = int64(reader.Uvarint())
		}
		if decoded == nil {
			decoded = make(Ranges, 0, initialCapacity)
		}
		decoded, previous = append(decoded, current), current
	}
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	return decoded, nil
}
