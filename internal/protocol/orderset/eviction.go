package orderset

import (
	"cmp"
	"slices"
	"time"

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
			if !entry.IsAcceptedSinceStart() { // a repair
				entry.ArrivedAt = 0
			}
			if refetchedAt, isRefetched := l.writes.refetchedAt[id]; isRefetched {
				entry.setArrival(refetchedAt, OriginLive)
			}
			candidates = append(candidates, entry)
		}
	}
	if len(candidates) == 0 {
		return id, false
	}
	oldest := slices.MinFunc(candidates, func(a, b Entry) int { return cmp.Compare(a.ArrivedAt, b.ArrivedAt) })
	if oldest.HasOrigin(OriginCatchUp) {
		oldest = slices.MinFunc(slices.DeleteFunc(candidates, func(entry Entry) bool { return !entry.HasOrigin(OriginCatchUp) }), compareEntryKeys)
	}
	return oldest.ID, true
}

func (l *OrderSet) evictOldestOrder() bool {
	queue := &l.writes
	id, isFound := l.selectEviction()
	if !isFound {
		return false
	}
	queue.evictedBytes += int64(len(queue.unwritten[id].Payload))
	queue.remove(queue.unwritten[id])
	if queue.evicted == nil {
		queue.evicted = map[record.OrderID]bool{}
	}
	queue.queued, queue.evicted[id], queue.evictedSinceWrite = deleteID(queue.queued, id), true, append(queue.evictedSinceWrite, id)
	l.MarkPruned([]record.OrderID{id})
	return true
}

// IsEvicted reports whether the order is neither in memory nor on disk, and is not being fetched again.
func (l *OrderSet) IsEvicted(id record.OrderID) bool {
	if !l.writes.evicted[id] {
		return false
	}
	entry, _ := l.index.Find(id)
	return entry.Pruned
}

// RefetchEvicted has the evicted orders among ids fetched again for a neighbor, although the disk still fails.
// They then stay in memory as long as a new order.
func (l *OrderSet) RefetchEvicted(now time.Duration, ids []record.OrderID) {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id record.OrderID) bool { return !l.IsEvicted(id) })
	for _, id := range ids {
		if l.writes.refetchedAt == nil {
			l.writes.refetchedAt = map[record.OrderID]time.Duration{}
		}
		l.writes.refetchedAt[id] = now
	}
	l.markDamaged(ids)
}

// ListRefetchingEvicted returns the newest evicted orders that are being fetched again, at most limit.
func (l *OrderSet) ListRefetchingEvicted(limit int) (entries []Entry) {
	for id := range l.writes.evicted {
		if entry, _ := l.index.Find(id); entry.Damaged {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, compareEntryKeys)
	return entries[max(len(entries)-limit, 0):]
}

// EstimateWriteBytes returns about the memory that the order of entry takes until it is written.
func EstimateWriteBytes(entry *Entry) int { return int(entry.PayloadSize) + 2*writeOverheadBytes }

// GetEvictedBytes returns the size of the payloads that this peer serves only after RefetchEvicted.
func (l *OrderSet) GetEvictedBytes() int64 { return l.writes.evictedBytes }

// forgetEviction requires the order's entry in the index.
func (l *OrderSet) forgetEviction(id record.OrderID) {
	q := &l.writes
	if entry, _ := l.index.Find(id); q.evicted[id] {
		q.evictedBytes -= int64(entry.PayloadSize)
	}
	delete(q.evicted, id)
	q.evictedSinceWrite = deleteID(q.evictedSinceWrite, id)
}

func deleteID(ids []record.OrderID, id record.OrderID) []record.OrderID {
	return slices.DeleteFunc(ids, func(other record.OrderID) bool { return other == id })
}
