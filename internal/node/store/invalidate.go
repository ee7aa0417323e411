package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// EndEpoch makes the next Open of the store in directory start a recovery. A missing store is not an error.
func EndEpoch(directory string) error {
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
