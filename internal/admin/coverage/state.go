package coverage

import (
	"fmt"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/internal/slicesx"
)

// State is the coverage of an order at a station.
type State string

// The states. An order is unconfirmed until the station has signed that it is on its disk.
const (
	StateUnconfirmed State = "unconfirmed"
	StateStored      State = "stored"
	StateApplied     State = "applied"
	StateFailed      State = "failed"
	StateSkipped     State = "skipped"
	StateHeld        State = "held"
	StatePending     State = "pending"
	// StateUncertain is that of an order that the station will not act on, but has or may have acted on.
	StateUncertain State = "uncertain"
	// StateReplaced is that of a setpoint that may have run, and that a higher setpoint has replaced, by which it is judged.
	StateReplaced State = "replaced"
	// StateCancelled is that of a tombstone in force, and of an order that the station skipped for a tombstone of the same report.
	StateCancelled State = "cancelled"
	// StateSuperseded is that of an order that the station skipped for a later order of the same report, by which it is judged.
	StateSuperseded State = "superseded"
	// StateRevoked is that of a station whose key the administrators have revoked. It is not asked.
	StateRevoked State = "revoked"
)

// statesBySeverity starts with the worst state.
var statesBySeverity = []State{
	StateFailed, StateUncertain, StateSkipped, StateUnconfirmed, StateHeld, StatePending, StateStored, StateCancelled, StateApplied,
	StateReplaced, StateSuperseded, StateRevoked,
}

// Rank is lower for a worse state.
func (s State) Rank() int { return slices.Index(statesBySeverity, s) }

// NeedsAttention reports whether the station has not done, or may not have done, what it can with the order.
func (s State) NeedsAttention() bool { return s.Rank() < StateStored.Rank() }

// IsFailure reports whether the station has stated that the order has ended there without a success.
func (s State) IsFailure() bool { return s == StateFailed || s == StateUncertain || s == StateSkipped }

// Counts is the number of stations in each state.
type Counts struct {
	Total       int `json:"total"`
	Unconfirmed int `json:"unconfirmed"`
	Stored      int `json:"stored"`
	Applied     int `json:"applied"`
	Failed      int `json:"failed"`
	Skipped     int `json:"skipped"`
	Uncertain   int `json:"uncertain"`
	Held        int `json:"held"`
	Pending     int `json:"pending"`
	Cancelled   int `json:"cancelled"`
	Superseded  int `json:"superseded"`
	Replaced    int `json:"replaced"`
	Revoked     int `json:"revoked"`
	// Earlier of all these stations have a state from the receipt of an earlier survey.
	Earlier int `json:"earlier"`
}

// getCounter takes a state that this program does not know as unconfirmed.
func (c *Counts) getCounter(state State) *int {
	switch state {
	case StateStored:
		return &c.Stored
	case StateApplied:
		return &c.Applied
	case StateFailed:
		return &c.Failed
	case StateSkipped:
		return &c.Skipped
	case StateUncertain:
		return &c.Uncertain
	case StateReplaced:
		return &c.Replaced
	case StateHeld:
		return &c.Held
	case StatePending:
		return &c.Pending
	case StateCancelled:
		return &c.Cancelled
	case StateSuperseded:
		return &c.Superseded
	case StateRevoked:
		return &c.Revoked
	default:
		return &c.Unconfirmed
	}
}

// AddStations takes a negative count to remove stations.
func (c *Counts) AddStations(state State, isEarlier bool, count int) {
	if isEarlier {
		c.Earlier += count
	}
	c.Total += count
	*c.getCounter(state) += count
}

// CountExceptions returns the number of stations whose states need attention.
func (c *Counts) CountExceptions() int {
	return c.Total - c.Stored - c.Applied - c.Cancelled - c.Superseded - c.Replaced - c.Revoked
}

// CountFailures returns the number of stations for whose states IsFailure holds.
func (c *Counts) CountFailures() int { return c.Failed + c.Uncertain + c.Skipped }

// listShownStates returns the four usual states, and the others as far as they occur.
func listShownStates(counts ...Counts) []State {
	states := []State{StateUnconfirmed, StateStored, StateApplied, StateFailed}
	for _, state := range []State{StateUncertain, StateSkipped, StateHeld, StatePending, StateCancelled, StateSuperseded, StateReplaced, StateRevoked} {
		if slices.ContainsFunc(counts, func(c Counts) bool { return *c.getCounter(state) > 0 }) {
			states = append(states, state)
		}
	}
	return states
}

func (c *Counts) formatStates() string {
	parts := slicesx.Map(listShownStates(*c), func(state State) string { return fmt.Sprintf("%d %s", *c.getCounter(state), state) })
	if c.Earlier > 0 {
		return fmt.Sprintf("%s; %d of these by earlier receipts, without an answer now", strings.Join(parts, ", "), c.Earlier)
	}
	return strings.Join(parts, ", ")
}
