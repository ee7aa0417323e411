package link

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// saturationPacketCount datagrams make a window of the saturation detector.
	saturationPacketCount = 24
	// In a saturated window, the mean rate is at least saturatedShare of the rate between any two datagrams but one.
	// Datagrams that arrive at random times on a faster link do that once in 100,000 windows.
	saturatedShare = 0.4
	// lossyLinkCount links must lose packets in the first such window.
	lossyLinkCount = 3
)

// saturationDetector notices a fade whose queue is too short to show as delay. Several links lose packets, and
// the datagrams that remain never follow each other faster than the new rate allows.
type saturationDetector struct {
	lastAt, confirmAt time.Duration

	// The current window.
	startedAt              time.Duration
	byteCount, packetCount int
	pairRates              [2]Rate // the highest two
	lossySlots             []int   // at most lossyLinkCount
}

func (d *saturationDetector) recordLoss(l *Link) {
	if len(d.lossySlots) < lossyLinkCount && !slices.Contains(d.lossySlots, l.slot) {
		d.lossySlots = append(d.lossySlots, l.slot)
	}
}

// detectSaturation takes every datagram, also from strangers, whose handshakes alone can fill a faded relay's downlink.
func (e *Endpoint) detectSaturation(now time.Duration, size int) {
	d, m := &e.access.saturation, &e.access.downlink
	pairRate := computeRate(size, now-d.lastAt)
	d.pairRates = [2]Rate{max(d.pairRates[0], pairRate), max(d.pairRates[1], min(d.pairRates[0], pairRate))}
	d.lastAt, d.byteCount = now, d.byteCount+size
	rate := d.pairRates[1]
	isSlower := urgentRatio*max(rate, minRate) < m.rate
	if d.packetCount++; d.packetCount < saturationPacketCount && isSlower {
		return
	}
	switch {
	case !isSlower || computeRate(d.byteCount, now-d.startedAt) < saturatedShare*rate:
		d.confirmAt = wire.Never
	case now >= d.confirmAt:
		d.confirmAt = wire.Never
		e.handleFade(now, m, rate, minStandingDelay)
	case d.confirmAt == wire.Never && len(d.lossySlots) == lossyLinkCount:
		// Senders can space their packets on purpose, but cannot keep another neighbor's train from arriving faster.
		d.confirmAt = now + 2*minTrainHoldoff
		e.requestTrain(now, m)
	}
	*d = saturationDetector{lastAt: now, confirmAt: d.confirmAt, startedAt: now, lossySlots: d.lossySlots[:0]}
}
