package overlay

import (
	"testing"
	"time"
)

// The clone reaches only one relay, and takes that link. The original has enough other neighbors.
func TestCloneThatStartsLaterGetsTheAlarmToo(t *testing.T) {
	t.Parallel()
	for seed := range int64(8) {
		s := newUndeclaredScenario(newGroup("unit", 2, 0, lteMLink, "nat", "metered"))
		s.Groups[0].Count, s.Seed = 6, seed
		f := newFleet(t, s)
		original, clone := f.listGroup("unit")[0], f.listGroup("unit")[1]
		f.isBlocked = func(sender, _ *node) bool { return sender == clone }
		f.runUntil(time.Minute)
		if count := original.NeighborCount(); count <= minLinkCount {
			t.Fatalf("seed %d: the original has %d neighbors, expected more than %d", seed, count, minLinkCount)
		}
		f.isBlocked = func(sender, receiver *node) bool { return sender == clone && receiver != f.nodes[0] }
		clone.device, clone.savedState = original.device, nil
		clone.start()
		f.runUntil(6 * time.Minute)
		for name, unit := range map[string]*node{"original": original, "clone": clone} {
			if unit.ListCloneReporters(f.getTime()) == nil || unit.NeighborCount() == 0 {
				t.Errorf("seed %d: the %s has the reporters %v and %d neighbors, expected both", seed, name, unit.ListCloneReporters(f.getTime()), unit.NeighborCount())
			}
		}
	}
}
