// Package eligibility defines what the protocol core and the consumers tell each other about an order in the log.
package eligibility

import "marrowbasin.example/quorumcast/record"

// Assessor returns the core's Assessment of an order in the log, for a consumer that obeys targets, a subset of
// record.Certificate.ListTargets. Call it before evaluating the log's own flags: a successor stops being pending
// only after it is in the log.
type Assessor func(id record.OrderID, targets []string) Assessment

// Assessment is what the core knows about an order beyond the content of the log. The zero value changes nothing.
type Assessment struct {
	// Hold, unless it is HoldNone, means that no consumer may get the order yet. One that would skip it anyway may skip it.
	Hold Hold
	// PendingSuccessor, unless it is zero, supersedes the order. Its header is verified, but it is not in the log.
	PendingSuccessor record.OrderID
	// IsSuccessorOverdue means that PendingSuccessor should have arrived by now.
	IsSuccessorOverdue bool
	History            History
	Expiry             Expiry
	// IsNewestDoubted means that the newest order in the log may be postdated, so that it expires no other yet.
	IsNewestDoubted bool
	// IsTimedHoldMasked means that Hold is HoldUnsealed, and that HoldClock or HoldCounter applies too.
	IsTimedHoldMasked bool
	// IsInquiryOpen means that the order is held while the witnesses are being asked about it, or about its later command.
	IsInquiryOpen  bool
	MissingCommand MissingCommand
	// IsExpirySuspected means that Expiry is ExpiryUnknown, and that one of the known clocks has reached the expiry time.
	IsExpirySuspected bool
}

// MissingCommand says whether a lost disk may have held a later one-shot command of a setpoint's subject that the log lacks.
type MissingCommand uint8

// The values of MissingCommand.
const (
	MissingCommandNone MissingCommand = iota
	// MissingCommandPossible means that the listings do not rule such a command out. It delays only a recovered setpoint.
	MissingCommandPossible
	// MissingCommandAwaited means that a witness has listed such a command, which the recovery has yet to fetch.
	MissingCommandAwaited
	// MissingCommandUnavailable means that a witness has listed such a command, and that the recovery has ended without it.
	MissingCommandUnavailable
)

// HasHoldTimeout reports whether the order is held for answers of the witnesses that are awaited only until a timeout.
func (a Assessment) HasHoldTimeout() bool {
	return a.Hold == HoldCounter || a.Hold == HoldClock || a.Hold == HoldBacklog || a.IsInquiryOpen || a.IsTimedHoldMasked
}

// Hold is the reason why an order cannot be handed out yet.
type Hold uint8

// The reasons for a hold.
const (
	HoldNone Hold = iota
	// HoldSnapshotOpen applies to every order in the log at once, so a consumer need not look further.
	HoldSnapshotOpen
	// HoldSnapshotListing means that the witnesses' listings do not reach the order yet, or name a successor
	// whose header has not arrived.
	HoldSnapshotListing
	// HoldUnsealed means that the order is of a superseded generation, and that no seal or supplement is known to list it.
	HoldUnsealed
	// HoldClock means that the order can expire, and that the witnesses' clocks are still awaited.
	HoldClock
	// HoldRepair means that the stored order was unreadable, and is being fetched again.
	HoldRepair
	// HoldCounter means that the peer has just started, and that its witnesses may still show that its disk is old.
	HoldCounter
	// HoldPublication means that a successor has been published at this peer, which has neither accepted nor refused it yet.
	HoldPublication
	// HoldLaterCommand means that a setpoint could undo a command of the lost disk. Only package delivery sets it.
	HoldLaterCommand
	// HoldBacklog means that the order has come by a catch-up, and that a witness is fetching earlier ones that it has pruned.
	HoldBacklog
)

// History says whether a lost disk of this device may have held an order.
type History uint8

// The values of History.
const (
	// HistoryNew means that no lost disk held the order.
	HistoryNew History = iota
	// HistoryUncertain means that the order is probably new, but that only a wall clock or too few witnesses say so.
	// It is handed out, but never as a first attempt.
	HistoryUncertain
	// HistoryRecovered means that the order is in the recovery snapshot. A one-shot command is skipped and reported.
	HistoryRecovered
	// HistoryUnknowable means that the order is older than the period that the snapshot covers, so a lost disk may
	// have held it or a successor. It is skipped and reported, one-shot or not.
	HistoryUnknowable
)

// Expiry is the verdict of the clocks of the device and its witnesses on an order that has an expiry time.
type Expiry uint8

// The values of Expiry.
const (
	ExpiryNotReached Expiry = iota
	ExpiryReached
	// ExpiryUnknown means that too few clocks have answered.
	ExpiryUnknown
)

// Outcome is what the consumers of a device did with an order in its log.
type Outcome uint8

// The values of Outcome.
const (
	// OutcomeStored means that no consumer has reported a result, and that a default consumer would not skip the order.
	OutcomeStored Outcome = iota
	OutcomeApplied
	// OutcomeFailed includes an order whose last attempt failed and that will be attempted again.
	OutcomeFailed
	// OutcomeSkipped means that the order targets the device, which will not act on it.
	OutcomeSkipped
	// OutcomeHeld means that the order targets the device, and waits for the end of a Hold.
	OutcomeHeld
	// OutcomePending means that a consumer will get the order, or has it, and has not acknowledged it yet.
	OutcomePending
)
