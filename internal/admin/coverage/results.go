package coverage

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/client"
)

// maxListedCount limits the results in a station's detail, and the subjects of each.
const maxListedCount = 3

// Result is the state of some orders at one station.
type Result struct {
	State  State  `json:"state"`
	Detail string `json:"detail,omitempty"`
	// Orders holds indexes of Report.Orders.
	Orders []int `json:"orders"`
}

// evidence is all that the states of a station depend on. Most stations of a large fleet have the same.
type evidence struct {
	targeting *[]targeting
	// If results is nil, every order has state and detail.
	results *[]client.OrderResult
	state   State
	detail  string
}

// evaluation is what follows from an evidence, for stationCount stations.
type evaluation struct {
	state  State
	detail string
	// results covers the orders that target the station, worst first.
	results      []Result
	stationCount int
	// hasNoConsumer means that an order is stored for lack of any consumer, and isConsumerExpected that one such order expects one.
	hasNoConsumer, isConsumerExpected bool
	// hasClone means that one of the stations shares its key with another device.
	hasClone bool
}

// orderState is the state of one order at one station.
type orderState struct {
	state      State
	detail     string
	isTargeted bool
}

func isWithoutConsumer(state State, detail string) bool {
	return state == StateStored && detail == client.ReasonNoConsumer
}

// listOrderStates returns the state of each of s.orders.
func (s *Survey) listOrderStates(known evidence) []orderState {
	var stated []*client.OrderResult
	if known.results != nil {
		for _, result := range *known.results {
			stated = append(stated, slices.Repeat([]*client.OrderResult{&result}, result.Count)...)
		}
	}
	states := make([]orderState, len(s.orders))
	for index, inRoster := range *known.targeting {
		if states[index] = (orderState{known.state, known.detail, inRoster != targetingNone}); stated != nil {
			states[index] = interpretResult(stated[s.resultIndexes[index]], inRoster, s.orders[index].Sequence != 0)
		}
	}
	for index, current := range states {
		if current.state == StateSkipped && current.detail == client.ReasonSuperseded && s.hasSuccessor(index, states) {
			states[index].state, states[index].detail = StateSuperseded, ""
		}
	}
	return states
}

// evaluateEvidence covers orders, which may be a part of the surveyed ones. Their states do not depend on the part.
func (s *Survey) evaluateEvidence(known evidence, orders []Order) *evaluation {
	e, states := &evaluation{state: StateRevoked}, s.listOrderStates(known)
	for index := range orders {
		current := states[orders[index].surveyIndex]
		if isWithoutConsumer(current.state, current.detail) {
			e.hasNoConsumer, e.isConsumerExpected = true, e.isConsumerExpected || orders[index].expectsConsumer()
		}
		if current.isTargeted {
			e.addOrder(index, current.state, current.detail)
		} else if current.state.Rank() <= e.state.Rank() {
			e.state, e.detail = current.state, current.detail
		}
	}
	slices.SortStableFunc(e.results, func(a, b Result) int { return cmp.Compare(a.State.Rank(), b.State.Rank()) })
	if len(e.results) > 0 {
		if e.state, e.detail = e.results[0].State, e.results[0].Detail; len(orders) > 1 && known.results != nil && e.state.NeedsAttention() {
			e.detail = describeExceptions(e.results, orders)
		}
	}
	return e
}

// hasSuccessor reports whether a surveyed order that targets the station with states supersedes s.orders[index].
func (s *Survey) hasSuccessor(index int, states []orderState) bool {
	for otherIndex := range states {
		if states[otherIndex].isTargeted && isSuccessor(&s.orders[otherIndex], &s.orders[index]) {
			return true
		}
	}
	return false
}

// isSuccessor reports whether later supersedes earlier at a station that both target.
func isSuccessor(later, earlier *client.Order) bool {
	return later.Subject == earlier.Subject && later.Subject != "" && !later.OneShot && later.Rank > earlier.Rank
}

// interpretResult counts a station as targeted if either the roster or the station says so. Only the station can rule out targetingPossible.
func interpretResult(result *client.OrderResult, inRoster targeting, isOrderKnown bool) orderState {
	switch result.State {
	case client.ReceiptMissing:
		return orderState{StateUnconfirmed, "answers, but lacks the order", inRoster != targetingNone}
	case client.ReceiptUntargeted:
		if inRoster == targetingExpected && isOrderKnown {
			return orderState{StateSkipped, "its certificate lacks a group that the roster gives it; install the current certificate", true}
		}
		return orderState{StateStored, "", false}
	case client.ReceiptStored:
		return orderState{StateStored, result.Reason, true}
	case client.ReceiptApplied:
		return orderState{StateApplied, "", true}
	case client.ReceiptPending:
		return orderState{StatePending, strings.TrimSpace("waits for consumer " + result.Reason), true}
	default:
		return orderState{State(result.State), cmp.Or(result.Reason, "survey this order alone for the reason"), true}
	}
}

func (e *evaluation) addOrder(orderIndex int, state State, detail string) {
	index := slices.IndexFunc(e.results, func(result Result) bool { return result.State == state && result.Detail == detail })
	if index < 0 {
		index, e.results = len(e.results), append(e.results, Result{State: state, Detail: detail})
	}
	e.results[index].Orders = append(e.results[index].Orders, orderIndex)
}

// describeExceptions names the orders that need attention by their subjects.
func describeExceptions(results []Result, orders []Order) string {
	var parts []string
	for _, result := range results {
		if !result.State.NeedsAttention() {
			break
		}
		var subjects []string
		for _, index := range result.Orders {
			subjects = append(subjects, cmp.Or(orders[index].Subject, orders[index].formatShortID()))
		}
		parts = append(parts, fmt.Sprintf("%s %s (%s)", joinFirst(subjects, ", "), result.State, result.Detail))
	}
	return joinFirst(parts, "; ")
}

// joinFirst joins up to maxListedCount parts, and counts the others.
func joinFirst(parts []string, separator string) string {
	if len(parts) <= maxListedCount {
		return strings.Join(parts, separator)
	}
	return fmt.Sprintf("%s and %d more", strings.Join(parts[:maxListedCount], separator), len(parts)-maxListedCount)
}
