package orderset

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"marrowbasin.example/quorumcast/record"
)

// checkpointInterval is the number of entries between two stored prefix sums.
const checkpointInterval = 16

// run is a list of entries that can be searched by key and by ID.
type run struct {
	entries []Entry // ascending by key
	byID    []slot  // ascending by ID
	// bySeries holds the indexes of entries, sorted by compareInSeries. Only a run that insert has built has it.
	bySeries []uint32
}

// slot refers to an entry. It repeats the first bytes of the ID, so that a search rarely reads an entry.
type slot struct{ leadingBytes, index uint32 }

func newSlot(id *record.OrderID, index int) slot {
	return slot{binary.BigEndian.Uint32(id[:]), uint32(index)}
}

func compareEntryKeys(a, b Entry) int { return a.Key().Compare(b.Key()) }

// searchKey returns the number of entries below key.
func (r *run) searchKey(key Key) int {
	return sort.Search(len(r.entries), func(i int) bool { return r.entries[i].Key().Compare(key) >= 0 })
}

// searchID returns the number of entries whose ID is below id.
func (r *run) searchID(id *record.OrderID) int {
	leadingBytes := newSlot(id, 0).leadingBytes
	return sort.Search(len(r.byID), func(i int) bool {
		other := r.byID[i]
		if other.leadingBytes != leadingBytes {
			return other.leadingBytes > leadingBytes
		}
		return bytes.Compare(r.entries[other.index].ID[:], id[:]) >= 0
	})
}

// findCeiling returns the entry with the lowest ID that is not below id, or nil.
func (r *run) findCeiling(id *record.OrderID) *Entry {
	if position := r.searchID(id); position < len(r.byID) {
		return &r.entries[r.byID[position].index]
	}
	return nil
}

// find returns the entry of id, or nil.
func (r *run) find(id *record.OrderID) *Entry {
	if entry := r.findCeiling(id); entry != nil && entry.ID == *id {
		return entry
	}
	return nil
}

// findBounds returns the indexes of the first entry in keys and of the first entry after it.
func (r *run) findBounds(keys Range) (start, end int) {
	start = r.searchKey(keys.From)
	return start, max(start, r.searchKey(keys.To))
}

func (r *run) insert(entry Entry) {
	index, position := r.searchKey(entry.Key()), r.searchID(&entry.ID)
	for i, other := range r.byID {
		if other.index >= uint32(index) {
			r.byID[i].index++
		}
	}
	for i, other := range r.bySeries {
		if other >= uint32(index) {
			r.bySeries[i]++
		}
	}
	if count := len(r.entries); count == cap(r.entries) && count > maxRecentEntries/2 { // Slices would grow beyond the limit.
		r.entries = append(make([]Entry, 0, min(count*5/4, maxRecentEntries)), r.entries...)
	}
	r.entries = slices.Insert(r.entries, index, entry)
	r.byID = slices.Insert(r.byID, position, newSlot(&entry.ID, index))
	position = sort.Search(len(r.bySeries), func(i int) bool { return compareInSeries(&r.entries[r.bySeries[i]], &r.entries[index]) > 0 })
	r.bySeries = slices.Insert(r.bySeries, position, uint32(index))
}

// remove deletes the entry of id, which must be in r.
func (r *run) remove(id *record.OrderID) {
	position := r.searchID(id)
	index := r.byID[position].index
	r.entries = slices.Delete(r.entries, int(index), int(index)+1)
	r.byID = slices.Delete(r.byID, position, position+1)
	for i, other := range r.byID {
		if other.index > index {
			r.byID[i].index--
		}
	}
	r.bySeries = slices.DeleteFunc(r.bySeries, func(other uint32) bool { return other == index })
	for i, other := range r.bySeries {
		if other > index {
			r.bySeries[i]--
		}
	}
}

func (r *run) clone() run {
	return run{slices.Clone(r.entries), slices.Clone(r.byID), slices.Clone(r.bySeries)}
}

// newRun sorts entries in place and retains them.
func newRun(entries []Entry) run {
	sort.Slice(entries, func(a, b int) bool { return compareEntryKeys(entries[a], entries[b]) < 0 })
	byID := make([]slot, len(entries))
	for i := range byID {
		byID[i] = newSlot(&entries[i].ID, i)
	}
	sort.Slice(byID, func(a, b int) bool {
		return bytes.Compare(entries[byID[a].index].ID[:], entries[byID[b].index].ID[:]) < 0
	})
	return run{entries: entries, byID: byID}
}

// mergeRuns returns the union of two disjoint runs, in linear time.
func mergeRuns(large *frozenRun, small *run) *frozenRun {
	count := len(large.entries) + len(small.entries)
	merged := run{entries: make([]Entry, 0, count), byID: make([]slot, 0, count)}
	largeIndexes, smallIndexes := make([]uint32, len(large.entries)), make([]uint32, len(small.entries))
	for i, j := 0, 0; i+j < count; {
		if j == len(small.entries) || i < len(large.entries) && compareEntryKeys(large.entries[i], small.entries[j]) <= 0 {
			merged.entries, largeIndexes[i] = append(merged.entries, large.entries[i]), uint32(i+j)
			i++
		} else {
			merged.entries, smallIndexes[j] = append(merged.entries, small.entries[j]), uint32(i+j)
			j++
		}
	}
	copied := 0
	copyLargeUntil := func(end int) {
		for ; copied < end; copied++ {
			merged.byID = append(merged.byID, slot{large.byID[copied].leadingBytes, largeIndexes[large.byID[copied].index]})
		}
	}
	for _, added := range small.byID {
		copyLargeUntil(large.searchID(&small.entries[added.index].ID))
		merged.byID = append(merged.byID, slot{added.leadingBytes, smallIndexes[added.index]})
	}
	copyLargeUntil(len(large.byID))
	frozen := freezeRun(merged)
	if table := large.series.Load(); table != nil {
		smallTable := buildSeriesTable(small.entries, selectAll)
		frozen.series.Store(new(mergeSeriesTables(merged.entries, *table, smallTable, largeIndexes, smallIndexes)))
	}
	return frozen
}

// frozenRun is a run that is never modified, with prefix sums for constant-time range sums.
type frozenRun struct {
	run
	checkpoints []idSum                      // checkpoints[i] is the sum of the first i*checkpointInterval IDs
	series      *atomic.Pointer[seriesTable] // nil until its first use
}

func freezeRun(source run) *frozenRun {
	checkpoints := make([]idSum, 1, 1+len(source.entries)/checkpointInterval)
	var sum idSum
	for i := range source.entries {
		sum.addID(&source.entries[i].ID)
		if (i+1)%checkpointInterval == 0 {
			checkpoints = append(checkpoints, sum)
		}
	}
	return &frozenRun{source, checkpoints, new(atomic.Pointer[seriesTable])}
}

// copyWithout takes linear time, since sorting the entries of a witness again would block it for a second.
func (r *frozenRun) copyWithout(isRemoved func(*Entry) bool) *frozenRun {
	const removed = math.MaxUint32
	remaining, newIndexes := run{entries: make([]Entry, 0, len(r.entries))}, make([]uint32, len(r.entries))
	for index := range r.entries {
		if newIndexes[index] = removed; !isRemoved(&r.entries[index]) {
			newIndexes[index], remaining.entries = uint32(len(remaining.entries)), append(remaining.entries, r.entries[index])
		}
	}
	for _, old := range r.byID {
		if index := newIndexes[old.index]; index != removed {
			remaining.byID = append(remaining.byID, slot{old.leadingBytes, index})
		}
	}
	frozen, table := freezeRun(remaining), seriesTable{}
	for target, indexes := range r.getSeriesTable() {
		for _, old := range indexes {
			if index := newIndexes[old]; index != removed {
				table[target] = append(table[target], index)
			}
		}
	}
	frozen.series.Store(&table)
	return frozen
}

// sumPrefix returns the sum of the first count IDs.
func (r *frozenRun) sumPrefix(count int) idSum {
	sum := r.checkpoints[count/checkpointInterval]
	for i := count - count%checkpointInterval; i < count; i++ {
		sum.addID(&r.entries[i].ID)
	}
	return sum
}
