//go:build !linux

package safefile

import "errors"

// SyncFileSystem is unsupported, because POSIX lets sync(2) return before the writes are done.
func SyncFileSystem(string) error { return errors.ErrUnsupported }
