//go:build !linux

package tunnel

import "syscall"

func tuneSocket(_, _ string, _ syscall.RawConn) error { return nil }
