package scenario

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// Forever is the end of an interval that does not end, and its negation the start of one that has no start.
const Forever = time.Duration(math.MaxInt64)

// Interval is the half-open period from Start to End.
type Interval struct{ Start, End time.Duration }

// Intervals is a set of times: sorted, non-empty intervals that neither overlap nor touch.
type Intervals []Interval

// MergeIntervals returns the union of intervals in any order. It reuses their memory.
func MergeIntervals(intervals []Interval) Intervals {
	slices.SortFunc(intervals, func(a, b Interval) int { return cmp.Compare(a.Start, b.Start) })
	merged := intervals[:0]
	for _, interval := range intervals {
		switch last := len(merged) - 1; {
		case interval.End <= interval.Start:
		case last >= 0 && interval.Start <= merged[last].End:
			merged[last].End = max(merged[last].End, interval.End)
		default:
			merged = append(merged, interval)
		}
	}
	return merged
}

// Find returns the interval that contains at.
func (s Intervals) Find(at time.Duration) (Interval, bool) {
	index := sort.Search(len(s), func(index int) bool { return s[index].End > at })
	if index == len(s) || s[index].Start > at {
		return Interval{}, false
	}
	return s[index], true
}

// Contains reports whether at is in the set.
func (s Intervals) Contains(at time.Duration) bool {
	_, found := s.Find(at)
	return found
}

// Covers reports whether all of period is in the set.
func (s Intervals) Covers(period Interval) bool {
	interval, found := s.Find(period.Start)
	return found && interval.End >= period.End
}

// AppendIntersection appends the times that are in both a and b to result.
func AppendIntersection(result, a, b Intervals) Intervals {
	for len(a) > 0 && len(b) > 0 {
		if start, end := max(a[0].Start, b[0].Start), min(a[0].End, b[0].End); start < end {
			result = append(result, Interval{start, end})
		}
		if a[0].End < b[0].End {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return result
}

// Invert returns the times that are not in the set.
func (s Intervals) Invert() Intervals {
	inverse, start := Intervals{}, -Forever
	for _, interval := range s {
		inverse = append(inverse, Interval{start, interval.Start})
		start = interval.End
	}
	return MergeIntervals(append(inverse, Interval{start, Forever}))
}
