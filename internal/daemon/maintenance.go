package daemon

import (
	"time"

	"marrowbasin.example/quorumcast/internal/ledger"
	"marrowbasin.example/quorumcast/internal/peer"
)

const (
	scrubInterval = 24 * time.Hour
	// scrubBytesPerSecond checks 30 days of ordinary orders in 5 s, and the
	// largest possible log in 150 s, without competing with a catch-up.
	scrubBytesPerSecond = 4 << 20
	// recoveryPollInterval applies only until the first synchronization.
	recoveryPollInterval = 200 * time.Millisecond
	// maxLiveOrderAge is the age above which a broadcast order that arrives
	// during recovery counts as backlog.
	maxLiveOrderAge = time.Hour
	// minEmptyLogNeighborCount is the number of neighbors with which recovery may end
	// without any order. A peer with fewer bootstrap addresses needs only that many.
	minEmptyLogNeighborCount = 3
)

// runScrubber finds damage before a neighbor or an application needs the order.
func (d *Daemon) runScrubber() {
	for {
		if err := d.store.Scrub(d.ctx, scrubBytesPerSecond); err != nil && d.ctx.Err() == nil {
			d.options.Logger.Error("log check failed", "error", err)
		}
		if !d.sleep(scrubInterval) {
			return
		}
	}
}

// watchRecovery ends the recovery of an empty or restored log once the peer is
// synchronized and the backlog is on disk.
func (d *Daemon) watchRecovery() {
	for d.store.IsRecovering() && d.sleep(recoveryPollInterval) {
		var isComplete bool
		var generation uint32
		d.Call(func(now time.Duration, core *peer.Peer) {
			status := core.Status(now)
			isComplete, generation = isSynchronized(&status) && !status.CatchUp.IsBacklogDeferred, status.Generation
			// A neighbor that agrees with an empty log may have lost its disk too.
			if status.OrderCount == 0 && status.CatchUp.ConfirmedCount < min(minEmptyLogNeighborCount, len(d.options.Config.Bootstrap)) {
				isComplete = false
			}
		})
		if !isComplete {
			continue
		}
		if err := d.store.FinishRecovery(generation); err != nil {
			d.recoveryFailure.Store(&err)
			continue
		}
		d.recoveryFailure.Store(nil)
		d.options.Logger.Info("first synchronization complete", "order_count", d.store.LastSequence())
		d.consumers.Wake()
	}
}

// isBacklog reports whether an order that arrives during recovery may have been
// delivered to this device before. A neighbor can present an old order as a
// broadcast, so the route alone does not decide. provenTime is the newest issue
// time on disk or the trusted clock, and startedAt is the wall clock at the
// daemon's start, which counts only up to provenTime. Both are Unix milliseconds.
func isBacklog(write ledger.Write, provenTime, startedAt int64) bool {
	oldestLiveTime := max(provenTime-maxLiveOrderAge.Milliseconds(), min(startedAt, provenTime))
	return write.Origin == ledger.OriginCatchUp || write.IsLate ||
		(write.Origin == ledger.OriginLive && write.Order.Header().IssuedAt < oldestLiveTime)
}

// sleep returns false at once when the daemon shuts down.
func (d *Daemon) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-d.ctx.Done():
		return false
	}
}
