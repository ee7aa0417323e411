package fence

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func TestTokenWithOtherGroupsHidesThePassedRankAfterARestart(t *testing.T) {
	tracker, _ := newTracker(0, State{}, 1)
	tracker.HandleOtherCertificate()
	tracker, _ = newTracker(time.Minute, tracker.GetState(), 1)
	inputs := Inputs{Witnesses: three, IsConfirmed: true}
	if rank := advance(tracker, time.Minute, inputs, passTo(5), passTo(5)).PassedRank; rank != record.MaxRank {
		t.Errorf("passed rank %v before all heads, expected the highest", rank)
	}
	if advance(tracker, time.Minute, inputs, done, done).IsFenceOpen || tracker.GetState().NeedsAllHeads {
		t.Errorf("state %+v after all heads, expected a closed fence", tracker.GetState())
	}
}

// A clock of one boot says nothing about the time of an earlier one, so the date errs on the side that repeats no command.
func TestFenceIsDatedByTheStartThatFoundTheEmptyDisk(t *testing.T) {
	tracker, _ := newTracker(0, State{}, 1)
	tracker, _ = newTracker(time.Hour, tracker.GetState(), 1)
	date := advance(tracker, time.Hour, Inputs{Witnesses: three, IsConfirmed: true}, done, done).Fence.Time
	var violation error
	if date < epoch {
		t.Fatalf("the fence has the date %d, expected at least %d", date, int64(epoch))
	} else if date > epoch+5000 {
		violation = fmt.Errorf("the fence covers %d ms after the loss of the disk", date-epoch)
	}
	knownbug.ExpectFailure(t, "B1009", violation)
}
