package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
)

// The first command arrives late in the wait of the second, and its names never come.
func TestCommandWaitsForAStoredLowerOneThatATunnelHolds(t *testing.T) {
	t.Parallel()
	f := newTunnelPath(t, 1)
	f.station.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != successor.KindNameRequest }
	commands, texts := f.newCommandBatch(2)
	f.publishAt(commands[1], f.source)
	f.Run(decision.LowerOrderTimeout / 4)
	f.setOutage(true)
	f.publishAt(commands[0], f.source)
	f.Run(decision.LowerOrderTimeout / 4)
	f.setOutage(false)
	f.requireDelivery(commands[0], time.Second, f.station)
	if !f.station.successors.AwaitsNames(commands[0].ID.Prefix()) {
		t.Fatal("the tunnel does not hold the first command")
	}
	f.Run(liveDeadline)
	f.requireActions(f.station, texts...)
}
