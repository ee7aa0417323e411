package transfer

import (
	"slices"
	"time"
)

// A publisher that fails during an upload leaves headers whose bodies nobody has. Such a body must take no memory,
// credit or rank from one that can be served, so it moves to stageStalledBody until a source shows up.
const (
	// A body without a working source stalls after cutThroughLifetime and stallAttemptCount attempts without progress.
	stallAttemptCount = 3
	// If nobody claims to hold it whole, it is given up after liveDeadline and orphanAttemptCount attempts.
	orphanAttemptCount = 12
	// stallReviewInterval is how often those conditions are checked.
	stallReviewInterval = time.Second
)

func (h holder) claimsWholeBody() bool { return h.claim != claimNone && !h.isPartial }

func (h holder) isWorking() bool {
	return h.failureCount < stalledFailureCount && h.neighbor.silentRoundCount < maxSilentRounds && h.neighbor.link.IsResponsive()
}

// hasWorkingSource reports whether a neighbor that probably has the whole body of it has not failed to serve it.
func (t *Transfer) hasWorkingSource(it *item) bool {
	return slices.ContainsFunc(t.neighbors, func(n *neighbor) bool {
		h := holder{neighbor: n}
		if known := it.findHolder(n); known != nil {
			h = *known
		}
		return (h.claimsWholeBody() || n.isAhead && !it.isLive) && h.isWorking()
	})
}

// recordProgress follows the arrival of the header of it, of a piece, or of a new source of its whole body.
func (t *Transfer) recordProgress(now time.Duration, it *item) {
	if it.progressAt = now; it.isStalled {
		it.isStalled = false
		t.requeueItem(it)
		t.wakeAt(now)
	}
}

// reviewBodies finds the bodies that have stalled, and gives up those that nobody holds.
func (t *Transfer) reviewBodies(now time.Duration) {
	s := &t.missing
	if now < s.reviewedAt+stallReviewInterval {
		return
	}
	s.reviewedAt = now
	isConnected := slices.ContainsFunc(t.neighbors, func(n *neighbor) bool { return n.link.IsResponsive() })
	bodies := slices.Concat(s.queues[stageLiveBody], s.queues[stageOldBody], s.queues[stageStalledBody])
	for _, it := range bodies {
		idleTime := now - it.progressAt
		switch {
		case !isConnected: // An outage says nothing about the sources.
			t.recordProgress(now, it)
		case idleTime < cutThroughLifetime+stallAttemptCount*t.GetAttemptTime():
		case idleTime > liveDeadline+orphanAttemptCount*t.GetAttemptTime() && t.isOrphan(it):
			t.dropItem(now, it) // An offer, a listing or a checkpoint brings it back.
		case it.isStalled != (len(bodies) > 1 && !t.hasWorkingSource(it)): // The only missing body delays no other.
			it.isStalled = !it.isStalled
			t.requeueItem(it)
		}
	}
}

// isOrphan reports whether there is no sign that any peer has the body of it.
func (t *Transfer) isOrphan(it *item) bool {
	return !slices.ContainsFunc(it.holders, holder.claimsWholeBody) && !t.hasWorkingSource(it) &&
		!t.config.Witnesses.MayHold(it.listing.Key())
}

// serveStalledBody asks for one stalled body at a time, in turn, with the credit that everything else has left.
func (p *pass) serveStalledBody() {
	queue := p.missing.queues[stageStalledBody]
	isAwaited := func(it *item) bool { return it.computeDemand().expectedCount > 0 }
	if len(queue) > 0 && p.hasCredit() && !slices.ContainsFunc(queue, isAwaited) {
		it := queue[0]
		it.retriedAt = p.now
		p.requeueItem(it)
		p.requestBody(it)
	}
}

// evictStalledBodies discards their pieces until partialBytes is at most limit.
func (t *Transfer) evictStalledBodies(limit int) {
	for _, it := range slices.Backward(t.missing.queues[stageStalledBody]) {
		if t.missing.partialBytes <= limit {
			return
		}
		t.removeRequests(it)
		t.discardBody(it)
	}
}
