package fleet

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// testFleet has no peer. Its clock advances by a second with each order and receipt.
type testFleet struct {
	*Fleet
	now      time.Time
	sequence uint64
}

// newTestRoster has the stations s1, s2 and so on, in the groups g0 to g499.
func newTestRoster(stationCount int) *roster.Roster {
	devices := new(roster.Roster)
	for serial := 1; serial <= stationCount; serial++ {
		_ = devices.Put(roster.Device{Certificate: record.Certificate{
			Serial: uint32(serial), Name: fmt.Sprint("s", serial), Groups: []string{fmt.Sprint("g", serial%500)}, DeviceKey: sha256.Sum256(fmt.Append(nil, serial)),
		}})
	}
	return devices
}

func newTestFleet(stationCount int) *testFleet {
	f := &testFleet{Fleet: &Fleet{log: newOrderLog(), changes: map[changeKey]*Change{}}, now: time.Now().Add(-time.Hour)}
	f.setRoster(newTestRoster(stationCount))
	return f
}

func (f *testFleet) advanceTime() client.Timestamp {
	f.now = f.now.Add(time.Second)
	return client.Timestamp{Time: f.now}
}

// publish takes a subject, and then any of "command", "tombstone", groups and stations.
func (f *testFleet) publish(description string) *order {
	words := strings.Fields(description)
	f.sequence++
	rank := record.Rank{Version: int64(f.sequence), ID: sha256.Sum256(fmt.Append(nil, "order", f.sequence))}
	delivered := client.Order{Sequence: f.sequence, ID: rank.ID.String(), Rank: rank.String(), Subject: words[0], DeliveredAt: f.advanceTime()}
	for _, word := range words[1:] {
		delivered.OneShot, delivered.Tombstone = delivered.OneShot || word == "command", delivered.Tombstone || word == "tombstone"
		switch word[0] {
		case 's':
			delivered.TargetGroups = append(delivered.TargetGroups, record.FormatDeviceTarget(word))
		case 'g':
			delivered.TargetGroups = append(delivered.TargetGroups, word)
		}
	}
	f.addOrder(delivered)
	return f.log.byPrefix[parsePrefix(delivered.ID)]
}

// buildState states heads as a station does. results has those other than "applied", as "STATE" or "STATE: REASON".
func (f *testFleet) buildState(serial uint32, heads []*order, results map[*order]string) *client.StationState {
	state := &client.StationState{KeyPrefix: f.bySerial[serial].keyPrefix, ReceivedAt: f.advanceTime(), History: map[string]client.OrderResult{}}
	state.Serial, state.Version, state.Heads = serial, "1.0", new(client.Heads)
	heads = slices.SortedFunc(slices.Values(heads), func(a, b *order) int { return strings.Compare(b.Rank, a.Rank) })
	slices.SortFunc(heads[min(len(heads), 4):], func(a, b *order) int { return strings.Compare(a.ID, b.ID) })
	for index, o := range heads {
		name, reason, _ := strings.Cut(cmp.Or(results[o], "applied"), ": ")
		stated := client.OrderResult{Count: 1, State: client.ReceiptState(name), Reason: reason}
		if last := len(state.Heads.Results) - 1; last >= 0 && state.Heads.Results[last].State == stated.State && state.Heads.Results[last].Reason == reason {
			state.Heads.Results[last].Count++
		} else {
			state.Heads.Results = append(state.Heads.Results, stated)
		}
		if index >= 4 {
			state.Heads.OtherCount, state.Heads.OtherChecksum = state.Heads.OtherCount+1, state.Heads.OtherChecksum+o.prefix
		} else {
			stated.ReceivedAt = state.ReceivedAt
			state.Heads.Named, state.History[o.ID[:prefixLength]] = append(state.Heads.Named, o.ID[:prefixLength]), stated
		}
	}
	return state
}

func (f *testFleet) listHeads(serial uint32) []*order {
	return selectHeads(f.log.listOrders(f.bySerial[serial]), math.MaxUint64)
}

// answer gives the receipt of a station that has every order.
func (f *testFleet) answer(serial uint32, results map[*order]string) {
	f.setState(f.buildState(serial, f.listHeads(serial), results))
}

// requireStation compares "CONDITION ALARM...; SUBJECT STATE (DETAIL); ...".
func (f *testFleet) requireStation(t *testing.T, name, expected string) {
	t.Helper()
	stations, _ := f.ListStates(Query{Device: name})
	for s := range stations {
		parts := []string{strings.Join(append([]string{string(s.Condition)}, s.Alarms...), " ")}
		for _, r := range s.Results {
			part := strings.TrimSuffix(fmt.Sprintf("%s %s (%s)", r.Subject, r.State, r.Detail), " ()")
			if !r.AppliedAt.IsZero() {
				part += " after applied"
			}
			parts = append(parts, strings.TrimSpace(part+" "+r.Value))
		}
		if actual := strings.Join(parts, "; "); actual != expected {
			t.Errorf("station %s is %q, expected %q", name, actual, expected)
		}
	}
}

func (f *testFleet) publishSubjects(subjects string) (orders []*order) {
	for _, subject := range strings.Fields(subjects) {
		orders = append(orders, f.publish(subject))
	}
	return orders
}

func TestChecksumGivesEachOtherHeadItsResultAndValue(t *testing.T) {
	f := newTestFleet(1)
	orders := f.publishSubjects("a b c d e f g")
	state := f.buildState(1, orders, map[*order]string{orders[1]: "failed: jammed"})
	state.Heads.Values = map[int]string{0: "40%"}
	f.setState(state)
	f.requireStation(t, "s1", "attention; a applied; b failed (jammed); c applied; d applied; e applied; f applied; g applied 40%")
	// The receipt still matches after a later order, and after a restart.
	f.publish("a")
	for range 2 {
		f.requireStation(t, "s1", "attention; a unconfirmed (no receipt); b failed (jammed); c applied; d applied; e applied; f applied; g applied 40%")
		f.stations[0].results = nil
		f.recount()
	}
}

func TestOtherChecksumConfirmsNothingUntilASurveyOfTheOrders(t *testing.T) {
	f := newTestFleet(1)
	orders := f.publishSubjects("a b c d e f")
	f.setState(f.buildState(1, orders[1:], nil))
	f.requireStation(t, "s1", "waiting; a unconfirmed (no receipt); b unconfirmed (no receipt); c applied; d applied; e applied; f applied")
	stations, ids := f.selectDetails(func(*station) bool { return true })
	if len(stations) != 1 || !slices.Equal(ids, slices.Sorted(slices.Values([]string{orders[0].ID, orders[1].ID}))) {
		t.Fatalf("the details are %q of %d stations, expected the orders a and b", ids, len(stations))
	}
	results := []client.OrderResult{{Count: 1, State: client.ReceiptApplied}, {Count: 1, State: client.ReceiptApplied}}
	results[slices.Index(ids, orders[0].ID)].State = client.ReceiptMissing
	f.recordResults(stations[0], ids, results, f.advanceTime().Time)
	f.requireStation(t, "s1", "waiting; a unconfirmed (lacked the order); b applied; c applied; d applied; e applied; f applied")
}

func TestSurplusHeadIsAnAlarmEvenIfTheReceiptDoesNotNameIt(t *testing.T) {
	f := newTestFleet(2)
	foreign := f.publish("other s2")
	f.setState(f.buildState(1, append(f.publishSubjects("a b c d"), foreign), nil))
	f.requireStation(t, "s1", "attention unexpected_order; a applied; b applied; c applied; d applied")
}

func TestReleaseWithoutStateSurveysHasAContactButNoResult(t *testing.T) {
	f := newTestFleet(1)
	f.publish("a tombstone")
	state := f.buildState(1, nil, nil)
	state.Heads, state.LacksRanks = nil, true
	f.setState(state)
	f.requireStation(t, "s1", "attention lacks_ranks; a unconfirmed (no receipt)")
	if page, _ := f.SearchStations(Query{}, "", "lacks_ranks", 0); page.MatchCount != 1 || page.Stations[0].Version != "1.0" || len(f.getSummary(f.stations[0]).details) != 1 {
		t.Errorf("the stations are %+v, expected one with its version, whose orders need a survey", page)
	}
}

func TestEachOfTenOrdersGetsItsResultFromAReleaseWithoutStateSurveys(t *testing.T) {
	f, budget := newTestFleet(1), newDetailBudget()
	var violation error
	for index := 0; index < 10 && violation == nil; index++ {
		f.publish("gate")
		state := f.buildState(1, nil, nil)
		state.Heads = nil
		f.setState(state)
		_ = runWithinBudget(&budget, func() (bool, error) {
			stations, ids := f.selectDetails(func(*station) bool { return true })
			f.recordResults(stations[0], ids, []client.OrderResult{{Count: len(ids), State: client.ReceiptApplied}}, f.advanceTime().Time)
			return true, nil
		})
		if f.getSummary(f.stations[0]).condition != ConditionOK {
			if violation = fmt.Errorf("the result of order %d waits for a survey", index+1); index == 0 {
				t.Fatal(violation)
			}
		}
	}
	knownbug.ExpectFailure(t, "D103", violation)
}

func TestWipedStationKeepsTheTimeOfItsResult(t *testing.T) {
	f := newTestFleet(1)
	command := f.publish("dose command")
	f.answer(1, nil)
	f.setState(f.buildState(1, nil, nil))
	f.requireStation(t, "s1", "waiting; dose unconfirmed (lacked the order) after applied")
	f.answer(1, map[*order]string{command: "skipped: fenced"})
	f.requireStation(t, "s1", "attention; dose skipped (fenced) after applied")
}

func TestNewReceiptPrevailsAfterTheClockIsSetBack(t *testing.T) {
	f := newTestFleet(1)
	gate := f.publish("gate")
	f.now = f.now.Add(time.Hour)
	f.answer(1, nil)
	f.now = f.now.Add(-time.Hour)
	f.answer(1, map[*order]string{gate: "failed: jammed"})
	f.requireStation(t, "s1", "attention; gate failed (jammed)")
}

func TestSilenceKeepsAResultAndASpareInheritsNothing(t *testing.T) {
	f := newTestFleet(2)
	gate := f.publish("gate")
	f.answer(1, nil)
	old := f.buildState(1, []*order{gate}, nil)
	f.stations[0].timeoutAt, f.stations[1].isRevoked = f.now, true
	f.recount()
	f.expireRequests(f.now)
	f.requireStation(t, "s1", "silent; gate applied")
	if f.flushProfiles(); gate.counts != (coverage.Counts{Total: 2, Applied: 1, Earlier: 1, Revoked: 1}) || f.changes[changeKey{kind: ChangeDark}] == nil {
		t.Errorf("the counts are %+v and the changes %v, expected an earlier result and a dark station", gate.counts, f.changes)
	}
	spares := newTestRoster(2)
	for _, device := range spares.Devices() {
		device.DeviceKey[0]++
	}
	f.setRoster(spares)
	f.setState(old)
	f.requireStation(t, "s1", "unknown; gate unconfirmed (no receipt)")
	f.requireStation(t, "s2", "unknown; gate unconfirmed (no receipt)")
}

func TestStationWithOtherGroupsInheritsNoResultForTheirOrders(t *testing.T) {
	f := newTestFleet(1)
	f.publish("valve g2")
	f.publishSubjects("a b c d e")
	f.answer(1, nil)
	f.takeDueStations(false)
	moved := newTestRoster(1)
	moved.Devices()[0].Groups = []string{"g2"}
	f.setRoster(moved)
	f.requireStation(t, "s1", "waiting; a unconfirmed (no receipt); b applied; c applied; d applied; e applied; valve unconfirmed (no receipt)")
	if len(f.takeDueStations(false)) != 1 {
		t.Error("the station is not due for a survey")
	}
}

func TestOrderInheritsNoResultOfAnUnsealedSuccessor(t *testing.T) {
	f := newTestFleet(1)
	orders := f.publishSubjects("gate gate a b c d")
	f.answer(1, nil)
	f.setStatus(client.Status{UnsealedOrders: []string{orders[1].ID}})
	if f.flushProfiles(); orders[0].counts.Applied != 0 || orders[0].counts.Unconfirmed != 1 {
		t.Errorf("the counts are %+v, expected one unconfirmed station", orders[0].counts)
	}
}

func TestStandingOfAnOrderDependsOnItsStations(t *testing.T) {
	f, expected := newTestFleet(4), map[*order]string{}
	for _, test := range [][2]string{
		{"gate s1 s2", "superseded"}, {"gate s3 s4", "superseded at 1 of 2 stations"}, {"gate s1", "in force"}, {"gate g2", "in force"}, {"gate s3", "in force"},
		{"valve s1 s2", "followed by a command at 1 of 2 stations"}, {"valve s1 command", "followed by a later order"}, {"valve s1 command", "one-shot"},
		{"dose command", "followed by a later order"}, {"dose tombstone", "cancellation in force"},
		{"pump", "in force"}, {"pump", "missed the seal"}, {"pump", "abandoned"}, {"siren", "expired"},
	} {
		o := f.publish(test[0])
		switch expected[o] = test[1]; test[1] {
		case "missed the seal":
			f.status.UnsealedOrders = []string{o.ID}
		case "abandoned":
			o.Abandoned = true
		case "expired":
			o.ExpiresAt.Time = f.now
		}
	}
	f.recount()
	f.flushProfiles()
	for o, standing := range expected {
		if actual := f.describeOrder(o).Standing; actual != standing {
			t.Errorf("order %d is %q, expected %q", o.Sequence, actual, standing)
		}
	}
}

func TestOnlyAReplacedCommandNeedsAResultOfItsOwn(t *testing.T) {
	f := newTestFleet(1)
	setpoint, command := f.publish("gate"), f.publish("dose command")
	f.publish("gate")
	tombstone := f.publish("dose tombstone")
	f.answer(1, map[*order]string{tombstone: "skipped: " + client.ReasonCancellation})
	f.requireStation(t, "s1", "waiting; dose cancelled (cancellation in force); dose unconfirmed (no receipt); gate applied")
	f.recordResults(f.stations[0], []string{command.ID}, []client.OrderResult{{Count: 1, State: client.ReceiptSkipped, Reason: client.ReasonSuperseded}}, f.advanceTime().Time)
	f.requireStation(t, "s1", "ok; dose cancelled (cancellation in force); gate applied")
	if page := f.SearchOrders("", true, 0); page.OpenCount != 0 || setpoint.counts.Replaced != 1 || command.counts.Cancelled != 1 {
		t.Errorf("the open orders are %+v, expected none, and one replaced and one cancelled order", page)
	}
}

func TestOrderNeedsAttentionWhereNothingActsOnIt(t *testing.T) {
	f := newTestFleet(1)
	stored := map[*order]string{f.publish("gate s1"): "stored: no consumer", f.publish("notice"): "stored: no consumer"}
	f.publish("valve s1 g9")
	f.answer(1, stored)
	f.requireStation(t, "s1", "attention no_consumer; gate stored (no consumer); notice stored (no consumer); valve applied")
	if open := f.SearchOrders("", true, 0).Orders; len(open) != 2 || open[0].Warning != "The roster has no group g9." || !strings.Contains(open[1].Warning, "no consumer") {
		t.Errorf("the open orders are %+v, expected one with an unknown target and one without a consumer", open)
	}
}

func TestEachAlarmIsRaisedAndCleared(t *testing.T) {
	f := newTestFleet(2)
	foreign := f.publish("gate s2")
	f.status.Generation = 2
	for name, raise := range map[string]func(*client.StationState){
		"fork": func(s *client.StationState) { s.OtherBranch = true }, "disk": func(s *client.StationState) { s.DiskAlarm = true },
		"old_generation": func(s *client.StationState) { s.Generation-- }, "new_generation": func(s *client.StationState) { s.Generation++ },
		"unsealed_orders": func(s *client.StationState) { s.UnsealedAlarm = true }, "recovering": func(s *client.StationState) { s.RecoveringAlarm = true },
		"cloned_identity": func(s *client.StationState) { s.ClonedAlarm = true }, "not_current": func(s *client.StationState) { s.NotCurrentAlarm = true },
		"successor_overdue":  func(s *client.StationState) { s.SuccessorOverdueAlarm = true },
		alarmUnexpectedOrder: func(s *client.StationState) { s.Heads = f.buildState(1, []*order{foreign}, nil).Heads },
	} {
		for _, expected := range []string{"attention " + name, "ok"} {
			state := f.buildState(1, nil, nil)
			if state.Generation = 2; expected != "ok" {
				raise(state)
			}
			f.setState(state)
			f.requireStation(t, "s1", expected)
			if summary, _ := f.Summarize(Query{}); strings.HasPrefix(strings.Join(summary.StationAlarms, ""), name+": 1 of 2 stations ") == (expected == "ok") {
				t.Errorf("the alarms are %q with the condition %q", summary.StationAlarms, expected)
			}
		}
	}
}

func TestPruningKeepsTheHeadsAndTheOrdersThatNeedAttention(t *testing.T) {
	f := newTestFleet(1)
	setpoint, failed := f.publish("dose"), f.publish("dose command")
	f.answer(1, map[*order]string{failed: "failed: dry"})
	for range 3 * keptOrderCount {
		f.publish("dose command")
		f.answer(1, nil)
	}
	if kept := f.log.byTarget[everyDevice]["dose"]; len(f.log.byPrefix) > keptOrderCount+2 || !slices.Contains(kept, setpoint) || !slices.Contains(kept, failed) {
		t.Errorf("%d orders are kept, expected %d with the setpoint and the failed command", len(f.log.byPrefix), keptOrderCount+2)
	}
}

func TestChangesNameTheStationsOfEachNewResultOnce(t *testing.T) {
	f := newTestFleet(3)
	all, own := f.publish("all"), f.publish("own s2")
	var reported []string
	for round := range 3 {
		f.answer(1, nil)
		reportedUntil := f.now
		f.answer(2, map[*order]string{own: "failed: dry"})
		if f.answer(3, map[*order]string{all: "pending"}); round == 2 { // A restart after the first receipt.
			f.recordSavedChanges(reportedUntil)
		}
		_ = f.reportChanges(func([]Change, time.Time) error { return errors.ErrUnsupported })
		_ = f.reportChanges(func(changes []Change, _ time.Time) error {
			for _, change := range changes {
				reported = append(reported, fmt.Sprintln(change.Subject, change.State, change.StationCount, slices.Sorted(slices.Values(change.Stations))))
			}
			return nil
		})
	}
	if slices.Sort(reported); !slices.Equal(reported, []string{"all applied 1 [s2]\n", "all applied 2 [s1 s2]\n", "own failed 1 [s2]\n", "own failed 1 [s2]\n"}) {
		t.Errorf("the changes are %q, expected one for each order, and those of s2 again", reported)
	}
}

func TestMeteredStationIsAskedWithinItsBudgetUnlessAUserRequestsIt(t *testing.T) {
	f := newTestFleet(2)
	f.stations[0].Link.Metered = true
	askedCounts := map[uint32]int{}
	askDue := func() {
		for _, s := range f.takeDueStations(false) {
			askedCounts[s.Serial]++
			s.repeatRequest()
		}
	}
	for range 3 * meteredBurst {
		askDue()
	}
	_, _ = f.RequestSurvey(Query{})
	if askDue(); askedCounts[1] > meteredBurst+3 || askedCounts[1] <= meteredBurst || askedCounts[2] != 3*meteredBurst+1 {
		t.Errorf("the stations were asked %v times, expected about %d for the metered one", askedCounts, meteredBurst+1)
	}
}

func TestSmallOrderDoesNotWaitForTheSurveyOfALargeFleet(t *testing.T) {
	f := newTestFleet(maxSharedCount + 2)
	f.publish("gate s7")
	if shared, large := f.takeDueStations(false), f.takeDueStations(true); len(shared) != 1 || shared[0].Serial != 7 || len(large) != maxSharedCount+1 {
		t.Errorf("%d stations share a survey and %d get their own, expected 1 and the others", len(shared), len(large))
	}
}

// The stations hold a random start of the log, and the truth is what each has stated last about an order.
func TestCountsStayExactAndNoResultIsInvented(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, stated := newTestFleet(3), map[string]string{}
		for range rapid.IntRange(1, 60).Draw(t, "step count") {
			if serial := rapid.Uint32Range(0, 7).Draw(t, "serial"); serial >= 1 && serial <= 3 {
				heads := selectHeads(f.log.listOrders(f.bySerial[serial]), f.sequence-min(f.sequence, rapid.Uint64Range(0, 2).Draw(t, "lag")))
				results := map[*order]string{}
				for _, o := range heads {
					results[o] = rapid.SampledFrom([]string{"applied", "applied", "applied", "failed"}).Draw(t, "result")
					stated[fmt.Sprint(serial, o.ID)] = results[o]
				}
				f.setState(f.buildState(serial, heads, results))
			} else if _, _ = f.Summarize(Query{}); serial == 0 {
				f.flushProfiles()
			} else {
				f.publish(rapid.StringMatching(`[a-g]( command)?( s1| g2 s3| s1 g1)?`).Draw(t, "order"))
			}
		}
		if rapid.Bool().Draw(t, "recount") {
			f.recount()
		}
		f.flushProfiles()
		counts := map[*order]*coverage.Counts{}
		for _, s := range f.stations {
			var direct tally
			rows := s.evaluateOrders(f.log.listOrders(s))
			if direct.addRows(s, rows); fmt.Sprint(direct) != fmt.Sprint(f.getSummary(s).tally) {
				t.Fatalf("station %d has the tally %+v by its profile, and %+v without", s.Serial, f.getSummary(s).tally, direct)
			}
			for _, r := range rows {
				counts[r.order] = cmp.Or(counts[r.order], new(coverage.Counts))
				counts[r.order].AddStations(r.state, false, 1)
			}
		}
		for o, expected := range counts {
			if o.counts != *expected {
				t.Fatalf("order %d has the counts %+v by the profiles, and %+v without", o.Sequence, o.counts, *expected)
			}
		}
		stations, _ := f.ListStates(Query{})
		for s := range stations {
			for _, r := range s.Results {
				if expected := stated[fmt.Sprint(s.Serial, r.ID)]; r.State != coverage.StateUnconfirmed && string(r.State) != expected {
					t.Fatalf("order %s at station %d is %s, but it has stated %q", r.ID, s.Serial, r.State, expected)
				}
			}
		}
	})
}

// Each station has two subjects of its own, two of its group, and some of the whole fleet.
func BenchmarkSixtyThousandStations(b *testing.B) {
	for _, commonCount := range []int{20, 1000} {
		f := newTestFleet(60_000)
		for index := range commonCount {
			f.publish(fmt.Sprint("all/", index))
		}
		for index := range 2 * len(f.stations) {
			if f.publish(fmt.Sprintf("own/%d s%d", index, 1+index/2)); index < 1000 {
				f.publish(fmt.Sprintf("zone/%d g%d", index, index/2))
			}
		}
		var states []*client.StationState
		for _, s := range f.stations {
			states = append(states, f.buildState(s.Serial, f.listHeads(s.Serial), nil))
		}
		b.Run(fmt.Sprint("receipts/", commonCount), func(b *testing.B) {
			for b.Loop() {
				for _, state := range states {
					state.ReceivedAt = f.advanceTime()
					f.setState(state)
				}
				_, _ = f.Summarize(Query{})
			}
		})
		b.Run(fmt.Sprint("page/", commonCount), func(b *testing.B) {
			for b.Loop() {
				_, _ = f.Summarize(Query{})
				_, _ = f.SearchStations(Query{}, "", "", 0)
				f.SearchOrders("", false, 0)
			}
		})
		b.Run(fmt.Sprint("order to all/", commonCount), func(b *testing.B) {
			for b.Loop() {
				f.publish("all/0")
				_, _ = f.Summarize(Query{})
			}
		})
	}
}
