package link

import "time"

const (
	// A datagram that has waited for minBacklogDelay in the socket shows that this host lacks CPU time. The delays and
	// losses that follow within backlogDuration are then its own, and no evidence of a slower link.
	minBacklogDelay = minStandingDelay / 2
	backlogDuration = 3 * time.Second
)

// RecordSocketDelay takes the time for which a datagram has waited in the socket, and whether that has dropped one before it.
func (e *Endpoint) RecordSocketDelay(now, delay time.Duration, followsDrop bool) {
	if followsDrop || delay >= minBacklogDelay {
		e.access.backlogUntil = now + backlogDuration
	}
}

// MarkRemoteBusy keeps measurements off l, since its remote peer lacks CPU time. They would add to its load, and measure that.
func (l *Link) MarkRemoteBusy() { l.isRemoteBusy = true }

// hasBacklogSince reports whether this host may have distorted a measurement that began at startedAt.
func (a *access) hasBacklogSince(startedAt time.Duration) bool { return startedAt < a.backlogUntil }
