package store

import (
	"os"
	"path/filepath"
)

// Files in the log directory that versions without epochs wrote, in the format of a state file.
const (
	// legacySynchronizedName exists if the log had finished its recovery.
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
	s.liveMarks = marks
	s.applyLiveMarks(marks)
	return err
}

func (s *Store) applyLiveMarks(marks []byte) {
	for ; len(marks) >= liveMarkSize; marks = marks[liveMarkSize:] {
		if sequence := byteOrder.Uint64(marks); sequence >= 1 && sequence <= s.table.count {
			if entry := s.table.get(sequence); uint64(entry.deliveredAt) == byteOrder.Uint64(marks[8:]) {
				entry.flags &^= flagRecovered
			}
		}
	}
}
