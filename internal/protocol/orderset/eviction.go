package orderset

import (
	"cmp"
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

// selectEviction returns the order that neighbors have had the most time to fetch. A catch-up brings the newest orders
// first, so among its orders the issue time decides instead.
func (l *OrderSet) selectEviction() (id record.OrderID, isFound bool) {
	var candidates []Entry
	for _, id := range l.writes.queued {
		if entry, _ := l.index.Find(id); l.writes.isEvictable(id) {
			if !entry.IsAcceptedSinceStart { // a repair
				entry.ArrivedAt = 0
			}
			candidates = append(candidates, entry)
		}
	}
	if len(candidates) == 0 {
		return id, false
	}
	oldest := slices.MinFunc(candidates, func(a, b Entry) int { return cmp.Compare(a.ArrivedAt, b.ArrivedAt) })
	if oldest.Origin == OriginCatchUp {
		oldest = slices.MinFunc(slices.DeleteFunc(candidates, func(entry Entry) bool { return entry.Origin != OriginCatchUp }), compareEntryKeys)
	}
	return oldest.ID, true
}

func (l *OrderSet) evictOldestOrder() bool {
	queue := &l.writes
	id, isFound := l.selectEviction()
	if !isFound {
		return false
	}
	queue.remove(queue.unwritten[id])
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
