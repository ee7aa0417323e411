package peer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

// AssessOrder is an eligibility.Assessor at time now. It has no side effects.
func (p *Peer) AssessOrder(now time.Duration, id record.OrderID, targets []string) (assessment eligibility.Assessment) {
	if p.witnesses.IsSnapshotOpen() {
		return eligibility.Assessment{Hold: eligibility.HoldSnapshotOpen}
	}
	entry, isHeld := p.orderSet.Index().Find(id)
	if !isHeld || p.config.IsBranchUnknown {
		if !slices.Contains(p.chain.ListAbandonedOrders(), id) {
			assessment.Hold = eligibility.HoldRepair
		}
		return assessment
	}
	for _, order := range p.ListSubjectOrders(entry.Subject.String(), targets, record.MaxRank) {
		if !entry.OneShot && order.CanSupersede(&entry) && !p.orderSet.IsDurable(order.ID) {
			assessment.PendingSuccessor, assessment.IsSuccessorOverdue = order.ID, p.successors.IsOverdue(now, order.ID)
		}
	}
	assessment.History, assessment.Hold = p.witnesses.AssessHistory(&entry)
	assessment.MissingCommand = p.witnesses.AssessLaterCommands(&entry)
	assessment.IsInquiryOpen = assessment.Hold == eligibility.HoldSnapshotListing && p.witnesses.HasInquiry(id)
	if entry.Damaged && !entry.Pruned && assessment.Hold == eligibility.HoldNone && entry.IssuedAt >= p.orderSet.WindowStart() { // No peer lists an older one.
		assessment.Hold = eligibility.HoldRepair
	}
	if assessment.Hold == eligibility.HoldNone && (p.chain.IsOmittedFromSeal(&entry) || p.chain.IsSealAwaited(&entry)) {
		assessment.Hold = eligibility.HoldUnsealed
	}
	if assessment.Hold == eligibility.HoldNone && p.isSuccessorBeingPublished(&entry, targets) {
		assessment.Hold = eligibility.HoldPublication
	}
	var isClockAwaited bool
	assessment.Expiry, isClockAwaited = p.witnesses.AssessExpiry(now, &entry)
	assessment.IsExpirySuspected = assessment.Expiry == eligibility.ExpiryUnknown && !isClockAwaited && p.witnesses.IsExpiredByAnyClock(now, &entry)
	assessment.IsNewestDoubted = isClockAwaited && p.witnesses.IsDoubting(now) || p.witnesses.IsNewestTimeOutvoted(now, &entry)
	if isClockAwaited && assessment.Hold == eligibility.HoldNone {
		assessment.Hold = eligibility.HoldClock
	}
	isCounterAwaited := p.witnesses.IsCounterAwaited(now, entry.OneShot)
	if assessment.Hold == eligibility.HoldNone && isCounterAwaited {
		assessment.Hold = eligibility.HoldCounter
	}
	if assessment.Hold == eligibility.HoldNone && !entry.Pruned && p.reconciler.AwaitsBacklog(now, &entry) {
		assessment.Hold = eligibility.HoldBacklog
	}
	assessment.IsTimedHoldMasked = assessment.Hold == eligibility.HoldUnsealed && (isClockAwaited || isCounterAwaited)
	return assessment
}

func (p *Peer) handleVerified(order *record.VerifiedOrder) {
	p.successors.HandleVerified(p.now, order)
	p.witnesses.HandleHeaderVerified(order)
	p.witnesses.HandleIssueTime(p.now, order.Header())
	p.witnesses.WakeWaiters(p.now)
	p.checkpoints.HandleVerified(p.now, order)
	if p.config.OnHeaderVerified != nil {
		p.config.OnHeaderVerified(order.ID())
	}
}

// IsValidByClocks reports whether most of the clocks, and at least two, are within the lifetime of a held order that can expire.
func (p *Peer) IsValidByClocks(now time.Duration, id record.OrderID) bool {
	entry, isHeld := p.orderSet.Index().Find(id)
	_, isDecisive := p.witnesses.CountClocksInLifetime(now, &entry)
	return isHeld && isDecisive
}
