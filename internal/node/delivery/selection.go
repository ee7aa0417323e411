package delivery

import (
	"slices"
	"time"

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
	// actionWait applies to an entry that is held or damaged.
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
	d := l.applyOptions(state, sequence, assess)
	if d.action != actionIgnore && state.isDismissed(sequence) && !state.hasPassed(sequence) { // The attempt during its dismissal was the last.
		d.action = actionSkip
	}
	if d.action == actionDeliver && l.wouldUndoLaterOrder(state, d.entry, assess) {
		if d.action, d.skipReason = actionSkip, ReasonFollowedByCommand; d.entry.OneShot {
			d.skipReason = ReasonFollowedByOrder
		}
	}
	if d.action == actionDeliver && state.isUnsettled(sequence) {
		l.awaitCommandsOfLostDisk(state, &d, assess)
	}
	return d
}

// applyOptions is decideEntry without regard to the other orders that the consumer got.
func (l *Log) applyOptions(state *consumerState, sequence uint64, assess eligibility.Assessor) decision {
	options := state.Options
	options.Groups = l.listObeyedTargets(options.Groups)
	entry, _ := l.store.GetEntry(sequence)
	if !matchesFilters(entry, options.Subjects, options.Groups) {
		return decision{evaluation: evaluation{entry: entry}}
	}
	if !options.IncludeSuperseded && l.isSupersededInLog(entry, options.Groups) { // Most of a backlog need not lock the core.
		return decision{evaluation: evaluation{entry: entry, isSupersededInLog: true}, action: actionSkip, skipReason: ReasonSuperseded}
	}
	d := decision{evaluation: l.evaluateForConsumer(state, entry, options.Groups, assess), action: actionDeliver}
	if state.Failed.contains(sequence) { // Otherwise its retries would never end.
		options.IncludeSuperseded, options.IncludeExpired = false, false
	}
	if d.skipReason = d.findSkipReason(&options); d.skipReason == "" && state.InheritedUndelivered.contains(sequence) && !options.IncludeRecovered {
		d.skipReason = ReasonInherited // Its failure was reported, so the administrators may have issued it again.
	}
	if d.skipReason != "" {
		d.action = actionSkip
		l.awaitPrunedSetpoint(state, &d, assess)
	} else if d.Hold != eligibility.HoldNone {
		d.action = actionWait
	}
	return d
}

// evaluateForConsumer adds what state says about lost states and earlier names to the result of evaluateEntry.
func (l *Log) evaluateForConsumer(state *consumerState, entry store.Entry, groups []string, assess eligibility.Assessor) evaluation {
	e := l.evaluateEntry(entry, groups, assess)
	e.entry.Recovered = e.entry.Recovered || state.isCoveredByLostState(entry.Sequence)
	e.isInherited = state.InheritedCommands.contains(entry.Sequence)
	if e.History == eligibility.HistoryNew && state.InheritedAttempts.contains(entry.Sequence) {
		e.History = eligibility.HistoryUncertain
	}
	return e
}

func matchesFilters(entry store.Entry, subjectPatterns, targets []string) bool {
	return entry.State != store.StateLost && matchesSubject(subjectPatterns, entry.Subject) && isTargeted(entry, targets)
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

// selection is one search for the next order of a consumer.
type selection struct {
	log   *Log
	state *consumerState
	// delivery is the result. Its Attempt is 0 if there is no order for now.
	delivery client.Delivery
	// damaged has the entries whose payload this search could not read.
	damaged sequenceSet
}

// selectNext advances the state to the next order for the consumer, and makes that order outstanding.
func (s *selection) selectNext() bool {
	if sequence := s.state.Outstanding; s.state.isOutstandingAssumed {
		s.state.deferOutstanding()
		s.enqueueEntry(s.decideEntry(sequence))
	} else if sequence != 0 {
		s.state.deferOutstanding()
		if decided := s.decideEntry(sequence); s.applyDecision(decided) && s.startDelivery(decided) {
			return true
		}
	}
	for {
		if decided, isFound := s.findNext(); !isFound || s.startDelivery(decided) {
			return isFound
		}
	}
}

// findNext advances the state to the next order for the consumer, and leaves that order in its queue. Retries come last.
func (s *selection) findNext() (decision, bool) {
	s.releaseAfterCatchUp()
	s.rescanDeferred()
	for hasMetBacklog := false; ; {
		s.readEntries()
		queues := s.listCandidates(hasMetBacklog)
		sequence := s.log.findQueuedEntry(queues)
		if sequence == 0 {
			var retryTime time.Duration
			if sequence, retryTime = s.state.findNextRetry(); sequence == 0 || retryTime > s.log.config.Clock() {
				return decision{}, false
			}
		}
		switch decided := s.decideEntry(sequence); {
		case s.log.listRunningSubjects(s.state)[decided.entry.Subject]: // A retry that is due waits in a queue.
			s.state.dequeueEntry(sequence)
			s.enqueueEntry(decided)
		case decided.action == actionDeliver && s.followsShortHold(decided.entry):
			s.state.dequeueEntry(sequence)
		case s.applyDecision(decided) && !s.enqueueReleasedPrerequisites(decided.entry):
			earliest := s.selectEarliestIssued(decided)
			if hasMetBacklog || len(queues[priorityRecent]) == 0 || s.log.getQueuePriority(s.state, earliest.entry) == priorityRecent {
				return earliest, true
			}
			hasMetBacklog = true // The first new order must follow an old one, so another new order may go first.
		}
	}
}

// listCandidates returns the queued entries that no running order blocks. With avoidsBacklog, it reads the whole log,
// and prefers the new orders that need not follow an old one.
func (s *selection) listCandidates(avoidsBacklog bool) *entryQueues {
	if avoidsBacklog {
		for isRead := true; isRead; {
			isRead = s.readEntry()
		}
		queues := s.log.removeBlockedEntries(s.state, func(entry store.Entry) bool {
			return s.log.getQueuePriority(s.state, entry) != priorityRecent &&
				(s.state.Options.IncludeSuperseded || !s.log.isSupersededInLog(entry, s.state.View.Targets))
		})
		if len(queues[priorityRecent]) > 0 {
			return queues
		}
	}
	if !s.state.hasRunningSubject() {
		return &s.state.queues
	}
	return s.log.removeBlockedEntries(s.state, func(store.Entry) bool { return false })
}

// followsShortHold reports whether entry, or one that it must not overtake, follows an entry of its subject whose hold
// has a timeout. If it overtook that, the actuator would end in the earlier state. An entry of AwaitingCatchUp waits
// too, but delays no other.
func (s *selection) followsShortHold(entry store.Entry) bool {
	if s.awaitsCatchUp(entry) || s.awaitsLateArrival(entry) {
		return true
	}
	var waiting []uint64
	for sequence := range s.state.Deferred.iterateElements() {
		if sequence >= entry.Sequence {
			break
		} else if s.state.awaitsRescan(sequence) {
			waiting = append(waiting, sequence)
		}
	}
	subjects, hasCommand := map[string]bool{entry.Subject: true}, entry.OneShot
	for _, sequence := range slices.Backward(waiting) {
		if earlier, _ := s.log.store.GetEntry(sequence); subjects[earlier.Subject] || hasCommand && earlier.OneShot {
			switch decided := s.decideEntry(sequence); {
			case decided.action == actionDeliver && s.awaitsLateArrival(earlier):
				return true
			case decided.action == actionDeliver:
				subjects[earlier.Subject], hasCommand = true, hasCommand || earlier.OneShot
			case decided.action == actionWait && decided.HasHoldTimeout() && subjects[earlier.Subject]:
				return true
			}
		}
	}
	return false
}

// enqueueReleasedPrerequisites queues the entries that entry must not overtake and whose hold has ended since the last rescan.
func (s *selection) enqueueReleasedPrerequisites(entry store.Entry) (isFound bool) {
	for sequence := range s.state.Deferred.iterateElements() {
		if sequence >= entry.Sequence {
			break
		} else if !s.state.awaitsRescan(sequence) || s.damaged.contains(sequence) {
			continue
		}
		if earlier, _ := s.log.store.GetEntry(sequence); isOrderPreserved(earlier, entry) {
			if decided := s.decideEntry(sequence); decided.action != actionDeliver || !s.followsShortHold(earlier) {
				s.enqueueEntry(decided)
			}
			isFound = isFound || s.state.queues.contains(sequence)
		}
	}
	return isFound
}

func (s *selection) decideEntry(sequence uint64) decision {
	return s.log.decideEntry(s.state, sequence, s.log.config.Assess)
}

// rescanDeferred moves the deferred entries that no longer wait to a queue.
func (s *selection) rescanDeferred() {
	state, now := s.state, s.log.config.Clock()
	if !state.isRescanDue || state.rescanBudget.Available(now) < 0 {
		return
	}
	state.isRescanDue, state.hasDamagedEntry = false, false
	s.rescanPreempted()
	s.rescanLapsed()
	for sequence := range state.Deferred.iterateElements() {
		if state.awaitsRescan(sequence) {
			state.rescanBudget.Charge(now, 1)
			s.enqueueEntry(s.decideEntry(sequence))
		}
	}
}

// readEntries advances the position until an order of priorityRecent is queued that no running order can block.
func (s *selection) readEntries() {
	state := s.state
	s.log.demoteOldEntries(&state.queues)
	for len(state.queues[priorityRecent]) == 0 || state.hasRunningSubject() {
		if !s.readEntry() {
			return
		}
	}
}

// readEntry advances the position by one entry, and reports whether it could.
func (s *selection) readEntry() bool {
	state := s.state
	if state.Position >= s.log.store.LastSequence() || len(state.Deferred) >= maxDeferredRanges {
		return false
	}
	decided := s.decideEntry(state.Position + 1)
	if decided.Hold == eligibility.HoldSnapshotOpen {
		return false
	}
	if state.Position++; decided.action != actionIgnore {
		state.Deferred.add(state.Position)
		s.enqueueEntry(decided)
	} else {
		s.checkIgnoredEntry(decided.entry)
	}
	return true
}

func (s *selection) enqueueEntry(decided decision) {
	if s.applyDecision(decided) {
		isRecovered := decided.isRecovered() && !s.state.Options.IncludeRecovered
		s.state.queues[s.log.findPriority(decided.entry, isRecovered)].add(decided.entry.Sequence)
	}
}

// applyDecision returns true if a deferred entry can be handed out. Otherwise it leaves it deferred in no queue, or passes it.
func (s *selection) applyDecision(decided decision) bool {
	state, sequence := s.state, decided.entry.Sequence
	switch decided.action {
	case actionDeliver:
		return true
	case actionWait:
		state.dequeueEntry(sequence)
		return false
	}
	lastAttempt := state.DeferredAttempts[sequence]
	state.passEntry(decided.entry)
	s.recordRevocableSkip(decided)
	state.recordEndedAttempt(sequence, lastAttempt)
	if decided.skipReason == ReasonFollowedByCommand {
		state.recordWithheldSetpoint(sequence, lastAttempt)
	}
	if state.isNewUncertainCommand(decided) {
		s.log.recordUncertainCommand(state, decided, s.log.config.Assess)
	}
	if decided.skipReason != "" && !state.Failed.contains(sequence) {
		isReported := s.log.isSkipReported(decided)
		if decided.skipReason == ReasonRecovered && s.isUndoneByRepetition(decided.entry) {
			decided.skipReason, isReported = ReasonUndone, true
		}
		if state.recordSkip(decided.entry, decided.skipReason, isReported); isReported {
			s.log.recordReportTime(state, decided.entry)
		}
	}
	// The core forgets pending successors and the witnesses' clocks at a restart, and may later become certain of a history.
	// A reservation may cover an entry that only its discount supersedes.
	state.isSaveDue = state.isSaveDue || decided.skipReason == ReasonUncertain || decided.skipReason == ReasonFollowedByCommand ||
		!decided.isSupersededInLog && (decided.hasPendingSuccessor() || decided.Expiry == eligibility.ExpiryReached) ||
		decided.isSupersededInLog && s.log.getDiscount(decided.entry.ID) != 0
	return false
}

// awaitsRenewedClocks applies Config.RenewClocks to an entry that can be handed out.
func (s *selection) awaitsRenewedClocks(decided decision) bool {
	renewClocks, expiresAt := s.log.config.RenewClocks, decided.entry.ExpiresAt
	return renewClocks != nil && expiresAt != 0 && !decided.isExpired && renewClocks(expiresAt)
}

// startDelivery makes a deferred entry outstanding. It returns false if the payload is unavailable, or the entry must wait for the clocks.
func (s *selection) startDelivery(decided decision) bool {
	state, order := s.state, s.log.loadPayload(decided.describeOrder())
	switch order.Unavailable {
	case "":
		if s.awaitsRenewedClocks(decided) {
			decided.action = actionWait
		}
	case client.PayloadDamaged:
		decided.action, state.hasDamagedEntry = actionWait, true
		s.damaged.add(order.Sequence)
	case client.PayloadPruned:
		decided.action, decided.skipReason = actionSkip, ReasonPruned
		s.log.awaitPrunedSetpoint(state, &decided, s.log.config.Assess)
	}
	if !s.applyDecision(decided) {
		return false
	}
	s.log.recordSuspectHandout(state, decided)
	if state.recordRepetition(decided); state.Failed.contains(order.Sequence) {
		state.retriedThrough[order.Sequence] = s.log.store.LastSequence()
	}
	s.log.recordReversal(state, decided.entry, s.log.config.Assess)
	state.earlierAttempts, state.ReportedBySubscriber = state.DeferredAttempts[order.Sequence], 0
	state.Outstanding, state.Attempt = order.Sequence, state.computeAttempt(decided)
	state.removeDeferred(order.Sequence)
	state.recordHandout(decided.entry)
	state.handedSinceStart.add(order.Sequence)
	s.delivery = s.log.buildDelivery(order, state.Attempt)
	s.delivery.BlockedCount = state.BlockedCounts[order.Sequence]
	isReserved := s.log.findReservedEntry(state) == order.Sequence && state.earlierAttempts == 0 && state.Attempt <= state.Reservation.Attempt
	state.isSaveDue, state.Reservation = state.isSaveDue || !isReserved, nil
	return true
}

func (l *Log) buildDelivery(order client.Order, attempt uint32) client.Delivery {
	delivery := client.Delivery{Order: order, Attempt: attempt}
	if order.ExpiresAt.IsZero() {
		return delivery
	}
	if now := l.estimateWallTime(); now != 0 {
		delivery.ExpiresInSeconds = new(order.ExpiresAt.Sub(time.UnixMilli(now)).Seconds())
	}
	return delivery
}

// estimateWallTime returns Unix milliseconds by the witnesses' clocks or a trusted one, or 0. It may lock the core.
func (l *Log) estimateWallTime() (now int64) {
	if l.config.EstimateWallTime != nil {
		if estimate, isKnown := l.config.EstimateWallTime(); isKnown {
			now = estimate
		}
	}
	if l.config.TrustedClock != nil {
		now = max(now, l.config.TrustedClock().UnixMilli())
	}
	return now
}

// computeAttempt returns the number of the next attempt at a deferred entry.
func (s *consumerState) computeAttempt(decided decision) uint32 {
	attempt := s.DeferredAttempts[decided.entry.Sequence] + 1
	if decided.isRecovered() || decided.History != eligibility.HistoryNew || decided.entry.Sequence <= s.UncertainThrough {
		return max(attempt, uncertainAttempt)
	}
	return attempt
}

// withdrawDelivery undoes startDelivery on a copy of the state, for an order that the consumer has not received.
func (s *selection) withdrawDelivery() {
	state := s.state.clone()
	state.withdrawOutstanding()
	*s = selection{log: s.log, state: state}
}
