package daemon

import (
	"os"
	"strconv"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/knowntime"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

const hardwareClockDirectory = "/sys/class/rtc/rtc0/"

// hardwareClock reveals a resumed snapshot of a virtual machine, whose system clocks return to the past, while most
// hypervisors keep the real-time clock at the present.
type hardwareClock struct {
	// readTime is nil without such a clock.
	readTime func() (time.Time, error)
	// origin is its time at the core's time 0, by the last reading, or the zero value.
	origin time.Time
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

// measureMissedTime returns the time since its last call that the monotonic and the wall clock have both missed.
// So neither an offset of the real-time clock counts, nor its correction.
func (c *hardwareClock) measureMissedTime(now time.Duration, wallTime time.Time) (missedTime time.Duration) {
	if c.readTime == nil {
		return 0
	}
	reading, err := c.readTime()
	if err != nil {
		return 0
	} else if !c.origin.IsZero() {
		missedTime = min(reading.Sub(c.origin.Add(now)), reading.Sub(wallTime))
	}
	c.origin = reading.Add(-now)
	return missedTime
}

// callForConsumer is Call after a check of the hardware clock, so that a resumed snapshot begins a start before any handout.
func (d *Daemon) callForConsumer(use func(now time.Duration, core *peer.Peer)) {
	d.Call(func(now time.Duration, core *peer.Peer) {
		if missedTime := d.hardwareClock.measureMissedTime(now, d.options.Now()); missedTime > knowntime.Tolerance {
			d.options.Logger.Warn("the real-time clock has advanced without the system clock, as in a resumed snapshot", "gap", missedTime)
			core.HandleMissedTime(now, missedTime)
		}
		use(now, core)
	})
}
