package daemon

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// eventTimer is a one-shot timer on a timerfd. A timer of the Go runtime wakes the process up to three times, because
// the runtime rounds its sleep down to a millisecond, and its monitor thread wakes too (journal/gossipsub-comparison.md).
// The system calls cannot block, so they bypass the Go scheduler.
type eventTimer struct {
	file       *os.File
	connection syscall.RawConn
	// setting is the argument of setCallback, which is bound once because a closure would be allocated for every call.
	setting       unix.ItimerSpec
	setCallback   func(descriptor uintptr)
	isSleeping    bool
	sleepCallback func(descriptor uintptr) (hasExpired bool)
}

func newEventTimer() (*eventTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	t := &eventTimer{file: os.NewFile(uintptr(descriptor), "timer")}
	t.setCallback = func(descriptor uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&t.setting)), 0, 0, 0)
	}
	// The runtime forgets earlier expiries when a read starts, so the timer is set within the read.
	t.sleepCallback = func(descriptor uintptr) bool {
		if t.isSleeping = !t.isSleeping; t.isSleeping {
			t.setCallback(descriptor)
		}
		return !t.isSleeping
	}
	t.connection, err = t.file.SyscallConn()
	return t, err
}

// setDelay replaces the expiry. delay must be positive, and calls must not overlap.
func (t *eventTimer) setDelay(delay time.Duration) {
	t.setting.Value = unix.NsecToTimespec(int64(delay))
	_ = t.connection.Control(t.setCallback) // Fails only after close.
}

// waitForExpiry returns false after close.
func (t *eventTimer) waitForExpiry() bool { return t.connection.Read(readExpiry) == nil }

func readExpiry(descriptor uintptr) bool {
	var expiryCount uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
	return errno == 0
}

// sleepFor is setDelay and waitForExpiry in one system call instead of three. It returns at once after close.
func (t *eventTimer) sleepFor(delay time.Duration) {
	t.setting.Value, t.isSleeping = unix.NsecToTimespec(int64(delay)), false
	_ = t.connection.Read(t.sleepCallback)
}

// close may be called during waitForExpiry or sleepFor.
func (t *eventTimer) close() { _ = t.file.Close() }
