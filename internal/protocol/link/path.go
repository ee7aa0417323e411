package link

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// timerGranularity is the least allowance for variation in a timeout: drivers fire timers about this late.
	timerGranularity = 2 * time.Millisecond
	// minMeteredTimeout is above the scheduling delays of a busy host, each of which would cost several retransmissions.
	minMeteredTimeout = 200 * time.Millisecond
	// maxRoundTrip bounds what a remote peer can make a timer wait by delaying its acknowledgements.
	maxRoundTrip = 20 * time.Second
	// maxRoundTripStep bounds a sample that includes a suspension of either process, which would lengthen timeouts for minutes.
	maxRoundTripStep = 3 * time.Second
	// minQueueDelayTarget is the queueing delay that bulk traffic may always add.
	minQueueDelayTarget = 30 * time.Millisecond
	// paceFactor lets a sender exceed the remote peer's estimate of its downlink, so that the estimate can grow.
	paceFactor = 1.25
	// congestionLossRate is far above the random loss of any usable link, so it indicates a queue
	// that overflows before it adds measurable delay.
	congestionLossRate = 0.55
	// typicalPacketSize is the size of an envelope, and the smallest MTU.
	typicalPacketSize = 576
	// lossSampleCount is the number of recent packets that a loss rate reflects.
	lossSampleCount = 64
)

// lossEstimator is a decaying average of packet outcomes.
type lossEstimator struct{ lost, total float32 }

func (e *lossEstimator) addSample(lost bool, sampleCount float32) {
	if e.total >= sampleCount {
		e.lost, e.total = e.lost*(1-1/sampleCount), e.total*(1-1/sampleCount)
	}
	e.total++
	if lost {
		e.lost++
	}
}

// getRate starts from a prior of one loss in five packets.
func (e *lossEstimator) getRate() float64 { return float64((e.lost + 1) / (e.total + 5)) }

// path holds what has been measured about the route to a remote peer, and the limits derived from it.
type path struct {
	smoothedRoundTrip, roundTripVariation, minRoundTrip, peakRoundTrip time.Duration
	// packetTime is the transmission time of a typical packet at the slowest rate of either end, in either direction.
	packetTime time.Duration
	loss       lossEstimator
	isMetered  bool // at either end
	hasSample  bool // of the round trip, after the handshake

	bytesPerSecond float64 // estimated rate from this peer to the remote
	packetSize     int
	pacer          wire.Budget // at the remote downlink's estimated rate
	// bulkReserve is the part of the pacer's burst that bulk data may not use. The rest covers only a late timer,
	// since a modem's queue may drop the second of two adjacent packets.
	bulkReserve float64
	window      int // bytes in flight above which bulk traffic waits

	outboundDelay, inboundDelay baseDelay
	trainCounts                 [2]uint8 // by direction
	deliveredRunLengths         [2]uint8 // packets in a row without a loss, by direction

	longerRoute longerRoute

	// A round lasts one round trip, and ends with one adjustment of the window.
	roundEndsAt                      time.Duration
	roundQueueDelay                  time.Duration // the least seen
	roundPeakBytes                   int
	roundPacketCount, roundLossCount int
}

// ConvertToBytesPerSecond converts a link rate in kbit/s.
func ConvertToBytesPerSecond(kbit float64) float64 { return kbit * 125 }

// ComputeTransmitTime returns the time that size bytes take at a link rate in kbit/s.
func ComputeTransmitTime(size int, kbit float64) time.Duration {
	return time.Duration(float64(size) / ConvertToBytesPerSecond(kbit) * float64(time.Second))
}

func newPath(roundTrip time.Duration) path {
	roundTrip = min(max(roundTrip, timestampUnit), maxRoundTrip)
	p := path{
		smoothedRoundTrip: roundTrip, roundTripVariation: min(roundTrip/4, time.Second), minRoundTrip: roundTrip,
		peakRoundTrip: 2 * roundTrip,
	}
	p.startRound(0)
	return p
}

// setLimits applies the rates of both ends. A window that no queue has reduced follows them at once.
func (p *path) setLimits(now time.Duration, local, remote AccessEstimate, packetSize int) {
	isWindowOpen := p.packetSize == 0 || p.window >= p.getMaxWindow()*3/4
	p.packetTime = min(local.Uplink, local.Downlink, remote.Uplink, remote.Downlink).ComputeTransmitTime(typicalPacketSize)
	p.bytesPerSecond, p.packetSize = float64(min(local.Uplink, remote.Downlink)), packetSize
	p.isMetered = local.IsMetered || remote.IsMetered
	pace := remote.Downlink * paceFactor
	p.pacer.SetLimits(now, newPacer(pace, max(packetSize, pace.ComputeBytesIn(p.getBatchDelay()))))
	p.bulkReserve = float64(max(packetSize-pace.ComputeBytesIn(max(p.getBatchDelay(), 2*timerGranularity)), 0))
	if isWindowOpen || p.window > p.getMaxWindow() {
		p.window = p.getMaxWindow()
	}
}

// newPacer returns a budget in bytes whose burst covers a late timer.
func newPacer(rate Rate, packetSize int) wire.Budget {
	return wire.NewBudget(float64(rate), float64(max(packetSize, rate.ComputeBytesIn(2*timerGranularity))))
}

// getAcknowledgementDelay returns how long a receiver waits for more packets, or for a message to share a packet with.
func (p *path) getAcknowledgementDelay() time.Duration {
	return min(max(p.packetTime, min(p.minRoundTrip/4, 25*time.Millisecond)), time.Second)
}

// getVariationAllowance returns how far above its mean the round trip may be. A full queue makes the variation large,
// but also bounds the round trip, so the recent peak is the better limit then.
func (p *path) getVariationAllowance() time.Duration {
	return min(3*p.roundTripVariation, p.peakRoundTrip-p.smoothedRoundTrip)
}

// getJitter returns the variation of the one-way delay that no queue causes. It grows with the delay of the path.
func (p *path) getJitter() time.Duration { return min(p.minRoundTrip/4, 2*p.roundTripVariation) }

func (p *path) getRetransmitTimeout() time.Duration {
	timeout := p.smoothedRoundTrip + max(p.getVariationAllowance(), timerGranularity) + p.getAcknowledgementDelay() + 3*p.packetTime
	if p.isMetered {
		return max(timeout, minMeteredTimeout)
	}
	return timeout
}

// getMaxWindow returns the window that sustains the estimated rate when some acknowledgements are lost.
func (p *path) getMaxWindow() int {
	duration := 2*p.minRoundTrip + p.getAcknowledgementDelay() + minQueueDelayTarget
	return max(2*p.getMinWindow(), int(min(p.bytesPerSecond*duration.Seconds(), 1<<24)))
}

func (p *path) getMinWindow() int { return 2 * p.packetSize }

// getMaxDelayDecrease bounds the fall of the least one-way delay, which is a part of every round trip.
func (p *path) getMaxDelayDecrease() time.Duration { return p.peakRoundTrip + minStandingDelay }

// resetDelays discards the minima after the route has changed.
func (p *path) resetDelays() {
	p.outboundDelay, p.inboundDelay, p.minRoundTrip = baseDelay{}, baseDelay{}, p.smoothedRoundTrip
}

// addDelaySample records the acknowledgement of a packet that was sent at sentAt, and returns how long the packet was queued.
func (p *path) addDelaySample(now, sentAt time.Duration, a *acknowledgement) (queueDelay time.Duration) {
	sample := min(max(now-sentAt-a.delay, timestampUnit), maxRoundTrip, 2*p.smoothedRoundTrip+maxRoundTripStep)
	if !p.hasSample { // a responder that has repeated its response may have taken the time since the wrong copy
		p.hasSample, p.minRoundTrip = true, max(p.minRoundTrip, sample/2)
	}
	// The remote peer states a.delay, so only a plausible one can lower the minimum.
	elapsed := now - sentAt
	p.minRoundTrip = min(p.minRoundTrip, max(sample, elapsed-p.getAcknowledgementDelay(), elapsed/2))
	sample = max(sample, p.minRoundTrip)
	p.followLongerRoute(now, sample)
	p.peakRoundTrip = max(sample, p.peakRoundTrip-(p.peakRoundTrip-sample)/8)
	p.roundTripVariation += ((p.smoothedRoundTrip - sample).Abs() - p.roundTripVariation) / 4
	p.smoothedRoundTrip += (sample - p.smoothedRoundTrip) / 8

	queueDelay = p.outboundDelay.addSample(now, a.arrival-convertToTimestamp(sentAt), p.getMaxDelayDecrease())
	p.roundQueueDelay = min(p.roundQueueDelay, queueDelay)
	if now >= p.roundEndsAt {
		p.adjustWindow()
		p.startRound(now)
	}
	return queueDelay
}

func (p *path) addLossSample(lost bool) {
	p.loss.addSample(lost, lossSampleCount)
	p.roundPacketCount++
	if lost {
		p.roundLossCount++
	}
}

func (p *path) startRound(now time.Duration) {
	p.roundEndsAt, p.roundQueueDelay = now+p.smoothedRoundTrip, wire.Never
	p.roundPeakBytes, p.roundPacketCount, p.roundLossCount = 0, 0, 0
}

// adjustWindow shrinks the window if a queue stood throughout the round. The target allows for jitter,
// which grows with the delay of the link.
func (p *path) adjustWindow() {
	target := minQueueDelayTarget + p.minRoundTrip + 4*p.packetTime
	overflowing := p.roundPacketCount >= 16 && float64(p.roundLossCount) > congestionLossRate*float64(p.roundPacketCount)
	switch {
	case p.roundQueueDelay <= target && !overflowing:
		p.window = min(p.window+max(p.window/4, p.packetSize), p.getMaxWindow())
	case p.roundPeakBytes > p.getMinWindow(): // otherwise this link is not the cause
		p.window = max(min(p.window, p.roundPeakBytes)*3/4, p.getMinWindow())
	}
}
