package delivery

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"iter"
	"math"
	"slices"
	"sort"
)

// sequenceSet is a set of sequence numbers, as ascending inclusive ranges that
// neither overlap nor touch.
type sequenceSet [][2]uint64

// findRange returns the index of the first range that ends at or after sequence.
func (s sequenceSet) findRange(sequence uint64) int {
	return sort.Search(len(s), func(index int) bool { return s[index][1] >= sequence })
}

// findNext returns the smallest element above sequence, or 0 if there is none.
func (s sequenceSet) findNext(sequence uint64) uint64 {
	if index := s.findRange(sequence + 1); index < len(s) {
		return max(s[index][0], sequence+1)
	}
	return 0
}

func (s sequenceSet) contains(sequence uint64) bool { return s.findNext(sequence-1) == sequence }

func (s sequenceSet) countElements() (count uint64) {
	for _, bounds := range s {
		count += bounds[1] - bounds[0] + 1
	}
	return count
}

func (s *sequenceSet) add(sequence uint64) {
	merged := [2]uint64{sequence, sequence}
	start := s.findRange(sequence - 1)
	end := start
	for ; end < len(*s) && (*s)[end][0] <= sequence+1; end++ {
		merged = [2]uint64{min(merged[0], (*s)[end][0]), max(merged[1], (*s)[end][1])}
	}
	*s = slices.Replace(*s, start, end, merged)
}

// removeRange removes first to last, inclusive.
func (s *sequenceSet) removeRange(first, last uint64) {
	var remainder sequenceSet
	start := s.findRange(first)
	end := start
	for ; end < len(*s) && (*s)[end][0] <= last; end++ {
		if bounds := (*s)[end]; bounds[0] < first {
			remainder = append(remainder, [2]uint64{bounds[0], first - 1})
		}
		if bounds := (*s)[end]; bounds[1] > last {
			remainder = append(remainder, [2]uint64{last + 1, bounds[1]})
		}
	}
	*s = slices.Replace(*s, start, end, remainder...)
}

func (s *sequenceSet) remove(sequence uint64) { s.removeRange(sequence, sequence) }

// iterateElements iterates in ascending order. The loop body may modify the set.
func (s *sequenceSet) iterateElements() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for sequence := s.findNext(0); sequence != 0 && yield(sequence); {
			sequence = s.findNext(sequence)
		}
	}
}

// MarshalJSON encodes the differences between successive bounds as varints in base64, about 3 bytes a range.
func (s sequenceSet) MarshalJSON() ([]byte, error) {
	var encoded []byte
	var previous uint64
	for _, bounds := range s {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, bounds[0]-previous), bounds[1]-bounds[0])
		previous = bounds[1]
	}
	return json.Marshal(encoded)
}

var errInvalidRanges = errors.New("sequence ranges are truncated or not ascending")

// UnmarshalJSON also accepts an array of ranges, which the first release wrote.
func (s *sequenceSet) UnmarshalJSON(text []byte) (err error) {
	var ranges [][2]uint64
	if bytes.HasPrefix(text, []byte("[")) {
		err = json.Unmarshal(text, &ranges)
	} else {
		ranges, err = decodeRanges(text)
	}
	var minimum uint64 = 1
	for _, bounds := range ranges {
		if bounds[0] < minimum || bounds[1] < bounds[0] || bounds[1] > math.MaxInt64 {
			return errInvalidRanges
		}
		minimum = bounds[1] + 2
	}
	*s = ranges
	return err
}

func decodeRanges(text []byte) (ranges [][2]uint64, err error) {
	var encoded []byte
	if err := json.Unmarshal(text, &encoded); err != nil {
		return nil, err
	}
	var previous uint64
	for reader := bytes.NewReader(encoded); reader.Len() > 0; {
		gap, gapErr := binary.ReadUvarint(reader)
		length, lengthErr := binary.ReadUvarint(reader)
		if gapErr != nil || lengthErr != nil {
			return nil, errInvalidRanges
		}
		ranges = append(ranges, [2]uint64{previous + gap, previous + gap + length})
		previous += gap + length
	}
	return ranges, nil
}
