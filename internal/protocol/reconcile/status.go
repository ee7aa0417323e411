package reconcile

import (
	"cmp"
	"encoding/binary"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// A peer becomes synchronized when it lacks nothing that its partners hold, and either confirmationQuorum
	// partners have confirmed that or confirmationDelay has passed since the first did.
	confirmationQuorum = 3
	confirmationDelay  = 2 * time.Second

	// A synchronized peer that finds at most maxRecentOrders missing treats those within maxRecentAge
	// of its newest order as live orders that the push missed.
	maxRecentOrders = 16
	maxRecentAge    = 10 * time.Minute
)

// Gap is a span of issue times, in Unix milliseconds, that left the retention window while this peer was away.
// Only a comparison of heads finds the orders in force among those issued after From and before Until.
type Gap struct{ From, Until int64 }

// Status describes the progress of reconciliation.
type Status struct {
	// Synchronized is true if this peer has partners, and has everything that they are known to hold.
	Synchronized bool
	// MissingCount and MissingBytes (payloads) are estimates from the partners' unverified claims.
	MissingCount  int
	MissingBytes  int64
	TimeRemaining time.Duration
	// UnavailableCount is a lower bound on the orders that partners claim, and that they have pruned or do not serve.
	UnavailableCount int
	// LacksUnavailable means that this peer has all that it can get, and that a witness or most partners claim such orders.
	LacksUnavailable bool
	// Gap is nil unless the heads have yet to be compared after a gap.
	Gap *Gap

	// Counters since the start.
	FetchedCount, QueryCount int
	ServedBytes              int64
}

// progress tracks whether the peer is synchronized.
type progress struct {
	isSynchronized, wasSynchronized bool
	// isRecheckDue is set from a change of the chain or a seal until the comparisons that it causes have ended.
	isRecheckDue bool
	// completeUntil is the newest issue time when the peer last knew that it lacked nothing.
	completeUntil int64
	// isMarkSaved means that the saved state includes completeUntil, because the log has later orders.
	isMarkSaved bool
	confirmedAt time.Duration // of the first confirmation since the peer last had none
	gap         *Gap
	// areHeadsRepaired means that the heads have been compared since the peer was last synchronized, so that no gap remains.
	areHeadsRepaired bool

	fetchedCount, queryCount int
}

func newProgress(held *orderset.OrderSet, savedState []byte) progress {
	p := progress{completeUntil: held.NewestIssuedAt(), confirmedAt: wire.Never}
	reader := wire.NewReader(savedState)
	if gap := (Gap{From: int64(reader.Uint64()), Until: int64(reader.Uint64())}); reader.Err() == nil && gap != (Gap{}) {
		p.gap = &gap
	}
	if mark := int64(reader.Uint64()); reader.Err() == nil {
		p.completeUntil, p.isMarkSaved = min(p.completeUntil, mark), true
	}
	return p
}

func (r *Reconciler) saveProgress() {
	p := &r.progress
	gap := cmp.Or(p.gap, &Gap{})
	encoded := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(gap.From)), uint64(gap.Until))
	if p.isMarkSaved {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(p.completeUntil))
	}
	r.config.SaveState(encoded)
}

// updateMark keeps completeUntil on disk during a catch-up, which fetches the newest orders first and may be interrupted.
func (r *Reconciler) updateMark() {
	p := &r.progress
	if needsMark := p.completeUntil > 0 && p.completeUntil < r.orderSet.NewestIssuedAt(); needsMark != p.isMarkSaved {
		p.isMarkSaved = needsMark
		r.saveProgress()
	}
}

// detectGap runs after each accepted order. A live order at a synchronized peer is no evidence of a gap,
// however far it moves the window: the network has only been quiet.
func (r *Reconciler) detectGap(origin orderset.Origin) {
	p := &r.progress
	isComplete := p.isSynchronized && origin != orderset.OriginCatchUp || p.areHeadsRepaired
	if start := r.orderSet.WindowStart(); !isComplete && p.completeUntil > 0 && start > p.completeUntil {
		if p.gap == nil || *p.gap != (Gap{p.completeUntil, start}) {
			p.gap = &Gap{From: p.completeUntil, Until: start}
			r.saveProgress()
			r.config.Logger.Info("peer was away longer than the retention window, and needs a witness for the orders in force",
				"gap_from", time.UnixMilli(p.gap.From).UTC(), "gap_until", time.UnixMilli(start).UTC())
			if r.config.OnGap != nil {
				r.config.OnGap()
			}
		}
	}
	if p.isSynchronized {
		p.completeUntil = r.orderSet.NewestIssuedAt()
	}
	r.updateMark()
}

// HandleHeadsRepaired ends a gap, and prevents one during the present catch-up.
func (r *Reconciler) HandleHeadsRepaired() {
	p := &r.progress
	if p.areHeadsRepaired = !p.isSynchronized; p.gap != nil {
		p.gap = nil
		r.saveProgress()
	}
}

// isInProgress reports whether a comparison with p may still find orders. A partner that is slow, has failed
// or has used up its budget cannot keep the peer unsynchronized.
func (p *partner) isInProgress(now time.Duration) bool {
	if c := p.comparison; c != nil && c.query != nil && c.query.answer == nil && now >= c.query.overdueAt {
		return false
	}
	return p.isComparing() && p.backoff < 4*minBackoff && p.exchangeBudget.Available(now) >= 1
}

func (r *Reconciler) updateProgress(now time.Duration) {
	state := &r.progress
	isComparing := false
	for _, p := range r.active.All() {
		isComparing = isComparing || p.isInProgress(now)
	}
	state.isRecheckDue = state.isRecheckDue && isComparing
	if r.confirmedCount == 0 {
		state.isSynchronized, state.confirmedAt = false, wire.Never
		return
	}
	state.confirmedAt = min(state.confirmedAt, now)
	r.wakeAfter(now, state.confirmedAt+confirmationDelay)
	isConfirmed := r.confirmedCount >= confirmationQuorum || now >= state.confirmedAt+confirmationDelay
	switch {
	case state.isSynchronized || !isConfirmed || isComparing:
	case r.transfer.IsBehind(now): // No event reports that the last missing order has been refused.
		r.wakeAt(now + confirmationDelay/2)
	default:
		state.isSynchronized, state.wasSynchronized, state.completeUntil = true, true, r.orderSet.NewestIssuedAt()
		state.areHeadsRepaired = false
		r.updateMark()
	}
}

// assessUnavailable counts the orders that partners claim and do not serve. Nothing proves such a claim, so one
// neighbor could invent it: it is believed if a witness or most of the partners make it. An order that this peer has
// pruned itself is no gap in its log, even while it fetches that again.
func (r *Reconciler) assessUnavailable() (count int, isBelieved bool) {
	ids, claimantCount := map[record.OrderID]struct{}{}, 0
	addMissing := func(c *Claims) (isClaimant bool) {
		isClaimant = c.mayHaveUnlisted && c.digest.Until >= r.orderSet.WindowStart() &&
			c.digest.Count > r.orderSet.Index().Summarize(c.digest.getRange()).Count
		for _, listing := range c.unavailable {
			if !r.isSettled(listing) {
				entry, _ := r.orderSet.Index().Find(listing.ID)
				ids[listing.ID], isClaimant = struct{}{}, isClaimant || !entry.Pruned
			}
		}
		return isClaimant
	}
	for l, p := range r.partners.All() {
		if addMissing(&p.Claims) {
			claimantCount++
			isBelieved = isBelieved || r.config.IsWitness(l) || 2*claimantCount > r.partners.Len()
		}
	}
	if r.config.ListWitnessClaims != nil {
		for _, c := range r.config.ListWitnessClaims() {
			if addMissing(c) {
				claimantCount, isBelieved = claimantCount+1, true
			}
		}
	}
	return max(len(ids), min(claimantCount, 1)), isBelieved
}

// countUnlisted estimates the missing orders that have yet to be listed, from partners whose listings were true.
func (r *Reconciler) countUnlisted() (count int) {
	for l, p := range r.active.All() {
		if p.comparison != nil && r.transfer.CountProven(l) > 0 {
			count = max(count, p.digest.Count-r.summarizeKnown(p.digest.getRange()).Count)
		}
	}
	return count
}

// IsCaughtUp reports whether this peer has partners, and holds everything that they are known to serve.
func (r *Reconciler) IsCaughtUp(now time.Duration) bool {
	return r.progress.isSynchronized && !r.progress.isRecheckDue &&
		(!r.transfer.IsBehind(now) || r.isProvenExact(now) && r.transfer.HasOnlyOneClaimant())
}

// Status returns the current progress.
func (r *Reconciler) Status(now time.Duration) Status {
	state, missing := &r.progress, r.transfer.Status(now)
	unavailableCount, isIncomplete := r.assessUnavailable()
	status := Status{
		Synchronized:     r.IsCaughtUp(now) && !isIncomplete && state.gap == nil,
		LacksUnavailable: isIncomplete && r.IsCaughtUp(now),
		UnavailableCount: unavailableCount, Gap: state.gap,
		FetchedCount: state.fetchedCount, QueryCount: state.queryCount, ServedBytes: missing.ServedBytes,
	}
	if missing.MissingCount == 0 {
		return status
	}
	// Unlisted orders are assumed to be like the listed ones.
	status.MissingCount = missing.MissingCount + r.countUnlisted()
	scale := float64(status.MissingCount) / float64(missing.MissingCount)
	status.MissingBytes = int64(scale * float64(missing.MissingBytes))
	status.TimeRemaining = time.Duration(min(scale*float64(missing.TimeRemaining), float64(wire.Never/2)))
	return status
}

func (r *Reconciler) isProvenExact(now time.Duration) bool {
	return r.config.IsProvenExact != nil && r.config.IsProvenExact(now)
}
