package store

const (
	// guardStateName is a state of guardVersion. Every release that predates the journal takes it for a consumer, and refuses
	// the directory. Such a release would find no consumer's position, and hand out every command again.
	guardStateName = consumerStatePrefix + "._journal"
	guardVersion   = 2
)

// readGuard returns ErrUnsupportedVersion for an intact guard.
func (s *Store) readGuard() error {
	_, _, err := readStateFile(s.config.FileSystem, s.buildStatePath(guardStateName))
	return err
}

func (s *Store) writeGuard(path string) error {
	return replaceFile(s.config.FileSystem, path, encodeStateVersion(guardVersion, nil, fileIdentity{}))
}
