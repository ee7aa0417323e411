package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// MaxStateSize bounds the data of one state file.
	MaxStateSize = 64 << 20

	stateExtension      = ".state"
	consumerStatePrefix = "consumer"
)

var stateNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}$`)

// isCriticalState reports whether an older version of a state, or none, could make a consumer repeat an order or act on
// one of removed keys. Its loss starts a new epoch. The peer rebuilds every other state from the network.
func isCriticalState(name string) bool {
	return name == "chain" || isConsumerState(name) || isIrreplaceableState(name)
}

// isConsumerState selects states that only the releases before the journal wrote, and that the migration reads.
func isConsumerState(name string) bool { return strings.HasPrefix(name, consumerStatePrefix) }

// isIrreplaceableState reports whether a state records an operator's choice of a branch, which no recovery can learn.
func isIrreplaceableState(name string) bool { return name == "fork" || name == "abandoned" }

func (s *Store) buildStatePath(name string) string {
	return filepath.Join(s.stateDirectory, name+stateExtension)
}

// WriteState atomically and durably replaces the state file name, which has up
// to 128 letters, digits, dots, hyphens and underscores. After an error or a
// crash, the file holds either its previous data or the new data.
func (s *Store) WriteState(name string, data []byte) error {
	if len(data) > MaxStateSize {
		return fmt.Errorf("write state %q: size %d exceeds the limit of %d bytes", name, len(data), MaxStateSize)
	}
	return s.changeState(name, func(path string) error {
		if !isCriticalState(name) {
			return writeStateFile(s.config.FileSystem, path, data)
		}
		if err := s.advanceMarker(); err != nil { // synced together with the state
			return err
		}
		if err := writeStateFile(s.config.FileSystem, path, data); err != nil || s.criticalStates[name] {
			return err
		}
		return s.recordCriticalState(name, true)
	})
}

// RemoveState durably removes a state file. A missing one is not an error.
func (s *Store) RemoveState(name string) error {
	return s.changeState(name, func(path string) error {
		if isCriticalState(name) {
			if err := s.recordCriticalState(name, false); err != nil {
				return err
			}
		}
		return removeFile(s.config.FileSystem, path)
	})
}

// recordCriticalState durably updates the marker's count of critical states. It requires s.stateMutex.
func (s *Store) recordCriticalState(name string, exists bool) error {
	s.mutex.Lock()
	if exists {
		s.criticalStates[name] = true
	} else {
		delete(s.criticalStates, name)
	}
	s.mutex.Unlock()
	return s.advanceAndSyncMarker()
}

func (s *Store) changeState(name string, change func(path string) error) error {
	if !stateNamePattern.MatchString(name) {
		return fmt.Errorf("state name %q does not match %s", name, stateNamePattern)
	}
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if s.lock == nil {
		return ErrNotWritable
	}
	s.mutex.Lock()
	s.stateWriteStartedAt = time.Now()
	s.mutex.Unlock()
	err := s.saveEpoch()
	if err == nil {
		err = change(s.buildStatePath(name))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stateWriteStartedAt = time.Time{}
	if err != nil {
		s.stateErrors[name] = fmt.Errorf("write state %q: %w; check the disk and its free space", name, err)
	} else {
		delete(s.stateErrors, name)
	}
	return s.stateErrors[name]
}

// ProbeFailedWrites ends each error in Status that Open or a write of a state has caused, if the disk now accepts such a write.
// It changes no state, since the caller of the failed write may have discarded its data.
func (s *Store) ProbeFailedWrites() {
	s.showUnsyncedTail()
	s.mutex.RLock()
	names := slices.Collect(maps.Keys(s.stateErrors))
	if s.epochError != nil {
		names = append(names, markerName)
	}
	s.mutex.RUnlock()
	for _, name := range names {
		_ = s.changeState(name, s.probeStateWrite) // Status keeps the error.
	}
}

// ProbeFailedAppend ends the error of an append that will not be repeated, if the disk now accepts a write.
func (s *Store) ProbeFailedAppend() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.appendError == nil || len(s.unsyncedTail) > 0 || s.changeState(markerName, s.probeStateWrite) != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.appendError = nil
}

func (s *Store) probeStateWrite(path string) error {
	err := writeFile(s.config.FileSystem, path+temporarySuffix, encodeState(nil, fileIdentity{}))
	return cmp.Or(err, s.config.FileSystem.Remove(path+temporarySuffix), s.advanceAndSyncMarker())
}

// ReadStates returns the data of every state file, by name. An unreadable file that the peer can rebuild is omitted, and
// so is one for which Open has started a new epoch. Any other is an error, with which the remaining files are returned.
// It matches ErrBranchUnknown if only states of a pin are damaged.
func (s *Store) ReadStates() (map[string][]byte, error) {
	return s.ReadStatesExcept(func(string) bool { return false })
}

// ReadState returns the data of one state file.
func (s *Store) ReadState(name string) ([]byte, error) {
	data, _, err := readStateFile(s.config.FileSystem, s.buildStatePath(name))
	return data, err
}

// ReadStatesExcept is ReadStates with nil data for each file that isSkipped selects, which it does not read.
func (s *Store) ReadStatesExcept(isSkipped func(name string) bool) (map[string][]byte, error) {
	if err := s.finishStateDirectoryReplacement(); err != nil {
		return nil, err
	}
	names, err := s.listStateNames()
	if err != nil {
		return nil, err
	}
	states := map[string][]byte{}
	var failures []error
	var branchError error
	for _, name := range names {
		if isSkipped(name) {
			states[name] = nil
			continue
		}
		switch data, err := s.ReadState(name); {
		case err == nil && s.isDiscardedConsumer(name):
		case err == nil:
			states[name] = data
		case errors.Is(err, fs.ErrNotExist): // removed since the listing
		case isIrreplaceableState(name) && errors.Is(err, ErrDamaged):
			branchError = fmt.Errorf("%w: %w", ErrBranchUnknown, err)
		case s.isStateRequired(name):
			failures = append(failures, err)
		default:
			s.config.Logger.Warn("ignoring an unreadable state file", "name", name, "error", err)
		}
	}
	return states, cmp.Or(errors.Join(failures...), branchError)
}

// isDiscardedConsumer reports whether Open has discarded the state name. Its file remains while the disk fails.
func (s *Store) isDiscardedConsumer(name string) bool {
	return isConsumerState(name) && !s.isStateRequired(name)
}

func (s *Store) isStateRequired(name string) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.criticalStates[name] || s.config.ReadOnly && isCriticalState(name)
}

func (s *Store) listStateDirectory() ([]string, error) {
	fileNames, err := s.config.FileSystem.ListDirectory(s.stateDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list state files: %w", err)
	}
	return fileNames, nil
}

func (s *Store) listStateNames() (names []string, err error) {
	fileNames, err := s.listStateDirectory()
	for _, fileName := range fileNames {
		if name, isState := strings.CutSuffix(fileName, stateExtension); isState && stateNamePattern.MatchString(name) && !isGuardState(name) {
			names = append(names, name)
		}
	}
	return names, err
}

// inspectCriticalStates fails on an error that says nothing about a file's contents, such as a permission error.
func (s *Store) inspectCriticalStates() (map[string]stateCondition, error) {
	names, err := s.listStateNames()
	conditions := map[string]stateCondition{}
	for _, name := range names {
		if !isCriticalState(name) {
			continue
		}
		switch _, condition, err := readStateFile(s.config.FileSystem, s.buildStatePath(name)); {
		case err == nil || errors.Is(err, ErrDamaged):
			conditions[name] = condition
		case !errors.Is(err, fs.ErrNotExist):
			return nil, err
		}
	}
	return conditions, err
}

// rewriteState moves a state into conditionOriginal.
func (s *Store) rewriteState(name string) error {
	data, _, err := readStateFile(s.config.FileSystem, s.buildStatePath(name))
	if err != nil {
		return err
	}
	return writeStateFile(s.config.FileSystem, s.buildStatePath(name), data)
}
