package link

import (
	"math"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// Two rates agree if they differ by less than agreementRatio, which covers the error of a train.
	agreementRatio = 1.2
	// Jitter alone spreads or compresses a train, and a radio's can far exceed its least round trip. So a short train
	// that exceeds the lower bound by jitterRatio is followed by longer ones, which aim for decisiveTrainDuration.
	jitterRatio           = 1.5
	decisiveTrainDuration = time.Second
	// An unverified rate is given up after maxRefutationCount trains below it.
	maxRefutationCount = 3
	// A paced train of which one part in droppedTrainRatio arrives shows a rate that is at least so many times too high.
	droppedTrainRatio = 3
	// overloadDeliveryRatio exceeds the sampling error between the loss estimates of the two directions. See isDroppedByOverload.
	overloadDeliveryRatio = 2
	// A train that reaches partnerLimitShare of the partner's own rate refutes nothing.
	partnerLimitShare = 0.6
	// Round trips below negligibleRoundTrip hardly affect the choice of a partner.
	negligibleRoundTrip = 20 * time.Millisecond
	// See scorePartner. Each train on a link divides its score by repeatPenalty.
	partnerWeight = 16
	repeatPenalty = 16

	// A stated rate is verified verificationDelay after the first link. Joining and catching up go first.
	verificationDelay = 20 * time.Second
	// The holdoff between trains starts at minTrainHoldoff. It doubles while the rate is unverified, and
	// otherwise grows by holdoffGrowth. A metered peer skips from maxMeteredHoldoff to its routine interval.
	minTrainHoldoff   = time.Second
	holdoffGrowth     = 16
	maxMeteredHoldoff = time.Minute
	// From manyLinkCount links on, a low estimate delays many peers, so the holdoff only doubles.
	manyLinkCount = 24
	// A rate below fadedShare of its peak is measured again after an eighth of the time that the fade has lasted.
	// The peak decays by peakDecay with each train, so that a lasting change ends this.
	fadedShare       = 0.5
	fadeCheckDivisor = 8
	minFadeCheck     = 10 * time.Second
	peakDecay        = 0.95
	// Without a cause, measurements are repeated at these mean intervals.
	routineInterval        = 6 * time.Hour
	meteredRoutineInterval = 48 * time.Hour

	// distantPast precedes every time of a driver, and can be subtracted from any.
	distantPast = -wire.Never / 2
)

type direction uint8

const (
	directionUp direction = iota
	directionDown
)

// rateMeter estimates the rate of one direction of the access link.
//
// A train or a delivery rate is only a lower bound, since the partner or the path may be slower. So either raises the
// estimate, and trains continue, ever more rarely, whatever the partners claim. Only a queue that all links
// share lowers a verified estimate (queue.go, saturation.go). A first guess is unverified, and so is a rate after the routine
// interval or heavy loss. Unless a train reaches it, it falls to the best lower bound.
type rateMeter struct {
	direction  direction
	rate, peak Rate
	// limit is the stated rate until a sample refutes that, and then ceiling, which no estimate exceeds.
	limit, ceiling       Rate
	isStated, isMeasured bool
	changedAt            time.Duration // of the last change by urgentRatio

	isVerified      bool
	verifiedAt      time.Duration
	lowerBound      Rate // the highest rate seen since the verification began; equal to rate after it
	hasSample       bool // a train of full length has contributed to lowerBound
	refutationCount int
	// hasOverloadEvidence says that more than a train without a sample speaks against an unverified rate.
	hasOverloadEvidence bool
	// droppedTrainCount counts the uplink trains that a queue may have dropped since one has passed. All but the first are paced.
	droppedTrainCount int
	// lostTrainCount counts the consecutive trains that gave no sample, although their partners might have raised the rate.
	lostTrainCount int
	// mayBeTooLow says that since the last train, a queue has lowered the rate or packets have arrived too fast for it.
	// Otherwise the trains of a faded link wait while it is busy.
	mayBeTooLow bool

	train                        *train
	trainAt, finishedAt, holdoff time.Duration
	maxPartnerScore              float64
	bestPartner                  uint32 // the serial number that has maxPartnerScore

	queue queueDetector
	loss  lossEstimator
}

// newRateMeter takes a stated rate as the first guess, unless it is the default of enrollment, which nobody has chosen.
func newRateMeter(d direction, statedKbit, defaultKbit float64, isCapped bool) rateMeter {
	limit := ConvertKbit(statedKbit)
	ceiling := limit
	if !isCapped {
		limit, ceiling = max(limit, minRate), max(limit, ConvertKbit(defaultKbit))
	}
	m := rateMeter{
		direction: d, rate: limit, limit: limit, ceiling: ceiling, isStated: statedKbit != defaultKbit,
		trainAt: wire.Never, finishedAt: distantPast, holdoff: minTrainHoldoff, queue: newQueueDetector(),
	}
	if !m.isStated {
		m.rate = initialRate
	}
	return m
}

// getLimit returns the limit that applies to a sample. Only one that exceeds the stated rate by more than its own error
// refutes it. Jitter can compress a train to half its length, but only this host can bunch the packets that leave its downlink.
func (m *rateMeter) getLimit(sample Rate) Rate {
	leastRate := computeRate(baseMTU, max(sample, minRate).ComputeTransmitTime(baseMTU)+pairGapAllowance)
	if sample > urgentRatio*m.limit || m.direction == directionDown && leastRate > agreementRatio*m.limit {
		return m.ceiling
	}
	return m.limit
}

// getPartnerRate returns the rate that the remote end of l claims for its part in a train.
// A downlink is seldom slower than its uplink, which may have been measured first.
func (m *rateMeter) getPartnerRate(l *Link) Rate {
	if m.direction == directionUp {
		return max(l.claims.remote.Downlink, l.claims.remote.Uplink)
	}
	return l.claims.remote.Uplink
}

func (m *rateMeter) hasFirstGuess() bool { return m.isStated || m.isMeasured }

func (m *rateMeter) isVerifying() bool { return m.hasFirstGuess() && !m.isVerified }

func (m *rateMeter) isFaded() bool { return m.rate < fadedShare*m.peak }

// setRate makes rate the verified estimate.
func (e *Endpoint) setRate(now time.Duration, m *rateMeter, rate Rate) {
	a, oldRate := &e.access, m.rate
	if m.rate = max(rate, minRate); agreementRatio*m.rate > m.limit {
		m.rate = m.limit
	}
	if !m.isMeasured {
		a.scheduleSave(now)
	}
	m.isMeasured, m.isVerified, m.verifiedAt, m.lowerBound, m.peak = true, true, now, m.rate, max(m.peak, m.rate)
	if max(m.rate, oldRate) > urgentRatio*min(m.rate, oldRate) {
		m.holdoff, m.changedAt = minTrainHoldoff, now
	}
	for _, other := range a.listMeters() {
		if m.rate > urgentRatio*oldRate && other.isFaded() { // a fade ends in both directions
			e.requestTrain(now, other)
		}
	}
	e.updateAccess(now)
}

// recordLowerBound takes a rate that the link has carried. It raises an estimate that it exceeds by minRatio.
func (e *Endpoint) recordLowerBound(now time.Duration, m *rateMeter, rate, minRatio Rate) {
	if m.getLimit(rate) > m.limit {
		// A short queue drops an uplink train, so a refuted downlink rate also lets a backlogged uplink grow.
		m.limit, e.access.uplink.limit = m.ceiling, e.access.uplink.ceiling
	}
	if rate > minRatio*m.rate && m.rate < m.limit {
		e.setRate(now, m, rate)
	} else if !m.isVerified {
		m.lowerBound = max(m.lowerBound, rate)
	}
}

// startVerification withdraws the evidence for the estimate of m. The best partners go first again,
// however often they have served: three trains to distant ones would refute a true estimate.
func (e *Endpoint) startVerification(m *rateMeter) {
	for l := range e.Links() {
		l.path.trainCounts[m.direction] = 0
	}
	m.isVerified, m.hasSample, m.lowerBound, m.refutationCount, m.holdoff = false, false, 0, 0, minTrainHoldoff
	m.hasOverloadEvidence, m.droppedTrainCount = false, 0
}

// requestTrain schedules a train for startAt, unless one is due earlier.
func (e *Endpoint) requestTrain(startAt time.Duration, m *rateMeter) {
	m.trainAt = min(m.trainAt, max(startAt, m.finishedAt+minTrainHoldoff))
	e.access.wakeAt(m.trainAt)
}

// considerPartner schedules the measurements that a new link, or a new claim on it, makes worthwhile.
func (e *Endpoint) considerPartner(now time.Duration, l *Link) {
	a := &e.access
	for _, m := range a.listMeters() {
		if l.Certificate().Serial == m.bestPartner { // it may have corrected its claim
			m.maxPartnerScore = min(m.maxPartnerScore, m.scorePartner(l))
		}
		switch {
		case m.train != nil:
			continue
		case m.finishedAt == distantPast && m.hasFirstGuess():
			if m.trainAt == wire.Never {
				m.trainAt = now + e.addJitter(verificationDelay)
			}
		case !m.isMeasured && l.openedAt > m.finishedAt && !m.isStated, m.isPromisingPartner(l):
			m.recordPartner(l, m.scorePartner(l)/urgentRatio)
			e.requestTrain(now, m)
		}
		a.wakeAt(m.trainAt)
	}
	if m := &a.mtu; m.partnerMTU > 0 && min(l.claims.remote.MTU, l.getMTULimit()) > max(m.partnerMTU, m.size) {
		m.searchAt, m.partnerMTU = min(m.searchAt, now+verificationDelay), l.claims.remote.MTU
	}
	a.wakeAt(min(a.mtu.searchAt, a.nat.testAt))
}

func (m *rateMeter) recordPartner(l *Link, score float64) {
	if score > m.maxPartnerScore {
		m.maxPartnerScore, m.bestPartner = score, l.Certificate().Serial
	}
}

// isPromisingPartner reports whether l may show much more than the partners so far.
func (m *rateMeter) isPromisingPartner(l *Link) bool {
	return (m.mayRaiseRate(l) || !m.isVerified) && m.scorePartner(l) > urgentRatio*m.maxPartnerScore && l.isRepresentative()
}

// mayRaiseRate reports whether the limit and the claim of l leave room for a sample well above the estimate.
func (m *rateMeter) mayRaiseRate(l *Link) bool {
	return m.rate < m.limit && m.getPartnerRate(l) > jitterRatio*m.rate
}

// scorePartner prefers a fast neighbor. A long round trip counts against it, because the jitter of such a path
// spreads a train as a slow link would. A few chosen public peers count for more than the best claim among many others.
func (m *rateMeter) scorePartner(l *Link) float64 {
	score := float64(m.getPartnerRate(l)) / (l.path.minRoundTrip + negligibleRoundTrip).Seconds()
	if l.claims.remote.IsMetered {
		score /= partnerWeight
	}
	if l.claims.remote.IsPublic && l.IsInitiator() {
		score *= partnerWeight
	}
	return score
}

// ReserveUplink postpones the trains and MTU searches of a slow uplink, each of which blocks it for seconds,
// while isReserved returns true.
func (e *Endpoint) ReserveUplink(isReserved func(now time.Duration) bool) {
	e.access.isUplinkReserved = isReserved
}

// postponeForReservation reports whether a measurement of the uplink must wait, and then schedules the next check.
func (e *Endpoint) postponeForReservation(now time.Duration) bool {
	a := &e.access
	isReserved := a.isUplinkReserved != nil && e.isSlow() && a.isUplinkReserved(now)
	if isReserved {
		a.wakeAt(now + time.Second)
	}
	return isReserved
}

func (e *Endpoint) advanceRateMeasurement(now time.Duration, m *rateMeter) {
	a := &e.access
	if t := m.train; t != nil {
		e.advanceTrain(now, m, t)
		return
	}
	if !a.isDue(now, m.trainAt) || len(e.bySerial) == 0 {
		return
	}
	// A publication at a rate that heavy loss has put in doubt loses more time than a train takes.
	if m.direction == directionUp && (m.isVerified || !m.hasOverloadEvidence) && e.postponeForReservation(now) {
		return
	}
	if m.isVerified && m.hasSample && (!m.isFaded() || !m.mayBeTooLow) && m.queue.loweredAt <= m.finishedAt && a.isBusy(now) {
		m.trainAt = now + e.getBusyDelay(m)
		a.wakeAt(m.trainAt)
		return
	}
	if m.isVerified && now-m.verifiedAt > e.getRoutineInterval()/2 {
		e.startVerification(m)
	}
	partner := e.selectPartner(func(l *Link) float64 {
		if m.hasSample && m.getPartnerRate(l) < agreementRatio*m.lowerBound {
			return 0
		}
		return m.scorePartner(l) / math.Pow(repeatPenalty, float64(min(l.path.trainCounts[m.direction], 8)))
	})
	if partner == nil || !e.startTrain(now, m, partner, m.getFirstTrainBytes(partner)) {
		e.scheduleNextTrain(now, m)
	}
}

// getBusyDelay returns how long a train waits for a busy link. After a fade, that adds to the time until its end is noticed.
func (e *Endpoint) getBusyDelay(m *rateMeter) time.Duration {
	if m.isFaded() {
		return minTrainHoldoff
	}
	return e.addJitter(verificationDelay)
}

func (e *Endpoint) advanceTrain(now time.Duration, m *rateMeter, t *train) {
	switch hasEnded, isPaced := !t.link.IsOpen() || e.access.isDue(now, t.deadline), t.packetGap > 0; {
	case hasEnded && m.hasFirstGuess() && !m.isVerified && e.access.hasBacklogSince(t.startedAt): // It could only refute the rate.
		m.train = nil
		e.scheduleNextTrain(now, m)
	case hasEnded && isPaced:
		e.evaluatePacedTrain(now, m, t)
	case hasEnded:
		e.evaluateTrain(now, m, t)
	case isPaced:
		t.link.sendUplinkTrain(now, t)
	}
}

func (m *rateMeter) getFirstTrainBytes(l *Link) int {
	if !m.hasFirstGuess() || m.isFaded() || m.isMeasured && !m.isVerified {
		return minTrainBytes
	}
	return min(m.rate.ComputeBytesIn(l.getTrainDuration()), maxFirstTrainBytes)
}

// evaluateTrain applies the result of t. If t was too short for the rate that it suggests, a longer one follows.
func (e *Endpoint) evaluateTrain(now time.Duration, m *rateMeter, t *train) {
	reported, spread := t.computeRate()
	reported = min(reported, m.getLimit(reported))
	rate, duration := min(reported, t.computeProvenRate()), m.getRequiredDuration(t, reported)
	e.logDebug("train ended", "is_uplink", m.direction == directionUp, "partner", t.link.Certificate().Serial, "bytes", t.getBytes(),
		"observation_count", len(t.observations), "spread", spread, "kbit", int(reported.Kbit()))
	e.limitFirstGuesses(now, m, reported)
	isShort := spread < duration/4 || reported.ComputeTransmitTime(t.getBytes()) < duration/2
	switch {
	case rate == 0:
		rate = t.fallbackRate
	case m.hasSample && t.fallbackRate == 0 && reported < jitterRatio*m.lowerBound:
		rate = 0
	case !t.isLongest && isShort:
		lowerBound := min(rate, reported/2, computeRate(t.getBytes(), t.duration))
		e.recordLowerBound(now, m, lowerBound, agreementRatio)
		rate = min(rate, 2*lowerBound)
		// A partner that was suspended reports a whole train at once, and a train for that rate would block a slow uplink.
		byteCount := min(min(reported, 2*t.computeProvenRate()).ComputeBytesIn(duration*4/5), trainGrowth*t.getBytes())
		if byteCount > t.getBytes()*3/2 && t.link.IsOpen() && e.startTrain(now, m, t.link, byteCount) {
			m.train.fallbackRate = rate
			return
		}
	case m.isVerifying() && agreementRatio*t.addJitterAllowance(reported) > m.rate:
		e.setRate(now, m, m.rate)
		fallthrough
	default:
		m.hasSample = m.hasSample || !isShort || !t.isTruncated
	}
	e.recordLowerBound(now, m, rate, minRaiseRatio)
	e.countRefutation(m, t, reported)
	if !m.isVerified && (m.refutationCount >= maxRefutationCount && m.hasOverloadEvidence || !m.hasFirstGuess() && rate > 0) {
		if m.isMeasured && m.lowerBound < m.rate/4 {
			e.verifyOtherDirection(now, m)
		}
		e.setRate(now, m, m.lowerBound)
	}
	t.link.path.trainCounts[m.direction]++
	m.recordPartner(t.link, m.scorePartner(t.link))
	m.train, m.peak, m.mayBeTooLow = nil, max(m.lowerBound, peakDecay*m.peak), false
	e.countLostTrain(m, t, reported)
	e.scheduleNextTrain(now, m)
}

// countRefutation counts t against the estimate if it fell short, and its partner's rate does not explain that.
func (e *Endpoint) countRefutation(m *rateMeter, t *train, reported Rate) {
	isEvidence := len(t.observations) > 0 || e.isDroppedByOverload(m, t)
	if isEvidence && t.packetCount > 0 && reported < partnerLimitShare*m.getPartnerRate(t.link) {
		m.refutationCount++
		// A short queue drops most of an uplink train at any rate, and an idle uplink has no other lower bound.
		if reported == 0 && m.direction == directionUp {
			m.droppedTrainCount = max(m.droppedTrainCount, 1)
		}
		m.hasOverloadEvidence = m.hasOverloadEvidence || reported > 0 || m.direction == directionDown || !m.hasFirstGuess()
	}
}

// countLostTrain keeps the holdoff short after a train that has measured nothing.
// A short queue drops every train, so maxRefutationCount in a row end that.
func (e *Endpoint) countLostTrain(m *rateMeter, t *train, reported Rate) {
	if reported > 0 {
		m.lostTrainCount = 0
	} else if m.mayRaiseRate(t.link) && !e.access.estimate.IsMetered {
		if m.lostTrainCount++; m.lostTrainCount < maxRefutationCount {
			m.holdoff = min(m.holdoff, minFadeCheck)
		}
	}
}

// isDroppedByOverload reports whether this peer's own traffic explains an uplink train without an echo: most packets of all
// links are lost, yet one that was sent after t has been acknowledged. Otherwise the partner or the link may be down.
// Random loss affects both directions, so the downlink must deliver over overloadDeliveryRatio times the uplink's share.
func (e *Endpoint) isDroppedByOverload(m *rateMeter, t *train) bool {
	isAsymmetric := 1-e.access.downlink.loss.getRate() > overloadDeliveryRatio*(1-m.loss.getRate())
	return m.direction == directionUp && m.isVerifying() && m.hasOverloadEvidence && m.loss.getRate() > congestionLossRate &&
		isAsymmetric && e.stall.acknowledgedSentAt > t.startedAt
}

// verifyOtherDirection follows a fade that trains have found in the direction of faded. A fade hits both directions,
// and the other may have no traffic that would show it.
func (e *Endpoint) verifyOtherDirection(now time.Duration, faded *rateMeter) {
	for _, m := range e.access.listMeters() {
		if m != faded && m.isVerified && !m.isFaded() {
			e.requestVerification(now, m)
		}
	}
}

// evaluatePacedTrain lowers the rate if such trains keep losing two thirds of their echoes. One that keeps half of them
// verifies nothing, since a queue may hold much of it, so an unpaced train follows.
func (e *Endpoint) evaluatePacedTrain(now time.Duration, m *rateMeter, t *train) {
	echoCount := len(t.observations)
	e.logDebug("paced train ended", "partner", t.link.Certificate().Serial, "echo_count", echoCount)
	switch {
	case m.isVerified || len(t.tokens) < t.packetCount:
	case 2*echoCount >= t.expectedCount:
		m.droppedTrainCount = 0
	case droppedTrainRatio*echoCount <= t.expectedCount && !e.IsDownlinkBusy(): // A busy downlink may have dropped the echoes.
		m.refutationCount++
		if m.droppedTrainCount++; m.droppedTrainCount >= maxRefutationCount && echoCount > 0 { // Otherwise the partner may be down.
			m.rate, m.holdoff = max(m.rate/droppedTrainRatio, m.lowerBound, minRate), minTrainHoldoff
			e.updateAccess(now)
		}
	}
	t.link.path.trainCounts[m.direction]++
	m.train = nil
	e.scheduleNextTrain(now, m)
}

// limitFirstGuesses applies the first sign of a slow link at once, since handshakes at initialRate would fill its queue.
// An uplink is seldom faster than its downlink.
func (e *Endpoint) limitFirstGuesses(now time.Duration, measured *rateMeter, rate Rate) {
	for _, m := range [...]*rateMeter{measured, &e.access.uplink} {
		if !m.hasFirstGuess() && rate > 0 && rate < m.rate {
			m.rate = max(rate, minRate)
			e.updateAccess(now)
		}
	}
}

// getRequiredDuration returns how long a train must last to show rate. Less is needed to verify a rate than to set one.
// A downlink earns no role, so any train verifies it.
func (m *rateMeter) getRequiredDuration(t *train, rate Rate) time.Duration {
	switch {
	case !m.isVerifying() || max(rate, m.rate) > jitterRatio*min(rate, m.rate):
		return max(t.duration, decisiveTrainDuration)
	case m.direction == directionDown:
		return 0
	}
	return t.duration
}

func (e *Endpoint) scheduleNextTrain(now time.Duration, m *rateMeter) {
	interval, growth := m.holdoff, time.Duration(holdoffGrowth)
	if len(e.bySerial) >= manyLinkCount {
		growth = 2
	}
	switch {
	case !m.isVerified, !m.hasSample && m.rate < m.limit:
		if interval < minFadeCheck {
			growth = 2
		}
	case m.isFaded():
		interval, growth = max((now-m.changedAt)/fadeCheckDivisor, minFadeCheck), 2
	case m.rate == m.limit, e.access.estimate.IsMetered && interval > maxMeteredHoldoff:
		interval = e.getRoutineInterval()
	default:
		interval = max(interval, minFadeCheck)
		m.holdoff = interval
	}
	m.finishedAt, m.holdoff = now, min(growth*m.holdoff, e.getRoutineInterval())
	m.trainAt = now + e.addJitter(min(interval, e.getRoutineInterval()))
	for l := range e.Links() {
		e.considerPartner(now, l)
	}
}

func (e *Endpoint) getRoutineInterval() time.Duration {
	if e.access.estimate.IsMetered {
		return meteredRoutineInterval
	}
	return routineInterval
}
