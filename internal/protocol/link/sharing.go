package link

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A window of the sharing detector has at least this many packets, and lasts at least this long.
	sharingPacketCount = 16
	sharingDuration    = 250 * time.Millisecond
	// This peer uses a part of its downlink if packets arrive at between these shares of its rate.
	minPartialShare = 0.2
	maxPartialShare = 0.85
	// A queue of minSharedDelay beyond the jitter, at such a load, is another program's. That verdict lasts for sharedDuration.
	minSharedDelay = 10 * time.Millisecond
	sharedDuration = 10 * time.Second
	// A short queue, or one that has been full from the start, shows only as loss: minSharedLossRate more than the uplink
	// has, and than the downlink had while this peer yielded.
	minSharedLossRate = 0.15
)

// sharingDetector notices other programs' traffic on the downlink.
type sharingDetector struct {
	// The current window.
	startedAt          time.Duration
	startBytes         int64
	packetCount        int
	minDelay, maxDelay time.Duration

	wasPartial       bool // in the previous window
	sharedUntil      time.Duration
	yieldingLossRate float64
}

func newSharingDetector() sharingDetector {
	return sharingDetector{startedAt: distantPast, sharedUntil: distantPast}
}

// IsDownlinkShared reports whether other programs seem to compete for the downlink.
func (e *Endpoint) IsDownlinkShared() bool { return e.now < e.access.sharing.sharedUntil }

// detectSharing takes the queueing delay of a packet that has arrived.
func (e *Endpoint) detectSharing(now, delay time.Duration) {
	d, m := &e.access.sharing, &e.access.downlink
	d.minDelay, d.maxDelay = min(d.minDelay, delay), max(d.maxDelay, delay)
	if d.packetCount++; d.packetCount < sharingPacketCount || now-d.startedAt < sharingDuration {
		return
	}
	share := float64(e.CountReceivedBytes()-d.startBytes) / (now - d.startedAt).Seconds() / float64(m.rate)
	isPartial := share > minPartialShare && share < maxPartialShare
	switch {
	case !isPartial || !d.wasPartial:
	case d.minDelay > minSharedDelay+m.rate.ComputeTransmitTime(e.access.estimate.MTU)+d.maxDelay-d.minDelay:
		d.sharedUntil = now + sharedDuration
	case now < d.sharedUntil:
		d.yieldingLossRate += (m.loss.getRate() - d.yieldingLossRate) / 8
	case m.loss.getRate() > max(e.LossRate(), d.yieldingLossRate)+minSharedLossRate:
		d.sharedUntil = now + sharedDuration
	}
	d.startedAt, d.startBytes, d.packetCount, d.wasPartial = now, e.CountReceivedBytes(), 0, isPartial
	d.minDelay, d.maxDelay = wire.Never, 0
}
