package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// A file whose inode is damaged can be neither removed nor replaced, but its directory can be renamed. Open then builds
// a new state directory from the readable files, and keeps the old one under a name with damagedDirectoryInfix.
const damagedDirectoryInfix = ".damaged-"

func (s *Store) hasDamagedInode(path string) bool {
	return isUnreadable(useFile(s.config.FileSystem, path, os.O_RDONLY, func(File) error { return nil }))
}

func (s *Store) hasDamagedStateInode() (bool, error) {
	names, err := s.listStateDirectory()
	return slices.ContainsFunc(names, func(name string) bool { return s.hasDamagedInode(filepath.Join(s.stateDirectory, name)) }), err
}

// planStateDirectoryReplacement returns writes that leave a state directory with s.marker and original states only.
func (s *Store) planStateDirectoryReplacement() []func() error {
	fileSystem, replacement := s.config.FileSystem, s.stateDirectory+temporarySuffix
	damagedPath := fmt.Sprintf("%s%s%08x", s.stateDirectory, damagedDirectoryInfix, s.startID)
	syncParent := func() error { return fileSystem.SyncDirectory(s.config.Directory) }
	return []func() error{
		func() error { return s.copyStateDirectory(replacement) }, syncParent,
		func() error { return fileSystem.Rename(s.stateDirectory, damagedPath) }, syncParent,
		s.finishStateDirectoryReplacement, syncParent,
	}
}

func (s *Store) copyStateDirectory(destination string) error {
	fileSystem := s.config.FileSystem
	if err := fileSystem.MakeDirectory(destination); err != nil {
		return err
	}
	leftovers, err := fileSystem.ListDirectory(destination)
	for _, name := range leftovers {
		err = errors.Join(err, fileSystem.Remove(filepath.Join(destination, name)))
	}
	names, listErr := s.listStateNames()
	if err := errors.Join(err, listErr); err != nil {
		return err
	}
	for _, name := range names {
		data, _, err := readStateFile(fileSystem, s.buildStatePath(name))
		switch path := filepath.Join(destination, name+stateExtension); {
		case s.isDiscardedConsumer(name):
			continue
		case err == nil:
			err = writeStateFile(fileSystem, path, data)
		case errors.Is(err, ErrDamaged) && isIrreplaceableState(name):
			err = writeFile(fileSystem, path, nil) // stays damaged, and can be removed
		case errors.Is(err, ErrDamaged) && !s.isStateRequired(name):
			continue
		}
		if err != nil {
			return err
		}
	}
	if err := s.writeGuard(filepath.Join(destination, guardStateName+stateExtension)); err != nil {
		return err
	}
	if err := s.createMarkerIn(destination); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(destination)
}

// finishStateDirectoryReplacement performs the second rename of a replacement, if only that is missing.
func (s *Store) finishStateDirectoryReplacement() error {
	if s.config.ReadOnly {
		return nil
	}
	names, err := s.config.FileSystem.ListDirectory(s.config.Directory)
	if errors.Is(err, fs.ErrNotExist) { // Its creation is deferred.
		return nil
	} else if slices.Contains(names, StateDirectoryName) || !slices.Contains(names, StateDirectoryName+temporarySuffix) {
		return err
	}
	return s.config.FileSystem.Rename(s.stateDirectory+temporarySuffix, s.stateDirectory)
}
