package peer

import (
	"time"

	"marrowbasin.example/quorumcast/record"
)

// SetDamagedOrders reports all orders of the log that cannot be read now. The peer fetches them again.
func (p *Peer) SetDamagedOrders(now time.Duration, isDamaged map[record.OrderID]bool) {
	p.setTime(now)
	for _, id := range p.orderSet.SetDamaged(isDamaged) {
		p.transfer.CancelFetch(now, id.Prefix())
		p.witnesses.Wake(now)
		p.pending.IsEligibilityChanged = true
	}
}
