package delivery

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
)

const (
	// A consumer is dead if an order waits for it and it has made no request for idleTimeout, or for attemptTimeout
	// while it works on an order. The latter is twice the default timeout of a handler.
	idleTimeout    = 30 * time.Second
	attemptTimeout = 2 * time.Minute
	// commandReportPeriod is how long a failed or skipped one-shot command is unresolved. It is measured
	// between issue times, which needs no clock and survives restarts.
	commandReportPeriod = 24 * time.Hour
)

// activity tells whether a process serves a consumer.
type activity struct {
	waitingCallCount int
	lastRequestTime  time.Duration
}

// List returns every consumer, sorted by name.
func (c *Consumers) List() []client.ConsumerStatus { return c.listStatuses(client.MaxWaitingCount) }

func (c *Consumers) listStatuses(maxWaitingCount uint64) []client.ConsumerStatus {
	states := c.copyStates()
	statuses := make([]client.ConsumerStatus, 0, len(states))
	for _, name := range slices.Sorted(maps.Keys(states)) {
		statuses = append(statuses, c.describeState(name, states[name], maxWaitingCount))
	}
	return statuses
}

func (c *Consumers) describeState(name string, state *consumerState, maxWaitingCount uint64) client.ConsumerStatus {
	c.mutex.Lock()
	current := c.activities[name]
	c.mutex.Unlock()
	var idleDuration time.Duration
	if current.waitingCallCount == 0 {
		idleDuration = c.log.config.Clock() - current.lastRequestTime
	}
	isWorking := (state.Outstanding != 0 || len(state.Running) > 0) && idleDuration < attemptTimeout
	status := client.ConsumerStatus{
		Name: name, Options: state.Options, Epoch: state.Epoch,
		UnreadCount:  c.log.store.LastSequence() - state.Position + state.Deferred.countElements() + min(state.Outstanding, 1),
		WaitingCount: c.log.countWaitingOrders(state, maxWaitingCount), RunningCount: state.Running.countElements(), RetryingCount: uint64(len(state.retryTimes)),
		AppliedCount: state.AppliedCount, FailedCount: state.FailedCount, SkippedCount: state.SkippedCount,
		FailedCommandCount: state.FailedCommandCount, SkippedCommandCount: state.SkippedCommandCount,
		Connected: current.waitingCallCount > 0 || isWorking, IdleSeconds: uint64(idleDuration / time.Second),
		Unresolved: slices.Concat(c.log.listUnresolved(state, state.Failures, client.OutcomeFailed),
			c.log.listUnresolved(state, state.SkippedCommands, client.OutcomeSkipped)),
	}
	status.Dead = status.WaitingCount > 0 && !status.Connected && idleDuration >= idleTimeout
	return status
}

// countWaitingOrders counts, up to maxCount, the orders that wait for nothing but the consumer.
func (l *Log) countWaitingOrders(state *consumerState, maxCount uint64) uint64 {
	count := min(state.Outstanding, 1) + state.Running.countElements()
	unread := slices.Clip(state.Deferred)
	if lastSequence := l.store.LastSequence(); state.Position < lastSequence {
		unread = append(unread, [2]uint64{state.Position + 1, lastSequence})
	}
	for sequence := range unread.iterateElements() {
		decided := l.decideEntry(state, sequence, l.config.Assess)
		if decided.action == actionDeliver {
			count++
		}
		if count >= maxCount || decided.Hold == eligibility.HoldSnapshotOpen {
			break
		}
	}
	return count
}

// listUnresolved omits the reports of orders that are superseded or expired, and of commands that are not recent.
func (l *Log) listUnresolved(state *consumerState, reports []report, outcome string) (unresolved []client.UnresolvedOrder) {
	for _, reported := range reports {
		if reported.IsDismissed {
			continue
		}
		decided := l.decideEntry(state, reported.Sequence, l.config.Assess)
		entry := decided.entry
		isResolved := decided.isSuperseded() || decided.isExpired
		if entry.OneShot {
			isResolved = state.hasPassed(entry.Sequence) && !l.isRecent(entry)
		}
		if decided.action != actionIgnore && !isResolved {
			unresolved = append(unresolved, client.UnresolvedOrder{
				ID: entry.ID.String(), Subject: entry.Subject, OneShot: entry.OneShot, Outcome: outcome, Reason: reported.Reason,
			})
		}
	}
	return unresolved
}

func (l *Log) isRecent(entry store.Entry) bool {
	return l.FindNewestIssuedAt()-entry.IssuedAt < commandReportPeriod.Milliseconds()
}

// ListProblems returns at most one problem of each code for each consumer.
func (c *Consumers) ListProblems() (problems []client.Problem) {
	for _, consumer := range c.listStatuses(1) {
		if consumer.Dead {
			problems = append(problems, client.Problem{Code: client.ProblemConsumerDead, Message: fmt.Sprintf(
				"consumer %q has made no request for %d s although orders wait for it; start its process, or run 'quorumcast consumer delete'",
				consumer.Name, consumer.IdleSeconds)})
		}
		problems = appendUnresolvedProblem(problems, consumer, client.OutcomeFailed, client.ProblemOrderFailed)
		problems = appendUnresolvedProblem(problems, consumer, client.OutcomeSkipped, client.ProblemCommandSkipped)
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
