package main

import (
	"os"
	"runtime"
	"runtime/debug"
)

// The garbage collector's settings, unless GOGC or GOMEMLIMIT is set: few collections while the heap is
// small, and a limit that lets 60,000 peers fit a machine with 16 GiB.
const (
	garbageCollectionPercent = 200
	softMemoryLimit          = 15 << 30
	// heapBytesPerPeer estimates the size of a simulation's heap, garbage included.
	heapBytesPerPeer = 768 << 10
)

func configureRuntime(workerCount int) {
	if workerCount > 0 {
		runtime.GOMAXPROCS(workerCount)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbageCollectionPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(softMemoryLimit)
	}
}
