package delivery

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// No hook counts comparisons, so this compares the CPU time of the thread, which a busy host does not stretch. Quadratic growth is a factor of 900.
func TestSkippedLateArrivalsCostAboutLinearTime(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readThreadTime := func() time.Duration {
		var now unix.Timespec
		requireSuccess(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
		return time.Duration(now.Nano())
	}
	measureHandout := func(skippedCount int) time.Duration {
		var storage memoryStorage
		consumers := storage.startConsumers(t, Config{})
		for index := range skippedCount + 1 {
			entry := newEntry(skippedCount+1-index, "dose")
			if entry.OneShot = true; index > 0 {
				entry.ExpiresAt = -1 << 40
			}
			storage.appendEntry(entry)
		}
		shortest := time.Hour
		for range 5 {
			startTime := readThreadTime()
			delivery, _, err := consumers.TakeNext("valve", 0)
			shortest = min(shortest, readThreadTime()-startTime)
			requireSuccess(t, errors.Join(err, consumers.WithdrawDelivery("valve", delivery)))
		}
		return shortest
	}
	if small, large := measureHandout(200), measureHandout(6000); large > 250*small {
		t.Errorf("a handout takes %s with 200 skipped orders and %s with 6,000, expected a factor of at most 250", small, large)
	}
}
