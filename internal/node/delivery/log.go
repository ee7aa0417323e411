// Package delivery is the applications' view of the order log: which entries
// are superseded, expired or recovered, and named durable consumers.
//
// All exported methods are safe for concurrent use. Errors that the caller
// caused are of type *client.Error.
package delivery

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// Storage is the part of *store.Store that this package uses.
type Storage interface {
	LastSequence() uint64
	GetEntry(sequence uint64) (store.Entry, bool)
	FindEntry(id record.OrderID) (store.Entry, bool)
	IsRenumbered(sequence uint64) bool
	Read(sequence uint64) (store.Record, error)
	// WriteState includes the effect of SyncMarker.
	WriteState(name string, data []byte) error
	SyncMarker() error
	RemoveState(name string) error
	// ResolveCursor is used only by Log.ResolveCursor.
	ResolveCursor(cursor string) (uint64, error)
	// Changed is used only by the methods that block.
	Changed() <-chan struct{}
}

// Config configures NewLog. Only Storage is required.
type Config struct {
	Storage Storage
	// Targets is the result of record.Certificate.ListTargets.
	Targets []string
	// LogEpoch changes at each wipe, restore, or loss of entries or of a consumer's state.
	// The entries that Storage holds at that time must have Recovered set.
	LogEpoch uint64
	// HasLostState means that consumers may have existed before LogEpoch began.
	HasLostState bool
	// Assess may lock the core. It is never called by Consumers.FindResult, Consumers.Wake or Log.SetAbandonedOrders,
	// nor with a lock that they need, so those may be called while the core is locked.
	Assess eligibility.Assessor
	// OnHandout, if set, is called before a consumer gets an order. Like Assess, it may lock the core.
	OnHandout func(isOneShot bool)
	// OnPrunedAwaited, if set, must have the orders of Consumers.ListRefetchCandidates fetched again. It returns false if that has timed out for id.
	// It must not block or lock the core.
	OnPrunedAwaited func(id record.OrderID) bool
	// Clock returns the monotonic time. The default is the real time since NewLog.
	Clock func() time.Duration
	// TrustedClock is nil unless the operator has declared the wall clock correct.
	TrustedClock func() time.Time
	// EstimateWallTime, if set, returns the Unix milliseconds by which Assess decides on expiry. It may lock the core.
	EstimateWallTime func() (unixMilliseconds int64, isKnown bool)
	// IsCertainlyBefore, if set, reports whether three clocks agree, and no known one has reached expiresAt. It may lock the core.
	IsCertainlyBefore func(expiresAt int64) bool
	// RenewClocks, if set, is called before a consumer gets an order that has not reached expiresAt. It may lock the core.
	// If it returns true, Assess holds that order for new samples of the clocks, and Consumers.Wake follows.
	RenewClocks func(expiresAt int64) (isAwaited bool)
	// ListIncompleteOrders, if set, may lock the core.
	ListIncompleteOrders func() []eligibility.IncompleteOrder
	// IsCaughtUp, if set, reports whether the log has every order that the neighbors are known to hold. It may lock the core.
	IsCaughtUp func() bool
	// GetBaseRunID, if set, identifies the last earlier run whose counter the witnesses have compared. It may lock the core.
	GetBaseRunID func() uint32
	// History summarizes the first entries of Storage, which then need no scan.
	History *Summary
}

// Log evaluates the entries of a store for one device.
type Log struct {
	store  Storage
	config Config
	// restoreEpoch is the value of SetRestoreEpoch.
	restoreEpoch atomic.Uint64
	// restoredBaseRunID is the value of SetRestoredBaseRunID.
	restoredBaseRunID atomic.Uint32

	// mutex guards the fields below. Readers bring the summary up to date, so it never delays a sync.
	mutex sync.Mutex
	// summary covers the entries after those of history, and only the device's targets.
	history *Summary
	summary Summary
	// abandoned holds the orders that the summary leaves out.
	abandoned       map[record.OrderID]bool
	abandonedDigest uint64
}

// NewLog returns the view of config.Storage for one device.
func NewLog(config Config) *Log {
	if config.Assess == nil {
		config.Assess = assessWithoutCore
	}
	if config.Clock == nil {
		origin := time.Now()
		config.Clock = func() time.Duration { return time.Since(origin) }
	}
	history := cmp.Or(config.History, new(Summary))
	return &Log{store: config.Storage, config: config, history: history,
		summary: Summary{lastSequence: history.lastSequence, newestIssuedAt: history.newestIssuedAt}}
}

func assessWithoutCore(record.OrderID, []string) eligibility.Assessment {
	return eligibility.Assessment{}
}

// SetAbandonedOrders names the orders of branches that the peer has left. They count
// as superseded, one-shot or not, and neither supersede nor expire other orders.
func (l *Log) SetAbandonedOrders(ids []record.OrderID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(ids) == 0 && len(l.abandoned) == 0 {
		return
	}
	l.abandoned, l.abandonedDigest = make(map[record.OrderID]bool, len(ids)), 0
	for _, id := range ids {
		l.abandoned[id] = true
		l.abandonedDigest += binary.BigEndian.Uint64(id[:])
	}
	l.history, l.summary = new(Summary), Summary{discounts: l.summary.discounts}
}

func (l *Log) isAbandoned(id record.OrderID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.abandoned[id]
}

// getPrecedenceDigest returns a value that changes whenever an entry of the log may have stopped superseding another.
func (l *Log) getPrecedenceDigest() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	digest := l.abandonedDigest
	for id, discount := range l.summary.discounts {
		digest += (binary.LittleEndian.Uint64(id[:]) | 1) * uint64(discount)
	}
	return digest
}

// SetDiscounts names the postdated orders. It retains discounts, and may be called while the core is locked.
func (l *Log) SetDiscounts(discounts orderset.Discounts) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !maps.Equal(discounts, l.summary.discounts) {
		l.history, l.summary = new(Summary), Summary{discounts: discounts}
	}
}

func (l *Log) getDiscount(id record.OrderID) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.summary.discounts[id]
}

// FindNewestIssuedAt returns the highest issue time, less its discount, of an order that is not abandoned, or 0.
func (l *Log) FindNewestIssuedAt() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updateSummary()
	return l.summary.newestIssuedAt
}

// ResolveCursor returns the sequence number of a cursor, or 0 for "".
func (l *Log) ResolveCursor(cursor string) (uint64, error) {
	sequence, err := l.store.ResolveCursor(cursor)
	if errors.Is(err, store.ErrCursorMismatch) {
		return 0, client.NewError(client.CodeCursorMismatch, "%v", err)
	} else if err != nil {
		return 0, client.NewError(client.CodeInvalidRequest, "%v", err)
	}
	return sequence, nil
}

// ReadOrders iterates from the entry after afterSequence to the end of the log.
func (l *Log) ReadOrders(afterSequence uint64) iter.Seq[client.Order] {
	return func(yield func(client.Order) bool) {
		for entry := range l.iterateEntries(afterSequence) {
			if entry.State != store.StateLost && !yield(l.readOrder(entry)) {
				return
			}
		}
	}
}

// WaitForEntry returns true once the log has a readable entry after
// afterSequence, or false when ctx ends.
func (l *Log) WaitForEntry(ctx context.Context, afterSequence uint64) bool {
	for ctx.Err() == nil {
		changed := l.store.Changed()
		for entry := range l.iterateEntries(afterSequence) {
			if entry.State != store.StateLost {
				return true
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

// ReadCurrentOrders iterates, in log order, over the order of each subject that targets this device, is not one-shot
// and is not superseded at the time of the call. The subject must match one of subjectPatterns, if there are any.
// It fails with client.CodeUnavailable if the current order of a matching subject is not known yet.
func (l *Log) ReadCurrentOrders(subjectPatterns []string) (iter.Seq[client.Order], error) {
	var sequences []uint64
	subjects, err := l.listCompleteSubjects(subjectPatterns)
	if err != nil {
		return nil, err
	}
	for _, subject := range subjects {
		current, isFound := l.evaluateLatestEntry(subject)
		if isFound && current.entry.State == store.StateStored { // The core holds an entry only after a read has failed.
			if _, err := l.store.Read(current.entry.Sequence); errors.Is(err, store.ErrDamaged) {
				current.Hold = eligibility.HoldRepair
			}
		}
		switch {
		case current.Hold != eligibility.HoldNone && current.Hold != eligibility.HoldCounter: // A reader repeats nothing.
			return nil, client.NewError(client.CodeUnavailable, "the current order of subject %q is not known yet: order %s is held (%s)",
				subject, current.entry.ID, holdReasons[current.Hold])
		case current.hasPendingSuccessor():
			return nil, client.NewError(client.CodeUnavailable, "the current order of subject %q is not known yet: order %s has not arrived completely",
				subject, current.PendingSuccessor)
		case isFound && current.History != eligibility.HistoryUnknowable:
			sequences = append(sequences, current.entry.Sequence)
		}
	}
	slices.Sort(sequences)
	return func(yield func(client.Order) bool) {
		for _, sequence := range sequences {
			if entry, _ := l.store.GetEntry(sequence); !yield(l.readOrder(entry)) {
				return
			}
		}
	}, nil
}

// listSubjects returns the sorted subjects of the summary that match subjectPatterns.
func (l *Log) listSubjects(subjectPatterns []string) (subjects []string) {
	l.mutex.Lock()
	l.updateSummary()
	for _, summary := range []*Summary{l.history, &l.summary} {
		for key := range summary.latestSequences {
			subjects = append(subjects, key.subject)
		}
	}
	l.mutex.Unlock()
	subjects = slices.DeleteFunc(subjects, func(subject string) bool { return !matchesSubject(subjectPatterns, subject) })
	slices.Sort(subjects)
	return slices.Compact(subjects)
}

// evaluateLatestEntry evaluates the latest order of subject. It starts again if a successor is appended meanwhile.
func (l *Log) evaluateLatestEntry(subject string) (evaluation, bool) {
	for {
		entry, isFound := l.findCurrentEntry(subject, l.config.Targets)
		if !isFound {
			return evaluation{}, false
		}
		if latest := l.evaluateEntry(entry, l.config.Targets, l.config.Assess); !latest.isSupersededInLog {
			return latest, true
		}
	}
}

// GetOrder returns the entry of the order whose ID is given in hexadecimal.
func (l *Log) GetOrder(id string) (client.Order, error) {
	entry, err := l.findEntry(id)
	if err != nil {
		return client.Order{}, err
	}
	return l.readOrder(entry), nil
}

// ReadRecord returns the envelope and payload of the order whose ID is given in
// hexadecimal.
func (l *Log) ReadRecord(id string) (store.Record, error) {
	entry, err := l.findEntry(id)
	if err != nil {
		return store.Record{}, err
	}
	stored, err := l.store.Read(entry.Sequence)
	if errors.Is(err, store.ErrPruned) {
		err = client.NewError(client.CodeNotFound, "%v", err)
	}
	return stored, err
}

func (l *Log) findEntry(id string) (store.Entry, error) {
	orderID, err := l.ResolveOrderID(id)
	if err != nil {
		return store.Entry{}, err
	}
	entry, isFound := l.store.FindEntry(orderID)
	if !isFound {
		return store.Entry{}, client.NewError(client.CodeNotFound, "order %s is not in this peer's log", orderID)
	}
	return entry, nil
}

// readOrder describes entry, with its payload, for a reader of the log.
func (l *Log) readOrder(entry store.Entry) client.Order {
	evaluated := l.evaluateEntry(entry, l.config.Targets, l.config.Assess)
	return l.loadPayload(evaluated.describeOrder())
}

// loadPayload sets either order.Payload or order.Unavailable.
func (l *Log) loadPayload(order client.Order) client.Order {
	stored, err := l.store.Read(order.Sequence)
	switch {
	case errors.Is(err, store.ErrPruned):
		order.Unavailable = client.PayloadPruned
	case err != nil:
		order.Unavailable = client.PayloadDamaged
	default:
		order.Payload = stored.Payload
	}
	return order
}

// updateSummary requires l.mutex.
func (l *Log) updateSummary() {
	isTarget := func(group string) bool { return slices.Contains(l.config.Targets, group) }
	for entry := range l.iterateEntries(l.summary.lastSequence) {
		l.summary.indexEntry(entry)
		if l.summary.lastSequence = entry.Sequence; !l.abandoned[entry.ID] {
			l.summary.addEntry(entry, l.store.GetEntry, isTarget)
		}
	}
}

// findCurrentEntry is findLatestEntry for a caller that does not hold l.mutex.
func (l *Log) findCurrentEntry(subject string, groups []string) (store.Entry, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.findLatestEntry(subject, groups)
}

// findLatestEntry returns the latest order of subject that targets every device
// or one of groups. It requires l.mutex.
func (l *Log) findLatestEntry(subject string, groups []string) (latest store.Entry, isFound bool) {
	l.updateSummary()
	for _, group := range append([]string{everyGroup}, groups...) {
		key := subjectKey{subject, group}
		for _, sequence := range [...]uint64{l.history.latestSequences[key], l.summary.latestSequences[key]} {
			if sequence == 0 {
				continue
			}
			if entry, _ := l.store.GetEntry(sequence); !isFound || l.summary.compareEntries(entry, latest) > 0 {
				latest, isFound = entry, true
			}
		}
	}
	return latest, isFound
}

// iterateEntries iterates from the entry after afterSequence to the end of the log.
func (l *Log) iterateEntries(afterSequence uint64) iter.Seq[store.Entry] {
	return func(yield func(store.Entry) bool) {
		entry, isFound := l.store.GetEntry(afterSequence + 1)
		for isFound && yield(entry) {
			entry, isFound = l.store.GetEntry(entry.Sequence + 1)
		}
	}
}
