package delivery

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
)

const (
	// The delay before a retry doubles from ConsumerOptions.RetryDelaySeconds, or defaultRetryDelay, up to maxBackoff.
	// Each attempt costs two synced writes, and maxBackoff bounds how long an order waits for a repaired actuator.
	defaultRetryDelay = time.Second
	maxBackoff        = 15 * time.Second
	maxRetryDelay     = 24 * time.Hour
	// maxRetryCount bounds the orders of a consumer that await a retry. Further failures are final.
	maxRetryCount = 4096
	// No retry starts while runningRetryLimit retries are running, so that attempts that
	// block until their timeout leave a consumer capacity for new orders.
	runningRetryLimit = 4
	// After crashLoopLength interruptions, an order is reported as failed, and its attempts follow the new orders like retries.
	crashLoopLength = 3
	// maxWithheldCount bounds results.WithheldAttempts. The earliest entry is forgotten first.
	maxWithheldCount = 1024
)

// reasonInterrupted is the reason of a failure under client.OneShotRetryNever.
const reasonInterrupted = "the consumer stopped before it reported a result; the command may have run"

// reasonCrashLoop is the reason of an order that has reached crashLoopLength.
const reasonCrashLoop = "the consumer keeps stopping before it reports a result"

// applyAcknowledgement is the retry rule. It updates state for the acknowledgement of entry.
func (l *Log) applyAcknowledgement(state *consumerState, entry store.Entry, acknowledgement client.Acknowledgement, hasEpoch bool) error {
	sequence := entry.Sequence
	isActive := state.Outstanding == sequence || state.Running.contains(sequence)
	isForwarding := hasEpoch && (acknowledgement.Retry || acknowledgement.Result == client.ResultNone)
	// The forwarding of a retry does not replace the subscriber's failure.
	keepsFailure := isForwarding && state.FailedBySubscriber.contains(sequence)
	switch {
	case acknowledgement.Result == client.ResultDismissed:
		return l.applyDismissal(state, entry, isActive)
	case acknowledgement.Attempt != 0 && acknowledgement.Attempt < state.getLastAttempt(sequence) &&
		acknowledgement.Result != client.ResultApplied && acknowledgement.Result != client.ResultNone:
		return nil // Only the success of an earlier attempt still matters.
	case acknowledgement.Result == client.ResultUnstarted:
		if state.Outstanding == sequence { // Otherwise the request is a repetition.
			state.withdrawOutstanding()
		}
		return nil
	case isForwarding && (state.ReportedBySubscriber == sequence || keepsFailure && !isActive):
		return nil // A bridge reports on the forwarding of an order whose receiver has already reported on its effect.
	case !hasEpoch && isActive && acknowledgement.Result != client.ResultRunning:
		state.ReportedBySubscriber = sequence
	}
	if state.Outstanding == sequence {
		state.deferOutstanding()
	}
	if acknowledgement.Retry && state.hasPassed(sequence) && state.isForwarded(sequence) && state.allowsRetry(entry) {
		// A bridge has forwarded the order, so this is the result of that attempt.
		state.deferEntry(sequence, max(state.ForwardedAttempts[sequence], 1))
	}
	attempt, wasDismissed := state.DeferredAttempts[sequence], state.isDismissed(sequence)
	undeliveredCount, hasEarlierEffect := state.countUndeliveredAttempts(sequence, acknowledgement, isActive), state.getUndeliveredCount(sequence)+1 != attempt
	switch {
	case sequence > state.Position || attempt == 0 && state.Deferred.contains(sequence):
		return client.NewError(client.CodeInvalidRequest, "order %s has not been handed to this consumer yet", entry.ID)
	case acknowledgement.Result == client.ResultRunning:
		if state.Running.add(sequence); !isActive || state.Running.countElements() > client.MaxRunningCount {
			return client.NewError(client.CodeInvalidRequest,
				`result "running" requires that order %s is outstanding, and that fewer than %d orders are running`, entry.ID, client.MaxRunningCount)
		}
		state.handedSinceStart.add(sequence)
		return nil
	case keepsFailure:
		state.setUndeliveredCount(sequence, undeliveredCount)
	case acknowledgement.Result != client.ResultNone || attempt > 0:
		if acknowledgement.Result == client.ResultFailed && state.hasPassed(sequence) && (!state.Failed.contains(sequence) || state.ForwardedRetries.contains(sequence)) {
			state.countFailure(entry)
		}
		if acknowledgement.Blocked && isActive {
			state.setBlockedCount(sequence, state.BlockedCounts[sequence]+1)
		}
		state.setResult(entry, acknowledgement.Result, acknowledgement.Reason)
		if acknowledgement.Result == client.ResultFailed {
			state.setUndeliveredCount(sequence, undeliveredCount)
			l.recordReportTime(state, entry)
			if !hasEpoch && acknowledgement.Retry && attempt > 0 {
				state.FailedBySubscriber = addBounded(state.FailedBySubscriber, sequence)
			}
		}
	}
	if acknowledgement.Result == client.ResultNone && attempt > 1 {
		if state.recordForwardedAttempt(sequence, attempt); hasEarlierEffect {
			state.UncertainForwards = addBounded(state.UncertainForwards, sequence)
		}
	}
	state.Running.remove(sequence)
	if wasDismissed {
		state.dismissEntry(sequence)
	}
	switch {
	case acknowledgement.Retry && !wasDismissed && attempt > 0 && len(state.retryTimes) < maxRetryCount && state.allowsRetry(entry):
		state.scheduleRetry(sequence, l.config.Clock()+computeRetryDelay(&state.Options, attempt))
	case keepsFailure && !wasDismissed && acknowledgement.Result == client.ResultNone:
		state.removeDeferred(sequence) // Otherwise passEntry would count the failure.
		state.passEntry(entry)
		state.ForwardedRetries = addBounded(state.ForwardedRetries, sequence)
	default:
		state.passEntry(entry)
	}
	if entry.OneShot && state.isUndelivered(sequence) {
		l.resumeWithheldSetpoint(state, entry.Subject)
	}
	return nil
}

// countUndeliveredAttempts returns the value of getUndeliveredCount that follows from acknowledgement.
func (s *consumerState) countUndeliveredAttempts(sequence uint64, acknowledgement client.Acknowledgement, isActive bool) uint32 {
	count, forwardedAttempt := s.getUndeliveredCount(sequence), max(s.ForwardedAttempts[sequence], 1)
	switch {
	case !acknowledgement.Undelivered:
	case isActive:
		if count+1 == s.DeferredAttempts[sequence] {
			return count + 1
		}
	case !s.awaitsSubscriber(sequence): // The request is a repetition.
		return count
	case !s.UncertainForwards.contains(sequence) && cmp.Or(acknowledgement.Attempt, forwardedAttempt) == forwardedAttempt:
		return forwardedAttempt
	}
	return 0
}

// recordWithheldSetpoint adds an element to WithheldAttempts.
func (r *results) recordWithheldSetpoint(sequence uint64, attempt uint32) {
	attempts := map[uint64]uint32{}
	if maps.Copy(attempts, r.WithheldAttempts); len(attempts) >= maxWithheldCount {
		delete(attempts, slices.Min(slices.Collect(maps.Keys(attempts))))
	}
	attempts[sequence], r.WithheldAttempts = attempt, attempts
}

// resumeWithheldSetpoint makes the current setpoint of subject due again, if it was passed for commands that had no effect.
func (l *Log) resumeWithheldSetpoint(state *consumerState, subject string) {
	setpoint, _ := l.findCurrentEntry(subject, state.View.Targets)
	sequence := setpoint.Sequence
	attempt, isWithheld := state.WithheldAttempts[sequence]
	if !isWithheld || !state.hasPassed(sequence) || !state.Unresolved.contains(sequence) {
		return
	}
	resumed := state.clone()
	resumed.WithheldAttempts = maps.Clone(state.WithheldAttempts)
	if delete(resumed.WithheldAttempts, sequence); !state.Failed.contains(sequence) {
		resumed.removeResults(sequence, sequence)
		resumed.deferEntry(sequence, attempt)
		resumed.isRescanDue = true
	} else {
		resumed.FailedCount-- // passEntry has counted the failure as final.
		if state.Undelivered.contains(sequence) {
			resumed.Undelivered = copyWithout(state.Undelivered, sequence)
			resumed.setUndeliveredCount(sequence, attempt)
		}
		resumed.deferEntry(sequence, attempt)
		resumed.scheduleRetry(sequence, l.config.Clock())
	}
	if l.decideEntry(resumed, sequence, l.config.Assess).skipReason == "" {
		*state = *resumed
	}
}

// awaitsSubscriber reports whether the last attempt at the entry was acknowledged without a result.
func (r *results) awaitsSubscriber(sequence uint64) bool {
	return r.Acknowledged.contains(sequence) || r.ForwardedRetries.contains(sequence)
}

// setBlockedCount also discards the elements of BlockedCounts that are no longer needed.
func (s *consumerState) setBlockedCount(sequence uint64, count uint32) {
	counts := map[uint64]uint32{sequence: count}
	for other, otherCount := range s.BlockedCounts {
		if other != sequence && (!s.hasPassed(other) || s.EndedAttempts[other] != 0) {
			counts[other] = otherCount
		}
	}
	s.BlockedCounts = counts
}

// isForwarded reports whether a subscriber can still request a retry of the entry, once that is passed.
func (s *consumerState) isForwarded(sequence uint64) bool {
	return s.Acknowledged.contains(sequence) ||
		s.FailedBySubscriber.contains(sequence) && s.Failed.contains(sequence) && !s.isDismissed(sequence)
}

// recordForwardedAttempt keeps at most maxReportCount entries. The earliest is forgotten first.
func (s *consumerState) recordForwardedAttempt(sequence uint64, attempt uint32) {
	attempts := map[uint64]uint32{}
	sequences := slices.Sorted(maps.Keys(s.ForwardedAttempts))
	for _, earlier := range sequences[max(0, len(sequences)+1-maxReportCount):] {
		if s.isForwarded(earlier) {
			attempts[earlier] = s.ForwardedAttempts[earlier]
		}
	}
	attempts[sequence], s.ForwardedAttempts = attempt, attempts
}

func (l *Log) applyDismissal(state *consumerState, entry store.Entry, isActive bool) error {
	sequence := entry.Sequence
	decided := l.decideEntry(state, sequence, l.config.Assess)
	lacksResult := decided.action != actionIgnore && !state.Applied.contains(sequence) && !state.Acknowledged.contains(sequence)
	isReversed := state.isReversed(entry)
	if state.interruptionCounts[sequence] >= crashLoopLength && !state.Failed.contains(sequence) {
		state.setResult(entry, client.ResultFailed, reasonCrashLoop)
	}
	switch {
	case state.ForwardedRetries.contains(sequence):
		state.ForwardedRetries = copyWithout(state.ForwardedRetries, sequence)
		state.countFailure(entry)
	case state.Failed.contains(sequence):
		if !isActive { // Otherwise the attempt in progress is the last.
			state.passEntry(entry)
		}
	case isReversed || state.getReversal(entry.Subject).Dismissed == sequence || lacksResult && state.hasPassed(sequence) || l.findSuspectReason(state, entry, l.config.Assess) != "":
	case lacksResult && !isActive && decided.action == actionSkip: // The consumer has not read it yet.
		state.deferThrough(sequence)
		(&selection{log: l, state: state}).applyDecision(decided)
	default:
		return client.NewError(client.CodeInvalidRequest, "this consumer lists order %s neither as failed nor as skipped", entry.ID)
	}
	if reversed := state.getReversal(entry.Subject); isReversed {
		reversed.Reported, reversed.Dismissed, reversed.Previous = 0, sequence, nil
		state.Reversals[entry.Subject] = reversed
	}
	state.removeSuspect(sequence)
	state.dismissEntry(sequence)
	return nil
}

func (s *consumerState) allowsRetry(entry store.Entry) bool {
	return !entry.OneShot || s.Options.OneShotRetry == client.OneShotRetryAlways
}

func computeRetryDelay(options *client.ConsumerOptions, attempt uint32) time.Duration {
	delay := cmp.Or(time.Duration(options.RetryDelaySeconds*float64(time.Second)), defaultRetryDelay)
	for ; attempt > 1 && delay < maxBackoff; attempt-- {
		delay = min(2*delay, maxBackoff)
	}
	return delay
}

// interruptAttempts is endAttempts for a new process of a consumer.
func (l *Log) interruptAttempts(state *consumerState) {
	interrupted := slices.Clone(state.Running)
	if state.Outstanding != 0 && !state.isOutstandingAssumed {
		interrupted.add(state.Outstanding)
	}
	l.endAttempts(state, nil)
	for sequence := range interrupted.iterateElements() {
		if !state.Deferred.contains(sequence) {
			continue
		}
		if state.interruptionCounts[sequence]++; state.interruptionCounts[sequence] >= crashLoopLength {
			state.scheduleRetry(sequence, l.config.Clock())
		}
	}
}

// endAttempts handles the orders that the previous process of a consumer left unfinished, under the options of the new one.
// Those in state.handedSinceStart belong to the present process, and continue, as do those in continuing.
func (l *Log) endAttempts(state *consumerState, continuing sequenceSet) {
	if !state.handedSinceStart.contains(state.Outstanding) {
		state.deferOutstanding()
	}
	var stillRunning sequenceSet
	for sequence := range state.Deferred.iterateElements() {
		if state.DeferredAttempts[sequence] == 0 {
			continue
		}
		switch entry, _ := l.store.GetEntry(sequence); {
		case state.handedSinceStart.contains(sequence) || continuing.contains(sequence):
			if state.Running.contains(sequence) {
				stillRunning.add(sequence)
			}
		case state.allowsRetry(entry):
		case state.Failed.contains(sequence):
			state.passEntry(entry)
		case state.Options.OneShotRetry == client.OneShotRetryNever:
			state.setResult(entry, client.ResultFailed, reasonInterrupted)
			l.recordReportTime(state, entry)
			state.passEntry(entry)
		}
	}
	state.Running, state.isRescanDue = stillRunning, true
}

func (s *consumerState) scheduleRetry(sequence uint64, retryTime time.Duration) {
	if s.retryTimes == nil {
		s.retryTimes = map[uint64]time.Duration{}
	}
	s.retryTimes[sequence] = retryTime
}

// findNextRetry returns the retry that is due first, or sequence number 0 if none may start.
func (s *consumerState) findNextRetry() (sequence uint64, retryTime time.Duration) {
	runningRetryCount := 0
	for running := range s.Running.iterateElements() {
		if s.Failed.contains(running) {
			runningRetryCount++
		}
	}
	if runningRetryCount >= runningRetryLimit {
		return 0, 0
	}
	for candidate, candidateTime := range s.retryTimes {
		if sequence == 0 || cmp.Or(cmp.Compare(candidateTime, retryTime), cmp.Compare(candidate, sequence)) < 0 {
			sequence, retryTime = candidate, candidateTime
		}
	}
	return sequence, retryTime
}
