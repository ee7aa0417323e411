package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/staging"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/wait"
	"marrowbasin.example/quorumcast/record"
)

const (
	// bundleRetryInterval separates the attempts to store the rest of a bundle.
	bundleRetryInterval = 5 * time.Second
	// maxBundleFailureCount limits client.BundleResult.Failures.
	maxBundleFailureCount = 100
)

// bundleImport stores a courier's bundle as one transaction. The staged file is its commit record: the core holds all
// orders while that exists, and the daemon stores it to the end without the courier, also after a restart.
type bundleImport struct {
	file staging.File
	// slot is a semaphore of capacity 1, which guards file and isPending.
	slot      chan struct{}
	isPending bool
	// retries wakes runBundleRetries.
	retries chan struct{}
	// failure is the error of the last attempt to store a pending bundle, or nil.
	failure atomic.Pointer[error]
}

// resumeBundle must precede the first event of core.
func (d *Daemon) resumeBundle(core *peer.Peer) {
	d.bundle.file = staging.File{FileSystem: d.options.FileSystem, Directory: d.options.Directory.StorePath()}
	d.bundle.slot, d.bundle.retries = make(chan struct{}, 1), make(chan struct{}, 1)
	if d.bundle.isPending = d.bundle.file.Recover(); d.bundle.isPending {
		core.BeginBundle(0)
		d.bundle.retries <- struct{}{}
	}
}

// ApplyBundle stores the result of client.EncodeBundle in input. Once it has read all of that, ctx has no effect.
func (d *Daemon) ApplyBundle(ctx context.Context, input io.Reader) (result client.BundleResult, err error) {
	select {
	case d.bundle.slot <- struct{}{}:
		defer func() { <-d.bundle.slot }()
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
	// Only an unreadable bundle is replaced.
	if d.bundle.isPending {
		if _, err := d.finishBundle(); err != nil && !errors.Is(err, staging.ErrUnreadable) {
			return result, fmt.Errorf("an earlier bundle is still being stored: %w", err)
		}
	}
	if err := d.bundle.file.Write(input, d.isOrderStored); err != nil {
		return result, err
	}
	d.Call(func(now time.Duration, core *peer.Peer) { core.BeginBundle(now) })
	if result, err = d.finishBundle(); err != nil && d.bundle.isPending {
		select {
		case d.bundle.retries <- struct{}{}:
		default:
		}
		return result, fmt.Errorf("%w; the peer holds all orders until it has stored the rest, and goes on trying", err)
	}
	return result, err
}

// isOrderStored reports whether the log has the intact record of id.
func (d *Daemon) isOrderStored(id record.OrderID) bool {
	entry, isListed := d.store.FindEntry(id)
	return isListed && entry.State == store.StateStored
}

// runBundleRetries finishes a bundle that a restart or a failure has interrupted.
func (d *Daemon) runBundleRetries() {
	for {
		select {
		case <-d.bundle.retries:
		case <-d.ctx.Done():
			return
		}
		for !d.retryBundle() {
			if !wait.Sleep(d.ctx, bundleRetryInterval) {
				return
			}
		}
	}
}

// retryBundle reports whether no bundle is pending anymore.
func (d *Daemon) retryBundle() bool {
	select {
	case d.bundle.slot <- struct{}{}:
		defer func() { <-d.bundle.slot }()
	case <-d.ctx.Done():
		return false
	}
	if d.bundle.isPending {
		if result, err := d.finishBundle(); err == nil {
			d.options.Logger.Info("interrupted bundle stored", "added_count", result.AddedCount, "failure_count", result.FailureCount)
		}
	}
	return !d.bundle.isPending
}

// finishBundle stores the staged file and ends the core's hold, or else sets isPending.
func (d *Daemon) finishBundle() (result client.BundleResult, err error) {
	isRetry := d.bundle.isPending
	result, err = d.storeBundle(isRetry)
	if errors.Is(err, fs.ErrNotExist) && errors.Is(err, staging.ErrUnreadable) { // An operator has given it up.
		err = nil
	}
	if d.bundle.isPending = err != nil && (isRetry || !client.HasCode(err, client.CodeRefused)); d.bundle.isPending {
		d.bundle.failure.Store(&err)
		return result, err
	}
	if err := d.bundle.file.Remove(); err != nil { // The next start stores it again, which is harmless.
		d.options.Logger.Warn("stored bundle not removed", "error", err)
	}
	d.bundle.failure.Store(nil)
	d.Call(func(now time.Duration, core *peer.Peer) { core.EndBundle(now) })
	return result, err
}

// storeBundle returns an error with client.CodeRefused only for the chain, and then has stored nothing.
// With isRetry it goes on instead, since the peer may have got a longer chain after it had stored some of the orders.
func (d *Daemon) storeBundle(isRetry bool) (client.BundleResult, error) {
	reader, err := d.bundle.file.Open()
	if err != nil {
		return client.BundleResult{}, err
	}
	defer reader.Close()
	if err := d.ImportChain(d.ctx, &reader.Chain); err != nil && (!isRetry || !client.HasCode(err, client.CodeRefused)) {
		return client.BundleResult{}, err
	}
	writer := bundleWriter{daemon: d, targets: reader.Targets, isRefused: map[string]bool{}}
	for {
		file, err := reader.ReadOrder()
		if errors.Is(err, io.EOF) {
			err = writer.flushBatch()
			return writer.result, err
		} else if err != nil {
			return writer.result, err
		} else if err := writer.addOrder(file); err != nil {
			return writer.result, err
		}
	}
}

// bundleWriter stores an order for targets only once those before it of its subject are stored, since they may supersede it.
type bundleWriter struct {
	daemon  *Daemon
	targets []string
	batch   []*record.File
	// isRefused has the subjects of the refused orders for targets.
	isRefused map[string]bool
	result    client.BundleResult
}

func (w *bundleWriter) addOrder(file *record.File) error {
	subject, isOwn := file.Header().Subject, file.Header().Targets(w.targets)
	isAwaited := func(other *record.File) bool {
		return other.Header().Subject == subject && other.Header().Targets(w.targets)
	}
	if len(w.batch) == client.MaxStoreCount || isOwn && slices.ContainsFunc(w.batch, isAwaited) {
		if err := w.flushBatch(); err != nil {
			return err
		}
	}
	if isOwn && w.isRefused[subject] {
		w.addFailure("an order for %q is omitted, because the refused one may supersede or precede it", subject)
	} else {
		w.batch = append(w.batch, file)
	}
	return nil
}

func (w *bundleWriter) flushBatch() error {
	batch := w.batch
	if w.batch = nil; len(batch) == 0 {
		return nil
	}
	results, errs := w.daemon.PublishOrders(w.daemon.ctx, batch)
	for index, err := range errs {
		switch header := batch[index].Header(); {
		case client.HasCode(err, client.CodeRefused), errors.Is(err, orderset.ErrSealPending): // A cut-off peer never gets that page.
			w.isRefused[header.Subject] = w.isRefused[header.Subject] || header.Targets(w.targets)
			w.addFailure("the order for %q is refused: %v", header.Subject, err)
		case err != nil:
			return err
		case !results[index].Duplicate:
			w.result.AddedCount++
		}
	}
	return nil
}

func (w *bundleWriter) addFailure(format string, arguments ...any) {
	if w.result.FailureCount++; len(w.result.Failures) < maxBundleFailureCount {
		w.result.Failures = append(w.result.Failures, fmt.Sprintf(format, arguments...))
	}
}

// describeBundle adds the problem of a bundle that the daemon has failed to store to the end.
func (d *Daemon) describeBundle(status *client.Status) {
	if failure := d.bundle.failure.Load(); failure != nil {
		(*problemList)(&status.Problems).add(client.ProblemBundleIncomplete,
			"a courier's bundle is stored only in part, so every order waits: %v; correct that, or apply the bundle again", *failure)
	}
}
