// Package exec runs an executable for each order of a consumer.
package exec

import (
	"context"
	"errors"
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
)

// Options describes the executable and the limits of its attempts.
type Options struct {
	// DataDirectory and ConsumerName identify the consumer among the processes of this machine.
	DataDirectory, ConsumerName string
	// Command is the executable and its arguments. No shell is involved.
	Command []string
	// Timeout limits one attempt. The handler's process group is then killed.
	Timeout time.Duration
	// MaxAttempts is the attempt at which a failure is final, or 0 for no limit.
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
	// slots has an element for each attempt in progress.
	slots      chan struct{}
	background sync.WaitGroup
	// completions maps the subject of each background attempt to a channel that is closed after its acknowledgement.
	completions sync.Map
	unfinished  unfinishedAttempts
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
	r := &runner{consumer: consumer, options: options, handlers: handlers, stop: stop, slots: make(chan struct{}, options.Concurrency)}
	for err == nil {
		err = r.handleNextOrder(ctx)
	}
	stop(err)
	r.background.Wait()
	return context.Cause(ctx)
}

// handleNextOrder returns when the attempt is acknowledged, or continues in the background.
func (r *runner) handleNextOrder(ctx context.Context) error {
	r.slots <- struct{}{}
	delivery, err := r.takeNextOrder(ctx)
	if err != nil {
		return err
	}
	failures := make(chan string, 1)
	r.background.Go(func() { failures <- runAttempt(delivery, r.options, r.handlers, &r.unfinished) })
	select {
	case failure := <-failures:
		return r.finishAttempt(ctx, delivery, failure)
	case <-time.After(overlapDelay):
	}
	running := client.Acknowledgement{ID: delivery.ID, Attempt: delivery.Attempt, Result: client.ResultRunning}
	err = r.acknowledge(ctx, running)
	completion := make(chan struct{})
	r.completions.Store(delivery.Subject, completion)
	r.background.Go(func() {
		if err := r.finishAttempt(ctx, delivery, r.waitForAttempt(ctx, running, failures)); err != nil {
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

// takeNextOrder returns no order of a subject that has a running attempt. A peer that has lost its disk could offer one.
func (r *runner) takeNextOrder(ctx context.Context) (client.Delivery, error) {
	for {
		delivery, err := r.consumer.Next(ctx)
		if err == nil && r.handlers.isSubjectLocked(delivery.Subject) {
			if err := r.waitForOtherProcess(ctx, delivery); err != nil {
				return client.Delivery{}, err
			}
			continue
		}
		completion, isRunning := r.completions.Load(delivery.Subject)
		if err != nil || !isRunning {
			return delivery, err
		}
		select {
		case <-completion.(chan struct{}):
			return delivery, nil
		case <-time.After(maxDeliveryAge):
		}
		if err := r.acknowledge(ctx, client.Acknowledgement{ID: delivery.ID, Attempt: delivery.Attempt, Result: client.ResultUnstarted}); err != nil {
			return client.Delivery{}, err
		}
		<-completion.(chan struct{})
	}
}

// waitForOtherProcess gives delivery back, since it may be superseded by the time that its subject is unlocked.
func (r *runner) waitForOtherProcess(ctx context.Context, delivery client.Delivery) error {
	r.options.Logger.Warn("waiting for the handler of a process that is stopping", "subject", delivery.Subject)
	err := r.acknowledge(ctx, client.Acknowledgement{ID: delivery.ID, Attempt: delivery.Attempt, Result: client.ResultUnstarted})
	for err == nil && ctx.Err() == nil && r.handlers.isSubjectLocked(delivery.Subject) {
		time.Sleep(lockPollInterval)
	}
	return err
}

// finishAttempt reports the result of runAttempt, and releases the attempt's slot.
func (r *runner) finishAttempt(ctx context.Context, delivery client.Delivery, failure string) error {
	defer func() { <-r.slots }()
	logger := r.options.Logger.With("order_id", delivery.ID, "subject", delivery.Subject, "attempt", delivery.Attempt)
	acknowledgement := client.Acknowledgement{ID: delivery.ID, Attempt: delivery.Attempt, Result: client.ResultApplied}
	if failure == "" {
		logger.Info("order applied")
	} else {
		logger.Error("attempt failed", "reason", failure)
		acknowledgement.Result, acknowledgement.Reason = client.ResultFailed, failure
		acknowledgement.Undelivered = strings.HasPrefix(failure, startFailurePrefix)
		acknowledgement.Retry = r.options.MaxAttempts == 0 || delivery.Attempt < r.options.MaxAttempts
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
