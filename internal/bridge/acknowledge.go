// Package bridge holds what the bridges from a consumer to an application have in common.
package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/osutil/graceful"
)

const (
	// ShutdownTimeout bounds the wait for the last acknowledgement at shutdown.
	ShutdownTimeout = 5 * time.Second
	// checkTimeout bounds the wait for the peer while an attempt holds a connection to its equipment.
	checkTimeout = 2 * time.Second
)

// ErrUnconfirmed is wrapped by the failure of an attempt that has ended before its effect, because the peer did not confirm its order.
var ErrUnconfirmed = errors.New("the peer has not confirmed the order")

// Reporter sends the results of a consumer. Each of its methods continues for up to ShutdownTimeout after its context has ended.
type Reporter struct {
	Consumer *client.Consumer
	Logger   *slog.Logger
}

// AcknowledgeOrder returns once the result is on disk. It is no error if the peer does not know the attempt, as after a restore.
func (r *Reporter) AcknowledgeOrder(ctx context.Context, acknowledgement client.Acknowledgement) error {
	ctx, cancel := graceful.ExtendContext(ctx, ShutdownTimeout)
	defer cancel()
	switch err := r.Consumer.Acknowledge(ctx, acknowledgement); {
	case client.HasCode(err, client.CodeNotFound) || client.HasCode(err, client.CodeInvalidRequest):
		r.Logger.Warn("the peer has not recorded a result", "order_id", acknowledgement.ID, "error", err)
		return r.Consumer.CheckEpoch(ctx)
	case client.HasCode(err, client.CodeConsumerReplaced) && acknowledgement.Result == client.ResultApplied:
		// The peer took the attempt for interrupted when the next process opened the consumer. Flush corrects that.
		r.Consumer.QueueResult(acknowledgement)
		return errors.Join(err, r.Consumer.Flush(ctx))
	case err != nil:
		return fmt.Errorf("acknowledge order %s: %w", acknowledgement.ID, err)
	}
	return nil
}

// QueueResult is AcknowledgeOrder, but leaves a result to the next request for an order if that can carry it, so that both
// share a sync. That request or FlushResults must follow at once.
func (r *Reporter) QueueResult(ctx context.Context, acknowledgement client.Acknowledgement) error {
	if r.Consumer.QueueResult(acknowledgement) {
		return nil
	}
	return r.AcknowledgeOrder(ctx, acknowledgement)
}

// FlushResults returns once the results of QueueResult are on disk.
func (r *Reporter) FlushResults(ctx context.Context) error {
	ctx, cancel := graceful.ExtendContext(ctx, ShutdownTimeout)
	defer cancel()
	return r.Consumer.Flush(ctx)
}

// ReturnOrder gives back an order on which nothing has acted.
func (r *Reporter) ReturnOrder(ctx context.Context, delivery client.Delivery) error {
	return r.AcknowledgeOrder(ctx, delivery.BuildAcknowledgement(client.ResultUnstarted))
}

// ConfirmOrder returns nil if delivery may be acted on now, or else ErrUnconfirmed. Nothing may wait between it and the effect.
func (r *Reporter) ConfirmOrder(ctx context.Context, delivery *client.Delivery) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	switch check, err := r.Consumer.CheckHandout(ctx, delivery); {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	case check.State != client.HandoutValid:
		return fmt.Errorf("%w: %s", ErrUnconfirmed, cmp.Or(check.Reason, check.State))
	}
	return nil
}
