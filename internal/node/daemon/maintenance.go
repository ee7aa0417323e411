package daemon

import (
	"time"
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
	select {
	case <-time.After(duration):
		return true
	case <-d.ctx.Done():
		return false
	}
}
