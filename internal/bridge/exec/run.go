// Package exec runs an executable for each order of a consumer.
package exec

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/bridge"
	"marrowbasin.example/quorumcast/internal/osutil/graceful"
)

const (
	// overlapDelay is how long an attempt runs alone. Handlers that finish sooner never overlap,
	// and one that blocks delays the other subjects by no more than this.
	overlapDelay = 2 * time.Second
	// An order that has waited in this process for maxDeliveryAge may be superseded, so it is requested again.
	// The wait is far shorter when it merely overtook the response to its predecessor's acknowledgement.
	maxDeliveryAge = 100 * time.Millisecond
	// heartbeatInterval is a third of the silence after which a consumer counts as stopped.
	heartbeatInterval = 10 * time.Second
	lockPollInterval  = 20 * time.Millisecond
	// busyPollInterval is the longest request for an order while a subject waits for another process.
	busyPollInterval = time.Second
)

// Options describes the executable and the limits of its attempts.
type Options struct {
	// DataDirectory and ConsumerName identify the consumer among the processes of this machine.
	DataDirectory, ConsumerName string
	// Command is the executable and its arguments. No shell is involved.
	Command []string
	// Timeout limits one attempt. The handler's processes are then killed.
	Timeout time.Duration
	// MaxAttempts is the attempt at which a failure is final, or 0 for no limit. Attempts that a surviving process blocks do not count.
	MaxAttempts uint32
	// Concurrency, at least 1, bounds the attempts that run at once. They have different subjects.
	Concurrency int
	// Output and ErrorOutput receive the handlers' output streams, and must be safe for concurrent use.
	Output, ErrorOutput io.Writer
	Logger              *slog.Logger
}

type runner struct {
	consumer *client.Consumer
	options  Options
	handlers *supervisor
	// stop ends the loop with an error.
	stop context.CancelCauseFunc
	// slots has an element for each attempt that is in progress or still has a process.
	slots      chan struct{}
	background sync.WaitGroup
	// completions maps the subject of each background attempt to a channel that is closed after its acknowledgement.
	completions sync.Map
	unfinished  unfinishedAttempts
	// lockedSubjects maps each subject that waits for another process to the time at which that was first seen to have exited,
	// or to the zero value. Only the loop uses it.
	lockedSubjects map[string]time.Time
}

// Run handles orders until ctx ends. Running handlers are allowed to finish.
// If the executable cannot be started, that is a failed attempt.
func Run(ctx context.Context, consumer *client.Consumer, options Options) error {
	handlers, err := startSupervisor(ctx, options)
	if err != nil {
		return err
	}
	defer handlers.releaseLock()
	ctx, stop := context.WithCancelCause(ctx)
	defer context.AfterFunc(ctx, handlers.lockSubjects)()
	r := &runner{consumer: consumer, options: options, handlers: handlers, stop: stop, slots: make(chan struct{}, options.Concurrency),
		lockedSubjects: map[string]time.Time{}}
	for err == nil {
		err = r.handleNextOrder(ctx)
	}
	stop(err)
	flushContext, cancel := graceful.ExtendContext(ctx, bridge.ShutdownTimeout)
	defer cancel()
	err = consumer.Flush(flushContext)
	r.background.Wait()
	return cmp.Or(err, context.Cause(ctx))
}

// handleNextOrder returns when the attempt has ended, or continues in the background.
func (r *runner) handleNextOrder(ctx context.Context) error {
	select {
	case r.slots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	delivery, err := r.takeStartableOrder(ctx)
	if err != nil {
		return err
	}
	failures := make(chan string, 1)
	r.background.Go(func() { failures <- runAttempt(delivery, r.options, r.handlers, &r.unfinished) })
	select {
	case failure := <-failures:
		return r.finishAttempt(ctx, delivery, failure, true)
	case <-time.After(overlapDelay):
	}
	running := client.Acknowledgement{ID: delivery.ID, Attempt: delivery.Attempt, Result: client.ResultRunning}
	err = r.acknowledge(ctx, running)
	completion := make(chan struct{})
	r.completions.Store(delivery.Subject, completion)
	r.background.Go(func() {
		if err := r.finishAttempt(ctx, delivery, r.waitForAttempt(ctx, running, failures), false); err != nil {
			r.stop(err)
		}
		r.completions.Delete(delivery.Subject)
		close(completion)
	})
	return err
}

// waitForAttempt repeats the acknowledgement running, since a process without a free slot makes no other request.
func (r *runner) waitForAttempt(ctx context.Context, running client.Acknowledgement, failures <-chan string) (failure string) {
	for {
		select {
		case failure := <-failures:
			return failure
		case <-time.After(heartbeatInterval):
			_ = r.consumer.Acknowledge(ctx, running) // The final acknowledgement meets the same error.
		}
	}
}

// takeStartableOrder returns an order whose subject has no process. Orders wait only at the peer, which knows whether they are still valid.
func (r *runner) takeStartableOrder(ctx context.Context) (delivery client.Delivery, err error) {
	for err == nil {
		switch delivery, err = r.takeNextOrder(ctx); {
		case err != nil:
		case r.unfinished.getCompletion(delivery.Subject) != nil || r.handlers.hasInheritedProcess(delivery.Subject) || r.isLockTimedOut(delivery.Subject):
			err = r.failBlockedOrder(ctx, delivery)
		case r.handlers.isSubjectLocked(delivery.Subject):
			err = r.deferLockedOrder(ctx, delivery)
		case r.handlers.hasLeftovers(delivery.Subject):
			err = r.killLeftovers(ctx, delivery)
		default:
			return delivery, nil
		}
	}
	return client.Delivery{}, err
}

// takeNextOrder returns no order of a subject that has a running attempt. A peer that has lost its disk could offer one.
func (r *runner) takeNextOrder(ctx context.Context) (client.Delivery, error) {
	for {
		delivery, err := r.requestOrder(ctx)
		completion, isRunning := r.completions.Load(delivery.Subject)
		if err != nil || !isRunning {
			return delivery, err
		}
		select {
		case <-completion.(chan struct{}):
			return delivery, nil
		case <-time.After(maxDeliveryAge):
		}
		if err := r.returnOrder(ctx, delivery); err != nil {
			return client.Delivery{}, err
		}
		<-completion.(chan struct{})
	}
}

func (r *runner) returnOrder(ctx context.Context, delivery client.Delivery) error {
	return r.acknowledge(ctx, client.Acknowledgement{ID: delivery.ID, Attempt: delivery.Attempt, Result: client.ResultUnstarted})
}

// failBlockedOrder asks for a retry whatever Options.MaxAttempts is, since no handler has run. With returnOrder,
// the peer would offer delivery again at once, and report nothing.
func (r *runner) failBlockedOrder(ctx context.Context, delivery client.Delivery) error {
	reason := fmt.Sprint(startFailurePrefix, errSubjectBlocked)
	r.options.Logger.Error("attempt failed", "order_id", delivery.ID, "subject", delivery.Subject, "attempt", delivery.Attempt, "reason", reason)
	return r.acknowledge(ctx, client.Acknowledgement{
		ID: delivery.ID, Attempt: delivery.Attempt, Result: client.ResultFailed, Reason: reason, Retry: true, Undelivered: true, Blocked: true,
	})
}

// killLeftovers gives delivery back, and waits up to killTimeout for the processes that a successful attempt of its subject has left.
func (r *runner) killLeftovers(ctx context.Context, delivery client.Delivery) error {
	err := r.returnOrder(ctx, delivery)
	expired, cancel := context.WithCancel(ctx)
	cancel()
	// After errProcessSurvives, the subject has a completion.
	_ = r.unfinished.runWithDeadline(expired, delivery.Subject, func() error { r.handlers.killLeftovers(delivery.Subject); return nil })
	return err
}

// deferLockedOrder gives delivery back, since it may be superseded by the time that its subject is unlocked.
func (r *runner) deferLockedOrder(ctx context.Context, delivery client.Delivery) error {
	r.options.Logger.Warn("waiting for the handler of a process that is stopping", "subject", delivery.Subject)
	r.lockedSubjects[delivery.Subject] = time.Time{}
	return r.returnOrder(ctx, delivery)
}

// requestOrder waits for an order whose subject is not in the result of listBusySubjects.
func (r *runner) requestOrder(ctx context.Context) (client.Delivery, error) {
	for busySubjects := r.listBusySubjects(); len(busySubjects) > 0; busySubjects = r.listBusySubjects() {
		if delivery, isFound, err := r.consumer.PollNext(ctx, busyPollInterval, busySubjects...); isFound || err != nil {
			return delivery, err
		}
	}
	return r.consumer.Next(ctx)
}

// listBusySubjects returns the elements of lockedSubjects that are still locked and have not timed out.
func (r *runner) listBusySubjects() (subjects []string) {
	for subject := range r.lockedSubjects {
		if !r.isLockTimedOut(subject) && r.handlers.isSubjectLocked(subject) {
			subjects = append(subjects, subject)
		}
	}
	return subjects
}

// isLockTimedOut updates the element of lockedSubjects, and reports whether its lock has outlasted the stopping process by killTimeout.
// A reaper of that process then waits for a process that it cannot kill.
func (r *runner) isLockTimedOut(subject string) bool {
	switch exitTime, isAwaited := r.lockedSubjects[subject]; {
	case !isAwaited || !r.handlers.isSubjectLocked(subject):
		delete(r.lockedSubjects, subject)
	case r.handlers.hasStoppingProcess(subject):
		r.lockedSubjects[subject] = time.Time{}
	case exitTime.IsZero():
		r.lockedSubjects[subject] = time.Now()
	default:
		return time.Since(exitTime) > killTimeout
	}
	return false
}

// releaseSlot keeps the slot of subject's attempt occupied for as long as that has a process.
func (r *runner) releaseSlot(subject string) {
	if completion := r.unfinished.getCompletion(subject); completion != nil {
		go func() { <-completion; <-r.slots }()
	} else {
		<-r.slots
	}
}

// finishAttempt reports the result of runAttempt, and releases the attempt's slot.
// With precedesRequest, the next request for an order carries a success, so that both share a sync.
func (r *runner) finishAttempt(ctx context.Context, delivery client.Delivery, failure string, precedesRequest bool) error {
	defer r.releaseSlot(delivery.Subject)
	if failure == errReaperLost.Error() { // The peer then takes the attempt for interrupted, as if this process had been killed.
		return errReaperLost
	}
	logger := r.options.Logger.With("order_id", delivery.ID, "subject", delivery.Subject, "attempt", delivery.Attempt)
	acknowledgement := client.Acknowledgement{ID: delivery.ID, Attempt: delivery.Attempt, Result: client.ResultApplied}
	if failure == "" {
		if logger.Info("order applied"); precedesRequest {
			r.consumer.QueueApplied(delivery)
			return nil
		}
	} else {
		logger.Error("attempt failed", "reason", failure)
		acknowledgement.Result, acknowledgement.Reason = client.ResultFailed, failure
		acknowledgement.Undelivered = strings.HasPrefix(failure, startFailurePrefix)
		acknowledgement.Retry = r.options.MaxAttempts == 0 || uint64(delivery.Attempt) < uint64(r.options.MaxAttempts)+uint64(delivery.BlockedCount)
	}
	return r.acknowledge(ctx, acknowledgement)
}

func (r *runner) acknowledge(ctx context.Context, acknowledgement client.Acknowledgement) error {
	err := bridge.AcknowledgeOrder(ctx, r.consumer, acknowledgement, r.options.Logger)
	if !client.HasCode(err, client.CodeConsumerReplaced) || acknowledgement.Result != client.ResultApplied {
		return err
	}
	// The peer took the attempt for interrupted when the next process opened the consumer.
	ctx, cancel := graceful.ExtendContext(ctx, bridge.ShutdownTimeout)
	defer cancel()
	return errors.Join(err, client.New(r.options.DataDirectory).ReportResult(ctx, r.options.ConsumerName, acknowledgement))
}
