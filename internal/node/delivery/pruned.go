package delivery

import (
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// awaitPrunedSetpoint makes a consumer wait for a current setpoint that the disk cap pruned before it was due, as before
// the consumer's creation or a change of groups. Other peers still serve it while it is in the retention window.
func (l *Log) awaitPrunedSetpoint(state *consumerState, d *decision) {
	if d.skipReason != ReasonPruned || l.config.OnPrunedAwaited == nil || d.entry.OneShot || d.isSuperseded() ||
		state.hasPassed(d.entry.Sequence) || d.entry.IssuedAt < orderset.ComputeWindowStart(l.FindNewestIssuedAt()) {
		return
	}
	if d.action, d.skipReason = actionWait, ""; d.Hold == eligibility.HoldNone {
		d.Hold = eligibility.HoldRepair
	}
	l.config.OnPrunedAwaited()
}

// ListAwaitedPruned returns the pruned orders for which a consumer waits. It may lock the core.
func (c *Consumers) ListAwaitedPruned() (ids []record.OrderID) {
	isListed := map[uint64]bool{}
	for _, state := range c.copyStates() {
		examine := func(entry store.Entry) {
			if entry.State == store.StatePruned && !isListed[entry.Sequence] &&
				c.log.decideEntry(state, entry.Sequence, c.log.config.Assess).action == actionWait {
				ids, isListed[entry.Sequence] = append(ids, entry.ID), true
			}
		}
		for sequence := range state.Deferred.iterateElements() {
			entry, _ := c.log.store.GetEntry(sequence)
			examine(entry)
		}
		for entry := range c.log.iterateEntries(state.Position) {
			examine(entry)
		}
	}
	return ids
}
