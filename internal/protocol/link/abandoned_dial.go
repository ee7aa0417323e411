package link

import (
	"slices"
	"time"
)

const (
	// abandonedDialLifetime is the 30 s for which a responder keeps a handshake, plus the longest round trip.
	abandonedDialLifetime = 30*time.Second + maxRoundTrip
	// maxAbandonedDialCount limits Endpoint.abandonedDials. Above it, the oldest is forgotten.
	maxAbandonedDialCount = 256
)

// abandonedDial is a link that this peer dialed, and closed before it had heard the responder on it.
// The responder may yet establish it, even after a later one, if the two took different paths.
type abandonedDial struct {
	serial   uint32
	closedAt time.Duration
}

func (e *Endpoint) recordAbandonedDial(now time.Duration, closed *Link) {
	if closed.IsInitiator() && closed.confirmedAt > now {
		dials := slices.DeleteFunc(e.abandonedDials, func(d abandonedDial) bool { return now-d.closedAt >= abandonedDialLifetime })
		dials = append(dials, abandonedDial{closed.Certificate().Serial, now})
		e.abandonedDials = dials[max(len(dials)-maxAbandonedDialCount, 0):]
	}
}

// interpretRemoteClose returns ReasonReplaced for ReasonCloned if the other dial may have been this peer's own.
func (l *Link) interpretRemoteClose(now time.Duration, stated CloseReason) CloseReason {
	if stated.Cause() == ReasonCloned && slices.ContainsFunc(l.endpoint.abandonedDials, func(d abandonedDial) bool {
		return d.serial == l.Certificate().Serial && now-d.closedAt < abandonedDialLifetime
	}) {
		return ReasonReplaced
	}
	return stated
}
