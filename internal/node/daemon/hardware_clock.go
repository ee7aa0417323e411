package daemon

import (
	"log/slog"
	"os"
	"strconv"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/knowntime"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

const (
	hardwareClockDirectory = "/sys/class/rtc/rtc0/"
	// hardwareClockInterval spaces the readings before packets and timers, since each takes several exits of the virtual machine.
	hardwareClockInterval = 100 * time.Millisecond
	// hardwareClockAttemptCount failed reads in a row make the clock unreadable.
	hardwareClockAttemptCount = 3
)

// hardwareClock reveals a resumed snapshot of a virtual machine, whose system clocks return to the past, while most
// hypervisors keep the real-time clock at the present.
type hardwareClock struct {
	// readTime is nil without such a clock.
	readTime     func() (time.Time, error)
	readWallTime func() time.Time
	logger       *slog.Logger
	// origin is its time at the core's time 0, by the last reading, or the zero value.
	origin time.Time
	// isReadable is the result of the latest check, which was at checkedAt.
	isReadable bool
	checkedAt  time.Duration
}

// findHardwareClock returns nil except for the models that hypervisors emulate. Others sit on slow buses.
func findHardwareClock() func() (time.Time, error) {
	name, _ := os.ReadFile(hardwareClockDirectory + "name") // Many devices have none.
	if !strings.HasPrefix(string(name), "rtc_cmos") && !strings.HasPrefix(string(name), "rtc-pl031") {
		return nil
	}
	return func() (time.Time, error) {
		content, _ := os.ReadFile(hardwareClockDirectory + "since_epoch") // ParseInt then fails.
		seconds, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64)
		return time.Unix(seconds, 0), err
	}
}

// measureMissedTime returns the time since its last reading that the monotonic and the wall clock have both missed.
// So neither an offset of the real-time clock counts, nor its correction.
func (c *hardwareClock) measureMissedTime(now time.Duration, wallTime time.Time) (missedTime time.Duration, err error) {
	var reading time.Time
	for range hardwareClockAttemptCount {
		if reading, err = c.readTime(); err == nil {
			break
		}
	}
	if err != nil {
		return 0, err
	} else if !c.origin.IsZero() {
		missedTime = min(reading.Sub(c.origin.Add(now)), reading.Sub(wallTime))
	}
	c.origin = reading.Add(-now)
	return missedTime, nil
}

// check begins a start of core if the clock shows a gap. So does the first failure after a reading, which may hide one.
// Only then does it pass now to core.
func (c *hardwareClock) check(now time.Duration, core *peer.Peer) (hasBegunStart bool) {
	if c.readTime == nil {
		return false
	}
	wasReadable := c.isReadable
	missedTime, err := c.measureMissedTime(now, c.readWallTime())
	c.isReadable, c.checkedAt = err == nil, now
	switch {
	case err != nil && wasReadable:
		c.logger.Warn("the real-time clock is unreadable, so it cannot rule out a resumed snapshot; registering again", "error", err)
		missedTime = 2 * knowntime.Tolerance
	case missedTime > knowntime.Tolerance:
		c.logger.Warn("the real-time clock has advanced without the system clock, as in a resumed snapshot", "gap", missedTime)
	default:
		return false
	}
	core.HandleMissedTime(now, missedTime)
	return true
}

// checkIfDue must precede each event, so that a resumed snapshot soon stops using its sessions.
func (c *hardwareClock) checkIfDue(now time.Duration, core *peer.Peer) (hasBegunStart bool) {
	return now >= c.checkedAt+hardwareClockInterval && c.check(now, core)
}

// callForConsumer is Call after a check of the hardware clock, so that a resumed snapshot begins a start before any handout.
func (d *Daemon) callForConsumer(use func(now time.Duration, core *peer.Peer)) {
	d.Call(func(now time.Duration, core *peer.Peer) {
		if clock := &d.loop.hardwareClock; clock.checkedAt != now {
			clock.check(now, core)
		}
		use(now, core)
	})
}
