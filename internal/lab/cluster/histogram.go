package cluster

import (
	"math"
	"time"
)

// A histogram's first bucket ends at histogramUnit, and each octave above it has bucketsPerOctave buckets.
const (
	histogramUnit    = 100 * time.Microsecond
	bucketsPerOctave = 4
)

// histogram counts durations, with a resolution of 19%.
type histogram []int64

func (h *histogram) add(duration time.Duration) {
	ratio := float64(max(duration, histogramUnit)) / float64(histogramUnit)
	h.addToBucket(int(math.Ceil(bucketsPerOctave*math.Log2(ratio))), 1)
}

func (h *histogram) addToBucket(index int, count int64) {
	for len(*h) <= index {
		*h = append(*h, 0)
	}
	(*h)[index] += count
}

func (h *histogram) merge(other histogram) {
	for index, count := range other {
		h.addToBucket(index, count)
	}
}

func (h histogram) countSamples() (total int64) {
	for _, count := range h {
		total += count
	}
	return total
}

// findQuantile returns the upper end of the bucket that holds a quantile, or 0 without samples.
func (h histogram) findQuantile(quantile float64) time.Duration {
	total, seen := h.countSamples(), int64(0)
	for index, count := range h {
		if seen += count; count > 0 && float64(seen) >= quantile*float64(total) {
			return time.Duration(float64(histogramUnit) * math.Exp2(float64(index)/bucketsPerOctave))
		}
	}
	return 0
}
