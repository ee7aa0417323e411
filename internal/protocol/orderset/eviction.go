package orderset

import (
	"slices"

	"marrowbasin.example/quorumcast/record"
)

func (l *OrderSet) hasDiskFailed() bool {
	return l.config.HasDiskFailed != nil && l.config.HasDiskFailed()
}

// isEvictable excludes a publication, of which no other peer may have a copy.
func (q *writeQueue) isEvictable(id record.OrderID) bool {
	return q.unwritten[id].Origin != OriginPublish
}

// IsBacklogFull reports whether every further order is refused with ErrWriteBacklog.
func (l *OrderSet) IsBacklogFull() bool {
	queue := &l.writes
	return queue.byteCount >= maxBacklogBytes && (!l.hasDiskFailed() || !slices.ContainsFunc(queue.queued, queue.isEvictable))
}

// prepareBacklog returns the size of the backlog at which an order from origin is refused. While the disk has failed,
// it evicts orders to stay below that.
func (l *OrderSet) prepareBacklog(origin Origin) (limit int) {
	if l.writes.byteCount >= MaxCatchUpBacklogBytes && l.hasDiskFailed() {
		for hasEvicted := true; hasEvicted && l.writes.byteCount >= maxBacklogBytes; {
			hasEvicted = l.evictOldestOrder()
		}
	} else if origin == OriginCatchUp {
		return MaxCatchUpBacklogBytes
	}
	return maxBacklogBytes
}

func (l *OrderSet) evictOldestOrder() (isFound bool) {
	queue := &l.writes
	var oldest Write
	for _, id := range queue.queued {
		if write := queue.unwritten[id]; queue.isEvictable(id) && (!isFound || write.Order.Header().IssuedAt < oldest.Order.Header().IssuedAt) {
			oldest, isFound = write, true
		}
	}
	if !isFound {
		return false
	}
	id := oldest.Order.ID()
	queue.remove(oldest)
	if queue.evicted == nil {
		queue.evicted = map[record.OrderID]bool{}
	}
	queue.queued, queue.evicted[id], queue.evictedSinceWrite = deleteID(queue.queued, id), true, append(queue.evictedSinceWrite, id)
	l.MarkPruned([]record.OrderID{id})
	return true
}

func (q *writeQueue) forgetEviction(id record.OrderID) {
	delete(q.evicted, id)
	q.evictedSinceWrite = deleteID(q.evictedSinceWrite, id)
}

func deleteID(ids []record.OrderID, id record.OrderID) []record.OrderID {
	return slices.DeleteFunc(ids, func(other record.OrderID) bool { return other == id })
}
