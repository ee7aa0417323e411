package modbus

import (
	"cmp"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// limitRetransmissions makes the kernel abandon data that is unacknowledged after timeout, even while this process is paused.
func limitRetransmissions(socket *net.TCPConn, timeout time.Duration) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return cmp.Or(err, optionErr)
}
