package store

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// A read that fails with EIO during a start is attempted minReadAttemptCount times. Further attempts follow after
	// readRetryDelay each, and all reads share maxDelayedRetryCount of those.
	minReadAttemptCount  = 3
	readRetryDelay       = 100 * time.Millisecond
	maxDelayedRetryCount = 50
	// startupSyncTimeout is the duration after which a sync counts as failed during a start.
	startupSyncTimeout = 10 * time.Second
)

var errSyncTimeout = fmt.Errorf("a sync has not returned for over %s: %w", startupSyncTimeout, syscall.EIO)

// StartupFileSystem protects the start of a daemon from two faults. It repeats a read that fails with EIO, because
// Open would take that for a loss. It fails a sync that hangs, and every further one until that has returned.
type StartupFileSystem struct {
	FileSystem
	hasStarted        atomic.Bool
	delayedRetryCount atomic.Int32
	// hungSync receives the result of the latest sync that timed out.
	hungSync atomic.Pointer[chan error]
}

// EndStartup ends the retries and the timeouts.
func (s *StartupFileSystem) EndStartup() { s.hasStarted.Store(true) }

// OpenFile implements FileSystem.
func (s *StartupFileSystem) OpenFile(path string, flag int) (File, error) {
	file, err := s.FileSystem.OpenFile(path, flag)
	for attemptCount := 1; flag == os.O_RDONLY && s.awaitRetry(attemptCount, err); attemptCount++ {
		file, err = s.FileSystem.OpenFile(path, flag)
	}
	if err != nil {
		return nil, err
	}
	return startupFile{file, s}, nil
}

// SyncDirectory implements FileSystem.
func (s *StartupFileSystem) SyncDirectory(path string) error {
	return s.runSync(func() error { return s.FileSystem.SyncDirectory(path) })
}

// awaitRetry reports whether to repeat a read that has returned err, once that attempt is due.
func (s *StartupFileSystem) awaitRetry(attemptCount int, err error) bool {
	switch {
	case !errors.Is(err, syscall.EIO) || s.hasStarted.Load():
		return false
	case attemptCount < minReadAttemptCount:
		return true
	case s.delayedRetryCount.Add(1) > maxDelayedRetryCount:
		return false
	}
	time.Sleep(readRetryDelay)
	return true
}

func (s *StartupFileSystem) runSync(sync func() error) error {
	if result := s.hungSync.Load(); result != nil && len(*result) == 0 {
		return errSyncTimeout
	}
	if s.hasStarted.Load() {
		return sync()
	}
	result := make(chan error, 1)
	go func() { result <- sync() }()
	select {
	case err := <-result:
		return err
	case <-time.After(startupSyncTimeout):
		s.hungSync.Store(&result)
		return errSyncTimeout
	}
}

type startupFile struct {
	File
	fileSystem *StartupFileSystem
}

func (f startupFile) ReadAt(buffer []byte, offset int64) (int, error) {
	for attemptCount := 1; ; attemptCount++ {
		if count, err := f.File.ReadAt(buffer, offset); !f.fileSystem.awaitRetry(attemptCount, err) {
			return count, err
		}
	}
}

func (f startupFile) Sync() error { return f.fileSystem.runSync(f.File.Sync) }

func (f startupFile) SyncData() error { return f.fileSystem.runSync(dataSyncer{f.File}.SyncData) }
