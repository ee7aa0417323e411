package delivery

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

// memoryStorage implements the methods of Storage that do not block.
type memoryStorage struct {
	Storage
	entries               []store.Entry
	states                map[string][]byte
	onWrite, onMarkerSync func()
	// writeError is returned by WriteState after it has stored the data.
	writeError error
}

func (m *memoryStorage) LastSequence() uint64 { return uint64(len(m.entries)) }

func (m *memoryStorage) GetEntry(sequence uint64) (store.Entry, bool) {
	if sequence == 0 || sequence > m.LastSequence() {
		return store.Entry{}, false
	}
	return m.entries[sequence-1], true
}

func (m *memoryStorage) FindEntry(id record.OrderID) (store.Entry, bool) {
	for index := range m.entries {
		if m.entries[index].ID == id {
			return m.entries[index], true
		}
	}
	return store.Entry{}, false
}

func (m *memoryStorage) Read(sequence uint64) (store.Record, error) {
	if m.entries[sequence-1].State == store.StateDamaged {
		return store.Record{}, store.ErrDamaged
	}
	return store.Record{}, nil
}

func (m *memoryStorage) WriteState(name string, data []byte) error {
	if m.states[name] = data; m.onWrite != nil {
		m.onWrite()
	}
	return m.writeError
}

func (m *memoryStorage) IsRenumbered(uint64) bool { return false }

func (m *memoryStorage) SyncMarker() error {
	if m.onMarkerSync != nil {
		m.onMarkerSync()
	}
	return nil
}

func (m *memoryStorage) appendEntry(entry store.Entry) {
	entry.Sequence = m.LastSequence() + 1
	m.entries = append(m.entries, entry)
}

// startConsumers opens the default consumer "valve".
func (m *memoryStorage) startConsumers(t *testing.T, config Config) *Consumers {
	if config.Storage = m; m.states == nil {
		m.states = map[string][]byte{}
	}
	consumers, err := LoadConsumers(NewLog(config), maps.Clone(m.states))
	requireSuccess(t, err)
	_, err = consumers.Open("valve", client.ConsumerOptions{})
	requireSuccess(t, err)
	return consumers
}

// newEntry returns an entry whose issue time is number.
func newEntry(number int, subject string) store.Entry {
	return store.Entry{ID: sha256.Sum256(fmt.Append(nil, number)), IssuedAt: int64(number), Subject: subject}
}

func TestInvariantsHoldUnderRandomFaults(t *testing.T) {
	for range 500 {
		runRandomFaults(t, rand.Uint64())
	}
}

// runRandomFaults models a core whose snapshot holds every order that an earlier log held.
func runRandomFaults(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	orders := make([]store.Entry, 40)
	for index := range orders {
		orders[index] = newEntry(index+1, fmt.Sprint(random.IntN(4)))
		orders[index].OneShot = random.IntN(3) == 0
		orders[index].IssuedAt *= time.Minute.Milliseconds() // The orders span every priority.
	}
	var now time.Duration
	var storage, backup memoryStorage
	received, snapshot, held := map[record.OrderID]bool{}, map[record.OrderID]bool{}, map[record.OrderID]bool{}
	offered, applied, latest := map[record.OrderID]bool{}, map[record.OrderID]bool{}, map[string]store.Entry{}
	mayHaveRun := map[record.OrderID]bool{}
	config := Config{Clock: func() time.Duration { return now }, Assess: func(id record.OrderID, _ []string) (assessment eligibility.Assessment) {
		if snapshot[id] {
			assessment.History = eligibility.HistoryRecovered
		}
		if held[id] {
			assessment.Hold = eligibility.HoldSnapshotListing
		}
		entry, _ := storage.FindEntry(id)
		if _, isLogged := storage.FindEntry(latest[entry.Subject].ID); !isLogged {
			assessment.PendingSuccessor = latest[entry.Subject].ID
		}
		return assessment
	}}
	consumers := storage.startConsumers(t, config)
	receiveOrder := func(order store.Entry) {
		if entry, isLogged := storage.FindEntry(order.ID); isLogged {
			storage.entries[entry.Sequence-1].State = store.StateStored
			return
		}
		order.DeliveredAt, received[order.ID] = now.Milliseconds(), true
		if storage.appendEntry(order); !order.OneShot && order.IssuedAt > latest[order.Subject].IssuedAt {
			latest[order.Subject] = order
		}
	}
	consumeOrder := func(result client.Result) {
		delivery, isFound, err := consumers.TakeNext("valve", 0)
		if requireSuccess(t, err); !isFound {
			return
		}
		order := storage.entries[delivery.Sequence-1]
		if held[order.ID] || offered[order.ID] && delivery.Attempt == 1 || order.OneShot && snapshot[order.ID] || !order.OneShot && latest[order.Subject].ID != order.ID {
			t.Fatalf("seed %d: delivery %+v is held, a repeated first attempt, a recovered command or superseded", seed, delivery)
		}
		offered[order.ID], applied[order.ID] = true, applied[order.ID] || result == client.ResultApplied
		isUndelivered := result == client.ResultFailed && delivery.Attempt == 1 && order.ID[0]%2 == 0
		if mayHaveRun[order.ID] = mayHaveRun[order.ID] || !isUndelivered; result != client.ResultNone {
			requireSuccess(t, consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: delivery.ID, Result: result, Retry: result == client.ResultFailed, Undelivered: isUndelivered}))
		}
	}
	for range 200 {
		now += 300 * time.Millisecond
		switch order, choice := orders[random.IntN(len(orders))], random.IntN(100); {
		case choice < 35:
			receiveOrder(order)
		case choice < 80:
			consumeOrder([]client.Result{client.ResultNone, client.ResultFailed, client.ResultRunning, client.ResultApplied}[min(random.IntN(6), 3)])
		case choice < 86:
			held[order.ID] = !held[order.ID]
			consumers.Wake()
		case choice < 90:
			if entry, isLogged := storage.FindEntry(order.ID); isLogged {
				storage.entries[entry.Sequence-1].State = store.StateDamaged
			}
		case choice < 93:
			backup = memoryStorage{entries: slices.Clone(storage.entries), states: maps.Clone(storage.states)}
		case choice < 97:
			consumers = storage.startConsumers(t, config)
		default: // The log and the states are each kept, restored or wiped, and the log may lose its end.
			sources := []memoryStorage{storage, backup, {}}
			storage = memoryStorage{entries: slices.Clone(sources[random.IntN(3)].entries), states: maps.Clone(sources[random.IntN(3)].states)}
			storage.entries = storage.entries[:min(len(storage.entries), random.IntN(len(orders)))]
			config.LogEpoch, snapshot = config.LogEpoch+1, maps.Clone(received)
			consumers = storage.startConsumers(t, config)
		}
	}
	clear(held)
	for _, order := range orders {
		receiveOrder(order)
	}
	consumers = storage.startConsumers(t, config)
	for range orders {
		consumeOrder(client.ResultApplied)
	}
	for _, order := range orders {
		outcome, reason := consumers.FindResult(order.ID, config.Assess)
		isReported := outcome == eligibility.OutcomeFailed || outcome == eligibility.OutcomeSkipped && reason == ReasonFollowedByCommand
		wouldUndoCommand := isReported && slices.ContainsFunc(orders, func(command store.Entry) bool {
			return command.OneShot && command.Subject == order.Subject && command.IssuedAt > order.IssuedAt && (mayHaveRun[command.ID] || snapshot[command.ID])
		})
		isMissed := order.OneShot && !snapshot[order.ID] && !offered[order.ID] || latest[order.Subject].ID == order.ID && !applied[order.ID] && !wouldUndoCommand
		isMisreported := !offered[order.ID] && (outcome != eligibility.OutcomeSkipped || reason == "") || outcome == eligibility.OutcomeApplied && !applied[order.ID]
		if isMissed || isMisreported {
			t.Fatalf("seed %d: order %+v: missed %t, outcome %d, reason %q", seed, order, isMissed, outcome, reason)
		}
	}
}

func TestHeldBacklogCostsLinearTime(t *testing.T) {
	const orderCount = 9000
	var now time.Duration
	var assessmentCount, writeCount int
	assessment := eligibility.Assessment{Hold: eligibility.HoldSnapshotListing}
	storage := memoryStorage{onWrite: func() { writeCount++ }}
	consumers := storage.startConsumers(t, Config{
		Clock:  func() time.Duration { return now },
		Assess: func(record.OrderID, []string) eligibility.Assessment { assessmentCount++; return assessment },
	})
	for index := range orderCount {
		now += time.Millisecond
		storage.appendEntry(newEntry(index, fmt.Sprint(index)))
		consumers.Wake()
		if _, isFound, err := consumers.TakeNext("valve", 0); isFound || err != nil {
			t.Fatalf("found %t, error %v, expected every order to be held", isFound, err)
		}
	}
	assessment = eligibility.Assessment{History: eligibility.HistoryRecovered}
	consumers.Wake()
	deadline, exists := consumers.FindDeadline("valve")
	if !exists || deadline-now > 2*time.Second {
		t.Fatalf("deadline %s at %s, expected a rescan within 2 s", deadline, now)
	}
	now = deadline
	for range orderCount {
		delivery, _, err := consumers.TakeNext("valve", 0)
		requireSuccess(t, err)
		requireSuccess(t, consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}))
	}
	t.Logf("%d assessments, %d writes", assessmentCount, writeCount)
	if assessmentCount > 30*orderCount || writeCount > orderCount+2 {
		t.Errorf("expected at most 30 assessments and 1 write for each of %d orders", orderCount)
	}
}

func TestSuccessorThatArrivesDuringSyncWithdrawsOrder(t *testing.T) {
	for _, isReserved := range []bool{false, true} {
		var storage memoryStorage
		consumers := storage.startConsumers(t, Config{})
		hook := &storage.onMarkerSync
		if !isReserved {
			requireSuccess(t, consumers.ReleaseReservations())
			hook = &storage.onWrite
		}
		storage.appendEntry(newEntry(1, "intake"))
		*hook = func() { *hook = nil; storage.appendEntry(newEntry(2, "intake")) }
		if delivery, _, err := consumers.TakeNext("valve", 0); err != nil || delivery.Sequence != 2 || delivery.Attempt != 1 {
			t.Errorf("reserved %t: delivery %+v, error %v, expected the first attempt of the successor", isReserved, delivery, err)
		}
	}
}

func TestSharedSummaryGivesSameFlags(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var storage memoryStorage
	for _, number := range random.Perm(200) {
		entry := newEntry(number, fmt.Sprint(random.IntN(30)))
		entry.TargetGroups = [][]string{nil, {"pumps"}, {"valves"}}[random.IntN(3)]
		storage.appendEntry(entry)
	}
	history := NewSummary(storage.entries[:150])
	for _, target := range []string{"pumps", "valves"} {
		expected := slices.Collect(NewLog(Config{Storage: &storage, Targets: []string{target}}).ReadOrders(0))
		actual := slices.Collect(NewLog(Config{Storage: &storage, Targets: []string{target}, History: history}).ReadOrders(0))
		if !slices.EqualFunc(actual, expected, func(a, b client.Order) bool { return a.Superseded == b.Superseded }) {
			t.Errorf("target %s: the shared summary changes which orders are superseded", target)
		}
	}
}
