// Package parallel runs the iterations of a loop concurrently.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// ForEach calls process for each index below count, on every processor.
func ForEach(count int, process func(index int) error) error {
	return ForEachWith(runtime.GOMAXPROCS(0), count, process)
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
	for _, err := range failures {
		if err != nil {
			return err
		}
	}
	return nil
}
