// Package parallel runs the iterations of a loop concurrently.
package parallel

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
)

// ForEach calls process for each index below count, on every processor.
func ForEach(count int, process func(index int) error) error {
	return ForEachWith(runtime.GOMAXPROCS(0), count, process)
}

// Map is slicesx.MapOrFail on every processor. After an error, the results are incomplete.
func Map[In, Out any](elements []In, convert func(In) (Out, error)) ([]Out, error) {
	converted := make([]Out, len(elements))
	return converted, ForEach(len(elements), func(index int) (err error) {
		converted[index], err = convert(elements[index])
		return err
	})
}

// TryEach is ForEach, but continues after a failure. It returns the result of each call.
func TryEach(count int, process func(index int) error) []error {
	failures := make([]error, count)
	_ = ForEach(count, func(index int) error { // This function never fails.
		failures[index] = process(index)
		return nil
	})
	return failures
}

// ForEachWith calls process for each index below count, on up to workerCount
// goroutines. After a failure it starts no further call, and returns the error
// of the lowest index, as a sequential loop would.
func ForEachWith(workerCount, count int, process func(index int) error) error {
	var workers sync.WaitGroup
	var nextIndex atomic.Int64
	var hasFailed atomic.Bool
	failures := make([]error, count)
	for range min(workerCount, count) {
		workers.Go(func() {
			for !hasFailed.Load() {
				index := int(nextIndex.Add(1) - 1)
				if index >= count {
					return
				}
				if failures[index] = process(index); failures[index] != nil {
					hasFailed.Store(true)
				}
			}
		})
	}
	workers.Wait()
	return cmp.Or(failures...)
}
