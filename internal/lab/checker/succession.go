package checker

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// succession says which orders supersede which. Its slices are indexed by order.
type succession struct {
	// successors holds the later orders of the same subject. A one-shot command has none and is none.
	successors [][]int32
	// supersededAt is when the first successor was published, or scenario.Forever.
	supersededAt []time.Duration
	// nextCommandAt is when the first later one-shot command of the subject was published, or scenario.Forever.
	nextCommandAt []time.Duration
}

func newSuccession(c *Checker) succession {
	orders := c.plan.Orders
	s := succession{make([][]int32, len(orders)), slices.Repeat([]time.Duration{scenario.Forever}, len(orders)), findNextCommandTimes(orders)}
	bySubject := map[string][]int32{}
	for index, order := range orders {
		if !order.IsOneShot {
			bySubject[order.Subject] = append(bySubject[order.Subject], int32(index))
		}
	}
	for _, indexes := range bySubject {
		slices.SortFunc(indexes, func(a, b int32) int {
			return cmp.Or(cmp.Compare(orders[a].Generation, orders[b].Generation),
				cmp.Compare(orders[a].At.Milliseconds(), orders[b].At.Milliseconds()), bytes.Compare(c.orders[a].id[:], c.orders[b].id[:]))
		})
		earliest := scenario.Forever
		for position, index := range slices.Backward(indexes) {
			s.successors[index], s.supersededAt[index] = indexes[position+1:], earliest
			earliest = min(earliest, orders[index].At)
		}
	}
	return s
}

func findNextCommandTimes(orders []scenario.Order) []time.Duration {
	commandTimes := map[string][]time.Duration{}
	for _, order := range orders {
		if order.IsOneShot {
			commandTimes[order.Subject] = append(commandTimes[order.Subject], order.At)
		}
	}
	nextTimes := slices.Repeat([]time.Duration{scenario.Forever}, len(orders))
	for index, order := range orders {
		for _, at := range commandTimes[order.Subject] {
			if at.Milliseconds() >= order.At.Milliseconds() {
				nextTimes[index] = min(nextTimes[index], at)
			}
		}
	}
	return nextTimes
}
