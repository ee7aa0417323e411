package fence

import (
	"errors"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/record"
)

const epoch = 1_800_000_000_000

var (
	three      = Witnesses{Count: 3}
	done       = Answer{IsDone: true}
	recovering = Answer{IsRecovering: true}
)

// testClock has no time while offset is 0.
type testClock struct{ offset int64 }

func (c *testClock) DateStart(at time.Duration) (int64, bool) {
	if c.offset == 0 {
		return 0, false
	}
	return c.offset + at.Milliseconds(), true
}

func newTracker(now time.Duration, saved State, logEpoch uint64) (*Tracker, *testClock) {
	clock := &testClock{epoch}
	return New(now, Config{Clock: clock, Saved: saved.Encode(), LogEpoch: logEpoch}), clock
}

// advance dates the fence, and then applies answers, as if they were for the resulting scope.
func advance(t *Tracker, now time.Duration, inputs Inputs, answers ...Answer) decision.Evidence {
	inputs.Answers = answers
	t.DateFence(now, inputs.Witnesses, len(answers), inputs.IsTimeDisputed)
	t.Advance(now, inputs)
	return t.GetEvidence(now, decision.Time{}, inputs.IsConfirmed)
}

func passTo(version int64) Answer {
	return Answer{PassedRank: record.Rank{Generation: 1, Version: version}}
}

func TestStartWaitsForTheChainAndTheRegistrationWithinBounds(t *testing.T) {
	for name, test := range map[string]struct {
		inputs       Inputs
		expected     time.Duration
		timeoutCount int
	}{
		"confirmed":      {Inputs{IsConfirmed: true}, 0, 0},
		"no witness":     {Inputs{}, MinWaitTime, 1},
		"slow link":      {Inputs{WaitTime: time.Minute}, MaxWaitTime, 1},
		"clocks differ":  {Inputs{IsConfirmed: true, IsTimeDisputed: true}, MinWaitTime, 0},
		"chain in doubt": {Inputs{IsConfirmed: true, IsChainAwaited: true}, MaxWaitTime, 0},
	} {
		tracker, _ := newTracker(0, State{}, 0)
		test.inputs.Witnesses = three
		var now time.Duration
		for tracker.IsStartAwaited() {
			now = tracker.Advance(now, test.inputs)
		}
		evidence := tracker.GetEvidence(now, decision.Time{}, false)
		if evidence.StartWaitEndedAt != test.expected || tracker.GetTimeoutCount() != test.timeoutCount ||
			evidence.Fence != (decision.Fence{}) {
			t.Errorf("%s: evidence %+v after %d timeouts, expected the end at %v and no fence",
				name, evidence, tracker.GetTimeoutCount(), test.expected)
		}
	}
}

func TestFirstLinkRenewsOnlyAWaitWithoutEvidence(t *testing.T) {
	tracker, _ := newTracker(0, State{}, 0)
	tracker.HandleFirstLink(5 * time.Second)
	tracker.HandleFirstLink(9 * time.Second)
	if deadline := tracker.Advance(9*time.Second, Inputs{Witnesses: three}); deadline != 5*time.Second+MinWaitTime {
		t.Fatalf("the wait ends at %v, expected %v after the first link", deadline, MinWaitTime)
	}
	advance(tracker, time.Minute, Inputs{Witnesses: three})
	if tracker.HandleFirstLink(time.Hour); !tracker.IsStartAwaited() {
		t.Fatal("a reconnection without a registration causes no wait")
	}
	advance(tracker, time.Hour, Inputs{Witnesses: three, IsConfirmed: true})
	if tracker.HandleFirstLink(2 * time.Hour); tracker.IsStartAwaited() {
		t.Fatal("a reconnection after the registration causes a wait")
	}
}

func TestFencePassesTheRanksOfAMajorityAndSurvivesARestart(t *testing.T) {
	tracker, _ := newTracker(0, State{LogEpoch: 1}, 2)
	inputs := Inputs{Witnesses: three, IsConfirmed: true}
	evidence := advance(tracker, 0, inputs, done)
	if evidence.Fence.Time != decision.Undated || evidence.PassedRank != record.MaxRank {
		t.Fatalf("evidence %+v after one answer, expected no date and no passed rank", evidence)
	}
	evidence = advance(tracker, time.Second, inputs, passTo(30), done, passTo(20))
	if !evidence.IsFenceOpen || evidence.PassedRank.Version != 20 || evidence.Fence != (decision.Fence{Time: epoch}) ||
		tracker.GetScope().Before != epoch {
		t.Fatalf("evidence %+v, expected an open fence at the start that has passed version 20", evidence)
	}
	evidence = advance(tracker, time.Second, inputs, done, done)
	if evidence.IsFenceOpen || evidence.IsStartAwaited || !tracker.IsRecovering() {
		t.Fatalf("evidence %+v, expected a closed fence that awaits the backlog", evidence)
	}
	tracker, _ = newTracker(time.Hour, tracker.GetState(), 2)
	if evidence = advance(tracker, time.Hour, inputs); !evidence.IsFenceOpen || evidence.Fence.Time != epoch {
		t.Fatalf("evidence %+v after a restart before the backlog, expected the same fence, open", evidence)
	}
	inputs.IsCaughtUp = true
	advance(tracker, time.Hour, inputs, done, done)
	tracker, _ = newTracker(2*time.Hour, tracker.GetState(), 2)
	evidence = advance(tracker, 2*time.Hour, inputs)
	if evidence.IsFenceOpen || tracker.IsRecovering() || !errors.Is(tracker.Close(), ErrNotRecovering) {
		t.Fatalf("evidence %+v after the recovery, expected a closed fence", evidence)
	}
}

func TestUndatedFenceIsDatedByTheFirstStartThatKnowsTheTime(t *testing.T) {
	tracker, clock := newTracker(0, State{}, 1)
	clock.offset = 0
	inputs := Inputs{Witnesses: three, IsCaughtUp: true}
	if evidence := advance(tracker, 0, inputs, done, done); evidence.IsFenceOpen || evidence.Fence.Time != decision.Undated {
		t.Fatalf("evidence %+v, expected a passed and undated fence", evidence)
	}
	if IsRecoveryPending(1, map[string][]byte{JournalKey: tracker.GetState().Encode()}) {
		t.Fatal("the saved state is recovering, although the log has the backlog")
	}
	scope := tracker.GetScope()
	clock.offset = epoch
	if tracker.DateFence(time.Second, three, 2, false); tracker.GetScope().Round == scope.Round ||
		!tracker.GetEvidence(0, decision.Time{}, true).IsFenceOpen {
		t.Fatal("the witnesses are not asked for the orders before the fence time")
	}
	tracker, _ = newTracker(time.Hour, State{LogEpoch: 1, Fence: decision.Fence{Time: decision.Undated}, IsRecovering: true}, 1)
	if evidence := advance(tracker, 2*time.Hour, inputs, done, done); evidence.Fence.Time != epoch+time.Hour.Milliseconds() {
		t.Fatalf("fence %+v, expected the date of the second start", evidence.Fence)
	}
}

func TestLaterTokenIsDatedByItsRegistration(t *testing.T) {
	tracker, _ := newTracker(0, State{Fence: decision.Fence{Time: 1, IsFirst: true}}, 0)
	inputs := Inputs{Witnesses: three, IsConfirmed: true, IsCaughtUp: true}
	tracker.HandleLaterToken(time.Minute, 2, true)
	if evidence := advance(tracker, time.Minute, inputs, done, done); evidence.Fence != (decision.Fence{Time: epoch}) {
		t.Fatalf("fence %+v, expected the date of the start", evidence.Fence)
	}
	if tracker.HandleLaterToken(2*time.Minute, epoch+1, true); tracker.IsRecovering() {
		t.Fatal("a lagging witness repeats the fence of this start")
	}
	tracker.HandleLaterToken(time.Hour, epoch+2, false)
	expected := epoch + time.Hour.Milliseconds()
	evidence := advance(tracker, time.Hour, inputs, passTo(1), passTo(1))
	if evidence.Fence.Time != expected || evidence.StartedAt != expected || !evidence.IsStartAwaited {
		t.Fatalf("evidence %+v, expected a start and a fence at %d", evidence, expected)
	}
}

func TestRestartBeforeTheRegistrationKeepsTheDateOfAFence(t *testing.T) {
	tracker, _ := newTracker(0, State{}, 1)
	if evidence := advance(tracker, 0, Inputs{Witnesses: three}); evidence.Fence.Time != decision.Undated || !tracker.IsUrgent() {
		t.Fatalf("fence %+v before any answer, expected it to be undated", evidence.Fence)
	}
	for value, expected := range map[int64]int64{epoch - 1: epoch, epoch: epoch + time.Hour.Milliseconds()} {
		restarted, _ := newTracker(time.Hour, tracker.GetState(), 1)
		if minValue := restarted.GetMinToken(decision.Time{}); minValue != epoch {
			t.Errorf("the next token may be %d, expected the fence time", minValue)
		}
		restarted.HandleLaterToken(time.Hour, value, true)
		if evidence := advance(restarted, time.Hour, Inputs{Witnesses: three}, done, done); evidence.Fence.Time != expected {
			t.Errorf("fence %+v after the token %d, expected the time %d", evidence.Fence, value, expected)
		}
	}
}

func TestFenceFollowsACorrectionOnlyInItsOwnStart(t *testing.T) {
	tracker, clock := newTracker(0, State{Fence: decision.Fence{Time: epoch - 5000}}, 1)
	advance(tracker, 0, Inputs{Witnesses: three, IsCaughtUp: true}, done, done)
	for _, test := range []struct{ offset, expected int64 }{{epoch - 9000, epoch - 4999}, {epoch + 9000, epoch + 9000}} {
		clock.offset = test.offset
		if tracker.HandleTimeCorrected(time.Minute); tracker.GetState().Fence.Time != test.expected {
			t.Fatalf("fence %+v, expected the time %d", tracker.GetState().Fence, test.expected)
		}
	}
	tracker.BeginStart(time.Hour)
	clock.offset = 1
	if tracker.HandleTimeCorrected(time.Hour); tracker.GetState().Fence.Time != epoch+9000 || !tracker.GetState().IsRecovering {
		t.Fatalf("state %+v, expected the raised fence, open", tracker.GetState())
	}
}

func TestNeverRunDeviceNeedsOneWitnessUntilATokenRefutesIt(t *testing.T) {
	tracker := New(0, Config{Clock: &testClock{epoch}, LogEpoch: 1, IsNeverRun: true})
	evidence := advance(tracker, 0, Inputs{Witnesses: three}, done)
	if evidence.IsFenceOpen || evidence.IsStartAwaited || !evidence.Fence.IsFirst {
		t.Fatalf("evidence %+v, expected a closed first fence", evidence)
	}
	tracker.HandleLaterToken(time.Second, 1, true)
	if evidence := advance(tracker, time.Second, Inputs{Witnesses: three}, done); !evidence.IsFenceOpen || evidence.Fence.IsFirst {
		t.Fatalf("evidence %+v, expected an open ordinary fence", evidence)
	}
	err := tracker.Close()
	if err != nil || tracker.GetState().IsRecovering || tracker.GetEvidence(0, decision.Time{}, false).IsFenceOpen {
		t.Fatalf("state %+v and error %v after Close, expected a closed fence", tracker.GetState(), err)
	}
}

func TestWitnessCopiesBeforeItServes(t *testing.T) {
	two, neighbors := Witnesses{Count: 2}, Witnesses{Count: 1, AreNeighbors: true}
	for name, test := range map[string]struct {
		isNeverRun, isStation bool
		now                   time.Duration
		inputs                Inputs
		answers               []Answer
		isReady, needsFleet   bool
	}{
		"both others":        {inputs: Inputs{Witnesses: two}, answers: []Answer{done, done}, isReady: true},
		"one other is down":  {now: time.Hour, inputs: Inputs{Witnesses: two, IsFleetCopied: true}, answers: []Answer{done}},
		"one other is wiped": {inputs: Inputs{Witnesses: two}, answers: []Answer{done, recovering}, needsFleet: true},
		"all wiped, fleet not back": {
			inputs: Inputs{Witnesses: two, IsFleetCopied: true}, answers: []Answer{recovering, recovering}, needsFleet: true,
		},
		"all wiped, fleet copied": {
			now: neighborSettleTime, inputs: Inputs{Witnesses: two, IsFleetCopied: true},
			answers: []Answer{recovering, recovering}, isReady: true,
		},
		"station of wiped ones": {
			isStation: true, inputs: Inputs{Witnesses: two, IsFleetCopied: true}, answers: []Answer{recovering, recovering},
		},
		"new network":             {isNeverRun: true, inputs: Inputs{Witnesses: two}, answers: []Answer{recovering}, isReady: true},
		"first peer":              {isNeverRun: true, inputs: Inputs{Witnesses: Witnesses{AreNeighbors: true}}, isReady: true},
		"spare, one other so far": {isNeverRun: true, inputs: Inputs{Witnesses: two, IsFleetCopied: true}, answers: []Answer{done}},
		"spare, one other for good": {
			isNeverRun: true, now: MinWaitTime, inputs: Inputs{Witnesses: two, IsFleetCopied: true},
			answers: []Answer{done}, isReady: true,
		},
		"first neighbor": {inputs: Inputs{Witnesses: neighbors}, answers: []Answer{done}},
		"only neighbor": {
			now: neighborSettleTime, inputs: Inputs{Witnesses: neighbors}, answers: []Answer{done}, isReady: true,
		},
	} {
		clock := &testClock{}
		tracker := New(0, Config{Clock: clock, LogEpoch: 1, IsNeverRun: test.isNeverRun})
		if !test.isStation {
			tracker.HandleNamed(0)
		}
		test.inputs.IsCaughtUp, test.inputs.HasHistory = true, name != "new network"
		advance(tracker, test.now, test.inputs, test.answers...)
		isReady := !tracker.IsRecovering() && !tracker.IsCopying()
		if isReady != test.isReady || tracker.NeedsFleet() != test.needsFleet {
			t.Errorf("%s: ready %v and NeedsFleet %v, expected %v and %v",
				name, isReady, tracker.NeedsFleet(), test.isReady, test.needsFleet)
		}
	}
}

func FuzzState(f *testing.F) {
	f.Add(State{LogEpoch: 7, Fence: decision.Fence{Time: epoch, IsFirst: true}, NeedsCopy: true, IsWitness: true}.Encode())
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		state, err := DecodeState(encoded)
		tracker := New(0, Config{Clock: &testClock{}, Saved: encoded, LogEpoch: state.LogEpoch})
		if repeated, _ := DecodeState(state.Encode()); err == nil && repeated != state || err != nil && !tracker.IsRecovering() {
			t.Fatalf("state %+v (%v) became %+v, and recovering is %v", state, err, repeated, tracker.IsRecovering())
		}
	})
}

func TestFirstLinkAfterASuspensionRenewsTheWait(t *testing.T) {
	const resumedAt = time.Hour
	tracker, _ := newTracker(0, State{}, 0)
	tracker.HandleFirstLink(0)
	tracker.BeginStart(resumedAt)
	tracker.HandleFirstLink(resumedAt + 9*time.Second)
	if deadline := tracker.Advance(resumedAt+9*time.Second, Inputs{Witnesses: three}); deadline != resumedAt+9*time.Second+MinWaitTime {
		t.Errorf("the wait ends %v after the suspension, expected %v after the first link", deadline-resumedAt, MinWaitTime)
	}
}

func TestRevokedWitnessReopensOnlyAFenceThatNeedsIt(t *testing.T) {
	for _, supplierCount := range []int{2, 3} {
		tracker, _ := newTracker(0, State{}, 1)
		var answers []Answer
		for index := range supplierCount {
			answers = append(answers, Answer{Witness: [32]byte{byte(index)}, IsDone: true})
		}
		advance(tracker, time.Second, Inputs{Witnesses: three, IsConfirmed: true, IsCaughtUp: true}, answers...)
		if tracker.DiscardWitness(time.Minute, answers[0].Witness, three); tracker.IsFenceOpen() != (supplierCount == 2) || tracker.IsRecovering() {
			t.Errorf("%d suppliers: open %t and recovering %t, expected an open fence only without a majority", supplierCount,
				tracker.IsFenceOpen(), tracker.IsRecovering())
		}
	}
}

func TestFenceThatARevocationHasReopenedNeedsOnlyTheOtherOfTwoWitnesses(t *testing.T) {
	inputs := Inputs{Witnesses: Witnesses{Count: 2}, IsConfirmed: true, IsCaughtUp: true, IsFleetCopied: true}
	revoked, remaining := Answer{Witness: [32]byte{1}, IsDone: true}, Answer{Witness: [32]byte{2}, IsDone: true}
	tracker, _ := newTracker(0, State{}, 1)
	tracker.HandleNamed(0)
	advance(tracker, time.Second, inputs, revoked, Answer{Witness: remaining.Witness, IsRecovering: true, PassedRank: record.MaxRank})
	if tracker.IsFenceOpen() {
		t.Fatal("the fence is open, expected the only witness with a disk to close it")
	}
	if tracker.DiscardWitness(time.Minute, revoked.Witness, inputs.Witnesses); !tracker.IsFenceOpen() {
		t.Fatal("the fence is closed after the revocation of its only supplier, expected it to be open")
	}
	if advance(tracker, 2*time.Minute, inputs, remaining); tracker.IsFenceOpen() {
		t.Error("the fence is open, expected the remaining witness to close it")
	}
}
