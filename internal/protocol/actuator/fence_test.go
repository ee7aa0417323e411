package actuator

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

func TestLostDiskRepeatsSetpointsAndReportsEachFencedSubjectOnce(t *testing.T) {
	d := newTestDevice(t)
	orders := []*Order{
		d.draft("expired", "expired", asCommand, withLifetime(time.Second)),
		d.draft("superseded", "superseded", asCommand), d.draft("superseded", "close"),
		d.draft("withheld", "withheld"), d.draft("withheld", "stop", asCommand, withLifetime(time.Second)),
		d.draft("several", "first", asCommand), d.draft("several", "second", asCommand),
	}
	d.advance(time.Minute)
	d.restore(nil)
	d.open("a", Options{})
	for _, index := range []int{0, 2, 1, 4, 3, 5, 6} {
		d.receive(orders[index])
		d.advance(0)
	}
	d.requireActions("a", "close#2")
	d.restart()
	d.requireReports("a", "second: fenced", "stop: fenced")
	if counters := d.getStatus("a").Counters; counters.FencedCount != 2 || counters.OvertakenCount != 0 {
		t.Fatalf("counters %+v, expected 2 fenced subjects", counters)
	}
	d.requireUncertainReceipt(orders[3], ReasonFenced, survey.CauseRecordLost)
	d.advance(reportPeriod + time.Second)
	d.requireReports("a", "stop: fenced")
	d.publish("withheld", "open")
	d.requireActions("a", "open")
	d.requireReports("a")
}

func TestWithheldSetpointOfAnyAgeStaysFencedAfterANewCommand(t *testing.T) {
	for _, age := range []time.Duration{time.Minute, 2 * reportPeriod} {
		d := newOpenDevice(t, Options{})
		setpoint := d.publish("pump", "run")
		d.requireActions("a", "run")
		d.publish("pump", "dose", asCommand)
		d.requireActions("a", "dose")
		d.advance(age)
		d.restore(nil)
		d.open("a", Options{})
		d.requireReports("a", "dose: fenced")
		d.advance(time.Second)
		d.publish("pump", "dose again", asCommand)
		d.requireActions("a", "dose again")
		d.restart()
		d.requireUncertainReceipt(setpoint, ReasonFenced, survey.CauseRecordLost)
		d.requireReports("a", "dose: fenced")
		if count := d.getStatus("a").OvertakenCount; count != 0 {
			t.Fatalf("age %v: OvertakenCount %d, expected 0", age, count)
		}
	}
}

func TestDismissedFenceIsReportedAgainOnlyByALaterFence(t *testing.T) {
	d := newOpenDevice(t, Options{})
	command := d.publish("gate", "flush", asCommand)
	d.requireActions("a", "flush")
	for range 2 {
		d.restore(maps.Clone(d.disk))
		d.requireReports("a", "flush: fenced")
		d.requireReceipt(command, survey.StateApplied, "")
		d.respond("a", command, ResponseDismissed)
		d.requireReports("a")
		d.restart()
		d.requireActions("a")
		d.requireReports("a")
	}
}

func TestFenceWritesNoCursorOfASetpoint(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("gate", "open")
	d.requireActions("a", "open")
	d.written = nil
	if d.restore(maps.Clone(d.disk)); len(d.written) != 0 {
		t.Fatalf("writes of the fence: %q", d.written)
	}
	d.restart()
	d.requireActions("a", "open#2")
	d.restart()
	d.requireActions("a")
}

func TestRestoreRevivesNoOvertakenReportAsAFailure(t *testing.T) {
	d := newOpenDevice(t, Options{})
	late := d.draft("gate", "flush", asCommand)
	setpoint := d.publish("gate", "open")
	d.requireActions("a", "open")
	d.receive(late)
	d.requireActions("a")
	d.requireReports("a", "flush: superseded")
	d.restore(maps.Clone(d.disk))
	d.requireReceipt(setpoint, survey.StatePending, "a")
	d.requireActions("a", "open#2")
	d.requireReceipt(setpoint, survey.StateApplied, "")
}

func TestHandoutBeforeTheKnownTimeIsNotRepeatedByItsOwnFence(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("gate", "open")
	d.isTimeUnknown = true
	d.open("b", Options{})
	d.requireActions("b", "open#2")
	d.advance(time.Minute)
	d.isTimeUnknown = false
	d.HandleEvidenceChanged()
	d.requireActions("b")
	d.restart()
	d.requireActions("b")
}

func TestUndatedFenceOfANewActuatorSurvivesARestart(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("gate", "flush", asCommand)
	d.requireActions("a", "flush")
	d.isTimeUnknown = true
	d.open("b", Options{})
	d.requireActions("b")
	d.isTimeUnknown = false
	d.restart()
	d.requireActions("b")
	d.requireReports("b", "flush: fenced")
}

func TestOnlyTheFirstActuatorGetsEarlierCommands(t *testing.T) {
	for _, newName := range []string{"a", "b"} {
		d := newTestDevice(t)
		setpoint, command := d.publish("pump", "run"), d.publish("gate", "flush", asCommand)
		d.open("a", Options{})
		if d.requireActions("a", "run", "flush"); newName == "a" {
			d.remove("a")
		}
		d.restart()
		d.open(newName, Options{})
		d.requireActions(newName, "run#2")
		d.requireReports(newName, "flush: fenced")
		d.requireReceipt(setpoint, survey.StateApplied, "")
		causes := map[string]string{"a": survey.CauseRecordLost, "b": survey.CauseApplied}
		d.requireUncertainReceipt(command, ReasonFenced, causes[newName])
		if d.respond(newName, command, ResponseDismissed); newName == "b" {
			d.requireReceipt(command, survey.StateApplied, "")
			d.requireActions("a")
		}
		d.publish("gate", "prime", asCommand)
		d.requireActions(newName, "prime")
	}
}

func TestIncludesFencedGetsEarlierCommandsAsRepetitions(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("gate", "open")
	d.publish("gate", "flush", asCommand)
	d.open("b", Options{IncludesFenced: true})
	d.requireActions("b", "open#2", "flush#2")
	d.requireReports("b")
}

func TestReturnToAnEarlierNameRepeatsNoCommand(t *testing.T) {
	for name, resume := range map[string]func(*testDevice){
		"opening":               func(d *testDevice) { d.open("a", Options{}) },
		"request without epoch": func(d *testDevice) { d.epochs["a"] = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			d := newOpenDevice(t, Options{})
			d.open("b", Options{Subjects: []string{"ga*"}})
			d.publish("gate", "flush", asCommand)
			d.requireActions("b", "flush")
			d.restart()
			resume(d)
			d.requireActions("a")
			d.requireReports("a", "flush: fenced")
		})
	}
}

func TestActuatorThatIsPresentOrHasOtherSubjectsIsNotFenced(t *testing.T) {
	for name, create := range map[string]func(*testDevice){
		"present":        func(d *testDevice) { d.open("b", Options{}); d.requireActions("a") },
		"without epoch":  func(d *testDevice) { d.open("b", Options{}); d.epochs["a"] = 0; d.requireActions("a") },
		"other subjects": func(d *testDevice) { d.open("b", Options{Subjects: []string{"pump/*"}}) },
		"display":        func(d *testDevice) { d.open("b", Options{IsDisplay: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{Subjects: []string{"gate/*"}}
			d := newOpenDevice(t, options)
			create(d)
			d.publish("gate/1", "flush", asCommand)
			d.restart()
			d.open("a", options)
			d.requireActions("a", "flush")
		})
	}
}

func TestEpochIsNeverReused(t *testing.T) {
	d := newOpenDevice(t, Options{})
	backup, seen := maps.Clone(d.disk), map[uint64]bool{d.epochs["a"]: true}
	for index, event := range []func(){
		func() {}, func() { d.remove("a") }, func() { d.remove("a"); d.restart() },
		func() { d.restore(backup) }, func() { d.restore(nil) },
	} {
		previous := d.epochs["a"]
		event()
		if d.open("a", Options{}); seen[d.epochs["a"]] {
			t.Fatalf("event %d: epoch %d is reused", index, d.epochs["a"])
		}
		if seen[d.epochs["a"]] = true; !errors.Is(d.tryAcknowledge("a", previous, Acknowledgement{}), ErrReplaced) {
			t.Fatalf("event %d: the previous epoch is accepted", index)
		}
	}
}

func TestStartAtEndIgnoresTheLogOnce(t *testing.T) {
	for _, isFirst := range []bool{true, false} {
		d := newTestDevice(t)
		if !isFirst {
			d.open("earlier", Options{Subjects: []string{"other"}})
		}
		setpoint := d.publish("gate", "open")
		d.publish("gate", "flush", asCommand)
		d.publish("pump", "run")
		d.open("a", Options{StartsAtEnd: true})
		d.publish("valve", "close")
		d.restart()
		d.open("a", Options{StartsAtEnd: true})
		d.requireActions("a", "close")
		d.requireReports("a")
		d.requireReceipt(setpoint, survey.StateSkipped, ReasonStartedAtEnd)
	}
}

func TestStartAtEndIgnoresNoSetpointHoweverLongAfterALostDisk(t *testing.T) {
	d := newOpenDevice(t, Options{StartsAtEnd: true})
	d.publish("gate", "close")
	d.restore(nil)
	d.advance(40 * 24 * time.Hour)
	d.restart()
	d.open("a", Options{StartsAtEnd: true})
	d.requireActions("a", "close#2")
}

func TestChangeOfGroupsFencesOnlyTheSubjectsWhoseHeadsChange(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("same", "same")
	d.publish("gate", "everywhere")
	d.publish("gate", "south", withTargets("south"))
	d.publish("pump", "run")
	d.publish("pump", "prime", asCommand, withTargets("south"))
	d.requireActions("a", "same", "everywhere", "run")
	d.publish("valve", "unread", asCommand)
	d.setGroups("south")
	d.requireActions("a", "unread", "south#2")
	d.requireReports("a", "prime: fenced")
	d.setGroups("north")
	if handout := d.requireNext("a", "everywhere#2"); handout.FenceTime < d.evidence.StartedAt {
		t.Fatalf("FenceTime %d of the lowered cursor precedes the start at %d", handout.FenceTime, d.evidence.StartedAt)
	}
	d.setGroups("south")
	d.requireActions("a", "south#2")
}

func TestLeavingAGroupUndoesNoCommandOfThatGroup(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("gate", "open")
	d.publish("gate", "stop", asCommand, withTargets("north"))
	d.requireActions("a", "open", "stop")
	d.setGroups()
	d.requireActions("a")
	d.requireReports("a", "open: overtaken")
	d.restore(maps.Clone(d.disk))
	d.requireActions("a")
	d.requireReports("a", "open: fenced")
}

func TestLeavingAGroupUndoesNoCommandThatASetpointOfThatGroupHasFollowed(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("gate", "open")
	d.publish("gate", "stop", asCommand)
	d.requireActions("a", "open", "stop")
	d.publish("gate", "close", withTargets("north"))
	d.requireActions("a", "close")
	d.setGroups()
	d.requireActions("a")
	d.requireReports("a", "stop: fenced")
}

func TestCommandRunsAfterTheOnlyOrderOfItsSubjectHasLeft(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("gate", "open", withTargets("north"))
	d.requireActions("a", "open")
	d.subjects = nil
	d.setGroups()
	d.publish("gate", "flush", asCommand)
	d.requireActions("a", "flush")
}

func TestWidenedFilterRepeatsNoCommandAfterAnyNumberOfChanges(t *testing.T) {
	for _, changeCount := range []int{1, 3 * maxPastViewCount} {
		d := newOpenDevice(t, Options{Subjects: []string{"valve"}})
		d.publish("gate", "flush", asCommand)
		d.publish("pump", "run")
		d.publish("valve", "open")
		d.requireActions("a", "open")
		for index := range changeCount {
			d.open("a", Options{Subjects: []string{"*", fmt.Sprint(index)}})
		}
		d.requireActions("a", "run#2")
		d.requireReports("a", "flush: fenced")
	}
}

func TestNarrowedFilterEndsTheHandoutsOfOtherSubjects(t *testing.T) {
	d := newOpenDevice(t, Options{})
	order := d.publish("gate", "open")
	d.requireNext("a", "open")
	d.requestRetry("a", order)
	d.open("a", Options{Subjects: []string{"pump"}})
	d.advance(time.Minute)
	d.requireActions("a")
	d.requireReports("a")
	d.open("a", Options{})
	d.requireReports("a", "open: failed")
	d.requireActions("a", "open#2")
}

func TestInvalidOrderGivesWayToItsPredecessor(t *testing.T) {
	for _, option := range []orderOption{asCommand, func(*Order) {}} {
		d := newOpenDevice(t, Options{})
		d.publish("gate", "open")
		d.requireActions("a", "open")
		abandoned := d.publish("gate", "abandoned", option)
		d.requireActions("a", "abandoned")
		d.invalid[abandoned.Rank.ID], d.byID[abandoned.Rank.ID] = true, nil
		d.HandleAllSubjectsChanged()
		d.requireActions("a", "open#2")
		d.requireReceipt(abandoned, survey.StateApplied, "")
		d.restart()
		d.requireActions("a")
	}
}

func TestOrderThatASealOmitsLeavesItsPredecessorReported(t *testing.T) {
	for _, hasRun := range []bool{false, true} {
		d := newOpenDevice(t, Options{})
		sealed := d.publish("gate", "sealed")
		if hasRun {
			d.requireActions("a", "sealed")
		}
		omitted := d.publish("gate", "omitted")
		d.requireActions("a", "omitted")
		d.invalid[omitted.Rank.ID] = true
		d.restart()
		d.requireActions("a")
		d.requireReports("a", "sealed: overtaken")
		if hasRun {
			d.requireUncertainReceipt(sealed, ReasonOvertaken, survey.CauseApplied)
		} else {
			d.requireReceipt(sealed, survey.StateSkipped, ReasonOvertaken)
		}
		d.invalid[omitted.Rank.ID] = false
		d.HandleAllSubjectsChanged()
		d.requireActions("a")
		d.requireReports("a")
	}
}

func TestNewNameDoesNotUndoAnOrderThatASealOmits(t *testing.T) {
	d := newOpenDevice(t, Options{})
	sealed, omitted := d.publish("gate", "sealed"), d.publish("gate", "omitted")
	d.requireActions("a", "omitted")
	d.invalid[omitted.Rank.ID] = true
	d.HandleAllSubjectsChanged()
	d.advance(time.Second)
	d.remove("a")
	d.open("b", Options{})
	d.requireActions("b")
	d.requireReports("b", "sealed: fenced")
	d.requireUncertainReceipt(sealed, ReasonFenced, survey.CauseRecordLost)
	d.invalid[omitted.Rank.ID] = false
	d.HandleAllSubjectsChanged()
	d.requireActions("b", "omitted#2")
	d.requireReports("b")
}

func TestNameThatIsCreatedAfterAnObserverIsNotFenced(t *testing.T) {
	d := newTestDevice(t)
	command := d.publish("gate", "flush", asCommand)
	d.open("deleted", Options{IsObserver: true})
	d.remove("deleted")
	d.open("observer", Options{IsObserver: true})
	d.requireNext("observer", "")
	d.requireCounters("observer", Counters{})
	d.requireReceipt(command, survey.StateStored, ReasonNoConsumer)
	d.restart()
	d.open("a", Options{})
	d.requireActions("a", "flush")
	d.open("observer", Options{})
	d.requireActions("observer")
}

func TestEndOfARestoredAttemptHidesNoSkip(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("gate", "open")
	d.requireNext("a", "open")
	d.restore(maps.Clone(d.disk))
	d.now += presenceTimeout
	d.receive(d.draft("gate", "flush", asCommand))
	d.publish("gate", "close")
	d.requireReports("a", "flush: superseded")
}

func TestLateFenceRepeatsSetpointsWhateverTheirEarlierAttemptsReport(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("pump", "run")
	d.requireActions("a", "run")
	order := d.publish("gate", "open")
	d.requireNext("a", "open")
	d.advance(time.Second)
	d.evidence.Fence.Time = d.getWallTime()
	d.HandleEvidenceChanged()
	d.respond("a", order, ResponseApplied)
	d.requireActions("a", "run#2", "open#2")
}

func TestFencedCommandOfAFormerGroupStillWithholdsItsSetpoint(t *testing.T) {
	d := newTestDevice(t)
	d.publish("gate", "open")
	d.publish("gate", "stop", asCommand, withTargets("north"))
	d.restore(nil)
	d.open("a", Options{})
	d.setGroups()
	d.requireActions("a")
}

func TestCommandOfAnImageIsNotReportedBeforeItsFenceIsKnown(t *testing.T) {
	d := newOpenDevice(t, Options{})
	orders := []*Order{d.draft("gate", "flush", asCommand), d.draft("gate", "close")}
	d.evidence.IsStartAwaited = true
	d.restart()
	for _, order := range orders {
		d.receive(order)
	}
	d.advance(time.Second)
	d.evidence.IsStartAwaited, d.evidence.Fence.Time = false, d.evidence.StartedAt
	d.HandleEvidenceChanged()
	d.requireActions("a", "close#2")
	d.requireReports("a")
}

func TestStartAtEndBeforeTheKnownTimeOutlastsItsOwnFence(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("gate", "open")
	d.isTimeUnknown = true
	d.open("b", Options{StartsAtEnd: true})
	d.isTimeUnknown = false
	d.HandleEvidenceChanged()
	d.requireActions("b")
}

func TestSnapshotContinuesRetriesAndRepeatsNothingElse(t *testing.T) {
	d := newTestDevice(t)
	snapshot := Snapshot{Name: "a", Epoch: 7, Cursors: map[string]Cursor{}, Results: map[record.OrderID]Result{}}
	install := func(order *Order, cursorResult decision.Result, result Result) {
		snapshot.Cursors[order.Subject] = Cursor{Cursor: decision.Cursor{
			Rank: order.Rank, Attempt: 1, Result: cursorResult, IsCommand: order.Kind == decision.KindCommand,
		}}
		result.Subject = order.Subject
		snapshot.Results[order.Rank.ID] = result
	}
	install(d.publish("gate", "applied", asCommand), decision.ResultFinal, Result{Outcome: OutcomeApplied})
	install(d.publish("pump", "failed"), decision.ResultRetry, Result{Outcome: OutcomeFailed})
	install(d.publish("valve", "passed"), decision.ResultFinal, Result{Skip: ReasonUnverified, Report: ReasonUnverified})
	install(d.publish("mixer", "outstanding", asCommand), decision.ResultUnknown, Result{})
	d.applyWrites(snapshot.Encode())
	d.evidence.Fence, d.epochs["a"] = decision.Fence{Time: d.getWallTime() + 1, IsFirst: true}, 7
	d.restart()
	d.requireReports("a", "failed: failed", "passed: unverified")
	d.requireActions("a", "failed#2")
	d.requireReports("a", "outstanding: "+string(ReasonInterrupted), "passed: unverified")
}

func FuzzPatterns(f *testing.F) {
	f.Add("gate/*", "*/14", "gate/14")
	f.Add("a*b*c", "a*", "abbc")
	f.Add("a*a", "a", "a")
	var matchesRecursively func(pattern, subject string) bool
	matchesRecursively = func(pattern, subject string) bool {
		if rest, isWildcard := strings.CutPrefix(pattern, "*"); isWildcard {
			return matchesRecursively(rest, subject) || subject != "" && matchesRecursively(pattern, subject[1:])
		}
		return pattern == subject ||
			pattern != "" && subject != "" && pattern[0] == subject[0] && matchesRecursively(pattern[1:], subject[1:])
	}
	f.Fuzz(func(t *testing.T, first, second, subject string) {
		if len(first)+len(subject) > 24 {
			return
		}
		isMatch := matchesPattern(first, subject)
		if isMatch != matchesRecursively(first, subject) {
			t.Fatalf("matchesPattern(%q, %q) is %t", first, subject, isMatch)
		}
		if isMatch && matchesPattern(second, subject) && !haveCommonMatch(first, second) {
			t.Fatalf("%q and %q have no common match, although both match %q", first, second, subject)
		}
	})
}

func FuzzJournal(f *testing.F) {
	d := newOpenDevice(f, Options{Subjects: []string{"gate"}})
	d.publish("gate", "open")
	d.requireActions("a", "open")
	for key, value := range d.disk {
		f.Add(key, value)
	}
	f.Fuzz(func(_ *testing.T, key string, value []byte) {
		journal := maps.Clone(d.disk)
		journal[key] = value
		_, _ = New(0, Config{Journal: journal, Targets: d.targets})
	})
}

func TestFenceThatIsDatedDuringTheWaitOfItsStartRepeatsNoSetpointAgain(t *testing.T) {
	d := newOpenDevice(t, Options{})
	d.publish("gate", "open")
	d.requireActions("a", "open")
	d.restore(nil)
	fence := d.evidence.Fence
	d.isTimeUnknown, d.evidence.Fence.Time = true, decision.Undated
	d.open("a", Options{})
	d.advance(time.Second)
	d.requireActions("a", "open#2")
	d.isTimeUnknown, d.evidence.Fence, d.evidence.IsStartAwaited = false, fence, true
	d.advance(time.Second)
	d.requireActions("a")
	d.evidence.IsStartAwaited = false
	d.advance(time.Second)
	d.requireActions("a")
}
