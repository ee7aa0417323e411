package store

import (
	"cmp"
	"os"
	"slices"

	"marrowbasin.example/quorumcast/record"
)

// evacuationOverhead covers the files of a new segment, and the partly used blocks at the ends of a moved record.
const evacuationOverhead = 4 * blockSize

// canPunchHoles probes beyond the end of the data file of summary.
func (s *Store) canPunchHoles(summary segment) bool {
	return useFile(s.config.FileSystem, s.buildSegmentPath(summary.number, dataExtension), os.O_WRONLY, func(file File) error {
		return file.PunchHole(maxFileSize, blockSize)
	}) == nil
}

// mayEvacuate reports whether the disk is full, and the orders of summary other than kept may take enough space for evacuateSegment.
func (s *Store) mayEvacuate(summary segment, kept []metadata) bool {
	otherSize, largestSize := summary.dataSize, 0
	for index := range kept {
		size := fixedHeaderSize + len(kept[index].labels) + int(kept[index].payloadSize)
		otherSize, largestSize = otherSize-size, max(largestSize, size)
	}
	return isDiskFull(s.Status().WriteError) && otherSize >= largestSize+evacuationOverhead
}

// listUnusedRanges returns the start and end of each run of whole blocks below dataSize that holds neither the
// file header nor one of kept, and their total size.
func listUnusedRanges(kept []pendingRecord, dataSize int) (ranges [][2]int, size int) {
	start := fileHeaderSize
	addRange := func(end int) {
		if start, end := (start+blockSize-1)/blockSize*blockSize, end/blockSize*blockSize; start < end {
			ranges, size = append(ranges, [2]int{start, end}), size+end-start
		}
	}
	for index := range kept {
		addRange(int(kept[index].offset))
		start = kept[index].endOffset()
	}
	addRange(dataSize)
	return ranges, size
}

// computeFreeableSize returns the bytes that freeUnusedBlocks can free. Without holes, those are the ones after kept.
func computeFreeableSize(kept []pendingRecord, dataSize int, hasHoles bool) int {
	if !hasHoles {
		return dataSize - kept[len(kept)-1].endOffset() - blockSize
	}
	_, size := listUnusedRanges(kept, dataSize)
	return size
}

// evacuateSegment is pruneSegmentExcept without free space. It frees the blocks of the other records, and moves kept in
// batches that fit into those. It calls compactSegment if they are too few without holes. A crash leaves each
// of kept readable, and the other entries of the segment at worst damaged.
func (s *Store) evacuateSegment(segmentIndex int, kept []pendingRecord) ([]Entry, error) {
	source, isKept, largestSize := s.segments[segmentIndex], map[record.OrderID]bool{}, 0
	for index := range kept {
		isKept[kept[index].id], largestSize = true, max(largestSize, kept[index].computeDiskSize())
	}
	hasHoles := s.canPunchHoles(source)
	freeSize := computeFreeableSize(kept, source.dataSize, hasHoles)
	if isTooSmall := freeSize < largestSize+evacuationOverhead; isTooSmall && hasHoles {
		return nil, nil
	} else if isTooSmall {
		return s.compactSegment(segmentIndex, kept)
	}
	if err := s.sealSegment(source.number); err != nil {
		return nil, err
	}
	contents, _, err := s.syncIndex(source)
	if err != nil {
		return nil, err
	}
	entries := s.markPruned(&source, slices.DeleteFunc(contents.records, func(header recordHeader) bool { return isKept[header.id] }))
	for len(kept) > 0 {
		if err := s.freeUnusedBlocks(source, kept, hasHoles); err != nil {
			return entries, err
		}
		// The last records move first, so that a truncation frees their blocks.
		start, size := len(kept)-1, kept[len(kept)-1].computeDiskSize()
		for ; start > 0 && size+kept[start-1].computeDiskSize() <= freeSize/2; start-- {
			size += kept[start-1].computeDiskSize()
		}
		if _, err := s.appendToSegment(slices.Clone(kept[start:])); isDiskFull(err) && start < len(kept)-1 {
			freeSize = size // Other writes have taken some of the space.
			continue
		} else if err != nil {
			return entries, err
		}
		kept = kept[:start]
	}
	remaining, err := s.pruneSegment(&s.segments[segmentIndex])
	return append(entries, remaining...), err
}

// computeDiskSize includes the record's header in the index.
func (h *recordHeader) computeDiskSize() int { return 2*h.headerSize() + h.bodySize() }

func (s *Store) freeUnusedBlocks(source segment, kept []pendingRecord, hasHoles bool) error {
	ranges, _ := listUnusedRanges(kept, source.dataSize)
	return useFile(s.config.FileSystem, s.buildSegmentPath(source.number, dataExtension), os.O_WRONLY, func(file File) (err error) {
		if !hasHoles {
			return cmp.Or(file.Truncate(int64(kept[len(kept)-1].endOffset())), file.Sync())
		}
		for _, unused := range ranges {
			err = cmp.Or(err, file.PunchHole(int64(unused[0]), int64(unused[1]-unused[0])))
		}
		return cmp.Or(err, file.Sync())
	})
}
