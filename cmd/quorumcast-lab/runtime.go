package main

import (
	"os"
	"runtime"
	"runtime/debug"
)

// The garbage collector's settings, unless GOGC or GOMEMLIMIT is set.
const (
	garbageCollectionPercent = 200
	// memoryLimitPercent is the share of the machine's memory at which collections become more frequent.
	memoryLimitPercent = 70
	// ballastBytesPerCore keeps collections rare while the live heap is a few megabytes.
	ballastBytesPerCore = 16 << 20
)

// ballast counts as live heap, but is never touched, and so is not resident.
var ballast []byte //nolint:unused // Only the garbage collector reads it.

// configureRuntime tunes the runtime for simulations on workerCount cores, or on all if it is 0.
func configureRuntime(workerCount int) {
	if workerCount > 0 {
		runtime.GOMAXPROCS(workerCount)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbageCollectionPercent)
		ballast = make([]byte, runtime.GOMAXPROCS(0)*ballastBytesPerCore)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(computeMemoryLimit())
	}
}

func computeMemoryLimit() int64 { return readTotalMemory() / 100 * memoryLimitPercent }
