package surveys

import (
	"math/rand/v2"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestPagesExamineEachStationOnce(t *testing.T) {
	const stationCount = 5 * maxPageLength
	s := newTestStore(t)
	for receivedAt := range int64(3) {
		var states []State
		for serial := range uint32(stationCount) {
			states = append(states, newTestState(serial+1, byte(receivedAt), 1000+receivedAt, 1000+receivedAt, client.ReceiptApplied, 1))
		}
		saveTestStates(t, s, states...)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	listedCount, examinedCount := 0, 0
	for cursor := uint64(0); cursor != s.lastCursor; {
		page, listed := s.listChanged(cursor, func(*station) bool { examinedCount++; return true })
		cursor, listedCount = listed.Cursor, listedCount+len(page)
	}
	if listedCount != stationCount || examinedCount != stationCount || len(s.changes) > 2*stationCount {
		t.Errorf("%d stations listed, %d examined and %d changes kept, expected %d stations", listedCount, examinedCount, len(s.changes), stationCount)
	}
}

func TestHeadRangesMatchThoseOfSortedOrders(t *testing.T) {
	states := []client.ReceiptState{client.ReceiptApplied, client.ReceiptFailed, client.ReceiptPending}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var indexes []uint32
		for range random.IntN(5) {
			first := 1 + random.Uint32N(40)
			for offset := range random.Uint32N(6) {
				indexes = append(indexes, first+offset)
			}
		}
		var results []client.OrderResult
		for range random.IntN(6) {
			results = append(results, client.OrderResult{Count: random.IntN(7), State: states[random.IntN(len(states))]})
		}
		actual, expected := buildHeadRanges(indexes, results, 1), newIndexSorter(indexes).buildRanges(results, 1)
		if !slices.Equal(actual, expected) {
			t.Fatalf("ranges of %v and %v are %v, expected %v", indexes, results, actual, expected)
		}
	}
}
