//go:build !linux

package daemon

// IsClockSynchronized is false where the daemon cannot ask the kernel.
func IsClockSynchronized() bool { return false }
