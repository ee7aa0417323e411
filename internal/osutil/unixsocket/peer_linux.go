package unixsocket

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// WatchPeer returns a function that reports whether the process at the other end of connection still runs, also after
// connection is closed. It reports false if that is unknown, as for a process outside this PID namespace.
func WatchPeer(connection net.Conn) (isAlive func() bool) {
	processID := getPeerProcessID(connection)
	return func() bool { return processID != 0 && isProcessAlive(processID, unix.PidfdOpen) }
}

// isProcessAlive falls back to signal 0 if openProcess fails, as before Linux 5.3 or without a free file descriptor.
// A zombie then counts as alive until its parent has waited for it.
func isProcessAlive(processID int, openProcess func(processID, flags int) (int, error)) bool {
	descriptor, err := openProcess(processID, 0)
	if err != nil {
		return !errors.Is(unix.Kill(processID, 0), unix.ESRCH)
	}
	defer func() { _ = unix.Close(descriptor) }()
	readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0) // That of a zombie is readable.
	return err != nil || readyCount == 0
}

// getPeerProcessID returns 0 after any failure.
func getPeerProcessID(connection net.Conn) (processID int) {
	socket, isUnix := connection.(*net.UnixConn)
	if !isUnix {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if credentials, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				processID = int(credentials.Pid)
			}
		})
	}
	return processID
}
