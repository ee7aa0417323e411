package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
)

// threadCount is the daemon's GOMAXPROCS on any machine. With one thread, packets
// would wait behind a long API response or the garbage collector until the runtime
// preempts it. The core cannot use more threads.
const threadCount = 2

// garbageCollectionPercent trades a little CPU time during transfers for a lower
// peak of resident memory; see journal/daemon-runtime.md.
const garbageCollectionPercent = 50

// TuneRuntime configures the Go runtime of a process that runs one daemon. The
// runtime's own environment variables take precedence.
func TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(threadCount)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbageCollectionPercent)
	}
}
