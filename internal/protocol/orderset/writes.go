package orderset

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// MaxCatchUpBacklogBytes is the size of unwritten orders above which catch-up orders are refused.
	MaxCatchUpBacklogBytes = 8 << 20
	// maxBacklogBytes is the size of unwritten orders above which every order is refused.
	maxBacklogBytes = 12 << 20
	// writeOverheadBytes estimates the memory of a queued write, apart from its envelope and payload.
	writeOverheadBytes = 512

	minRetryDelay = time.Second
	maxRetryDelay = 10 * time.Second
	// sealTimeout after its acceptance, an order that a rotation has overtaken stops waiting for its seal page.
	sealTimeout = 30 * time.Second
)

// Origin tells how an order reached this peer.
type Origin uint8

// The origins of an order.
const (
	OriginPublish Origin = iota // handed to this peer locally
	OriginLive                  // broadcast
	OriginCatchUp               // reconciliation
)

// Write is an accepted order. Appending it to the log and syncing is its delivery.
type Write struct {
	Order   *record.VerifiedOrder
	Payload []byte // the whole payload, also if it is inline
	Origin  Origin

	isSynced bool // see HandleSynced
}

func (w *Write) estimateBytes() int {
	return len(w.Order.Encode()) + len(w.Payload) + writeOverheadBytes
}

// writeQueue holds accepted orders until they are on disk.
type writeQueue struct {
	unwritten map[record.OrderID]Write // queued or with the driver; nil when empty
	queued    []record.OrderID         // not with the driver
	byteCount int
	// replaced holds the earlier entries of the unwritten orders that were delivered before, and are being stored again.
	replaced map[record.OrderID]Entry
	// evicted holds the known orders that are neither in memory nor on disk. Those in evictedSinceWrite count as
	// pruned until a write succeeds, and then as damaged, so that they are fetched again.
	evicted           map[record.OrderID]bool
	evictedSinceWrite []record.OrderID
	evictedBytes      int64 // the payloads of evicted
	// refetchedAt holds the time of RefetchEvicted, until the order is written or evicted again.
	refetchedAt map[record.OrderID]time.Duration
	// awaitingSeal holds the orders that return to queued when a seal page arrives, and are revoked at sealExpiresAt.
	awaitingSeal  []record.OrderID
	sealExpiresAt time.Duration

	failure    error // of the latest write
	retryDelay time.Duration
	retryAt    time.Duration
}

func (q *writeQueue) add(write Write, limit int) error {
	if q.byteCount >= limit {
		if q.failure != nil {
			return fmt.Errorf("%w: %d bytes, limit %d; the last write failed: %w", ErrWriteBacklog, q.byteCount, limit, q.failure)
		}
		return fmt.Errorf("%w: %d bytes, limit %d; check the disk and try again", ErrWriteBacklog, q.byteCount, limit)
	}
	if q.unwritten == nil {
		q.unwritten = make(map[record.OrderID]Write)
	}
	q.unwritten[write.Order.ID()] = write
	q.queued = append(q.queued, write.Order.ID())
	q.byteCount += write.estimateBytes()
	return nil
}

func (q *writeQueue) remove(write Write) {
	delete(q.unwritten, write.Order.ID())
	delete(q.replaced, write.Order.ID())
	delete(q.refetchedAt, write.Order.ID())
	q.byteCount -= write.estimateBytes()
	if len(q.unwritten) == 0 {
		q.unwritten, q.replaced = nil, nil
	}
}

// TakeWrites returns the orders that the driver must now append and sync, and then report to HandleWritten.
// It returns none while delivery is held or a failed write waits for its retry. Seals and signers are checked
// once more, because the chain may have grown or changed branch since Accept.
func (l *OrderSet) TakeWrites() []Write {
	queue := &l.writes
	if len(queue.queued) == 0 || queue.retryAt != wire.Never || l.config.Authority.IsDeliveryHeld() {
		return nil
	}
	ids := queue.queued
	queue.queued = nil
	writes := make([]Write, 0, len(ids))
	for _, id := range ids {
		write := queue.unwritten[id]
		err := ErrAbandonedBranch
		if l.Chain().ContainsSigners(write.Order) {
			err = l.config.Authority.CheckSealed(write.Order.Envelope())
		}
		if errors.Is(err, ErrSealPending) {
			queue.awaitingSeal = append(queue.awaitingSeal, id)
			continue
		} else if err != nil {
			l.revoke(write, err)
			continue
		}
		if l.config.IsWriteHeld != nil && l.config.IsWriteHeld(write.Order) {
			queue.queued = append(queue.queued, id)
			continue
		}
		writes = append(writes, write)
	}
	sortSubjects(writes)
	return writes
}

// sortSubjects sorts the writes of each subject by rank, within the indexes that they occupy. The driver may deliver
// writes in parts, and a command would otherwise wait for a lower order in a later part.
func sortSubjects(writes []Write) {
	if len(writes) < 2 {
		return
	}
	getRank := func(write Write) record.Rank { return write.Order.Header().GetRank(write.Order.ID()) }
	bySubject := map[string][]Write{}
	for _, write := range slices.SortedFunc(slices.Values(writes), func(a, b Write) int { return getRank(a).Compare(getRank(b)) }) {
		subject := write.Order.Header().Subject
		bySubject[subject] = append(bySubject[subject], write)
	}
	for index, write := range writes {
		subject := write.Order.Header().Subject
		writes[index], bySubject[subject] = bySubject[subject][0], bySubject[subject][1:]
	}
}

// HandleSealChanged makes TakeWrites check the orders that wait for a seal page again.
func (l *OrderSet) HandleSealChanged() {
	l.writes.queued, l.writes.awaitingSeal = append(l.writes.awaitingSeal, l.writes.queued...), nil
}

// revoke undoes Accept, including its effect on the window.
func (l *OrderSet) revoke(write Write, cause error) {
	l.removeEntry(write.Order.ID())
	if l.writes.remove(write); len(l.writes.unwritten) == 0 {
		l.endWriteFailure() // No retry remains that could.
	}
	l.UpdateWindow()
	if l.config.OnRevoked != nil {
		l.config.OnRevoked(write.Order.ID(), cause)
	}
}

// HandleSynced may precede HandleWritten, once the records of ids are on disk and only the evidence against a restore is not.
func (l *OrderSet) HandleSynced(ids []record.OrderID) {
	for _, id := range ids {
		if !l.IsRewritePending(id) {
			l.setSynced(id, true)
		}
	}
}

func (l *OrderSet) setSynced(id record.OrderID, isSynced bool) {
	if write, isUnwritten := l.writes.unwritten[id]; isUnwritten && write.isSynced != isSynced {
		write.isSynced = isSynced
		l.writes.unwritten[id] = write
		l.reportChanges(id)
	}
}

// IsAppending reports whether HandleSynced has had the order, and HandleWritten has not.
func (l *OrderSet) IsAppending(id record.OrderID) bool { return l.writes.unwritten[id].isSynced }

// HandleWritten takes the result of writes from TakeWrites, once for each. If err is not nil, none of ids
// was delivered, and TakeWrites returns them again after a delay.
func (l *OrderSet) HandleWritten(now time.Duration, ids []record.OrderID, err error) {
	if len(ids) == 0 {
		return
	}
	if err == nil {
		// A command's wait for a lower order runs from ArrivedAt. A write that is held or repeated must not use it up.
		l.index.modifyEntries(ids, func(entry *Entry) {
			if entry.OneShot && entry.IsAcceptedSinceStart() {
				delay := int64(entry.writeDelay) + now.Milliseconds() - entry.ArrivedAt
				entry.ArrivedAt, entry.writeDelay = now.Milliseconds(), uint16(min(delay, math.MaxUint16))
			}
		})
	}
	queue := &l.writes
	for _, id := range ids {
		write, isUnwritten := queue.unwritten[id]
		switch {
		case !isUnwritten:
		case err != nil:
			l.setSynced(id, false)
			queue.queued = append(queue.queued, id)
		default:
			queue.remove(write)
			l.reportChanges(id)
		}
	}
	queue.failure = err
	if err == nil {
		l.endWriteFailure()
	} else if queue.retryAt == wire.Never {
		queue.retryDelay = min(max(2*queue.retryDelay, minRetryDelay), maxRetryDelay)
		queue.retryAt = now + queue.retryDelay
	}
}

// endWriteFailure also has the evicted orders fetched again.
func (l *OrderSet) endWriteFailure() {
	queue := &l.writes
	l.markDamaged(queue.evictedSinceWrite)
	queue.failure, queue.retryDelay, queue.evictedSinceWrite = nil, 0, nil
}

// AreWritesDelayed reports whether accepted orders may be waiting for the chain, a seal page or a retry.
func (l *OrderSet) AreWritesDelayed() bool {
	return l.writes.retryAt != wire.Never || len(l.writes.awaitingSeal)+len(l.writes.evictedSinceWrite) > 0 || l.config.Authority.IsDeliveryHeld()
}

// IsDurable reports whether the order has been delivered, and no write of it is pending. It may be pruned or damaged.
func (l *OrderSet) IsDurable(id record.OrderID) bool {
	_, isKnown := l.index.Find(id)
	return isKnown && l.isWritten(id)
}

// isWritten is IsDurable for a known order.
func (l *OrderSet) isWritten(id record.OrderID) bool {
	_, isUnwritten := l.writes.unwritten[id]
	return !isUnwritten && !l.writes.evicted[id]
}

// UnwrittenCount returns the number of held orders that are not on disk yet.
func (l *OrderSet) UnwrittenCount() int {
	return len(l.writes.unwritten) + len(l.writes.evictedSinceWrite)
}

// UndeliveredCount is UnwrittenCount plus the number of evicted orders that must be fetched again.
func (l *OrderSet) UndeliveredCount() int { return len(l.writes.unwritten) + len(l.writes.evicted) }

// AreAllDurable reports whether IsDurable is true for every known order.
func (l *OrderSet) AreAllDurable() bool { return l.UndeliveredCount() == 0 }

// UnwrittenBytes returns the memory that unwritten orders occupy, or 0 while evictions make room for further ones.
func (l *OrderSet) UnwrittenBytes() int {
	if l.writes.byteCount > 0 && l.hasDiskFailed() && !l.IsBacklogFull() {
		return 0
	}
	return l.writes.byteCount
}

// WriteFailure returns the error of the latest write, or nil if it succeeded.
func (l *OrderSet) WriteFailure() error { return l.writes.failure }

// HandleTimer ends the delay after a failed write and the wait for a seal page, if they are due.
func (l *OrderSet) HandleTimer(now time.Duration) {
	if now >= l.writes.retryAt {
		l.writes.retryAt = wire.Never
	}
	if now >= l.writes.sealExpiresAt {
		ids := l.writes.awaitingSeal
		l.writes.awaitingSeal = nil
		for _, id := range ids {
			l.revoke(l.writes.unwritten[id], ErrSealPending)
		}
	}
}

// NextDeadline returns the time at which HandleTimer must be called.
func (l *OrderSet) NextDeadline() time.Duration {
	if len(l.writes.awaitingSeal) > 0 {
		return min(l.writes.retryAt, l.writes.sealExpiresAt)
	}
	return l.writes.retryAt
}
