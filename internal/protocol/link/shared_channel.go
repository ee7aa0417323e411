package link

import "time"

const (
	// maxSharedBackoff replaces maxBackoff on a shared channel, where the retransmissions of all stations add up.
	maxSharedBackoff = 12 * time.Second
	// sharedKeepAliveInterval is the interval of both ends, since each keep-alive takes air time.
	sharedKeepAliveInterval = 10 * time.Minute
)

// MarkSharedChannel declares that the link crosses a radio channel that many peers share. It then measures nothing,
// backs off for longer, and seldom sends a keep-alive.
func (l *Link) MarkSharedChannel() {
	l.isOnSharedChannel, l.isRestricted = true, true
	l.liveness.probeAt = l.computeProbeTime(l.endpoint.now)
}

// IsOnSharedChannel reports whether MarkSharedChannel was called.
func (l *Link) IsOnSharedChannel() bool { return l.isOnSharedChannel }

func (l *Link) getMaxBackoff() time.Duration {
	if l.isOnSharedChannel {
		return maxSharedBackoff
	}
	return maxBackoff
}
