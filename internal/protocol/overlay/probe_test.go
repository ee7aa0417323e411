package overlay

import (
	"testing"
	"time"
)

// Regression: a witness that searched for better neighbors probed the standby link of every metered peer each 20 s.
func TestSearchForNeighborsProbesNoInboundVisit(t *testing.T) {
	t.Parallel()
	for _, linkRole := range []role{rolePinned, roleInboundVisit} {
		f := newFleet(t, newScenario(2, newGroup("seed", 1, 1, wiredLink), newGroup("station", 1, 0, wiredLink)))
		f.runUntil(time.Minute)
		witness := f.nodes[0]
		if witness.links.Len() != 1 {
			t.Fatalf("%d links, expected 1", witness.links.Len())
		}
		for l, state := range witness.links.All() {
			heardAt, originalRole := l.LastHeard(), state.role
			state.role = linkRole
			witness.probeNeighbors(f.getTime() + probeInterval) // The link has been silent for long enough by then.
			state.role = originalRole
			witness.flush()
			f.runUntil(time.Minute + 500*time.Millisecond)
			if hasAnswered := l.LastHeard() > heardAt; hasAnswered != linkRole.isNeighbor() {
				t.Errorf("role %d: answered a probe: %t, expected %t", linkRole, hasAnswered, linkRole.isNeighbor())
			}
		}
	}
}
