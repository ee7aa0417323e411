//go:build !linux

package daemon

func isClockSynchronized() bool { return false }
