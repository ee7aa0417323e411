//go:build unix

package filelock

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Lock blocks until it holds the lock of file.
func Lock(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX) }

// TryLock takes the lock of file, or returns ErrHeld.
func TryLock(file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrHeld
	}
	return err
}

// OpenForDirectory opens the file whose lock stands for the directory at path.
func OpenForDirectory(path string) (*os.File, error) { return os.Open(path) }
