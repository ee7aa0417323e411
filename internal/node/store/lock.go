package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
)

// deferredLock stands for the lock of a store whose directory could not be created yet.
type deferredLock struct{ taken atomic.Pointer[io.Closer] }

func (l *deferredLock) Close() error {
	if lock := l.taken.Load(); lock != nil {
		return (*lock).Close()
	}
	return nil
}

// lockDirectory creates the directory if it is missing.
func (s *Store) lockDirectory() (io.Closer, error) {
	if err := s.config.FileSystem.MakeDirectory(s.config.Directory); err != nil {
		return nil, err
	}
	lock, err := s.config.FileSystem.LockFile(filepath.Join(s.config.Directory, LockFileName))
	if errors.Is(err, ErrLocked) {
		return nil, fmt.Errorf("%w; stop that process or use another directory", err)
	}
	return lock, err
}

// isUnused reports whether the directory is certainly missing, or has nothing but the lock's file.
func (s *Store) isUnused() bool {
	names, err := s.config.FileSystem.ListDirectory(s.config.Directory)
	hasContent := slices.ContainsFunc(names, func(name string) bool { return name != LockFileName })
	return errors.Is(err, fs.ErrNotExist) || err == nil && !hasContent
}

// takeDeferredLock fails for good if the directory has been filled since Open found it empty.
func (s *Store) takeDeferredLock(deferred *deferredLock) error {
	lock, err := s.lockDirectory()
	if err != nil {
		return err
	}
	if !s.isUnused() {
		return errors.Join(fmt.Errorf("%s was empty at the start, and has been written to since; restart the daemon", s.config.Directory), lock.Close())
	}
	deferred.taken.Store(&lock)
	return nil
}
