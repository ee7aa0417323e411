package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/broadcast"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// No later sequence number reveals the loss of a grant's last pieces, so a slow peer waited for the grant to expire.
func TestPieceCountShortensTheRepairOfLostLastPieces(t *testing.T) {
	measureLatency := func(acceptsCount bool) time.Duration {
		fleet := newTestFleet(t, 1)
		fleet.LossRate = 0
		source := fleet.addPeer(wiredClass)
		target := fleet.addPeer(narrowbandClass, source)
		target.host.Delay = 750 * time.Millisecond
		fleet.settle()
		// Every piece is lost that was granted before the first count arrived.
		lossEndsAt := wire.Never
		target.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
			switch kind {
			case broadcast.KindPiece:
				return fleet.Now() >= lossEndsAt
			case broadcast.KindPieceCount:
				lossEndsAt = min(lossEndsAt, fleet.Now()+2*target.host.Delay)
				return acceptsCount
			}
			return kind.Protocol() != wire.KindReconcile
		}
		order, start := fleet.newOrder(2048), fleet.Now()
		fleet.publishAt(order, source)
		fleet.requireDelivery(order, liveDeadline, target)
		return fleet.Now() - start
	}
	if with, without := measureLatency(true), measureLatency(false); with >= without {
		t.Errorf("latency %v with piece counts, expected less than the %v without", with, without)
	}
}
