package knowntime

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

const (
	// epoch is the true time at the monotonic time 0.
	epoch = 1_800_000_000_000
	unset = -epoch * time.Millisecond
	hour  = time.Hour
)

type testDevice struct {
	*Clock
	now, offset    time.Duration
	isSynchronized bool
}

func newTestDevice(now, offset time.Duration, isSynchronized bool, witnesses Witnesses) *testDevice {
	d := &testDevice{now: now, offset: offset, isSynchronized: isSynchronized}
	d.Clock = New(now, Sources{
		WallClock:               func(now time.Duration) int64 { return epoch + (now + d.offset).Milliseconds() },
		IsWallClockSynchronized: func() bool { return d.isSynchronized },
	}, rand.New(rand.NewPCG(1, 1)))
	d.SetWitnesses(now, witnesses)
	return d
}

// ask takes the answer of a witness whose clock is wrong by offset.
func (d *testDevice) ask(index int, offset, uplinkDelay, downlinkDelay time.Duration) bool {
	sentAt := d.now
	d.now += uplinkDelay + downlinkDelay
	return d.AddSample(d.now, sentAt, [32]byte{byte(index + 1)}, fmt.Sprint("witness-", index),
		uint64(epoch+(sentAt+uplinkDelay+offset).Milliseconds()), 0)
}

func (d *testDevice) requireTime(t *testing.T, offset, maxWidth time.Duration) {
	t.Helper()
	known, expected := d.GetTime(d.now), epoch+(d.now+offset).Milliseconds()
	if !known.IsKnown || known.Earliest > expected || known.Latest < expected ||
		known.Latest-known.Earliest > maxWidth.Milliseconds() {
		t.Fatalf("time %+v, expected an interval of at most %v around %d", known, maxWidth, expected)
	}
}

func TestTimeIsThatOfTheOnlyLargestSet(t *testing.T) {
	type offsets = []time.Duration
	for name, test := range map[string]struct {
		own                time.Duration
		answers            offsets
		witnesses          Witnesses
		isSynchronized     bool
		isKnown, isAsking  bool
		expected           time.Duration
		expectedWrongCount int
	}{
		"own clock alone":            {witnesses: Witnesses{Count: 3}, isAsking: true},
		"synchronized clock alone":   {witnesses: Witnesses{Count: 3}, isSynchronized: true, isKnown: true, isAsking: true},
		"synchronized but unset":     {own: unset, witnesses: Witnesses{Count: 3}, isSynchronized: true, isAsking: true},
		"own clock and one of three": {answers: offsets{0}, witnesses: Witnesses{Count: 3}, isKnown: true, isAsking: true},
		"synchronized and one":       {answers: offsets{0}, witnesses: Witnesses{Count: 3}, isSynchronized: true, isKnown: true},
		"own clock and two of three": {answers: offsets{0, 0}, witnesses: Witnesses{Count: 3}, isKnown: true},
		"own clock 4 s slow":         {own: -4 * time.Second, answers: offsets{0, 0}, witnesses: Witnesses{Count: 3}, isKnown: true},
		"unset and one of three":     {own: unset, answers: offsets{0}, witnesses: Witnesses{Count: 3}, isAsking: true},
		"unset and two of three":     {own: unset, answers: offsets{0, 0}, witnesses: Witnesses{Count: 3}, isKnown: true},
		"unset and the only witness": {own: unset, answers: offsets{0}, witnesses: Witnesses{Count: 1}, isKnown: true},
		"unset clocks agree":         {own: unset, answers: offsets{unset, unset}, witnesses: Witnesses{Count: 2}},
		"one against one":            {own: hour, answers: offsets{0}, witnesses: Witnesses{Count: 1}, expectedWrongCount: 1},
		"two against two":            {own: hour, answers: offsets{hour, 0, 0}, witnesses: Witnesses{Count: 3}, expectedWrongCount: 2},
		"kernel breaks a tie": {
			answers: offsets{hour, hour, 0}, witnesses: Witnesses{Count: 3}, isSynchronized: true, isKnown: true, expectedWrongCount: 2,
		},
		"synchronized clock is outvoted": {
			own: hour, answers: offsets{0, 0, 0}, witnesses: Witnesses{Count: 3}, isSynchronized: true, isKnown: true,
			expectedWrongCount: 1,
		},
		"one witness a century ahead": {
			own: unset, answers: offsets{100 * 8760 * hour, 0, 0}, witnesses: Witnesses{Count: 3}, isKnown: true, expectedWrongCount: 1,
		},
		"most clocks wrong alike": {
			answers: offsets{hour, hour, hour}, witnesses: Witnesses{Count: 3}, isKnown: true, expected: hour, expectedWrongCount: 1,
		},
		"neighbors against the own clock": {
			answers: offsets{hour, hour}, witnesses: Witnesses{Count: 2, AreNeighbors: true}, expectedWrongCount: 2,
		},
		"neighbor with the own clock": {answers: offsets{0}, witnesses: Witnesses{Count: 1, AreNeighbors: true}, isKnown: true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newTestDevice(0, test.own, test.isSynchronized, test.witnesses)
			for index, offset := range test.answers {
				d.ask(index, offset, 20*time.Millisecond, 20*time.Millisecond)
			}
			if _, isAsking := d.GetRound(); d.GetTime(d.now).IsKnown != test.isKnown || isAsking != test.isAsking {
				t.Fatalf("time %+v and isAsking %v, expected IsKnown %v and %v", d.GetTime(d.now), isAsking, test.isKnown, test.isAsking)
			} else if test.isKnown {
				d.requireTime(t, test.expected, 50*time.Millisecond)
			}
			if wrongClocks := d.ListWrongClocks(d.now); len(wrongClocks) != test.expectedWrongCount {
				t.Errorf("wrong clocks %+v, expected %d", wrongClocks, test.expectedWrongCount)
			}
		})
	}
}

// Each start has other delays, and one clock of its own choice that is wrong by any amount.
func TestNoStartIsDatedAtOrBeforeAPassedIssueTime(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	drawDuration := func(limit time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(limit >> random.IntN(12))))
	}
	startDevice := func(now time.Duration) *testDevice {
		offsets := make([]time.Duration, 4)
		offsets[random.IntN(len(offsets))] = drawDuration(time.Minute) * time.Duration(1-2*random.IntN(2))
		d := newTestDevice(now, offsets[3], offsets[3] == 0 && random.IntN(2) == 0, Witnesses{Count: 3})
		for _, index := range random.Perm(3)[:1+random.IntN(3)] {
			d.ask(index, offsets[index], drawDuration(8*time.Second), drawDuration(8*time.Second))
		}
		return d
	}
	for iteration := range 10_000 {
		earlier := startDevice(0)
		startedAt := earlier.now + drawDuration(48*hour)
		passed := earlier.GetTime(startedAt)
		if date, isKnown := startDevice(startedAt).DateStart(startedAt); isKnown && passed.IsKnown && date <= passed.PassedThrough {
			t.Fatalf("iteration %d: a start is dated %d after the time %+v", iteration, date, passed)
		}
	}
}

func TestFreshCommandIsNewAndHasPassedOnAFastLink(t *testing.T) {
	for _, own := range []time.Duration{0, 4 * time.Second, -4 * time.Second, hour, unset} {
		d := newTestDevice(0, own, false, Witnesses{Count: 3})
		d.ask(0, 0, 40*time.Millisecond, 40*time.Millisecond)
		d.ask(1, 0, 40*time.Millisecond, 40*time.Millisecond)
		d.ask(2, 0, 40*time.Millisecond, 40*time.Millisecond)
		issuedAt := epoch + (200 * time.Millisecond).Milliseconds()
		if date, _ := d.DateStart(0); date > issuedAt || d.GetTime(200*time.Millisecond).PassedThrough < issuedAt {
			t.Errorf("own offset %v: start dated %d and time %+v, expected both to admit %d",
				own, date, d.GetTime(200*time.Millisecond), issuedAt)
		}
	}
}

func TestForwardStepIsAStartAndVoidsEarlierRequests(t *testing.T) {
	d := newTestDevice(0, 0, false, Witnesses{Count: 1})
	d.ask(0, 0, time.Millisecond, time.Millisecond)
	d.now, d.offset = time.Second, 900*time.Millisecond
	if step := d.Observe(d.now); step != 0 {
		t.Fatalf("step %v, expected 0", step)
	}
	d.requireTime(t, d.offset, time.Second)
	d.offset = hour
	if !d.HasStepped(d.now) || d.Observe(d.now) != hour || d.GetTime(d.now).IsKnown {
		t.Fatalf("time %+v after a suspension, expected a step and an unknown time", d.GetTime(d.now))
	}
	if d.AddSample(d.now, d.now-time.Millisecond, [32]byte{1}, "witness", epoch, 0) {
		t.Fatal("an answer from before the suspension counts")
	}
	d.ask(0, hour, time.Millisecond, time.Millisecond)
	d.requireTime(t, hour, 10*time.Millisecond)
}

func TestBackwardStepKeepsTheTimeOfTheWitnesses(t *testing.T) {
	d := newTestDevice(0, 0, false, Witnesses{Count: 3})
	d.ask(0, 0, time.Millisecond, time.Millisecond)
	d.ask(1, 0, time.Millisecond, time.Millisecond)
	d.now, d.offset = time.Second, -hour
	if step := d.Observe(d.now); step != 0 || !d.NeedsSample([32]byte{1}) {
		t.Fatalf("step %v, expected 0 and a new round", step)
	}
	d.requireTime(t, 0, 10*time.Millisecond)
}

func TestTwoWitnessesOutvoteTheDeviceOnlyAfterAWaitForTheThird(t *testing.T) {
	d := newTestDevice(0, hour, false, Witnesses{Count: 3})
	d.ask(0, 0, time.Millisecond, time.Millisecond)
	d.ask(1, 0, time.Millisecond, time.Millisecond)
	if d.GetTime(d.now).IsKnown || d.NextDeadline() != d.now+disputeTimeout {
		t.Fatalf("time %+v, expected none for %v", d.GetTime(d.now), disputeTimeout)
	}
	d.now = d.NextDeadline()
	d.SetWitnesses(d.now, d.witnesses)
	d.requireTime(t, 0, 10*time.Millisecond)
}

func TestSlowAnswerCannotWidenTheInterval(t *testing.T) {
	d := newTestDevice(0, 0, false, Witnesses{Count: 1})
	if d.ask(0, 0, MaxRoundTrip, time.Millisecond) {
		t.Fatalf("an answer after %v counts", d.now)
	}
}

func TestCorrectionIsCountedAcrossATie(t *testing.T) {
	d := newTestDevice(0, hour, true, Witnesses{Count: 3})
	d.isSynchronized, d.now = false, time.Second
	d.Observe(d.now)
	for index := range 3 {
		d.ask(index, 0, time.Millisecond, time.Millisecond)
	}
	if _, correctionCount := d.GetRevision(); correctionCount != 1 {
		t.Fatalf("correction count %d, expected 1", correctionCount)
	}
}

func TestRefreshIntervalDependsOnTheClockAndTheLink(t *testing.T) {
	for _, test := range []struct {
		isSynchronized, isCostly bool
		expected                 time.Duration
	}{{false, false, shortRefreshInterval}, {true, false, longRefreshInterval}, {false, true, longRefreshInterval}} {
		d := newTestDevice(0, 0, test.isSynchronized, Witnesses{Count: 1, AreCostly: test.isCostly})
		d.ask(0, 0, time.Millisecond, time.Millisecond)
		deadline := d.NextDeadline()
		if d.SetWitnesses(deadline, d.witnesses); deadline < test.expected/2 || deadline > test.expected*2 ||
			!d.NeedsSample([32]byte{1}) {
			t.Errorf("%+v: no round at the deadline %v", test, deadline)
		}
	}
}

// Both clocks of a resumed snapshot have missed an hour.
func TestWitnessesThatMoveTheTimeForwardCauseAStart(t *testing.T) {
	for offset, isStart := range map[time.Duration]bool{hour: true, time.Second: false, -hour: false} {
		d := newTestDevice(0, 0, true, Witnesses{Count: 3})
		d.ask(0, 0, time.Millisecond, time.Millisecond)
		d.now += time.Minute
		d.BeginRound(d.now)
		for index := range 3 {
			d.ask(index, offset, time.Millisecond, time.Millisecond)
		}
		if hasStepped, step := d.HasStepped(d.now), d.Observe(d.now); hasStepped != isStart || step > 0 != isStart {
			t.Errorf("offset %v: stepped %t by %v, expected %t", offset, hasStepped, step, isStart)
		}
		for index := range 3 {
			d.ask(index, offset, time.Millisecond, time.Millisecond)
		}
		if step := d.Observe(d.now); step != 0 {
			t.Errorf("offset %v: the same answers cause another step of %v, expected none", offset, step)
		}
	}
}
