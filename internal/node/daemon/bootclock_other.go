//go:build !linux

package daemon

import "time"

func readBootClock() (bootID string, bootTime time.Duration) { return "", 0 }
