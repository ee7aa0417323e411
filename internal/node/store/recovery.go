package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"marrowbasin.example/quorumcast/record"
)

// recoveryMarkerName is a file in the log directory, in the format of a state file. It exists once the
// log has been synchronized with the network, and holds the generation of the chain at that time.
const recoveryMarkerName = "synchronized"

// restoreMarkerName is a file in the log directory, in the format of a state file. It holds the
// number of entries that the log had when it was last restored from a copy.
const restoreMarkerName = "restored"

// liveMarkerName is a file in the log directory, in the format of a state file. It lists the entries whose
// recovered flag MarkLive has cleared, each as its sequence number and its delivery time. The time tells
// the entry from one that takes its number after a restore.
const (
	liveMarkerName = "live"
	liveMarkSize   = 16
	// maxLiveMarkCount is 100 days of ordinary orders. The oldest mark is dropped first.
	maxLiveMarkCount = 1 << 15
)

// IsRecovering reports whether the log was created, or restored from a copy of
// its files, and FinishRecovery has not been called since. Orders that the
// lost log may have held should be appended with Order.Recovered.
func (s *Store) IsRecovering() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.recovering
}

// GetRecoveryGeneration returns the generation that FinishRecovery recorded, or 0.
func (s *Store) GetRecoveryGeneration() uint32 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.recoveryGeneration
}

// FinishRecovery durably records that the backlog has been delivered, under a chain that ends at generation.
func (s *Store) FinishRecovery(generation uint32) error {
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
		err = replaceFile(s.config.FileSystem, filepath.Join(s.logDirectory, recoveryMarkerName), encodeState(byteOrder.AppendUint32(nil, generation)))
	}
	if err != nil {
		return fmt.Errorf("record the end of recovery: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recovering, s.recoveryGeneration = false, generation
	return nil
}

// MarkLive durably clears Entry.Recovered of orders that have proved to be newer than the loss of the log.
func (s *Store) MarkLive(ids []record.OrderID) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.lock == nil {
		return ErrNotWritable
	}
	marks := s.liveMarks
	for _, id := range ids {
		if entry, found := s.FindEntry(id); found {
			marks = byteOrder.AppendUint64(byteOrder.AppendUint64(marks, entry.Sequence), uint64(entry.DeliveredAt))
		}
	}
	addedMarks := marks[len(s.liveMarks):]
	marks = marks[max(0, len(marks)-maxLiveMarkCount*liveMarkSize):]
	if err := replaceFile(s.config.FileSystem, filepath.Join(s.logDirectory, liveMarkerName), encodeState(marks)); err != nil {
		return fmt.Errorf("record %d live orders during recovery: %w", len(ids), err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.liveMarks = marks
	s.applyLiveMarks(addedMarks)
	return nil
}

// ListLiveSequences returns the sequence numbers of the entries that MarkLive was given, in the order of the calls.
// After a restore, some may be flagged again.
func (s *Store) ListLiveSequences() (sequences []uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for marks := s.liveMarks; len(marks) >= liveMarkSize; marks = marks[liveMarkSize:] {
		sequences = append(sequences, byteOrder.Uint64(marks))
	}
	return sequences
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

// loadLiveMarks must precede flagRestoredEntries. After damage to both copies of the marks, their entries are recovered again.
func (s *Store) loadLiveMarks() error {
	contents, err := readFile(s.config.FileSystem, filepath.Join(s.logDirectory, liveMarkerName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if marks, err := decodeState(contents); err == nil {
		s.liveMarks = marks
		s.applyLiveMarks(marks)
	}
	return nil
}

// flagRestoredEntries flags the entries that came from a copy as recovered: the device may have acted on
// them after the copy was made, and newer orders may have superseded them.
func (s *Store) flagRestoredEntries(isOriginal bool) error {
	var savedCount uint64
	contents, err := readFile(s.config.FileSystem, filepath.Join(s.logDirectory, restoreMarkerName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// After damage to both copies of the count, the flags are lost, but the log stays usable.
	if data, err := decodeState(contents); err == nil && len(data) == 8 {
		savedCount = byteOrder.Uint64(data)
	}
	restoredCount := min(savedCount, s.table.count)
	if !isOriginal {
		restoredCount = s.table.count
	}
	if restoredCount != savedCount {
		s.unsavedRestore = encodeState(byteOrder.AppendUint64(nil, restoredCount))
	}
	for sequence := range restoredCount {
		s.table.get(sequence + 1).flags |= flagRecovered
	}
	return nil
}

// saveRestoreMarker must precede a new segment, after which Open can no longer tell that the log is a copy.
// It requires s.writeMutex.
func (s *Store) saveRestoreMarker() error {
	if s.unsavedRestore == nil {
		return nil
	}
	err := replaceFile(s.config.FileSystem, filepath.Join(s.logDirectory, restoreMarkerName), s.unsavedRestore)
	if err == nil {
		s.unsavedRestore = nil
	}
	return err
}

// loadRecoveryMarker sets s.recovering, and removes the marker from a log that
// has no segments or is a copy.
func (s *Store) loadRecoveryMarker(isOriginal bool) error {
	fileSystem, path := s.config.FileSystem, filepath.Join(s.logDirectory, recoveryMarkerName)
	contents, err := readFile(fileSystem, path)
	s.recovering = err != nil || !isOriginal
	// An empty or damaged marker still ends recovery, with generation 0.
	if data, err := decodeState(contents); err == nil && len(data) == 4 && !s.recovering {
		s.recoveryGeneration = byteOrder.Uint32(data)
	}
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
