package peer

import "marrowbasin.example/quorumcast/internal/protocol/eligibility"

// ListIncompleteOrders is successor.Tracker.ListIncomplete. It has no side effects.
func (p *Peer) ListIncompleteOrders() []eligibility.IncompleteOrder {
	return p.successors.ListIncomplete()
}
