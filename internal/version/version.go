// Package version reports the version of this program.
package version

import (
	"runtime/debug"
	"sync"
)

// release is set by packaging/build.sh, through the linker's -X flag.
var release string

// Get returns the version of the release package. For any other build it returns the module
// version that the Go toolchain derived from version control, or "(devel)".
func Get() string {
	if release != "" {
		return release
	}
	return getModuleVersion()
}

var getModuleVersion = sync.OnceValue(func() string {
	if information, isAvailable := debug.ReadBuildInfo(); isAvailable && information.Main.Version != "" {
		return information.Main.Version
	}
	return "(devel)"
})
