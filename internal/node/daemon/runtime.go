package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
)

// selectThreadCount returns the daemon's GOMAXPROCS on any machine. With one thread, packets can wait behind a long API
// response until the runtime preempts it, which takes 10 to 20 ms. A second thread costs a tenth more CPU time and up to
// 2 MiB, so only a peer that many others wait for has it. The core cannot use more.
func selectThreadCount(isHub, isOperator bool) int {
	if isHub || isOperator {
		return 2
	}
	return 1
}

// garbageCollectionPercent trades a little CPU time during transfers for a lower
// peak of resident memory; see journal/daemon-runtime.md.
const garbageCollectionPercent = 50

// TuneRuntime configures the Go runtime of a process that runs one daemon. The
// runtime's own environment variables take precedence. The result is for Options.SetThreadCount.
func TuneRuntime() (setThreadCount func(count int)) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbageCollectionPercent)
	}
	if os.Getenv("GOMAXPROCS") != "" {
		return nil
	}
	runtime.GOMAXPROCS(1)
	return func(count int) { runtime.GOMAXPROCS(count) } // Only a change stops the world.
}
