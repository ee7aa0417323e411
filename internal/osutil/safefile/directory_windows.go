package safefile

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

// SyncDirectory makes the entries of a directory durable.
func SyncDirectory(path string) error {
	// FlushFileBuffers needs write access, and only backup semantics open a directory.
	directory, err := os.OpenFile(path, os.O_RDWR|windows.O_FILE_FLAG_BACKUP_SEMANTICS, 0)
	if err != nil {
		return err
	}
	// A network share may not implement the call for directories.
	if err = directory.Sync(); errors.Is(err, windows.ERROR_INVALID_FUNCTION) || errors.Is(err, errors.ErrUnsupported) {
		err = nil
	}
	return errors.Join(err, directory.Close())
}
