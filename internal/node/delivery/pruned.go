package delivery

import (
	"slices"

	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// awaitPrunedSetpoint makes a consumer wait for a current setpoint that the disk cap pruned before it was due, as before
// the consumer's creation or a change of groups. Other peers still serve it while it is in the retention window.
func (l *Log) awaitPrunedSetpoint(state *consumerState, d *decision, assess eligibility.Assessor) {
	if d.skipReason != ReasonPruned || l.config.OnPrunedAwaited == nil || d.entry.OneShot || d.isSuperseded() ||
		state.hasPassed(d.entry.Sequence) || d.entry.IssuedAt < orderset.ComputeWindowStart(l.FindNewestIssuedAt()) {
		return
	}
	if d.Hold == eligibility.HoldNone && l.wouldUndoLaterOrder(state, d.entry, assess) {
		d.skipReason = ReasonFollowedByCommand
		return
	} else if !l.config.OnPrunedAwaited(d.entry.ID) {
		return
	}
	if d.action, d.skipReason = actionWait, ""; d.Hold == eligibility.HoldNone {
		d.Hold = eligibility.HoldRepair
	}
}

// RefetchCandidate is an order that a consumer awaits, and that competes for its disk space with its pruned ones.
type RefetchCandidate struct {
	store.Entry
	// HasFailed means that the consumer awaits a retry.
	HasFailed bool
	// NeighborSerial is set if a neighbor awaits the order, and not a consumer.
	NeighborSerial uint32
}

// ListRefetchCandidates returns a list, in log order, for each consumer that awaits a pruned or refetched order: those
// orders, and the others that it can get now. It may lock the core.
func (c *Consumers) ListRefetchCandidates() (lists [][]RefetchCandidate) {
	for _, state := range c.copyStates() {
		var unpassed []RefetchCandidate
		for sequence, last := uint64(1), c.log.store.LastSequence(); sequence <= last; sequence++ {
			if !state.hasPassed(sequence) {
				entry, _ := c.log.store.GetEntry(sequence)
				unpassed = append(unpassed, RefetchCandidate{Entry: entry, HasFailed: state.Failed.contains(sequence)})
			}
		}
		needsRefetch := func(candidate RefetchCandidate) bool {
			return (candidate.State == store.StatePruned || candidate.Refetched) && c.log.isAwaitedBy(state, candidate.Sequence)
		}
		if slices.ContainsFunc(unpassed, needsRefetch) {
			lists = append(lists, slices.DeleteFunc(unpassed, func(candidate RefetchCandidate) bool {
				return !needsRefetch(candidate) &&
					(candidate.HasFailed || c.log.decideEntry(state, candidate.Sequence, c.log.config.Assess).action != actionDeliver)
			}))
		}
	}
	return lists
}

// ListPrunedCurrent returns the pruned orders of ReadCurrentOrders that are in the retention window.
func (l *Log) ListPrunedCurrent() (candidates []RefetchCandidate) {
	windowStart := orderset.ComputeWindowStart(l.FindNewestIssuedAt())
	for _, subject := range l.listSubjects(nil) {
		if entry, _ := l.findCurrentEntry(subject, l.config.Targets); entry.State == store.StatePruned && entry.IssuedAt >= windowStart {
			candidates = append(candidates, RefetchCandidate{Entry: entry})
		}
	}
	return candidates
}
