package checker

import (
	"fmt"
	"strings"
)

// Examples are kept of the first maxExamplesPerKind violations of each kind at a peer, and of maxExampleCount in all.
const (
	maxExamplesPerKind = 2
	maxExampleCount    = 10
)

// Violations counts the events that broke a safety promise.
type Violations struct {
	// Invalid counts deliveries of what the true administrators did not sign.
	Invalid int `json:"invalid"`
	// Duplicate counts orders that one disk delivered twice.
	Duplicate int `json:"duplicate"`
	// Lost counts delivered orders that the same disk lacks after a restart.
	Lost int `json:"lost"`
	// Reverted counts orders that the consumer got after a higher one, on any disk. It counts as outside_assumption
	// instead if most witnesses lacked that one when the new log began, and it has not arrived since.
	Reverted int `json:"reverted"`
	// Stale counts orders that the consumer got although the peer had verified a successor's header.
	// A crash within 250 ms and six syncs excuses that.
	Stale int `json:"stale"`
	// Expired counts orders that the consumer got after their true expiry.
	Expired int `json:"expired"`
	// Misdirected counts orders for other peers that the consumer got.
	Misdirected int `json:"misdirected"`
	// Repeated counts commands that the consumer got twice, on any disk, and setpoints that it got twice on one disk,
	// unless a process ended within 5 s and six syncs of the first handout.
	Repeated int `json:"repeated"`
	// Skipped counts orders that the consumer skipped wrongly or without a reason in the receipt,
	// or still lacks 5 minutes after the deadline, and receipts that deny a handout.
	Skipped int `json:"skipped"`
	// RelayedForgery counts records that an honest peer sent and the true administrators did not sign.
	RelayedForgery int `json:"relayed_forgery"`
	// FalseConfirmation counts publishers that were told of success before any witness had stored the order.
	FalseConfirmation int `json:"false_confirmation"`
}

type namedCounter struct {
	name  string
	count *int
}

func (v *Violations) listCounters() []namedCounter {
	return []namedCounter{
		{"invalid", &v.Invalid}, {"duplicate", &v.Duplicate}, {"lost", &v.Lost}, {"reverted", &v.Reverted}, {"stale", &v.Stale},
		{"expired", &v.Expired}, {"misdirected", &v.Misdirected}, {"repeated", &v.Repeated}, {"skipped", &v.Skipped},
		{"relayed_forgery", &v.RelayedForgery}, {"false_confirmation", &v.FalseConfirmation},
	}
}

// Add adds the counts of other.
func (v *Violations) Add(other Violations) {
	counters := v.listCounters()
	for index, counter := range other.listCounters() {
		*counters[index].count += *counter.count
	}
}

// GetFirstName returns the report's key of the first count that is not 0, or "".
func (v Violations) GetFirstName() string {
	for _, counter := range v.listCounters() {
		if *counter.count > 0 {
			return counter.name
		}
	}
	return ""
}

// String lists the counts that are not 0.
func (v Violations) String() string {
	var parts []string
	for _, counter := range v.listCounters() {
		if *counter.count > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", *counter.count, counter.name))
		}
	}
	if parts == nil {
		return "no violation"
	}
	return strings.Join(parts, ", ")
}

// Outcomes counts the (order, peer) pairs that waited or were skipped as the rules allow, and the slow starts.
//
// An order that targets other peers, has expired or has a published successor may be skipped without a count.
type Outcomes struct {
	// HeldForWitness counts waits of over 1 s for witnesses that were out of reach.
	HeldForWitness int `json:"held_for_witness"`
	// Overtaken counts orders that a higher command preceded because it did not know of them.
	Overtaken int `json:"overtaken"`
	// OvertakenWhileHeld counts those for whose body or witnesses the command waited 10 s.
	OvertakenWhileHeld int `json:"overtaken_while_held"`
	// Fenced counts commands from before, or within 10 s after, a start on another disk, and the orders below them.
	Fenced int `json:"fenced"`
	// Interrupted counts commands whose cursor was being synced at a crash. Each crash excuses one.
	Interrupted   int `json:"interrupted"`
	StartTimeouts int `json:"start_timeouts"`
}

// Add adds the counts of other.
func (o *Outcomes) Add(other Outcomes) {
	o.HeldForWitness += other.HeldForWitness
	o.Overtaken += other.Overtaken
	o.OvertakenWhileHeld += other.OvertakenWhileHeld
	o.Fenced += other.Fenced
	o.Interrupted += other.Interrupted
	o.StartTimeouts += other.StartTimeouts
}

// Describe lists all counts.
func (o *Outcomes) Describe() string {
	return fmt.Sprintf("%d held for witnesses, %d overtaken, %d overtaken while held, %d fenced, %d interrupted, %d start timeouts",
		o.HeldForWitness, o.Overtaken, o.OvertakenWhileHeld, o.Fenced, o.Interrupted, o.StartTimeouts)
}

// findings is the violations of one peer, with descriptions of the first ones.
type findings struct {
	Violations
	examples []string
}

// add increments counter, a field of f.
func (f *findings) add(counter *int, format string, arguments ...any) {
	if *counter++; *counter <= maxExamplesPerKind {
		f.examples = append(f.examples, fmt.Sprintf(format, arguments...))
	}
}

func (r *Result) addFindings(f *findings) {
	if len(f.examples) > 0 {
		r.Violations.Add(f.Violations)
		r.ViolationExamples = append(r.ViolationExamples, f.examples[:min(len(f.examples), maxExampleCount-len(r.ViolationExamples))]...)
	}
}
