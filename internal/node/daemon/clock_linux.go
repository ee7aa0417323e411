package daemon

import "golang.org/x/sys/unix"

// IsClockSynchronized reports whether a time service has marked the kernel's clock as synchronized. It changes nothing.
func IsClockSynchronized() bool {
	var parameters unix.Timex // Modes is 0, which only reads.
	state, err := unix.Adjtimex(&parameters)
	return err == nil && state != unix.TIME_ERROR && parameters.Status&unix.STA_UNSYNC == 0
}
