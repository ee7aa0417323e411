package daemon

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/internal/wait"
	"marrowbasin.example/quorumcast/record"
)

const (
	// At diskCheckInterval, failed writes are repeated, and so is the pruning of a log above its cap.
	diskCheckInterval = 5 * time.Second
	// diskStallTimeout is the duration of one batch above which the disk counts as failed.
	diskStallTimeout = 30 * time.Second
	// One append adds about a disk cap divided by partsPerDiskCap. recordOverheadSize estimates an envelope and its record header.
	partsPerDiskCap    = 8
	recordOverheadSize = 512
)

// diskError marks a failed write that is reported to the core, so that it can
// be told from a refusal when it comes back as the result of Publish.
type diskError struct{ error }

func (e diskError) Unwrap() error { return e.error }

func markDiskError(err error) error {
	if err == nil {
		return nil
	}
	return diskError{err}
}

// diskWork is what accumulated during the previous sync. The core bounds it.
type diskWork struct {
	orders []orderset.Write
	states []peer.StateWrite
}

// diskWriter is the queue between the event loop and the disk. Queueing never blocks.
type diskWriter struct {
	signal, damageSignal chan struct{}
	busySince            atomic.Pointer[time.Time]
	// knownTime is that of the last queued orders, or nil if the time was unknown.
	knownTime atomic.Pointer[knownTime]
	mutex     sync.Mutex
	queued    diskWork
	journal   *journalQueue
}

func newDiskWriter() *diskWriter {
	return &diskWriter{signal: make(chan struct{}, 1), damageSignal: make(chan struct{}, 1), journal: newJournalQueue()}
}

func (w *diskWriter) queueWrites(orders []orderset.Write, states []peer.StateWrite) {
	if len(orders) == 0 && len(states) == 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queued.orders, w.queued.states = append(w.queued.orders, orders...), append(w.queued.states, states...)
	wait.Notify(w.signal)
}

func (w *diskWriter) takeWork() (work diskWork) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	work, w.queued = w.queued, diskWork{}
	return work
}

func (w *diskWriter) takeOrders() (orders []orderset.Write) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	orders, w.queued.orders = w.queued.orders, nil
	return orders
}

// getBusyDuration returns how long the current work has taken, or 0 if there is none.
func (w *diskWriter) getBusyDuration() time.Duration {
	if startTime := w.busySince.Load(); startTime != nil {
		return time.Since(*startTime)
	}
	return 0
}

// runDiskWriter commits all orders that arrived during one sync with the next.
func (d *Daemon) runDiskWriter() {
	d.prepareLog()
	// The core repeats a failed write only while it needs the state. Repeating one here is always safe, since a failed
	// write may have taken effect anyway.
	failedWrites := map[string]peer.StateWrite{}
	ticks := time.Tick(diskCheckInterval)
	for isRunning := true; isRunning; d.writer.busySince.Store(nil) {
		isRetryDue := false
		select {
		case <-d.writer.signal:
		case <-ticks:
			if storage := d.store.Status(); len(failedWrites) == 0 && storage.WriteError == nil && !storage.IsCapUnmet {
				continue
			}
			isRetryDue = true
		case <-d.ctx.Done():
			isRunning = false
		}
		d.writer.busySince.Store(new(time.Now()))
		work := d.writer.takeWork()
		d.appendWithinCap(work.orders)
		d.pruneLog() // also before a state write, which may record that publications have spread
		if isRetryDue {
			d.retryStateWrites(failedWrites)
		}
		for _, write := range work.states {
			d.reportStateWritten(write.Name, markDiskError(d.writeState(write, failedWrites)))
		}
	}
}

func (d *Daemon) retryStateWrites(failedWrites map[string]peer.StateWrite) {
	for _, write := range slices.Collect(maps.Values(failedWrites)) {
		_ = d.writeState(write, failedWrites) // The core has had its answer.
	}
	d.store.ProbeFailedWrites()
	var isAppendPending bool
	d.Call(func(_ time.Duration, core *peer.Peer) { isAppendPending = core.OrderSet().WriteFailure() != nil })
	if !isAppendPending {
		d.store.ProbeFailedAppend()
	}
}

func (d *Daemon) prepareLog() {
	d.writer.busySince.Store(new(time.Now()))
	defer d.writer.busySince.Store(nil)
	if err := d.store.CreateFirstSegment(); err != nil {
		d.options.Logger.Warn("cannot create the log; the first append tries again", "error", err)
	}
	d.pruneLog()
}

// writeState performs write, and keeps it in failedWrites if it fails.
func (d *Daemon) writeState(write peer.StateWrite, failedWrites map[string]peer.StateWrite) (err error) {
	switch {
	case slices.Contains(keptStateNames, write.Name):
		if err = d.options.Directory.SaveKeptState(write.Name, write.Data); err != nil && failedWrites[write.Name].Name == "" {
			d.options.Logger.Warn("cannot save a file of the data directory; the write will be repeated", "name", write.Name, "error", err)
		}
	case len(write.Data) == 0:
		err = d.store.RemoveState(write.Name)
	default:
		err = d.store.WriteState(write.Name, write.Data)
	}
	if delete(failedWrites, write.Name); err != nil {
		failedWrites[write.Name] = write
	}
	return err
}

// reportStateWritten tells the core, which puts a chain into use once it is written.
func (d *Daemon) reportStateWritten(name string, err error) {
	d.Call(func(now time.Duration, core *peer.Peer) { core.HandleStateWritten(now, name, err) })
}

func listOrderIDs(writes []orderset.Write) []record.OrderID {
	return slicesx.Map(writes, func(write orderset.Write) record.OrderID { return write.Order.ID() })
}

// appendWithinCap delivers writes. Under a disk cap it prunes between their parts, since the disk may have little room beyond the cap.
func (d *Daemon) appendWithinCap(writes []orderset.Write) {
	partSize := int64(d.options.Config.Storage.MaxMiB) << 20 / partsPerDiskCap
	for len(writes) > 0 {
		count := 0
		for size := int64(0); count < len(writes) && (partSize == 0 || size < partSize); count++ {
			size += int64(len(writes[count].Payload)) + recordOverheadSize
		}
		err := d.appendOrders(writes[:count])
		if writes = writes[count:]; err != nil {
			d.Call(func(now time.Duration, core *peer.Peer) {
				core.HandleOrdersWritten(now, listOrderIDs(writes), markDiskError(err))
			})
			return
		} else if len(writes) > 0 {
			d.pruneLog()
			d.writer.busySince.Store(new(time.Now()))
		}
	}
}

// appendOrders delivers writes, and tells the core the result.
func (d *Daemon) appendOrders(writes []orderset.Write) error {
	orders, ids := make([]store.Order, len(writes)), listOrderIDs(writes)
	for index, write := range writes {
		orders[index] = store.Order{Order: write.Order, Payload: write.Payload, Published: write.Origin == orderset.OriginPublish}
		orders[index].IsAwaited = !orders[index].Published // The core takes a pruned order from a neighbor only on request.
	}
	entries, err := d.store.Append(d.writer.knownTime.Load().correctTime(d.options.Now()), orders)
	var storedIDs []record.OrderID
	if errors.Is(err, store.ErrRetiredUnreadable) { // An old order must not hold back the others of its batch.
		ids = slices.DeleteFunc(ids, func(id record.OrderID) bool {
			_, isStored := d.store.FindEntry(id)
			if isStored {
				storedIDs = append(storedIDs, id)
			}
			return isStored
		})
	}
	d.Call(func(now time.Duration, core *peer.Peer) {
		if len(storedIDs) > 0 {
			core.HandleOrdersWritten(now, storedIDs, nil)
		}
		core.HandleOrdersWritten(now, ids, markDiskError(err))
		d.log.HandleAppendReported()
	})
	if err != nil {
		d.options.Logger.Error("orders are not delivered because the disk failed", "order_count", len(orders), "error", err)
	}
	d.logDeliveries(entries)
	return err
}

// reportOrdersSynced lets the journal sync the cursor of a handout while the store syncs its marker.
func (d *Daemon) reportOrdersSynced(ids []record.OrderID) {
	d.Call(func(now time.Duration, core *peer.Peer) { core.HandleOrdersSynced(now, ids) })
}

// maxLoggedDeliveries is the batch size above which deliveries are summarized.
const maxLoggedDeliveries = 4

func (d *Daemon) logDeliveries(entries []store.Entry) {
	if len(entries) > maxLoggedDeliveries {
		d.options.Logger.Info("orders delivered", "order_count", len(entries), "sequence", entries[len(entries)-1].Sequence)
		return
	}
	for _, entry := range entries {
		d.options.Logger.Info("order delivered", "order_id", entry.ID.String(), "subject", entry.Subject, "sequence", entry.Sequence)
	}
}

func buildIndex(orderStore *store.Store) *orderset.Index {
	entries := make([]orderset.Entry, 0, orderStore.CountEntries())
	for entry := range orderStore.Entries(0) {
		if entry.State != store.StateLost {
			entries = append(entries, orderset.Entry{
				ID: entry.ID, IssuedAt: entry.IssuedAt, ExpiresAt: entry.ExpiresAt, Generation: entry.Generation,
				Version: entry.Rank().Version, Tombstone: entry.Tombstone, Subject: orderset.NewSubject(entry.Subject),
				Targets: orderset.NewTargetSet(entry.TargetGroups), OneShot: entry.OneShot, Compressed: entry.Compressed,
				PayloadSize: entry.PayloadSize, Pruned: entry.State == store.StatePruned, Damaged: entry.State == store.StateDamaged,
			})
		}
	}
	return orderset.AdoptEntries(entries)
}

func listPublishedOrders(orderStore *store.Store) (ids []record.OrderID) {
	for entry := range orderStore.Entries(0) {
		if entry.Published {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}
