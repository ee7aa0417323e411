package checker

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// succession says which orders outrank which. Each order is drafted with all earlier ones known, so the ranks of a
// subject ascend with the indexes of its orders. The slices are indexed by order.
type succession struct {
	// higherOrders holds the higher orders of the same subject. successors holds the setpoints among them, and
	// higherCommands the one-shot commands.
	higherOrders, successors, higherCommands [][]int32
}

func newSuccession(orders []scenario.Order) succession {
	return succession{
		higherOrders:   listHigherOrders(orders, func(*scenario.Order) bool { return true }),
		successors:     listHigherOrders(orders, func(order *scenario.Order) bool { return !order.IsOneShot }),
		higherCommands: listHigherOrders(orders, func(order *scenario.Order) bool { return order.IsOneShot }),
	}
}

// listHigherOrders returns, for each order, the higher ones of its subject for which isSelected is true, ascending.
func listHigherOrders(orders []scenario.Order, isSelected func(*scenario.Order) bool) [][]int32 {
	bySubject := map[string][]int32{}
	for index := range orders {
		if order := &orders[index]; isSelected(order) {
			bySubject[order.Subject] = append(bySubject[order.Subject], int32(index))
		}
	}
	higher := make([][]int32, len(orders))
	for index := range orders {
		selected := bySubject[orders[index].Subject]
		first, _ := slices.BinarySearch(selected, int32(index)+1)
		higher[index] = selected[first:]
	}
	return higher
}

// findSupersedingTime returns when the first successor of an order was published, or scenario.Forever.
func (e *evaluator) findSupersedingTime(orderIndex int) time.Duration {
	if successors := e.successors[orderIndex]; len(successors) > 0 {
		return e.plan.Orders[successors[0]].At
	}
	return scenario.Forever
}
