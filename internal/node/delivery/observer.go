package delivery

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	observerKeyPrefix = "o/"
	// maxPendingCount bounds ObserverState.Pending. At that length, an observer defers the entries that wait.
	maxPendingCount = 256
	// maxScanLength is the number of entries that an observer examines before it releases the core.
	maxScanLength = 1024
)

// ObserverState is what the journal holds for a consumer with include_superseded, which reads the log in sequence.
type ObserverState struct {
	// Cursor is that of the last entry that it has examined, or empty.
	Cursor string `json:"cursor,omitempty"`
	// Pending has the examined entries that are held, in progress or await a retry, by ascending sequence.
	Pending []PendingEntry `json:"pending,omitempty"`
	// Deferred has the other examined entries that are held or await a retry, in the sequence of their return to Pending.
	Deferred []DeferredRange   `json:"deferred,omitempty"`
	Counters actuator.Counters `json:"counters"`
	// HandoutCount numbers the handouts.
	HandoutCount uint32 `json:"handout_count,omitempty"`
	// FenceTime is that of the latest fence that has ended the running attempts.
	FenceTime int64 `json:"fence_time,omitempty"`
	// IsUpgraded means that Cursor continues that of a release without the journal, which had no recovered backlog left for it.
	IsUpgraded bool `json:"upgraded,omitempty"`
}

// PendingEntry is an entry that an observer has neither acknowledged nor skipped.
type PendingEntry struct {
	Sequence uint64 `json:"sequence"`
	// Attempt is the number of handouts that may have taken effect.
	Attempt uint32 `json:"attempt,omitempty"`
	// HandoutNumber is that of the last handout.
	HandoutNumber uint32 `json:"handout,omitempty"`
	// IsOutstanding means that the last handout has no result, and IsRunning that it was acknowledged as running.
	IsOutstanding bool `json:"outstanding,omitempty"`
	IsRunning     bool `json:"running,omitempty"`
	retryAt       time.Duration
	// isReadmitted means that the entry has had no attempt since its return from ObserverState.Deferred.
	isReadmitted bool
}

// EncodeObserver returns the journal write of an observer.
func EncodeObserver(name string, state ObserverState) wire.JournalWrite {
	encoded, _ := json.Marshal(state) // Its fields are numbers and strings.
	return wire.JournalWrite{Key: observerKeyPrefix + name, Value: encoded}
}

type observer struct {
	ObserverState
	// position is the sequence of Cursor.
	position uint64
	// retiringSequences has the unread entries that SkipRetiringEntry has counted.
	retiringSequences map[uint64]bool
	// readmissionAt is the time at which deferred entries next return to Pending.
	readmissionAt time.Duration
}

// loadObservers returns an observer to the beginning if its cursor is from another log. A fence then flags that backlog.
func loadObservers(log *Log, journal map[string][]byte) map[string]*observer {
	observers := map[string]*observer{}
	for key, value := range journal {
		name, isObserver := strings.CutPrefix(key, observerKeyPrefix)
		if !isObserver {
			continue
		}
		o := new(observer)
		err := json.Unmarshal(value, &o.ObserverState)
		if err == nil {
			o.position, err = log.ResolveCursor(o.Cursor)
		}
		if err != nil {
			o.Cursor, o.Pending, o.Deferred = "", nil, nil
		}
		observers[name] = o
	}
	return observers
}

// openObserver follows the opening of any consumer. An actuator that becomes an observer continues at the end of the log.
func (c *Consumers) openObserver(now time.Duration, core *peer.Peer, name string, options *client.ConsumerOptions, wasActuator bool) {
	previous := c.observers[name]
	if !options.IncludeSuperseded {
		if previous != nil { // The counters of a name never fall.
			c.observers[name] = &observer{ObserverState: ObserverState{Counters: previous.Counters}}
			core.WriteJournal(nil, EncodeObserver(name, c.observers[name].ObserverState))
		}
		return
	}
	r := c.findObserver(now, core, name)
	if wasActuator || previous == nil && options.StartAtEnd {
		for sequence := c.log.reportedSequence.Load(); sequence > 0 && r.position == 0; sequence-- {
			if entry, _ := c.log.store.GetEntry(sequence); entry.State != store.StateLost {
				r.position, r.Cursor = sequence, entry.Cursor()
			}
		}
	}
	r.endRunningAttempts()
	r.save(func(error) {})
}

func (o *observer) endRunningAttempts() {
	for index := range o.Pending {
		o.Pending[index].IsRunning = false
	}
}

func (c *Consumers) deleteObserver(core *peer.Peer, name string) {
	if c.observers[name] != nil {
		delete(c.observers, name)
		core.WriteJournal(nil, wire.JournalWrite{Key: observerKeyPrefix + name})
	}
}

// observerRequest is an observer during one call of the core.
type observerRequest struct {
	*observer
	log     *Log
	core    *peer.Peer
	now     time.Duration
	name    string
	options client.ConsumerOptions
	// stored is ConvertOptions(options).
	stored actuator.Options
	// reviewAt is the time at which an examined entry may become due by itself.
	reviewAt time.Duration
	// scanLength counts the entries that this call has examined.
	scanLength int
	// isChanged means that the state needs a write, even without a handout.
	isChanged bool
}

// findObserver returns nil unless the consumer is an observer.
func (c *Consumers) findObserver(now time.Duration, core *peer.Peer, name string) *observerRequest {
	stored, _, _ := core.Actuators().GetOptions(name)
	options := decodeOptions(stored)
	if !options.IncludeSuperseded {
		return nil
	}
	if c.observers[name] == nil {
		c.observers[name] = new(observer)
	}
	return &observerRequest{
		observer: c.observers[name], log: c.log, core: core, now: now, name: name, options: options, stored: stored, reviewAt: wire.Never,
	}
}

func (r *observerRequest) save(onDone func(error)) {
	r.core.WriteJournal(func(_ time.Duration, err error) { onDone(err) }, EncodeObserver(r.name, r.ObserverState))
}

// takeNext is actuator.Set.TakeNext for an observer. It returns the time at which to ask again if no order is due.
func (r *observerRequest) takeNext(busySubjects []string, onDone func(*actuator.Handout, error)) time.Duration {
	evidence := r.core.GetEvidence(r.now)
	r.applyFence(evidence.Fence)
	if !evidence.IsStartAwaited {
		if index := r.selectEntry(busySubjects, &evidence); index >= 0 {
			entry, _ := r.log.store.GetEntry(r.Pending[index].Sequence)
			r.startHandout(&r.Pending[index], &entry, new(r.describeEntry(&entry)), &evidence, onDone)
			return r.now
		}
	}
	if r.isChanged {
		r.save(func(error) {})
	}
	onDone(nil, nil)
	return r.reviewAt
}

// selectEntry returns the index in Pending of the entry that is due, or -1. Retries go last, since they may always be due.
// A readmitted one goes before the others, and is not deferred again before its attempt.
func (r *observerRequest) selectEntry(busySubjects []string, evidence *decision.Evidence) int {
	var waitingSequences []uint64
	var retrySequence, readmittedSequence uint64
	for index := 0; index < len(r.Pending) || r.appendNextEntry(); index++ {
		pending := &r.Pending[index]
		entry, _ := r.log.store.GetEntry(pending.Sequence)
		if pending.IsRunning || slices.Contains(busySubjects, entry.Subject) {
			busySubjects = append(busySubjects, entry.Subject)
			continue
		}
		switch order := r.describeEntry(&entry); {
		case r.isFinished(pending, &order, evidence):
			r.finishEntry(index, &entry, actuator.ResponseNone)
			index--
			continue
		case r.isHeld(&order) || entry.State == store.StateDamaged || r.awaitsFenceDate(&order, evidence):
		case r.now < pending.retryAt:
			r.reviewAt = min(r.reviewAt, pending.retryAt)
		case pending.retryAt == 0:
			return index
		case pending.isReadmitted:
			readmittedSequence = cmp.Or(readmittedSequence, pending.Sequence)
			continue
		case retrySequence == 0:
			retrySequence = pending.Sequence
		}
		waitingSequences = append(waitingSequences, pending.Sequence)
	}
	r.rotateWaitingEntries(waitingSequences, readmittedSequence != 0)
	return r.findPending(cmp.Or(readmittedSequence, retrySequence))
}

// applyFence ends the running attempts of a restored journal, whose results may have been lost with the disk.
func (r *observerRequest) applyFence(fence decision.Fence) {
	if !fence.IsFirst && fence.Time != decision.Undated && fence.Time != r.FenceTime {
		r.FenceTime, r.isChanged = fence.Time, true
		r.endRunningAttempts()
	}
}

// appendNextEntry moves the next entry that matches the filters to Pending, and reports whether there was one.
func (r *observerRequest) appendNextEntry() bool {
	for entry := range r.log.iterateEntries(r.position) {
		if len(r.Pending) >= maxPendingCount || entry.Sequence > r.log.reportedSequence.Load() {
			break
		}
		if r.scanLength++; r.scanLength > maxScanLength {
			r.reviewAt = r.now
			break
		}
		if r.position, r.Cursor = entry.Sequence, entry.Cursor(); r.matchesEntry(&entry) && !r.retiringSequences[entry.Sequence] {
			r.Pending = append(r.Pending, PendingEntry{Sequence: entry.Sequence})
			return true
		}
	}
	return false
}

func (r *observerRequest) matchesEntry(entry *store.Entry) bool {
	return actuator.MatchesSubject(r.options.Subjects, entry.Subject) && (r.options.AllTargets || isTargeted(r.core, entry, r.stored))
}

func (r *observerRequest) describeEntry(entry *store.Entry) client.Order {
	order, reviewAt := describeOrder(r.now, r.core, entry, r.stored)
	if r.reviewAt = min(r.reviewAt, reviewAt); entry.State == store.StatePruned || entry.State == store.StateLost {
		order.Unavailable = client.PayloadPruned
	}
	return order
}

// isHeld lets a historian wait only for the order's validity and payload, since the other holds protect equipment.
func (r *observerRequest) isHeld(order *client.Order) bool {
	return order.Held != "" && (!r.options.AllTargets || order.Held == client.HeldUnsealed || order.Held == client.HeldRepair)
}

// isBacklog selects the orders from before a fence that only include_recovered admits.
// The fence of an upgrade has lost no record, so it keeps nothing from an observer that was upgraded with it.
func (r *observerRequest) isBacklog(order *client.Order, evidence *decision.Evidence) bool {
	isFenceOfUpgrade := r.IsUpgraded && evidence.Fence.IsFirst
	return order.Recovered && !isFenceOfUpgrade && !r.options.IncludeRecovered && (order.OneShot || order.Superseded)
}

func (r *observerRequest) awaitsFenceDate(order *client.Order, evidence *decision.Evidence) bool {
	return r.isBacklog(order, evidence) && evidence.Fence.Time == decision.Undated
}

// isFinished reports whether the observer will not get the order, or not again.
func (r *observerRequest) isFinished(pending *PendingEntry, order *client.Order, evidence *decision.Evidence) bool {
	isUnneeded := !order.Targeted || pending.retryAt != 0 && order.Superseded
	return isUnneeded && !r.options.AllTargets || order.Unavailable != "" || order.Expired && !r.options.IncludeExpired ||
		r.isBacklog(order, evidence) && !r.awaitsFenceDate(order, evidence) ||
		pending.IsOutstanding && order.OneShot && !r.stored.RetriesCommands
}

// finishEntry removes an element of Pending. Without a response, it counts as failed if it has had an attempt, or else as skipped.
func (r *observerRequest) finishEntry(index int, entry *store.Entry, response actuator.Response) {
	counters, commandCount := &r.Counters, uint64(0)
	if entry.OneShot {
		commandCount = 1
	}
	switch {
	case response == actuator.ResponseApplied:
		counters.AppliedCount++
	case response != actuator.ResponseNone || r.Pending[index].Attempt > 0:
		counters.FailedCount, counters.FailedCommandCount = counters.FailedCount+1, counters.FailedCommandCount+commandCount
	default:
		r.countSkip(entry)
	}
	r.Pending, r.isChanged = slices.Delete(r.Pending, index, index+1), true
}

func (r *observerRequest) startHandout(
	pending *PendingEntry, entry *store.Entry, order *client.Order, evidence *decision.Evidence, onDone func(*actuator.Handout, error),
) {
	previous := *pending
	pending.isReadmitted = false
	if pending.Attempt, pending.IsOutstanding, pending.retryAt = pending.Attempt+1, true, 0; order.Recovered && !evidence.Fence.IsFirst {
		pending.Attempt = max(pending.Attempt, 2)
	}
	handout := buildObserverHandout(entry, evidence)
	r.HandoutCount = max(r.HandoutCount+1, 1)
	handout.Attempt, handout.Number, pending.HandoutNumber = pending.Attempt, r.HandoutCount, r.HandoutCount
	r.save(func(err error) {
		if index := r.findPending(entry.Sequence); err != nil && index >= 0 {
			r.Pending[index] = previous
		}
		onDone(handout, err)
	})
}

func buildObserverHandout(entry *store.Entry, evidence *decision.Evidence) *actuator.Handout {
	handout := &actuator.Handout{Rank: entry.Rank(), Subject: entry.Subject, IsCommand: entry.OneShot}
	if evidence.Fence.Time != decision.Undated {
		handout.FenceTime = evidence.Fence.Time
	}
	if entry.ExpiresAt != 0 && evidence.Time.IsKnown {
		handout.ExpiresIn = time.UnixMilli(entry.ExpiresAt).Sub(time.UnixMilli(evidence.Time.Latest))
	}
	return handout
}

func (r *observerRequest) findPending(sequence uint64) int {
	return slices.IndexFunc(r.Pending, func(pending PendingEntry) bool { return pending.Sequence == sequence })
}

// acknowledge is actuator.Set.Acknowledge for an observer, which keeps no result of an order that it has passed.
func (r *observerRequest) acknowledge(k *actuator.Acknowledgement, onDone func(error)) {
	entry, isStored := r.log.store.FindEntry(k.ID)
	index := r.findPending(entry.Sequence)
	if err := k.Validate(); err != nil {
		onDone(err)
		return
	} else if !isStored || entry.Sequence > r.position {
		onDone(client.NewError(client.CodeInvalidRequest, "order %s has not been handed to this consumer yet", k.ID))
		return
	}
	if index < 0 && k.Response == actuator.ResponseDismissed {
		index = r.readmitEntry(entry.Sequence)
	}
	isRepetition := index < 0 || !r.Pending[index].IsOutstanding || k.Attempt != 0 && k.Attempt < r.Pending[index].Attempt ||
		k.Number != 0 && k.Number != r.Pending[index].HandoutNumber
	if index >= 0 && (!isRepetition || k.Response == actuator.ResponseDismissed) {
		r.applyResponse(index, &entry, k)
		r.log.Wake()
	}
	r.save(onDone)
}

func (r *observerRequest) applyResponse(index int, entry *store.Entry, k *actuator.Acknowledgement) {
	pending := &r.Pending[index]
	switch {
	case k.Response == actuator.ResponseObserved:
	case k.Response == actuator.ResponseInterrupted:
		pending.IsRunning = false
	case k.Response == actuator.ResponseRunning:
		pending.IsRunning = true
	case k.Response == actuator.ResponseUnstarted:
		*pending = PendingEntry{Sequence: pending.Sequence, Attempt: max(pending.Attempt, 1) - 1}
	case k.IsRetryRequested && (!entry.OneShot || k.IsUndelivered || r.stored.RetriesCommands):
		retryAt := r.now + actuator.ComputeRetryDelay(&r.stored, pending.Attempt)
		*pending = PendingEntry{Sequence: pending.Sequence, Attempt: pending.Attempt, retryAt: retryAt}
	case k.Response == actuator.ResponseNone:
		r.Pending = slices.Delete(r.Pending, index, index+1)
	default:
		r.finishEntry(index, entry, k.Response)
	}
}

// addCounters adds the totals of the time during which the consumer was an observer.
func (o *observer) addCounters(counters *actuator.Counters) {
	counters.AppliedCount += o.Counters.AppliedCount
	counters.FailedCount += o.Counters.FailedCount
	counters.SkippedCount += o.Counters.SkippedCount
	counters.FailedCommandCount += o.Counters.FailedCommandCount
	counters.SkippedCommandCount += o.Counters.SkippedCommandCount
}

// addCounts completes the status of the observer's actuator, which has no orders.
func (r *observerRequest) addCounts(status *actuator.Status, heldCounts map[string]uint64) {
	deferredCount, retryingCount := r.countDeferredEntries()
	status.UnreadCount = len(r.Pending) + deferredCount + int(r.log.store.LastSequence()-r.position)
	status.WaitingCount, status.RetryingCount = status.WaitingCount+retryingCount, status.RetryingCount+retryingCount
	for _, pending := range r.Pending {
		entry, _ := r.log.store.GetEntry(pending.Sequence)
		if order := r.describeEntry(&entry); r.isHeld(&order) && !pending.IsOutstanding {
			heldCounts[order.Held]++
			continue
		}
		status.WaitingCount++
		status.AttemptCount += countIf(pending.IsOutstanding)
		status.RunningCount += countIf(pending.IsRunning)
		status.RetryingCount += countIf(pending.retryAt != 0)
	}
	for entry := range r.log.iterateEntries(r.position) {
		if status.WaitingCount += countIf(r.matchesEntry(&entry)); status.WaitingCount >= client.MaxWaitingCount {
			break
		}
	}
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
