package link

import (
	"cmp"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// baseDelayPeriod is how long a minimum of the one-way delay is kept, at least. It bounds the effect of clock drift.
	baseDelayPeriod = time.Minute
	// A queue may have grown for minBaseDelayAge before a run of delayed packets.
	minBaseDelayAge = 5 * time.Second
	// maxClockDriftDivisor: two clocks drift apart by at most 1 part in this many.
	maxClockDriftDivisor = 5000

	// A throughput window has at least minWindowPacketCount packets, and lasts at least minWindowDuration.
	minWindowPacketCount = 6
	minWindowDuration    = 100 * time.Millisecond
	// minRaiseRatio keeps rounding errors from changing an estimate.
	minRaiseRatio = 1.05
	// A link that carries less than idleShare of its rate is idle.
	idleShare = 0.05
	// closePacketCount packets in a row, each at closePacketSpeedup times the estimate, suggest that a fade has ended.
	closePacketCount   = 3
	closePacketSpeedup = 4
	// maxRandomLossRate is the highest loss rate that a sender makes up for.
	maxRandomLossRate = 0.3

	// minStandingDelay is the least queueing delay that counts as a sign of overload.
	// It is above the scheduling delays of a busy host.
	minStandingDelay = 200 * time.Millisecond
	// After minDelayedCount delayed packets in a row, queueProbeCount links are probed to find out whose queue it is.
	minDelayedCount = 6
	queueProbeCount = 4
	// Loss is common to all links if minCommonLossCount packets are lost while no link delivers refutingRunLength in a row.
	minCommonLossCount = 24
	refutingRunLength  = 8
	// No packet leaves a queue sooner after another than its rate allows, so close packets show that a delay is that of
	// a longer route. A host or a radio can bunch packets too, so pairRateRank pairs must agree, each less pairGapAllowance.
	pairRateRank     = 2
	pairGapAllowance = 5 * time.Millisecond
	// A queue that outlasts a lower rate by maxDrainDuration is another program's.
	maxDrainDuration = 30 * time.Second
	// recentDelayCount packets make up Endpoint.GetDownlinkQueueDelay. Their minimum removes most jitter.
	recentDelayCount = 4
)

// baseDelay tracks the least one-way delay in one direction of a link. Delays include the offset between the two
// clocks, in timestampUnit, modulo 2^16.
type baseDelay struct {
	minima    [2]uint16 // of the current and the previous period
	isKnown   bool
	periodEnd time.Duration
	// distrustedUntil ends the current run of implausibly low samples, or is 0 if there is none.
	distrustedUntil time.Duration
}

// addSample returns by how much delay exceeds the least recent one. No delay can fall by more than maxDecrease:
// such a sample has wrapped, and is ignored. If such samples last, one of the clocks has stopped for a while.
func (b *baseDelay) addSample(now time.Duration, delay uint16, maxDecrease time.Duration) time.Duration {
	if !b.isKnown || b.computeExcess(delay) >= -maxDecrease {
		b.distrustedUntil = 0
	} else if b.distrustedUntil = cmp.Or(b.distrustedUntil, now+minBaseDelayAge); now < b.distrustedUntil {
		return 0
	}
	switch {
	case !b.isKnown || now >= b.periodEnd+time.Hour:
		*b = baseDelay{minima: [2]uint16{delay, delay}, isKnown: true, periodEnd: now + baseDelayPeriod}
	case now >= b.periodEnd: // the first packet after an idle time may already be queued, so the old minimum still counts
		drift := convertToTimestamp((now - b.periodEnd) / maxClockDriftDivisor)
		b.minima, b.periodEnd = [2]uint16{delay, b.minima[0] + drift}, now+baseDelayPeriod
	case int16(delay-b.minima[0]) < 0:
		b.minima[0] = delay
	}
	return b.computeExcess(delay)
}

func (b *baseDelay) computeExcess(delay uint16) time.Duration {
	return time.Duration(max(int16(delay-b.minima[0]), int16(delay-b.minima[1]))) * timestampUnit
}

// throughputMeter measures the rate of a stream of packets in consecutive windows.
type throughputMeter struct {
	startedAt              time.Duration
	byteCount, packetCount int
	previous               Rate
	lastAt                 time.Duration
	closeCount             int // consecutive large packets that have followed their predecessors too closely for the estimate
}

// addPacket returns the lower rate of the last two windows when one ends, and otherwise 0. A process that
// reads a backlog from its socket inflates only one window.
func (m *throughputMeter) addPacket(now time.Duration, size int) Rate {
	m.byteCount += size
	if m.packetCount++; m.packetCount < minWindowPacketCount || (now-m.startedAt).Abs() < minWindowDuration {
		return 0
	}
	rate, previous := computeRate(m.byteCount, (now-m.startedAt).Abs()), m.previous
	*m = throughputMeter{startedAt: now, previous: rate}
	return min(rate, previous)
}

// isBusy reports whether a routine measurement would delay the traffic on a slow link.
func (a *access) isBusy(now time.Duration) bool {
	m := &a.arrivals
	return a.estimate.IsSlow() && m.previous > idleShare*a.downlink.rate && now-m.startedAt < verificationDelay
}

// queueDetector notices a queue that stands in one direction of this peer's own access link. Such a queue delays the
// packets of all links, so one prompt packet refutes it. While it stands, the link runs at its full rate.
type queueDetector struct {
	// The run of delayed packets.
	startedAt, lastAt       time.Duration
	delayedCount, byteCount int
	lastDelay               time.Duration
	// confirmedDelay is the delay at which the run last lowered the estimate. Trains have measured the rate since,
	// so if the queue is another program's, it has no further effect until it doubles.
	confirmedDelay       time.Duration
	confirmAt, loweredAt time.Duration
	// pairRates holds the highest rates between two packets of the run, in descending order. Only the downlink has them.
	pairRates [pairRateRank]Rate

	// lossCount counts the lost packets since a link last delivered refutingRunLength in a row.
	lossCount int

	recentDelays [recentDelayCount]time.Duration
}

func newQueueDetector() queueDetector {
	return queueDetector{confirmAt: wire.Never, loweredAt: distantPast}
}

// GetDownlinkQueueDelay returns the delay that a standing queue has lately added to the packets that arrive,
// whether this peer's traffic or another program's fills it. It is 0 without recent packets.
func (e *Endpoint) GetDownlinkQueueDelay() time.Duration {
	q := &e.access.downlink.queue
	return max(min(q.recentDelays[0], q.recentDelays[1], q.recentDelays[2], q.recentDelays[3])-(e.now-q.lastAt), 0)
}

// getDrainingDelay returns the delay of a queue that has lately lowered the estimate and still stands, or 0.
func (q *queueDetector) getDrainingDelay(now time.Duration) time.Duration {
	if q.confirmedDelay == 0 || now-q.loweredAt > maxDrainDuration {
		return 0
	}
	return max(q.lastDelay, q.confirmedDelay)
}

// GetFadeDelay returns what the queues that a fade has left in both directions add to a round trip, or 0.
func (e *Endpoint) GetFadeDelay() time.Duration {
	return e.access.uplink.queue.getDrainingDelay(e.now) + e.access.downlink.queue.getDrainingDelay(e.now)
}

// IsRecoveringFromFade reports whether a queue has lately made this peer slow. Its links then seem dead,
// and replacing them would only lengthen the queues.
func (e *Endpoint) IsRecoveringFromFade() bool {
	a := &e.access
	return min(a.uplink.rate, a.downlink.rate).Kbit() < MaxSlowKbit &&
		e.now-max(a.uplink.queue.loweredAt, a.downlink.queue.loweredAt) < maxDrainDuration
}

// isOverloaded reports whether handshakes would take what a faded relay needs for its own orders. The whole fleet
// still has its address. A peer with few links may need the new one.
func (e *Endpoint) isOverloaded() bool {
	return e.IsRecoveringFromFade() && e.access.uplink.peak >= minRelayRate && len(e.bySerial) > queueProbeCount
}

// recordArrival raises the downlink estimate to a rate at which packets have really arrived.
func (e *Endpoint) recordArrival(now time.Duration, size int) {
	a := &e.access
	m := &a.downlink
	t := &a.arrivals
	if size >= minTimestampedSize {
		if t.closeCount++; now-t.lastAt > m.rate.ComputeTransmitTime(size)/closePacketSpeedup {
			t.closeCount = 0
		}
	}
	if t.lastAt = now; t.closeCount >= closePacketCount-1 && m.isFaded() {
		m.mayBeTooLow = true
		e.requestTrain(max(now, m.finishedAt+m.holdoff), m)
	}
	e.recordLowerBound(now, m, t.addPacket(now, size), minRaiseRatio)
}

// recordDeparture notes an acknowledged packet.
func (e *Endpoint) recordDeparture(size int) {
	e.access.uplink.queue.byteCount += int(float64(size) / (1 - min(e.LossRate(), maxRandomLossRate)))
}

// recordLoss takes the outcome of a packet of l. It questions the estimate after losses that only an overflowing
// queue explains, since a short queue adds no measurable delay.
func (e *Endpoint) recordLoss(now time.Duration, m *rateMeter, l *Link, isLost bool) {
	if !l.isRepresentative() {
		return
	}
	if m.direction == directionUp {
		e.access.growth.loss.addSample(isLost, lossSampleCount)
	} else if isLost {
		e.access.saturation.recordLoss(l)
	}
	runLength := &l.path.deliveredRunLengths[m.direction]
	if *runLength++; isLost {
		*runLength = 0
		m.queue.lossCount++
	} else if *runLength == refutingRunLength {
		*runLength, m.queue.lossCount = 0, 0
	}
	if m.loss.addSample(isLost, lossSampleCount); m.queue.lossCount >= minCommonLossCount && m.loss.getRate() > congestionLossRate {
		m.queue.lossCount = 0
		e.requestVerification(now, m)
	}
}

// requestVerification lets trains decide about a sign of overload that may be a neighbor's.
func (e *Endpoint) requestVerification(now time.Duration, m *rateMeter) {
	if e.access.hasBacklogSince(now) {
		return
	}
	if m.isVerified && now-m.verifiedAt >= minFadeCheck {
		e.startVerification(m)
		e.requestTrain(now, m)
	} else if !m.isVerified && m.refutationCount >= maxRefutationCount {
		e.requestTrain(now, m)
	}
	m.hasOverloadEvidence = true
}

// recordUplinkDelay takes the queueing delay of an acknowledged packet. The queue that an earlier, higher rate has
// left is no evidence against the current one.
func (e *Endpoint) recordUplinkDelay(now time.Duration, l *Link, sentAt, delay time.Duration) {
	m := &e.access.uplink
	if q := &m.queue; sentAt < q.loweredAt+delay {
		q.confirmedDelay = max(q.confirmedDelay, delay)
	}
	e.recordQueueDelay(now, m, l, delay)
	e.growUplink(now, l, sentAt, delay)
}

// recordQueueDelay takes the queueing delay of one packet of l, in the direction of m.
func (e *Endpoint) recordQueueDelay(now time.Duration, m *rateMeter, l *Link, delay time.Duration) {
	if !l.isRepresentative() {
		return
	}
	if m.direction == directionDown {
		// The requests for earlier packets may have waited as long in the uplink, since a fade hits both directions.
		e.downlink.drainedAt = max(e.downlink.drainedAt, now-2*delay)
		e.downlink.recordQueueWait(delay)
		e.detectSharing(now, delay)
	}
	q := &m.queue
	packetTime := m.rate.ComputeTransmitTime(l.path.packetSize)
	isDelayed := delay > minStandingDelay+l.path.minRoundTrip+2*packetTime
	// The least delay of a new link may include the queue, but only as much of it as its least round trip does.
	mayHideQueue := l.openedAt > q.startedAt-minBaseDelayAge && now-l.openedAt < baseDelayPeriod &&
		delay+l.path.minRoundTrip+minStandingDelay > q.lastDelay
	if !isDelayed && q.delayedCount > 0 && mayHideQueue {
		return
	}
	copy(q.recentDelays[1:], q.recentDelays[:])
	q.recentDelays[0] = delay - l.path.getJitter()
	if hasDrained := now-q.lastAt > q.lastDelay; !isDelayed || hasDrained {
		q.delayedCount, q.confirmAt = 0, wire.Never
	}
	if q.lastAt, q.lastDelay = now, delay; !isDelayed {
		q.confirmedDelay = 0
		return
	}
	if q.delayedCount++; q.delayedCount == 1 {
		q.startedAt, q.byteCount, q.pairRates = now, 0, [pairRateRank]Rate{}
	}
	if q.delayedCount >= minDelayedCount && q.confirmAt == wire.Never && delay > 2*q.confirmedDelay && m.isOverestimated() {
		if len(e.bySerial) == 1 { // nothing shows which end has the queue
			q.confirmedDelay = delay
			e.requestVerification(now, m)
			return
		}
		q.confirmAt = now + e.probeForQueue(l)
		e.access.wakeAt(q.confirmAt)
	}
}

// getQueuedRate returns the rate during the run of delayed packets.
func (q *queueDetector) getQueuedRate() Rate {
	return max(Rate(float64(q.byteCount)/max(q.lastAt-q.startedAt, timestampUnit).Seconds()), q.pairRates[pairRateRank-1])
}

// recordPair takes a packet of size bytes that has arrived gap after the previous one.
func (q *queueDetector) recordPair(size int, gap time.Duration) {
	rate := computeRate(size, gap+pairGapAllowance)
	for index := range q.pairRates {
		q.pairRates[index], rate = max(q.pairRates[index], rate), min(q.pairRates[index], rate)
	}
}

func (m *rateMeter) isOverestimated() bool {
	return m.rate > agreementRatio*max(m.queue.getQueuedRate(), minRate)
}

// probeForQueue probes other links than delayed, and returns the time within which a prompt answer is almost certain.
func (e *Endpoint) probeForQueue(delayed *Link) time.Duration {
	roundTrip := delayed.path.minRoundTrip
	for index := range queueProbeCount {
		l := e.selectPartner(func(l *Link) float64 {
			if l == delayed || l.sender.pingPending {
				return 0
			}
			return float64(l.claims.remote.Uplink) / l.path.minRoundTrip.Seconds()
		})
		if l == nil {
			break
		}
		if l.Probe(); index == 0 || l.path.minRoundTrip < roundTrip {
			roundTrip = l.path.minRoundTrip
		}
	}
	return minStandingDelay + 4*roundTrip
}

// confirmQueue lowers the estimate to the rate of a queue that no probe has refuted. That is too low if another
// program fills the queue, so a train follows.
func (e *Endpoint) confirmQueue(now time.Duration, m *rateMeter) {
	a, q := &e.access, &m.queue
	if !a.isDue(now, q.confirmAt) {
		return
	}
	if q.confirmAt = wire.Never; m.isOverestimated() {
		e.handleFade(now, m, q.getQueuedRate(), q.lastDelay)
	}
}

// handleFade takes the rate of a queue that all links share.
func (e *Endpoint) handleFade(now time.Duration, m *rateMeter, rate Rate, queueDelay time.Duration) {
	a := &e.access
	if a.hasBacklogSince(now) {
		m.queue.delayedCount = 0
		return
	}
	// A fade hits both directions, and the evidence for the uplink waits in the queue of the downlink.
	if m.direction == directionDown && rate < m.rate/4 && rate < a.uplink.rate {
		e.lowerRate(now, &a.uplink, rate/2, queueDelay)
	}
	if m.direction == directionUp && rate < m.rate/4 {
		e.requestVerification(now, &a.downlink)
	}
	e.lowerRate(now, m, rate, queueDelay)
}

// lowerRate discards the train in progress, which may predate the queue, and starts one when the queue may have drained.
func (e *Endpoint) lowerRate(now time.Duration, m *rateMeter, rate Rate, queueDelay time.Duration) {
	m.queue.loweredAt, m.queue.confirmAt, m.queue.confirmedDelay, m.queue.delayedCount = now, wire.Never, queueDelay, 0
	m.train, m.trainAt, m.peak, m.hasSample = nil, now+queueDelay, max(m.peak, m.rate), true
	m.mayBeTooLow = true
	e.access.wakeAt(m.trainAt)
	e.setRate(now, m, rate)
}
