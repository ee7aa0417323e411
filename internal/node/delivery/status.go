package delivery

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

// A consumer is dead if an order waits for it or has expired unread, and it has made no request for idleTimeout, or for
// attemptTimeout while it works on an order. The latter is twice the default timeout of a handler.
const (
	idleTimeout    = 30 * time.Second
	attemptTimeout = 2 * time.Minute
)

// activity tells whether a process serves a consumer.
type activity struct {
	waitingCallCount   int
	lastRequestAt      time.Duration
	isOpenedSinceStart bool
	// revisionPrefix keeps the core's revisions, which restart with each daemon and each new consumer, from repeating.
	revisionPrefix uint64
}

// getActivity requires that the consumer exists.
func (c *Consumers) getActivity(name string) *activity {
	if c.activities[name] == nil {
		c.activities[name] = &activity{revisionPrefix: rand.Uint64()}
	}
	return c.activities[name]
}

// isStopped reports whether a consumer with attemptCount attempts in progress has been silent for too long.
func (c *Consumers) isStopped(now time.Duration, name string, attemptCount int) bool {
	current, timeout := c.getActivity(name), idleTimeout
	if attemptCount > 0 {
		timeout = attemptTimeout
	}
	return current.waitingCallCount == 0 && now-current.lastRequestAt >= timeout
}

func (c *Consumers) recordOpening(now time.Duration, name string, isNew bool) {
	current := c.getActivity(name)
	if current.isOpenedSinceStart = true; isNew { // A process that only ever opens its consumer does not serve it.
		current.lastRequestAt = now
	}
	delete(c.deletedNames, name)
}

// recordWaitingCall counts a call of Next until the returned function is called.
func (c *Consumers) recordWaitingCall(name string) (endCall func()) {
	current := new(activity)
	c.log.inspectCore(func(_ time.Duration, core Core) {
		if _, _, err := core.Actuators().GetOptions(name); err == nil {
			current = c.getActivity(name)
		}
		current.waitingCallCount++
	})
	return func() {
		c.log.inspectCore(func(now time.Duration, _ Core) {
			current.waitingCallCount, current.lastRequestAt = current.waitingCallCount-1, now
		})
	}
}

// List returns every consumer, sorted by name.
func (c *Consumers) List() []client.ConsumerStatus {
	statuses := []client.ConsumerStatus{}
	c.finishScan()
	c.callCore(func(now time.Duration, core *peer.Peer) {
		for _, name := range core.Actuators().ListNames() {
			status, _ := c.describeConsumer(now, core, name) // The name exists.
			statuses = append(statuses, status)
		}
	})
	return statuses
}

// finishScan completes the core's evaluation of all subjects in short events, which the next call would otherwise do in one.
func (c *Consumers) finishScan() {
	const timeout = 5 * time.Second // Each change of the chain begins the scan again.
	for isUnfinished, startedAt := true, time.Now(); isUnfinished && time.Since(startedAt) < timeout; {
		c.callCore(func(now time.Duration, core *peer.Peer) { isUnfinished = core.Actuators().AdvanceScan(now) })
	}
}

func (c *Consumers) describeConsumer(now time.Duration, core *peer.Peer, name string) (client.ConsumerStatus, error) {
	state, err := core.Actuators().GetStatus(now, name)
	if err != nil {
		return client.ConsumerStatus{}, err
	}
	heldCounts := map[string]uint64{}
	for status, count := range state.HeldCounts {
		heldCounts[heldReasons[status]] = uint64(count)
	}
	var observerReports []client.UnresolvedOrder
	if reader := c.findObserver(now, core, name); reader != nil {
		reader.addCounts(&state, heldCounts)
		observerReports = reader.listUnresolved()
	}
	if former := c.observers[name]; former != nil {
		former.addCounters(&state.Counters)
	}
	var idleDuration time.Duration
	current := c.getActivity(name)
	if current.waitingCallCount == 0 {
		idleDuration = now - current.lastRequestAt
	}
	status := client.ConsumerStatus{
		Name: name, Options: decodeOptions(state.Options), Epoch: state.Epoch, HeldCounts: heldCounts,
		UnreadCount: uint64(state.UnreadCount), WaitingCount: min(uint64(state.WaitingCount), client.MaxWaitingCount),
		RunningCount: uint64(state.RunningCount), RetryingCount: uint64(state.RetryingCount),
		AppliedCount: state.AppliedCount, FailedCount: state.FailedCount, SkippedCount: state.SkippedCount,
		FailedCommandCount: state.FailedCommandCount, SkippedCommandCount: state.SkippedCommandCount,
		OvertakenCount: state.OvertakenCount, FencedCount: state.FencedCount,
		Connected:   current.waitingCallCount > 0 || state.AttemptCount > 0 && idleDuration < attemptTimeout,
		IdleSeconds: uint64(idleDuration / time.Second), Unresolved: observerReports,
	}
	status.Dead = (state.WaitingCount > 0 || state.HasMissedOrder) && c.isStopped(now, name, state.AttemptCount)
	for _, order := range state.Unresolved {
		status.Unresolved = append(status.Unresolved, describeUnresolved(order))
	}
	return status, nil
}

// reports has the outcome and the explanation of each reason that is neither a failure nor an ordinary skip.
var reports = map[actuator.Reason]struct{ outcome, explanation string }{
	actuator.ReasonFenced: {client.OutcomeFenced, "this order or a higher one is from before a fence and may have run, so neither it nor " +
		"an earlier setpoint runs; check the equipment, and issue the order that should hold"},
	actuator.ReasonOvertaken:  {client.OutcomeOvertaken, "a higher command of its subject was handed out first"},
	actuator.ReasonUnverified: {client.OutcomeUnverified, "no success was recorded before the upgrade; check the equipment"},
	actuator.ReasonNoResult:   {client.OutcomeNoResult, "it was forwarded, and no result has followed"},
}

func describeUnresolved(order actuator.UnresolvedOrder) client.UnresolvedOrder {
	described := client.UnresolvedOrder{
		ID: order.ID.String(), Subject: order.Subject, OneShot: order.IsCommand,
		Outcome: cmp.Or(reports[order.Reason].outcome, client.OutcomeSkipped),
		Reason:  cmp.Or(reports[order.Reason].explanation, string(order.Reason)),
	}
	if order.Reason.IsFailure() {
		described.Outcome = client.OutcomeFailed
	}
	if order.Reason == actuator.ReasonFailed {
		described.Reason = order.Detail
	}
	return described
}

var outcomeProblems = []struct {
	outcome     string
	code        client.ProblemCode
	description string
}{
	{client.OutcomeFailed, client.ProblemOrderFailed, "failed"}, {client.OutcomeSkipped, client.ProblemCommandSkipped, "skipped"},
	{client.OutcomeFenced, client.ProblemOrderFenced, "is fenced"}, {client.OutcomeOvertaken, client.ProblemOrderOvertaken, "was overtaken"},
	{client.OutcomeUnverified, client.ProblemOrderUnverified, "is unverified"},
	{client.OutcomeNoResult, client.ProblemResultMissing, "has no result"},
}

// ListProblems returns at most one problem of each code for each of consumers.
func ListProblems(consumers []client.ConsumerStatus) (problems []client.Problem) {
	for _, consumer := range consumers {
		if consumer.Dead {
			problems = append(problems, client.Problem{Code: client.ProblemConsumerDead, Message: fmt.Sprintf(
				"consumer %q has made no request for %d s although it has unread orders; start its process, or run 'quorumcast consumer delete'",
				consumer.Name, consumer.IdleSeconds)})
		}
		for _, kind := range outcomeProblems {
			orders := slices.DeleteFunc(slices.Clone(consumer.Unresolved), func(order client.UnresolvedOrder) bool {
				return order.Outcome != kind.outcome
			})
			if len(orders) > 0 {
				last := orders[len(orders)-1]
				problems = append(problems, client.Problem{Code: kind.code, Message: fmt.Sprintf(
					"consumer %q: order %s of subject %q %s: %q (%d in all); see 'quorumcast consumer list'",
					consumer.Name, last.ID, last.Subject, kind.description, last.Reason, len(orders))})
			}
		}
	}
	return problems
}

// ListSubjects describes the subjects of a consumer, unless knownRevision is the present one. An epoch of 0 is not checked.
func (c *Consumers) ListSubjects(name string, epoch uint64, knownRevision string) (list client.SubjectList, err error) {
	err = c.awaitConsumer(name, epoch, func(now time.Duration, core *peer.Peer, finish func(error)) {
		revision, err := core.Actuators().GetRevision(now, name, epoch)
		var states []actuator.SubjectState
		if list.Revision = fmt.Sprintf("%x-%d", c.getActivity(name).revisionPrefix, revision); list.Revision != knownRevision {
			states, err = core.Actuators().ListSubjects(now, name, epoch)
			list.Subjects = make([]client.SubjectStatus, len(states))
		}
		for index := range states {
			list.Subjects[index] = describeSubject(&states[index])
		}
		finish(err)
	})
	return list, err
}

// GetSubject describes one subject of a consumer, with its order. An epoch of 0 is not checked.
func (c *Consumers) GetSubject(name string, epoch uint64, subject string) (client.SubjectList, error) {
	var state actuator.SubjectState
	var exists bool
	err := c.awaitConsumer(name, epoch, func(now time.Duration, core *peer.Peer, finish func(error)) {
		var err error
		state, exists, err = core.Actuators().GetSubject(now, name, epoch, subject)
		finish(err)
	})
	if !exists {
		return client.SubjectList{}, err
	}
	status := describeSubject(&state)
	if state.Setpoint != nil {
		delivery, isCurrent := c.buildDelivery(name, state.Setpoint)
		if status.Delivery = &delivery; delivery.Unavailable == client.PayloadMalformed {
			status = describeSubject(&actuator.SubjectState{Subject: subject, FenceTime: state.FenceTime})
		} else if delivery.Unavailable != "" || !isCurrent {
			status.State, status.Delivery = client.SubjectPending, nil
		}
	}
	return client.SubjectList{Subjects: []client.SubjectStatus{status}}, nil
}

func describeSubject(state *actuator.SubjectState) client.SubjectStatus {
	status := client.SubjectStatus{Subject: state.Subject, Fence: state.FenceTime}
	switch {
	case state.Setpoint != nil:
		status.State, status.ID, status.Rank = client.SubjectAcknowledged, state.Setpoint.Rank.ID.String(), state.Setpoint.Rank.String()
		status.ResultMissing = state.IsResultMissing
	case state.IsUndecided:
		status.State = client.SubjectPending
	default:
		status.State, status.HasPredecessor = client.SubjectVoid, true
	}
	return status
}
