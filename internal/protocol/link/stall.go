package link

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// The uplink has stalled if stallLinkCount links have each had stallTimeoutCount timeouts in a row,
	// and no link has had a later packet acknowledged.
	stallLinkCount    = 3
	stallTimeoutCount = 2
	// With a timeout above maxStallTimeout, a queue holds few repetitions, and waiting for a probe would cost more.
	maxStallTimeout = time.Second
)

// stallDetector notices a queue in the uplink before any acknowledgement can report its delay. An outage looks the same.
type stallDetector struct {
	// acknowledgedSentAt is the send time of the newest packet that has been acknowledged.
	acknowledgedSentAt time.Duration
	// timeouts holds the latest of up to stallLinkCount links, oldest first.
	timeouts []linkTimeout
}

type linkTimeout struct {
	slot   int
	sentAt time.Duration
}

func (d *stallDetector) recordTimeout(l *Link, sentAt time.Duration) {
	if l.sender.timeoutCount < stallTimeoutCount || l.RetransmitTimeout() > maxStallTimeout || !l.isRepresentative() {
		return
	}
	d.timeouts = slices.DeleteFunc(d.timeouts, func(t linkTimeout) bool { return t.slot == l.slot })
	d.timeouts = append(slices.Delete(d.timeouts, 0, len(d.timeouts)/stallLinkCount), linkTimeout{l.slot, sentAt})
}

// GetUplinkStalledAt returns the time after which all packets that were sent may still be in the queue of the uplink,
// or wire.Never. The acknowledgement of a Probe on any link ends that state.
func (e *Endpoint) GetUplinkStalledAt() time.Duration {
	d := &e.stall
	isOvertaken := func(t linkTimeout) bool { return t.sentAt <= d.acknowledgedSentAt }
	if len(d.timeouts) < stallLinkCount || slices.ContainsFunc(d.timeouts, isOvertaken) {
		return wire.Never
	}
	return d.acknowledgedSentAt
}
