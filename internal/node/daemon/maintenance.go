package daemon

import (
	"time"

	"marrowbasin.example/quorumcast/internal/wait"
)

const (
	scrubInterval = 24 * time.Hour
	// scrubBytesPerSecond checks 30 days of ordinary orders in 5 s, and the
	// largest possible log in 150 s, without competing with a catch-up.
	scrubBytesPerSecond = 4 << 20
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

// sleep returns false at once when the daemon shuts down.
func (d *Daemon) sleep(duration time.Duration) bool {
	return wait.Sleep(d.ctx, duration)
}
