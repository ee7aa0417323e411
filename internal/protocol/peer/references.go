package peer

import "marrowbasin.example/quorumcast/record"

// IsOrderReferenced reports whether the peer must go on knowing a pruned order from before the window. See orderset.OrderSet.Forget.
func (p *Peer) IsOrderReferenced(id record.OrderID) bool {
	entry, isKnown := p.orderSet.Index().Find(id)
	return isKnown && (entry.Damaged || p.orderSet.IsKept(&entry) || p.actuators.IsOrderReferenced(entry.Subject.String(), id)) ||
		p.witnesses.IsSavedPublication(id)
}
