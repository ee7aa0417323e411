//go:build !linux

package systemlog

import "io"

// IsJournal reports false, since this operating system has no systemd.
func IsJournal(io.Writer) bool { return false }
