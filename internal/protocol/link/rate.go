package link

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A round takes samples from at most maxSampleCount neighbors, and gives up after maxFailedTrainCount trains without a result.
	maxSampleCount      = 3
	maxFailedTrainCount = 4
	// Two rates agree if they differ by less than agreementRatio, which covers the error of a train.
	agreementRatio = 1.2
	// Jitter alone spreads a train too, and a radio's can far exceed its least round trip. So a train must aim for
	// decisiveTrainDuration to set a rate, or to change it by jitterRatio.
	jitterRatio           = 1.5
	decisiveTrainDuration = time.Second
	// A sample below conclusiveShare of the partner's own rate shows this peer's rate. Any other is only a lower bound.
	conclusiveShare = 0.6
	// Round trips below negligibleRoundTrip hardly affect the choice of a partner.
	negligibleRoundTrip = 20 * time.Millisecond

	// verificationDelay after the first link, a stated or saved rate is verified. Joining and catching up go first.
	verificationDelay = 20 * time.Second
	// The holdoff between rounds starts at minRoundHoldoff, and doubles with each round that changes nothing.
	minRoundHoldoff = 2 * time.Second
	maxRoundHoldoff = time.Hour
	// A rate below fadedShare of its peak is measured again after an eighth of the time that the fade has lasted.
	// The peak decays by peakDecay in each round, so that a lasting change ends this.
	fadedShare       = 0.5
	fadeCheckDivisor = 8
	minFadeCheck     = 10 * time.Second
	peakDecay        = 0.95
	// A round that changes the rate is followed by another, since its partners may not have known their own rates.
	followUpInterval = 30 * time.Second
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

// rateMeter estimates the rate of one direction of the access link. Rounds of packet trains set it, traffic above
// it raises it, and a standing queue lowers it (queue.go).
type rateMeter struct {
	direction         direction
	rate, limit, peak Rate
	isStated          bool
	isMeasured        bool
	// partnerLimit is 0 after a conclusive round. Otherwise a neighbor that claims much more is worth another round.
	partnerLimit Rate

	round                        *rateRound
	isRequested                  bool // the next round has a cause, so it does not wait for an idle link
	isScheduled                  bool // roundAt is set, which happens at the first link
	roundAt, finishedAt, holdoff time.Duration
	changedAt                    time.Duration // of the last change by urgentRatio

	throughput throughputMeter
	queue      queueDetector
	loss       lossEstimator
}

// rateRound is one measurement, from the trains of up to maxSampleCount neighbors.
type rateRound struct {
	train         *train
	partners      []*Link // those that gave a sample or failed
	samples       []rateSample
	initialRate   Rate
	largestReport Rate // before computeProvenRate limits it
	failureCount  int
	isRequested   bool
}

type rateSample struct{ rate, partnerRate Rate }

// newRateMeter takes a stated rate as the first guess, unless it is the default of enrollment, which nobody has chosen.
func newRateMeter(d direction, statedKbit, defaultKbit float64) rateMeter {
	limit := ConvertKbit(statedKbit)
	m := rateMeter{
		direction: d, rate: limit, limit: limit, isStated: statedKbit != defaultKbit,
		roundAt: wire.Never, finishedAt: distantPast, holdoff: minRoundHoldoff, queue: newQueueDetector(),
	}
	if !m.isStated {
		m.rate = initialRate
	}
	return m
}

// getPartnerRate returns the rate that the remote end of l claims for its part in a train.
func (m *rateMeter) getPartnerRate(l *Link) Rate {
	if m.direction == directionUp {
		return l.claims.remote.Downlink
	}
	return l.claims.remote.Uplink
}

func (m *rateMeter) hasFirstGuess() bool { return m.isStated || m.isMeasured }

func (m *rateMeter) isFaded() bool { return m.rate < fadedShare*m.peak }

func areRatesClose(a, b Rate) bool { return max(a, b) < agreementRatio*min(a, b) }

func (e *Endpoint) setRate(now time.Duration, m *rateMeter, rate Rate) {
	rate = min(max(rate, minRate), m.limit)
	if max(rate, m.rate) > urgentRatio*min(rate, m.rate) {
		m.holdoff, m.changedAt = minRoundHoldoff, now
	}
	if rate > urgentRatio*m.rate { // a fade ends in both directions
		for _, other := range [...]*rateMeter{&e.access.downlink, &e.access.uplink} {
			if other.isFaded() {
				e.requestRateRound(now, other)
			}
		}
	}
	m.rate = rate
	e.updateAccess(now)
}

// requestRateRound schedules a round, after evidence that the estimate is wrong.
func (e *Endpoint) requestRateRound(now time.Duration, m *rateMeter) {
	if m.round == nil {
		m.roundAt, m.isRequested = min(m.roundAt, max(now, m.finishedAt+m.holdoff)), true
		e.access.wakeAt(m.roundAt)
	}
}

// considerPartner schedules the rounds that a new link, or a new claim on it, makes possible.
func (e *Endpoint) considerPartner(now time.Duration, l *Link) {
	a := &e.access
	for _, m := range [...]*rateMeter{&a.downlink, &a.uplink} {
		if !m.isScheduled {
			if m.isScheduled, m.roundAt = true, now; m.hasFirstGuess() {
				m.roundAt += e.addJitter(verificationDelay)
			}
		}
		if !m.hasFirstGuess() && l.openedAt > m.finishedAt {
			m.holdoff = minRoundHoldoff
			e.requestRateRound(now, m)
		}
		if m.partnerLimit > 0 && m.getPartnerRate(l) > max(m.partnerLimit/conclusiveShare, m.rate) {
			e.requestRateRound(now, m)
		}
		a.wakeAt(m.roundAt)
	}
	if m := &a.mtu; m.partnerMTU > 0 && min(l.claims.remote.MTU, l.getMTULimit()) > max(m.partnerMTU, m.size) {
		m.searchAt, m.partnerMTU = min(m.searchAt, now+verificationDelay), l.claims.remote.MTU
	}
	a.wakeAt(min(a.mtu.searchAt, a.nat.testAt))
}

func (e *Endpoint) advanceRateRound(now time.Duration, m *rateMeter) {
	if m.round == nil {
		if !e.access.isDue(now, m.roundAt) || len(e.bySerial) == 0 {
			return
		}
		if m.hasFirstGuess() && !m.isRequested && !m.isFaded() && e.access.isBusy(now) {
			m.roundAt = now + e.addJitter(verificationDelay)
			e.access.wakeAt(m.roundAt)
			return
		}
		m.round, m.roundAt, m.isRequested = &rateRound{initialRate: m.rate, isRequested: m.isRequested}, wire.Never, false
	}
	r := m.round
	if t := r.train; t != nil {
		if t.link.IsOpen() && !e.access.isDue(now, t.deadline) {
			return
		}
		if r.train = nil; e.evaluateTrain(now, m, t) {
			return
		}
	}
	if !m.isRoundComplete() {
		partner := e.selectPartner(m.scorePartner)
		if partner != nil && e.startTrain(now, m, partner, m.getFirstTrainBytes(partner)) {
			return
		}
	}
	e.finishRateRound(now, m)
}

// scorePartner prefers the fastest neighbor that has had no turn, and that could improve on the samples so far.
// A long round trip counts against it, because the jitter of such a path spreads a train as a slow link would.
func (m *rateMeter) scorePartner(l *Link) float64 {
	rate := m.getPartnerRate(l)
	if slices.Contains(m.round.partners, l) || len(m.round.samples) > 0 && rate < m.round.findBestSample().rate {
		return 0
	}
	if l.claims.remote.IsMetered {
		rate /= 16
	}
	return float64(rate) / (l.path.minRoundTrip + negligibleRoundTrip).Seconds()
}

func (m *rateMeter) getFirstTrainBytes(l *Link) int {
	if !m.hasFirstGuess() || m.isFaded() {
		return minTrainBytes
	}
	return min(m.rate.ComputeBytesIn(l.getTrainDuration()), maxFirstTrainBytes)
}

// evaluateTrain takes the sample of a finished train. If the train was too short for the rate that it showed,
// it starts a longer one and returns true.
func (e *Endpoint) evaluateTrain(now time.Duration, m *rateMeter, t *train) (isRepeated bool) {
	r, duration := m.round, t.duration
	rate := min(t.computeRate(m.direction), m.limit)
	isSurprising := max(rate, r.initialRate) > jitterRatio*min(rate, r.initialRate)
	if isSurprising || !m.hasFirstGuess() || m.partnerLimit > 0 {
		duration = max(duration, decisiveTrainDuration)
	}
	isShort := rate.ComputeBytesIn(duration/2) > t.getBytes()
	if isShort && !t.isLongest {
		if lowerBound := min(rate/2, Rate(float64(t.getBytes())/t.duration.Seconds()), t.computeProvenRate()); lowerBound > m.rate {
			e.setRate(now, m, lowerBound)
		}
		return t.link.IsOpen() && e.startTrain(now, m, t.link, min(rate.ComputeBytesIn(duration*4/5), trainGrowth*t.getBytes()))
	}
	if rate > 0 || t.packetCount == 0 || len(e.bySerial) > 1 {
		r.partners = append(r.partners, t.link)
	}
	if rate == 0 {
		r.failureCount++
		return false
	}
	// A queue before the train also leaves a rate unproven. So two partners can vouch for one that the link has had before.
	rate, r.largestReport = min(rate, max(t.computeProvenRate(), min(r.largestReport, m.peak))), max(r.largestReport, rate)
	partnerRate := m.getPartnerRate(t.link)
	if isShort && t.getBytes() < maxMeteredTrainBytes-baseMTU { // the partner could not afford a longer one
		partnerRate = min(partnerRate, rate)
	}
	if r.samples = append(r.samples, rateSample{rate, partnerRate}); rate > agreementRatio*m.rate || !m.hasFirstGuess() {
		e.setRate(now, m, m.combineSamples())
	}
	return false
}

func (r *rateRound) findBestSample() (best rateSample) {
	for _, sample := range r.samples {
		if sample.rate > best.rate {
			best = sample
		}
	}
	return best
}

// isRoundComplete reports whether further samples are unlikely to change the result. A partner can make its sample
// too low, so only maxSampleCount of them can lower a rate.
func (m *rateMeter) isRoundComplete() bool {
	r := m.round
	best := r.findBestSample().rate
	switch {
	case len(r.samples) >= maxSampleCount, r.failureCount >= maxFailedTrainCount, areRatesClose(best, m.limit):
		return true
	case m.isFadeUnchanged():
		return true
	case m.hasFirstGuess() && best < agreementRatio*r.initialRate:
		return areRatesClose(best, r.initialRate)
	}
	return len(r.samples) == 2 && areRatesClose(r.samples[0].rate, r.samples[1].rate)
}

// isFadeUnchanged reports whether a round that only looks for the end of a fade has not found it.
// Its one short train is too coarse for more.
func (m *rateMeter) isFadeUnchanged() bool {
	r := m.round
	return !r.isRequested && m.isFaded() && r.largestReport > r.initialRate/urgentRatio &&
		r.largestReport < urgentRatio*r.initialRate
}

// isConclusive reports whether some partner could have shown a much higher rate than the best sample.
// A claim of initialRate is no evidence for that, since it may be a first guess.
func (r *rateRound) isConclusive() bool {
	return slices.ContainsFunc(r.samples, func(s rateSample) bool {
		return r.largestReport < conclusiveShare*s.partnerRate && !areRatesClose(s.partnerRate, initialRate)
	})
}

// combineSamples returns the mean of the samples that agree with the best one.
func (m *rateMeter) combineSamples() Rate {
	r := m.round
	best, sum, count := r.findBestSample().rate, Rate(0), Rate(0)
	for _, sample := range r.samples {
		if areRatesClose(sample.rate, best) {
			sum, count = sum+sample.rate, count+1
		}
	}
	mean := sum / count
	if r.largestReport > best { // an unproven report raises nothing, but prevents a reduction
		mean = max(mean, min(r.largestReport, m.rate))
	}
	switch {
	case areRatesClose(mean, m.limit):
		return m.limit
	case m.isFadeUnchanged():
		return (r.initialRate + mean) / 2
	case !r.isConclusive() && (m.hasFirstGuess() || m.direction == directionUp):
		return max(mean, m.rate)
	}
	return mean
}

func (e *Endpoint) finishRateRound(now time.Duration, m *rateMeter) {
	r := m.round
	if m.finishedAt = now; r.isRequested || len(r.samples) == 0 || !m.isFaded() {
		m.holdoff = min(2*m.holdoff, maxRoundHoldoff)
	}
	m.roundAt = now + e.addJitter(m.holdoff)
	if len(r.samples) > 0 {
		e.setRate(now, m, m.combineSamples())
		m.isMeasured, m.peak, m.partnerLimit = true, max(m.rate, peakDecay*m.peak), 0
		if !r.isConclusive() && r.findBestSample().rate < m.limit {
			m.partnerLimit = r.findBestSample().partnerRate
		}
		m.roundAt = now + e.addJitter(e.computeRoundInterval(now, m))
		e.access.scheduleSave(now)
	}
	m.round = nil
	for l := range e.Links() {
		e.considerPartner(now, l)
	}
}

// computeRoundInterval returns the mean time from the successful round of m to the next.
func (e *Endpoint) computeRoundInterval(now time.Duration, m *rateMeter) time.Duration {
	r, access := m.round, e.access.estimate
	switch {
	case m.isFaded():
		return min(max((now-m.changedAt)/fadeCheckDivisor, minFadeCheck), e.getRoutineInterval())
	case r.failureCount >= maxFailedTrainCount && !access.IsMetered: // the round ended before its samples agreed
	case m.rate == m.limit, areRatesClose(m.rate, r.initialRate), len(r.samples) > 1 && (access.IsMetered || access.IsSlow()):
		return e.getRoutineInterval()
	}
	return max(followUpInterval, m.holdoff)
}

func (e *Endpoint) getRoutineInterval() time.Duration {
	if e.access.estimate.IsMetered {
		return meteredRoutineInterval
	}
	return routineInterval
}
