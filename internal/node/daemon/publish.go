package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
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
	// The core accepts a damaged or pruned order like a new one.
	_, isDelivered := d.store.FindEntry(record.OrderID(file.ID()))
	isDuplicate, err := d.submit(ctx, func(now time.Duration, core *peer.Peer, token uint64) {
		core.PublishRotation(now, token, file, options)
	})
	if err != nil {
		d.options.Logger.Warn("record not published", "type", file.Type().String(), "id", file.ID().String(), "error", err)
		return client.PublishResult{}, err
	}
	result := client.PublishResult{Type: file.Type().String(), ID: file.ID().String(), Duplicate: isDuplicate || isDelivered}
	result.ApplyEffect(client.StatusLocal, d.FindEffect(file.ID()))
	return result, nil
}

// FindEffect returns what keeps consumers from acting on a record now. That is nothing unless it is a stored order.
func (d *Daemon) FindEffect(id record.Hash) client.Effect {
	var successor record.OrderID
	var isCovered, isValidByClocks bool
	d.Call(func(now time.Duration, core *peer.Peer) {
		successor, isCovered = core.FindSuccessor(now, record.OrderID(id))
		// A later issue time may expire the order here, but not at stations that know more clocks.
		isValidByClocks = core.IsValidByClocks(now, record.OrderID(id))
	})
	order, _ := d.log.GetOrder(id.String())
	isPossiblyExpired := isValidByClocks && d.log.FindNewestIssuedAt()-record.MaxClockSkew.Milliseconds() >= order.ExpiresAt.UnixMilli()
	switch {
	case isCovered:
		return client.Effect{Status: client.StatusSuperseded, SupersededBy: successor.String()}
	case order.Expired && !isValidByClocks:
		return client.Effect{Status: client.StatusExpired}
	case successor != (record.OrderID{}):
		return client.Effect{Status: client.StatusPossiblySuperseded, SupersededBy: successor.String(), PossiblyExpired: isPossiblyExpired}
	}
	return client.Effect{PossiblyExpired: isPossiblyExpired}
}

// Confirm waits until other peers have the records, or their transfer makes no more progress.
func (d *Daemon) Confirm(ctx context.Context, ids []record.Hash) ([]client.PublishStatus, error) {
	results, err := d.collectResults(ctx, len(ids), func(now time.Duration, core *peer.Peer, token uint64, index int) {
		core.Confirm(now, token, ids[index])
	})
	statuses := make([]client.PublishStatus, len(results))
	for index, result := range results {
		switch {
		case result.Err != nil:
			return nil, client.NewError(client.CodeNotFound, "%v", result.Err)
		case result.Confirmation.IsConfirmed:
			statuses[index] = client.StatusConfirmed
		case result.Confirmation.HolderCount > 0:
			statuses[index] = client.StatusUnwitnessed
		default:
			statuses[index] = client.StatusLocal
		}
	}
	return statuses, err
}

// PinChain makes the peer follow chain, and returns once that is on disk.
func (d *Daemon) PinChain(ctx context.Context, chain *record.Chain) error {
	_, err := d.submit(ctx, func(now time.Duration, core *peer.Peer, token uint64) { core.Pin(now, token, chain) })
	if err != nil {
		return err
	}
	if err := d.options.Directory.ReplaceAbandonedChain(chain); err != nil {
		return fmt.Errorf("the pin is in force, but the enrolled chain may be of the abandoned branch: %w; correct that and pin again", err)
	}
	return nil
}

// submit calls start with a new token, and waits for the core's PublishResult.
func (d *Daemon) submit(ctx context.Context, start func(now time.Duration, core *peer.Peer, token uint64)) (isDuplicate bool, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, publishTimeout, fmt.Errorf("timeout after %s", publishTimeout))
	defer cancel()
	results, err := d.collectResults(ctx, 1, func(now time.Duration, core *peer.Peer, token uint64, _ int) { start(now, core, token) })
	if err != nil {
		return false, fmt.Errorf("the record is not confirmed on disk: %w; publish it again, here or at another peer", err)
	} else if results[0].Err != nil {
		return false, classifyPublishError(results[0].Err)
	}
	return results[0].Duplicate, nil
}

// collectResults calls start count times, each with a new token, and waits for the core's PublishResults.
func (d *Daemon) collectResults(ctx context.Context, count int, start func(now time.Duration, core *peer.Peer, token uint64, index int)) ([]peer.PublishResult, error) {
	var firstToken uint64
	arrivals, results := make(chan peer.PublishResult, count), make([]peer.PublishResult, count)
	d.Call(func(now time.Duration, core *peer.Peer) {
		firstToken = d.loop.lastToken + 1
		for index := range count {
			d.loop.lastToken++
			d.loop.publishWaiters[d.loop.lastToken] = arrivals // The core's result removes the entry, also after ctx has ended.
			start(now, core, d.loop.lastToken, index)
		}
	})
	for range count {
		select {
		case result := <-arrivals:
			results[result.Token-firstToken] = result
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-d.ctx.Done():
			return nil, errShuttingDown
		}
	}
	return results, nil
}

// classifyPublishError separates a bad record from a peer that cannot store or judge it yet. An unknown
// generation is a refusal, since anyone can claim one.
func classifyPublishError(err error) error {
	_, isDiskError := errors.AsType[diskError](err)
	temporaryErrors := []error{peer.ErrNotStored, orderset.ErrWriteBacklog, orderset.ErrSealPending, chain.ErrChainInDoubt, witness.ErrClocksAwaited}
	if isDiskError || slices.ContainsFunc(temporaryErrors, func(target error) bool { return errors.Is(err, target) }) {
		return err
	}
	return client.NewError(client.CodeRefused, "%v", err)
}
