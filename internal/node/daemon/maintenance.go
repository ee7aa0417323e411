package daemon

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/record"
)

const (
	scrubInterval = 24 * time.Hour
	// scrubBytesPerSecond checks 30 days of ordinary orders in 5 s, and the
	// largest possible log in 150 s, without competing with a catch-up.
	scrubBytesPerSecond = 4 << 20
	// recoveryPollInterval applies only until the first synchronization. A live order can wait that long for its consumers.
	recoveryPollInterval  = 50 * time.Millisecond
	recoveryRetryInterval = 200 * time.Millisecond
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

// watchRecovery records which orders of an empty or restored log have proved live, and then the end of its recovery.
// Consumers skip a one-shot order that is still flagged at that end.
func (d *Daemon) watchRecovery() {
	var liveIDs []record.OrderID // until they are recorded
	for d.store.IsRecovering() && d.sleep(recoveryPollInterval) {
		var isComplete bool
		var generation uint32
		d.Call(func(_ time.Duration, core *peer.Peer) {
			liveIDs, isComplete, generation = append(liveIDs, core.TakeLiveOrders()...), !core.IsRecovering(), core.Chain().Generation()
		})
		if len(liveIDs) == 0 && !isComplete {
			continue
		}
		var err error
		if len(liveIDs) > 0 {
			err = d.store.MarkLive(liveIDs)
		}
		if err == nil && isComplete {
			err = d.store.FinishRecovery(generation)
		}
		if err != nil {
			d.recoveryFailure.Store(&err)
			d.sleep(recoveryRetryInterval)
			continue
		}
		liveIDs = nil
		d.recoveryFailure.Store(nil)
		d.consumers.Wake()
		if isComplete {
			d.options.Logger.Info("first synchronization complete", "order_count", d.store.LastSequence())
		}
	}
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
