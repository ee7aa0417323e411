package daemon

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// computePruningStart returns the issue time before which payloads may be pruned. Pruning cannot be undone, so it
// does not follow an order that is ahead of every known clock, even if too few have answered to discount it.
func (d *Daemon) computePruningStart() int64 {
	newestIssuedAt := d.log.FindNewestIssuedAt()
	d.loop.mutex.Lock()
	defer d.loop.mutex.Unlock()
	return orderset.ComputeWindowStart(d.loop.core.LimitIssueTime(time.Since(d.loop.origin), newestIssuedAt))
}
