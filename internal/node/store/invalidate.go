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
// It removes the consumers of a store that names no owner, since Open could not tell whose they are.
// It fails with ErrLocked while the store is open, since that process would write its marker again.
func EndEpoch(directory string) error {
	lock, err := lockFileAndDirectory(filepath.Join(directory, LockFileName), os.Open)
	if errors.Is(err, ErrLocked) {
		return fmt.Errorf("%w; stop the daemon before you install another identity", err)
	} else if err == nil {
		defer func() { _ = lock.Close() }() // Nothing was written to it.
	}
	stateDirectory := filepath.Join(directory, StateDirectoryName)
	if err := removeFilesByPrefix(filepath.Join(directory, LogDirectoryName), legacySynchronizedName); err != nil {
		return err
	}
	if err := removeFilesByPrefix(stateDirectory, markerPrefix); err != nil {
		return err
	}
	_, _, err = readStateFile(OSFileSystem{}, filepath.Join(stateDirectory, ownerStateName+stateExtension))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return removeFilesByPrefix(stateDirectory, consumerStatePrefix)
	}
	return err
}

func removeFilesByPrefix(directory, prefix string) error {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), prefix) {
			continue
		}
		if err := removeFile(OSFileSystem{}, filepath.Join(directory, entry.Name())); err != nil {
			return err
		}
	}
	return nil
}
