package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
)

// runtimeSettings are the values of GOMAXPROCS and GOGC, on any machine; see journal/daemon-runtime.md.
type runtimeSettings struct{ threadCount, garbageCollectionPercent int }

// With one thread, packets can wait behind a long API response until the runtime preempts it, which takes 10 to 20 ms.
// A second thread costs a tenth more CPU time and up to 2 MiB, so only a peer that many others wait for has it. The core
// cannot use more. The others also trade a little CPU time during transfers for a lower peak of resident memory.
var stationSettings, hubSettings = runtimeSettings{1, 30}, runtimeSettings{2, 50}

// TuneRuntime configures the Go runtime of a process that runs one daemon. The
// runtime's own environment variables take precedence. The result is for Options.SetRuntimeRole.
func TuneRuntime() (setRole func(isHubOrOperator bool)) {
	var current runtimeSettings
	setRole = func(isHubOrOperator bool) {
		settings := stationSettings
		if isHubOrOperator {
			settings = hubSettings
		}
		if settings == current { // A change stops the world.
			return
		}
		if current = settings; os.Getenv("GOGC") == "" {
			debug.SetGCPercent(settings.garbageCollectionPercent)
		}
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(settings.threadCount)
		}
	}
	setRole(false)
	return setRole
}
