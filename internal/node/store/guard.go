package store

import (
	"errors"
	"io/fs"
)

const (
	// guardStateName is a state of guardVersion. Every earlier release takes it for a consumer, and refuses the directory.
	// Such a release would find no consumer's position, or would ignore the skips and floors, and hand out orders again.
	guardStateName = consumerStatePrefix + "._journal2"
	// previousGuardStateName is that of the fourth release, which accepts a directory with it.
	previousGuardStateName = consumerStatePrefix + "._journal"
	guardVersion           = 2
)

func isGuardState(name string) bool { return name == guardStateName || name == previousGuardStateName }

// readGuard returns ErrUnsupportedVersion for an intact guard.
func (s *Store) readGuard(name string) error {
	_, _, err := readStateFile(s.config.FileSystem, s.buildStatePath(name))
	return err
}

// hasGuard reports whether either guard exists, intact or not.
func (s *Store) hasGuard() bool {
	return !errors.Is(s.readGuard(guardStateName), fs.ErrNotExist) || !errors.Is(s.readGuard(previousGuardStateName), fs.ErrNotExist)
}

// installGuard renames an intact previous guard, which needs no free space.
func (s *Store) installGuard() error {
	if !errors.Is(s.readGuard(previousGuardStateName), ErrUnsupportedVersion) {
		return s.writeGuard(s.buildStatePath(guardStateName))
	}
	if err := s.config.FileSystem.Rename(s.buildStatePath(previousGuardStateName), s.buildStatePath(guardStateName)); err != nil {
		return err
	}
	return s.config.FileSystem.SyncDirectory(s.stateDirectory)
}

func (s *Store) writeGuard(path string) error {
	return replaceFile(s.config.FileSystem, path, encodeStateVersion(guardVersion, nil, fileIdentity{}))
}
