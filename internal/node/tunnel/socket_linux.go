package tunnel

import (
	"syscall"

	"golang.org/x/sys/unix"

	"marrowbasin.example/quorumcast/internal/protocol/route"
)

// tuneSocket keeps unsent data out of the kernel, where nothing could drop it, and ends a stalled connection.
// An accepted socket inherits both options. A tunnel also works without them.
func tuneSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*route.MaxMessageSize)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(route.StallTimeout.Milliseconds()))
	})
}
