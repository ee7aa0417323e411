package delivery

import (
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

const (
	// uncertainAttempt is the lowest attempt of an order that the device may have acted on before.
	uncertainAttempt = 2
	// maxDeferredRanges bounds consumerState.Deferred. At the limit, the consumer
	// waits at the entry that it would have deferred.
	maxDeferredRanges = 1 << 16
	// A rescan assesses every held entry of a consumer, and any appended order may cause one. A token bucket of
	// assessments keeps that from taking quadratic time. The burst is 16 rescans of 30 days of orders; after it,
	// so many held entries are rescanned every 2 s.
	rescanBurst         = 150_000
	rescanRatePerSecond = 5_000
)

// action is what a consumer does with one entry.
type action int

const (
	// actionIgnore applies to entries that do not match the consumer's filters.
	actionIgnore action = iota
	actionSkip
	// actionWait applies to an entry that is held or damaged, or whose subject has a running order.
	actionWait
	actionDeliver
)

// decision is the result of applying a consumer's options to an entry.
type decision struct {
	evaluation
	action     action
	skipReason string
}

// decideEntry reads no payload and does not modify state.
func (l *Log) decideEntry(state *consumerState, sequence uint64, assess eligibility.Assessor) decision {
	options := state.Options
	options.Groups = l.listObeyedTargets(options.Groups)
	entry, _ := l.store.GetEntry(sequence)
	if entry.State == store.StateLost || !matchesSubject(options.Subjects, entry.Subject) || !isTargeted(entry, options.Groups) {
		return decision{evaluation: evaluation{entry: entry}}
	}
	if !options.IncludeSuperseded && l.isSupersededInLog(entry, options.Groups) { // Most of a backlog need not lock the core.
		return decision{evaluation: evaluation{entry: entry, isSupersededInLog: true}, action: actionSkip, skipReason: ReasonSuperseded}
	}
	d := decision{evaluation: l.evaluateEntry(entry, options.Groups, assess), action: actionDeliver}
	d.entry.Recovered = d.entry.Recovered || sequence <= state.RecoveredThrough
	if state.Failed.contains(sequence) { // Otherwise its retries would never end.
		options.IncludeSuperseded, options.IncludeExpired = false, false
	}
	if d.skipReason = d.findSkipReason(&options); d.skipReason != "" {
		d.action = actionSkip
	} else if d.Hold != eligibility.HoldNone || l.isSubjectRunning(state, entry.Subject) {
		d.action = actionWait
	}
	return d
}

// listObeyedTargets expands ConsumerOptions.Groups. Every consumer obeys the orders that name the device.
func (l *Log) listObeyedTargets(groups []string) []string {
	if len(groups) == 0 {
		return l.config.Targets
	}
	return slices.DeleteFunc(slices.Clone(l.config.Targets), func(target string) bool {
		return !record.IsDeviceTarget(target) && !slices.Contains(groups, target)
	})
}

func (l *Log) isSubjectRunning(state *consumerState, subject string) bool {
	for sequence := range state.Running.iterateElements() {
		if entry, _ := l.store.GetEntry(sequence); entry.Subject == subject {
			return true
		}
	}
	return false
}

// selection is one search for the next order of a consumer.
type selection struct {
	log   *Log
	state *consumerState
	// delivery is the result. Its Attempt is 0 if there is no order for now.
	delivery client.Delivery
	// earlierAttempts is the number of times that delivery was handed out before.
	earlierAttempts uint32
	// isSaveNeeded is set by a change of state that could not be derived again after a restart.
	isSaveNeeded bool
}

// selectNext advances the state to the next order for the consumer, and makes that order outstanding.
// New orders precede the recovered backlog, which precedes retries.
func (s *selection) selectNext() bool {
	state := s.state
	if sequence := state.Outstanding; sequence != 0 {
		state.deferOutstanding()
		if s.offerEntry(sequence) {
			return true
		}
	}
	s.rescanDeferred()
	return s.offerQueue(&state.ready) || s.offerUnreadEntries() || s.offerQueue(&state.backlog) || s.offerRetries()
}

// rescanDeferred moves the deferred entries that no longer wait to a queue.
func (s *selection) rescanDeferred() {
	state, now := s.state, s.log.config.Clock()
	if !state.isRescanDue || state.rescanBudget.Available(now) < 0 {
		return
	}
	state.isRescanDue, state.hasDamagedEntry = false, false
	for sequence := range state.Deferred.iterateElements() {
		_, isScheduled := state.retryTimes[sequence]
		if isScheduled || state.Running.contains(sequence) || state.ready.contains(sequence) || state.backlog.contains(sequence) {
			continue
		}
		state.rescanBudget.Charge(now, 1)
		switch decided := s.log.decideEntry(state, sequence, s.log.config.Assess); {
		case decided.action != actionDeliver:
			s.applyDecision(sequence, decided)
		case decided.isRecovered() && !state.Options.IncludeRecovered:
			state.backlog.add(sequence)
		default:
			state.ready.add(sequence)
		}
	}
}

func (s *selection) offerQueue(queue *sequenceSet) bool {
	for sequence := range queue.iterateElements() {
		if queue.remove(sequence); s.offerEntry(sequence) {
			return true
		}
	}
	return false
}

func (s *selection) offerUnreadEntries() bool {
	state := s.state
	for state.Position < s.log.store.LastSequence() && len(state.Deferred) < maxDeferredRanges {
		decided := s.log.decideEntry(state, state.Position+1, s.log.config.Assess)
		if decided.Hold == eligibility.HoldSnapshotOpen {
			break
		}
		state.Position++
		if decided.action == actionIgnore {
			continue
		}
		state.Deferred.add(state.Position)
		if decided.action == actionDeliver && decided.isRecovered() && !state.Options.IncludeRecovered {
			state.backlog.add(state.Position)
		} else if s.applyDecision(state.Position, decided) {
			return true
		}
	}
	return false
}

func (s *selection) offerRetries() bool {
	for {
		sequence, retryTime := s.state.findNextRetry()
		if sequence == 0 || retryTime > s.log.config.Clock() {
			return false
		}
		if delete(s.state.retryTimes, sequence); s.offerEntry(sequence) {
			return true
		}
	}
}

// offerEntry decides on a deferred entry immediately before it is handed out.
func (s *selection) offerEntry(sequence uint64) bool {
	return s.applyDecision(sequence, s.log.decideEntry(s.state, sequence, s.log.config.Assess))
}

// applyDecision leaves a deferred entry deferred, passes it, or makes it outstanding and returns true.
func (s *selection) applyDecision(sequence uint64, decided decision) bool {
	state := s.state
	switch decided.action {
	case actionWait:
		return false
	case actionDeliver:
		order := s.log.loadPayload(decided.describeOrder())
		switch order.Unavailable {
		case "":
			s.startDelivery(order, decided.History)
			return true
		case client.PayloadDamaged:
			state.hasDamagedEntry = true
			return false
		}
		decided.skipReason = ReasonPruned
	}
	state.passEntry(decided.entry)
	if decided.skipReason != "" && !state.Failed.contains(sequence) {
		state.recordSkip(decided.entry, decided.skipReason, s.log.isRecent(decided.entry))
	}
	// The core forgets pending successors and the witnesses' clocks at a restart.
	s.isSaveNeeded = s.isSaveNeeded || !decided.isSupersededInLog && (decided.hasPendingSuccessor() || decided.Expiry == eligibility.ExpiryReached)
	return false
}

func (s *selection) startDelivery(order client.Order, history eligibility.History) {
	state := s.state
	s.earlierAttempts = state.DeferredAttempts[order.Sequence]
	state.Outstanding, state.Attempt = order.Sequence, s.earlierAttempts+1
	state.removeDeferred(order.Sequence)
	if order.Recovered && s.earlierAttempts == 0 {
		state.Attempt = uncertainAttempt + state.RestartCount
	} else if history != eligibility.HistoryNew || order.Sequence <= state.UncertainThrough {
		state.Attempt = max(state.Attempt, uncertainAttempt)
	}
	s.delivery = client.Delivery{Order: order, Attempt: state.Attempt}
	// A recovered order is never a first attempt, so a backlog needs only the writes of its acknowledgements.
	isRepeatable := order.Recovered && !order.OneShot && s.earlierAttempts == 0 && order.Sequence <= state.savedPosition
	s.isSaveNeeded = s.isSaveNeeded || !isRepeatable
}

// withdrawDelivery undoes startDelivery on a copy of the state, for an order that the consumer has not received.
func (s *selection) withdrawDelivery() {
	state := s.state.clone()
	state.Attempt = s.earlierAttempts
	*s = selection{log: s.log, state: state, isSaveNeeded: true}
}
