package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// EndEpoch makes the next Open of the store in directory start a recovery. A missing store is not an error.
// It fails with ErrLocked while the store is open, since that process would write its marker again.
func EndEpoch(directory string) error {
	lock, err := lockFileAndDirectory(filepath.Join(directory, LockFileName), os.Open)
	if errors.Is(err, ErrLocked) {
		return fmt.Errorf("%w; stop the daemon before you install another identity", err)
	} else if err == nil {
		defer func() { _ = lock.Close() }() // Nothing was written to it.
	}
	for subdirectory, prefix := range map[string]string{LogDirectoryName: legacySynchronizedName, StateDirectoryName: markerPrefix} {
		entries, err := os.ReadDir(filepath.Join(directory, subdirectory))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, entry := range entries {
			if !strings.HasPrefix(entry.Name(), prefix) {
				continue
			}
			if err := removeFile(OSFileSystem{}, filepath.Join(directory, subdirectory, entry.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}
