package delivery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
)

const (
	// A consumer is dead if an order waits for it or has lapsed unread, and it has made no request for idleTimeout, or for attemptTimeout
	// while it works on an order. The latter is twice the default timeout of a handler.
	idleTimeout    = 30 * time.Second
	attemptTimeout = 2 * time.Minute
	// commandReportPeriod is how long a failed or skipped one-shot command is unresolved. It is measured
	// between the newest issue times at the report and now, which needs no clock and survives restarts.
	commandReportPeriod = 24 * time.Hour
)

// activity tells whether a process serves a consumer.
type activity struct {
	waitingCallCount int
	lastRequestTime  time.Duration
	// isProcessAlive is nil, or the argument of Consumers.SetProcess.
	isProcessAlive func() bool
}

// List returns every consumer, sorted by name.
func (c *Consumers) List() []client.ConsumerStatus {
	states := c.copyStates()
	statuses := make([]client.ConsumerStatus, 0, len(states))
	for _, name := range slices.Sorted(maps.Keys(states)) {
		statuses = append(statuses, c.describeState(name, states[name]))
	}
	return statuses
}

func (c *Consumers) describeState(name string, state *consumerState) client.ConsumerStatus {
	state = c.log.applyUnreadEntries(state, c.log.config.Assess)
	current, unread := c.getActivity(name), c.log.assessUnread(state)
	var idleDuration time.Duration
	if current.waitingCallCount == 0 {
		idleDuration = c.log.config.Clock() - current.lastRequestTime
	}
	isWorking := (state.Outstanding != 0 || len(state.Running) > 0) && idleDuration < attemptTimeout
	status := client.ConsumerStatus{
		Name: name, Options: state.Options, Epoch: state.Epoch,
		UnreadCount:  c.log.store.LastSequence() - state.Position + state.Deferred.countElements() + min(state.Outstanding, 1),
		WaitingCount: min(unread.waitingCount, client.MaxWaitingCount), RunningCount: state.Running.countElements(), RetryingCount: uint64(len(state.retryTimes)),
		AppliedCount: state.AppliedCount, FailedCount: state.FailedCount, SkippedCount: state.SkippedCount,
		FailedCommandCount: state.FailedCommandCount, SkippedCommandCount: state.SkippedCommandCount,
		Connected: current.waitingCallCount > 0 || isWorking, IdleSeconds: uint64(idleDuration / time.Second),
		Unresolved: slices.Concat(c.log.listUnresolved(state), c.log.listReversed(state), c.log.listSuspects(state), c.log.listCrashLoops(state), unread.skippedOrders),
	}
	status.Dead = (status.WaitingCount > 0 || unread.hasMissedOrder) && !status.Connected && idleDuration >= idleTimeout
	return status
}

// unreadOrders is what a consumer would find if it read the rest of the log now.
type unreadOrders struct {
	// waitingCount counts the orders that wait for nothing but the consumer. It is exact up to client.MaxWaitingCount.
	waitingCount uint64
	// hasMissedOrder means that an order has expired or was pruned.
	hasMissedOrder bool
	skippedOrders  []client.UnresolvedOrder
}

func (l *Log) assessUnread(state *consumerState) unreadOrders {
	result := unreadOrders{waitingCount: min(state.Outstanding, 1) + state.Running.countElements()}
	unread := slices.Clip(state.Deferred)
	if lastSequence := l.store.LastSequence(); state.Position < lastSequence {
		unread = append(unread, [2]uint64{state.Position + 1, lastSequence})
	}
	for sequence := range unread.iterateElements() {
		entry, _ := l.store.GetEntry(sequence)
		if state.Running.contains(sequence) || result.waitingCount >= client.MaxWaitingCount && !l.isRecent(entry) {
			continue
		}
		decided := l.decideEntry(state, sequence, l.config.Assess)
		switch {
		case decided.Hold == eligibility.HoldSnapshotOpen:
			return result
		case decided.action == actionDeliver:
			result.waitingCount++
		case decided.action == actionSkip && l.isSkipReported(decided) && !state.Failed.contains(sequence):
			result.skippedOrders = append(result.skippedOrders, describeUnresolved(entry, client.OutcomeSkipped, decided.skipReason))
		}
		result.hasMissedOrder = result.hasMissedOrder || decided.hasLapsed()
	}
	return result
}

// listUnresolved omits superseded setpoints, failed ones that have expired, and the commands and expired setpoints that are not recent.
func (l *Log) listUnresolved(state *consumerState) (unresolved []client.UnresolvedOrder) {
	for sequence := range state.Unresolved.iterateElements() {
		entry, _ := l.store.GetEntry(sequence)
		isFailed := state.Failed.contains(sequence)
		isOld := state.hasPassed(sequence) && !l.isReportRecent(state, entry)
		if entry.OneShot && isOld {
			continue
		}
		switch decided := l.decideEntry(state, sequence, l.config.Assess); {
		case decided.action == actionIgnore || !entry.OneShot && (decided.isSuperseded() || isFailed && decided.isExpired):
		case !isFailed && isOld && decided.isExpired:
		case isFailed:
			unresolved = append(unresolved, describeUnresolved(entry, client.OutcomeFailed, state.findFailureReason(sequence)))
		default:
			reason := cmp.Or(findReason(state.SkippedCommands, sequence), decided.skipReason, ReasonPassed)
			unresolved = append(unresolved, describeUnresolved(entry, client.OutcomeSkipped, reason))
		}
	}
	return unresolved
}

// listReversed omits superseded setpoints, and the commands and expired setpoints that are not recent.
func (l *Log) listReversed(state *consumerState) (unresolved []client.UnresolvedOrder) {
	for _, subject := range slices.Sorted(maps.Keys(state.Reversals)) {
		entry, isFound := l.store.GetEntry(state.getReversal(subject).Reported)
		if !isFound || !state.isReversed(entry) {
			continue
		}
		decided := l.decideEntry(state, entry.Sequence, l.config.Assess)
		if decided.action != actionIgnore && !decided.isSuperseded() && (l.isReportRecent(state, entry) || !entry.OneShot && !decided.isExpired) {
			reason := ReasonReversed
			if !state.hasResult(entry.Sequence) {
				reason = ReasonPossiblyReversed
			}
			unresolved = append(unresolved, describeUnresolved(entry, client.OutcomeReversed, reason))
		}
	}
	return unresolved
}

func (l *Log) listCrashLoops(state *consumerState) (unresolved []client.UnresolvedOrder) {
	for _, sequence := range slices.Sorted(maps.Keys(state.interruptionCounts)) {
		if state.interruptionCounts[sequence] >= crashLoopLength && !state.Failed.contains(sequence) {
			entry, _ := l.store.GetEntry(sequence)
			unresolved = append(unresolved, describeUnresolved(entry, client.OutcomeFailed, reasonCrashLoop))
		}
	}
	return unresolved
}

func describeUnresolved(entry store.Entry, outcome, reason string) client.UnresolvedOrder {
	return client.UnresolvedOrder{ID: entry.ID.String(), Subject: entry.Subject, OneShot: entry.OneShot, Outcome: outcome, Reason: reason}
}

func (d *decision) hasLapsed() bool {
	return d.skipReason == ReasonExpired || d.skipReason == ReasonPruned
}

// isSkipReported selects the skips that leave an actuator in another state than the administrators ordered.
func (l *Log) isSkipReported(skipped decision) bool {
	switch skipped.skipReason {
	case ReasonFollowedByCommand, ReasonFollowedByOrder, ReasonUncertain, ReasonPruned: // These orders are still in force.
		return true
	}
	return (skipped.entry.OneShot || skipped.hasLapsed()) && l.isRecent(skipped.entry)
}

// isRecent measures the age of an order from its expiry, if it has one.
func (l *Log) isRecent(entry store.Entry) bool {
	return l.FindNewestIssuedAt()-max(entry.IssuedAt, entry.ExpiresAt) < commandReportPeriod.Milliseconds()
}

// recordReportTime starts the commandReportPeriod of a command, and discards the times of periods that have ended.
func (l *Log) recordReportTime(state *consumerState, entry store.Entry) {
	if now := l.FindNewestIssuedAt(); entry.OneShot {
		maps.DeleteFunc(state.ReportTimes, func(_ uint64, reportTime int64) bool { return now-reportTime >= commandReportPeriod.Milliseconds() })
		state.ReportTimes[entry.Sequence] = now
	}
}

// isReportRecent uses the issue time of a command whose report has no time.
func (l *Log) isReportRecent(state *consumerState, entry store.Entry) bool {
	if !entry.OneShot {
		return l.isRecent(entry)
	}
	return l.FindNewestIssuedAt()-max(entry.IssuedAt, state.ReportTimes[entry.Sequence]) < commandReportPeriod.Milliseconds()
}

// ListProblems returns at most one problem of each code for each consumer.
func (c *Consumers) ListProblems() (problems []client.Problem) {
	for _, consumer := range c.List() {
		if consumer.Dead {
			problems = append(problems, client.Problem{Code: client.ProblemConsumerDead, Message: fmt.Sprintf(
				"consumer %q has made no request for %d s although it has unread orders; start its process, or run 'quorumcast consumer delete'",
				consumer.Name, consumer.IdleSeconds)})
		}
		problems = appendUnresolvedProblem(problems, consumer, client.OutcomeFailed, client.ProblemOrderFailed)
		problems = appendUnresolvedProblem(problems, consumer, client.OutcomeSkipped, client.ProblemCommandSkipped)
		problems = appendUnresolvedProblem(problems, consumer, client.OutcomeReversed, client.ProblemOrderReversed)
		problems = appendUnresolvedProblem(problems, consumer, client.OutcomeSuspect, client.ProblemOrderSuspect)
	}
	return problems
}

func appendUnresolvedProblem(problems []client.Problem, consumer client.ConsumerStatus, outcome string, code client.ProblemCode) []client.Problem {
	orders := slices.DeleteFunc(slices.Clone(consumer.Unresolved), func(order client.UnresolvedOrder) bool { return order.Outcome != outcome })
	if len(orders) == 0 {
		return problems
	}
	last := orders[len(orders)-1]
	return append(problems, client.Problem{Code: code, Message: fmt.Sprintf(
		"consumer %q: order %s of subject %q %s: %q (%d in all); see 'quorumcast consumer list'",
		consumer.Name, last.ID, last.Subject, outcome, last.Reason, len(orders))})
}
