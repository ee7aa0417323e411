package orderset

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/record"
)

func newRandomEntry(random *rand.Rand, timeSpan int64) Entry {
	entry := Entry{IssuedAt: 1 + random.Int64N(timeSpan), PayloadSize: random.Uint32N(1000)}
	for offset := 0; offset < len(entry.ID); offset += 8 {
		binary.BigEndian.PutUint64(entry.ID[offset:], random.Uint64())
	}
	return entry
}

func newRandomEntries(count int, timeSpan int64) []Entry {
	random, entries := rand.New(rand.NewPCG(uint64(count), 0)), make([]Entry, count)
	for i := range entries {
		entries[i] = newRandomEntry(random, timeSpan)
	}
	return entries
}

// TestIndexAgreesWithSortedList runs random operations, with many equal issue times and several merges.
func TestIndexAgreesWithSortedList(t *testing.T) {
	const timeSpan = 500
	random := rand.New(rand.NewPCG(1, 2))
	model := newRandomEntries(300, timeSpan)
	index := NewIndex(model)
	for step := range 4 * maxRecentEntries {
		switch position := random.IntN(len(model)); random.IntN(20) {
		case 0:
			id := model[position].ID
			index.Remove(id)
			if _, found := index.Find(id); found {
				t.Fatalf("step %d: removed entry is still found", step)
			}
			model = slices.Delete(model, position, position+1)
		case 1:
			index.MarkPruned([]record.OrderID{model[position].ID})
			model[position].Pruned = true
		case 2:
			index.Insert(model[position])
		default:
			model = append(model, newRandomEntry(random, timeSpan))
			if step%4 == 0 { // IDs that a slot cannot tell apart
				copy(model[len(model)-1].ID[:4], model[position].ID[:])
			}
			index.Insert(model[len(model)-1])
		}
		if step%40 == 0 {
			keys := Range{Key{random.Int64N(timeSpan), random.Uint64()}, Key{random.Int64N(2 * timeSpan), random.Uint64()}}
			checkRange(t, index, model, keys)
		}
	}
	if expected := NewIndex(model).PayloadBytes(); index.PayloadBytes() != expected {
		t.Errorf("%d payload bytes, expected %d", index.PayloadBytes(), expected)
	}
	for _, expected := range model {
		entry, _ := index.Find(expected.ID)
		if id, _ := index.FindByPrefix(expected.ID.Prefix()); entry != expected || id != expected.ID {
			t.Fatalf("found %v and ID %s, expected %v", entry, id, expected)
		}
	}
	if _, found := index.FindByPrefix(42); found || index.Count() != len(model) {
		t.Fatalf("absent prefix found: %t; count %d, expected %d", found, index.Count(), len(model))
	}
}

func checkRange(t *testing.T, index *Index, model []Entry, keys Range) {
	t.Helper()
	var expected, actual []Entry
	var summary Summary
	for _, entry := range model {
		if entry.Key().Compare(keys.From) >= 0 && entry.Key().Compare(keys.To) < 0 {
			expected = append(expected, entry)
			summary.Add(&entry.ID)
		}
	}
	slices.SortFunc(expected, func(a, b Entry) int { return compareEntryKeys(b, a) })
	for entry := range index.Descending(keys) {
		actual = append(actual, *entry)
	}
	if !slices.Equal(actual, expected) || index.Summarize(keys) != summary {
		t.Fatalf("range %v: %d entries and summary %v, expected %d and %v", keys, len(actual), index.Summarize(keys), len(expected), summary)
	}
	const splitCount = 10
	key, found := index.FindSplitKey(keys.To, splitCount)
	count := index.Summarize(Range{key, keys.To}).Count
	if count >= 2*splitCount || found && count < splitCount {
		t.Fatalf("split below %v has %d entries (found: %t), expected %d to %d", keys.To, count, found, splitCount, 2*splitCount-1)
	}
}

func TestClonesAreIndependent(t *testing.T) {
	entries := newRandomEntries(100, 1000)
	original := NewIndex(entries[1:])
	clone := original.Clone()
	clone.Insert(entries[0])
	clone.MarkPruned([]record.OrderID{entries[1].ID})
	clone.Remove(entries[2].ID)
	checkRange(t, original, entries[1:], Range{To: MaxKey})
}

func BenchmarkNewIndex90000(b *testing.B) {
	entries := newRandomEntries(90000, 1<<40)
	for b.Loop() {
		NewIndex(entries)
	}
}

func BenchmarkSummarize90000(b *testing.B) {
	index := NewIndex(newRandomEntries(90000, 1<<40))
	for b.Loop() {
		index.Summarize(Range{Key{IssuedAt: 1 << 30}, MaxKey})
	}
}
