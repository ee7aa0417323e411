package link

import "time"

const (
	// TunnelQueueSize is the number of bytes that may wait for the TCP connection of a tunnel.
	TunnelQueueSize = 16 << 10
	// tunnelWindow fits that queue, so that bulk data is never dropped and urgent data has room. It applies while TCP
	// stalls, since no window can be derived from the delays of its loss recovery.
	tunnelWindow = TunnelQueueSize * 3 / 4
	// A delay of minStallTime, the least retransmission timeout of TCP, is a stall. After minSteadyBytes without one, the
	// usual window applies.
	minStallTime   = 200 * time.Millisecond
	minSteadyBytes = 128 << 10
	// minTunnelTimeout outlasts most stalls. A repetition would only wait behind the original.
	minTunnelTimeout = 1500 * time.Millisecond
	// A packet that TCP has delayed by more than maxFreshDelay may describe a state that its sender has left.
	maxFreshDelay = time.Second
)

func (l *Link) isTunneled() bool {
	return (l.endpoint.access.isTunneled || l.claims.remote.IsTunneled) && !l.isLocal
}

// MayDelayMessages reports whether TCP retransmits the link's packets, which RewrapMessages then cannot reach.
func (l *Link) MayDelayMessages() bool { return l.isTunneled() }

// WasDelayed reports whether packets that arrived around arrivedAt had been delayed. The timestamp ends a packet, so the
// result covers a message only after its handler has returned.
func (l *Link) WasDelayed(arrivedAt time.Duration) bool { return arrivedAt < l.receiver.delayedUntil }

func (l *Link) recordTunnelDelivery(roundTrip time.Duration, size int32) {
	if l.sender.steadyBytes = min(l.sender.steadyBytes+size, minSteadyBytes); roundTrip > l.path.minRoundTrip+minStallTime {
		l.sender.steadyBytes = 0
	}
}

// getWindow returns the bytes in flight above which bulk traffic waits.
func (l *Link) getWindow() int {
	if l.isTunneled() && l.sender.steadyBytes < minSteadyBytes {
		return min(tunnelWindow, l.path.getMaxWindow())
	}
	return l.path.window
}

// SetTunneled records whether this peer's datagrams pass tunnels instead of UDP. Such a peer is a leaf, and not public.
// It probes every link, which moves the remote end to the new path.
func (e *Endpoint) SetTunneled(now time.Duration, isTunneled bool) {
	if e.access.isTunneled = isTunneled; !isTunneled { // The measurements describe TCP's loss recovery, not the access link.
		e.access.mtu, e.access.site.suspended = newMTUMeter(e.config.Session.Link), nil
		uplink, downlink := e.newRateMeters()
		e.replaceRateMeters(now, uplink, downlink)
	}
	e.updateAccess(now)
	e.ProbeAll()
}
