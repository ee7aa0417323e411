package orderset

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestShortListsHaveWhatTheirReadersNeed(t *testing.T) {
	for seed := range uint64(100) {
		random, index := rand.New(rand.NewPCG(seed, 1)), NewIndex(nil)
		var entries []Entry
		for range 60 {
			entries = append(entries, drawEntry(random))
			index.Insert(entries[len(entries)-1])
		}
		isValid := func(entry *Entry) bool { return getTestValidity(entry) != Invalid }
		for _, entry := range entries {
			higher := slices.DeleteFunc(index.ListHigher(&entry), func(other *Entry) bool { return !isValid(other) })
			expected, isCoverExpected := entry.SelectOverlapping(higher)
			actual, isCovered := entry.SelectOverlapping(index.ListHighest(&entry, isValid))
			if !slices.Equal(listIDs(actual), listIDs(expected)) || isCovered != isCoverExpected {
				t.Fatalf("seed %d: %d orders overlap %+v, expected %d", seed, len(actual), entry, len(expected))
			}
			targets := drawTargets(random)
			below := index.ListBelow(entry.Subject, targets, entry.Rank(), getTestValidity)
			current := index.ListCurrent(entry.Subject, targets, entry.Rank(), getTestValidity)
			for _, other := range current {
				if CompareRanks(other, &entry) < 0 && !slices.Contains(below, other) {
					t.Fatalf("seed %d: ListBelow of %+v lacks %+v", seed, entry, other)
				}
			}
		}
	}
}

func TestShortListsDoNotExamineTheHistory(t *testing.T) {
	commands := make([]Entry, 1000)
	for number := range commands {
		commands[number] = Entry{IssuedAt: int64(number), Generation: 1, Subject: NewSubject("dose"), OneShot: true}
		binary.BigEndian.PutUint64(commands[number].ID[:], uint64(number))
	}
	middle, index, examinedCount := commands[len(commands)/2], NewIndex(commands), 0
	highest := index.ListHighest(&middle, func(*Entry) bool { examinedCount++; return true })
	below := index.ListBelow(middle.Subject, nil, middle.Rank(), func(*Entry) Validity { examinedCount++; return Valid })
	if len(highest) != 1 || len(below) != 1 || examinedCount != 2 {
		t.Errorf("%d higher and %d lower orders after examining %d, expected 1, 1 and 2", len(highest), len(below), examinedCount)
	}
}
