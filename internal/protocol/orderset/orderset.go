// Package orderset tracks the orders that a peer holds and decides which new ones it admits. It is the only
// path to a write: an order is accepted once, inside the retention window or as a head, under the rotation seals,
// and is queued until the driver reports that it is on disk.
//
// An order is known while it is in the index, which neither pruning nor damage ends. It is held unless it is damaged,
// and so must be fetched again. Only a readable one has a header and a payload for other peers.
//
// An OrderSet is not safe for concurrent use.
package orderset

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// maxRememberedHeaders limits the verified headers that await a body. The oldest is forgotten first,
// which costs one more verification if its body does arrive.
const maxRememberedHeaders = 256

var (
	// ErrDuplicate means that the order is already held.
	ErrDuplicate = errors.New("order is already held")
	// ErrTooOld means that the order was issued before the start of the retention window, and is no head that the peer keeps.
	ErrTooOld = errors.New("order is older than the retention window")
	// ErrNotSealed matches every refusal by Authority.CheckSealed.
	ErrNotSealed = errors.New("order of a superseded generation is not sealed")
	// ErrSealPending means that the seal page that would list the order is being fetched.
	ErrSealPending = errors.New("seal page has not arrived yet")
	// ErrAbandonedBranch means that the order was verified on a branch that the peer has since left.
	ErrAbandonedBranch = errors.New("order is signed by a generation that is not in the pinned chain")
	// ErrWriteBacklog means that too many accepted orders are waiting for the disk.
	ErrWriteBacklog = errors.New("too many orders are waiting to be written")
	// ErrNotHeld means that the order is not in the index.
	ErrNotHeld = errors.New("order is not held")
	// ErrDamaged means that the order was delivered and its record is unreadable.
	ErrDamaged = errors.New("order is damaged")
	// ErrPruned means that the order was delivered and its body has been deleted.
	ErrPruned = errors.New("order body was pruned")
)

// Authority is the peer's current knowledge of the administrator chain.
type Authority interface {
	Chain() *record.Chain
	// CheckSealed returns an error if the order belongs to a superseded generation and is not known to be sealed.
	CheckSealed(*record.Envelope) error
	// IsDeliveryHeld reports whether writes must wait, because the chain may be stale.
	IsDeliveryHeld() bool
}

// Config holds the dependencies of an OrderSet.
type Config struct {
	Index     *Index // the orders on disk; the order set takes ownership. nil is an empty index
	Authority Authority
	Logger    *slog.Logger // nil discards

	VerifySignature record.SignatureVerifier // nil is the standard verifier
	Intern          func([]byte) []byte      // returns an immutable copy; nil is bytes.Clone

	// GetTime, if set, returns the arguments of Index.SetTime.
	GetTime func() (unixMilliseconds int64, isKnown bool)
	// GetKeptScope, if set, returns the scope of the heads that the peer keeps. Otherwise it keeps those for all devices.
	GetKeptScope func() Scope
	GetValidity  ValidityTest
	// IsPinned, if set, reports whether the peer may ever have changed branch. Read then verifies each order.
	IsPinned func() bool
	// IsWriteHeld, if set, reports whether the write of one order must wait for a state write.
	IsWriteHeld func(*record.VerifiedOrder) bool
	// HasDiskFailed, if set, reports whether queued orders may be evicted, so that newer ones are still relayed.
	HasDiskFailed func() bool
	// OnVerified, if set, is called whenever the signatures of a header from the network have been checked.
	OnVerified func(*record.VerifiedOrder)
	// OnChanged, if set, is called when a known order has been written, pruned, damaged, repaired or dropped. It must only take note.
	OnChanged func(*Entry)
	// OnAccepted, if set, is called once for each accepted order.
	OnAccepted func(now time.Duration, write Write)
	// OnRevoked, if set, is called when an accepted order is dropped before its write, because a rotation
	// that arrived meanwhile does not seal it, or the peer has left its branch.
	OnRevoked func(id record.OrderID, cause error)
}

// OrderSet is the set of held orders and the queue of their writes.
type OrderSet struct {
	config      Config
	index       *Index
	heldIndex   *Index // the result of HeldIndex, or nil if it must be derived again
	subscribers []func(time.Duration, Write)
	remembered  []*record.VerifiedOrder // oldest first
	writes      writeQueue
	reads       readQueue
	dropCount   int
	// abandoned holds the entries that DropAbandoned has removed, whose records stay on disk.
	abandoned map[record.OrderID]Entry

	// These are the results of UpdateWindow.
	newestIssuedAt, windowStart int64
	isWindowLimited             bool
}

// New returns an order set that holds the orders of config.Index.
func New(config Config) *OrderSet {
	if config.Index == nil {
		config.Index = NewIndex(nil)
	}
	if config.Intern == nil {
		config.Intern = bytes.Clone
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	return &OrderSet{
		config: config, index: config.Index, writes: writeQueue{retryAt: wire.Never},
		newestIssuedAt: config.Index.FindNewestIssuedAt(), windowStart: config.Index.FindWindowStart(),
	}
}

// Subscribe adds a function that is called for each accepted order, before Config.OnAccepted.
func (l *OrderSet) Subscribe(onAccepted func(now time.Duration, write Write)) {
	l.subscribers = append(l.subscribers, onAccepted)
}

// Index returns the known orders, including those that are damaged, pruned or not on disk yet. The caller must not modify it.
func (l *OrderSet) Index() *Index { return l.index }

// Chain returns the chain against which orders are verified.
func (l *OrderSet) Chain() *record.Chain { return l.config.Authority.Chain() }

// Intern returns an immutable copy of data, such as a payload for Accept.
func (l *OrderSet) Intern(data []byte) []byte { return l.config.Intern(data) }

// Count returns the number of held orders, pruned ones included.
func (l *OrderSet) Count() int { return l.HeldIndex().Count() }

// DropCount counts the changes of the held orders other than by Accept: damage, its end, and unsealed or abandoned orders.
func (l *OrderSet) DropCount() int { return l.dropCount }

// Contains reports whether the order is held.
func (l *OrderSet) Contains(id record.OrderID) bool {
	entry, found := l.index.Find(id)
	return found && !entry.Damaged
}

// FindByPrefix returns the ID of a held order that starts with prefix.
func (l *OrderSet) FindByPrefix(prefix uint64) (record.OrderID, bool) {
	return l.HeldIndex().FindByPrefix(prefix)
}

// Verify checks an envelope, cheapest check first, and does not retain encodedEnvelope. The ID is valid
// whenever the envelope can be decoded. A failure leaves no state behind. The error wraps
// wire.ErrMisbehavior only if no honest peer could have relayed the envelope.
//
// A verified header whose body is out of line is remembered, so further copies cost no signature check.
// For such a copy the result is the first one, which may have another signer subset.
func (l *OrderSet) Verify(encodedEnvelope []byte) (*record.VerifiedOrder, record.OrderID, error) {
	chain := l.Chain()
	envelope, err := record.DecodeEnvelope(chain.NetworkID(), encodedEnvelope)
	if err != nil {
		return nil, record.OrderID{}, markMisbehavior(err)
	}
	id := envelope.ID()
	if err := l.checkUnknown(envelope, OriginLive); err != nil {
		return nil, id, err
	}
	// The page of an old seal is fetched only for an order whose signatures are valid.
	isOld := envelope.Header().IssuedAt < l.windowStart
	if !isOld {
		if err := l.checkSealed(envelope); err != nil {
			return nil, id, err
		}
	}
	if envelope.Header().Generation > chain.Generation() {
		return nil, id, record.ErrUnknownGeneration // without formatting, since a flood of these causes no ban
	}
	if index := l.findRemembered(id); index >= 0 {
		if chain.ContainsSigners(l.remembered[index]) {
			return l.remembered[index], id, nil
		}
		l.remembered = slices.Delete(l.remembered, index, index+1)
	}
	if envelope, err = record.DecodeEnvelope(chain.NetworkID(), l.Intern(encodedEnvelope)); err != nil {
		return nil, id, err
	}
	order, err := l.verifySignatures(envelope)
	if err == nil && isOld {
		err = l.checkSealed(envelope)
	}
	if err != nil {
		return nil, id, err
	}
	if order.Header().Body != nil {
		if len(l.remembered) == maxRememberedHeaders {
			l.remembered = slices.Delete(l.remembered, 0, 1)
		}
		l.remembered = append(l.remembered, order)
	}
	return order, id, nil
}

// VerifyHeader is like Verify, but checks only the signatures: the order may be held, too old or unsealed.
// The result aliases encodedEnvelope.
func (l *OrderSet) VerifyHeader(encodedEnvelope []byte) (*record.VerifiedOrder, error) {
	envelope, err := record.DecodeEnvelope(l.Chain().NetworkID(), encodedEnvelope)
	if err != nil {
		return nil, markMisbehavior(err)
	}
	return l.verifySignatures(envelope)
}

func (l *OrderSet) verifySignatures(envelope *record.Envelope) (*record.VerifiedOrder, error) {
	order, err := l.Chain().VerifyEnvelope(envelope, l.config.VerifySignature)
	if err != nil {
		return nil, markMisbehavior(SignatureError{err, envelope.Header().Generation})
	}
	if l.config.OnVerified != nil {
		l.config.OnVerified(order)
	}
	return order, nil
}

// SignatureError is the failure to verify an envelope against this peer's branch of Generation.
type SignatureError struct {
	error
	Generation uint32
}

func (e SignatureError) Unwrap() error { return e.error }

// classifiedError matches a sentinel as well as its cause, and keeps the cause's text for people who publish.
type classifiedError struct {
	error
	sentinel error
}

func (e classifiedError) Unwrap() []error { return []error{e.error, e.sentinel} }

func markMisbehavior(err error) error {
	if record.IsProvablyInvalid(err) {
		return classifiedError{err, wire.ErrMisbehavior}
	}
	return err
}

func (l *OrderSet) findRemembered(id record.OrderID) int {
	return slices.IndexFunc(l.remembered, func(order *record.VerifiedOrder) bool { return order.ID() == id })
}

// checkUnknown refuses an order that this peer holds or does not keep. A damaged order of any age is admitted,
// and a pruned one if it is published again.
func (l *OrderSet) checkUnknown(envelope *record.Envelope, origin Origin) error {
	entry, isKnown := l.index.Find(envelope.ID())
	if isKnown && entry.IsReadable() || entry.Pruned && !entry.Damaged && origin != OriginPublish {
		return ErrDuplicate
	}
	if entry.Damaged || envelope.Header().IssuedAt >= l.windowStart {
		return nil
	}
	return l.checkAge(new(DescribeHeader(envelope.ID(), envelope.Header())), origin)
}

func (l *OrderSet) checkSealed(envelope *record.Envelope) error {
	if err := l.config.Authority.CheckSealed(envelope); err != nil {
		return classifiedError{err, ErrNotSealed}
	}
	return nil
}

func formatTime(unixMilliseconds int64) string {
	return time.UnixMilli(unixMilliseconds).UTC().Format(time.RFC3339)
}

// Accept admits a verified order with its payload, which it retains. The order is held and can be loaded
// at once, and its write is queued. For an inline order, write.Payload may be nil.
// A payload that does not match the header yields an error that wraps wire.ErrMisbehavior.
func (l *OrderSet) Accept(now time.Duration, write Write) error {
	if err := l.checkUnknown(write.Order.Envelope(), write.Origin); err != nil {
		return err
	}
	if err := l.checkSealed(write.Order.Envelope()); err != nil {
		return err
	}
	if !l.Chain().ContainsSigners(write.Order) {
		return ErrAbandonedBranch
	}
	header := write.Order.Header()
	if header.Body == nil && write.Payload == nil {
		write.Payload = header.InlinePayload
	}
	if err := write.Order.VerifyPayload(write.Payload); err != nil {
		return classifiedError{err, wire.ErrMisbehavior}
	}
	if err := l.writes.add(write, l.prepareBacklog(write.Origin)); err != nil {
		return err
	}
	if index := l.findRemembered(write.Order.ID()); index >= 0 {
		l.remembered = slices.Delete(l.remembered, index, index+1)
	}
	entry := NewEntry(write.Order)
	entry.setArrival(now, write.Origin)
	l.insertEntry(entry)
	if len(l.writes.awaitingSeal) == 0 {
		l.writes.sealExpiresAt = now + sealTimeout
	}
	l.UpdateWindow()
	for _, onAccepted := range l.subscribers {
		onAccepted(now, write)
	}
	if l.config.OnAccepted != nil {
		l.config.OnAccepted(now, write)
	}
	return nil
}

func (l *OrderSet) isSignedInChain(encodedEnvelope []byte) bool {
	_, err := l.VerifyStored(encodedEnvelope)
	return err == nil
}

// VerifyStored checks the signatures of an envelope that Read has returned, which Verify would refuse as a duplicate.
func (l *OrderSet) VerifyStored(encodedEnvelope []byte) (*record.VerifiedOrder, error) {
	envelope, err := record.DecodeEnvelope(l.Chain().NetworkID(), encodedEnvelope)
	if err != nil {
		return nil, err
	}
	return l.Chain().VerifyEnvelope(envelope, l.config.VerifySignature)
}

// DropAbandoned stops holding those of ids that are on disk, and undoes their effect on the window. They are orders
// of a branch that the peer has left. Queued ones are left to TakeWrites. It holds again the orders of an earlier call
// that ids omits, since the peer has returned to their branch.
func (l *OrderSet) DropAbandoned(ids []record.OrderID) {
	previousDropCount := l.dropCount
	earlier := l.abandoned
	l.abandoned = map[record.OrderID]Entry{}
	for _, id := range ids {
		if entry, wasDropped := earlier[id]; wasDropped {
			l.abandoned[id] = entry
			delete(earlier, id)
		}
		if entry, _ := l.index.Find(id); l.IsDurable(id) {
			l.abandoned[id] = entry
			l.removeEntry(id)
		} else if l.writes.evicted[id] {
			l.removeEntry(id)
		}
	}
	for id, entry := range earlier {
		if _, isKnown := l.index.Find(id); !isKnown {
			l.index.Insert(entry)
			l.heldIndex = nil
			l.dropCount++
		}
	}
	if l.dropCount != previousDropCount {
		l.UpdateWindow()
	}
}
