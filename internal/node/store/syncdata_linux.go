package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// SyncData implements journal.File.
func (f osFile) SyncData() error {
	for {
		if err := unix.Fdatasync(int(f.Fd())); err == nil {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
		}
	}
}
