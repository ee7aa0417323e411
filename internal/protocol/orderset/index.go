package orderset

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"marrowbasin.example/quorumcast/record"
)

// maxRecentEntries is the number of inserted entries at which an Index merges them into a new base.
const maxRecentEntries = 1024

// Index is a set of orders, searchable by ID and by issue time. It consists of an immutable base, which
// clones share, and a short list of later insertions. Methods that do not modify an Index, Clone included,
// may be called from many goroutines.
type Index struct {
	base         *frozenRun
	recent       run
	payloadBytes int64
	time         windowTime
}

// NewIndex returns an index of entries, which must have distinct IDs and may be in any order. It copies them.
func NewIndex(entries []Entry) *Index { return AdoptEntries(slices.Clone(entries)) }

// AdoptEntries is NewIndex without the copy. It takes ownership of entries.
func AdoptEntries(entries []Entry) *Index {
	x := &Index{base: freezeRun(newRun(entries))}
	for i := range entries {
		x.payloadBytes += entries[i].getStoredSize()
	}
	return x
}

// Clone returns an independent copy that shares the base of x.
func (x *Index) Clone() *Index {
	return &Index{base: x.base, recent: x.recent.clone(), payloadBytes: x.payloadBytes, time: x.time}
}

// Count returns the number of entries.
func (x *Index) Count() int { return len(x.base.entries) + len(x.recent.entries) }

// PayloadBytes returns the total payload size of the entries that are not pruned.
func (x *Index) PayloadBytes() int64 { return x.payloadBytes }

func (x *Index) listRuns() [2]*run { return [2]*run{&x.recent, &x.base.run} }

// Find returns the entry of id.
func (x *Index) Find(id record.OrderID) (Entry, bool) {
	for _, r := range x.listRuns() {
		if entry := r.find(&id); entry != nil {
			return *entry, true
		}
	}
	return Entry{}, false
}

// FindByPrefix returns an ID that starts with prefix.
func (x *Index) FindByPrefix(prefix uint64) (record.OrderID, bool) {
	entry, found := x.FindEntryByPrefix(prefix)
	return entry.ID, found
}

// FindEntryByPrefix returns an entry whose ID starts with prefix.
func (x *Index) FindEntryByPrefix(prefix uint64) (Entry, bool) {
	var encoded [8]byte
	return x.findByLeadingBytes(binary.BigEndian.AppendUint64(encoded[:0], prefix))
}

// FindByChecksum returns an entry whose ID alone has the given Summary.Checksum.
func (x *Index) FindByChecksum(checksum uint32) (Entry, bool) {
	var encoded [4]byte
	return x.findByLeadingBytes(binary.LittleEndian.AppendUint32(encoded[:0], checksum))
}

func (x *Index) findByLeadingBytes(leading []byte) (Entry, bool) {
	var lowest record.OrderID
	copy(lowest[:], leading)
	for _, r := range x.listRuns() {
		if entry := r.findCeiling(&lowest); entry != nil && bytes.HasPrefix(entry.ID[:], leading) {
			return *entry, true
		}
	}
	return Entry{}, false
}

// Insert adds entry, unless its ID is present.
func (x *Index) Insert(entry Entry) {
	if _, found := x.Find(entry.ID); found {
		return
	}
	x.recent.insert(entry)
	x.payloadBytes += entry.getStoredSize()
	if len(x.recent.entries) >= maxRecentEntries {
		x.base, x.recent = mergeRuns(x.base, &x.recent), run{}
	}
}

// Remove deletes the entry of id, if there is one. Removal from the base takes linear time.
func (x *Index) Remove(id record.OrderID) {
	entry, found := x.Find(id)
	x.payloadBytes -= entry.getStoredSize()
	if x.recent.find(&id) != nil {
		x.recent.remove(&id)
	} else if found {
		base := x.base.clone()
		base.remove(&id)
		x.base = freezeRun(base)
	}
}

// MarkPruned sets Pruned in the entries of ids.
func (x *Index) MarkPruned(ids []record.OrderID) { x.setCondition(ids, true, false) }

// setCondition sets Pruned and Damaged in the entries of ids.
func (x *Index) setCondition(ids []record.OrderID, isPruned, isDamaged bool) {
	x.modifyEntries(ids, func(entry *Entry) { entry.Pruned, entry.Damaged = isPruned, isDamaged })
}

// modifyEntries applies modify, which must not change what entries are sorted by, to the entries of ids. It copies the base at most once.
func (x *Index) modifyEntries(ids []record.OrderID, modify func(*Entry)) {
	isBaseCopied := false
	for i := range ids {
		previous, found := x.Find(ids[i])
		modified := previous
		if modify(&modified); !found || modified == previous {
			continue
		}
		entry := x.recent.find(&ids[i])
		if entry == nil {
			if !isBaseCopied {
				x.base = &frozenRun{run{entries: slices.Clone(x.base.entries), byID: x.base.byID}, x.base.checkpoints, x.base.series}
				isBaseCopied = true
			}
			entry = x.base.find(&ids[i])
		}
		x.payloadBytes += modified.getStoredSize() - previous.getStoredSize()
		*entry = modified
	}
}

// FindSplitKey returns the key of an entry such that between count and 2*count-1 entries lie from it up to,
// but excluding, end. It may report false if fewer than 2*count-1 entries lie below end.
func (x *Index) FindSplitKey(end Key, count int) (key Key, found bool) {
	for _, r := range x.listRuns() {
		if index := r.searchKey(end) - count; index >= 0 {
			if candidate := r.entries[index].Key(); !found || candidate.Compare(key) > 0 {
				key, found = candidate, true
			}
		}
	}
	return key, found
}

// Summarize returns the summary of the entries in keys. Its cost does not grow with the size of the range.
func (x *Index) Summarize(keys Range) Summary {
	start, end := x.base.findBounds(keys)
	summary := Summary{Count: end - start, sum: x.base.sumPrefix(end)}
	summary.sum.subtract(x.base.sumPrefix(start))
	for start, end = x.recent.findBounds(keys); start < end; start++ {
		summary.Add(&x.recent.entries[start].ID)
	}
	return summary
}

// Descending yields the entries in keys, newest first. The caller must modify neither them nor, meanwhile, x.
func (x *Index) Descending(keys Range) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		start, end := x.base.findBounds(keys)
		base := x.base.entries[start:end]
		start, end = x.recent.findBounds(keys)
		recent := x.recent.entries[start:end]
		for len(base)+len(recent) > 0 {
			source := &base
			if len(base) == 0 || len(recent) > 0 && compareEntryKeys(recent[len(recent)-1], base[len(base)-1]) > 0 {
				source = &recent
			}
			last := len(*source) - 1
			if !yield(&(*source)[last]) {
				return
			}
			*source = (*source)[:last]
		}
	}
}
