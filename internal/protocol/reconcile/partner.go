package reconcile

import (
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A partner can make this peer send exchangeBurst digests and queries that find nothing, and then one
	// for each probe interval. Each order that it lists and that proves real earns exchangeRefund more.
	exchangeBurst  = 16
	exchangeRefund = 2
	// A witness may list maxFreeListingCount orders on one link at no cost, even if this peer refuses them.
	// Its checkpoints count only once a comparison has passed all of those.
	maxFreeListingCount = 16384

	minBackoff = time.Second
	maxBackoff = 2 * time.Minute
	// maxSoleSourceBackoff applies while no other partner has more orders. The fault may be on this peer's own link.
	maxSoleSourceBackoff = 30 * time.Second
	// maxUnavailableCount limits partner.unavailable.
	maxUnavailableCount = 16
)

// Claims is what a partner says that it holds. The zero value claims nothing.
type Claims struct {
	digest Digest // the latest that the partner sent
	// unavailable holds orders that it claims, and has pruned or did not serve.
	unavailable []ListedEntry
	// mayHaveUnlisted means that its latest comparison listed so many pruned orders that unavailable may lack some.
	mayHaveUnlisted bool
}

// GetClaims returns a copy of the claims of the partner l.
func (r *Reconciler) GetClaims(l *link.Link) Claims {
	claims := r.partners.Get(l).Claims
	claims.unavailable = slices.Clone(claims.unavailable)
	return claims
}

// partner is the state of one link.
type partner struct {
	link *link.Link

	compared       Digest // its digest when the latest comparison ended
	hasDigest      bool
	isConfirmed    bool // at some time, the partner had nothing that this peer did not know
	isAhead        bool // it held more than this peer
	isBehind       bool // it lacked orders of this peer that were not merely in flight
	isProvisional  bool // its last comparison counted missing orders as known
	hasStalled     bool
	isFinalDue     bool
	evaluateAt     time.Duration
	exchangedAt    time.Duration // last digest in either direction
	sentAt         time.Duration // last digest to the partner
	sentCount      int           // the order set's count at sentAt
	residual       residual
	exchangeBudget wire.Budget
	// refundedCount is the number of its proven listings for which exchangeBudget has been refunded.
	refundedCount int
	// freeListingCount is the number of orders in its answers that exchangeBudget was not charged for.
	freeListingCount      int
	comparison            *comparison
	backoff, backoffUntil time.Duration
	Claims

	// servedUntil is when it stops counting as a client that is comparing.
	servedUntil time.Duration
	service     *service
}

func (p *partner) isComparing() bool { return p.comparison != nil || p.evaluateAt != wire.Never }

// hasWork reports whether HandleTimer may have to act on p without a further event of its link.
func (p *partner) hasWork() bool {
	return p.isComparing() || p.isFinalDue || p.service != nil && len(p.service.refetch.dueIDs) > 0
}

// CheckInvariants returns an error if HandleTimer would skip a partner that has work. Tests and the simulator call it.
func (r *Reconciler) CheckInvariants() error {
	for l, p := range r.partners.All() {
		if p.hasWork() && r.active.Get(l) == nil {
			return fmt.Errorf("reconcile: partner %d has work, but is not active", l.Certificate().Serial)
		}
	}
	return nil
}

func (r *Reconciler) confirmPartner(p *partner) {
	if !p.isConfirmed {
		p.isConfirmed = true
		r.confirmedCount++
	}
}

// addUnavailable keeps the newest orders, since an older one may wait for the header of its successor.
func (r *Reconciler) addUnavailable(p *partner, listing ListedEntry) {
	if !slices.Contains(p.unavailable, listing) {
		p.unavailable = append(slices.DeleteFunc(p.unavailable, r.isSettled), listing)
		slices.SortStableFunc(p.unavailable, func(a, b ListedEntry) int { return b.Key().Compare(a.Key()) })
		p.unavailable = p.unavailable[:min(len(p.unavailable), maxUnavailableCount)]
	}
}

// isSettled reports whether this peer holds or has refused the order of entry, or that has left the window.
func (r *Reconciler) isSettled(entry ListedEntry) bool {
	return r.orderSet.Contains(entry.ID) || r.transfer.IsRefused(entry.ID.Prefix()) || entry.IssuedAt < r.orderSet.WindowStart()
}

// forgetUnserved drops the claims that a matching digest retracts. That of a pruned order stays: the partner omits an
// order from its digest while it fetches it again.
func (p *partner) forgetUnserved() {
	p.unavailable = slices.DeleteFunc(p.unavailable, func(entry ListedEntry) bool { return !entry.IsPruned })
}

func (r *Reconciler) setAhead(now time.Duration, p *partner, isAhead bool) {
	p.isAhead = isAhead
	r.transfer.SetAhead(now, p.link, isAhead)
}

// isUsable reports whether this peer may query p now.
func (r *Reconciler) isUsable(now time.Duration, p *partner) bool {
	return p.hasDigest && p.link.IsOpen() && !r.config.IsBlocked(p.link) && now >= p.backoffUntil
}

// refundProven rewards p for the listings that have proved real since the last call.
func (r *Reconciler) refundProven(now time.Duration, p *partner) {
	provenCount := r.transfer.CountProven(p.link)
	if provenCount > p.refundedCount {
		p.exchangeBudget.Charge(now, float64(exchangeRefund*(p.refundedCount-provenCount)))
		p.backoff = 0
	}
	p.refundedCount = provenCount
}

// backOff stops asking p for a time that doubles with each failure. Slowness is no proof, so it never bans.
func (r *Reconciler) backOff(now time.Duration, p *partner, reason string) {
	if now < p.backoffUntil {
		return
	}
	limit := maxSoleSourceBackoff
	for _, other := range r.partners.All() {
		if other != p && other.isAhead && r.isUsable(now, other) {
			limit = maxBackoff
		}
	}
	p.backoff = min(max(2*p.backoff, minBackoff), limit)
	p.backoffUntil = now + p.backoff
	r.wakeAt(now)
	r.logPartnerChange(now, p, reason)
}

// HandleSourceStalled follows transfer.Observer.HandleSourceStalled. It logs once for each link, during a catch-up.
func (r *Reconciler) HandleSourceStalled(now time.Duration, l *link.Link) {
	if p := r.partners.Get(l); p != nil && !p.hasStalled && !r.progress.isSynchronized {
		p.hasStalled = true
		r.logPartnerChange(now, p, "responses are late or missing")
	}
}

func (r *Reconciler) logPartnerChange(now time.Duration, p *partner, reason string) {
	if r.warnBudget.Take(now, 1) {
		r.config.Logger.Info("changing catch-up partner", "reason", reason,
			"serial", p.link.Certificate().Serial, "address", p.link.Address(), "backoff", p.backoff)
	}
}

// getTimeout returns the retransmission timeout of p. That is p's claim, so it counts only up to a little
// more than what this peer's other links need.
func (r *Reconciler) getTimeout(p *partner) time.Duration {
	return min(p.link.RetransmitTimeout(), r.transfer.GetAttemptTime()+time.Second)
}
