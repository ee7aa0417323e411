package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// truncateNewestFile cuts the last file with extension to size bytes.
func (s *station) truncateNewestFile(extension string, size int) {
	path := slices.Max(s.fileSystem.listPaths(extension))
	contents := s.fileSystem.names[path].cached
	s.fileSystem.putFile(path, contents[:min(size, len(contents))], true)
}

// requireGaplessLog restarts s after damage. A cursor must be accepted if and only if the log is unchanged up to it.
func (s *station) requireGaplessLog(description string) {
	s.t.Helper()
	earlier := listEntries(s.store)
	s.restartAndCheck(description)
	entries, isUnchanged := listEntries(s.store), true
	if index := slices.IndexFunc(entries, func(entry Entry) bool { return entry.State == StateLost }); index >= 0 {
		s.t.Fatalf("%s: sequence number %d of %d is a gap", description, index+1, len(entries))
	}
	for index, entry := range earlier {
		isUnchanged = isUnchanged && index < len(entries) && entries[index].ID == entry.ID
		if _, err := s.store.ResolveCursor(entry.Cursor()); (err == nil) != isUnchanged {
			s.t.Fatalf("%s: cursor %s has error %v, expected acceptance %t", description, entry.Cursor(), err, isUnchanged)
		}
	}
}

// Regression: the second loss took the repair of order 2 and its index record, but not the earlier repair of order 3.
func TestSecondLossOfTheEndLeavesNoGap(t *testing.T) {
	s := newStation(t, 1)
	s.consumeOrders(3)
	dataPath, secondOffset := s.fileSystem.listPaths(dataExtension)[0], s.store.table.get(2).offset
	contents := s.fileSystem.names[dataPath].cached
	clear(contents[secondOffset:])
	s.fileSystem.putFile(dataPath, contents, true)
	s.requireGaplessLog("first loss")
	_, err := appendNumbers(s.store, 3, 2)
	requireNoError(t, err)

	s.truncateNewestFile(dataExtension, int(s.store.table.get(2).offset))
	s.truncateNewestFile(indexExtension, 0)
	s.requireGaplessLog("second loss")
	if entries, err := appendNumbers(s.store, 1, 2, 3); err != nil || len(entries) != 1 || entries[0].Sequence != 3 || s.store.Status().LostCount != 1 {
		t.Fatalf("delivered %+v with error %v and status %+v, expected only sequence number 3, and 1 lost entry", entries, err, s.store.Status())
	}
}

func TestRenumberedLogSurvivesRepairsPruningAndFurtherLosses(t *testing.T) {
	lostCount := 0
	for seed := range uint64(getSeedCount() * 25) {
		random, s := rand.New(rand.NewPCG(seed, 5)), newStation(t, seed)
		for round := range 8 {
			description := fmt.Sprintf("seed %d, round %d", seed, round)
			s.consumeOrders(1 + random.IntN(5))
			for _, path := range listSegmentPaths(s.fileSystem) {
				if contents := s.fileSystem.names[path].cached; random.IntN(2) == 0 {
					start := random.IntN(len(contents) + 1)
					clear(contents[start:min(start+400, len(contents))])
					s.fileSystem.putFile(path, contents, true)
				}
			}
			s.requireGaplessLog(description)
			for _, index := range random.Perm(s.orderCount) {
				_, err := appendNumbers(s.store, index+1)
				requireNoError(t, err)
			}
			_, err := s.store.Prune(int64(s.orderCount-6), nil)
			delivered, epoch := listEntries(s.store), s.store.GetEpoch()
			err = errors.Join(err, checkEntries(s.store, delivered))
			s.fileSystem.cutPower()
			s.open()
			if err = errors.Join(err, checkEntries(s.store, delivered)); err != nil || len(delivered) != s.orderCount || s.store.GetEpoch() != epoch {
				t.Fatalf("%s: %d entries, epoch %x, error %v; expected %d and %x", description, len(delivered), s.store.GetEpoch(), err, s.orderCount, epoch)
			}
		}
		lostCount += s.store.Status().LostCount
	}
	if lostCount == 0 {
		t.Error("no damage lost an entry before the end of the log")
	}
}
