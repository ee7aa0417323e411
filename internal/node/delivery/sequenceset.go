package delivery

import (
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
