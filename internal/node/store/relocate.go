package store

import (
	"cmp"
	"os"
	"slices"

	"marrowbasin.example/quorumcast/record"
)

// readForRelocation returns the records of ids, which are in summary, by ascending offset. It returns nil if one is
// unreadable, or if they take over half of the segment while the disk has space, so that pruning rarely writes more than it frees.
func (s *Store) readForRelocation(summary segment, ids []record.OrderID) (records []pendingRecord) {
	locations, size := make([]metadata, len(ids)), 0
	for index, id := range ids {
		locations[index], _ = s.getMetadata(s.findSequence(id))
		size += fixedHeaderSize + len(locations[index].labels) + int(locations[index].payloadSize) + readAheadSize
	}
	if size > summary.dataSize/2 && !s.mayEvacuate(summary, locations) {
		return nil
	}
	for index := range locations {
		header, body, err := s.readRecord(&locations[index])
		if err != nil {
			return nil
		}
		header.flags = header.flags&^flagBatchStart | locations[index].flags&rankFlags
		header.labels = locations[index].labels // with the version, which a record without flagRanked lacks
		records = append(records, pendingRecord{recordHeader: header, envelope: body[:header.envelopeSize], payload: body[header.envelopeSize:]})
	}
	slices.SortFunc(records, func(a, b pendingRecord) int { return cmp.Compare(a.offset, b.offset) })
	return records
}

// pruneSegmentExcept moves kept, a result of readForRelocation, to the end of the log, and prunes the rest of the segment.
func (s *Store) pruneSegmentExcept(segmentIndex int, kept []pendingRecord) ([]Entry, error) {
	if len(kept) == 0 {
		return s.pruneSegment(&s.segments[segmentIndex])
	}
	if err := s.sealSegment(s.segments[segmentIndex].number); err != nil {
		return nil, err
	}
	if _, err := s.appendToSegment(slices.Clone(kept)); isDiskFull(err) && len(s.unsyncedTail) == 0 {
		return s.evacuateSegment(segmentIndex, kept)
	} else if err != nil {
		return nil, err
	}
	return s.pruneSegment(&s.segments[segmentIndex])
}

// compactSegment is evacuateSegment for a file system without holes. It copies kept over the first records of the data file,
// which then becomes that of a new last segment. It does nothing if that would overwrite one of kept, or while another
// compaction is unfinished. A crash leaves each of kept readable, and the other entries of the segment at worst damaged.
func (s *Store) compactSegment(segmentIndex int, kept []pendingRecord) ([]Entry, error) {
	fileSystem, lastNumber := s.config.FileSystem, s.segments[len(s.segments)-1].number
	next, firstKeptOffset, isKept := newSegment(lastNumber+1), int(kept[0].offset), map[record.OrderID]bool{}
	var data []byte
	for index := range kept {
		pending := &kept[index]
		pending.segment, pending.offset, isKept[pending.id] = next.number, uint32(fileHeaderSize+len(data)), true
		data = append(append(pending.appendEncoded(data), pending.envelope...), pending.payload...)
	}
	if fileHeaderSize+len(data) > firstKeptOffset/blockSize*blockSize || s.compaction != nil {
		return nil, nil
	}
	if err := s.sealSegment(lastNumber); err != nil {
		return nil, err
	}
	source := s.segments[segmentIndex]
	contents, encodedIndex, err := s.syncIndex(source)
	if err != nil {
		return nil, err
	}
	entries := s.markPruned(&source, slices.DeleteFunc(contents.records, func(header recordHeader) bool { return isKept[header.id] }))
	sourcePath, nextPath := s.buildSegmentPath(source.number, dataExtension), s.buildSegmentPath(next.number, dataExtension)
	if err := overwriteFile(fileSystem, sourcePath, slices.Concat(encodedIndex[:fileHeaderSize], data)); err != nil {
		return entries, err
	}
	if err := fileSystem.Rename(sourcePath, nextPath); err != nil {
		return entries, err
	}
	s.mutex.Lock()
	s.segments = append(s.segments, next)
	s.mutex.Unlock()
	s.markSegmentPruned(&s.segments[segmentIndex], len(encodedIndex))
	s.commitRecords(&s.segments[len(s.segments)-1], kept, 0)
	s.compaction = &compaction{sourceNumber: source.number, sourceIndex: encodedIndex, targetNumber: next.number}
	return entries, s.finishCompaction()
}

// compaction is a call of compactSegment that has renamed the data file, but may not have freed its space.
type compaction struct {
	sourceNumber, targetNumber uint32
	// sourceIndex is the encoded index of the pruned segment.
	sourceIndex []byte
}

// finishCompaction completes s.compaction, if there is one. It can be repeated after a failure, also after further appends.
func (s *Store) finishCompaction() error {
	fileSystem, unfinished := s.config.FileSystem, s.compaction
	if unfinished == nil {
		return nil
	}
	if err := fileSystem.SyncDirectory(s.logDirectory); err != nil {
		return err
	}
	target := s.segments[slices.IndexFunc(s.segments, func(summary segment) bool { return summary.number == unfinished.targetNumber })]
	var indexErr error
	if !target.pruned {
		err := useFile(fileSystem, s.buildSegmentPath(target.number, dataExtension), os.O_WRONLY, func(file File) error {
			return cmp.Or(file.Truncate(int64(target.dataSize)), file.Sync())
		})
		if err != nil {
			return err
		}
		_, _, indexErr = s.syncIndex(target)
	}
	prunedPath := s.buildSegmentPath(unfinished.sourceNumber, prunedExtension)
	err := cmp.Or(indexErr, writeFile(fileSystem, prunedPath, unfinished.sourceIndex), fileSystem.SyncDirectory(s.logDirectory))
	if err == nil {
		s.compaction = nil
	}
	return err
}
