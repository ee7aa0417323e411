package peer

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// GetDiscounts returns the discounts of the postdated orders. The result is immutable, and a change sets
// Effects.IsEligibilityChanged no later than the write of its order.
func (p *Peer) GetDiscounts() orderset.Discounts { return p.orderSet.Index().GetDiscounts() }

// LimitIssueTime is witness.Service.LimitIssueTime. It has no side effects.
func (p *Peer) LimitIssueTime(now time.Duration, issuedAt int64) int64 {
	return p.witnesses.LimitIssueTime(now, issuedAt)
}

// EstimateWallTime is witness.Service.EstimateWallTime. It has no side effects.
func (p *Peer) EstimateWallTime(now time.Duration) (unixMilliseconds int64, isKnown bool) {
	return p.witnesses.EstimateWallTime(now)
}

func (p *Peer) isWriteHeld(order *record.VerifiedOrder) bool {
	return p.chain.IsChainUnsaved() || p.successors.IsWriteHeld(order) || p.witnesses.IsWriteHeld(order)
}

// awaitClocks applies to an order whose expiry a consumer or a publisher will ask about.
func (p *Peer) awaitClocks(now time.Duration, write orderset.Write) {
	header := write.Order.Header()
	if header.ExpiresAt != 0 && (write.Origin == orderset.OriginPublish || header.Targets(p.config.Certificate.ListTargets())) {
		p.witnesses.HandleExpiringOrder(now, header, write.Origin)
	}
}

// handleWindowChanged looks again for the seals and orders that a postdated order had pushed out of the window.
func (p *Peer) handleWindowChanged(now time.Duration) {
	p.chain.HandleWindowChanged(now)
	p.reconciler.HandleWindowChanged()
	p.handleChainChanged(now)
	for l := range p.endpoint.Links() {
		p.reconciler.Compare(now, l)
	}
}

// IsCertainlyBefore is witness.Service.IsCertainlyBefore.
func (p *Peer) IsCertainlyBefore(now time.Duration, expiresAt int64) bool {
	return p.witnesses.IsCertainlyBefore(now, expiresAt)
}

// RenewClocks is witness.Service.RenewClocks.
func (p *Peer) RenewClocks(now time.Duration, expiresAt int64) (isAwaited bool) {
	p.setTime(now)
	return p.witnesses.RenewClocks(now, expiresAt)
}

// EstimateDeliveryTime is witness.Service.EstimateDeliveryTime.
func (p *Peer) EstimateDeliveryTime(now time.Duration) (unixMilliseconds int64, isKnown bool) {
	return p.witnesses.EstimateDeliveryTime(now)
}
