package link

import (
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
	// An uplink that carries busyShare of its estimate may be faster. If no neighbor can show that with a train,
	// the estimate is uplinkHeadroom times what it carries.
	busyShare      = 0.85
	uplinkHeadroom = 1.25
	// With minAggregateLinkCount links, a full uplink shows more than a train, whose receiver may have overstated its downlink.
	minAggregateLinkCount = 32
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
}

// addSample returns by how much delay exceeds the least recent one.
func (b *baseDelay) addSample(now time.Duration, delay uint16) time.Duration {
	switch {
	case !b.isKnown || now >= b.periodEnd+time.Hour:
		*b = baseDelay{[2]uint16{delay, delay}, true, now + baseDelayPeriod}
	case now >= b.periodEnd: // the first packet after an idle time may already be queued, so the old minimum still counts
		drift := convertToTimestamp((now - b.periodEnd) / maxClockDriftDivisor)
		b.minima, b.periodEnd = [2]uint16{delay, b.minima[0] + drift}, now+baseDelayPeriod
	case int16(delay-b.minima[0]) < 0:
		b.minima[0] = delay
	}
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
	rate, previous := Rate(float64(m.byteCount)/(now-m.startedAt).Seconds()), m.previous
	*m = throughputMeter{startedAt: now, previous: rate}
	return min(rate, previous)
}

// isBusy reports whether a routine measurement would delay the traffic on a slow link.
func (a *access) isBusy(now time.Duration) bool {
	m := &a.downlink.throughput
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
	t := &m.throughput
	if size >= minTimestampedSize {
		if t.closeCount++; now-t.lastAt > m.rate.ComputeTransmitTime(size)/closePacketSpeedup {
			t.closeCount = 0
		}
	}
	if t.lastAt = now; t.closeCount >= closePacketCount-1 && m.isFaded() {
		e.requestRateRound(now, m)
	}
	if rate := min(t.addPacket(now, size), m.limit); rate >= minRaiseRatio*m.rate {
		e.setRate(now, m, rate)
	}
}

// recordDeparture notes an acknowledged packet, and lets the estimate of a fully used uplink grow.
func (e *Endpoint) recordDeparture(now time.Duration, size int) {
	m := &e.access.uplink
	size = int(float64(size) / (1 - min(e.LossRate(), maxRandomLossRate)))
	m.queue.byteCount += size
	rate := m.throughput.addPacket(now, size)
	if rate < busyShare*m.rate || m.rate == m.limit || m.queue.delayedCount > 0 {
		return
	}
	if m.partnerLimit > 0 || e.access.estimate.IsPublic && len(e.bySerial) >= minAggregateLinkCount {
		e.setRate(now, m, uplinkHeadroom*min(rate, m.rate))
	} else if m.isFaded() {
		e.requestRateRound(now, m)
	}
}

// recordLoss starts a round after losses that only an overflowing queue explains. A short queue adds no measurable delay.
func (e *Endpoint) recordLoss(now time.Duration, m *rateMeter, isLost bool) {
	if m.loss.addSample(isLost, lossSampleCount); isLost && m.loss.total >= lossSampleCount/2 &&
		m.loss.getRate() > congestionLossRate {
		m.loss = lossEstimator{}
		e.requestRateRound(now, m)
	}
}

// recordUplinkDelay takes the queueing delay of an acknowledged packet. The queue that an earlier, higher rate has
// left is no evidence against the current one.
func (e *Endpoint) recordUplinkDelay(now time.Duration, l *Link, sentAt, delay time.Duration) {
	m := &e.access.uplink
	if q := &m.queue; sentAt < q.loweredAt+delay {
		q.confirmedDelay = max(q.confirmedDelay, delay)
	}
	e.recordQueueDelay(now, m, l, delay)
}

// recordQueueDelay takes the queueing delay of one packet of l, in the direction of m.
func (e *Endpoint) recordQueueDelay(now time.Duration, m *rateMeter, l *Link, delay time.Duration) {
	if !l.isRepresentative() {
		return
	}
	if m.direction == directionDown {
		e.detectSharing(now, delay)
	}
	q := &m.queue
	packetTime := m.rate.ComputeTransmitTime(l.path.packetSize)
	isDelayed := delay > minStandingDelay+l.path.minRoundTrip+2*packetTime
	if !isDelayed && q.delayedCount > 0 && l.openedAt > q.startedAt-minBaseDelayAge && now-l.openedAt < baseDelayPeriod {
		return // the least delay of this link may include the queue
	}
	// Jitter grows with the delay of the path.
	copy(q.recentDelays[1:], q.recentDelays[:])
	q.recentDelays[0] = delay - min(l.path.minRoundTrip/4, 2*l.path.roundTripVariation)
	if hasDrained := now-q.lastAt > q.lastDelay; !isDelayed || hasDrained {
		q.delayedCount, q.confirmAt = 0, wire.Never
	}
	if q.lastAt, q.lastDelay = now, delay; !isDelayed {
		q.confirmedDelay = 0
		return
	}
	if q.delayedCount++; q.delayedCount == 1 {
		q.startedAt, q.byteCount = now, 0
	}
	if q.delayedCount >= minDelayedCount && q.confirmAt == wire.Never && delay > 2*q.confirmedDelay && m.isOverestimated() {
		if len(e.bySerial) == 1 { // nothing shows which end has the queue
			q.confirmedDelay = delay
			e.requestRateRound(now, m)
			return
		}
		q.confirmAt = now + e.probeForQueue(l)
		e.access.wakeAt(q.confirmAt)
	}
}

// getQueuedRate returns the rate during the run of delayed packets.
func (q *queueDetector) getQueuedRate() Rate {
	return Rate(float64(q.byteCount) / max(q.lastAt-q.startedAt, timestampUnit).Seconds())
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
// program fills the queue, so a round follows.
func (e *Endpoint) confirmQueue(now time.Duration, m *rateMeter) {
	a, q := &e.access, &m.queue
	if !a.isDue(now, q.confirmAt) {
		return
	}
	if q.confirmAt = wire.Never; !m.isOverestimated() {
		return
	}
	rate := q.getQueuedRate()
	// A fade hits both directions, and the evidence for the uplink waits in the queue of the downlink.
	if m.direction == directionDown && rate < m.rate/4 && rate < a.uplink.rate {
		e.lowerRate(now, &a.uplink, rate/2, q.lastDelay)
	}
	if m.direction == directionUp && rate < m.rate/4 {
		e.requestRateRound(now, &a.downlink)
	}
	e.lowerRate(now, m, rate, q.lastDelay)
}

// lowerRate discards the round in progress, whose samples predate the queue, and starts one when the queue may have drained.
func (e *Endpoint) lowerRate(now time.Duration, m *rateMeter, rate Rate, queueDelay time.Duration) {
	m.round, m.roundAt = nil, wire.Never
	m.queue.loweredAt, m.queue.confirmAt, m.queue.confirmedDelay, m.queue.delayedCount = now, wire.Never, queueDelay, 0
	if m.isStated && !m.isMeasured {
		m.peak = m.limit
	}
	e.setRate(now, m, rate)
	e.requestRateRound(now+queueDelay, m)
}
