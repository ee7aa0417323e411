// Package exec runs an executable for each order of a consumer.
package exec

import (
	"context"
	"io"
	"log/slog"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/bridge"
)

const (
	// overlapDelay is how long an attempt runs alone. Handlers that finish sooner never overlap,
	// and one that blocks delays the other subjects by no more than this.
	overlapDelay     = 2 * time.Second
	lockPollInterval = 20 * time.Millisecond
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
	// IsPreempting kills the processes of an attempt whose order is superseded, or delays a later command.
	IsPreempting bool
	// Output and ErrorOutput receive the handlers' output streams, and must be safe for concurrent use.
	Output, ErrorOutput io.Writer
	Logger              *slog.Logger
}

// runner is the bridge.Gate that keeps the processes of a subject from overlapping.
type runner struct {
	bridge.Reporter
	handlers   *supervisor
	unfinished unfinishedAttempts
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
	r := &runner{Reporter: bridge.Reporter{Consumer: consumer, Logger: options.Logger}, handlers: handlers, lockedSubjects: map[string]time.Time{}}
	loop := bridge.Loop{
		Reporter: r.Reporter, Gate: r, Concurrency: options.Concurrency, OverlapDelay: overlapDelay, MaxAttempts: options.MaxAttempts,
		IsPreempting: options.IsPreempting,
		RunAttempt: func(_, waitContext context.Context, delivery client.Delivery) bridge.Outcome {
			if err := r.ConfirmOrder(waitContext, &delivery); err != nil {
				return bridge.Outcome{Failure: err, IsUndelivered: true}
			}
			return runAttempt(waitContext, delivery, options, handlers, &r.unfinished)
		},
	}
	return loop.Run(ctx)
}

func (r *runner) HandleShutdown() { r.handlers.lockSubjects() }

// AdmitOrder admits an order whose subject has no process.
func (r *runner) AdmitOrder(ctx context.Context, delivery client.Delivery) (bool, error) {
	switch {
	case r.unfinished.getCompletion(delivery.Subject) != nil || r.handlers.hasInheritedProcess(delivery.Subject) || r.isLockTimedOut(delivery.Subject):
		return false, r.failBlockedOrder(ctx, delivery)
	case r.handlers.isSubjectLocked(delivery.Subject):
		return false, r.deferLockedOrder(ctx, delivery)
	}
	return true, nil
}

func (r *runner) GetCompletion(subject string) chan struct{} {
	return r.unfinished.getCompletion(subject)
}

// failBlockedOrder asks for a retry whatever Options.MaxAttempts is, since no handler has run. With ReturnOrder,
// the peer would offer delivery again at once, and report nothing.
func (r *runner) failBlockedOrder(ctx context.Context, delivery client.Delivery) error {
	reason := startError{errSubjectBlocked}.Error()
	r.Logger.Error("attempt failed", "order_id", delivery.ID, "subject", delivery.Subject, "attempt", delivery.Attempt, "reason", reason)
	return r.AcknowledgeOrder(ctx, client.Acknowledgement{
		ID: delivery.ID, Attempt: delivery.Attempt, Result: client.ResultFailed, Reason: reason, Retry: true, Undelivered: true, Blocked: true,
	})
}

// deferLockedOrder gives delivery back, since it may be superseded by the time that its subject is unlocked.
func (r *runner) deferLockedOrder(ctx context.Context, delivery client.Delivery) error {
	r.Logger.Warn("waiting for the handler of a process that is stopping", "subject", delivery.Subject)
	r.lockedSubjects[delivery.Subject] = time.Time{}
	return r.ReturnOrder(ctx, delivery)
}

// ListBusySubjects returns the elements of lockedSubjects that are still locked and have not timed out.
func (r *runner) ListBusySubjects() (subjects []string) {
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
