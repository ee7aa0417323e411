package transfer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// headerDeadline is the age by which a live envelope should have arrived. It leaves room for a short body.
	headerDeadline = 16 * time.Second
	// Above pressingAge, a further attempt for it must not wait behind the queue of urgent bodies.
	pressingAge = liveDeadline / 3
	// While bodies are urgent, the first attempt has up to urgentDeadlineExtension more, which spares them its duplicates.
	urgentDeadlineExtension = 6 * time.Second
	// Unless the downlink is slow, it should arrive within repairAttemptCount attempts after it was first heard of.
	repairAttemptCount = 2
	// On a slow one, a repeated attempt for an own order fails with at most retryMissTarget, if other orders can yield to it.
	retryMissTarget = 0.05
	// The requests for all missing envelopes may bring what the available downlink carries in hedgeAttemptCount attempts.
	// More copies would delay each other past their timeouts, which causes yet more copies.
	hedgeAttemptCount = 2.5
	// Over longer times, requests after the first may take hedgeDownlinkShare of the downlink. If every order of a burst
	// needs a request, their duplicates would otherwise fill it and leave nothing for bodies.
	hedgeDownlinkShare = 0.15
	// That budget does not apply to the first minHedgedCount requests, nor to as many more for each failure.
	minHedgedCount = 2
	// Few envelopes fail repeatedly, so each failure allows a request at any load, up to maxFailureHedgeCount at once.
	maxFailureHedgeCount = 4
	// While envelopes wait for a slow downlink, each copy displaces one of them, so it takes backlogHedgeFailureCount failures.
	backlogHedgeFailureCount = 2
	// A source that answers less often than minHedgeProbability is asked only while no better one is awaited.
	minHedgeProbability = 0.05
	// speculationDivisor limits the requests for orders that only one doubtful neighbor claims to 1% of the uplink.
	speculationDivisor = 100
)

func (it *item) getHeaderDeadline() time.Duration {
	return min(it.publishedAt, it.neededSince) + headerDeadline
}

// computeMissRate returns the probability that no request for the envelope is answered in time.
func (it *item) computeMissRate() float64 {
	missRate := 1.0
	for _, r := range it.requests {
		if !r.isOverdue {
			missRate *= 1 - r.probability
		}
	}
	return missRate
}

func (it *item) countDueRequests() (count int) {
	for _, r := range it.requests {
		if !r.isOverdue {
			count++
		}
	}
	return count
}

// headerLoad describes the live envelopes during one pass.
type headerLoad struct {
	// missingBytes is the size of those that probably exist.
	missingBytes int
	// awaitedBytes is the full size of the responses that are due. A source with a low score may only be late.
	awaitedBytes int
	// hasPressing is set if one that probably exists is older than pressingAge.
	hasPressing bool
}

func (t *Transfer) measureHeaderLoad(now time.Duration) (load headerLoad) {
	for _, it := range t.missing.getQueue(stageLiveHeader, false) {
		size := it.estimateEnvelopeSize()
		load.awaitedBytes += size * it.countDueRequests()
		if it.evidence == evidenceSufficient && !it.isSuspect(now) && t.isCredible(now, it) {
			load.missingBytes += size
			load.hasPressing = load.hasPressing || it.getAge(now) > pressingAge
		}
	}
	return load
}

// requestEvidentHeader leaves what may be invented to a later pass.
func (p *pass) requestEvidentHeader(it *item) outcome {
	if it.evidence != evidenceSufficient {
		return outcomeCovered
	}
	return p.requestPlausibleHeader(it)
}

// requestPlausibleHeader leaves what is probably invented to a later pass.
func (p *pass) requestPlausibleHeader(it *item) outcome {
	if it.isSuspect(p.now) {
		return outcomeCovered
	}
	return p.requestHeader(it)
}

// requestHeader makes sure that one source is being asked for the envelope of it.
func (p *pass) requestHeader(it *item) outcome {
	if readyAt := p.computeReadyAt(it); p.now < readyAt {
		p.wakeAt(readyAt)
		return outcomeCovered
	}
	if p.awaitsRealSuccessors(p.now, it) {
		p.wakeAt(it.deferral.expiresAt)
		return outcomeCovered
	}
	if it.computeMissRate() < 1 || p.addHeaderRequest(it) {
		return outcomeCovered
	}
	return outcomeBlocked
}

// computeReadyAt prolongs the wait for the push of it while other pushes follow each other, since it may be next.
func (t *Transfer) computeReadyAt(it *item) time.Duration {
	nextPushAt := t.window.pushedAt + t.getAccess().Downlink.ComputeTransmitTime(typicalEnvelopeSize*3/2)
	if nextPushAt <= it.readyAt {
		return it.readyAt
	}
	return min(nextPushAt, it.readyAt+t.GetAttemptTime())
}

// hedgeHeader asks further sources until the envelope of it is as likely to arrive as its deadline requires.
func (p *pass) hedgeHeader(it *item) outcome {
	if it.computeMissRate() == 1 || it.isSuspect(p.now) || !p.isCredible(p.now, it) || p.awaitsRealSuccessors(p.now, it) {
		return outcomeCovered
	}
	copyTime := p.getAccess().Downlink.ComputeTransmitTime(it.estimateEnvelopeSize())
	target := p.computeHeaderMissTarget(it, copyTime)
	maxCount := p.computeMaxRequestCount(it)
	for it.computeMissRate() > target && it.countDueRequests() < maxCount && p.hasCredit() {
		if !p.addHeaderRequest(it) {
			if 2*it.countDueRequests() <= maxCount {
				it.repeatRequests(p.now)
			}
			break
		}
		if p.window.hedges.getDebt(p.now) < p.getHedgeBurst() {
			p.window.hedges.charge(p.now, scaleDuration(copyTime, 1/hedgeDownlinkShare))
		}
	}
	return outcomeCovered
}

// computeHeaderMissTarget counts the deadline of an envelope in attempts, so that the few which need a request get
// the idle downlink. A slow one is not idle: there, most late responses are in its queue, which copies would lengthen.
// journal/queue-limit.md has the measurements.
func (p *pass) computeHeaderMissTarget(it *item, copyTime time.Duration) float64 {
	deadline, attemptTime := it.getHeaderDeadline(), p.GetAttemptTime()
	if !p.getAccess().IsSlow() {
		deadline = min(deadline, it.addedAt+repairAttemptCount*attemptTime)
		return link.ComputeMissTarget(copyTime, attemptTime, deadline-p.now)
	}
	hasFailed := it.failureCount > 0 || len(it.requests) > it.countDueRequests()
	if !hasFailed {
		deadline += scaleDuration(urgentDeadlineExtension, min(max(p.window.urgency-savingUrgency, 0), 1))
	}
	target := link.ComputeMissTarget(copyTime, attemptTime, deadline-p.now)
	if hasFailed && !it.isOther && p.isMostlyOther() {
		return min(target, retryMissTarget)
	}
	return target
}

func (p *pass) getHedgeBurst() time.Duration {
	return scaleDuration(p.GetAttemptTime(), hedgeAttemptCount)
}

// computeMaxRequestCount returns the number of requests for the envelope of it that may be due at once.
func (p *pass) computeMaxRequestCount(it *item) int {
	if p.getAccess().IsSlow() && p.now < p.window.backlogUntil {
		return min(1+it.failureCount/backlogHedgeFailureCount, minHedgedCount)
	}
	missingBytes := p.headers.missingBytes
	if it.isOther {
		missingBytes += len(p.missing.getQueue(stageLiveHeader, true)) * typicalEnvelopeSize
	}
	countCopiesIn := func(duration time.Duration) int {
		return p.getAvailableRate().ComputeBytesIn(duration) / max(missingBytes, typicalEnvelopeSize)
	}
	budgetCount := max(countCopiesIn(p.getHedgeBurst()-p.window.hedges.getDebt(p.now)), minHedgedCount*(1+it.failureCount))
	return max(min(countCopiesIn(p.getHedgeBurst()), budgetCount), min(it.failureCount, maxFailureHedgeCount))
}

// repeatRequests makes the requests of this pass ask for two copies.
func (it *item) repeatRequests(now time.Duration) {
	for _, r := range it.requests {
		r.isRepeated = r.isRepeated || r.sentAt == now
	}
}

// GetAttemptTime returns the time from a request until it can be repeated.
func (t *Transfer) GetAttemptTime() time.Duration { return t.GetTimeout() + t.getQueueTarget() }

func (p *pass) addHeaderRequest(it *item) bool {
	isCredible := p.isCredible(p.now, it)
	// A neighbor that claims an order answers for that first, so that an invented order lowers its score.
	isClaimTested := it.failureCount+len(it.requests) > 0 || slices.ContainsFunc(it.holders, func(h holder) bool {
		return h.claim == claimListing && h.neighbor.provenCount > 0
	})
	isUnlikely := it.creator != nil && len(it.creator.queuedOffers) > 0 || it.failureCount >= maxHeaderFailures
	mayPresume := isCredible && isClaimTested && (!isUnlikely || it.isLive && it.countClaims() > 1) &&
		it.evidence == evidenceSufficient && !p.isAwaitingWitness(p.now, it)
	c := p.selectSource(p.now, it, selection{mayPresume: mayPresume, mayUsePartial: true, isSpeculative: !isCredible})
	n := c.neighbor
	if n == nil || c.probability < minHedgeProbability && it.computeMissRate() < 1-p.ranking.deliveryRate/2 {
		return false
	}
	if !isCredible && len(p.neighbors) > 1 { // A sole source takes the turn of no other.
		cost := p.getAccess().Uplink.ComputeTransmitTime(n.link.ComputeWireSize(requestHeaderSize + prefixSize))
		n.speculation.charge(p.now, speculationDivisor*cost)
	}
	r := &request{item: it, source: n, form: FormEnvelopeParts, count: 1, packetSize: it.estimateEnvelopeSize()}
	r.probability = p.estimateYield(c)
	r.isRepeated = it.isWitnessRetry(n) && !p.config.Endpoint.IsDownlinkBusy()
	if it.isDisputed {
		r.form = FormWholeEnvelope
	}
	p.addRequest(p.now, r)
	if p.headers.awaitedBytes += r.packetSize; it.isLive && isCredible { // Surveys yield to it too.
		p.config.Endpoint.ReserveDownlink(2 * r.packetSize)
	}
	return true
}
