package main

import (
	"math"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// requestHugePages asks the kernel to back the next byteCount bytes of heap with transparent huge pages.
// A simulation touches its heap at random, so it misses the TLB on most accesses otherwise.
//
// The Go runtime never gives this advice, and most systems wait for it. So this function allocates the
// range without touching it, advises it, and frees it for later allocations.
func requestHugePages(byteCount int64) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	totalMemory := float64(system.Totalram) * float64(system.Unit)
	reserved := make([]byte, min(byteCount, int64(0.9*totalMemory), math.MaxInt/2))
	_ = unix.Madvise(reserved, unix.MADV_HUGEPAGE) // A refusal only costs speed.
	debug.FreeOSMemory()
}
