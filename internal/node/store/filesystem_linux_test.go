package store

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// The kernel refuses to sync a FIFO, so success means that no system call was made.
func TestOSFileSystemSyncsThroughTheKernel(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	requireNoError(t, syscall.Mkfifo(path, fileMode))
	requireNoError(t, useFile(OSFileSystem{}, path, os.O_RDWR, func(file File) error {
		for name, err := range map[string]error{"Sync": file.Sync(), "SyncDirectory": OSFileSystem{}.SyncDirectory(path)} {
			if !errors.Is(err, syscall.EINVAL) {
				t.Errorf("%s: error %v, expected EINVAL from fsync", name, err)
			}
		}
		return nil
	}))
}
