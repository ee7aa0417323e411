package main

import (
	"math"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// readTotalMemory returns the size of the machine's memory, or math.MaxInt64 if it is unknown.
func readTotalMemory() int64 {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return math.MaxInt64
	}
	return int64(system.Totalram) * int64(system.Unit)
}

// heapBytesPerPeer estimates the size of a simulation's heap, garbage included.
const heapBytesPerPeer = 2 << 20

// requestHugePages asks the kernel to back the heap of peerCount simulated peers with transparent huge pages.
// A simulation touches its heap at random, so it misses the TLB on most accesses otherwise.
//
// The Go runtime never gives this advice, and most systems wait for it. So this function allocates the
// range without touching it, advises it, and frees it for later allocations.
func requestHugePages(peerCount int) {
	reserved := make([]byte, min(int64(peerCount)*heapBytesPerPeer, computeMemoryLimit(), math.MaxInt/2))
	_ = unix.Madvise(reserved, unix.MADV_HUGEPAGE) // A refusal only costs speed.
	debug.FreeOSMemory()
}
