//go:build !linux

package daemon

func releaseProgramPages() (releasedKiB int) { return 0 }
