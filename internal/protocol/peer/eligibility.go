package peer

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/record"
)

// AssessOrder is an eligibility.Assessor at time now. It has no side effects.
func (p *Peer) AssessOrder(now time.Duration, id record.OrderID, targets []string) (assessment eligibility.Assessment) {
	entry, _ := p.orderSet.Index().Find(id)
	assessment.PendingSuccessor, assessment.IsSuccessorOverdue = p.successors.FindPendingSuccessor(now, &entry, targets)
	return assessment
}

func (p *Peer) handleVerified(order *record.VerifiedOrder) {
	p.successors.HandleVerified(p.now, order)
	if p.config.OnHeaderVerified != nil {
		p.config.OnHeaderVerified(order.ID())
	}
}

func (p *Peer) handleRevoked(id record.OrderID, cause error) {
	p.successors.HandleChainChanged()
	p.finishPublications(id, cause)
}

func (p *Peer) buildWrapper(l *link.Link, orderPrefix uint64) []byte {
	return p.successors.BuildWrapper(l, orderPrefix)
}
