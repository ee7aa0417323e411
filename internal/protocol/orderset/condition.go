package orderset

import (
	"slices"

	"marrowbasin.example/quorumcast/record"
)

// HeldIndex is Index without the damaged orders, so a comparison with another peer finds those missing.
// The result is valid until the order set changes.
func (l *OrderSet) HeldIndex() *Index {
	if l.heldIndex == nil {
		l.heldIndex = l.index.omitDamaged()
	}
	return l.heldIndex
}

// omitDamaged returns x itself if no entry is damaged.
func (x *Index) omitDamaged() *Index {
	isDamaged := func(entry Entry) bool { return entry.Damaged }
	if !slices.ContainsFunc(x.base.entries, isDamaged) && !slices.ContainsFunc(x.recent.entries, isDamaged) {
		return x
	}
	held := AdoptEntries(slices.DeleteFunc(slices.Concat(x.base.entries, x.recent.entries), isDamaged))
	held.time = x.time
	return held
}

// IsStored reports whether the whole order is on disk.
func (l *OrderSet) IsStored(id record.OrderID) bool {
	entry, isKnown := l.index.Find(id)
	return isKnown && l.IsEntryStored(&entry)
}

// IsEntryStored is IsStored for an entry of the present Index.
func (l *OrderSet) IsEntryStored(entry *Entry) bool {
	return entry.IsReadable() && l.isWritten(entry.ID)
}

// IsRewritePending reports whether the pending write of an order stores it again, and so is no delivery.
func (l *OrderSet) IsRewritePending(id record.OrderID) bool {
	_, isReplaced := l.writes.replaced[id]
	return isReplaced
}

// IsPublicationPending reports whether the pending write of an order has OriginPublish. Its entry may have another origin.
func (l *OrderSet) IsPublicationPending(id record.OrderID) bool {
	write, isUnwritten := l.writes.unwritten[id]
	return isUnwritten && write.Origin == OriginPublish
}

// insertEntry adds an accepted order. A known one keeps its entry, since a repair does not change when it arrived.
func (l *OrderSet) insertEntry(entry Entry) {
	earlier, isKnown := l.index.Find(entry.ID)
	if l.writes.evicted[entry.ID] {
		l.forgetEviction(entry.ID)
	} else if isKnown {
		if l.writes.replaced == nil {
			l.writes.replaced = map[record.OrderID]Entry{}
		}
		l.writes.replaced[entry.ID] = earlier
	}
	indexes := [...]*Index{l.index, l.HeldIndex()}
	for _, index := range slices.Compact(indexes[:]) {
		if index.Insert(entry); isKnown {
			index.setCondition([]record.OrderID{entry.ID}, false, false)
		}
	}
}

// removeEntry undoes insertEntry.
func (l *OrderSet) removeEntry(id record.OrderID) {
	l.reportChanges(id)
	if earlier, isReplaced := l.writes.replaced[id]; isReplaced {
		l.index.setCondition([]record.OrderID{id}, earlier.Pruned, earlier.Damaged)
	} else {
		l.forgetEviction(id)
		l.index.Remove(id)
	}
	l.heldIndex = nil
	l.dropCount++
}

// MarkPruned records that the bodies of ids have been deleted. The orders stay held, so they are neither
// fetched nor delivered again, but they are no longer offered to other peers. A pending write overrides that.
func (l *OrderSet) MarkPruned(ids []record.OrderID) {
	l.index.MarkPruned(slices.DeleteFunc(slices.Clone(ids), l.IsRewritePending))
	l.heldIndex = nil
	l.reportChanges(ids...)
}

// Forget removes pruned orders from before the window, unless they are being fetched again. The peer is then like one that has
// joined later. The driver must keep such an order from a second delivery.
func (l *OrderSet) Forget(ids []record.OrderID) {
	isForgotten := make(map[record.OrderID]bool, len(ids))
	for _, id := range ids {
		isForgotten[id] = true
	}
	l.index.base, l.index.recent = mergeRuns(l.index.base, &l.index.recent).copyWithout(func(entry *Entry) bool {
		return entry.Pruned && !entry.Damaged && isForgotten[entry.ID]
	}), run{}
	l.heldIndex = nil
	l.dropCount++
}

func (l *OrderSet) markDamaged(ids []record.OrderID) { l.setCondition(ids, false, true) }

func (l *OrderSet) setCondition(ids []record.OrderID, isPruned, isDamaged bool) {
	if len(ids) > 0 {
		l.index.setCondition(ids, isPruned, isDamaged)
		l.heldIndex = nil
		l.dropCount += len(ids)
		l.reportChanges(ids...)
	}
}

// SetDamaged takes all orders whose records cannot be read, and returns those that no longer must be fetched again.
// It does not change a pruned order.
func (l *OrderSet) SetDamaged(isDamaged map[record.OrderID]bool) (releasedIDs []record.OrderID) {
	var damagedIDs []record.OrderID
	for entry := range l.index.Descending(Range{To: MaxKey}) {
		switch {
		case entry.Pruned || entry.Damaged == isDamaged[entry.ID] || !l.IsDurable(entry.ID):
		case entry.Damaged:
			releasedIDs = append(releasedIDs, entry.ID)
		default:
			damagedIDs = append(damagedIDs, entry.ID)
		}
	}
	l.setCondition(damagedIDs, false, true)
	l.setCondition(releasedIDs, false, false)
	return releasedIDs
}

// RefetchPruned stops holding the pruned orders among ids, so that they are fetched and stored again.
func (l *OrderSet) RefetchPruned(ids []record.OrderID) {
	l.setCondition(slices.DeleteFunc(slices.Clone(ids), func(id record.OrderID) bool {
		entry, _ := l.index.Find(id)
		return !entry.Pruned || entry.Damaged || !l.IsDurable(id)
	}), true, true)
}

func (l *OrderSet) reportChanges(ids ...record.OrderID) {
	for _, id := range ids {
		if entry, isKnown := l.index.Find(id); isKnown && l.config.OnChanged != nil {
			l.config.OnChanged(&entry)
		}
	}
}
