package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"marrowbasin.example/quorumcast/record"
)

// KeepRule selects the orders that pruning must keep.
type KeepRule func(record.OrderID) bool

// Prune removes the bodies of every segment whose orders were all issued before windowStart (Unix milliseconds).
// While the log exceeds Config.MaxDiskBytes it then removes further segments, oldest orders first. It keeps each
// order for which mustKeep, which may be nil, returns true: such orders move to the end of the log, or keep their segment
// until windowStart changes or the cap is exceeded. mustKeep may read the store. Prune returns the
// entries that it moved to StatePruned, also with an error. It does no I/O if there is nothing to remove.
// While the log still exceeds the cap, it repeats all this with each of fallbacks in the place of mustKeep.
func (s *Store) Prune(windowStart int64, mustKeep KeepRule, fallbacks ...KeepRule) (pruned []Entry, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.lock == nil {
		return nil, ErrNotWritable
	}
	if compactionErr := s.finishCompaction(); compactionErr != nil {
		err = fmt.Errorf("prune segment %d in %s: %w", s.compaction.sourceNumber, s.logDirectory, compactionErr)
	}
	var isCapUnmet bool
	for _, rule := range append([]KeepRule{mustKeep}, fallbacks...) {
		entries, ruleErr := s.pruneSegments(windowStart, rule)
		pruned, err = append(pruned, entries...), cmp.Or(err, ruleErr)
		if isCapUnmet = s.exceedsCap(); !isCapUnmet {
			break
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCapUnmet = isCapUnmet
	return pruned, err
}

func (s *Store) pruneSegments(windowStart int64, mustKeep KeepRule) (pruned []Entry, err error) {
	listOrders := sync.OnceValue(s.groupOrdersBySegment)
	var keptBytes int64
	for _, index := range s.listPruningCandidates() {
		summary := s.segments[index]
		if summary.newestIssuedAt >= windowStart && !s.needsPruningForCap(keptBytes) {
			break
		}
		if summary.keptAtWindowStart == windowStart && !s.exceedsCap() {
			continue
		}
		keptIDs := slices.DeleteFunc(listOrders()[summary.number], func(id record.OrderID) bool { return mustKeep == nil || !mustKeep(id) })
		kept := s.readForRelocation(summary, keptIDs)
		if len(kept) < len(keptIDs) {
			s.markSegmentKept(index, windowStart)
			keptBytes += int64(summary.dataSize)
			continue
		}
		entries, segmentErr := s.pruneSegmentExcept(index, kept)
		if !s.segments[index].pruned {
			keptBytes += int64(summary.dataSize)
		}
		if pruned = append(pruned, entries...); segmentErr != nil { // One unreadable segment must not keep all later ones.
			err = cmp.Or(err, fmt.Errorf("prune segment %d in %s: %w", summary.number, s.logDirectory, segmentErr))
		}
	}
	return pruned, err
}

func (s *Store) markSegmentKept(segmentIndex int, windowStart int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments[segmentIndex].keptAtWindowStart = windowStart
}

// listPruningCandidates returns the indexes of the unpruned segments, oldest orders first. The last one is among them only
// if it has outgrown the cap's segment size and the disk is full, since the next segment cannot begin then.
func (s *Store) listPruningCandidates() (candidates []int) {
	for index := range s.segments {
		summary := &s.segments[index]
		if !summary.pruned && (index < len(s.segments)-1 || summary.dataSize >= s.config.segmentSize && s.exceedsCap() && isDiskFull(s.Status().WriteError)) {
			candidates = append(candidates, index)
		}
	}
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(s.segments[a].newestIssuedAt, s.segments[b].newestIssuedAt) })
	return candidates
}

func (s *Store) exceedsCap() bool {
	return s.config.MaxDiskBytes != 0 && s.Status().DiskBytes > s.config.MaxDiskBytes
}

// needsPruningForCap leaves about half of the cap to the newest payloads, even if the metadata of pruned orders takes
// more than the rest. So may keptBytes of older segments that cannot be pruned, unless the disk is full.
func (s *Store) needsPruningForCap(keptBytes int64) bool {
	var unprunedBytes int64
	if !isDiskFull(s.Status().WriteError) {
		unprunedBytes = -keptBytes
	}
	for _, summary := range s.segments {
		if !summary.pruned {
			unprunedBytes += int64(summary.dataSize)
		}
	}
	return s.exceedsCap() && unprunedBytes > s.config.MaxDiskBytes/2
}

// groupOrdersBySegment lists each unpruned order under the segment of its current record.
func (s *Store) groupOrdersBySegment() map[uint32][]record.OrderID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	ids := map[uint32][]record.OrderID{}
	for _, entry := range s.table.iterateEntries() {
		if entry.state <= StateDamaged {
			ids[entry.segment] = append(ids[entry.segment], entry.id)
		}
	}
	return ids
}

// pruneSegment needs no free space unless the index must be rebuilt first.
func (s *Store) pruneSegment(summary *segment) ([]Entry, error) {
	fileSystem := s.config.FileSystem
	if err := s.sealSegment(summary.number); err != nil {
		return nil, err
	}
	contents, encoded, err := s.syncIndex(*summary)
	if err != nil {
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
	s.markSegmentPruned(summary, len(encoded))
	return entries, writeFile(fileSystem, prunedPath, encoded)
}

// syncIndex makes the index of a segment fit to be the only copy of its headers. It must be on the disk and not just
// readable: writing it again covers a sync that failed earlier.
func (s *Store) syncIndex(summary segment) (contents segmentContents, encoded []byte, err error) {
	if contents, err = s.readSegment(summary); err != nil {
		return contents, nil, err
	}
	if _, err := s.restoreRedundancy(summary, &contents); err != nil {
		return contents, nil, err
	}
	encoded = s.encodeIndex(&contents)
	return contents, encoded, overwriteFile(s.config.FileSystem, s.buildSegmentPath(summary.number, indexExtension), encoded)
}

func (s *Store) markSegmentPruned(summary *segment, indexSize int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	summary.pruned, summary.dataSize, summary.indexSize = true, indexSize, indexSize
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
