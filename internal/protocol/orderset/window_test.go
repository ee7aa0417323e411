package orderset

import (
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestOldOrderIsAdmittedOnceIfItIsAHeadThatThePeerKeeps(t *testing.T) {
	sign := func(target string, offset int64, isCommand bool) credentials.Order {
		return network.SignOrder(record.Header{Subject: "gate", IssuedAt: credentials.Epoch + offset, TargetGroups: []string{target}, OneShot: isCommand}, nil)
	}
	f := newFixture(t, NewEntry(sign("north", 400*day, false).Verified))
	f.config.GetKeptScope = func() Scope { return Scope{Targets: []string{"north"}} }
	command, setpoint, foreign := sign("north", 3, true), sign("north", 2, false), sign("south", 2, false)
	for _, order := range []credentials.Order{command, setpoint} { // The order that has displaced them is inside the window.
		f.expectError(f.offer(order), nil)
		f.expectError(f.offer(order), ErrDuplicate)
	}
	f.expectError(f.offer(sign("north", 1, false)), ErrTooOld)
	f.expectError(f.offer(sign("north", 1, true)), ErrTooOld)
	f.expectError(f.offer(foreign), ErrTooOld)
	f.expectError(f.Accept(0, Write{Order: foreign.Verified, Origin: OriginPublish}), nil)
	err := f.Accept(0, Write{Order: sign("south", 1, false).Verified, Origin: OriginPublish})
	if f.expectError(err, ErrTooOld); !strings.Contains(err.Error(), foreign.ID.String()) {
		t.Errorf("error %q does not name the higher order %s", err, foreign.ID)
	}
	if f.expectError(f.offer(newOrder(credentials.Epoch+440*day, 0)), nil); f.IsKept(new(NewEntry(setpoint.Verified))) {
		t.Error("a displaced head is kept after its successor has left the window")
	}
}

func TestIssueTimeMovesTheWindowOnlyUpToTheKnownTime(t *testing.T) {
	f, knownTime, isKnown := newFixture(t), int64(0), false
	f.config.GetTime = func() (int64, bool) { return knownTime, isKnown }
	const postdatedAt = credentials.Epoch + 365*day
	f.expectError(f.offer(newOrder(credentials.Epoch, 0)), nil)
	f.expectError(f.offer(newOrder(postdatedAt, 0)), nil)
	for _, step := range []struct {
		time, expectedNewest, expectedEnd int64
		isKnown, hasMovedBack             bool
	}{
		{time: 0, expectedNewest: postdatedAt, expectedEnd: 0}, // a clock that is not set
		{time: credentials.Epoch + 10*day, expectedNewest: postdatedAt, expectedEnd: credentials.Epoch + 10*day},
		{time: credentials.Epoch + 10*day, isKnown: true, expectedNewest: credentials.Epoch, expectedEnd: credentials.Epoch, hasMovedBack: true},
		{time: postdatedAt + day, isKnown: true, expectedNewest: postdatedAt, expectedEnd: postdatedAt},
	} {
		knownTime, isKnown = step.time, step.isKnown
		hasMovedBack := f.UpdateWindow()
		if f.NewestIssuedAt() != step.expectedNewest || f.WindowStart() != ComputeWindowStart(step.expectedEnd) || hasMovedBack != step.hasMovedBack {
			t.Errorf("%+v: newest issue time %d, window start %d, moved back %t", step, f.NewestIssuedAt(), f.WindowStart(), hasMovedBack)
		}
	}
}
