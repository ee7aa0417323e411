package daemon

import (
	"fmt"
	"net"
	"os"
	"strconv"
	"time"
)

// notifyServiceManager sends a message such as "READY=1" as specified by
// sd_notify(3). It does nothing unless a service manager set NOTIFY_SOCKET.
func notifyServiceManager(message string) error {
	path := os.Getenv("NOTIFY_SOCKET")
	if path == "" {
		return nil
	}
	// Package net maps a leading '@' to the abstract namespace, as systemd does.
	connection, err := net.Dial("unixgram", path)
	if err != nil {
		return fmt.Errorf("notify service manager: %w", err)
	}
	defer func() { _ = connection.Close() }()
	if _, err := connection.Write([]byte(message)); err != nil {
		return fmt.Errorf("notify service manager: %w", err)
	}
	return nil
}

// getWatchdogInterval returns half of the service manager's watchdog timeout,
// as sd_watchdog_enabled(3) recommends, or 0 if this process is not watched.
func getWatchdogInterval() time.Duration {
	if processID := os.Getenv("WATCHDOG_PID"); processID != "" && processID != strconv.Itoa(os.Getpid()) {
		return 0
	}
	microseconds, err := strconv.ParseInt(os.Getenv("WATCHDOG_USEC"), 10, 64)
	if err != nil || microseconds <= 0 {
		return 0
	}
	return time.Duration(microseconds) * time.Microsecond / 2
}
