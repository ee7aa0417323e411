package peer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// Neither desk knows the other's order, and the relay passes on the command before it has the setpoint.
func TestCommandWaitsForALowerOrderThatIsPublishedAtTheSameTime(t *testing.T) {
	t.Parallel()
	for _, lifetime := range []time.Duration{0, 5 * time.Second} {
		t.Run(fmt.Sprint("lifetime ", lifetime), func(t *testing.T) {
			runSite(t, func(_ *testing.T, s *site) {
				s.LossRate = 0
				lower := s.signOrder("open", record.Header{})
				s.publishAt(s.signOrder("dose", record.Header{OneShot: true, ExpiresAt: lifetime.Milliseconds()}), s.relay)
				s.Run(60 * time.Millisecond)
				s.publishAt(lower, s.witnesses[0])
				s.expectActions(time.Second, "open", "dose")
			})
		})
	}
}

// The wait for a lower order begins when the command is on disk, however long its write has taken.
func TestDelayedWriteDoesNotShortenTheWaitForALowerOrder(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	relay := f.addPeer(wiredClass)
	station := f.addStation(cellularClass, relay)
	f.settle()
	station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != transfer.KindPiece }
	f.publishInTurn(relay, 5000, "set 40")
	station.diskError = errors.New("disk full")
	command := f.publishInTurn(relay, 0, "add 10")[0]
	f.Run(decision.LowerOrderTimeout)
	station.diskError = nil
	f.requireDelivery(command, liveDeadline, station)
	f.Run(decision.LowerOrderTimeout - time.Second)
	f.requireActions(station)
	f.Run(2 * time.Second)
	f.requireActions(station, "add 10")
}
