package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// recoveryMarkerName is an empty file in the log directory. It exists once the
// log has been synchronized with the network.
const recoveryMarkerName = "synchronized"

// IsRecovering reports whether the log was created, or restored from a copy of
// its files, and FinishRecovery has not been called since. Orders that arrive
// by catch-up in that time should be appended with Order.Recovered.
func (s *Store) IsRecovering() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.recovering
}

// FinishRecovery durably records that the backlog has been delivered.
func (s *Store) FinishRecovery() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.lock == nil {
		return ErrNotWritable
	}
	if !s.IsRecovering() {
		return nil
	}
	// The next Open identifies the log as the original by its last segment.
	err := s.prepareActiveSegment()
	if err == nil {
		err = replaceFile(s.config.FileSystem, filepath.Join(s.logDirectory, recoveryMarkerName), nil)
	}
	if err != nil {
		return fmt.Errorf("record the end of recovery: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recovering = false
	return nil
}

// loadRecoveryMarker sets s.recovering, and removes the marker from a log that
// has no segments or is a copy.
func (s *Store) loadRecoveryMarker(isOriginal bool) error {
	fileSystem, path := s.config.FileSystem, filepath.Join(s.logDirectory, recoveryMarkerName)
	err := useFile(fileSystem, path, os.O_RDONLY, func(File) error { return nil })
	s.recovering = err != nil || !isOriginal
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || isOriginal || s.config.ReadOnly {
		return err
	}
	s.config.Logger.Warn("the log was emptied or restored from a copy; its backlog will be flagged as recovered")
	if err := fileSystem.Remove(path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(s.logDirectory)
}
