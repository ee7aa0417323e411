package coverage

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// maxListedCount limits the results in a station's detail, and the subjects of each.
const maxListedCount = 3

// Result is the state of some orders at one station.
type Result struct {
	State  State  `json:"state"`
	Detail string `json:"detail,omitempty"`
	// EarlierReceiptAt is set if the result is from an earlier survey.
	EarlierReceiptAt client.Timestamp `json:"earlier_receipt_at,omitzero"`
	// AppliedAt is the time of an earlier receipt with the state applied, if State is another.
	// ByReplacedDevice is true if another key with the station's serial number has signed that.
	AppliedAt        client.Timestamp `json:"applied_at,omitzero"`
	ByReplacedDevice bool             `json:"by_replaced_device,omitempty"`
	// Orders holds indexes of Report.Orders.
	Orders []int `json:"orders"`
}

// evidence is all that the states of a station depend on. Most stations of a large fleet have the same.
type evidence struct {
	targeting *[]targeting
	// An order without a state in results, which may be nil, has state and detail.
	results *[]client.OrderResult
	// saved is from earlier surveys, and replaced too, but of the device that this one has replaced. Either may be nil.
	saved, replaced *[]client.OrderResult
	state           State
	detail          string
	// absence follows the time of an earlier receipt.
	absence              string
	isSilent, lacksRanks bool
}

// evaluation is what follows from an evidence, for stationCount stations.
type evaluation struct {
	state  State
	detail string
	// earlierAt is the oldest EarlierReceiptAt of results or, without any, that of state.
	earlierAt client.Timestamp
	// results covers the orders that target the station, worst first.
	results      []Result
	stationCount int
	// hasNoConsumer means that an order is stored for lack of any consumer, and isConsumerExpected that one such order expects one.
	hasNoConsumer, isConsumerExpected bool
	// hasClone means that one of the stations shares its key with another device.
	hasClone bool
	// needsRanks means that the station is targeted by an order for which NeedsRanks holds.
	needsRanks bool
	// faults has the reasons of the applied orders.
	faults []string
}

// orderState is the state of one order at one station.
type orderState struct {
	state                State
	detail               string
	isTargeted, hadClone bool
	earlierAt            client.Timestamp
}

func isWithoutConsumer(state State, detail string) bool {
	return state == StateStored && detail == client.ReasonNoConsumer
}

func expandResults(results *[]client.OrderResult) []client.OrderResult {
	if results == nil {
		return nil
	}
	return client.ExpandResults(*results)
}

// setAppliedAt takes expanded results, and the index of r's order in them.
func (r *Result) setAppliedAt(saved, replaced []client.OrderResult, resultIndex int) {
	if r.State == StateApplied {
		return
	}
	if resultIndex < len(saved) {
		r.AppliedAt = saved[resultIndex].GetAppliedAt()
	}
	if r.AppliedAt.IsZero() && resultIndex < len(replaced) {
		r.AppliedAt = replaced[resultIndex].GetAppliedAt()
		r.ByReplacedDevice = !r.AppliedAt.IsZero()
	}
}

// listOrderStates returns the state of each of s.orders.
func (s *Survey) listOrderStates(known evidence, unsealedIDs []string) []orderState {
	stated := expandResults(known.results)
	states := make([]orderState, len(s.orders))
	for index, inRoster := range *known.targeting {
		current, order, resultIndex := &states[index], &s.orders[index], s.resultIndexes[index]
		if resultIndex >= len(stated) || stated[resultIndex].State == "" {
			*current = orderState{state: known.state, detail: known.detail, isTargeted: inRoster != targetingNone}
			continue
		}
		result := &stated[resultIndex]
		current.state, current.detail, current.isTargeted = interpretResult(result, inRoster, order.Sequence != 0)
		current.hadClone = result.Cloned
		if current.earlierAt = result.ReceivedAt; !known.lacksRanks || result.State != client.ReceiptMissing {
			continue
		} else if record.IsSystemSubject(order.Subject) {
			current.detail = "answers, but its release refuses system orders"
		} else if order.Tombstone {
			current.detail = "answers, but its release refuses tombstones"
		}
	}
	for index := range states {
		if current := &states[index]; current.state == StateSkipped || current.state == StateUncertain {
			current.state, current.detail = JudgeBySuccessor(current.state, current.detail, &s.orders[index], s.findSuccessor(index, states, unsealedIDs))
		}
	}
	return states
}

// JudgeBySuccessor refines what a station has stated about order, given its highest successor there, which may be nil.
// Only a certain skip becomes StateCancelled or StateSuperseded. A command or a cancelled setpoint that may have run stays uncertain.
func JudgeBySuccessor(state State, detail string, order, successor *client.Order) (State, string) {
	isSuperseded := state == StateSkipped && detail == client.ReasonSuperseded
	switch {
	case successor == nil:
	case isSuperseded && successor.Tombstone:
		return StateCancelled, ""
	case isSuperseded:
		return StateSuperseded, ""
	case state == StateUncertain && !order.OneShot && !successor.Tombstone:
		return StateReplaced, detail
	}
	return state, detail
}

// GetFault returns why a setpoint that a consumer has applied may no longer hold, or "".
func GetFault(state State, detail string) string {
	if (state == StateApplied || state == StateStored) && survey.IsFault(detail) {
		return detail
	}
	return ""
}

// evaluateEvidence takes orders indexed like s.orders.
func (s *Survey) evaluateEvidence(known evidence, orders []Order, unsealedIDs []string) *evaluation {
	e, states, worst := new(evaluation), s.listOrderStates(known, unsealedIDs), Result{State: StateRevoked}
	saved, replaced := expandResults(known.saved), expandResults(known.replaced)
	for index := range orders {
		current, order := states[index], &s.orders[index]
		if isWithoutConsumer(current.state, current.detail) {
			e.hasNoConsumer, e.isConsumerExpected = true, e.isConsumerExpected || orders[index].expectsConsumer()
		}
		if GetFault(current.state, current.detail) != "" {
			e.faults = append(e.faults, current.detail)
		}
		result := Result{State: current.state, Detail: current.detail, EarlierReceiptAt: current.earlierAt}
		if current.isTargeted {
			result.setAppliedAt(saved, replaced, s.resultIndexes[index])
			e.hasClone = e.hasClone || current.hadClone
			e.addOrder(index, result)
			e.needsRanks = e.needsRanks || NeedsRanks(order)
		} else if current.state.Rank() <= worst.State.Rank() {
			worst = result
		}
	}
	slices.SortStableFunc(e.results, func(a, b Result) int { return cmp.Compare(a.State.Rank(), b.State.Rank()) })
	if len(e.results) > 0 {
		worst = e.results[0]
	}
	e.state, e.detail, e.earlierAt = worst.State, worst.appendAppliedAt(worst.Detail), worst.EarlierReceiptAt
	for _, result := range e.results {
		if at := result.EarlierReceiptAt; !at.IsZero() && (e.earlierAt.IsZero() || at.Before(e.earlierAt.Time)) {
			e.earlierAt = at
		}
	}
	switch {
	case !e.earlierAt.IsZero() && len(e.results) > 1:
		e.detail = describeResults(e.results, orders, true) + "; " + known.absence
	case !e.earlierAt.IsZero():
		e.detail = worst.describe() + ", " + known.absence
	case len(e.results) > 0 && len(orders) > 1 && known.results != nil && (e.state.NeedsAttention() || e.faults != nil):
		e.detail = describeResults(e.results, orders, false)
	}
	return e
}

// findSuccessor returns the highest surveyed order that supersedes s.orders[index] at the station with states, or nil.
func (s *Survey) findSuccessor(index int, states []orderState, unsealedIDs []string) (highest *client.Order) {
	for otherIndex := range states {
		other := &s.orders[otherIndex]
		if states[otherIndex].isTargeted && isSuccessor(other, &s.orders[index]) && !slices.Contains(unsealedIDs, other.ID) &&
			(highest == nil || other.Rank > highest.Rank) {
			highest = other
		}
	}
	return highest
}

// isSuccessor reports whether later supersedes earlier at a station that both target.
func isSuccessor(later, earlier *client.Order) bool {
	return later.Subject == earlier.Subject && later.Subject != "" && !later.OneShot && !later.Abandoned && later.Rank > earlier.Rank
}

// NeedsRanks reports whether a release that compares issue times may treat order differently.
func NeedsRanks(order *client.Order) bool {
	return order.Tombstone || order.Compressed || record.IsSystemSubject(order.Subject) ||
		order.Version > order.IssuedAt.UnixMilli() && !order.IssuedAt.IsZero()
}

// InterpretResult returns the state of an order that targets the station by the roster.
func InterpretResult(result *client.OrderResult) (state State, detail string) {
	state, detail, _ = interpretResult(result, targetingExpected, true)
	return state, detail
}

// interpretResult counts a station as targeted if either the roster or the station says so. Only the station can rule out targetingPossible.
func interpretResult(result *client.OrderResult, inRoster targeting, isOrderKnown bool) (state State, detail string, isTargeted bool) {
	switch {
	case result.State == client.ReceiptMissing && !result.ReceivedAt.IsZero():
		return StateUnconfirmed, "lacked the order", inRoster != targetingNone
	case result.State == client.ReceiptMissing:
		return StateUnconfirmed, "answers, but lacks the order", inRoster != targetingNone
	case result.State == client.ReceiptUntargeted && inRoster == targetingExpected && isOrderKnown:
		return StateSkipped, "its certificate lacks a group that the roster gives it; install the current certificate", true
	case result.State == client.ReceiptUntargeted:
		return StateStored, "", false
	case result.State == client.ReceiptStored:
		return StateStored, cmp.Or(result.Reason, "acknowledged without a result"), true
	case result.State == client.ReceiptApplied:
		return StateApplied, result.Reason, true
	case result.State == client.ReceiptPending:
		return StatePending, strings.TrimSpace("waits for consumer " + result.Reason), true
	case result.State == client.ReceiptSkipped && result.Reason == client.ReasonCancellation:
		return StateCancelled, result.Reason, true
	default:
		return State(result.State), cmp.Or(result.Reason, "survey this order alone for the reason"), true
	}
}

func (e *evaluation) addOrder(orderIndex int, added Result) {
	index := slices.IndexFunc(e.results, func(result Result) bool {
		return result.State == added.State && result.Detail == added.Detail && result.EarlierReceiptAt.Equal(added.EarlierReceiptAt.Time) &&
			result.AppliedAt.Equal(added.AppliedAt.Time) && result.ByReplacedDevice == added.ByReplacedDevice
	})
	if index < 0 {
		index, e.results = len(e.results), append(e.results, added)
	}
	e.results[index].Orders = append(e.results[index].Orders, orderIndex)
}

func (r *Result) describe() string {
	text := string(r.State)
	if r.Detail != "" {
		text += " (" + r.Detail + ")"
	}
	if !r.EarlierReceiptAt.IsZero() {
		text = "reported " + text + " at " + formatTime(r.EarlierReceiptAt.Time)
	}
	return r.appendAppliedAt(text)
}

func (r *Result) appendAppliedAt(text string) string {
	if r.AppliedAt.IsZero() {
		return text
	}
	reporter := "it"
	if r.ByReplacedDevice {
		reporter = "the device that it replaced"
	}
	return strings.TrimPrefix(text+"; "+reporter+" had reported applied at "+formatTime(r.AppliedAt.Time), "; ")
}

// describeResults names orders by their subjects: all of them, or those that need attention.
func describeResults(results []Result, orders []Order, includesAll bool) string {
	var parts []string
	for _, result := range results {
		if !includesAll && !result.State.NeedsAttention() && GetFault(result.State, result.Detail) == "" {
			continue
		}
		subjects := slicesx.Map(result.Orders, func(index int) string { return cmp.Or(orders[index].Subject, orders[index].formatShortID()) })
		parts = append(parts, joinFirst(subjects, ", ")+" "+result.describe())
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
