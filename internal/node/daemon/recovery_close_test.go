package daemon

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"marrowbasin.example/quorumcast/client"
)

// Regression: the request succeeded before the snapshot was on disk.
func TestRecoveryCloseReportsAFailedWrite(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	station := enrollPeer(t, 1)
	station.FileSystem = &hookedFileSystem{beforeSync: func() error {
		if isFailing.Load() {
			return syscall.EIO
		}
		return nil
	}}
	requireSuccess(t, os.Remove(station.Directory.NeverRunPath()))
	station.start()
	isFailing.Store(true)
	defer isFailing.Store(false)
	if _, err := station.client.CloseSnapshot(t.Context()); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("error %v, expected %v", err, client.ErrUnavailable)
	}
}
