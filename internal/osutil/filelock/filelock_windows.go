package filelock

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// directoryLockName is never removed: a process that waits for its lock would then lock another file than later ones.
const directoryLockName = ".quorumcast.lock"

// Lock blocks until it holds the lock of file.
func Lock(file *os.File) error { return lockFirstByte(file, 0) }

// TryLock takes the lock of file, or returns ErrHeld.
func TryLock(file *os.File) error {
	err := lockFirstByte(file, windows.LOCKFILE_FAIL_IMMEDIATELY)
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return ErrHeld
	}
	return err
}

func lockFirstByte(file *os.File, flags uint32) error {
	return windows.LockFileEx(windows.Handle(file.Fd()), windows.LOCKFILE_EXCLUSIVE_LOCK|flags, 0, 1, 0, new(windows.Overlapped))
}

// OpenForDirectory opens the file whose lock stands for the directory at path. Windows cannot lock a directory itself.
func OpenForDirectory(path string) (*os.File, error) {
	return os.OpenFile(filepath.Join(path, directoryLockName), os.O_RDWR|os.O_CREATE, 0o666)
}
