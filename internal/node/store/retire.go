package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// manifestName, in the log directory and in the format of a state file, describes the entries up to the last retired one.
	manifestName = "manifest"
	// Retire waits until the indexes that it can delete have the segment size divided by retirementDivisor.
	retirementDivisor = 16
)

var errManifestChanged = errors.New("the daemon has retired entries during the load")

// Retire deletes the pruned segments whose orders were all issued before issuedBefore, so that neither memory nor the
// time of a start grows with the log. Their entries get StateLost and leave Entries, unless mustKeep selects them, which
// may read the store. Their cursors stay valid, and Append stores such an order again without a second delivery.
// Retire returns the IDs of those entries, also with an error. It does no I/O until enough have accumulated.
func (s *Store) Retire(issuedBefore int64, mustKeep KeepRule) (retired []record.OrderID, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.lock == nil {
		return nil, ErrNotWritable
	}
	remaining, indexSize := map[uint32]bool{}, 0
	var deleted []uint32
	for index, summary := range s.segments {
		if summary.pruned && summary.newestIssuedAt < issuedBefore && index < len(s.segments)-1 {
			deleted, indexSize = append(deleted, summary.number), indexSize+summary.indexSize
		} else {
			remaining[summary.number] = true
		}
	}
	if indexSize < s.config.segmentSize/retirementDivisor || s.compaction != nil || issuedBefore == s.failedRetirement {
		return nil, nil
	}
	if retired, err = s.retireEntries(remaining, mustKeep); err == nil {
		err = s.deleteSegments(deleted)
	}
	if err != nil {
		s.failedRetirement, err = issuedBefore, fmt.Errorf("retire %d segments in %s: %w", len(deleted), s.logDirectory, err)
	}
	return retired, err
}

// retireEntries makes the table and the manifest independent of the segments that are not in remaining.
func (s *Store) retireEntries(remaining map[uint32]bool, mustKeep KeepRule) (retired []record.OrderID, err error) {
	isRetired, retiredCount := map[uint64]bool{}, s.table.retiredCount
	for entry := range s.Entries(0) {
		if location, _ := s.getMetadata(entry.Sequence); entry.State != StatePruned || remaining[location.segment] {
			continue
		}
		if retiredCount = max(retiredCount, entry.Sequence); !mustKeep(entry.ID) {
			retired, isRetired[entry.Sequence], s.retiredIssuedAt = append(retired, entry.ID), true, max(s.retiredIssuedAt, entry.IssuedAt)
		}
	}
	// The marker must cover the entries, since their digest cannot be computed afterwards.
	if err := s.saveEpoch(); err != nil {
		return nil, err
	} else if err := s.advanceAndSyncMarker(); err != nil {
		return nil, err
	}
	if s.table.retiredCount == 0 { // Records without a manifest would show its loss.
		if err := s.writeManifest(s.encodeManifest(0, nil, nil)); err != nil {
			return nil, err
		}
	}
	if err := s.writeRetiredRecords(retiredCount); err != nil {
		return nil, err
	}
	if err := s.writeManifest(s.encodeManifest(retiredCount, isRetired, remaining)); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.table = s.table.copyWithout(retiredCount, isRetired)
	s.stateCounts[StatePruned] -= len(retired)
	s.signalChange()
	return retired, nil
}

// deleteSegments removes the indexes first, because one without its pruned copy describes damaged entries.
// A segment that a crash leaves brings its entries back until the next Retire.
func (s *Store) deleteSegments(numbers []uint32) error {
	for _, extension := range []string{indexExtension, prunedExtension} {
		for _, number := range numbers {
			if err := s.config.FileSystem.Remove(s.buildSegmentPath(number, extension)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		if err := s.config.FileSystem.SyncDirectory(s.logDirectory); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments = slices.DeleteFunc(s.segments, func(summary segment) bool { return slices.Contains(numbers, summary.number) })
	return nil
}

func (s *Store) writeManifest(encoded []byte) error {
	if len(encoded) > MaxStateSize {
		return fmt.Errorf("the manifest has %d bytes, limit %d", len(encoded), MaxStateSize)
	}
	return writeStateFile(s.config.FileSystem, filepath.Join(s.logDirectory, manifestName), encoded)
}

// encodeManifest lists the entries up to retiredCount other than isRetired, with the headers of those that no remaining segment has.
func (s *Store) encodeManifest(retiredCount uint64, isRetired map[uint64]bool, remaining map[uint32]bool) []byte {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	encoded := byteOrder.AppendUint64(byteOrder.AppendUint64(nil, retiredCount), s.table.updateDigest(0, 0, retiredCount))
	encoded = byteOrder.AppendUint64(encoded, uint64(s.retiredIssuedAt))
	var lostNumbers []byte
	for _, entryNumber := range s.numbering {
		if entryNumber < s.numbering.findEntryNumber(retiredCount) {
			lostNumbers = byteOrder.AppendUint64(lostNumbers, entryNumber)
		}
	}
	encoded = wire.AppendLengthPrefixed(encoded, lostNumbers)
	for sequence, entry := range s.table.iterateEntries() {
		if sequence > retiredCount {
			break
		} else if isRetired[sequence] || entry.state == StateLost {
			continue
		}
		var header []byte
		if entry.state == StatePruned && !remaining[entry.segment] {
			header = (&recordHeader{metadata: *entry, entryNumber: s.numbering.findEntryNumber(sequence)}).appendEncoded(nil)
		}
		encoded = wire.AppendLengthPrefixed(byteOrder.AppendUint32(encoded, uint32(sequence)), header)
	}
	return encoded
}

// loadManifest must precede loadLog. It adds each listed entry without a header in StateLost, until its record is loaded.
// isLost means that only the file of retired records says how many there are.
func (s *Store) loadManifest() (encoded []byte, isLost bool, err error) {
	encoded, _, err = s.readOptionalFile(filepath.Join(s.logDirectory, manifestName))
	retiredSize, _ := s.statFile(s.buildRetiredPath()) // A retirement extends this file before it writes the manifest.
	if encoded == nil {
		s.table = newEntryTable(uint64(retiredSize/retiredRecordSize), 0)
		return nil, s.table.retiredCount > 0, err
	}
	reader := wire.NewReader(encoded)
	s.table = newEntryTable(reader.Uint64(), reader.Uint64())
	s.retiredIssuedAt = int64(reader.Uint64())
	s.lostRetiredCount = s.table.retiredCount - min(uint64(retiredSize/retiredRecordSize), s.table.retiredCount)
	for lostNumbers := reader.LengthPrefixed(); len(lostNumbers) >= 8; lostNumbers = lostNumbers[8:] {
		s.numbering = append(s.numbering, byteOrder.Uint64(lostNumbers))
	}
	for s.stateCounts[StateLost] = len(s.numbering); reader.Len() > 0 && reader.Err() == nil; {
		sequence := uint64(reader.Uint32())
		header, hasHeader := decodeRecordHeader(reader.LengthPrefixed())
		if sequence == 0 || sequence > s.table.retiredCount {
			return nil, false, fmt.Errorf("%w: the manifest lists sequence number %d, expected 1 to %d", ErrDamaged, sequence, s.table.retiredCount)
		} else if header.state = StateLost; hasHeader {
			header.state = StatePruned
			s.stateCounts[StatePruned]++
		}
		s.table.set(sequence, header.metadata)
	}
	return encoded, false, reader.Err()
}

// checkManifest follows loadLog. It reports whether the record of a listed entry is missing.
func (s *Store) checkManifest(loaded []byte) (hasLostEntry bool, err error) {
	if s.config.ReadOnly {
		if present, _, _ := s.readOptionalFile(filepath.Join(s.logDirectory, manifestName)); !bytes.Equal(present, loaded) {
			return false, errManifestChanged
		}
	}
	return slices.ContainsFunc(s.table.kept, func(entry *metadata) bool { return entry.state == StateLost }), nil
}

// replaceManifest ends the evidence of a loss, once a new epoch has been saved.
func (s *Store) replaceManifest() error {
	return s.writeManifest(s.encodeManifest(s.table.retiredCount, nil, nil))
}
