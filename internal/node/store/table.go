package store

import (
	"hash/maphash"
	"iter"
	"slices"

	"marrowbasin.example/quorumcast/record"
)

// tableChunkSize is the number of entries allocated at once. Chunks avoid the
// copy, and the doubled peak memory, of growing one slice. With the allocator's
// header, 255 entries fill a size class on 64-bit systems.
const tableChunkSize = 255

// maxLabelCacheSize bounds the distinct label strings that entries can share.
const maxLabelCacheSize = 2048

// entryTable holds the metadata of the entries, by sequence number and by ID.
type entryTable struct {
	// Of the first retiredCount entries, whose digest is retiredDigest, the table has only kept, with keptSequences in ascending order.
	retiredCount, retiredDigest uint64
	keptSequences               []uint32
	kept                        []*metadata
	// chunks has the later entries.
	chunks []*[tableChunkSize]metadata
	count  uint64
	// buckets is an open-addressing hash table of sequence numbers (0 = empty),
	// at most half full. A Go map would store each 32-byte ID a second time.
	buckets []uint32
	// usedBucketCount exceeds count if segments of two logs were mixed, so that one sequence number had several IDs.
	usedBucketCount int
	seed            maphash.Seed
	// labelCache lets entries with the same subject and groups share one string.
	labelCache map[string]string
}

func newEntryTable(retiredCount, retiredDigest uint64) entryTable {
	return entryTable{
		retiredCount: retiredCount, retiredDigest: retiredDigest, count: retiredCount,
		buckets: make([]uint32, 512), seed: maphash.MakeSeed(), labelCache: map[string]string{},
	}
}

// get requires 1 <= sequence <= t.count. For a retired entry it returns one in StateLost that is not part of t.
func (t *entryTable) get(sequence uint64) *metadata {
	if sequence > t.retiredCount {
		index := sequence - t.retiredCount - 1
		return &t.chunks[index/tableChunkSize][index%tableChunkSize]
	} else if index, isKept := slices.BinarySearch(t.keptSequences, uint32(sequence)); isKept {
		return t.kept[index]
	}
	return &metadata{state: StateLost}
}

// findNext returns the first sequence number after afterSequence that is not retired. It may exceed t.count.
func (t *entryTable) findNext(afterSequence uint64) uint64 {
	if afterSequence >= t.retiredCount {
		return afterSequence + 1
	} else if index, _ := slices.BinarySearch(t.keptSequences, uint32(afterSequence+1)); index < len(t.kept) {
		return uint64(t.keptSequences[index])
	}
	return t.retiredCount + 1
}

// iterateEntries yields the entries that are not retired.
func (t *entryTable) iterateEntries() iter.Seq2[uint64, *metadata] {
	return func(yield func(uint64, *metadata) bool) {
		for sequence := t.findNext(0); sequence <= t.count && yield(sequence, t.get(sequence)); {
			sequence = t.findNext(sequence)
		}
	}
}

// copyWithout returns a table with retiredCount that lacks the entries in isRetired, which must be at or below that.
func (t *entryTable) copyWithout(retiredCount uint64, isRetired map[uint64]bool) entryTable {
	table := newEntryTable(retiredCount, t.updateDigest(0, 0, retiredCount))
	for sequence, entry := range t.iterateEntries() {
		if !isRetired[sequence] && (entry.state != StateLost || sequence > retiredCount) {
			table.set(sequence, *entry)
		}
	}
	return table
}

// find returns the sequence number of id, or 0.
func (t *entryTable) find(id record.OrderID) uint64 { return uint64(*t.findBucket(id)) }

func (t *entryTable) findBucket(id record.OrderID) *uint32 {
	mask := uint64(len(t.buckets) - 1)
	for index := maphash.Comparable(t.seed, id); ; index++ {
		bucket := &t.buckets[index&mask]
		if *bucket == 0 || t.get(uint64(*bucket)).id == id {
			return bucket
		}
	}
}

// set stores an entry. Skipped sequence numbers become entries in StateLost.
func (t *entryTable) set(sequence uint64, entry metadata) {
	for t.count < sequence {
		if (t.count-t.retiredCount)%tableChunkSize == 0 {
			t.chunks = append(t.chunks, new([tableChunkSize]metadata))
		}
		t.count++
		t.get(t.count).state = StateLost
	}
	if sequence <= t.retiredCount {
		if index, isKept := slices.BinarySearch(t.keptSequences, uint32(sequence)); !isKept {
			t.keptSequences, t.kept = slices.Insert(t.keptSequences, index, uint32(sequence)), slices.Insert(t.kept, index, new(metadata))
		}
	}
	if labels, isCached := t.labelCache[entry.labels]; isCached {
		entry.labels = labels
	} else if len(t.labelCache) < maxLabelCacheSize {
		t.labelCache[entry.labels] = entry.labels
	}
	if *t.get(sequence) = entry; entry.state == StateLost {
		return
	}
	if 2*(t.usedBucketCount+1) > len(t.buckets) {
		t.growBuckets()
	}
	bucket := t.findBucket(entry.id)
	if *bucket == 0 {
		t.usedBucketCount++
	}
	*bucket = uint32(sequence)
}

func (t *entryTable) growBuckets() {
	previous := t.buckets
	t.buckets = make([]uint32, 2*len(previous))
	for _, sequence := range previous {
		if sequence != 0 {
			*t.findBucket(t.get(uint64(sequence)).id) = sequence
		}
	}
}
