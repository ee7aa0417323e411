package migration

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// Package daemon upgrades the data directories of every release.

type memoryLog struct {
	entries []store.Entry
	epoch   uint64
}

func (m memoryLog) Entries(after uint64) iter.Seq[store.Entry] {
	return slices.Values(m.entries[after:])
}

func (m memoryLog) GetEntry(sequence uint64) (store.Entry, bool) {
	if sequence == 0 || sequence > m.LastSequence() {
		return store.Entry{}, false
	}
	return m.entries[sequence-1], true
}

func (m memoryLog) LastSequence() uint64         { return uint64(len(m.entries)) }
func (memoryLog) IsRenumbered(uint64) bool       { return false }
func (m memoryLog) GetEpoch() uint64             { return m.epoch }
func (memoryLog) IsNeverRun() bool               { return false }
func (memoryLog) ReadJournal() map[string][]byte { return nil }

// buildSource takes the orders of one subject in the sequence of the log. Each is its version and any of the flags c (command),
// p (pruned), a (abandoned) and f (for a group that the device is not in).
func buildSource(orders, state string) *Source {
	var log memoryLog
	abandonedIDs := map[record.OrderID]bool{}
	for index, text := range strings.Fields(orders) {
		entry := store.Entry{Sequence: uint64(index + 1), ID: record.OrderID{byte(index + 1)}, Generation: 1, Subject: "valve"}
		entry.Version, entry.OneShot, entry.TargetGroups = int64(text[0]-'0'), strings.Contains(text, "c"), []string{"north"}
		if abandonedIDs[entry.ID] = strings.Contains(text, "a"); strings.Contains(text, "p") {
			entry.State = store.StatePruned
		}
		if strings.Contains(text, "f") {
			entry.TargetGroups = []string{"south"}
		}
		log.entries = append(log.entries, entry)
	}
	return &Source{
		Log: log, States: map[string][]byte{"consumer.gate": []byte(state)}, Targets: []string{"north"},
		IsAbandoned: func(id record.OrderID) bool { return abandonedIDs[id] },
	}
}

// describeSubject returns the entry at the cursor, its result and attempt, and each report.
func describeSubject(t *testing.T, source *Source) string {
	c := consumer{Source: source}
	if err := json.Unmarshal(source.States["consumer.gate"], &c.consumerState); err != nil {
		t.Fatal(err)
	}
	snapshot := c.buildSnapshot("gate", c.listMatchingEntries())
	cursor, exists := snapshot.Cursors["valve"]
	if !exists {
		return "no cursor"
	}
	resultNames := map[decision.Result]string{
		decision.ResultUnknown: "unknown", decision.ResultRetry: "retry", decision.ResultFinal: "final",
	}
	text := fmt.Sprintf("%d %s %d", cursor.Rank.ID[0], resultNames[cursor.Result], cursor.Attempt)
	for entry := range source.Log.Entries(0) {
		if result := snapshot.Results[entry.ID]; result.Report != "" {
			text += fmt.Sprintf(", %d %s", entry.Sequence, result.Report)
		} else if result.Outcome == actuator.OutcomeFailed && !result.IsDismissed {
			text += fmt.Sprintf(", %d failed", entry.Sequence)
		}
	}
	return text
}

func TestCursorIsTheHighestOrderThatWasHandedOutOrPassed(t *testing.T) {
	for _, test := range []struct{ name, orders, state, expected string }{
		{"unread", "1 2", `{}`, "no cursor"},
		{"unread successor", "1 2", `{"position":1,"applied":[[1,1]]}`, "1 final 1"},
		{"held", "1 2", `{"position":2,"deferred":[[2,2]],"applied":[[1,1]]}`, "1 final 1"},
		{"late predecessor", "2 1", `{"position":2,"applied":"AQA="}`, "1 final 1"},
		{"no result", "1", `{"position":1,"acknowledged":[[1,1]]}`, "1 final 1"},
		{"awaited result", "1", `{"options":{"awaits_result":true},"position":1,"acknowledged":[[1,1]]}`, "1 final 1, 1 unverified"},
		{"outstanding", "1", `{"position":1,"outstanding":1,"attempt":3}`, "1 unknown 3"},
		{"running", "1c", `{"position":1,"deferred":[[1,1]],"running":[[1,1]],"deferred_attempts":{"1":1}}`, "1 unknown 1"},
		{"retry", "1", `{"position":1,"deferred":[[1,1]],"deferred_attempts":{"1":4},"failed":[[1,1]]}`, "1 retry 4, 1 failed"},
		{"interrupted command", "1c", `{"position":1,"deferred":[[1,1]],"deferred_attempts":{"1":1}}`, "1 final 1"},
		{"retried command", "1c", `{"options":{"one_shot_retry":"always"},
			"position":1,"deferred":[[1,1]],"deferred_attempts":{"1":2}}`, "1 retry 2"},
		{"dismissed failure", "1", `{"view":{},"position":1,"failed":[[1,1]]}`, "1 final 1"},
		{"reserved setpoint", "1f 2 3", `{"reservation":{"first_sequence":1,"attempt":1}}`, "2 unknown 1"},
		{"a command is never reserved", "1c", `{"reservation":{"first_sequence":1,"attempt":1}}`, "no cursor"},
		{"abandoned", "1 2a", `{"position":2,"applied":[[1,2]]}`, "1 final 1"},
		{"other filter", "1", `{"options":{"subjects":["pump"]},"position":1}`, "no cursor"},
		{"reversed", "2 1c", `{"position":2,"applied":[[1,2]],"reversals":{"valve":{"reported":1}}}`, "1 final 1, 1 unverified"},
		{"A73: pruned after start_at_end", "1f 2p", `{"epoch":2,"position":2,"skipped_count":1}`, "2 final 1, 2 unverified"},
		{"A75: retry after a late command", "2 1c", `{"position":2,"applied":[[1,2]]}`, "1 final 1"},
		{"V71: failed command without its reason", "1 2c", `{"position":2,"applied":[[1,1]],"failed":[[2,2]]}`, "2 final 1, 2 failed"},
		{"Z5, Q73: passed under other groups or filters", "1f 2", `{"position":2,"applied":[[1,1]]}`, "2 final 1, 2 unverified"},
		{"F79, F47: later command of a former group", "1 2cf", `{"position":2}`, "1 final 1, 1 unverified"},
		{"both heads", "1 2 3c 4c", `{"position":4}`, "4 final 1, 2 unverified, 4 unverified"},
	} {
		if actual := describeSubject(t, buildSource(test.orders, test.state)); actual != test.expected {
			t.Errorf("%s: %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func encodeSnapshot(epoch uint64, flags byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{3}, epoch), flags)
}

func encodeCounter(logEpoch, restoreEpoch uint64) []byte {
	encoded := slices.Concat([]byte{5, 0, 1}, make([]byte, 12), []byte{1}, make([]byte, 8+8))
	for _, field := range []uint64{logEpoch, 9, restoreEpoch, 9} {
		encoded = binary.BigEndian.AppendUint64(encoded, field)
	}
	return encoded
}

func TestOnlyAPossibleLossMakesTheFenceRepeatSetpoints(t *testing.T) {
	const epoch, restoreEpoch, closed, complete = 7, 1<<32 | 7, 1, 3
	adapted := fmt.Sprintf(`{"log_epoch":7,"restore_epoch":%d}`, uint64(restoreEpoch))
	for _, test := range []struct {
		name, state       string
		snapshot, counter []byte
		isLost            bool
	}{
		{"intact", `{"log_epoch":7,"position":1,"anchors":[[1,16777216]]}`,
			encodeSnapshot(epoch, complete), encodeCounter(epoch, 0), false},
		{"unfinished recovery", `{"log_epoch":7}`, encodeSnapshot(epoch, closed), nil, true},
		{"new epoch", `{"log_epoch":7}`, encodeSnapshot(6, complete), nil, true},
		{"state of an earlier epoch", `{"log_epoch":6}`, encodeSnapshot(epoch, complete), nil, true},
		{"state of another log", `{"log_epoch":7,"position":1,"anchors":[[1,5]]}`, encodeSnapshot(epoch, complete), nil, true},
		{"state beyond the log", `{"log_epoch":7,"position":2}`, encodeSnapshot(epoch, complete), nil, true},
		{"image that was just detected", adapted, encodeSnapshot(epoch, complete), encodeCounter(epoch, restoreEpoch), true},
		{"recovered image", adapted, encodeSnapshot(restoreEpoch, complete), nil, false},
		{"state of the image", `{"log_epoch":7}`, encodeSnapshot(restoreEpoch, complete), encodeCounter(epoch, restoreEpoch), true},
	} {
		source := buildSource("1", test.state)
		source.Log = memoryLog{source.Log.(memoryLog).entries, epoch}
		source.States[snapshotStateName], source.States[counterStateName] = test.snapshot, test.counter
		state, err := fence.DecodeState(source.ReadJournal()[fence.JournalKey])
		if expected := (decision.Fence{Time: decision.Undated, IsFirst: !test.isLost}); err != nil || state.Fence != expected ||
			state.IsRecovering != test.isLost || state.LogEpoch != epoch {
			t.Errorf("%s: state %+v, error %v, expected the fence %+v", test.name, state, err, expected)
		}
	}
}

// F45: the positions of deleted names are not read, since the upgrade's fence covers every earlier command.
func TestDeletedOrUndecodableConsumerMakesANewNameStartWithAFence(t *testing.T) {
	deleted := buildSource("1c", `{}`)
	deleted.States[deletedStateName] = []byte(`{"covered_through":{"old":1}}`)
	for _, source := range []*Source{deleted, buildSource("1c", `{"position":`)} {
		if source.ReadJournal()[actuator.EncodeDeletedEpoch(0).Key] == nil {
			t.Errorf("states %q: the journal has no record of a deleted consumer", source.States)
		}
	}
}

func FuzzStates(f *testing.F) {
	state := `{"position":3,"outstanding":2,"deferred":"AQA=","applied":[[3,3]],"reservation":{"first_sequence":4}}`
	f.Add(state, encodeSnapshot(0, 3), encodeCounter(0, 0), []byte{1})
	f.Add(`{"options":{"include_superseded":true},"position":9,"anchors":[[9,1]]}`, []byte{}, []byte{}, []byte{})
	f.Fuzz(func(t *testing.T, state string, snapshot, counter, discounts []byte) {
		source := buildSource("1 3c 2p 4f 5a 6", state)
		source.States[snapshotStateName], source.States[counterStateName] = snapshot, counter
		source.States[discountsStateName] = discounts
		if _, err := actuator.New(0, actuator.Config{Targets: source.Targets, Journal: source.ReadJournal()}); err != nil {
			t.Errorf("the actuators refuse the migrated journal: %v", err)
		}
	})
}

func TestPositionCountsForTheGroupsUnderWhichItWasReached(t *testing.T) {
	const state = `{"position":2,"applied":[[1,1]],"view":{"targets":["south"]%s}}`
	for inferred, expected := range map[string]string{"": "1 final 1", `,"inferred":true`: "2 final 1, 2 unverified"} {
		if actual := describeSubject(t, buildSource("1f 2", fmt.Sprintf(state, inferred))); actual != expected {
			t.Errorf("view with %q: %q, expected %q", inferred, actual, expected)
		}
	}
	journal := buildSource("1f 2", fmt.Sprintf(state, "")).ReadJournal()
	set, err := actuator.New(0, actuator.Config{Targets: []string{"north"}, Journal: journal})
	if err != nil || !set.HasJoinedGroup() {
		t.Errorf("error %v, or the actuators do not see the change of groups", err)
	}
}

func TestOrdersFromBeforeTheWindowMayHaveRunOnAnEarlierLostDisk(t *testing.T) {
	const issuedAt = 1_800_000_000_000
	for epoch, expected := range map[uint64]int64{0: 0, 7: issuedAt - orderset.Retention.Milliseconds()} {
		source := buildSource("1", fmt.Sprintf(`{"log_epoch":%d}`, epoch))
		entries := source.Log.(memoryLog).entries
		entries[0].IssuedAt, entries[0].DeliveredAt = issuedAt, issuedAt
		source.Log, source.States[snapshotStateName] = memoryLog{entries, epoch}, encodeSnapshot(epoch, 3)
		converted := actuator.Snapshot{Name: "gate", Options: delivery.ConvertOptions(client.ConsumerOptions{})}
		definition := converted.EncodeWithHistory(actuator.History{UnrecordedBefore: expected})[0]
		if string(source.ReadJournal()[definition.Key]) != string(definition.Value) {
			t.Errorf("epoch %d: the definition is %s, expected %s", epoch, source.ReadJournal()[definition.Key], definition.Value)
		}
	}
}

func TestOnlyAPeerThatHasServedAsAWitnessNeedsNoCopyOfTheHeads(t *testing.T) {
	for _, hasServed := range []bool{false, true} {
		source := buildSource("1", `{}`)
		if hasServed {
			source.States[countersStatePrefix+"0"] = []byte{1}
		}
		if state, err := fence.DecodeState(source.ReadJournal()[fence.JournalKey]); err != nil || state.NeedsCopy == hasServed {
			t.Errorf("with counters %t: state %+v and error %v", hasServed, state, err)
		}
	}
}

func TestCommandThatRanBeforeItsIssueTimeGetsAFloor(t *testing.T) {
	for issuedAt, expectsFloor := range map[int64]bool{900: false, 1100: true} {
		source := buildSource("1c", `{"position":1,"applied":[[1,1]]}`)
		entry := &source.Log.(memoryLog).entries[0]
		entry.IssuedAt, entry.DeliveredAt = issuedAt, 1000
		if hasFloor := source.ReadJournal()[actuator.EncodeFloorAbove("valve", entry.Rank()).Key] != nil; hasFloor != expectsFloor {
			t.Errorf("issue time %d: floor %t, expected %t", issuedAt, hasFloor, expectsFloor)
		}
	}
}

func TestCommandThatHasRunForAFormerGroupGetsAFloor(t *testing.T) {
	for state, expectsFloor := range map[string]bool{`{"position":2,"applied":[[1,2]]}`: true, `{"position":2,"applied":[[1,1]]}`: false} {
		if hasFloor := buildSource("1 2cf", state).ReadJournal()[actuator.EncodeFloorAbove("valve", record.Rank{}).Key] != nil; hasFloor != expectsFloor {
			t.Errorf("state %s: floor %t, expected %t", state, hasFloor, expectsFloor)
		}
	}
}

func TestObserverAloneLeavesTheFirstActuatorWithoutAFence(t *testing.T) {
	if buildSource("1", `{"options":{"include_superseded":true}}`).ReadJournal()[actuator.EncodeDeletedEpoch(0).Key] != nil {
		t.Error("the journal records an earlier actuator")
	}
}
