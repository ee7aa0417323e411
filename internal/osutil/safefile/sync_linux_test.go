package safefile

import (
	"errors"
	"io/fs"
	"path/filepath"
	"testing"
)

func TestSyncFileSystemReportsItsResult(t *testing.T) {
	directory := t.TempDir()
	if err := SyncFileSystem(filepath.Join(directory, "missing")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("missing path: error %v, expected fs.ErrNotExist", err)
	}
	// This waits for the writes of other programs too.
	if err := SyncFileSystem(directory); err != nil {
		t.Error(err)
	}
}
