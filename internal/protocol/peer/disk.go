package peer

import (
	"cmp"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// SetDamagedOrders reports all orders of the log that cannot be read now. The peer fetches them again.
func (p *Peer) SetDamagedOrders(now time.Duration, isDamaged map[record.OrderID]bool) {
	p.setTime(now)
	for _, id := range p.orderSet.SetDamaged(isDamaged) {
		p.transfer.CancelFetch(now, id.Prefix())
		p.witnesses.Wake(now)
	}
}

// findDiskFailure is the one source of that condition for the status, the receipts and relaying.
func (p *Peer) findDiskFailure() (err error) {
	if p.config.FindDiskFailure != nil {
		err = p.config.FindDiskFailure()
	}
	return cmp.Or(err, p.orderSet.WriteFailure(), p.chain.GetSaveFailure())
}

// canVouch reports whether a checkpoint of this peer would mean anything: it knows its branch, and still takes new orders.
func (p *Peer) canVouch() bool {
	isChainStuck := p.chain.IsDeliveryHeld() && p.findDiskFailure() != nil
	return !p.config.IsBranchUnknown && !isChainStuck && !p.orderSet.IsBacklogFull()
}

// HandleDiskStalled reports that the pending writes have not returned in time. Their results must still follow.
func (p *Peer) HandleDiskStalled(now time.Duration, err error) {
	p.setTime(now)
	p.chain.HandleSaveStalled(now, err)
}

// GetSavedChain returns the chain on disk, which is shorter than Chain while the write of a rotation fails.
func (p *Peer) GetSavedChain() *record.Chain { return p.chain.GetSavedChain() }
