package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// A command that arrives on a new link, while no earlier one is heard, waits for the clock of a neighbor, for up to 5 s.
func TestCommandDoesNotWaitForTheClockOfASilentNeighbor(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		neighbor, requestCount := s.addPeer(wiredClass, s.station), 0
		neighbor.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != witness.KindTime }
		s.station.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if message.Kind == witness.KindTimeRequest {
				requestCount++
			}
			return true
		}
		s.Filter = func(from, to *virtualnet.Host, _ []byte) bool { return to != s.station.host || from == neighbor.host }
		command := s.signOrder("flush", record.Header{OneShot: true})
		s.publishAt(command, neighbor)
		s.requireDelivery(command, liveDeadline, s.station)
		s.Filter = nil
		if s.expectActions(3*time.Second, "flush"); requestCount == 0 {
			t.Error("the station has asked no neighbor for the time, expected a probe")
		}
	})
}
