package actuator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const wallTimeOrigin = int64(1_800_000_000_000)

var errDisk = errors.New("disk failure")

// testDevice is a Device with exact clocks, and a driver whose journal syncs only in syncJournal.
type testDevice struct {
	*Set
	t          testing.TB
	now        time.Duration
	targets    []string
	logEpoch   uint64
	isReissued bool
	// evidence lacks the times, which GetEvidence adds.
	evidence      decision.Evidence
	isTimeUnknown bool
	clockError    time.Duration

	subjects []string
	orders   map[string][]*Order // by ascending rank
	byID     map[record.OrderID]*Order
	invalid  map[record.OrderID]bool
	labels   map[record.OrderID]string
	// readCount counts the orders that ListOrders has yielded.
	readCount int

	disk        map[string][]byte
	batches     []testBatch
	diskError   error
	written     []wire.JournalWrite
	awaitedID   record.OrderID
	wakeCount   int
	tokenNote   []byte
	epochs      map[string]uint64
	isInHistory func(record.OrderID) bool
}

type testBatch struct {
	writes   []wire.JournalWrite
	onSynced func(time.Duration, error)
}

func newTestDevice(t testing.TB) *testDevice {
	d := &testDevice{
		t: t, now: 48 * time.Hour, targets: []string{"north", record.FormatDeviceTarget("gate")}, orders: map[string][]*Order{},
		byID: map[record.OrderID]*Order{}, invalid: map[record.OrderID]bool{}, labels: map[record.OrderID]string{},
		disk: map[string][]byte{}, epochs: map[string]uint64{}, evidence: decision.Evidence{IsConfirmed: true},
	}
	d.restart()
	return d
}

// newOpenDevice returns a device with the actuator "a".
func newOpenDevice(t testing.TB, options Options) *testDevice {
	d := newTestDevice(t)
	d.open("a", options)
	return d
}

func (d *testDevice) ListSubjects(bool) []string { return d.subjects }

// listOrders returns the valid orders above the first for which isLast is true, and that one.
func (d *testDevice) listOrders(subject string, targets []string, isLast func(*Order) bool) (orders []Order) {
	for _, order := range slices.Backward(d.orders[subject]) {
		if d.readCount++; !d.invalid[order.Rank.ID] && order.Targets.Matches(targets) {
			if orders = append(orders, *order); isLast(order) {
				break
			}
		}
	}
	slices.Reverse(orders)
	return orders
}

// ListOrders omits all that Device allows.
func (d *testDevice) ListOrders(subject string, targets []string, floor record.Rank) []Order {
	orders := d.listOrders(subject, targets, func(order *Order) bool { return order.Kind != decision.KindCommand })
	for _, order := range slices.Backward(orders) {
		if order.Kind == decision.KindCommand && !order.Rank.IsAbove(floor) {
			return slices.DeleteFunc(orders, func(lower Order) bool {
				return lower.Kind == decision.KindCommand && order.Rank.IsAbove(lower.Rank)
			})
		}
	}
	return orders
}

func (d *testDevice) ListLowerOrders(subject string, targets []string, ceiling record.Rank) []Order {
	orders := d.orders[subject]
	index, _ := slices.BinarySearchFunc(orders, ceiling, func(o *Order, rank record.Rank) int { return o.Rank.Compare(rank) })
	for _, order := range slices.Backward(orders[:index]) {
		if d.readCount++; !d.invalid[order.Rank.ID] && order.Targets.Matches(targets) {
			return []Order{*order}
		}
	}
	return nil
}

func (d *testDevice) ListCommands(subject string, targets []string, lowestVersion int64) []Order {
	isOld := func(order *Order) bool { return order.Rank.Version < lowestVersion }
	return slices.DeleteFunc(d.listOrders(subject, targets, isOld), func(order Order) bool {
		return order.Kind != decision.KindCommand || isOld(&order)
	})
}

func (d *testDevice) FindOrder(id record.OrderID) (order Order, isFound bool) {
	if isFound = d.byID[id] != nil; isFound {
		order = *d.byID[id]
	}
	order.IsInvalid = d.invalid[id]
	return order, isFound
}

func (d *testDevice) ListUnsealedOrders(subject string, targets []string, _ record.Rank) (orders []Order) {
	for _, order := range d.orders[subject] {
		if order.IsComplete && order.Targets.Matches(targets) && d.invalid[order.Rank.ID] && d.byID[order.Rank.ID] != nil {
			orders = append(orders, *order)
		}
	}
	return orders
}

func (d *testDevice) IsAbandoned(record.OrderID) bool { return false }

// IsCursorInvalid is true for an order that is invalid and no longer known, as after a pin.
func (d *testDevice) IsCursorInvalid(rank record.Rank) bool {
	return d.invalid[rank.ID] && d.byID[rank.ID] == nil
}

func (d *testDevice) getWallTime() int64 { return wallTimeOrigin + d.now.Milliseconds() }

func (d *testDevice) GetEvidence(now time.Duration) decision.Evidence {
	evidence, wallTime := d.evidence, wallTimeOrigin+(now+d.clockError).Milliseconds()
	if evidence.Now = now; !d.isTimeUnknown {
		evidence.Time = decision.Time{IsKnown: true, Earliest: wallTime, Latest: wallTime, PassedThrough: wallTime}
	}
	return evidence
}

func (d *testDevice) DateStart(at time.Duration) (int64, bool) {
	return wallTimeOrigin + at.Milliseconds() + 1, !d.isTimeUnknown
}

// restart loses the writes that are not synced.
func (d *testDevice) restart() {
	d.t.Helper()
	d.now += time.Second
	d.batches, d.evidence.StartedAt, d.evidence.StartWaitEndedAt = nil, d.getWallTime()+1, d.now
	register := func(time.Duration) { d.tokenNote = d.EncodeFloors() }
	var err error
	if d.Set, err = New(d.now, Config{
		Device: d, Targets: d.targets, Journal: d.disk, LogEpoch: d.logEpoch, IsInHistory: d.isInHistory,
		IsCertificateReissued: d.isReissued,
		OnChanged:             func() { d.wakeCount++ }, OnWitnessesAwaited: func(time.Duration) {},
		OnFloorRaised: register, OnCommandHandedOut: register,
		OnBodyAwaited: func(id record.OrderID) { d.awaitedID = id },
		WriteJournal: func(onSynced func(time.Duration, error), writes ...wire.JournalWrite) {
			d.batches, d.written = append(d.batches, testBatch{writes, onSynced}), append(d.written, writes...)
		},
	}); err != nil {
		d.t.Fatal(err)
	}
	d.advance(time.Millisecond)
}

// restore starts with the journal of backup, which is nil for an empty disk, and with a fence.
func (d *testDevice) restore(backup map[string][]byte) {
	d.disk, d.logEpoch = map[string][]byte{}, d.logEpoch+1_000_003
	maps.Copy(d.disk, backup)
	d.evidence.Fence = decision.Fence{Time: d.getWallTime() + time.Second.Milliseconds() + 1}
	d.restart()
}

func (d *testDevice) setGroups(groups ...string) {
	d.targets = slices.Concat(groups, []string{record.FormatDeviceTarget("gate")})
	d.restart()
}

func (d *testDevice) applyWrites(writes []wire.JournalWrite) {
	for _, write := range writes {
		if d.disk[write.Key] = write.Value; len(write.Value) == 0 {
			delete(d.disk, write.Key)
		}
	}
}

func (d *testDevice) syncBatch() {
	batch := d.batches[0]
	if d.batches = d.batches[1:]; d.diskError == nil {
		d.applyWrites(batch.writes)
	}
	batch.onSynced(d.now, d.diskError)
}

func (d *testDevice) syncJournal() {
	for len(d.batches) > 0 {
		d.syncBatch()
	}
}

// advance runs the timers of duration.
func (d *testDevice) advance(duration time.Duration) {
	for end := d.now + duration; ; {
		d.syncJournal()
		deadline := d.NextDeadline()
		if d.now = max(d.now, min(deadline, end)); deadline > end {
			return
		}
		d.HandleTimer(d.now)
	}
}

type orderOption func(*Order)

func asCommand(order *Order)    { order.Kind = decision.KindCommand }
func asTombstone(order *Order)  { order.Kind = decision.KindTombstone }
func asIncomplete(order *Order) { order.IsComplete = false }

func withLifetime(lifetime time.Duration) orderOption {
	return func(order *Order) { order.ExpiresAt = order.IssuedAt + lifetime.Milliseconds() }
}

func withAge(age time.Duration) orderOption {
	return func(order *Order) {
		order.IssuedAt -= age.Milliseconds()
		order.Rank.Version = order.IssuedAt
	}
}

func withTargets(targets ...string) orderOption {
	return func(order *Order) { order.Targets = orderset.NewTargetSet(targets) }
}

// draft returns an order that the device does not have yet.
func (d *testDevice) draft(subject, label string, options ...orderOption) *Order {
	d.now += time.Millisecond
	order := &Order{Subject: subject, Order: decision.Order{IssuedAt: d.getWallTime(), IsComplete: true}}
	order.Rank = record.Rank{Generation: 1, Version: order.IssuedAt}
	binary.BigEndian.PutUint64(order.Rank.ID[:], uint64(len(d.labels)+1))
	for _, option := range options {
		option(order)
	}
	d.labels[order.Rank.ID] = label
	return order
}

func (d *testDevice) receive(order *Order) *Order {
	orders := d.orders[order.Subject]
	if orders == nil {
		d.subjects = append(d.subjects, order.Subject)
	}
	index, isPresent := slices.BinarySearchFunc(orders, order, func(a, b *Order) int { return a.Rank.Compare(b.Rank) })
	if !isPresent {
		d.orders[order.Subject] = slices.Insert(orders, index, order)
	}
	order.CompletedAt, d.byID[order.Rank.ID] = d.now, order
	d.HandleOrderChanged(order.Subject, order.Rank.ID)
	return order
}

func (d *testDevice) publish(subject, label string, options ...orderOption) *Order {
	order := d.receive(d.draft(subject, label, options...))
	d.advance(0)
	return order
}

func (d *testDevice) tryOpen(name string, options Options) (err error) {
	d.Open(d.now, name, options, func(epoch uint64, result error) { d.epochs[name], err = epoch, result })
	d.advance(time.Millisecond)
	return err
}

func (d *testDevice) open(name string, options Options) {
	d.t.Helper()
	d.requireSuccess(d.tryOpen(name, options))
}

func (d *testDevice) remove(name string) {
	d.t.Helper()
	d.Delete(d.now, name, d.requireSuccess)
	d.syncJournal()
}

func (d *testDevice) requireSuccess(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

// testCall is a call of TakeNext.
type testCall struct {
	isDone  bool
	handout *Handout
	err     error
}

func (d *testDevice) startNext(name string, busySubjects ...string) *testCall {
	call := new(testCall)
	d.TakeNext(d.now, name, d.epochs[name], busySubjects, func(handout *Handout, err error) {
		if call.isDone {
			d.t.Fatal("TakeNext called onDone twice")
		}
		*call = testCall{true, handout, err}
	})
	return call
}

func (d *testDevice) takeNext(name string, busySubjects ...string) *Handout {
	d.t.Helper()
	call := d.startNext(name, busySubjects...)
	if d.syncJournal(); !call.isDone || call.err != nil {
		d.t.Fatalf("TakeNext of %q: %+v", name, call)
	}
	return call.handout
}

// describeHandout returns the label of the order, with "#N" for an attempt N above 1, or "" for nil.
func (d *testDevice) describeHandout(handout *Handout) string {
	if handout == nil {
		return ""
	} else if handout.Attempt == 1 {
		return d.labels[handout.Rank.ID]
	}
	return fmt.Sprintf("%s#%d", d.labels[handout.Rank.ID], handout.Attempt)
}

func (d *testDevice) requireNext(name, expected string, busySubjects ...string) *Handout {
	d.t.Helper()
	handout := d.takeNext(name, busySubjects...)
	if actual := d.describeHandout(handout); actual != expected {
		d.t.Fatalf("next order of %q is %q, expected %q", name, actual, expected)
	}
	return handout
}

func (d *testDevice) tryAcknowledge(name string, epoch uint64, acknowledgement Acknowledgement) error {
	err := errors.New("Acknowledge did not call onDone")
	d.Acknowledge(d.now, name, epoch, acknowledgement, func(result error) { err = result })
	d.syncJournal()
	return err
}

func (d *testDevice) respond(name string, order *Order, response Response) {
	d.t.Helper()
	d.requireSuccess(d.tryAcknowledge(name, d.epochs[name], Acknowledgement{ID: order.Rank.ID, Response: response}))
}

func newFailure(order *Order) Acknowledgement {
	return Acknowledgement{ID: order.Rank.ID, Response: ResponseFailed, Reason: "jammed", IsRetryRequested: true}
}

func (d *testDevice) requestRetry(name string, order *Order) {
	d.t.Helper()
	d.requireSuccess(d.tryAcknowledge(name, d.epochs[name], newFailure(order)))
}

// requireActions applies every order that is due.
func (d *testDevice) requireActions(name string, expected ...string) {
	d.t.Helper()
	var actual []string
	for handout := d.takeNext(name); handout != nil; handout = d.takeNext(name) {
		actual = append(actual, d.describeHandout(handout))
		d.respond(name, d.byID[handout.Rank.ID], ResponseApplied)
	}
	if !slices.Equal(actual, expected) {
		d.t.Fatalf("actions of %q: %q, expected %q", name, actual, expected)
	}
}

func (d *testDevice) getStatus(name string) Status {
	d.t.Helper()
	status, err := d.GetStatus(d.now, name)
	d.requireSuccess(err)
	d.syncJournal()
	return status
}

// requireReports compares each unresolved order as "LABEL: REASON".
func (d *testDevice) requireReports(name string, expected ...string) {
	d.t.Helper()
	var actual []string
	for _, order := range d.getStatus(name).Unresolved {
		actual = append(actual, d.labels[order.ID]+": "+string(order.Reason))
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		d.t.Fatalf("reports of %q: %q, expected %q", name, actual, expected)
	}
}

func (d *testDevice) requireCounters(name string, expected Counters) {
	d.t.Helper()
	if actual := d.getStatus(name).Counters; actual != expected {
		d.t.Fatalf("counters of %q: %+v, expected %+v", name, actual, expected)
	}
}

func (d *testDevice) requireReceipt(order *Order, expectedState survey.State, expectedReason Reason) {
	d.t.Helper()
	if state, reason := d.GetReceipt(d.now, order.Rank.ID); state != expectedState || reason != string(expectedReason) {
		d.t.Fatalf("receipt of %q: state %d with reason %q, expected %d with %q",
			d.labels[order.Rank.ID], state, reason, expectedState, expectedReason)
	}
}

func (d *testDevice) requireUncertainReceipt(order *Order, skipReason Reason, cause string) {
	d.t.Helper()
	d.requireReceipt(order, survey.StateUncertain, Reason(survey.FormatUncertainReason(string(skipReason), cause)))
}
