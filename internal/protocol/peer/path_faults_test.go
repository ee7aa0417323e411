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

// testGapSurvivesFault applies fault while the station has only the last commands of a batch.
func testGapSurvivesFault(t *testing.T, fault func(f *pathFleet)) {
	t.Parallel()
	f := newLinkPath(t, 1)
	f.LossRate = 0
	commands, texts := f.newCommandBatch(4)
	f.requirePublications(f.source, commands[2:]...)
	f.requireDeliveries(commands[2:], time.Second, f.station)
	f.Run(time.Second)
	fault(f)
	f.requirePublications(f.source, commands[:2]...)
	f.Run(liveDeadline)
	f.requireActions(f.station, texts...)
}

func TestCommandWaitsForItsPredecessorAfterARestart(t *testing.T) {
	testGapSurvivesFault(t, func(f *pathFleet) {
		f.restartStation()
		f.Run(decision.LowerOrderTimeout * 3 / 4)
	})
}

func TestOutageDoesNotEndTheWaitForAPredecessor(t *testing.T) {
	testGapSurvivesFault(t, func(f *pathFleet) {
		f.setOutage(true)
		f.Run(2 * decision.LowerOrderTimeout)
		f.setOutage(false)
	})
}

func TestCommandWithoutItsPredecessorRunsInALongOutage(t *testing.T) {
	t.Parallel()
	f := newLinkPath(t, 1)
	f.LossRate = 0
	commands, texts := f.newCommandBatch(2)
	f.publishAt(commands[1], f.source)
	f.requireDelivery(commands[1], time.Second, f.station)
	f.setOutage(true)
	f.Run(successor.GapTimeout - 2*time.Second)
	f.requireActions(f.station)
	f.Run(3 * time.Second)
	f.requireActions(f.station, texts[1])
}

func TestOutageAfterARestartDoesNotEndTheWaitForAPredecessor(t *testing.T) {
	testGapSurvivesFault(t, func(f *pathFleet) {
		f.restartStation()
		f.Run(3 * time.Second)
		f.setOutage(true)
		f.Run(2 * decision.LowerOrderTimeout)
		f.setOutage(false)
	})
}
