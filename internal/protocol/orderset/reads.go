package orderset

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// maxReaderCount limits the callbacks that wait for the disk. Read refuses more.
const maxReaderCount = 4096

// ErrReadBacklog means that too many reads are waiting for the disk.
var ErrReadBacklog = errors.New("too many orders are waiting to be read")

// ReadResult is a held order as it is stored, or the reason why it cannot be read.
// Its receiver may retain Envelope and Payload, and must not modify them.
type ReadResult struct {
	ID       record.OrderID
	Envelope []byte
	Payload  []byte // nil if it is inline
	Err      error
}

// ReadCallback receives the result of OrderSet.Read.
type ReadCallback func(now time.Duration, result ReadResult)

// readQueue holds the reads that the driver has not answered.
type readQueue struct {
	callbacks     map[record.OrderID][]ReadCallback // nil when empty
	callbackCount int
	queued        []record.OrderID // not with the driver
}

// Read calls callback exactly once with a held order: before it returns if no disk access is needed, and
// otherwise from HandleRead. Concurrent reads of one order share one access.
func (l *OrderSet) Read(now time.Duration, id record.OrderID, callback ReadCallback) {
	entry, found := l.index.Find(id)
	write, isUnwritten := l.writes.unwritten[id]
	switch queue := &l.reads; {
	case !found:
		callback(now, ReadResult{ID: id, Err: ErrNotHeld})
	case entry.Pruned:
		callback(now, ReadResult{ID: id, Err: ErrPruned})
	case entry.Damaged:
		callback(now, ReadResult{ID: id, Err: ErrDamaged})
	case isUnwritten:
		callback(now, l.checkRead(ReadResult{ID: id, Envelope: write.Order.Encode(), Payload: write.Payload}))
	case queue.callbackCount >= maxReaderCount:
		callback(now, ReadResult{ID: id, Err: ErrReadBacklog})
	default:
		if queue.callbacks == nil {
			queue.callbacks = make(map[record.OrderID][]ReadCallback)
		}
		if len(queue.callbacks[id]) == 0 {
			queue.queued = append(queue.queued, id)
		}
		queue.callbacks[id] = append(queue.callbacks[id], callback)
		queue.callbackCount++
	}
}

// TakeReads returns the orders that the driver must now read, and then report to HandleRead.
func (l *OrderSet) TakeReads() []record.OrderID {
	ids := l.reads.queued
	l.reads.queued = nil
	return ids
}

// HandleRead takes the result of one read from TakeReads. An error that wraps ErrPruned marks the order as pruned.
// After any other error the order is damaged, so that it is fetched again.
func (l *OrderSet) HandleRead(now time.Duration, result ReadResult) {
	queue := &l.reads
	callbacks := queue.callbacks[result.ID]
	delete(queue.callbacks, result.ID)
	queue.callbackCount -= len(callbacks)
	if queue.callbackCount == 0 {
		queue.callbacks = nil
	}
	result = l.checkRead(result)
	for _, callback := range callbacks {
		callback(now, result)
	}
}

// checkRead applies a failure to the index, and withholds an order that neighbors would ban this peer for.
func (l *OrderSet) checkRead(result ReadResult) ReadResult {
	id, err := result.ID, result.Err
	if err == nil && l.config.IsPinned != nil && l.config.IsPinned() && !l.isSignedInChain(result.Envelope) {
		err = ErrAbandonedBranch
	}
	switch entry, _ := l.index.Find(id); {
	case err == nil:
		if entry.PayloadSize <= record.MaxInlinePayloadSize {
			result.Payload = nil
		}
		return result
	case errors.Is(err, ErrPruned):
		l.MarkPruned([]record.OrderID{id})
	case errors.Is(err, ErrAbandonedBranch):
		l.DropAbandoned(append(slices.Collect(maps.Keys(l.abandoned)), id))
	case l.IsStored(id):
		l.config.Logger.Error("stored order is unreadable and will be fetched again", "order_id", id, "error", err)
		l.markDamaged([]record.OrderID{id})
	}
	return ReadResult{ID: id, Err: fmt.Errorf("read order %s: %w", id, err)}
}
