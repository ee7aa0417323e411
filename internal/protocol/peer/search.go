package peer

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// recordLatestOrder follows each accepted order. Catch-up brings the oldest one last.
func (p *Peer) recordLatestOrder(now time.Duration, write orderset.Write) {
	if write.Origin == orderset.OriginPublish {
		p.overlay.HandleOrderPublished(now)
	}
	if p.latestPrefix = 0; write.Origin != orderset.OriginCatchUp {
		p.latestPrefix = write.Order.ID().Prefix()
	}
}

// getLatestOrder returns the ID prefix of the last live order, or after a start or a catch-up, that of the newest, or 0.
func (p *Peer) getLatestOrder() uint64 {
	if p.latestPrefix != 0 {
		return p.latestPrefix
	}
	for entry := range p.orderSet.HeldIndex().Descending(orderset.Range{To: orderset.MaxKey}) {
		if !entry.Pruned && entry.IssuedAt >= p.orderSet.WindowStart() {
			return entry.ID.Prefix()
		}
		break
	}
	return 0
}

func (p *Peer) knowsOrder(prefix uint64) bool {
	return p.transfer.HasHeader(prefix) || p.transfer.IsRefused(prefix)
}
