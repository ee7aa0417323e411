package parallel

import (
	"fmt"
	"slices"
	"testing"
)

func TestEachIndexIsProcessedOnce(t *testing.T) {
	for _, count := range []int{0, 1, 1000} {
		callCounts := make([]int, count)
		err := ForEach(count, func(index int) error { callCounts[index]++; return nil })
		if err != nil || !slices.Equal(callCounts, slices.Repeat([]int{1}, count)) {
			t.Errorf("count %d: call counts %v, error %v, expected one call for each index", count, callCounts, err)
		}
	}
}

func TestErrorOfLowestIndexWinsEvenIfItComesLast(t *testing.T) {
	laterFailed := make(chan struct{})
	err := ForEachWith(2, 1000, func(index int) error {
		if index == 0 {
			<-laterFailed
		} else {
			close(laterFailed) // A call after the failure would panic here.
		}
		return fmt.Errorf("index %d", index)
	})
	if err == nil || err.Error() != "index 0" {
		t.Errorf("error %v, expected that of index 0", err)
	}
}
