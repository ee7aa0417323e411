package overlay

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// Relays that found each other did not consider themselves scarce, and left peers behind NAT without any link.
func TestFewRelaysAdmitMorePeersThanTheyHaveSlots(t *testing.T) {
	t.Parallel()
	f := newFleet(t, newScenario(200, newGroup("relay", 8, 8, scenario.NewLink(500, 8000, 10)), newGroup("station", 400, 0, cellularLink, "symmetric")))
	f.runUntil(0)
	f.requireConnected(f.nodes)
}
