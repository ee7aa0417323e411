package link

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// Path MTU discovery follows RFC 8899: padded probes, and black hole detection from losses. It needs no ICMP.
const (
	// baseMTU is BASE_PLPMTU, with IP headers. Every path is assumed to carry it.
	baseMTU = record.MinMTU
	// mtuResolution ends a search.
	mtuResolution = 64
	// maxMTUProbeCount is MAX_PROBES. It is one more than the RFC's default, for 20% loss.
	maxMTUProbeCount = 4
	// blackHoleLossCount large packets that are lost while later small ones arrive return a link to baseMTU.
	// At 20% loss, chance does that once in 2,000 packets, which only a slow link sends rarely enough.
	blackHoleLossCount     = 4
	fastBlackHoleLossCount = 8
	// congestedBlackHoleLossCount applies on a path with a long queue, which drops packets in runs.
	congestedBlackHoleLossCount = 10
	// mtuRaiseInterval is PMTU_RAISE_TIMER. Only a link that carries large packets searches again.
	mtuRaiseInterval = 10 * time.Minute
	// mtuPartnerCount links must agree that the access link does not carry its stated MTU.
	mtuPartnerCount = 2
	// minMTUMeasurementInterval limits the measurements that one neighbor can cause without a decrease of the MTU.
	minMTUMeasurementInterval = time.Hour
)

func getMTULimit(stated record.LinkClass) int { return min(stated.MTU, maxFragmentStride) }

// mtuMeter measures the MTU of the access link. New links start from it and from the remote peer's, without probes of their own.
type mtuMeter struct {
	size       int
	peak       int // the largest result so far; below it, the measurement is repeated sooner
	isMeasured bool
	searchAt   time.Duration
	partnerMTU int  // the largest MTU that a partner has claimed; one that claims more is worth another measurement
	isHinted   bool // a black hole has caused the measurement that is due or in progress
	// The measurement in progress: the link that is searching, those that have finished, and their largest result.
	link     *Link
	partners []*Link
	largest  int
}

func newMTUMeter(stated record.LinkClass) mtuMeter {
	m := mtuMeter{size: getMTULimit(stated), searchAt: distantPast}
	if stated.MTU == (record.LinkClass{}).WithDefaults().MTU {
		m.size = baseMTU
	}
	return m
}

// mtuHint is the last black hole of one link that caused a measurement. size is the MTU at that time, or 0 if there was none.
type mtuHint struct {
	receivedAt time.Duration
	size       int
}

// pathMTU is the state of path MTU discovery on one link.
type pathMTU struct {
	// reducedSize is the size that probes have confirmed since a black hole, or 0 if there was none.
	reducedSize int
	raiseAt     time.Duration
	search      *mtuSearch
	// lostSizes holds the sizes of lost packets for which no later packet of that size has been acknowledged.
	lostSizes []int32
	// timeoutCount counts the large packets that have timed out since one was acknowledged.
	timeoutCount int
	// needsShortPing asks for a packet without data, whose acknowledgement shows whether only large packets are lost.
	needsShortPing bool
}

// mtuSearch is a binary search for a size from confirmed to limit.
type mtuSearch struct {
	confirmed, limit     int
	hasFailed            bool // limit is just below a size that was lost
	probeSize, lossCount int
	probeNumber          uint64
}

func (e *Endpoint) advanceMTUMeasurement(now time.Duration) {
	a := &e.access
	m := &a.mtu
	// Probes would distort a train, and must not fill an uplink whose rate is unknown.
	if m.link != nil && m.link.IsOpen() || a.uplink.train != nil || !a.isDue(now, m.searchAt) || len(e.bySerial) == 0 {
		return
	}
	if e.postponeForReservation(now) {
		return
	}
	if m.searchAt == distantPast && m.size > baseMTU || m.isMeasured && !m.isHinted && a.isBusy(now) {
		m.searchAt = now + e.addJitter(verificationDelay)
		a.wakeAt(m.searchAt)
		return
	}
	m.link = e.selectPartner(func(l *Link) float64 {
		if slices.Contains(m.partners, l) {
			return 0
		}
		return float64(l.claims.remote.MTU-baseMTU+mtuResolution) * float64(l.claims.remote.Downlink)
	})
	switch {
	case m.link != nil: // the first probe is small, because large ones would take seconds on the links that lose them
		m.link.startMTUSearch(now, min(baseMTU+mtuResolution, m.link.getMTULimit()))
	case len(m.partners) > 0:
		e.finishMTUMeasurement(now, m.largest)
	default:
		a.wakeAt(now + minTrainHoldoff)
	}
}

// handleMTUResult takes the result of a search on l.
func (e *Endpoint) handleMTUResult(now time.Duration, l *Link, size int) {
	m := &e.access.mtu
	if m.link != l {
		return
	}
	m.link, m.partners, m.largest = nil, append(m.partners, l), max(m.largest, size)
	m.partnerMTU = max(m.partnerMTU, l.claims.remote.MTU)
	if size == l.getMTULimit() { // the remote peer's limit says nothing about larger sizes
		m.largest = max(m.largest, m.size)
	}
	if m.largest == getMTULimit(e.config.Session.Link) || len(m.partners) >= mtuPartnerCount {
		e.finishMTUMeasurement(now, m.largest)
	}
	e.access.wakeAt(m.searchAt)
}

func (e *Endpoint) finishMTUMeasurement(now time.Duration, size int) {
	a := &e.access
	interval, peak := e.addJitter(e.getRoutineInterval()), max(a.mtu.peak, size)
	if size < peak {
		if interval = mtuRaiseInterval; a.estimate.IsMetered {
			interval = minMTUMeasurementInterval
		}
	}
	a.mtu = mtuMeter{size: size, peak: peak, isMeasured: true, searchAt: now + interval, partnerMTU: a.mtu.partnerMTU}
	a.scheduleSave(now)
	e.updateAccess(now)
}

// reportBlackHole makes both ends measure their access links, so that their other links need not find it one by one.
func (l *Link) reportBlackHole(now time.Duration) {
	for range 2 {
		l.sendPadded(now, append(l.endpoint.plaintext[:0], frameBlackHole), 0)
	}
	l.handleBlackHole(now)
}

// handleBlackHole takes the notice that large packets of the remote peer do not arrive. A peer that sends no large
// packets would otherwise never learn that its MTU has shrunk.
func (l *Link) handleBlackHole(now time.Duration) {
	a := &l.endpoint.access
	// The notice of one neighbor may concern its own access link, so it must not use up those of the others.
	isNewHint := l.mtuHint.size == 0 || a.mtu.size < l.mtuHint.size || now-l.mtuHint.receivedAt >= minMTUMeasurementInterval
	if a.mtu.size > baseMTU && l.IsInitiator() && isNewHint && !a.mtu.isHinted {
		l.mtuHint, a.mtu.isHinted, a.mtu.searchAt = mtuHint{now, a.mtu.size}, true, now
		a.wakeAt(now)
		// The measurement takes dozens of round trips, during which the other links would lose their large packets.
		if now-l.endpoint.downlink.largeArrivedAt > l.RetransmitTimeout() {
			a.mtu.peak, a.mtu.size = max(a.mtu.peak, a.mtu.size), baseMTU
			l.endpoint.updateAccess(now)
		}
	}
}

func (l *Link) getMTULimit() int {
	return min(getMTULimit(l.endpoint.config.Session.Link), getMTULimit(l.Certificate().Link))
}

// computePacketSize returns the path MTU.
func (l *Link) computePacketSize() int {
	size := min(l.endpoint.access.estimate.MTU, l.claims.remote.MTU)
	if l.mtu.reducedSize > 0 {
		return min(size, l.mtu.reducedSize)
	}
	return size
}

func (l *Link) startMTUSearch(now time.Duration, firstSize int) {
	l.mtu.search = &mtuSearch{confirmed: baseMTU, limit: l.getMTULimit(), probeSize: firstSize}
	if firstSize == baseMTU {
		l.finishMTUSearch(now)
		return
	}
	l.sendMTUProbe(now)
}

// sendMTUProbe follows the probe with a ping, so that its loss shows in an acknowledgement and needs no timer.
func (l *Link) sendMTUProbe(now time.Duration) {
	s := l.mtu.search
	s.probeNumber = l.sendPadded(now, l.endpoint.plaintext[:0], s.probeSize)
	l.Probe()
}

func (l *Link) checkMTUProbe(now time.Duration, a *acknowledgement) {
	s := l.mtu.search
	if s == nil || a.largest < s.probeNumber {
		return
	}
	switch {
	case a.contains(s.probeNumber):
		s.confirmed = s.probeSize
	case s.lossCount+1 < maxMTUProbeCount:
		s.lossCount++
		l.sendMTUProbe(now)
		return
	default:
		if !s.hasFailed && l.mtu.reducedSize > 0 {
			l.reportBlackHole(now)
		}
		s.limit, s.hasFailed = s.probeSize-1, true
	}
	if s.confirmed == s.limit || s.hasFailed && s.limit-s.confirmed < mtuResolution {
		l.finishMTUSearch(now)
		return
	}
	if s.probeSize, s.lossCount = s.limit, 0; s.hasFailed {
		s.probeSize = (s.confirmed + s.limit + 1) / 2 / mtuUnit * mtuUnit
	}
	l.sendMTUProbe(now)
}

func (l *Link) finishMTUSearch(now time.Duration) {
	s := l.mtu.search
	if l.mtu = (pathMTU{}); s.hasFailed {
		l.mtu.reducedSize, l.mtu.raiseAt = s.confirmed, now+mtuRaiseInterval
	}
	l.applyEstimates(now)
	l.endpoint.handleMTUResult(now, l, s.confirmed)
}

// recordSizeAcknowledged refutes the losses of packets of at most size bytes.
func (l *Link) recordSizeAcknowledged(size int32) {
	if m := &l.mtu; size > baseMTU {
		m.timeoutCount, m.lostSizes = 0, slices.DeleteFunc(m.lostSizes, func(lost int32) bool { return lost <= size })
	}
}

// recordSizeLost takes a packet that is missing from an acknowledgement of only smaller ones.
func (l *Link) recordSizeLost(size int32) {
	if m := &l.mtu; size > baseMTU && int(size) <= l.path.packetSize && len(m.lostSizes) < max(congestedBlackHoleLossCount, xBH) {
		m.lostSizes = append(m.lostSizes, size)
	}
}

func (l *Link) recordSizeTimedOut(size int32) {
	if m := &l.mtu; size > baseMTU {
		if m.timeoutCount++; m.timeoutCount >= blackHoleLossCount/2 {
			m.needsShortPing, l.sender.pingPending = true, true
		}
	}
}

// checkPathMTU runs after each acknowledgement. largestSize is that of the largest packet that it has settled.
func (l *Link) checkPathMTU(now time.Duration, a *acknowledgement, largestSize int32) {
	l.checkMTUProbe(now, a)
	m, oldSize := &l.mtu, l.path.packetSize
	claimedSize := min(l.endpoint.access.estimate.MTU, l.claims.remote.MTU)
	lossLimit, isCongested := blackHoleLossCount, l.path.peakRoundTrip > 3*l.path.minRoundTrip+minStandingDelay
	if isCongested {
		lossLimit = congestedBlackHoleLossCount
	} else if !l.endpoint.isSlow() && !l.claims.remote.IsSlow() {
		lossLimit = fastBlackHoleLossCount
	}
	if xBH > 0 {
		lossLimit = max(lossLimit, min(int(blackHoleLossCount*l.endpoint.GetLossBurstFactor()*xBF), xBH))
	}
	switch {
	case len(m.lostSizes) >= lossLimit:
		*m = pathMTU{reducedSize: baseMTU}
		m.raiseAt = now
		if l.applyEstimates(now); isCongested { // probes would be slow, and chance does not explain so many losses
			l.reportBlackHole(now)
		} else {
			l.startMTUSearch(now, oldSize)
		}
	case m.search == nil && !isCongested && oldSize < claimedSize && now >= m.raiseAt && int(largestSize) > oldSize*3/4:
		l.startMTUSearch(now, claimedSize)
	}
}

// splitFrame replaces the first frame of queue, which no longer fits a packet, by a message of kindFrame
// that holds its encoding. The fragments of that message fit baseMTU, so they are never split again.
func (l *Link) splitFrame(queue *frameQueue) {
	oversized := queue.pop()
	encoded, stride := appendFrame(nil, oversized), baseMTU-maxPacketOverhead-maxFragmentFrameOverhead
	l.finishFrame(oversized)
	l.sender.lastMessageNumber++
	for index, data := range slices.Backward(slices.Collect(slices.Chunk(encoded, stride))) {
		l.accountQueuedBytes(oversized.priority, len(data)+frameAccountingSize)
		queue.pushFront(&frame{
			kind: kindFrame, encodedKind: kindFrame, priority: oversized.priority, number: l.sender.lastMessageNumber, body: data,
			messageSize: int32(len(encoded)), stride: int32(stride), index: int32(index), expiresAt: oversized.expiresAt,
		})
	}
}
