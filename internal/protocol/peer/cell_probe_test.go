package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
	"marrowbasin.example/quorumcast/internal/protocol/link"
)

// No retransmission follows the timeouts of unreliable messages, and an idle station sends nothing else.
func TestServedCellStationRecoversFromTheTimeoutsOfItsLink(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 23, 1, 1)
	f.LossRate = 0
	f.Run(2 * time.Minute)
	station := f.stations[0]
	l := station.cell.station.GetLink(f.Now())
	for f.LossRate = 1; l.IsResponsive(); {
		l.Send(link.Message{Kind: cell.KindRepair, Unreliable: true})
		f.Run(2 * l.RetransmitTimeout())
	}
	f.LossRate = 0
	f.Run(time.Minute)
	if status := station.Status(f.Now()); status.Cell.State != cell.StateServed || status.NeighborCount != 1 {
		t.Errorf("state %q and %d neighbors, expected a served station with its base", status.Cell.State, status.NeighborCount)
	}
}
