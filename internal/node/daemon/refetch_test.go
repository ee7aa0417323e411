package daemon

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/record"
)

func TestUnavailableAndFailedOrdersYieldToOtherPrunedOrders(t *testing.T) {
	r := refetcher{diskCap: 1 << 20}
	buildCandidate := func(number byte, state store.State, hasFailed bool) delivery.RefetchCandidate {
		return delivery.RefetchCandidate{Entry: store.Entry{ID: record.OrderID{number}, PayloadSize: 1 << 18, State: state}, HasFailed: hasFailed}
	}
	candidates := []delivery.RefetchCandidate{
		buildCandidate(1, store.StateStored, true), buildCandidate(2, store.StatePruned, false), buildCandidate(3, store.StatePruned, false),
	}
	var changeTimes []int
	previousID := record.OrderID{2}
	for second := range 200 {
		ids := r.requestOrders(time.Unix(int64(second), 0), [][]delivery.RefetchCandidate{slices.Clone(candidates)})
		if len(ids) != 1 {
			t.Fatalf("second %d: requests %v, expected one", second, ids)
		} else if ids[0] != previousID {
			changeTimes, previousID = append(changeTimes, second), ids[0]
		}
	}
	if expected := []int{31, 62, 123, 184}; !slices.Equal(changeTimes, expected) {
		t.Errorf("the request changed at seconds %v, expected %v", changeTimes, expected)
	}
}
