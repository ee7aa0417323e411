package orderset

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"marrowbasin.example/quorumcast/record"
)

func TestForgetRemovesOnlyPrunedOrdersThatAreNotBeingFetched(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		var entries, remaining []Entry
		var ids []record.OrderID
		for range 60 {
			entry, isListed := drawEntry(random), random.IntN(4) > 0
			if entry.Pruned, entry.Damaged = random.IntN(3) > 0, random.IntN(5) == 0; isListed {
				ids = append(ids, entry.ID)
			}
			if entries = append(entries, entry); !isListed || !entry.Pruned || entry.Damaged {
				remaining = append(remaining, entry)
			}
		}
		f := newFixture(t, entries[:40]...)
		index := f.Index()
		for _, entry := range entries[40:] {
			index.Insert(entry)
		}
		f.Forget(ids)
		checkRange(t, index, remaining, Range{To: MaxKey})
		for _, entry := range remaining {
			if found, _ := index.Find(entry.ID); found != entry {
				t.Fatalf("seed %d: entry %+v, expected %+v", seed, found, entry)
			}
		}
		for position := range remaining {
			remaining[position].Pruned = false
			index.setCondition([]record.OrderID{remaining[position].ID}, false, remaining[position].Damaged)
		}
		checkHeads(t, random, index, remaining)
	}
}

// Forget bounds the number of entries by the window, and this test the memory of each.
func TestEntrySizeIsLimited(t *testing.T) {
	const maxSize = 112
	if size := reflect.TypeFor[Entry]().Size(); size > maxSize {
		t.Errorf("an Entry takes %d bytes, expected at most %d", size, maxSize)
	}
}
