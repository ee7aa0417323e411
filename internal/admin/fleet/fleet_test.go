package fleet

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/node/surveys"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// testFleet has only the log and the record of results of a peer. Its clock advances by a second with each order and receipt.
type testFleet struct {
	*Fleet
	t        testing.TB
	now      time.Time
	sequence uint64
	orders   []client.Order
	store    *surveys.Store
	// receipts has the fields of each latest state that the record only passes on.
	receipts map[uint32]client.Receipt
	// savedReports is the console's database.
	savedReports map[string][]byte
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

func newTestFleet(t testing.TB, stationCount int) *testFleet {
	f := &testFleet{t: t, now: time.Now().Add(-time.Hour).Truncate(time.Second), receipts: map[uint32]client.Receipt{}, savedReports: map[string][]byte{}}
	f.replaceStore()
	f.startConsole(newTestRoster(stationCount), time.Time{})
	return f
}

func (f *testFleet) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// replaceStore gives the peer an empty record.
func (f *testFleet) replaceStore() {
	store := &surveys.Store{Directory: f.t.TempDir(), MaxSize: surveys.MaxStoreSize, ListOrders: f.listLoggedOrders}
	f.store = store
	f.t.Cleanup(func() { _ = store.Flush() })
}

func (f *testFleet) listLoggedOrders(afterSequence uint64) iter.Seq[surveys.LoggedOrder] {
	return slices.Values(slicesx.Map(f.orders[afterSequence:], func(o client.Order) surveys.LoggedOrder {
		id, _ := record.ParseOrderID(o.ID)
		return surveys.LoggedOrder{Sequence: o.Sequence, Rank: record.Rank{Version: o.Version, ID: id}, Subject: o.Subject, Targets: o.TargetGroups, OneShot: o.OneShot}
	}))
}

// startConsole replaces the Fleet by one that has only what the peer and the console's database have.
func (f *testFleet) startConsole(devices *roster.Roster, reportedUntil time.Time) {
	f.Fleet = &Fleet{log: newOrderLog(), absence: minAbsence}
	f.setRoster(devices)
	log := newOrderLog()
	for _, delivered := range f.orders {
		log.loadOrder(delivered)
	}
	f.setLog(log)
	f.readRecords()
	f.RestoreReports(f.savedReports, reportedUntil)
}

func (f *testFleet) restartConsole() { f.startConsole(f.roster, time.Time{}) }

// readRecords is readStates without the local API.
func (f *testFleet) readRecords() {
	for isDone := false; !isDone; {
		f.requireSuccess(f.store.SetTargets(f.takeUnsentTargets()))
		listed, err := f.store.ListRecords(f.stateCursor)
		for index := range listed.Records {
			if receipt, isKnown := f.receipts[listed.Records[index].Serial]; isKnown {
				listed.Records[index].Receipt = receipt
			}
		}
		f.requireSuccess(cmp.Or(err, f.setRecords(f.stateCursor, &listed)))
		isDone = len(listed.Records) == 0
	}
}

var (
	testKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testStates = map[client.ReceiptState]survey.State{
		client.ReceiptStored: survey.StateStored, client.ReceiptApplied: survey.StateApplied, client.ReceiptFailed: survey.StateFailed,
		client.ReceiptSkipped: survey.StateSkipped, client.ReceiptPending: survey.StatePending,
	}
)

// signState encodes the heads of state as a station does.
func signState(state *client.StationState) surveys.State {
	receipt := &survey.Receipt{Results: survey.Results{{Count: 1, State: survey.StateStored}}}
	if heads := state.Heads; heads != nil {
		const featureHeads = 2
		receipt.Features, receipt.Heads = featureHeads|survey.FeatureEffects, &survey.Heads{Named: slicesx.Map(heads.Named, parsePrefix), OtherCount: heads.OtherCount, OtherChecksum: heads.OtherChecksum}
		for _, run := range heads.Results {
			receipt.Heads.Results = append(receipt.Heads.Results, survey.Result{Count: run.Count, State: testStates[run.State], Reason: run.Reason})
		}
		for index, text := range heads.Values {
			receipt.Heads.Values = append(receipt.Heads.Values, survey.Value{Index: index, Text: text})
		}
	}
	return surveys.State{
		Serial: state.Serial, Key: sha256.Sum256(fmt.Append(nil, state.Serial)), Signed: new(survey.Challenge).Sign(receipt, testKey), ReceivedAt: state.ReceivedAt.UnixMilli(),
	}
}

// saveState gives the peer a receipt of a state survey, and setState the Fleet too.
func (f *testFleet) saveState(state *client.StationState) {
	f.receipts[state.Serial] = state.Receipt
	f.requireSuccess(f.store.SaveStates([]surveys.State{signState(state)}))
}

func (f *testFleet) setState(state *client.StationState) {
	f.saveState(state)
	f.readRecords()
}

// saveResults gives the peer a receipt of a survey of ids, and recordResults the Fleet too.
func (f *testFleet) saveResults(s *station, ids []string, results []client.OrderResult, receivedAt time.Time) {
	orderIDs, err := slicesx.MapOrFail(ids, record.ParseOrderID)
	entries := []surveys.Entry{{Serial: s.Serial, Key: s.DeviceKey, Results: results}}
	f.requireSuccess(cmp.Or(err, f.store.SaveEntries(orderIDs, receivedAt.UnixMilli(), receivedAt.UnixMilli(), entries)))
}

func (f *testFleet) recordResults(s *station, ids []string, results []client.OrderResult, receivedAt time.Time) {
	f.saveResults(s, ids, results, receivedAt)
	f.readRecords()
}

// takeChanges returns each new change as "KIND SUBJECT STATE [STATIONS]", sorted.
func (f *testFleet) takeChanges() (texts []string) {
	f.requireSuccess(f.reportChanges(func(changes []Change, values map[string][]byte) error {
		for _, change := range changes {
			kind := map[ChangeKind]string{ChangeResult: "result", ChangeDark: "dark", ChangeReturned: "returned", ChangeFault: change.Detail}[change.Kind]
			texts = append(texts, strings.Join(strings.Fields(fmt.Sprintln(kind, change.Subject, change.State, slices.Sorted(slices.Values(change.Stations)))), " "))
			if change.StationCount != len(change.Stations) {
				f.t.Errorf("the change %+v counts other stations than it names", change)
			}
		}
		maps.Copy(f.savedReports, values)
		return nil
	}))
	slices.Sort(texts)
	return texts
}

func (f *testFleet) requireChanges(expected ...string) {
	f.t.Helper()
	if actual := f.takeChanges(); !slices.Equal(actual, expected) {
		f.t.Errorf("the changes are %q, expected %q", actual, expected)
	}
}

// selectHeads returns the heads among those of a station's orders that the log had at sequence.
func selectHeads(orders []*order, sequence uint64) (heads []*order) {
	var filter headFilter
	for index, o := range orders {
		if index > 0 && o.Subject != orders[index-1].Subject {
			filter = headFilter{}
		}
		if o.Sequence <= sequence && filter.acceptOrder(o) {
			heads = append(heads, o)
		}
	}
	return heads
}

func (f *testFleet) advanceTime() client.Timestamp {
	f.now = f.now.Add(time.Second)
	return client.Timestamp{Time: f.now}
}

// draftOrder takes a subject, and then any of "command", "tombstone", groups and stations.
func (f *testFleet) draftOrder(description string) client.Order {
	words := strings.Fields(description)
	f.sequence++
	rank := record.Rank{Version: int64(f.sequence), ID: sha256.Sum256(fmt.Append(nil, "order", f.sequence))}
	delivered := client.Order{Version: rank.Version, ID: rank.ID.String(), Rank: rank.String(), Subject: words[0]}
	for _, word := range words[1:] {
		delivered.OneShot, delivered.Tombstone = delivered.OneShot || word == "command", delivered.Tombstone || word == "tombstone"
		switch word[0] {
		case 's':
			delivered.TargetGroups = append(delivered.TargetGroups, record.FormatDeviceTarget(word))
		case 'g':
			delivered.TargetGroups = append(delivered.TargetGroups, word)
		}
	}
	return delivered
}

func (f *testFleet) deliverOrder(delivered client.Order) *order {
	delivered.Sequence, delivered.DeliveredAt = uint64(len(f.orders)+1), f.advanceTime()
	f.orders = append(f.orders, delivered)
	f.addOrder(delivered)
	return f.log.byPrefix[parsePrefix(delivered.ID)]
}

func (f *testFleet) publish(description string) *order {
	return f.deliverOrder(f.draftOrder(description))
}

// buildState states heads as a station does. results has those other than "applied", as "STATE" or "STATE: REASON".
func (f *testFleet) buildState(serial uint32, heads []*order, results map[*order]string) *client.StationState {
	state := &client.StationState{KeyPrefix: f.bySerial[serial].keyPrefix, ReceivedAt: f.advanceTime()}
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
			state.Heads.Named = append(state.Heads.Named, o.ID[:prefixLength])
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
	f := newTestFleet(t, 1)
	orders := f.publishSubjects("a b c d e f g")
	state := f.buildState(1, orders, map[*order]string{orders[1]: "failed: jammed"})
	state.Heads.Values = map[int]string{0: "40%"}
	f.setState(state)
	f.requireStation(t, "s1", "attention; a applied; b failed (jammed); c applied; d applied; e applied; f applied; g applied 40%")
	// The receipt still matches after a later order, and after a restart.
	f.publish("a")
	for range 2 {
		f.requireStation(t, "s1", "attention; a unconfirmed (no receipt); b failed (jammed); c applied; d applied; e applied; f applied; g applied 40%")
		f.restartConsole()
	}
}

func TestOtherChecksumConfirmsNothingUntilASurveyOfTheOrders(t *testing.T) {
	f := newTestFleet(t, 1)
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
	f := newTestFleet(t, 2)
	foreign := f.publish("other s2")
	f.setState(f.buildState(1, append(f.publishSubjects("a b c d"), foreign), nil))
	f.requireStation(t, "s1", "attention unexpected_order; a applied; b applied; c applied; d applied")
}

func TestReleaseWithoutStateSurveysHasAContactButNoResult(t *testing.T) {
	f := newTestFleet(t, 1)
	f.publish("a tombstone")
	state := f.buildState(1, nil, nil)
	state.Heads, state.LacksRanks = nil, true
	f.setState(state)
	f.requireStation(t, "s1", "attention lacks_ranks; a unconfirmed (no receipt)")
	if page, _ := f.SearchStations(Query{}, "", "lacks_ranks", 0); page.MatchCount != 1 || page.Stations[0].Version != "1.0" || f.findFirstDetail(f.stations[0]) == nil {
		t.Errorf("the stations are %+v, expected one with its version, whose orders need a survey", page)
	}
}

func TestEachOfTenOrdersGetsItsResultFromAReleaseWithoutStateSurveys(t *testing.T) {
	f, budget := newTestFleet(t, 1), newDetailBudget()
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
	f := newTestFleet(t, 1)
	command := f.publish("dose command")
	f.answer(1, nil)
	f.setState(f.buildState(1, nil, nil))
	f.requireStation(t, "s1", "waiting; dose unconfirmed (lacked the order) after applied")
	f.answer(1, map[*order]string{command: "skipped: fenced"})
	f.requireStation(t, "s1", "attention; dose skipped (fenced) after applied")
}

func TestNewReceiptPrevailsAfterTheClockIsSetBack(t *testing.T) {
	f := newTestFleet(t, 1)
	gate := f.publish("gate")
	f.now = f.now.Add(time.Hour)
	f.answer(1, nil)
	f.now = f.now.Add(-time.Hour)
	f.answer(1, map[*order]string{gate: "failed: jammed"})
	f.requireStation(t, "s1", "attention; gate failed (jammed) after applied")
}

func TestSilenceKeepsAResultAndASpareInheritsNothing(t *testing.T) {
	f := newTestFleet(t, 2)
	gate := f.publish("gate")
	f.answer(1, nil)
	old := f.buildState(1, []*order{gate}, nil)
	f.stations[0].timeoutAt, f.stations[1].isRevoked = f.now, true
	f.recount()
	f.expireRequests(f.now)
	f.requireStation(t, "s1", "silent; gate applied")
	if f.flushProfiles(); gate.counts != (coverage.Counts{Total: 2, Applied: 1, Earlier: 1, Revoked: 1}) || !slices.Contains(f.takeChanges(), "dark [s1]") {
		t.Errorf("the counts are %+v, expected an earlier result and a dark station", gate.counts)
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
	f := newTestFleet(t, 1)
	f.publish("valve g2")
	f.publishSubjects("a b c d e")
	f.answer(1, nil)
	f.takeDueStations(false)
	moved := newTestRoster(1)
	moved.Devices()[0].Groups = []string{"g2"}
	f.setRoster(moved)
	f.requireStation(t, "s1", "waiting; a applied; b applied; c applied; d applied; e applied; valve unconfirmed (no receipt)")
	if len(f.takeDueStations(false)) != 1 {
		t.Error("the station is not due for a survey")
	}
}

func TestOrderInheritsNoResultOfAnUnsealedSuccessor(t *testing.T) {
	f := newTestFleet(t, 1)
	orders := f.publishSubjects("gate gate a b c d")
	f.answer(1, nil)
	f.setStatus(client.Status{UnsealedOrders: []string{orders[1].ID}})
	if f.flushProfiles(); orders[0].counts.Applied != 0 || orders[0].counts.Unconfirmed != 1 {
		t.Errorf("the counts are %+v, expected one unconfirmed station", orders[0].counts)
	}
}

func TestStandingOfAnOrderDependsOnItsStations(t *testing.T) {
	f, expected := newTestFleet(t, 4), map[*order]string{}
	for _, test := range [][2]string{
		{"gate s1 s2", "superseded"}, {"gate s3 s4", "superseded at 1 of 2 stations"}, {"gate s1", "in force"}, {"gate g2", "in force"}, {"gate s3", "in force"},
		{"valve s1 s2", "followed by a command at 1 of 2 stations"}, {"valve s1 command", "followed by a later order"}, {"valve s1 command", "one-shot"},
		{"dose command", "ended by a cancellation"}, {"dose tombstone", "cancellation in force"},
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
	f := newTestFleet(t, 1)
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
	f := newTestFleet(t, 1)
	stored := map[*order]string{f.publish("gate s1"): "stored: no consumer", f.publish("notice"): "stored: no consumer"}
	f.publish("valve s1 g9")
	f.answer(1, stored)
	f.requireStation(t, "s1", "attention no_consumer; gate stored (no consumer); notice stored (no consumer); valve applied")
	if open := f.SearchOrders("", true, 0).Orders; len(open) != 2 || open[0].Warning != "The roster has no group g9." || !strings.Contains(open[1].Warning, "no consumer") {
		t.Errorf("the open orders are %+v, expected one with an unknown target and one without a consumer", open)
	}
}

func TestEachAlarmIsRaisedAndCleared(t *testing.T) {
	f := newTestFleet(t, 2)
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
	f := newTestFleet(t, 1)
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
	f := newTestFleet(t, 3)
	all, own := f.publish("all"), f.publish("own s2")
	f.answer(1, nil)
	f.answer(2, map[*order]string{own: "failed: dry"})
	f.answer(3, map[*order]string{all: "pending"})
	if f.reportChanges(func([]Change, map[string][]byte) error { return errors.ErrUnsupported }) == nil {
		t.Error("the failure to save the changes is not returned")
	}
	f.requireChanges("result all applied [s1 s2]", "result own failed [s2]")
	for range 2 {
		f.answer(1, nil)
		f.answer(2, map[*order]string{f.log.byPrefix[own.prefix]: "failed: dry"})
		f.requireChanges()
		f.restartConsole()
	}
	f.answer(3, nil)
	f.restartConsole()
	f.requireChanges("result all applied [s3]")
}

func TestMeteredStationIsAskedWithinItsBudgetUnlessAUserRequestsIt(t *testing.T) {
	f := newTestFleet(t, 2)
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
	f := newTestFleet(t, maxSharedCount+2)
	f.publish("gate s7")
	if shared, large := f.takeDueStations(false), f.takeDueStations(true); len(shared) != 1 || shared[0].Serial != 7 || len(large) != maxSharedCount+1 {
		t.Errorf("%d stations share a survey and %d get their own, expected 1 and the others", len(shared), len(large))
	}
}

// The stations hold a random start of the log, and the truth is what each has stated last about an order.
func TestCountsStayExactAndNoResultIsInvented(t *testing.T) {
	parent := t
	rapid.Check(t, func(t *rapid.T) {
		f, stated := newTestFleet(parent, 3), map[string]string{}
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
			combined := f.getSummary(s).tally
			combined.details = selectFirstDetails(slices.Concat(combined.details, s.profile.tally.details))
			if direct.addRows(s, rows, f.absence); fmt.Sprint(direct) != fmt.Sprint(combined) {
				t.Fatalf("station %d has the tally %+v by its profile, and %+v without", s.Serial, combined, direct)
			}
			for _, r := range rows {
				expected := stated[fmt.Sprint(s.Serial, r.ID)]
				isUnknown := r.state == coverage.StateUnconfirmed || r.state == coverage.StateReplaced
				if string(r.state) != expected && (!isUnknown || expected != "" && !strings.HasPrefix(r.detail, "lacked the order")) {
					t.Fatalf("order %d at station %d is %s, but it has stated %q", r.Sequence, s.Serial, r.state, expected)
				}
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
		f := newTestFleet(b, 60_000)
		for index := range commonCount {
			f.publish(fmt.Sprint("all/", index))
		}
		for index := range 2 * len(f.stations) {
			if f.publish(fmt.Sprintf("own/%d s%d", index, 1+index/2)); index < 1000 {
				f.publish(fmt.Sprintf("zone/%d g%d", index, index/2))
			}
		}
		var states []surveys.State
		for _, s := range f.stations {
			states = append(states, signState(f.buildState(s.Serial, f.listHeads(s.Serial), nil)))
		}
		b.Run(fmt.Sprint("receipts/", commonCount), func(b *testing.B) {
			for b.Loop() {
				for index := range states {
					states[index].ReceivedAt = f.advanceTime().UnixMilli()
				}
				f.requireSuccess(f.store.SaveStates(states))
				f.readRecords()
				f.requireSuccess(f.reportChanges(func([]Change, map[string][]byte) error { return nil }))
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
