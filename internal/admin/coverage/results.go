package coverage

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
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

// targetMatcher finds the orders that target a device. Devices that the orders do not distinguish share one answer.
type targetMatcher struct {
	orders  []client.Order
	isNamed map[string]bool
	answers map[string]*[]bool
}

func newTargetMatcher(orders []client.Order) *targetMatcher {
	m := &targetMatcher{orders: orders, isNamed: map[string]bool{}, answers: map[string]*[]bool{}}
	for _, order := range orders {
		for _, target := range order.TargetGroups {
			m.isNamed[target] = true
		}
	}
	return m
}

// matchDevice returns, for each order, whether it targets device.
func (m *targetMatcher) matchDevice(device *roster.Device) *[]bool {
	var targets []string
	if len(m.isNamed) > 0 {
		targets = slices.DeleteFunc(slices.Clone(device.ListTargets()), func(target string) bool { return !m.isNamed[target] })
	}
	key := strings.Join(targets, "\x00")
	if m.answers[key] == nil {
		isTargeted := make([]bool, len(m.orders))
		for index := range m.orders {
			isTargeted[index] = (&record.Header{TargetGroups: m.orders[index].TargetGroups}).Targets(targets)
		}
		m.answers[key] = &isTargeted
	}
	return m.answers[key]
}

// evidence is all that the states of a station depend on. Most stations of a large fleet have the same.
type evidence struct {
	isTargeted *[]bool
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
	// hasNoConsumer means that an order is stored for lack of any consumer, and isConsumerExpected that one such order has
	// explicit targets. An order to every device also reaches relays and tablets, which need no consumer.
	hasNoConsumer, isConsumerExpected bool
}

// evaluateEvidence finds the state of orders[i] at resultIndexes[i] of a receipt.
func evaluateEvidence(known evidence, orders []Order, resultIndexes []int) *evaluation {
	var stated []*client.OrderResult
	if known.results != nil {
		for _, result := range *known.results {
			stated = append(stated, slices.Repeat([]*client.OrderResult{&result}, result.Count)...)
		}
	}
	e := &evaluation{state: StateRevoked}
	for index, isTargeted := range *known.isTargeted {
		state, detail := known.state, known.detail
		if stated != nil {
			state, detail, isTargeted = interpretResult(stated[resultIndexes[index]], isTargeted, orders[index].isKnown)
		}
		if state == StateSkipped && detail == client.ReasonSuperseded && hasSuccessor(orders, index, *known.isTargeted) {
			state, detail = StateSuperseded, ""
		}
		if state == StateStored && detail == client.ReasonNoConsumer {
			e.hasNoConsumer, e.isConsumerExpected = true, e.isConsumerExpected || len(orders[index].TargetGroups) > 0
		}
		if isTargeted {
			e.addOrder(index, state, detail)
		} else if state.Rank() <= e.state.Rank() {
			e.state, e.detail = state, detail
		}
	}
	slices.SortStableFunc(e.results, func(a, b Result) int { return cmp.Compare(a.State.Rank(), b.State.Rank()) })
	if len(e.results) > 0 {
		if e.state, e.detail = e.results[0].State, e.results[0].Detail; len(orders) > 1 && stated != nil && e.state.NeedsAttention() {
			e.detail = describeExceptions(e.results, orders)
		}
	}
	return e
}

// hasSuccessor reports whether one of the orders for which isTargeted is true supersedes orders[index].
func hasSuccessor(orders []Order, index int, isTargeted []bool) bool {
	for otherIndex := range orders {
		if isTargeted[otherIndex] && isSuccessor(orders[otherIndex].source, orders[index].source) {
			return true
		}
	}
	return false
}

// isSuccessor reports whether later supersedes earlier at a station that both target.
func isSuccessor(later, earlier *client.Order) bool {
	return later.Subject == earlier.Subject && later.Subject != "" && !later.OneShot && !earlier.OneShot &&
		cmp.Or(cmp.Compare(later.Generation, earlier.Generation), later.IssuedAt.Compare(earlier.IssuedAt.Time), strings.Compare(later.ID, earlier.ID)) > 0
}

// interpretResult counts a station as targeted if either the roster or the station says so.
func interpretResult(result *client.OrderResult, isTargetedInRoster, isOrderKnown bool) (state State, detail string, isTargeted bool) {
	switch result.State {
	case client.ReceiptMissing:
		return StateUnconfirmed, "answers, but lacks the order", isTargetedInRoster
	case client.ReceiptUntargeted:
		if isTargetedInRoster && isOrderKnown {
			return StateSkipped, "its certificate lacks a group that the roster gives it; install the current certificate", true
		}
		return StateStored, "", false
	case client.ReceiptStored:
		return StateStored, result.Reason, true
	case client.ReceiptApplied:
		return StateApplied, "", true
	case client.ReceiptPending:
		return StatePending, strings.TrimSpace("waits for consumer " + result.Reason), true
	default:
		return State(result.State), cmp.Or(result.Reason, "survey this order alone for the reason"), true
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
