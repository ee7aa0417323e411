package actuator

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

var seedCount = flag.Uint64("seeds", 600, "number of random histories")

// randomHistory drives one actuator through random events, and checks what its equipment sees.
type randomHistory struct {
	*testDevice
	random    *rand.Rand
	hasGroups bool
	inTransit []*Order
	backups   []map[string][]byte
	call      *testCall
	// working has the attempts that the consumer has begun and not acknowledged.
	working []*Handout
	// queued has the successes that the next call carries. Only with queuesResults are there any.
	queued        []*Handout
	queuesResults bool
	lastRanks     map[string]record.Rank
	runCounts     map[record.OrderID]int
	applied       map[record.OrderID]bool
	lastTotals    Counters
	// hasLostState means that the journal has been wiped, restored or deleted.
	hasLostState bool
}

func (h *randomHistory) draftOrder() {
	options := [][]orderOption{{}, {}, {asCommand}, {asCommand}, {asTombstone}}[h.random.IntN(5)]
	if h.random.IntN(4) == 0 {
		options = append(options, withLifetime(time.Duration(1+h.random.IntN(30))*time.Second))
	}
	if h.hasGroups && h.random.IntN(2) == 0 {
		options = append(options, withTargets([]string{"north", "south"}[h.random.IntN(2)]))
	}
	h.inTransit = append(h.inTransit, h.draft(fmt.Sprint("gate/", h.random.IntN(3)), fmt.Sprint(len(h.labels)), options...))
}

func (h *randomHistory) deliverOrder() {
	if len(h.inTransit) == 0 {
		return
	}
	index := h.random.IntN(len(h.inTransit))
	order := h.inTransit[index]
	if order.IsComplete = h.byID[order.Rank.ID] != nil || h.random.IntN(3) > 0; order.IsComplete {
		h.inTransit = slices.Delete(h.inTransit, index, index+1)
	}
	h.receive(order)
}

// collectHandout must follow each event that can end a call.
func (h *randomHistory) collectHandout() {
	if h.call == nil || !h.call.isDone {
		return
	}
	handout := h.call.handout
	if h.call.err == nil && (handout == nil || !handout.IsUnsynced) {
		h.queued = nil
	}
	if h.call = nil; handout == nil {
		return
	}
	h.queued = slices.DeleteFunc(h.queued, func(earlier *Handout) bool { return earlier.Rank == handout.Rank })
	order := h.byID[handout.Rank.ID]
	isSuperseded := slices.ContainsFunc(h.orders[order.Subject], func(other *Order) bool {
		return other.Rank.IsAbove(order.Rank) && other.Kind != decision.KindCommand && other.Targets.Matches(h.targets)
	})
	stored := h.disk[journalKey{kind: keyCursor, name: "a", subject: order.Subject}.String()]
	switch {
	case isSuperseded || !order.IsComplete || order.Kind == decision.KindTombstone || !order.Targets.Matches(h.targets):
		h.t.Fatalf("handout of the ineligible order %+v", order)
	case order.ExpiresAt != 0 && order.ExpiresAt <= h.getWallTime():
		h.t.Fatalf("handout of the expired order %+v", order)
	case len(stored) == 0 || record.OrderID(stored[1:]) != order.Rank.ID:
		h.t.Fatalf("handout of %+v before the sync of its cursor", order)
	case h.runCounts[order.Rank.ID] > 0 && (handout.IsCommand || handout.Attempt == 1):
		h.t.Fatalf("attempt %d repeats %+v", handout.Attempt, order)
	case !h.hasGroups && h.lastRanks[order.Subject].IsAbove(order.Rank):
		h.t.Fatalf("handout of %+v after the higher order %v", order, h.lastRanks[order.Subject])
	case slices.ContainsFunc(h.working, func(other *Handout) bool { return other.Subject == order.Subject }):
		h.t.Fatalf("handout of %+v during another attempt of its subject", order)
	}
	h.beginAttempt(handout)
}

func (h *randomHistory) acknowledge(k Acknowledgement) {
	h.Acknowledge(h.now, "a", h.epochs["a"], k, func(error) {})
}

func (h *randomHistory) beginAttempt(handout *Handout) {
	k := Acknowledgement{ID: handout.Rank.ID, Attempt: handout.Attempt, Response: ResponseRunning}
	switch h.random.IntN(8) {
	case 0:
		k.Response = ResponseUnstarted
	case 1:
		k.Response, k.IsRetryRequested, k.IsUndelivered = ResponseFailed, true, true
	default:
		h.runCounts[handout.Rank.ID]++
		if h.lastRanks[handout.Subject] = handout.Rank; h.queuesResults && h.random.IntN(4) > 0 {
			h.queued, h.applied[k.ID] = append(h.queued, handout), true
			return
		}
		h.working = append(h.working, handout)
	}
	h.acknowledge(k)
}

func (h *randomHistory) finishAttempt(isSuccess bool) {
	if len(h.working) == 0 {
		return
	}
	handout := h.working[0]
	h.working = h.working[1:]
	k := Acknowledgement{ID: handout.Rank.ID, Attempt: handout.Attempt, Response: ResponseFailed, IsRetryRequested: true}
	if isSuccess {
		k.Response, k.IsRetryRequested, h.applied[k.ID] = ResponseApplied, false, true
	}
	h.acknowledge(k)
}

// crash ends the daemon and the consumer. The first of the writes in progress may have reached the disk.
func (h *randomHistory) crash(start func()) {
	for _, batch := range h.batches[:h.random.IntN(len(h.batches)+1)] {
		h.applyWrites(batch.writes)
	}
	h.call, h.working, h.queued, h.diskError, h.lastTotals = nil, nil, nil, nil, Counters{}
	h.isTimeUnknown = h.random.IntN(4) == 0
	start()
	h.open("a", Options{})
}

func (h *randomHistory) runFault() {
	switch event := h.random.IntN(8); {
	case event == 0:
		h.backups = append(h.backups, maps.Clone(h.disk))
	case event == 1:
		h.hasLostState = true
		h.crash(func() { h.restore(h.backups[h.random.IntN(len(h.backups))]) })
	case event == 2:
		h.hasLostState = true
		h.crash(func() { h.restart(); h.remove("a") })
	case event == 3 && h.hasGroups:
		h.crash(func() { h.setGroups([][]string{{}, {"north"}, {"south"}, {"north", "south"}}[h.random.IntN(4)]...) })
	case event == 4:
		h.diskError = errDisk
	default:
		h.crash(h.restart)
	}
}

func (h *randomHistory) runEvent() {
	switch event := h.random.IntN(20); {
	case event < 2:
		h.draftOrder()
	case event < 5:
		h.deliverOrder()
	case event < 9 && h.call == nil:
		h.call = h.startNextAfter(h.queued...)
	case event < 14 && len(h.batches) > 0:
		h.syncBatch()
	case event < 16:
		h.finishAttempt(h.random.IntN(3) > 0)
	case event < 18:
		h.now += time.Duration(h.random.IntN(3000)) * time.Millisecond
		h.HandleTimer(h.now)
	case event == 18:
		h.isTimeUnknown, h.diskError = false, nil
		h.HandleEvidenceChanged()
	case h.random.IntN(2) == 0:
		h.runFault()
	}
	h.collectHandout()
	previous, totals := h.lastTotals, h.actuators[0].counters
	if h.lastTotals = totals; totals.AppliedCount < previous.AppliedCount || totals.FailedCount < previous.FailedCount ||
		totals.SkippedCount < previous.SkippedCount {
		h.t.Fatalf("counters fell from %+v to %+v", previous, totals)
	}
}

// finish delivers every order and lets the consumer succeed.
func (h *randomHistory) finish() {
	h.isTimeUnknown, h.diskError = false, nil
	h.HandleEvidenceChanged()
	for len(h.inTransit) > 0 {
		h.deliverOrder()
	}
	for round := 0; h.call != nil || len(h.working)+len(h.queued) > 0 || h.getStatus("a").UnreadCount > 0; round++ {
		if round > 1000 {
			h.t.Fatalf("the actuator does not finish: %+v", h.getStatus("a"))
		}
		if h.finishAttempt(true); h.call == nil {
			h.advance(time.Second)
			h.call = h.startNextAfter(h.queued...)
		}
		for len(h.batches) > 0 && !h.call.isDone {
			h.syncBatch()
		}
		h.collectHandout()
	}
}

func (h *randomHistory) checkSubject(subject string, reports []UnresolvedOrder) {
	var highest *Order
	for _, order := range h.orders[subject] {
		state, reason := h.GetReceipt(h.now, order.Rank.ID)
		if state == survey.StateApplied && !h.applied[order.Rank.ID] || state == survey.StatePending || state == survey.StateHeld {
			h.t.Fatalf("receipt of %+v: state %d with reason %q", order, state, reason)
		}
		if !order.Targets.Matches(h.targets) {
			continue
		}
		highest = order
		isReported := slices.ContainsFunc(reports, func(report UnresolvedOrder) bool { return report.ID == order.Rank.ID })
		if order.Kind == decision.KindCommand && state != survey.StateApplied && !isReported && !h.hasLostState && !h.hasGroups {
			h.t.Fatalf("the command %+v has state %d with reason %q, and no report", order, state, reason)
		}
	}
	if highest == nil || highest.Kind == decision.KindTombstone || highest.ExpiresAt != 0 || h.lastRanks[subject] == highest.Rank {
		return
	}
	if !slices.ContainsFunc(reports, func(report UnresolvedOrder) bool { return report.Subject == subject }) {
		h.t.Fatalf("subject %q ends at %v without a report, expected %+v", subject, h.lastRanks[subject], highest)
	}
}

func TestPromisesHoldUnderRandomHistories(t *testing.T) {
	for seed := range 2 * *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := &randomHistory{
				testDevice: newOpenDevice(t, Options{}), random: rand.New(rand.NewPCG(seed, 0)), hasGroups: seed%3 == 0,
				queuesResults: seed >= *seedCount,
				backups:       []map[string][]byte{nil}, lastRanks: map[string]record.Rank{},
				runCounts: map[record.OrderID]int{}, applied: map[record.OrderID]bool{},
			}
			for range 20 + seed%300 {
				h.runEvent()
			}
			h.finish()
			h.advance(time.Minute) // Every lifetime ends.
			status := h.getStatus("a")
			for _, subject := range h.subjects {
				h.checkSubject(subject, status.Unresolved)
			}
			h.advance(writeRetryDelay)
			h.restart()
			h.requireActions("a")
			reloaded := h.getStatus("a")
			if reloaded.SkippedCount != status.SkippedCount || len(reloaded.Unresolved) != len(status.Unresolved) {
				t.Fatalf("status %+v after a restart, expected %+v", reloaded, status)
			}
		})
	}
}
