package bridge

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
)

const (
	// completionTimeout is the wait for an attempt whose subject has a new order. It is far shorter when that order has merely
	// overtaken the response to the attempt's acknowledgement.
	completionTimeout = 100 * time.Millisecond
	// heartbeatInterval is a third of the silence after which a consumer counts as stopped.
	heartbeatInterval = 10 * time.Second
	// busyPollInterval is the longest request for an order while a subject is busy.
	busyPollInterval = time.Second
	// supersessionDelay saves the request for the supersession of an attempt that ends sooner.
	supersessionDelay = 50 * time.Millisecond
	// supersessionPollInterval is the longest such request.
	supersessionPollInterval = 5 * time.Second
	// commandDelay is how long an attempt runs before a command preempts it, so that a backlog of quick orders completes.
	commandDelay = 2 * time.Second
)

// ErrPreempted is the cause with which the context of an attempt ends once its order is superseded.
var ErrPreempted = errors.New("preempted by a superseding order")

// errCommandWaiting is the cause for a later command. That supersedes nothing, so the preempted order is reported as failed.
var errCommandWaiting = errors.New("preempted by a later command")

// Outcome is the result of one attempt.
type Outcome struct {
	// Failure is nil if the order was applied. It wraps ErrPreempted or ErrUnconfirmed if that has ended the attempt.
	Failure error
	// Value is client.Acknowledgement.Value.
	Value string
	// IsUndelivered means that the attempt certainly had no effect, and IsFinal that no retry can succeed.
	IsUndelivered, IsFinal bool
	// IsFatal ends the loop without a report. The peer then takes the attempt for interrupted, as if this process had been killed.
	IsFatal bool
}

// Loop takes the orders of a consumer, runs an attempt for each, and reports the results. The peer schedules the retries.
// Attempts of one subject never overlap.
type Loop struct {
	Reporter
	// RunAttempt acts on one order, directly after a call of ConfirmOrder. Only ErrPreempted ends ctx, so an attempt finishes at shutdown.
	// A later command, which does not make the order needless, ends only its child waitContext.
	RunAttempt func(ctx, waitContext context.Context, delivery client.Delivery) Outcome
	// Concurrency, from 1 to client.MaxRunningCount, bounds the attempts that run at once.
	Concurrency int
	// OverlapDelay is how long an attempt runs alone. One that blocks delays the other subjects by no more than this.
	OverlapDelay time.Duration
	// MaxAttempts is the attempt at which a failure is final, or 0 for no limit. Those in client.Delivery.BlockedCount do not count.
	MaxAttempts uint32
	// IsPreempting lets later orders end the contexts of an attempt.
	IsPreempting bool
	// Gate may be nil.
	Gate Gate

	// stop ends the loop with an error.
	stop context.CancelCauseFunc
	// slots has an element for each attempt that is in progress or has a Gate.GetCompletion.
	slots      chan struct{}
	background sync.WaitGroup
	// completions maps the subject of each background attempt to a channel that is closed after its acknowledgement.
	completions sync.Map
	// repeatedSubjects has the completion of each running attempt whose subject the peer has offered again.
	repeatedSubjects map[string]chan struct{}
}

// Gate keeps an order from starting while work that is no running attempt has its subject.
type Gate interface {
	// ListBusySubjects returns the subjects whose orders must wait at the peer.
	ListBusySubjects() []string
	// AdmitOrder reports whether the attempt may start. Otherwise it has acknowledged the order.
	AdmitOrder(context.Context, client.Delivery) (bool, error)
	// GetCompletion returns nil, or a channel that is closed once the work that the subject's last attempt has left is over.
	GetCompletion(subject string) chan struct{}
	// HandleShutdown is called once the loop takes no further order.
	HandleShutdown()
}

// Run handles orders until ctx ends, and then waits for the running attempts.
func (l *Loop) Run(ctx context.Context) (err error) {
	ctx, l.stop = context.WithCancelCause(ctx)
	if l.repeatedSubjects = map[string]chan struct{}{}; l.Gate != nil {
		defer context.AfterFunc(ctx, l.Gate.HandleShutdown)()
	}
	for l.slots = make(chan struct{}, l.Concurrency); err == nil; {
		err = l.handleNextOrder(ctx)
	}
	l.stop(err)
	err = l.FlushResults(ctx)
	l.background.Wait()
	return cmp.Or(err, context.Cause(ctx))
}

// handleNextOrder returns when the attempt has ended, or continues in the background.
func (l *Loop) handleNextOrder(ctx context.Context) error {
	select {
	case l.slots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	delivery, err := l.takeStartableOrder(ctx)
	if err != nil {
		return err
	}
	outcomes := make(chan Outcome, 1)
	l.background.Go(func() { outcomes <- l.runPreemptibleAttempt(ctx, delivery) })
	select {
	case outcome := <-outcomes:
		return l.finishAttempt(ctx, delivery, outcome, false)
	case <-time.After(l.OverlapDelay):
	}
	running := delivery.BuildAcknowledgement(client.ResultRunning)
	if len(l.slots) < cap(l.slots) {
		err = l.QueueResult(ctx, running)
	} else {
		err = l.AcknowledgeOrder(ctx, running)
	}
	completion := make(chan struct{})
	l.completions.Store(delivery.Subject, completion)
	l.background.Go(func() {
		if err := l.finishAttempt(ctx, delivery, l.waitForAttempt(ctx, running, outcomes), true); err != nil {
			l.stop(err)
		}
		l.completions.Delete(delivery.Subject)
		close(completion)
	})
	return err
}

func (l *Loop) runPreemptibleAttempt(ctx context.Context, delivery client.Delivery) Outcome {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	waitContext, cancelWait := context.WithCancelCause(ctx)
	defer cancelWait(nil)
	if l.IsPreempting {
		defer time.AfterFunc(supersessionDelay, func() {
			// After an error the attempt runs to its end, and its acknowledgement meets that error too.
			for waitTime, includesCommands := commandDelay, false; ctx.Err() == nil; waitTime, includesCommands = supersessionPollInterval, waitContext.Err() == nil {
				if state, err := l.Consumer.PollSupersession(ctx, delivery.ID, waitTime, includesCommands); err != nil {
					return
				} else if state.Superseded {
					cancel(ErrPreempted)
				} else if state.CommandWaiting {
					cancelWait(errCommandWaiting)
				}
			}
		}).Stop()
	}
	return l.RunAttempt(ctx, waitContext, delivery)
}

// waitForAttempt repeats the acknowledgement running, since a process without a free slot makes no other request.
func (l *Loop) waitForAttempt(ctx context.Context, running client.Acknowledgement, outcomes <-chan Outcome) Outcome {
	for {
		select {
		case outcome := <-outcomes:
			return outcome
		case <-time.After(heartbeatInterval):
			_ = l.Consumer.Acknowledge(ctx, running) // The final acknowledgement meets the same error.
		}
	}
}

// takeStartableOrder lets orders wait only at the peer, which knows whether they are still valid.
func (l *Loop) takeStartableOrder(ctx context.Context) (delivery client.Delivery, err error) {
	for isAdmitted := false; err == nil && !isAdmitted; {
		delivery, err = l.takeNextOrder(ctx)
		if isAdmitted = l.Gate == nil; err == nil && !isAdmitted {
			isAdmitted, err = l.Gate.AdmitOrder(ctx, delivery)
		}
	}
	return delivery, err
}

// takeNextOrder returns no order of a subject that has a running attempt. A peer that has lost its disk could offer one.
func (l *Loop) takeNextOrder(ctx context.Context) (client.Delivery, error) {
	for {
		delivery, err := l.requestOrder(ctx)
		completion, isRunning := l.completions.Load(delivery.Subject)
		if err != nil || !isRunning {
			return delivery, err
		}
		select {
		case <-completion.(chan struct{}):
			return delivery, nil
		case <-time.After(completionTimeout):
		}
		if err := l.ReturnOrder(ctx, delivery); err != nil {
			return client.Delivery{}, err
		}
		l.repeatedSubjects[delivery.Subject] = completion.(chan struct{})
	}
}

// requestOrder waits for an order whose subject is not busy.
func (l *Loop) requestOrder(ctx context.Context) (client.Delivery, error) {
	for {
		busySubjects := l.listBusySubjects()
		if len(busySubjects) == 0 {
			return l.Consumer.Next(ctx)
		}
		if delivery, isFound, err := l.Consumer.PollNext(ctx, busyPollInterval, busySubjects...); isFound || err != nil {
			return delivery, err
		}
	}
}

func (l *Loop) listBusySubjects() (subjects []string) {
	for subject, completion := range l.repeatedSubjects {
		select {
		case <-completion:
			delete(l.repeatedSubjects, subject)
		default:
			subjects = append(subjects, subject)
		}
	}
	if l.Gate != nil {
		subjects = append(subjects, l.Gate.ListBusySubjects()...)
	}
	return subjects
}

// releaseSlot keeps the slot of subject's attempt occupied for as long as that has work left.
func (l *Loop) releaseSlot(subject string) {
	if l.Gate != nil {
		if completion := l.Gate.GetCompletion(subject); completion != nil {
			go func() { <-completion; <-l.slots }()
			return
		}
	}
	<-l.slots
}

// finishAttempt reports the result, and releases the attempt's slot. isRunning means that the attempt was acknowledged as running.
func (l *Loop) finishAttempt(ctx context.Context, delivery client.Delivery, outcome Outcome, isRunning bool) error {
	defer l.releaseSlot(delivery.Subject)
	logger := l.Logger.With("order_id", delivery.ID, "subject", delivery.Subject, "attempt", delivery.Attempt)
	if outcome.Value != "" {
		logger = logger.With("value", outcome.Value)
	}
	acknowledgement := delivery.BuildAcknowledgement(client.ResultApplied)
	acknowledgement.Value = outcome.Value
	isUnstarted := outcome.IsUndelivered && (errors.Is(outcome.Failure, ErrUnconfirmed) || errors.Is(outcome.Failure, ErrPreempted))
	switch {
	case outcome.IsFatal:
		return outcome.Failure
	case outcome.Failure == nil:
		logger.Info("order applied")
	case isUnstarted && (!isRunning || delivery.Handout != 0): // A peer that does not number its handouts takes back no running one.
		logger.Info("order returned", "reason", outcome.Failure)
		acknowledgement = delivery.BuildAcknowledgement(client.ResultUnstarted)
	case errors.Is(outcome.Failure, ErrPreempted) && !delivery.OneShot: // A command that was stopped midway needs attention.
		logger.Info("attempt preempted")
		acknowledgement.Result = client.ResultInterrupted
	default:
		logger.Error("attempt failed", "reason", outcome.Failure)
		acknowledgement.Result, acknowledgement.Reason, acknowledgement.Undelivered = client.ResultFailed, outcome.Failure.Error(), outcome.IsUndelivered
		isLast := l.MaxAttempts != 0 && uint64(delivery.Attempt) >= uint64(l.MaxAttempts)+uint64(delivery.BlockedCount)
		acknowledgement.Retry, acknowledgement.Blocked = isUnstarted || !outcome.IsFinal && !isLast, isUnstarted
	}
	if isRunning {
		return l.AcknowledgeOrder(ctx, acknowledgement)
	}
	return l.QueueResult(ctx, acknowledgement)
}
