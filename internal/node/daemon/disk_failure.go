package daemon

import (
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

// findDiskFailure is the core's peer.Config.FindDiskFailure.
func (d *Daemon) findDiskFailure() error {
	storage, duration := d.store.Status(), d.writer.getBusyDuration()
	for _, startedAt := range []time.Time{storage.StateWriteStartedAt, storage.JournalWriteStartedAt} {
		if !startedAt.IsZero() {
			duration = max(duration, time.Since(startedAt))
		}
	}
	if duration > d.options.DiskStallTimeout {
		return fmt.Errorf("a write has not returned for %s; check the disk", duration.Round(time.Second))
	}
	return storage.WriteError
}

// runStallMonitor fails the orders that are queued behind a write that hangs. The core can then release their memory,
// and relay under a chain whose write is among them.
func (d *Daemon) runStallMonitor() {
	for d.sleep(diskCheckInterval) {
		if d.writer.getBusyDuration() <= d.options.DiskStallTimeout {
			continue
		}
		d.Call(func(now time.Duration, core *peer.Peer) {
			if err := d.findDiskFailure(); err != nil {
				core.HandleOrdersWritten(now, listOrderIDs(d.writer.takeOrders()), markDiskError(err))
				core.HandleDiskStalled(now, markDiskError(err))
			}
		})
	}
}
