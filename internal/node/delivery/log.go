// Package delivery presents the core's decisions to applications: it adds payloads to them, lets requests wait, and keeps
// the position of each observer. Package actuator decides which order a consumer gets, and with which flags.
//
// All exported methods are safe for concurrent use. Errors that the caller caused are of type *client.Error.
package delivery

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// reportTimeout bounds the wait of a reader for the core to learn of an entry that the store already has.
const reportTimeout = time.Second

// Core is the part of *peer.Peer that gives orders their flags.
type Core interface {
	Actuators() *actuator.Set
	GetEvidence(now time.Duration) decision.Evidence
}

// Log reads the entries of a store, with their flags.
type Log struct {
	store *store.Store
	// inspectCore runs a function without side effects, with exclusive access to the core.
	inspectCore func(inspect func(now time.Duration, core Core))
	// reportedSequence is the last entry of which the core knows.
	reportedSequence atomic.Uint64

	// mutex guards changed, which is nil while nothing waits for it.
	mutex   sync.Mutex
	changed chan struct{}
}

// NewLog returns the view of orderStore, whose present entries the core knows.
func NewLog(orderStore *store.Store, inspectCore func(inspect func(now time.Duration, core Core))) *Log {
	l := &Log{store: orderStore, inspectCore: inspectCore}
	l.reportedSequence.Store(orderStore.LastSequence())
	return l
}

// HandleAppendReported must be called when the core has learned of every entry of the store. The core may be locked.
func (l *Log) HandleAppendReported() {
	l.reportedSequence.Store(l.store.LastSequence())
	l.Wake()
}

// Wake makes every waiting request look again. Call it after peer.Effects.IsEligibilityChanged. The core may be locked.
func (l *Log) Wake() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

// Changed returns a channel that the next Wake closes.
func (l *Log) Changed() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return l.changed
}

// waitUntil returns false if ctx ends before isSatisfied, which it calls after each Wake, returns true.
func (l *Log) waitUntil(ctx context.Context, isSatisfied func() bool) bool {
	for ctx.Err() == nil {
		changed := l.Changed()
		if isSatisfied() {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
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
	return l.readEntries(l.iterateEntries(afterSequence))
}

func (l *Log) readEntries(entries iter.Seq[store.Entry]) iter.Seq[client.Order] {
	return func(yield func(client.Order) bool) {
		for entry := range entries {
			if !yield(l.readOrder(entry, actuator.Options{})) {
				return
			}
		}
	}
}

// WaitForEntry returns true once the log has a readable entry after afterSequence, or false when ctx ends.
func (l *Log) WaitForEntry(ctx context.Context, afterSequence uint64) bool {
	return l.waitUntil(ctx, func() bool {
		for range l.iterateEntries(afterSequence) {
			return true
		}
		return false
	})
}

// ReadCurrentOrders iterates, in log order, over the highest setpoint that targets this device, for each subject that
// matches subjectPatterns and has no higher tombstone. It fails with client.CodeUnavailable if one of them is not known yet.
func (l *Log) ReadCurrentOrders(subjectPatterns []string) (iter.Seq[client.Order], error) {
	var orders []actuator.Order
	reportedSequence := l.reportedSequence.Load()
	var evidence decision.Evidence
	l.inspectCore(func(now time.Duration, core Core) {
		orders, evidence = core.Actuators().ListCurrentOrders(subjectPatterns), core.GetEvidence(now)
	})
	if evidence.IsJoining() {
		return nil, client.NewError(client.CodeUnavailable,
			"this peer has changed its groups, and its witnesses have yet to supply their current orders; see 'quorumcast status'")
	}
	var entries []store.Entry
	for _, order := range orders {
		entry, isStored := l.store.FindEntry(order.Rank.ID)
		switch {
		case order.IsSealAwaited:
			return nil, newUnknownOrderError(&order, "awaits the seal of a rotation")
		case order.Kind == decision.KindTombstone:
			continue
		case !isStored:
			return nil, newUnknownOrderError(&order, "has not arrived completely")
		case !order.IsComplete && entry.State == store.StateStored && entry.Sequence <= reportedSequence:
			return nil, newUnknownOrderError(&order, "is held; see 'quorumcast status'")
		}
		if _, err := l.store.Read(entry.Sequence); errors.Is(err, store.ErrDamaged) {
			return nil, newUnknownOrderError(&order, "is damaged, and is being fetched again")
		}
		entries = append(entries, entry)
	}
	slices.SortFunc(entries, func(a, b store.Entry) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return l.readEntries(slices.Values(entries)), nil
}

func newUnknownOrderError(order *actuator.Order, state string) error {
	return client.NewError(client.CodeUnavailable,
		"the current order of subject %q is not known yet: order %s %s", order.Subject, order.Rank.ID, state)
}

// ReadKnownOrders iterates over orders, of which the log may have only a part. The others have client.PayloadIncomplete.
func (l *Log) ReadKnownOrders(orders []store.Entry) iter.Seq[client.Order] {
	return func(yield func(client.Order) bool) {
		for _, entry := range orders {
			if stored, isStored := l.store.FindEntry(entry.ID); isStored {
				entry = stored
			}
			if !yield(l.readOrder(entry, actuator.Options{})) {
				return
			}
		}
	}
}

// IsStored reports whether the log has an entry of order.
func (l *Log) IsStored(order store.Entry) bool {
	_, isStored := l.store.FindEntry(order.ID)
	return isStored
}

// GetOrder returns the entry of the order whose ID is given in hexadecimal.
func (l *Log) GetOrder(id string) (client.Order, error) {
	entry, err := l.findEntry(id)
	if err != nil {
		return client.Order{}, err
	}
	return l.readOrder(entry, actuator.Options{}), nil
}

// ReadRecord returns the envelope and payload of the order whose ID is given in hexadecimal.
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

// readOrder returns entry with its payload, and with its flags for a reader with the groups of options.
func (l *Log) readOrder(entry store.Entry, options actuator.Options) (order client.Order) {
	if isReported := func() bool { return entry.Sequence <= l.reportedSequence.Load() }; !isReported() {
		ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
		l.waitUntil(ctx, isReported)
		cancel()
	}
	payload, unavailable := l.readPayload(entry.Sequence)
	l.inspectCore(func(now time.Duration, core Core) { order, _ = describeOrder(now, core, &entry, options) })
	order.Payload, order.Unavailable = payload, unavailable
	return order
}

// readPayload returns either a payload or a value of client.Order.Unavailable.
func (l *Log) readPayload(sequence uint64) (payload []byte, unavailable string) {
	if sequence == 0 {
		return nil, client.PayloadIncomplete
	}
	switch payload, err := l.store.ReadExpandedPayload(sequence); {
	case errors.Is(err, record.ErrInvalidCompression):
		return nil, client.PayloadMalformed
	case errors.Is(err, store.ErrPruned):
		return nil, client.PayloadPruned
	case err != nil:
		return nil, client.PayloadDamaged
	default:
		return payload, ""
	}
}

// iterateEntries iterates over the entries after afterSequence that are not lost, including those that are appended meanwhile.
func (l *Log) iterateEntries(afterSequence uint64) iter.Seq[store.Entry] {
	return func(yield func(store.Entry) bool) {
		for entry := range l.store.Entries(afterSequence) {
			if entry.State != store.StateLost && !yield(entry) {
				return
			}
		}
	}
}

// heldReasons has the value of client.Order.Held for each status that has one.
var heldReasons = map[decision.Status]string{
	decision.StatusAwaitsStart: client.HeldStart, decision.StatusAwaitsBody: client.HeldRepair,
	decision.StatusAwaitsSeal: client.HeldUnsealed, decision.StatusAwaitsTime: client.HeldClock,
	decision.StatusAwaitsIssueTime: client.HeldIssueTime, decision.StatusAwaitsFence: client.HeldRecovery,
	decision.StatusAwaitsConfirmation: client.HeldConfirmation, decision.StatusAwaitsLowerOrder: client.HeldBacklog,
}

// describeOrder returns the order without its payload, and the time at which its flags may change by themselves.
func describeOrder(now time.Duration, core Core, entry *store.Entry, options actuator.Options) (client.Order, time.Duration) {
	order := client.Order{
		Sequence: entry.Sequence, ID: entry.ID.String(), Subject: entry.Subject, TargetGroups: entry.TargetGroups,
		Generation: entry.Generation, Version: entry.Rank().Version, Rank: entry.Rank().String(),
		IssuedAt: client.NewTimestamp(entry.IssuedAt), ExpiresAt: client.NewTimestamp(entry.ExpiresAt),
		DeliveredAt: client.Timestamp{Time: time.UnixMilli(entry.DeliveredAt).UTC()}, OneShot: entry.OneShot, Tombstone: entry.Tombstone,
		Compressed: entry.Compressed,
	}
	if entry.Sequence != 0 {
		order.Cursor = entry.Cursor()
	}
	assessment, isKnown := core.Actuators().AssessOrder(now, entry.ID, options)
	if !isKnown {
		order.Targeted = isTargeted(core, entry, options)
		order.Superseded, order.Abandoned = true, true
		return order, wire.Never
	}
	order.Targeted, order.Superseded = assessment.IsTargeted, assessment.Status == decision.StatusSuperseded
	order.Expired, order.ExpiryUnknown = assessment.IsExpired, assessment.IsExpiryUnknown
	if entry.State != store.StatePruned || assessment.Status != decision.StatusAwaitsBody {
		order.Held = heldReasons[assessment.Status]
	}
	// A reader that ignores Held must not take an order that an undated fence may cover for a new one.
	fence := core.GetEvidence(now).Fence
	order.Recovered = entry.Recovered || assessment.IsFenced || fence.Time == decision.Undated && (entry.OneShot || !fence.IsFirst)
	return order, assessment.ReviewAt
}

func isTargeted(core Core, entry *store.Entry, options actuator.Options) bool {
	return (&record.Header{TargetGroups: entry.TargetGroups}).Targets(core.Actuators().ListTargets(options))
}
