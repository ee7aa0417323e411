package checker

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

func TestStationsOfACellShareTheIdealQueue(t *testing.T) {
	// Order 0 targets the relay, and order 1 the station. They take 60 s and 40 s in an ideal queue.
	for isShared, expectedMissCount := range map[bool]int{false: 1, true: 0} {
		f := newFixture(t, nil, newPublish(1, 59_700), newPublish(1, 39_700))
		if cell := (&scenario.CellPeers{FirstStation: relayPeer, EndStation: stationPeer + 1}); isShared {
			f.plan.Peers[relayPeer].Cell, f.plan.Peers[stationPeer].Cell = cell, cell
		}
		for orderIndex, seconds := range []float64{1, 100} {
			f.plan.Orders[orderIndex].Target = scenario.Target{Kind: scenario.TargetDevice, Index: relayPeer + orderIndex}
			f.appendToLog(orderIndex, 1, entryPeer)
			f.appendToLog(orderIndex, 1, relayPeer)
			f.appendToLog(orderIndex, 100, stationPeer)
			f.handOut(orderIndex, seconds, relayPeer+orderIndex)
		}
		if missCount := f.evaluate().Groups[stationPeer].MissedCount; missCount != expectedMissCount {
			t.Errorf("shared channel %t: %d missed, expected %d", isShared, missCount, expectedMissCount)
		}
	}
}
