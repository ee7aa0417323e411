package overlay

import (
	"errors"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// The clone reaches only one relay, and takes that link. The original keeps its other neighbors, so it does not take the link back.
func TestCloneThatStartsLaterGetsTheAlarmToo(t *testing.T) {
	t.Parallel()
	s := newUndeclaredScenario(newGroup("unit", 2, 0, lteMLink, "nat", "metered"))
	s.Groups[0].Count = 6
	f := newFleet(t, s)
	original, clone := f.listGroup("unit")[0], f.listGroup("unit")[1]
	f.isBlocked = func(sender, _ *node) bool { return sender == clone }
	f.runUntil(time.Minute)
	if count := original.NeighborCount(); count <= minLinkCount {
		t.Fatalf("the original has %d neighbors, expected more than %d", count, minLinkCount)
	}
	f.isBlocked = func(sender, receiver *node) bool { return sender == clone && receiver != f.nodes[0] }
	clone.device, clone.savedState = original.device, nil
	clone.start()
	f.runUntil(30 * time.Minute)
	if reporters := original.ListCloneReporters(f.getTime()); reporters == nil || clone.NeighborCount() != 1 {
		t.Fatalf("the original has the reporters %v and the clone %d neighbors, expected one each", reporters, clone.NeighborCount())
	}
	var violation error
	if clone.ListCloneReporters(f.getTime()) == nil {
		violation = errors.New("the clone has no alarm 29 minutes after its start")
	}
	knownbug.ExpectFailure(t, "R107", violation)
}
