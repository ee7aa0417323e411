package store

import (
	"fmt"
	"path/filepath"

	"marrowbasin.example/quorumcast/record"
)

// maxLiveMarkCount is 100 days of ordinary orders. The oldest mark is dropped first.
const maxLiveMarkCount = 1 << 15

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
	err := s.saveEpoch()
	if err == nil {
		err = writeStateFile(s.config.FileSystem, filepath.Join(s.logDirectory, legacySynchronizedName), byteOrder.AppendUint32(nil, generation))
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
	if err := writeStateFile(s.config.FileSystem, filepath.Join(s.logDirectory, legacyLiveName), marks); err != nil {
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

// loadRecoveryMarker sets s.recovering.
func (s *Store) loadRecoveryMarker() error {
	data, exists, err := s.readOptionalFile(filepath.Join(s.logDirectory, legacySynchronizedName))
	if s.recovering = !exists || s.isEpochNew; len(data) == 4 && !s.recovering {
		s.recoveryGeneration = byteOrder.Uint32(data)
	}
	return err
}
