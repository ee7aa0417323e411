package chain

import "fmt"

// hasWork reports whether update may have to act on a link without a further message from it. Such links are in
// Synchronizer.active. A witness has thousands of others, which update skips.
func (s *Synchronizer) hasWork(state *linkState) bool {
	return state.ignoresOrders || state.isChainOnly || state.isProvisional || !state.head.isIn(s.chain) || !state.head.isIn(s.getTip()) ||
		state.awaitsRevocations || state.awaitsPage || state.needsAmendments && !s.wasHeld ||
		state.amendmentSource.hasOffer || s.claimsMoreAmendments(state) || s.hasReportWork(state)
}

func (s *Synchronizer) hasReportWork(state *linkState) bool {
	exchange, hasReports := state.reportLink, len(s.reports.held) > 0
	if exchange == nil || state.head.Generation != s.chain.Generation() {
		return hasReports && state.head.Generation == s.chain.Generation()
	}
	return hasReports && !exchange.isNotified || exchange.needsSubscription || exchange.needsRestart ||
		exchange.isSubscriber && len(s.listUnofferedReports(exchange)) > 0
}

// activateAllLinks follows a change of the chain, the certificates or the reports, which concerns every link.
func (s *Synchronizer) activateAllLinks() {
	for l, state := range s.links.All() {
		s.active.Put(l, state)
	}
}

func (s *Synchronizer) deactivateIdleLinks() {
	for l, state := range s.active.All() {
		if !s.hasWork(state) {
			s.active.Delete(l)
		}
	}
}

// CheckInvariants returns an error if update would skip a link that has work. Tests and the simulator call it.
func (s *Synchronizer) CheckInvariants() error {
	for l, state := range s.links.All() {
		if l.IsOpen() && s.hasWork(state) && s.active.Get(l) == nil {
			return fmt.Errorf("chain: the link to %d has work, but is not active: %+v", l.Certificate().Serial, *state)
		}
	}
	return nil
}
