package daemon

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// readBootClock returns the identifier of this boot and the time since it, or zero values.
func readBootClock() (bootID string, bootTime time.Duration) {
	var elapsed unix.Timespec
	text, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &elapsed) != nil {
		return "", 0
	}
	return strings.TrimSpace(string(text)), time.Duration(elapsed.Nano())
}
