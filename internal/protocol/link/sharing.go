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

	// A window of at most twice sharingDuration, with minOverflowLossRate more loss than the uplink has, shows an overflow.
	minOverflowLossRate = 0.25
	// Each overflow multiplies the yield factor by yieldDecrease. It then grows by yieldIncrease a second,
	// or by sharedYieldIncrease while the downlink is shared.
	yieldDecrease       = 0.8
	minYieldFactor      = 0.4
	yieldIncrease       = 0.1
	sharedYieldIncrease = 0.02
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

	yieldFactor float64
	peakRate    Rate // of arrivals, since yieldFactor was 1
}

func newSharingDetector() sharingDetector {
	return sharingDetector{startedAt: distantPast, sharedUntil: distantPast, yieldFactor: 1}
}

// IsDownlinkShared reports whether other programs seem to compete for the downlink.
func (e *Endpoint) IsDownlinkShared() bool { return e.now < e.access.sharing.sharedUntil }

// GetYieldFactor returns the part of its usual rate that catch-up should request, which is 1 unless the queue of the
// downlink has overflowed. Requests make up for loss, so they would keep it overflowing, and starve other programs.
func (e *Endpoint) GetYieldFactor() float64 {
	if d := &e.access.sharing; e.now-d.startedAt < sharedDuration {
		return d.yieldFactor * float64(e.getUsableDownlink()/e.access.downlink.rate)
	}
	return 1
}

// getUsableDownlink returns the estimate of the downlink, or after an overflow, little more than has arrived.
// The few packets of a train that pass a full queue can overstate the rate many times.
func (e *Endpoint) getUsableDownlink() Rate {
	if d := &e.access.sharing; d.yieldFactor < 1 {
		return min(e.access.downlink.rate, agreementRatio*d.peakRate)
	}
	return e.access.downlink.rate
}

// updateYieldFactor takes the arrival rate of a window that has ended.
func (e *Endpoint) updateYieldFactor(now time.Duration, rate Rate) {
	d := &e.access.sharing
	if d.peakRate = max(d.peakRate, rate); d.yieldFactor == 1 {
		d.peakRate = rate
	}
	switch duration := now - d.startedAt; {
	case duration <= 2*sharingDuration && e.access.downlink.loss.getRate() > e.LossRate()+minOverflowLossRate:
		d.yieldFactor = max(d.yieldFactor*yieldDecrease, minYieldFactor)
	case now < d.sharedUntil:
		d.yieldFactor = min(d.yieldFactor+sharedYieldIncrease*duration.Seconds(), 1)
	default:
		d.yieldFactor = min(d.yieldFactor+yieldIncrease*duration.Seconds(), 1)
	}
}

// detectSharing takes the queueing delay of a packet that has arrived.
func (e *Endpoint) detectSharing(now, delay time.Duration) {
	d, m := &e.access.sharing, &e.access.downlink
	d.minDelay, d.maxDelay = min(d.minDelay, delay), max(d.maxDelay, delay)
	if d.packetCount++; d.packetCount < sharingPacketCount || now-d.startedAt < sharingDuration {
		return
	}
	rate := computeRate(int(e.CountReceivedBytes()-d.startBytes), now-d.startedAt)
	e.updateYieldFactor(now, rate)
	share := rate / e.getUsableDownlink()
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
