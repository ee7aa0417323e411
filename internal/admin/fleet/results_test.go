package fleet

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

func (f *testFleet) requireCounts(o *order, expected coverage.Counts) {
	f.t.Helper()
	if described, err := f.GetOrder(o.ID); err != nil || described.Counts != expected {
		f.t.Errorf("order %d has the counts %+v with error %v, expected %+v", o.Sequence, described.Counts, err, expected)
	}
}

func newResults(count int, state client.ReceiptState, reason string) []client.OrderResult {
	return []client.OrderResult{{Count: count, State: state, Reason: reason}}
}

// takeAllDetails returns the orders of the next survey of orders, as if each station had just answered.
func (f *testFleet) takeAllDetails(includesExcused bool) []string {
	for _, s := range f.stations {
		s.hasNewState = true
	}
	_, ids := f.takeDetails(includesExcused)
	return ids
}

func TestReplacedSetpointIsSkippedOnlyIfTheStationSaysSo(t *testing.T) {
	for _, successor := range []string{"gate", "gate tombstone"} {
		f := newTestFleet(t, 2)
		open := f.publish("gate")
		f.publish(successor)
		f.answer(1, nil)
		f.answer(2, nil)
		isCancelled := strings.HasSuffix(successor, "tombstone")
		f.requireCounts(open, coverage.Counts{Total: 2, Unconfirmed: 2 * countIf(isCancelled), Replaced: 2 * countIf(!isCancelled)})
		if described, _ := f.GetOrder(open.ID); described.NeedsAttention != isCancelled {
			t.Errorf("after %q, the setpoint needs attention: %t", successor, described.NeedsAttention)
		}
		if ids := f.takeAllDetails(!isCancelled); !slices.Equal(ids, []string{open.ID}) {
			t.Errorf("after %q, the next survey has the orders %q, expected the setpoint", successor, ids)
		}
		f.recordResults(f.stations[0], []string{open.ID}, newResults(1, client.ReceiptApplied, ""), f.advanceTime().Time)
		f.recordResults(f.stations[1], []string{open.ID}, newResults(1, client.ReceiptSkipped, client.ReasonSuperseded), f.advanceTime().Time)
		f.requireCounts(open, coverage.Counts{Total: 2, Applied: 1, Superseded: countIf(!isCancelled), Cancelled: countIf(isCancelled)})
	}
}

func TestResultsOutlastLaterOrdersAndARestart(t *testing.T) {
	f := newTestFleet(t, 1)
	orders := f.publishSubjects("a b c d e f")
	orders = append(orders, f.publish("dose s1 command"), f.publish("valve g1"))
	f.answer(1, nil)
	for _, o := range orders[:6] {
		f.publish(o.Subject + " tombstone")
	}
	for index := range 12 {
		f.publish([]string{"dose s1 command", "valve g1"}[index%2])
		f.answer(1, nil)
	}
	for range 2 {
		for _, o := range orders {
			f.requireCounts(o, coverage.Counts{Total: 1, Applied: 1})
		}
		f.restartConsole()
	}
}

func TestLaterOrderKeepsTheResultsOfHeadsThatArrivedOutOfRank(t *testing.T) {
	f := newTestFleet(t, 1)
	lowest := f.draftOrder("a")
	f.publishSubjects("b c d e")
	f.deliverOrder(lowest)
	state := f.buildState(1, f.listHeads(1), nil)
	f.publish("f")
	f.saveState(state)
	f.restartConsole()
	f.requireStation(t, "s1", "waiting; a applied; b applied; c applied; d applied; e applied; f unconfirmed (no receipt)")
}

func TestResultOfASurveyOfOrdersFollowsAnEarlierState(t *testing.T) {
	f := newTestFleet(t, 1)
	f.answer(1, nil)
	f.saveResults(f.stations[0], []string{f.publish("dose command").ID}, newResults(1, client.ReceiptApplied, ""), f.advanceTime().Time)
	f.restartConsole()
	f.requireStation(t, "s1", "ok; dose applied")
}

func TestFailedCommandOutlastsManySuccessorsAndARestart(t *testing.T) {
	f := newTestFleet(t, 1)
	f.answer(1, map[*order]string{f.publish("dose command"): "failed: dry"})
	for range 5 * keptOrderCount {
		f.publish("dose command")
		f.answer(1, nil)
	}
	f.restartConsole()
	f.requireStation(t, "s1", "attention; dose applied; dose failed (dry)")
}

func TestHeadsBeyondTheRoomOfAReceiptAllGetTheirResults(t *testing.T) {
	f := newTestFleet(t, 1)
	for index := range survey.MaxOrderCount + 200 {
		f.publish(fmt.Sprint("pump/", index, " s1"))
	}
	for range 2 {
		state := f.buildState(1, f.listHeads(1), nil)
		state.Heads.Results[0].Count = 10
		f.setState(state)
		ids := f.takeAllDetails(false)
		f.recordResults(f.stations[0], ids, newResults(len(ids), client.ReceiptApplied, ""), f.advanceTime().Time)
	}
	if page := f.SearchOrders("", true, 0); page.OpenCount != 0 {
		t.Errorf("%d orders are open after two surveys of orders, expected none", page.OpenCount)
	}
}

func TestCommandThatHasNotRunLeavesTheDriftOfItsSetpoint(t *testing.T) {
	f := newTestFleet(t, 1)
	f.answer(1, map[*order]string{f.publish("gate"): "applied: drifted", f.publish("gate command"): "skipped: expired"})
	f.requireStation(t, "s1", "attention drifted; gate skipped (expired); gate applied (drifted)")
	f.requireChanges("drifted gate [s1]", "result gate applied [s1]", "result gate skipped [s1]")
}

func TestAbsentOrderOfAGroupPointsToTheCertificate(t *testing.T) {
	f := newTestFleet(t, 1)
	f.absence = 0
	valve := f.publish("valve g1")
	f.setState(f.buildState(1, nil, nil))
	f.requireStation(t, "s1", "waiting; valve unconfirmed (lacked the order, or its certificate lacks the group)")
	if ids := f.takeAllDetails(false); !slices.Equal(ids, []string{valve.ID}) {
		t.Fatalf("the next survey has the orders %q, expected the absent one", ids)
	}
	f.recordResults(f.stations[0], []string{valve.ID}, newResults(1, client.ReceiptUntargeted, ""), f.advanceTime().Time)
	f.setState(f.buildState(1, nil, nil))
	f.requireStation(t, "s1", "attention; valve skipped (its certificate lacks a group that the roster gives it; install the current certificate)")
}

func TestResultThatPrecedesItsOrderIsReportedWithIt(t *testing.T) {
	for _, description := range []string{"dose command", "dose command s1 s2"} {
		for _, isRestarted := range []bool{false, true} {
			f := newTestFleet(t, 2)
			drafted := f.draftOrder(description)
			early := newOrder(drafted)
			f.setState(f.buildState(1, []*order{early}, map[*order]string{early: "failed: dry"}))
			f.setState(f.buildState(2, nil, nil))
			if f.requireChanges(); isRestarted {
				f.restartConsole()
			}
			f.requireCounts(f.deliverOrder(drafted), coverage.Counts{Total: 2, Failed: 1, Unconfirmed: 1})
			f.requireChanges("result dose failed [s1]")
			f.readRecords()
			f.requireStation(t, "s1", "attention; dose failed (dry)")
		}
	}
}

func TestResultThatIsSavedWhileTheConsoleIsDownIsReported(t *testing.T) {
	f := newTestFleet(t, 1)
	f.answer(1, nil)
	f.requireChanges()
	failed := f.publish("dose command")
	f.publish("dose command")
	f.saveResults(f.stations[0], []string{failed.ID}, newResults(1, client.ReceiptFailed, "dry"), f.advanceTime().Time)
	f.restartConsole()
	f.requireChanges("result dose failed [s1]")
}

func TestSilenceOutlastsARestartAndEndsWithOneChange(t *testing.T) {
	f := newTestFleet(t, 3)
	f.answer(1, nil)
	expireAll := func() {
		for _, s := range f.stations {
			s.timeoutAt = f.now
		}
		f.expireRequests(f.now)
	}
	expireAll()
	f.requireChanges("dark [s1 s2 s3]")
	f.saveState(f.buildState(2, nil, nil))
	f.restartConsole()
	if summary, _ := f.Summarize(Query{}); summary.SilentCount != 2 || summary.Counts[ConditionOK] != 1 {
		t.Errorf("after a restart, %d stations are silent and the counts are %v, expected 2 and one that is ok", summary.SilentCount, summary.Counts)
	}
	f.requireChanges("returned [s2]")
	expireAll()
	f.requireChanges("dark [s2]")
	if described := f.describeStation(f.stations[0]); !described.SilentAt.Equal(f.now) || described.NextAskAt.IsZero() {
		t.Errorf("the station is %+v, expected the times of its last and its next request", described)
	}
	f.answer(1, nil)
	f.requireChanges("returned [s1]")
}

func TestReportsOfLostIndexesHideNoFailure(t *testing.T) {
	f := newTestFleet(t, 1)
	f.answer(1, map[*order]string{f.publish("a"): "failed: dry"})
	f.requireChanges("result a failed [s1]")
	f.orders = nil
	f.replaceStore()
	f.restartConsole()
	f.answer(1, map[*order]string{f.publish("b"): "failed: dry"})
	f.requireChanges("result b failed [s1]")
}

func TestResultsThatAnEarlierReleaseHasReportedAreNotRepeated(t *testing.T) {
	f := newTestFleet(t, 2)
	f.publish("gate")
	f.answer(1, nil)
	reportedUntil := f.now
	f.answer(2, nil)
	f.startConsole(f.roster, reportedUntil)
	f.requireChanges("result gate applied [s2]")
	f.answer(1, nil)
	f.startConsole(f.roster, reportedUntil)
	f.requireChanges()
}

func TestEndOfASurveyLeavesALaterRequestItsOwnTimeout(t *testing.T) {
	f := newTestFleet(t, 2)
	first := f.openRequests(f.stations)
	f.stations[0].askedAt, f.stations[0].timeoutAt = first.Add(time.Second), time.Now().Add(time.Hour)
	f.setTimeouts(f.stations, first, time.Now())
	f.expireRequests(time.Now())
	f.requireChanges("dark [s2]")
}

func TestReaderWithAnotherRosterChangesNoAnswer(t *testing.T) {
	f := newTestFleet(t, 1)
	for index := range 6 {
		f.publish(fmt.Sprint(index, " g1"))
	}
	f.answer(1, nil)
	const expected = "ok; 0 applied; 1 applied; 2 applied; 3 applied; 4 applied; 5 applied"
	for index := range 10 { // More rosters than the peer keeps.
		other := client.StationTargets{SavedStation: client.SavedStation{Serial: 1, KeyPrefix: f.stations[0].keyPrefix}, Targets: []string{fmt.Sprint("other", index)}}
		f.requireSuccess(f.store.SetTargets([]client.StationTargets{other}))
		f.readRecords()
		f.requireStation(t, "s1", expected)
		f.answer(1, nil)
		f.requireStation(t, "s1", expected)
	}
}

func TestReaderKeepsItsAlarmBesideOneWithAnotherRoster(t *testing.T) {
	f := newTestFleet(t, 1)
	f.setState(f.buildState(1, []*order{f.publish("gate g2")}, nil))
	other := client.StationTargets{SavedStation: client.SavedStation{Serial: 1, KeyPrefix: f.stations[0].keyPrefix}, Targets: []string{"g2"}}
	f.requireSuccess(f.store.SetTargets([]client.StationTargets{other}))
	f.readRecords()
	f.requireStation(t, "s1", "attention unexpected_order")
}

func TestProvisionalResultIsRenewedAfterALaterOrder(t *testing.T) {
	for _, provisional := range []string{
		"failed: " + survey.FormatRetryReason("busy"), "failed: interrupted", "stored: " + client.ReasonNoConsumer, "stored",
		"failed: pump: " + string(actuator.ReasonInterrupted), "failed: pump: " + string(actuator.ReasonInterrupted)[:30], "failed",
	} {
		f := newTestFleet(t, 1)
		dose := f.publish("dose s1 command")
		f.answer(1, map[*order]string{dose: provisional})
		f.publish("dose s1 command")
		f.answer(1, nil)
		if ids := f.takeAllDetails(false); !slices.Equal(ids, []string{dose.ID}) {
			t.Errorf("after %q, the next survey has the orders %q, expected the first command", provisional, ids)
		}
		f.recordResults(f.stations[0], []string{dose.ID}, newResults(1, client.ReceiptApplied, ""), f.advanceTime().Time)
		f.answer(1, nil)
		if _, ids := f.selectDetails(func(*station) bool { return true }); len(ids) > 0 {
			t.Errorf("after the final result, the next survey has the orders %q, expected none", ids)
		}
	}
}

func TestSettledResultIsNotRenewedAfterALaterOrder(t *testing.T) {
	const noConsumer = "stored: " + client.ReasonNoConsumer
	for _, results := range [][2]string{{noConsumer, noConsumer}, {"failed: pump: jammed", "applied"}} {
		f := newTestFleet(t, 1)
		dose := f.publish("dose command")
		f.answer(1, map[*order]string{dose: results[0]})
		f.answer(1, map[*order]string{f.publish("dose command"): results[1]})
		if ids := f.takeAllDetails(true); len(ids) > 0 {
			t.Errorf("after %q, the next survey has the orders %q, expected none", results, ids)
		}
	}
}

func TestFailureThatAnnouncesNoRetryIsRenewedAfterAMinute(t *testing.T) {
	f := newTestFleet(t, 1)
	dose, failedAt := f.publish("dose command"), f.advanceTime().Add(-2*renewalAge)
	f.recordResults(f.stations[0], []string{dose.ID}, newResults(1, client.ReceiptFailed, "pump: jammed"), failedAt)
	f.publish("dose command")
	f.answer(1, nil)
	if ids := f.takeAllDetails(false); !slices.Equal(ids, []string{dose.ID}) {
		t.Errorf("the next survey has the orders %q, expected the first command", ids)
	}
}

func TestRenewalOfAResultIsNoWait(t *testing.T) {
	f := newTestFleet(t, 1)
	dose := f.publish("dose command")
	f.answer(1, map[*order]string{dose: "stored"})
	f.answer(1, map[*order]string{f.publish("dose command"): "stored"})
	if summary := f.getSummary(f.stations[0]); summary.condition != ConditionOK || !summary.hasOpenDetail {
		t.Errorf("the station is %s, and a renewal is due: %t; expected ok and true", summary.condition, summary.hasOpenDetail)
	}
}

func TestUncertaintyOfAnEarlierReleaseIsRenewedAfterTheUpgrade(t *testing.T) {
	f := newTestFleet(t, 2)
	dose := f.publish("dose command")
	f.publish("dose tombstone")
	reason := survey.FormatUncertainReason(client.ReasonSuperseded, survey.CauseEarlierRelease)
	for _, s := range f.stations {
		f.recordResults(s, []string{dose.ID}, newResults(1, client.ReceiptUncertain, reason), f.advanceTime().Time)
		state := f.buildState(s.Serial, f.listHeads(s.Serial), nil)
		state.LacksEffects = s.Serial == 1
		f.setState(state)
	}
	if stations, ids := f.selectDetails(func(*station) bool { return true }); !slices.Equal(stations, f.stations[1:]) || !slices.Equal(ids, []string{dose.ID}) {
		t.Errorf("the next survey has the orders %q and %d stations, expected the command at the upgraded one", ids, len(stations))
	}
}

// The omitted cause may be survey.CauseDiskUnconfirmed, or the skip may be certain.
func TestUncertainResultWithoutItsReasonIsSurveyedAgain(t *testing.T) {
	f := newTestFleet(t, 2)
	dose := f.publish("dose command")
	f.publish("dose tombstone")
	for index, reason := range []string{survey.FormatUncertainReason(client.ReasonSuperseded, survey.CauseRecordLost), ""} {
		s := f.stations[index]
		f.recordResults(s, []string{dose.ID}, newResults(1, client.ReceiptUncertain, reason), f.advanceTime().Time)
		f.setState(f.buildState(s.Serial, f.listHeads(s.Serial), nil))
	}
	if stations, ids := f.selectDetails(func(*station) bool { return true }); !slices.Equal(stations, f.stations[1:]) || !slices.Equal(ids, []string{dose.ID}) {
		t.Errorf("the next survey has the orders %q and %d stations, expected the command at the station without a reason", ids, len(stations))
	}
}
