package daemon

import (
	"context"
	"errors"
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/record"
)

// publishTimeout exceeds every wait of the core, so only a disk that hangs
// reaches it.
const publishTimeout = 2 * time.Minute

// Publish hands a record to the core, and returns once it is on disk. A record
// that fails verification yields an error with client.CodeRefused.
func (d *Daemon) Publish(ctx context.Context, file *record.File) (client.PublishResult, error) {
	return d.PublishRotation(ctx, file, chain.RotationOptions{})
}

// PublishRotation is Publish for a rotation that may omit orders which the peer holds.
func (d *Daemon) PublishRotation(ctx context.Context, file *record.File, options chain.RotationOptions) (client.PublishResult, error) {
	// The core does not hold a damaged entry, so it takes its repair for a new order.
	_, isDelivered := d.store.FindEntry(record.OrderID(file.ID()))
	isDuplicate, err := d.submit(ctx, func(now time.Duration, core *peer.Peer, token uint64) {
		core.PublishRotation(now, token, file, options)
	})
	if err != nil {
		d.options.Logger.Warn("record not published", "type", file.Type().String(), "id", file.ID().String(), "error", err)
		return client.PublishResult{}, err
	}
	return client.PublishResult{Type: file.Type().String(), ID: file.ID().String(), Duplicate: isDuplicate || isDelivered}, nil
}

// PinChain makes the peer follow chain, and returns once that is on disk.
func (d *Daemon) PinChain(ctx context.Context, chain *record.Chain) error {
	_, err := d.submit(ctx, func(now time.Duration, core *peer.Peer, token uint64) { core.Pin(now, token, chain) })
	return err
}

// submit calls start with a new token, and waits for the core's PublishResult.
func (d *Daemon) submit(ctx context.Context, start func(now time.Duration, core *peer.Peer, token uint64)) (isDuplicate bool, err error) {
	var token uint64
	results := make(chan peer.PublishResult, 1)
	d.Call(func(now time.Duration, core *peer.Peer) {
		d.loop.lastToken++
		token = d.loop.lastToken
		d.loop.publishWaiters[token] = results
		start(now, core, token)
	})
	select {
	case result := <-results:
		if result.Err != nil {
			return false, classifyPublishError(result.Err)
		}
		return result.Duplicate, nil
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-d.ctx.Done():
		err = errShuttingDown
	case <-time.After(publishTimeout):
		err = fmt.Errorf("timeout after %s", publishTimeout)
	}
	d.Call(func(time.Duration, *peer.Peer) { delete(d.loop.publishWaiters, token) })
	return false, fmt.Errorf("the record is not confirmed on disk: %w; publish it again, here or at another peer", err)
}

// classifyPublishError separates a bad record from a peer that cannot store or judge it yet. An unknown
// generation is a refusal, since anyone can claim one.
func classifyPublishError(err error) error {
	_, isDiskError := errors.AsType[diskError](err)
	if isDiskError || errors.Is(err, orderset.ErrWriteBacklog) || errors.Is(err, orderset.ErrSealPending) || errors.Is(err, chain.ErrChainInDoubt) {
		return err
	}
	return client.NewError(client.CodeRefused, "%v", err)
}
