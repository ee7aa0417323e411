//go:build unix

package modbus

import "syscall"

// discardInput empties the receive buffer of the serial line. The library does that only when it opens the line.
func (c *connection) discardInput() {
	if !c.isOpen {
		return
	}
	if line, err := c.lockedLine.SyscallConn(); err == nil { // The request meets any error of the line too.
		_ = line.Control(func(descriptor uintptr) {
			var buffer [4096]byte // Linux buffers no more.
			_, _ = syscall.Read(int(descriptor), buffer[:])
		})
	}
}
