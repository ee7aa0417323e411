// Package successor tells an actuator about the orders of a subject that it does not hold yet.
//
// A peer that sends data of a superseded order names the successors that it holds. The receiver processes that
// data only after it has verified their headers, so a false claim withholds nothing but the sender's own copy.
// A verified header is a known order at once, and is saved until its order is in the log.
//
// The sender of a command also names the lower orders that the receiver would run first. The receiver stores and relays
// the command at once, and only its actuators wait for those orders, for a bounded time.
//
// The package does no I/O and is not safe for concurrent use. docs/protocol.md describes the protocol.
package successor

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The kinds of messages.
const (
	// KindSuperseded carries counts and the ID prefixes of successors and of lower orders, then the kind and body of another message.
	KindSuperseded = wire.KindSuccessor + iota
	// KindHeaderRequest carries an ID prefix.
	KindHeaderRequest
	// KindHeader carries an envelope.
	KindHeader
	// KindNameRequest carries the ID prefix of an order. KindNames repeats it, inside KindSuperseded if the order has successors.
	KindNameRequest
	KindNames
)

// Config holds the dependencies of a Tracker.
type Config struct {
	Endpoint    *link.Endpoint
	OrderSet    *orderset.OrderSet
	Certificate *record.Certificate
	// Journal and ReleasedState, the state ReleasedStateName, are as they were at the start.
	Journal       map[string][]byte
	ReleasedState []byte
	WriteJournal  wire.JournalWriter
	// RemoveReleasedState is called once the journal has the headers of ReleasedState.
	RemoveReleasedState func()
	// OnSaved reports that IsHeaderDurable may have changed.
	OnSaved func(now time.Duration)
	// OnSubjectChanged reports that the header of entry has become known or unknown.
	OnSubjectChanged func(entry *orderset.Entry)
	// GetKnownTime returns the Unix milliseconds that have certainly passed.
	GetKnownTime func(now time.Duration) (unixMilliseconds int64, isKnown bool)
	// IsFenceOpen reports whether the device still collects the orders that a lost disk may have run.
	IsFenceOpen func(now time.Duration) bool
	// FetchLowerOrders fetches the orders that a link has named with a command.
	FetchLowerOrders func(now time.Duration, l *link.Link, commandPrefix uint64, prefixes []uint64)
	// PrioritizeHeader fetches a header ahead of the other old ones. It has no effect until a neighbor has listed its order.
	PrioritizeHeader func(now time.Duration, prefix uint64)
	// Dispatch processes the message inside one of KindSuperseded.
	Dispatch func(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error
	// PushPublication sends the envelope of an order that only this peer holds, and reports whether it is such an order.
	PushPublication func(now time.Duration, l *link.Link, prefix uint64) bool
	// OnDeferred reports a message that waits for successors, and returns the time that fetching their headers may take.
	OnDeferred func(now time.Duration, l *link.Link, kind wire.Kind, body []byte, successors []uint64) time.Duration
}

// Tracker is one peer's part of the protocol.
type Tracker struct {
	config  Config
	pending pendingHeaders
	links   link.Table[linkState]
	// deferredBytes is the sum of linkState.deferredBytes.
	deferredBytes int
	deadline      time.Duration
	// hasNewHeader says that a header has been verified since the last HandleTimer.
	hasNewHeader     bool
	hasReleasedState bool
	// lowerOrders is indexed by the ID prefix of a command.
	lowerOrders map[uint64][]lowerOrder
	// postponedNames has the lower orders of commands whose envelopes could not be verified yet, oldest first.
	postponedNames []postponedName
	// reorderingWindows has the end of each open one, by the same index.
	reorderingWindows map[uint64]time.Duration
	// gaps has the signed predecessors that are missing, and the orders that depend on them.
	gaps gapTable
	// delayedOrders has the orders whose last message may have named outdated successors, by ID prefix.
	delayedOrders map[uint64]*delayedOrder
}

// linkState exists only for links that have used the protocol.
type linkState struct {
	deferredBytes int
	requests      []*headerRequest
	// provenCount is the number of awaited headers that have been verified.
	provenCount int
	// answerCredit is the number of headers that the link may still send.
	answerCredit int
	// requestCredit is the number of headers that it may still request. Each successor that is named to it adds one.
	requestCredit int
	// namedPrefixes holds the successor of each of the last namedHistorySize credits that wrappers have added.
	namedPrefixes []uint64
	// lowerCount is the number of its names in Tracker.lowerOrders.
	lowerCount int
	// overdueNames has those whose headers have not come in time. They count against it until they come, or until overdueUntil.
	overdueNames []uint64
	overdueUntil time.Duration
}

// New returns a Tracker, and subscribes it to config.OrderSet.
func New(now time.Duration, config Config) *Tracker {
	t := &Tracker{config: config, deadline: wire.Never}
	t.config.Journal, t.config.ReleasedState = nil, nil
	t.restoreHeaders(now, config.Journal, config.ReleasedState)
	t.restoreGaps(now, config.Journal)
	config.OrderSet.Subscribe(t.handleAccepted)
	return t
}

// HandleMessage processes one message. It ignores unknown kinds.
func (t *Tracker) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	switch kind {
	case KindSuperseded:
		return t.handleSuperseded(now, l, body)
	case KindHeaderRequest:
		return t.handleHeaderRequest(now, l, body)
	case KindHeader:
		return t.handleHeader(l, body)
	case KindNameRequest:
		return t.handleNameRequest(l, body)
	case KindNames:
		return t.handleNames(l, body)
	}
	return nil
}

// HandleLinkDown drops the messages of l that await a header.
func (t *Tracker) HandleLinkDown(_ time.Duration, l *link.Link, _ link.CloseReason) {
	if state := t.links.Get(l); state != nil {
		t.deferredBytes -= state.deferredBytes
		t.links.Delete(l)
	}
}

// NextDeadline returns the time at which HandleTimer must be called.
func (t *Tracker) NextDeadline() time.Duration { return t.deadline }

func (t *Tracker) wakeAt(deadline time.Duration) { t.deadline = min(t.deadline, deadline) }

func (t *Tracker) wakeForDeferred() {
	if t.deferredBytes > 0 || len(t.pending.unwritten) > 0 {
		t.wakeAt(wire.Past)
	}
}

// HandleTimer derives all work from the state.
func (t *Tracker) HandleTimer(now time.Duration) {
	t.deadline = wire.Never
	hasNewHeader := t.hasNewHeader
	t.hasNewHeader = false
	for l, state := range t.links.All() {
		t.advanceRequests(now, l, state)
		if hasNewHeader && l.IsOpen() {
			t.releaseSuperseded(now, l, state)
		}
	}
	t.advanceDelayedOrders(now)
	t.fetchPostponedNames(now)
	t.expireLowerOrders(now)
	t.advanceGaps(now)
	t.endReorderingWindows(now)
	t.saveHeaders(now)
}
