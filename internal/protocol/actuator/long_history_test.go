package actuator

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/record"
)

// countingDevice counts the orders that the Set gets from a Device.
type countingDevice struct {
	Device
	orderCount int
}

func (d *countingDevice) countOrders(orders []Order) []Order {
	d.orderCount += len(orders)
	return orders
}

func (d *countingDevice) ListOrders(subject string, targets []string, floor record.Rank) []Order {
	return d.countOrders(d.Device.ListOrders(subject, targets, floor))
}

func (d *countingDevice) ListLowerOrders(subject string, targets []string, ceiling record.Rank) []Order {
	return d.countOrders(d.Device.ListLowerOrders(subject, targets, ceiling))
}

func (d *countingDevice) FindOrder(id record.OrderID) (Order, bool) {
	d.orderCount++
	return d.Device.FindOrder(id)
}

func TestReadingEachCommandOfASubjectTakesLinearWork(t *testing.T) {
	const commandCount, maxReadsPerCommand = 300, 8
	histories := map[string]func(d *testDevice){
		"no consumer": func(d *testDevice) { d.remove("a") },
		"pending":     func(*testDevice) {},
		"expired":     func(d *testDevice) { d.advance(2 * time.Hour) },
		"superseded":  func(d *testDevice) { d.publish("gate", "close") },
		"half applied": func(d *testDevice) {
			for range commandCount / 2 {
				d.respond("a", d.byID[d.takeNext("a").Rank.ID], ResponseApplied)
			}
		},
	}
	readers := map[string]func(d *testDevice) func(record.OrderID){
		"assessment": func(d *testDevice) func(record.OrderID) {
			return func(id record.OrderID) { d.AssessOrder(d.now, id, Options{}) }
		},
		"receipt": func(d *testDevice) func(record.OrderID) {
			getReceipt := d.NewReceiptReader(d.now)
			return func(id record.OrderID) { getReceipt(id) }
		},
		"pruning": func(d *testDevice) func(record.OrderID) {
			return func(id record.OrderID) { d.IsOrderNeeded(d.now, id) }
		},
	}
	for historyName, continueHistory := range histories {
		d := newOpenDevice(t, Options{})
		for index := range commandCount {
			d.publish("gate", fmt.Sprint("dose ", index), asCommand, withLifetime(time.Hour))
		}
		continueHistory(d)
		for readerName, newReader := range readers {
			counter := &countingDevice{Device: d}
			d.config.Device = counter
			readOrder := newReader(d)
			for _, order := range d.orders["gate"] {
				readOrder(order.Rank.ID)
			}
			if limit := maxReadsPerCommand * commandCount; counter.orderCount > limit {
				t.Errorf("%s, %s: %d orders were read, expected at most %d", historyName, readerName, counter.orderCount, limit)
			}
		}
	}
}

func TestStatusAfterAdvanceScanEvaluatesNoSubject(t *testing.T) {
	const subjectCount = 3 * scanBatchSize
	d := newOpenDevice(t, Options{})
	for index := range subjectCount {
		d.publish(fmt.Sprint("gate/", index), "open")
	}
	d.HandleAllSubjectsChanged()
	for isUnfinished := true; isUnfinished; {
		d.readCount = 0
		if isUnfinished = d.AdvanceScan(d.now); d.readCount > 2*scanBatchSize {
			t.Fatalf("one step has read %d orders, expected at most %d", d.readCount, 2*scanBatchSize)
		}
	}
	d.readCount = 0
	if status := d.getStatus("a"); status.UnreadCount != subjectCount || d.readCount != 0 {
		t.Errorf("%d unread orders after %d reads, expected %d after 0", status.UnreadCount, d.readCount, subjectCount)
	}
}

// checkShortcuts compares each reader that avoids a whole evaluation with one.
func (h *randomHistory) checkShortcuts() {
	h.refreshAll(h.now)
	a, cache := h.actuators[0], new(evaluationCache)
	reader := &actuator{definition: definition{View: h.buildView(&Options{})}}
	for _, id := range slices.SortedFunc(maps.Keys(h.byID), compareIDs) {
		order := *h.byID[id]
		expected := h.evaluateSubject(a, order.Subject, selectOrder(id))
		actual := h.evaluateOrder(cache, a, &order)
		if !slices.Equal(actual.Orders, expected.Orders) || !reflect.DeepEqual(actual.Decision, expected.Decision) {
			h.t.Fatalf("cached evaluation %+v, expected %+v", actual, expected)
		}
		index := expected.findIndex(id)
		isNeeded := index >= 0 && isOpen(expected.Statuses[index]) || h.getCursor(a, order.Subject).AttemptID == id
		if index >= 0 && h.IsOrderNeeded(h.now, id) != isNeeded {
			h.t.Fatalf("IsOrderNeeded of %+v is %t in %+v", order, !isNeeded, expected)
		}
		request := readerRequest{reader, &order, h.addMembership(h.GetEvidence(h.now)), false}
		var assessment Assessment
		assessment.Status, _ = h.decideForReader(&request, h.ListOrders(order.Subject, reader.View.Targets, order.Rank))
		h.assessMembership(&assessment, &order, &Options{})
		if actual, _ := h.AssessOrder(h.now, id, Options{}); actual.Status != assessment.Status {
			h.t.Fatalf("assessment of %+v is %v, expected %v", order, actual.Status, assessment.Status)
		}
	}
}

func TestShortcutsMatchWholeEvaluationsUnderRandomHistories(t *testing.T) {
	for seed := range *seedCount / 4 {
		h := &randomHistory{
			testDevice: newOpenDevice(t, Options{}), random: rand.New(rand.NewPCG(seed, 2)), hasGroups: seed%3 == 0,
			backups: []map[string][]byte{nil}, lastRanks: map[string]record.Rank{},
			runCounts: map[record.OrderID]int{}, applied: map[record.OrderID]bool{},
		}
		for range 200 {
			h.runEvent()
			h.checkShortcuts()
			h.collectHandout()
		}
	}
}

func TestAssessmentEndsTheWaitOfACommandBelowOneThatHasStoppedWaiting(t *testing.T) {
	d := newTestDevice(t)
	lower, higher := d.draft("gate", "first", asCommand), d.draft("gate", "second", asCommand)
	lower.IsLowerOrderMissing = true
	requireStatus := func(expected decision.Status) {
		t.Helper()
		if assessment, _ := d.AssessOrder(d.now, lower.Rank.ID, Options{}); assessment.Status != expected {
			t.Fatalf("status is %v, expected %v", assessment.Status, expected)
		}
	}
	d.receive(higher)
	d.advance(decision.LowerOrderTimeout / 2)
	d.receive(lower)
	requireStatus(decision.StatusAwaitsLowerOrder)
	d.advance(decision.LowerOrderTimeout / 2)
	requireStatus(decision.StatusPending)
}
