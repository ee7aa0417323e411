package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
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

const (
	// maxWriteDelay bounds the time from the creation of a file to its first write.
	maxWriteDelay = time.Second
	// maxAppendDelay bounds the time from the delivery time of a record to its write.
	maxAppendDelay = 10 * time.Second
)

// isLegacyOriginal reports whether the data file of the last segment is the one that was written. A store of an earlier
// version may have no other evidence. Without a recorded birth time, the last append must be the last change to the file.
func (s *Store) isLegacyOriginal(number uint32, contents *segmentContents) (isOriginal bool) {
	if !contents.second.hasHeader && !contents.index.hasHeader {
		return false
	}
	_ = useFile(s.config.FileSystem, s.buildSegmentPath(number, dataExtension), os.O_RDONLY, func(file File) error {
		if recorded := contents.findBirthTime(); recorded != 0 {
			isOriginal = file.BirthTime() == recorded
			return nil
		}
		modifiedAt, records := file.ModificationTime(), contents.records
		isOriginal = file.ChangeTime() <= modifiedAt &&
			(len(records) == 0 || time.Unix(0, modifiedAt).Sub(time.UnixMilli(records[len(records)-1].deliveredAt)) <= maxAppendDelay)
		return nil
	})
	return isOriginal
}

// hasFinishedLegacyRecovery reports whether legacySynchronizedName exists, and was last written when it was created.
// A copy over that file has an earlier or a later modification time.
func (s *Store) hasFinishedLegacyRecovery() (hasFinished bool) {
	// A file that cannot be opened proves nothing.
	_ = useFile(s.config.FileSystem, filepath.Join(s.logDirectory, legacySynchronizedName), os.O_RDONLY, func(file File) error {
		delay := time.Duration(file.ModificationTime() - file.BirthTime())
		hasFinished = file.BirthTime() == 0 || delay >= 0 && delay <= maxWriteDelay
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
