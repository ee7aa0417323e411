package successor

import (
	"encoding/binary"
	"encoding/hex"
	"maps"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// A signed predecessor proves that a lower order exists, unlike a neighbor's name. So a command waits for its whole chain of
// signed predecessors, whatever their targets and whatever delays them. No link has claimed to hold those orders, so offers
// and comparisons bring them, ahead of other old orders.

const (
	// GapTimeout is how long a missing predecessor is awaited after the last progress. journal/signed-predecessors.md has the reasons.
	GapTimeout = 5 * time.Minute
	// minSweepInterval keeps gaps with different deadlines from causing one pass over all gaps each. It is also the interval
	// while a command for this device waits, since no event reports that the missing order has expired or has been listed.
	minSweepInterval = time.Second
	// gapKeyPrefix and the ID of a command are a journal key while it depends on a gap. The value is the ID prefix of its predecessor.
	gapKeyPrefix = "g/"
)

// gap is a missing order, with the known orders whose chain of signed predecessors leads to it over no other missing one.
type gap struct {
	missingPrefix uint64
	// ceiling is the missing order once its header is known, and before that an order that names it.
	ceiling  *orderset.Entry
	openedAt time.Duration
	// closedAt is wire.Never while the order is awaited.
	closedAt   time.Duration
	dependents []*dependent
	// ownCommand is any of the dependents that is a command for this device, or nil.
	ownCommand *orderset.Entry
}

type dependent struct {
	id                    record.OrderID
	gap                   *gap
	isOwnCommand, isSaved bool
}

// gapTable indexes both maps by ID prefix. The zero value is empty.
type gapTable struct {
	open       map[uint64]*gap
	dependents map[uint64]*dependent
	// closed has the gaps from whose end a wait still counts, oldest first.
	closed   []*gap
	progress progressLog
	// sweepAt is valid while a gap is open.
	sweepAt time.Duration
}

func formatGapKey(id record.OrderID) string { return gapKeyPrefix + id.String() }

// isMissing reports whether the header of an order is unknown, or it may still run at this device and is not on disk.
func (t *Tracker) isMissing(now time.Duration, prefix uint64) bool {
	entry, isKnown := t.FindHeader(prefix)
	return !isKnown || !t.config.OrderSet.IsDurable(entry.ID) && t.getOwnScope().Includes(&entry) && !entry.Tombstone &&
		t.isValid(&entry) && !t.isExpired(now, &entry)
}

func (t *Tracker) isExpired(now time.Duration, entry *orderset.Entry) bool {
	if entry.ExpiresAt == 0 {
		return false
	}
	knownTime, isKnown := t.config.GetKnownTime(now)
	return isKnown && entry.ExpiresAt <= knownTime
}

// recordPredecessor follows the verification of an order. predecessorPrefix is 0 if it has none.
func (t *Tracker) recordPredecessor(now time.Duration, order *orderset.Entry, predecessorPrefix uint64) {
	mayBeOutsideWindow := order.IssuedAt-record.MaxPredecessorAge.Milliseconds() < t.config.OrderSet.WindowStart()
	if predecessorPrefix != 0 && !mayBeOutsideWindow && t.addDependent(now, order, predecessorPrefix) && order.OneShot {
		value := binary.BigEndian.AppendUint64(nil, predecessorPrefix)
		t.config.WriteJournal(nil, wire.JournalWrite{Key: formatGapKey(order.ID), Value: value})
	}
	t.updateGap(now, order.ID.Prefix())
}

// addDependent reports whether the chain of order has a gap that was not recorded for it yet.
func (t *Tracker) addDependent(now time.Duration, order *orderset.Entry, predecessorPrefix uint64) bool {
	table := &t.gaps
	if table.dependents[order.ID.Prefix()] != nil {
		return false
	}
	g := table.findOpenGap(predecessorPrefix)
	if t.isMissing(now, predecessorPrefix) {
		g = t.findOrOpenGap(now, order, predecessorPrefix)
	} else if g == nil {
		return false
	}
	added := &dependent{id: order.ID, gap: g, isOwnCommand: order.OneShot && t.getOwnScope().Includes(order), isSaved: order.OneShot}
	if table.dependents[order.ID.Prefix()], g.dependents = added, append(g.dependents, added); added.isOwnCommand {
		g.ownCommand = order
		table.sweepAt = min(table.sweepAt, now+minSweepInterval)
		t.wakeAt(table.sweepAt)
	}
	return true
}

// findOpenGap returns the gap on which the order with prefix depends, or nil.
func (table *gapTable) findOpenGap(prefix uint64) *gap {
	if found := table.dependents[prefix]; found != nil && found.gap.closedAt == wire.Never {
		return found.gap
	}
	return nil
}

func (t *Tracker) findOrOpenGap(now time.Duration, order *orderset.Entry, missingPrefix uint64) *gap {
	table := &t.gaps
	if table.open == nil {
		table.open, table.dependents = map[uint64]*gap{}, map[uint64]*dependent{}
	}
	if len(table.open) == 0 {
		table.sweepAt = now + GapTimeout
		t.wakeAt(table.sweepAt)
	}
	if table.open[missingPrefix] == nil {
		if missing, isKnown := t.FindHeader(missingPrefix); isKnown {
			order = &missing
		}
		table.open[missingPrefix] = &gap{missingPrefix: missingPrefix, ceiling: order, openedAt: now, closedAt: wire.Never}
	}
	return table.open[missingPrefix]
}

// updateGap must follow each change of isMissing for prefix, and the arrival of its header.
func (t *Tracker) updateGap(now time.Duration, prefix uint64) {
	g := t.gaps.open[prefix]
	if g == nil {
		return
	}
	switch lower := t.gaps.findOpenGap(prefix); {
	case t.isMissing(now, prefix):
		missing, isKnown := t.FindHeader(prefix)
		if !isKnown || g.ceiling.ID == missing.ID {
			return
		}
		g.ceiling = &missing
	case lower != nil && lower != g:
		t.gaps.mergeGaps(g, lower)
	default:
		t.closeGap(now, g)
	}
	t.reportGap(g)
}

// mergeGaps makes the dependents of filled await the missing order of lower. It moves those of the smaller gap,
// so that a chain which arrives by descending rank costs linear time.
func (table *gapTable) mergeGaps(filled, lower *gap) {
	delete(table.open, filled.missingPrefix)
	larger, smaller := lower, filled
	if len(filled.dependents) > len(lower.dependents) {
		larger, smaller = filled, lower
	}
	for _, moved := range smaller.dependents {
		moved.gap = larger
	}
	larger.dependents, larger.openedAt = append(larger.dependents, smaller.dependents...), min(filled.openedAt, lower.openedAt)
	larger.missingPrefix, larger.ceiling, table.open[lower.missingPrefix] = lower.missingPrefix, lower.ceiling, larger
	if larger.ownCommand == nil {
		larger.ownCommand = smaller.ownCommand
	}
}

func (t *Tracker) closeGap(now time.Duration, g *gap) {
	delete(t.gaps.open, g.missingPrefix)
	g.closedAt, t.gaps.closed = now, append(t.gaps.closed, g)
	t.wakeAt(now + decision.LowerOrderTimeout)
	var deletions []wire.JournalWrite
	for _, released := range g.dependents {
		if released.isSaved {
			deletions = append(deletions, wire.JournalWrite{Key: formatGapKey(released.id)})
		}
	}
	if len(deletions) > 0 {
		t.config.WriteJournal(nil, deletions...)
	}
}

// reportGap causes an evaluation of the subject, since the missing order may not target this device.
func (t *Tracker) reportGap(g *gap) {
	if g.ownCommand != nil {
		t.config.OnSubjectChanged(g.ownCommand)
	}
}

// recordStoredOrder follows the append of an order to the log.
func (t *Tracker) recordStoredOrder(now time.Duration, order *orderset.Entry) {
	if len(t.gaps.open) > 0 && order.OneShot && !t.isExpired(now, order) {
		t.gaps.progress.recordArrival(now, order.IssuedAt)
	}
	t.updateGap(now, order.ID.Prefix())
}

// advanceGaps closes the gaps that have timed out, and forgets those from whose end no wait counts any more.
func (t *Tracker) advanceGaps(now time.Duration) {
	table := &t.gaps
	if len(table.open) > 0 && now >= table.sweepAt {
		t.sweepGaps(now)
	}
	for ; len(table.closed) > 0 && now >= table.closed[0].closedAt+decision.LowerOrderTimeout; table.closed = table.closed[1:] {
		for _, released := range table.closed[0].dependents {
			delete(table.dependents, released.id.Prefix())
		}
	}
	if len(table.open) > 0 {
		t.wakeAt(table.sweepAt)
	}
	if len(table.closed) > 0 {
		t.wakeAt(table.closed[0].closedAt + decision.LowerOrderTimeout)
	} else if len(table.open) == 0 {
		*table = gapTable{}
	}
}

func (t *Tracker) sweepGaps(now time.Duration) {
	table := &t.gaps
	prefixes := slices.Sorted(maps.Keys(table.open))
	for _, prefix := range prefixes {
		t.updateGap(now, prefix) // The order may have expired, or become invalid.
	}
	table.sweepAt = wire.Never
	for _, prefix := range prefixes {
		g := table.open[prefix]
		if g == nil {
			continue
		}
		switch endsAt := max(g.openedAt, table.progress.findLastArrival(g.ceiling.IssuedAt)) + GapTimeout; {
		case now >= endsAt:
			t.closeGap(now, g)
			t.reportGap(g)
		case g.ownCommand != nil:
			t.config.PrioritizeHeader(now, prefix)
			table.sweepAt = now + minSweepInterval
		default:
			table.sweepAt = min(table.sweepAt, max(endsAt, now+minSweepInterval))
		}
	}
}

// restoreGaps must follow restoreHeaders, since only the header of a command may be on disk.
func (t *Tracker) restoreGaps(now time.Duration, journal map[string][]byte) {
	var commands []*orderset.Entry
	for _, key := range slices.Sorted(maps.Keys(journal)) {
		encodedID, isGapKey := strings.CutPrefix(key, gapKeyPrefix)
		if !isGapKey {
			continue
		}
		id, _ := hex.DecodeString(encodedID) // The comparison of the keys detects an invalid ID.
		if command, isKnown := t.FindHeader(wire.NewReader(id).Uint64()); isKnown && formatGapKey(command.ID) == key {
			commands = append(commands, &command)
		} else {
			t.config.WriteJournal(nil, wire.JournalWrite{Key: key})
		}
	}
	slices.SortFunc(commands, orderset.CompareRanks)
	for _, command := range commands {
		if key := formatGapKey(command.ID); !t.addDependent(now, command, wire.NewReader(journal[key]).Uint64()) {
			t.config.WriteJournal(nil, wire.JournalWrite{Key: key})
		}
	}
}

// GetGapRank returns decision.Order.GapRank.
func (t *Tracker) GetGapRank(order *orderset.Entry) record.Rank {
	if found := t.gaps.dependents[order.ID.Prefix()]; found != nil && found.isOwnCommand && found.gap.closedAt == wire.Never {
		return found.gap.ceiling.Rank()
	}
	return record.Rank{}
}

// GetProgressTime returns decision.Order.ProgressAt: the end of the gap below order, or the start of its hold in a tunnel.
// It returns wire.Past without either.
func (t *Tracker) GetProgressTime(order *orderset.Entry) time.Duration {
	progressAt := wire.Past
	if found := t.gaps.dependents[order.ID.Prefix()]; found != nil && found.isOwnCommand && found.gap.closedAt != wire.Never {
		progressAt = found.gap.closedAt
	}
	if delayed := t.delayedOrders[order.ID.Prefix()]; delayed != nil {
		progressAt = max(progressAt, delayed.completedAt+releaseMargin)
	}
	return progressAt
}
