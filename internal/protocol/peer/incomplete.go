package peer

import (
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// ListIncompleteOrders returns the setpoints for this device of which only the header is known. It has no side effects.
func (p *Peer) ListIncompleteOrders() (orders []eligibility.IncompleteOrder) {
	for _, entry := range p.successors.ListHeaderOnly(orderset.Scope{Targets: p.config.Certificate.ListTargets()}) {
		if subject := entry.Subject.String(); !entry.OneShot {
			orders = append(orders, eligibility.IncompleteOrder{ID: entry.ID, Subject: subject, SubjectHash: orderset.HashSubject(subject)})
		}
	}
	return orders
}
