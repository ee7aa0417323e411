package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// Prune removes the bodies of every segment whose orders were all issued before
// windowStart (Unix milliseconds). While the log exceeds Config.MaxDiskBytes it
// then removes further segments, oldest orders first. The last segment is
// always kept, and so is one with an order for which mustKeep, which may be nil,
// returns true. mustKeep may read the store. Prune returns the entries that it moved
// to StatePruned, also with an error. It does no I/O if there is nothing to remove.
func (s *Store) Prune(windowStart int64, mustKeep func(record.OrderID) bool) ([]Entry, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.lock == nil {
		return nil, ErrNotWritable
	}
	var candidates []*segment
	for index := range len(s.segments) - 1 {
		if !s.segments[index].pruned {
			candidates = append(candidates, &s.segments[index])
		}
	}
	slices.SortStableFunc(candidates, func(a, b *segment) int { return cmp.Compare(a.newestIssuedAt, b.newestIssuedAt) })
	var pruned []Entry
	for _, summary := range candidates {
		exceedsCap := s.config.MaxDiskBytes != 0 && s.Status().DiskBytes > s.config.MaxDiskBytes
		if summary.newestIssuedAt >= windowStart && !exceedsCap {
			break
		}
		if mustKeep != nil && slices.ContainsFunc(s.listSegmentOrders(summary.number), mustKeep) {
			continue
		}
		entries, err := s.pruneSegment(summary)
		pruned = append(pruned, entries...)
		if err != nil {
			return pruned, fmt.Errorf("prune segment %d in %s: %w", summary.number, s.logDirectory, err)
		}
	}
	return pruned, nil
}

// listSegmentOrders returns the orders whose current record is in a segment.
func (s *Store) listSegmentOrders(number uint32) (ids []record.OrderID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for index := range s.table.count {
		if entry := s.table.get(index + 1); entry.segment == number {
			ids = append(ids, entry.id)
		}
	}
	return ids
}

// pruneSegment needs no free space unless the index must be rebuilt first.
func (s *Store) pruneSegment(summary *segment) ([]Entry, error) {
	fileSystem := s.config.FileSystem
	contents, err := s.readSegment(*summary)
	if err != nil {
		return nil, err
	}
	if _, err := s.restoreRedundancy(*summary, &contents); err != nil {
		return nil, err
	}
	// The index is about to be the only copy, so it must be on the disk and not
	// just readable: writing it again covers a sync that failed earlier.
	encoded := s.encodeIndex(&contents)
	if err := overwriteFile(fileSystem, s.buildSegmentPath(summary.number, indexExtension), encoded); err != nil {
		return nil, err
	}
	// Readers learn of the pruning first, or they would report the missing file as damage.
	entries := s.markPruned(summary, contents.records)
	prunedPath := s.buildSegmentPath(summary.number, prunedExtension)
	err = fileSystem.Rename(s.buildSegmentPath(summary.number, dataExtension), prunedPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return entries, err
	}
	if err := fileSystem.SyncDirectory(s.logDirectory); err != nil {
		return entries, err
	}
	s.mutex.Lock()
	summary.pruned, summary.dataSize, summary.indexSize = true, len(encoded), len(encoded)
	s.mutex.Unlock()
	return entries, writeFile(fileSystem, prunedPath, encoded)
}

// markPruned moves the entries that are located in a segment to StatePruned.
func (s *Store) markPruned(summary *segment, records []recordHeader) []Entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var entries []Entry
	for index := range records {
		sequence, isFound := s.numbering.findSequence(records[index].entryNumber)
		if !isFound || sequence > s.table.count {
			continue
		}
		if entry := s.table.get(sequence); entry.segment == summary.number && entry.state <= StateDamaged {
			s.setEntryState(entry, StatePruned)
			entries = append(entries, entry.toEntry(sequence))
		}
	}
	s.signalChange()
	return entries
}

// Scrub checks every stored record against its checksums, reports damage as a
// read does, and rebuilds damaged index files. Open checks the bodies of the
// last segment only, so run Scrub in the background after Open and then daily.
// It sleeps to keep its reads of records under bytesPerSecond; 0 means no limit.
func (s *Store) Scrub(ctx context.Context, bytesPerSecond int) error {
	const minSleep = 50 * time.Millisecond
	var sleep time.Duration
	for sequence, last := uint64(1), s.LastSequence(); sequence <= last && ctx.Err() == nil; sequence++ {
		result, _ := s.Read(sequence) // damage is reported through Status and Config.OnDamage
		if bytesPerSecond > 0 {
			sleep += time.Duration(len(result.Envelope)+len(result.Payload)) * time.Second / time.Duration(bytesPerSecond)
		}
		if sleep >= minSleep {
			select {
			case <-time.After(sleep):
			case <-ctx.Done():
			}
			sleep = 0
		}
	}
	for index := 0; ctx.Err() == nil; index++ {
		if hasNext, err := s.scrubIndex(index); err != nil || !hasNext {
			return err
		}
	}
	return ctx.Err()
}

// scrubIndex rebuilds the redundant files of s.segments[segmentIndex] if they are damaged.
func (s *Store) scrubIndex(segmentIndex int) (hasNext bool, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.lock == nil || segmentIndex >= len(s.segments) {
		return false, nil
	}
	summary := s.segments[segmentIndex]
	if !summary.pruned {
		index, err := s.readSegmentFile(summary.number, indexExtension)
		if err != nil || index.isComplete(summary.dataSize) {
			return true, err
		}
	}
	if segmentIndex == len(s.segments)-1 {
		// The index file is about to be replaced: later appends go to a new segment.
		if err := s.rollBackFailedAppend(); err != nil {
			return true, err
		}
		s.logIndexError(s.closeActiveSegment())
	}
	contents, err := s.readSegment(summary)
	if err == nil {
		_, err = s.restoreRedundancy(summary, &contents)
	}
	return true, err
}
