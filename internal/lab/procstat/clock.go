package procstat

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// ReadMonotonicClock returns the clock that all processes of one boot share, and that no step of the wall clock moves.
func ReadMonotonicClock() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading) // It fails only for an unknown clock.
	return time.Duration(reading.Nano())
}

// ReadBootID returns text that differs between the boots of a Linux machine, and is empty on other systems.
func ReadBootID() string {
	contents, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(contents))
}
