package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Files in the log directory that versions without epochs wrote, in the format of a state file.
const (
	// legacySynchronizedName exists if the log had finished its recovery, and holds the generation at that time.
	legacySynchronizedName = "synchronized"
	// legacyRestoredName holds the number of entries that the log had when it was last restored from a copy.
	legacyRestoredName = "restored"
	// legacyLiveName lists the entries whose recovered flag was cleared, each as its sequence number and its
	// delivery time. The time tells the entry from one that takes its number after a restore.
	legacyLiveName = "live"
	liveMarkSize   = 16
)

// hasFinishedLegacyRecovery reports whether legacySynchronizedName exists and is not a copy that kept the
// original's modification time.
func (s *Store) hasFinishedLegacyRecovery() (hasFinished bool) {
	// A file that cannot be opened proves nothing.
	_ = useFile(s.config.FileSystem, filepath.Join(s.logDirectory, legacySynchronizedName), os.O_RDONLY, func(file File) error {
		hasFinished = file.ModificationTime() >= file.BirthTime()
		return nil
	})
	return hasFinished
}

// loadLegacyGeneration applies to epoch 0. It plans to move legacySynchronizedName into a new file,
// so that hasFinishedLegacyRecovery detects a backup from before the upgrade that overwrites it.
func (s *Store) loadLegacyGeneration() error {
	path := filepath.Join(s.logDirectory, legacySynchronizedName)
	data, condition, err := readStateFile(s.config.FileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil && !errors.Is(err, ErrDamaged) { // An empty file stands for generation 0.
		return err
	}
	if len(data) == 4 {
		s.legacyGeneration = byteOrder.Uint32(data)
	}
	if condition != conditionOriginal && !s.config.ReadOnly {
		s.epochWrites = append(s.epochWrites, func() error { return writeStateFile(s.config.FileSystem, path, data) })
	}
	return nil
}

func (s *Store) readLegacyRestoredCount() (uint64, error) {
	data, _, err := s.readOptionalFile(filepath.Join(s.logDirectory, legacyRestoredName))
	if len(data) != 8 {
		return 0, err
	}
	return byteOrder.Uint64(data), nil
}

// loadLiveMarks must precede selectEpoch. After damage to both copies of the marks, their entries are recovered again.
func (s *Store) loadLiveMarks() error {
	marks, _, err := s.readOptionalFile(filepath.Join(s.logDirectory, legacyLiveName))
	for ; len(marks) >= liveMarkSize; marks = marks[liveMarkSize:] {
		if sequence := byteOrder.Uint64(marks); sequence >= 1 && sequence <= s.table.count {
			if entry := s.table.get(sequence); uint64(entry.deliveredAt) == byteOrder.Uint64(marks[8:]) {
				entry.flags &^= flagRecovered
			}
		}
	}
	return err
}
