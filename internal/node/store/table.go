package store

import (
	"hash/maphash"

	"marrowbasin.example/quorumcast/record"
)

// tableChunkSize is the number of entries allocated at once. Chunks avoid the
// copy, and the doubled peak memory, of growing one slice. With the allocator's
// header, 255 entries fill a size class on 64-bit systems.
const tableChunkSize = 255

// maxLabelCacheSize bounds the distinct label strings that entries can share.
const maxLabelCacheSize = 2048

// entryTable holds the metadata of every entry, by sequence number and by ID.
type entryTable struct {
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

func newEntryTable() entryTable {
	return entryTable{buckets: make([]uint32, 512), seed: maphash.MakeSeed(), labelCache: map[string]string{}}
}

// get requires 1 <= sequence <= t.count.
func (t *entryTable) get(sequence uint64) *metadata {
	return &t.chunks[(sequence-1)/tableChunkSize][(sequence-1)%tableChunkSize]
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
		if t.count%tableChunkSize == 0 {
			t.chunks = append(t.chunks, new([tableChunkSize]metadata))
		}
		t.count++
		t.get(t.count).state = StateLost
	}
	if labels, isCached := t.labelCache[entry.labels]; isCached {
		entry.labels = labels
	} else if len(t.labelCache) < maxLabelCacheSize {
		t.labelCache[entry.labels] = entry.labels
	}
	*t.get(sequence) = entry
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
