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
	// laterCommands holds, for a setpoint, the one-shot commands of its subject that were not issued before it.
	laterCommands [][]int32
}

func newSuccession(c *Checker) succession {
	orders := c.plan.Orders
	s := succession{make([][]int32, len(orders)), slices.Repeat([]time.Duration{scenario.Forever}, len(orders)), listLaterCommands(orders)}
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

func listLaterCommands(orders []scenario.Order) [][]int32 {
	commands, later := map[string][]int32{}, make([][]int32, len(orders))
	for index, order := range orders {
		if order.IsOneShot {
			commands[order.Subject] = append(commands[order.Subject], int32(index))
		}
	}
	for index, order := range orders {
		for _, command := range commands[order.Subject] {
			if !order.IsOneShot && cmp.Or(cmp.Compare(orders[command].Generation, order.Generation), cmp.Compare(orders[command].At.Milliseconds(), order.At.Milliseconds())) >= 0 {
				later[index] = append(later[index], command)
			}
		}
	}
	return later
}

// isSimultaneous reports whether two orders have no sequence, so that either may have been the last one on a lost disk.
func isSimultaneous(a, b *scenario.Order) bool {
	return a.Generation == b.Generation && a.At.Milliseconds() == b.At.Milliseconds()
}
