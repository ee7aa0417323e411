package peer

import (
	"net/netip"
	"time"
)

// socketReads tells a pause of the process from a backlog, in which it keeps reading its socket.
type socketReads struct {
	readAt time.Duration
	// pauseEndedAt is the latest time at which a datagram had waited for over maxTimerDelay while none was read.
	pauseEndedAt time.Duration
}

// hasWaitedThroughPause must be called for each datagram, with its time in the socket. An order in such a datagram names only
// the successors of its sending time, so neither this peer nor those that it relays to may run it. Its sender repeats it.
func (r *socketReads) hasWaitedThroughPause(now, delay time.Duration) bool {
	if min(delay, now-r.readAt) > maxTimerDelay {
		r.pauseEndedAt = now
	}
	r.readAt = now
	return now-delay < r.pauseEndedAt-maxTimerDelay
}

// HandleTunneledPacket is HandlePacket for a datagram of a tunnel, whose time in the socket is unknown. It discards those that
// directly follow a pause, for the reason of hasWaitedThroughPause.
func (p *Peer) HandleTunneledPacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	if p.setTime(now); !p.isResuming(now) {
		p.HandlePacket(now, from, datagram)
	}
}
