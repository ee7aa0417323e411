package store

import "errors"

const (
	// guardStateName is a state of guardVersion. Every release that predates the journal takes it for a consumer, and refuses
	// the directory. Such a release would find no consumer's position, and hand out every command again.
	guardStateName = consumerStatePrefix + "._journal"
	guardVersion   = 2
)

func (s *Store) hasGuard() bool {
	_, _, err := readStateFile(s.config.FileSystem, s.buildStatePath(guardStateName))
	return errors.Is(err, ErrUnsupportedVersion)
}

func (s *Store) writeGuard(path string) error {
	return replaceFile(s.config.FileSystem, path, encodeStateVersion(guardVersion, nil, fileIdentity{}))
}
