// Package heap measures the heap for tests of memory limits.
package heap

import "runtime"

// MeasureLiveBytes returns the size of the reachable heap objects of the whole process.
func MeasureLiveBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The contents of a sync.Pool survive the first collection.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}
