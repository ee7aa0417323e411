// Package delivery is the applications' view of the order log: which entries
// are superseded, expired or recovered, and named durable consumers.
//
// All exported methods are safe for concurrent use. Errors that the caller
// caused are of type *client.Error.
package delivery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sort"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/record"
)

// everyGroup stands for an order without target groups. No group has this name.
const everyGroup = ""

// Log evaluates the entries of a store for one device.
type Log struct {
	store        *store.Store
	deviceGroups []string
	trustedClock func() time.Time

	// mutex guards a summary of the entries up to indexedSequence. Readers bring
	// it up to date, so it never delays a sync.
	mutex           sync.Mutex
	indexedSequence uint64
	newestIssuedAt  int64
	// latestSequences has at most one element for each subject in the log and
	// each group of the device.
	latestSequences map[subjectKey]uint64
	// abandoned holds the orders that the summary leaves out.
	abandoned map[record.OrderID]bool
}

type subjectKey struct{ subject, group string }

// NewLog returns the view for a device that belongs to deviceGroups.
// trustedClock is nil unless the operator has declared the clock correct.
func NewLog(orderStore *store.Store, deviceGroups []string, trustedClock func() time.Time) *Log {
	return &Log{
		store: orderStore, deviceGroups: deviceGroups, trustedClock: trustedClock,
		latestSequences: map[subjectKey]uint64{},
	}
}

// SetAbandonedOrders names the orders of branches that the peer has left. They count
// as superseded, one-shot or not, and neither supersede nor expire other orders.
func (l *Log) SetAbandonedOrders(ids []record.OrderID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(ids) == 0 && len(l.abandoned) == 0 {
		return
	}
	l.abandoned = make(map[record.OrderID]bool, len(ids))
	for _, id := range ids {
		l.abandoned[id] = true
	}
	l.indexedSequence, l.newestIssuedAt = 0, 0
	clear(l.latestSequences)
}

// FindNewestIssuedAt returns the highest issue time of an order that is not abandoned, or 0.
func (l *Log) FindNewestIssuedAt() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updateSummary()
	return l.newestIssuedAt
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
		for entry := range l.store.Entries(afterSequence) {
			if entry.State != store.StateLost && !yield(l.loadPayload(l.evaluateEntry(entry, l.deviceGroups))) {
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
		for entry := range l.store.Entries(afterSequence) {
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

// ReadCurrentOrders iterates, in log order, over the order of each subject that
// targets this device, is not one-shot and is not superseded at the time of the
// call. The subject must match one of subjectPatterns, if there are any.
func (l *Log) ReadCurrentOrders(subjectPatterns []string) iter.Seq[client.Order] {
	var sequences []uint64
	l.mutex.Lock()
	l.updateSummary()
	for key := range l.latestSequences {
		if matchesSubject(subjectPatterns, key.subject) {
			latest, _ := l.findLatestEntry(key.subject, l.deviceGroups)
			sequences = append(sequences, latest.Sequence)
		}
	}
	l.mutex.Unlock()
	sort.Slice(sequences, func(a, b int) bool { return sequences[a] < sequences[b] })
	sequences = slices.Compact(sequences)
	return func(yield func(client.Order) bool) {
		for _, sequence := range sequences {
			entry, _ := l.store.GetEntry(sequence)
			if !yield(l.loadPayload(l.evaluateEntry(entry, l.deviceGroups))) {
				return
			}
		}
	}
}

// GetOrder returns the entry of the order whose ID is given in hexadecimal.
func (l *Log) GetOrder(id string) (client.Order, error) {
	entry, err := l.findEntry(id)
	if err != nil {
		return client.Order{}, err
	}
	return l.loadPayload(l.evaluateEntry(entry, l.deviceGroups)), nil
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
	orderID, err := record.ParseOrderID(id)
	if err != nil {
		return store.Entry{}, client.NewError(client.CodeInvalidRequest, "%v", err)
	}
	entry, isFound := l.store.FindEntry(orderID)
	if !isFound {
		return store.Entry{}, client.NewError(client.CodeNotFound, "order %s is not in this peer's log", orderID)
	}
	return entry, nil
}

// evaluateEntry describes entry, without its payload, for a reader that obeys
// the orders of groups, a subset of the device's groups.
func (l *Log) evaluateEntry(entry store.Entry, groups []string) client.Order {
	order := client.Order{
		Sequence: entry.Sequence, Cursor: entry.Cursor(), ID: entry.ID.String(),
		Subject: entry.Subject, Generation: entry.Generation, TargetGroups: entry.TargetGroups,
		IssuedAt: client.NewTimestamp(entry.IssuedAt), ExpiresAt: client.NewTimestamp(entry.ExpiresAt),
		DeliveredAt: client.Timestamp{Time: time.UnixMilli(entry.DeliveredAt).UTC()},
		OneShot:     entry.OneShot, Recovered: entry.Recovered,
		Targeted: (&record.Header{TargetGroups: entry.TargetGroups}).Targets(groups),
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updateSummary()
	if order.Superseded = l.abandoned[entry.ID]; !order.Superseded && !entry.OneShot {
		latest, isFound := l.findLatestEntry(entry.Subject, groups)
		order.Superseded = isFound && compareEntries(latest, entry) > 0
	}
	// Signers accept an issue time up to MaxClockSkew ahead of their clocks, so
	// without this margin its author's fast clock could expire other orders.
	provenTime := l.newestIssuedAt - record.MaxClockSkew.Milliseconds()
	if l.trustedClock != nil {
		provenTime = max(provenTime, l.trustedClock().UnixMilli())
	}
	order.Expired = entry.ExpiresAt != 0 && provenTime >= entry.ExpiresAt
	return order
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
	for entry := range l.store.Entries(l.indexedSequence) {
		l.indexedSequence = entry.Sequence
		if l.abandoned[entry.ID] {
			continue
		}
		l.newestIssuedAt = max(l.newestIssuedAt, entry.IssuedAt)
		if entry.OneShot || entry.State == store.StateLost {
			continue
		}
		if len(entry.TargetGroups) == 0 {
			l.offerLatestEntry(entry, everyGroup)
		}
		for _, group := range entry.TargetGroups {
			if slices.Contains(l.deviceGroups, group) {
				l.offerLatestEntry(entry, group)
			}
		}
	}
}

func (l *Log) offerLatestEntry(entry store.Entry, group string) {
	key := subjectKey{entry.Subject, group}
	if latest, isFound := l.store.GetEntry(l.latestSequences[key]); !isFound || compareEntries(entry, latest) > 0 {
		l.latestSequences[key] = entry.Sequence
	}
}

// findLatestEntry returns the latest order of subject that targets every device
// or one of groups. It requires l.mutex.
func (l *Log) findLatestEntry(subject string, groups []string) (latest store.Entry, isFound bool) {
	latest, isFound = l.store.GetEntry(l.latestSequences[subjectKey{subject, everyGroup}])
	for _, group := range groups {
		entry, exists := l.store.GetEntry(l.latestSequences[subjectKey{subject, group}])
		if exists && (!isFound || compareEntries(entry, latest) > 0) {
			latest, isFound = entry, true
		}
	}
	return latest, isFound
}

// compareEntries orders entries by generation, issue time and ID, which every
// peer does alike whatever the order of arrival.
func compareEntries(a, b store.Entry) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.IssuedAt, b.IssuedAt), bytes.Compare(a.ID[:], b.ID[:]))
}
