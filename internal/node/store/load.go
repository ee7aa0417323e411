package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
)

// maxLostEntryCount bounds the entry numbers without a record, and so the
// memory that a file with a wrong sequence number can take.
const maxLostEntryCount = 1 << 20

// load reads the log and selects its epoch.
func (s *Store) load() error {
	evidence, err := s.readEpochEvidence()
	if err != nil {
		return err
	}
	manifest, isManifestLost, err := s.loadManifest()
	if err != nil {
		return err
	}
	isOriginal, err := s.loadLog(&evidence.markers)
	if err != nil {
		return err
	}
	hasLostEntry, err := s.checkManifest(manifest)
	if evidence.hasManifestLoss = isManifestLost || hasLostEntry; err != nil {
		return err
	}
	if err := s.loadLiveMarks(); err != nil {
		return err
	}
	s.closeGaps(&evidence)
	evidence.isLegacy = evidence.isEmpty() && isOriginal && s.stateCounts[StateLost] == 0 && s.hasFinishedLegacyRecovery()
	evidence.markers.hasCopy = evidence.markers.hasCopy || evidence.markers.mayBeExtracted && !isOriginal
	if err := s.selectEpoch(&evidence); err != nil {
		return err
	}
	if err := s.loadVersions(); err != nil {
		return err
	}
	// A full disk must not prevent a start: the peer still serves its log, and pruning may free space.
	if err := s.saveEpoch(); err != nil {
		s.config.Logger.Error("nothing is delivered until the disk accepts writes", "error", err)
	}
	return nil
}

// loadLog builds the table from the segment files and repairs what a crash left.
// isOriginal is that of loadLastSegment, and false for an empty log.
func (s *Store) loadLog(markers *markerListing) (isOriginal bool, err error) {
	segments, err := s.listSegments()
	if err != nil {
		return false, err
	}
	s.segments = segments
	for index := range segments {
		summary := &segments[index]
		var records []recordHeader
		if index == len(segments)-1 && !summary.pruned {
			records, isOriginal, err = s.loadLastSegment(summary, markers)
		} else {
			records, err = s.loadSealedSegment(summary)
		}
		if err != nil {
			return false, err
		}
		if err := s.applySegment(summary, records); err != nil {
			return false, err
		}
	}
	if status := s.Status(); status.DamagedCount > 0 || status.LostCount > 0 {
		s.config.Logger.Error("the log is damaged; damaged orders will be fetched again",
			"damaged_count", status.DamagedCount, "lost_count", status.LostCount)
	}
	return isOriginal, nil
}

func (s *Store) applySegment(summary *segment, records []recordHeader) error {
	for index := range records {
		header := &records[index]
		if header.entryNumber > s.table.count+1+uint64(maxLostEntryCount-s.stateCounts[StateLost]) {
			return fmt.Errorf("%w: segment %d has entry number %d after %d; restore the missing segments or remove %s",
				ErrDamaged, summary.number, header.entryNumber, s.table.count, s.logDirectory)
		}
		sequence, isNumbered := s.numbering.findSequence(header.entryNumber)
		if !isNumbered { // It was unreadable when the entries around it were retired.
			continue
		} else if summary.pruned {
			header.state = StatePruned
		}
		summary.newestIssuedAt = max(summary.newestIssuedAt, header.issuedAt)
		// The order was delivered again while its earlier record could not be read.
		if earlier := s.table.find(header.id); earlier != 0 && earlier != sequence {
			s.setEntryState(s.table.get(earlier), StateLost)
			*s.table.get(earlier) = metadata{state: StateLost}
		}
		s.applyRecord(header)
	}
	return nil
}

// loadSealedSegment reads a segment that is followed by another, and therefore
// has no torn tail. It reads only the index if that is complete.
func (s *Store) loadSealedSegment(summary *segment) ([]recordHeader, error) {
	index, err := s.readSegmentFile(summary.number, indexExtension)
	if err != nil {
		return nil, err
	}
	summary.indexSize = len(index.contents)
	if summary.pruned {
		dataPath := s.buildSegmentPath(summary.number, dataExtension)
		if size, _ := s.statFile(dataPath); size > 0 && !s.config.ReadOnly {
			_ = s.config.FileSystem.Remove(dataPath) // A restore has brought it back. The next start tries again.
		}
		summary.dataSize, _ = s.statFile(s.buildSegmentPath(summary.number, prunedExtension))
		if summary.dataSize == summary.indexSize && index.isComplete(findEndOffset(index.records)) {
			return index.records, nil
		}
	} else {
		summary.dataSize, _ = s.statFile(s.buildSegmentPath(summary.number, dataExtension))
		if index.isComplete(summary.dataSize) {
			return index.records, nil
		}
	}
	contents, err := s.readSegment(*summary)
	if err != nil {
		return nil, err
	}
	summary.indexSize, err = s.restoreRedundancy(*summary, &contents)
	s.logIndexError(err)
	if summary.pruned {
		summary.dataSize = summary.indexSize
	}
	return contents.records, nil
}

// loadLastSegment reads the segment that was being written, removes its torn
// tail, and makes it the active segment if it can take further appends.
// isOriginal is the result of isLegacyOriginal.
func (s *Store) loadLastSegment(summary *segment, markers *markerListing) (records []recordHeader, isOriginal bool, err error) {
	contents, err := s.readSegment(*summary)
	if err != nil {
		return nil, false, err
	}
	isOriginal = s.isLegacyOriginal(summary.number, &contents)
	syncedOffset := contents.dropTornTail()
	data := contents.second.contents
	endOffset := findEndOffset(contents.records)
	summary.dataSize = min(endOffset, len(data))
	if syncedOffset < len(data) {
		number, dataSize := summary.number, summary.dataSize
		isDeferred, err := s.writeOrDefer(func() error { return s.commitTail(number, &contents.second, syncedOffset, dataSize) })
		if err != nil {
			return nil, false, err
		} else if isDeferred {
			records = contents.records
			isUnproven := func(header recordHeader) bool { // Only the marker proves that a record of the tail was synced.
				return int(header.offset) >= syncedOffset && header.entryNumber > markers.newest.entryCount+uint64(s.stateCounts[StateLost])
			}
			if index := slices.IndexFunc(records, isUnproven); index >= 0 {
				records, s.unsyncedTail, s.appendError = records[:index], records[index:], errUnsyncedTail
			}
			return records, isOriginal, nil
		}
	}
	summary.indexSize, err = s.restoreRedundancy(*summary, &contents)
	isDamaged := func(header recordHeader) bool { return header.state == StateDamaged }
	if err == nil && !s.config.ReadOnly && slices.ContainsFunc(contents.records, isDamaged) {
		// Append does not sync the index, which may now be the only proof of a delivery.
		err = useFile(s.config.FileSystem, s.buildSegmentPath(summary.number, indexExtension), os.O_WRONLY, File.Sync)
	}
	s.logIndexError(err)

	_, birthTime := s.statFile(s.buildSegmentPath(summary.number, dataExtension))
	recordedBirthTime := contents.findBirthTime()
	isCopy := birthTime != recordedBirthTime && birthTime != 0 && recordedBirthTime != 0
	isIntact := contents.second.hasHeader && contents.second.readError == nil && endOffset <= len(data) && !errors.Is(err, errUnreadRecords)
	if !isCopy && isIntact && !s.config.ReadOnly {
		if s.active, err = s.openSegmentFiles(summary.number, 0); err != nil {
			s.config.Logger.Warn("cannot open the last segment; the next append starts a new one", "error", err)
		}
	}
	return contents.records, isOriginal, nil
}

// dropTornTail removes the records of an append that did not complete, and
// returns the offset up to which the data file is known to have been synced.
// A bad record below that offset is damage. Above it, only an unbroken series
// of intact records is kept.
func (c *segmentContents) dropTornTail() (syncedOffset int) {
	if len(c.index.records) > 0 {
		syncedOffset = findEndOffset(c.index.records)
	}
	for index := range c.records {
		if c.records[index].flags&flagBatchStart != 0 {
			syncedOffset = max(syncedOffset, int(c.records[index].offset))
		}
	}
	nextOffset := max(syncedOffset, fileHeaderSize)
	for index := range c.records {
		header := &c.records[index]
		if int(header.offset) < syncedOffset {
			continue
		}
		if int(header.offset) != nextOffset || header.state == StateDamaged {
			c.records = c.records[:index]
			break
		}
		nextOffset = header.endOffset()
	}
	return syncedOffset
}

// commitTail makes dataFile durable from syncedOffset to endOffset, and removes the rest.
// The bytes are written again because a sync that failed in an earlier process
// leaves them readable, marked clean, and absent from the disk.
func (s *Store) commitTail(number uint32, dataFile *segmentFile, syncedOffset, endOffset int) error {
	path, data := s.buildSegmentPath(number, dataExtension), dataFile.contents
	if s.config.ReadOnly {
		return useFile(s.config.FileSystem, path, os.O_RDONLY, File.Sync)
	}
	size := endOffset
	if dataFile.readError != nil { // What could not be read may be intact.
		size = len(data)
		if !dataFile.hasHeader {
			syncedOffset = max(syncedOffset, fileHeaderSize)
		}
	} else if endOffset < len(data) {
		s.config.Logger.Info("removing an interrupted append from the log", "path", path, "byte_count", len(data)-endOffset)
	}
	return useFile(s.config.FileSystem, path, os.O_WRONLY, func(file File) error {
		if err := file.Truncate(int64(size)); err != nil {
			return err
		}
		if syncedOffset < endOffset {
			if _, err := file.WriteAt(data[syncedOffset:endOffset], int64(syncedOffset)); err != nil {
				return err
			}
		}
		return file.Sync()
	})
}

// showUnsyncedTail adds the records that Open could not sync to the table, once they are synced. Appends fail until then.
func (s *Store) showUnsyncedTail() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if len(s.unsyncedTail) == 0 || s.lock == nil || s.saveEpoch() != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	summary := &s.segments[len(s.segments)-1]
	for index := range s.unsyncedTail {
		summary.newestIssuedAt = max(summary.newestIssuedAt, s.unsyncedTail[index].issuedAt)
		s.applyRecord(&s.unsyncedTail[index])
	}
	s.unsyncedTail, s.appendError = nil, nil
	s.signalChange()
}

// logIndexError reports a failure to write redundant data. It affects no
// delivery, and Open and Scrub write the data again.
func (s *Store) logIndexError(err error) {
	if err != nil {
		s.config.Logger.Warn("cannot write a log index; it will be rebuilt from the data file", "error", err)
	}
}
