package transfer

import (
	"math"
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// headerCreditFactor times the queue target is the credit of live headers, so that they never wait for bodies.
	headerCreditFactor = 2
	// headerDeadline is the age by which a live envelope should have arrived. It leaves room for a short body.
	headerDeadline = 16 * time.Second
	// maxLiveBodyAge is the age of an envelope above which a leaf fetches its body as catch-up.
	maxLiveBodyAge = 20 * time.Second
	// maxOldestFirstCount live headers are requested oldest first, and more newest first after an outage.
	maxOldestFirstCount = 6
	// Catch-up may use processorShare of one core for signatures, in bursts of verificationBurst.
	processorShare    = 0.92
	verificationBurst = 200 * time.Millisecond
	// maxOldHeaderCount limits the verified headers of catch-up that wait for their bodies.
	maxOldHeaderCount = 2048
	// maxRecentHeaderCount old headers may go ahead of live bodies.
	maxRecentHeaderCount = 64
	// maxPartialBytes limits the incomplete bodies of catch-up. Live bodies may take as much again.
	maxPartialBytes = 4 << 20
	// maxBlockedCount bounds the search past items that no source can be asked for.
	maxBlockedCount = 1024
	// pollInterval is how often conditions without an event are checked: the disk, backoffs and budgets.
	pollInterval = 250 * time.Millisecond
	// A source that answers less often than minHedgeProbability is asked only while no better one is awaited.
	minHedgeProbability = 0.05
	// speculationDivisor limits the requests for orders that only one doubtful neighbor claims to 1% of the uplink.
	speculationDivisor = 100

	// minMissTarget bounds the redundancy of one attempt, since losses are not independent below it.
	minMissTarget = 0.003
	// minStandingTime without an idle moment shows a standing queue on the downlink.
	minStandingTime = 2 * time.Second

	// bodySpreadTime after its publication, most relays have a body.
	bodySpreadTime = 2 * time.Second
	// cutThroughYield is the share of the pieces that a source which is still receiving delivers within a timeout.
	cutThroughYield = 0.7
	// maxLivePieceCount limits one request for a live body, so that several sources share it.
	maxLivePieceCount = 10
	// spareMarginDivisor limits the margin for failed sources to that fraction of an attempt, or minSpareMargin.
	spareMarginDivisor = 8
	minSpareMargin     = 175 * time.Millisecond
	// A source that is still receiving counts as partialCostFactor times slower.
	partialCostFactor = 4
	// A relay asks such sources for cutThroughFactor times what it lacks, because each has only some of the shards.
	cutThroughFactor = 3
	// cutThroughChoice indexes are named for each piece, because a relay receives only a quarter of all shards.
	cutThroughChoice = 3
)

// pass is one run of the scheduler over one queue.
type pass struct {
	*Transfer
	now time.Duration
	// queueLimit is the modeled queue at which the pass ends.
	queueLimit time.Duration
	// isUrgent allows one open request at any queue, so that traffic which nobody requested cannot block the pass.
	isUrgent bool
}

// schedule derives all requests from the missing set. Every live header gets one source before any gets a second.
func (t *Transfer) schedule(now time.Duration) {
	t.retryPostponed(now)
	t.admitQueuedOffers(now)
	t.scheduleAt = wire.Never
	for _, it := range t.missing.queues[stageWaiting] {
		t.wakeAt(it.readyAt)
	}
	t.updateWindow(now)
	target := t.getQueueTarget()
	// Bulk data waits until half of its credit is free, so that one request asks for many packets.
	// It also waits while a queue stands, since the model learns of unrequested packets only as they leave it.
	isQueueStanding := now-t.config.Endpoint.GetDownlinkIdleAt() > max(t.GetAttemptTime(), minStandingTime)
	isBulkDue := t.window.queue.getDebt(now) <= target/2 && !isQueueStanding

	p := pass{Transfer: t, now: now, queueLimit: headerCreditFactor * target, isUrgent: true}
	p.serveQueue(stageLiveHeader, p.requestPlausibleHeader)
	p.serveQueue(stageLiveHeader, p.hedgeHeader)
	if !p.hasCredit() {
		p.wakeForCredit(p.queueLimit - 1)
	}
	p.queueLimit, p.isUrgent = target, false
	if isBulkDue {
		p.serveRecentHeaders()
		p.serveQueue(stageLiveBody, p.requestBody)
		p.serveQueue(stageLiveBody, p.hedgeBody)
		p.serveQueue(stageLiveHeader, p.requestHeader)
		p.serveCatchUp()
	}
	if (!isBulkDue || !p.hasCredit()) && len(t.missing.byPrefix) > 0 {
		p.wakeForCredit(target / 2)
	}
	t.sendRequests(now)
}

// hasCredit reports whether both the rate and the amount of the open requests allow one more.
func (p *pass) hasCredit() bool {
	if p.isUrgent && p.window.awaitedBytes == 0 {
		return true
	}
	if p.window.uplink.getDebt(p.now) > p.GetTimeout()+p.queueLimit {
		return false
	}
	byteLimit := p.getAccess().Downlink.ComputeBytesIn(2*p.ranking.roundTrip + p.queueLimit)
	return p.window.queue.getDebt(p.now) < p.queueLimit && p.window.awaitedBytes < byteLimit
}

// wakeForCredit sets the timer for when the modeled queue has fallen to queueTime. A settled request wakes
// the scheduler too.
func (p *pass) wakeForCredit(queueTime time.Duration) {
	p.wakeAt(max(p.window.queue.spentUntil-queueTime, p.now+p.getQueueTarget()/8))
}

// outcome is the result of scheduling one item.
type outcome uint8

const (
	outcomeCovered outcome = iota // it needs no further request now
	outcomeBlocked                // it has no eligible source
	outcomeStop                   // neither it nor a later item can be requested
)

func (p *pass) serveQueue(s stage, serve func(*item) outcome) {
	blockedCount, items := 0, slices.All(p.missing.queues[s])
	// After an outage, only the newest orders are due, and the others may wait for them as successors.
	if s == stageLiveHeader && len(p.missing.queues[s]) > maxOldestFirstCount && p.now < p.resumedAt+liveDeadline {
		items = slices.Backward(p.missing.queues[s])
	}
	for _, it := range items {
		if !p.hasCredit() || s != stageLiveHeader && blockedCount >= maxBlockedCount {
			return
		}
		switch serve(it) {
		case outcomeStop:
			return
		case outcomeBlocked:
			blockedCount++
			p.wakeAt(p.now + pollInterval)
		case outcomeCovered:
		}
	}
}

// serveRecentHeaders keeps a long backlog of live bodies from starving orders that were discovered late.
// A larger number results from a long outage, and is due only as catch-up.
func (p *pass) serveRecentHeaders() {
	queue, recentRank := p.missing.queues[stageOldHeader], maxLiveSpan.Milliseconds()-p.config.OrderSet.NewestIssuedAt()
	count := sort.Search(len(queue), func(index int) bool { return queue[index].rank > recentRank })
	for _, it := range queue[:count] {
		if count > maxRecentHeaderCount || !p.hasCredit() || p.requestOldHeader(it) == outcomeStop {
			return
		}
	}
}

func (p *pass) serveCatchUp() {
	if p.config.OrderSet.UnwrittenBytes() > orderset.MaxCatchUpBacklogBytes-maxPartialBytes {
		if len(p.missing.byPrefix) > 0 {
			p.wakeAt(p.now + pollInterval)
		}
		return
	}
	verification := &p.window.verification
	if verification.getDebt(p.now) <= verificationBurst/2 {
		p.serveQueue(stageOldHeader, p.requestOldHeader)
	}
	if verification.getDebt(p.now) > verificationBurst/2 {
		p.wakeAt(verification.spentUntil - verificationBurst/2)
	}
	p.serveQueue(stageOldBody, p.requestBody)
}

func (p *pass) requestOldHeader(it *item) outcome {
	switch {
	case p.window.verification.getDebt(p.now) >= verificationBurst:
		return outcomeStop
	case it.computeMissRate() < 1:
		return outcomeCovered
	case it.listing != nil && it.listing.hasBody() && len(p.missing.queues[stageOldBody]) >= maxOldHeaderCount:
		return outcomeStop
	case it.listing != nil && p.config.IsSealPendingAt(it.listing.IssuedAt):
		return outcomeBlocked
	}
	result := p.requestHeader(it)
	if it.computeMissRate() < 1 {
		r := it.requests[len(it.requests)-1]
		r.verificationTime = p.estimateVerificationTime()
		p.window.verification.charge(p.now, r.verificationTime)
	}
	return result
}

// estimateVerificationTime returns the time that catch-up allows for the signatures of one order.
func (t *Transfer) estimateVerificationTime() time.Duration {
	return time.Duration(float64(t.config.OrderSet.Chain().Head().Threshold) * float64(t.config.PublicKeyCost) /
		processorShare)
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
	if it.computeMissRate() == 1 || it.isSuspect(p.now) || !p.isCredible(p.now, it) {
		return outcomeCovered
	}
	copyTime := p.getAccess().Downlink.ComputeTransmitTime(it.estimateEnvelopeSize())
	target := link.ComputeMissTarget(copyTime, p.GetAttemptTime(), it.publishedAt+headerDeadline-p.now)
	for it.computeMissRate() > max(target, minMissTarget) && p.hasCredit() {
		if !p.addHeaderRequest(it) {
			it.repeatRequests(p.now)
			break
		}
	}
	return outcomeCovered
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
	mayPresume := isCredible && isClaimTested && (!isUnlikely || it.isLive && it.countClaims() > 1)
	c := p.selectSource(p.now, it, selection{mayPresume: mayPresume, mayUsePartial: true, isSpeculative: !isCredible})
	n := c.neighbor
	if n == nil || c.probability < minHedgeProbability && it.computeMissRate() < 1-p.ranking.deliveryRate/2 {
		return false
	}
	if !isCredible {
		cost := p.getAccess().Uplink.ComputeTransmitTime(n.link.ComputeWireSize(requestHeaderSize + prefixSize))
		n.speculation.charge(p.now, speculationDivisor*cost)
	}
	r := &request{item: it, source: n, form: FormEnvelopeParts, count: 1, packetSize: it.estimateEnvelopeSize()}
	r.probability = p.estimateYield(c)
	if it.isDisputed {
		r.form = FormWholeEnvelope
	}
	p.addRequest(p.now, r)
	return true
}

// estimateYield returns the probability that a packet which is requested from c arrives. A score rests on a few
// samples, so it only lowers the rate that all sources achieve. If all scores are low, the cause is probably
// an overloaded downlink, which more requests would make worse.
func (p *pass) estimateYield(c choice) float64 {
	return p.ranking.deliveryRate * min(c.probability/min(max(p.ranking.bestScore, minScore), initialScore), 1)
}

// demand describes the open requests for a body.
type demand struct {
	// expectedCount is the number of pieces that are expected to arrive in time.
	expectedCount float64
	// cutThroughCount is the number of pieces that are asked of sources which are still receiving.
	cutThroughCount int
}

// countDistantPieces returns the number of overdue pieces that are still expected from the distant source n.
func (it *item) countDistantPieces(n *neighbor) (count int) {
	for _, r := range it.requests {
		if r.source == n && r.isOverdue && r.isDistant && !r.isCutThrough {
			count += r.getOpenCount()
		}
	}
	return count
}

func (it *item) isRequestedFrom(n *neighbor) bool {
	return slices.ContainsFunc(it.requests, func(r *request) bool { return r.source == n })
}

func (it *item) computeDemand() (d demand) {
	for _, r := range it.requests {
		if !r.isOverdue {
			d.expectedCount += r.probability * float64(r.getOpenCount())
		}
		if r.isCutThrough {
			d.cutThroughCount += r.getOpenCount()
		}
	}
	return d
}

// requestBody makes sure that the pieces which are expected complete the body of it. All bodies of the present
// backlog are due at its end, so a margin for one of them would only delay the others.
func (p *pass) requestBody(it *item) outcome {
	if it.body == nil {
		if result := p.startBody(it); it.body == nil {
			return result
		}
	}
	if it.deadline != 0 && p.hedgeBody(it) == outcomeBlocked {
		return outcomeBlocked
	}
	return p.requestPieces(it, 0)
}

// hedgeBody requests further pieces until the body of it is as likely to complete as its deadline requires.
func (p *pass) hedgeBody(it *item) outcome {
	if it.body == nil || it.getAge(p.now) >= MaxAge && p.now > p.getBodyDeadline(it) {
		return outcomeCovered
	}
	return p.requestPieces(it, p.computeMargin(it))
}

// requestPieces keeps margin more pieces expected than the body of it lacks.
func (p *pass) requestPieces(it *item, margin float64) outcome {
	if p.now < it.readyAt {
		p.wakeAt(it.readyAt)
		return outcomeCovered
	}
	missingCount := float64(it.body.getMissingCount())
	if it.isLive && it.computeDemand().expectedCount >= missingCount+2*margin/3-0.5 {
		return outcomeCovered
	}
	for p.hasCredit() {
		d := it.computeDemand()
		neededCount := missingCount + margin - 0.5 - d.expectedCount
		if !it.isLive { // Catch-up asks for each data shard once, which spares both ends the coding.
			neededCount = float64(it.countUnrequested())
		}
		if neededCount <= 0 {
			break
		}
		if !p.addPieceRequest(it, neededCount, d) {
			return outcomeBlocked
		}
	}
	return outcomeCovered
}

// computeMargin returns the number of pieces to expect beyond those that the live body of it lacks.
func (p *pass) computeMargin(it *item) float64 {
	missingCount := it.body.getMissingCount()
	copyTime := p.getAccess().Downlink.ComputeTransmitTime(it.body.shardLength)
	timeLeft := p.getBodyDeadline(it) - p.now - time.Duration(missingCount)*copyTime
	target := max(link.ComputeMissTarget(copyTime, p.GetAttemptTime(), timeLeft), minMissTarget)
	deviation := math.Sqrt((float64(missingCount) + 2) * (1 - p.ranking.deliveryRate))
	margin := max(math.Sqrt2*math.Erfcinv(2*target), 0) * deviation
	if p.getAccess().IsMetered {
		return margin
	}
	// Busy sources fail whole requests, which further pieces cover if they take little time.
	return margin + min(3*margin, max(p.GetAttemptTime()/spareMarginDivisor, minSpareMargin).Seconds()/copyTime.Seconds())
}

func (p *pass) addPieceRequest(it *item, neededCount float64, d demand) bool {
	body, isRelay := it.body, p.forwardsBodies()
	cutThroughRoom := cutThroughFactor*body.getMissingCount() + 1 - d.cutThroughCount
	c := p.selectSource(p.now, it, p.buildBodySelection(it, cutThroughRoom > 0))
	n := c.neighbor
	if n == nil || c.probability < minHedgeProbability && d.expectedCount > 0.5 {
		return false
	}
	neededCount -= float64(it.countDistantPieces(n)) * p.ranking.deliveryRate
	if neededCount < 1 && it.countDistantPieces(n) > 0 {
		return false
	}
	r := &request{item: it, source: n, isCutThrough: c.isPartial, probability: p.estimateYield(c)}
	r.form = p.selectRequestForm(p.now, it, n)
	if !c.isPartial && it.isRequestedFrom(n) { // Whether the source answers at all has been counted.
		r.probability = p.ranking.deliveryRate
	}
	if c.isPartial && isRelay {
		r.probability *= cutThroughYield
	}
	r.packetSize = n.link.ComputeWireSize(dataHeaderSize + computePieceLength(it.order.Header().Body, r.form))
	creditBytes := p.getCreditRate().ComputeBytesIn(p.queueLimit - p.window.queue.getDebt(p.now))
	r.count = min(int(math.Ceil(neededCount/p.ranking.deliveryRate)), math.MaxUint8,
		divideRoundingUp(p.computeRoom(p.now, n), r.packetSize), 1+creditBytes/r.getPacketCredit())
	if it.isLive {
		r.count = min(r.count, maxLivePieceCount)
	} else {
		r.count = min(r.count, int(neededCount))
	}
	if p.isOnProbation(p.now, it, n) {
		r.count = min(r.count, 1)
	}
	indexCount := r.count
	if c.isPartial && isRelay {
		r.count = min(r.count, cutThroughRoom, divideRoundingUp(body.getMissingCount(), cutThroughFactor))
	}
	if c.isPartial && body.form != FormCompactShards {
		indexCount = cutThroughChoice * r.count
	}
	r.indexes, indexCount = it.selectIndexes(n, indexCount)
	r.count = min(r.count, indexCount)
	if it.isLive {
		body.demoteIndexes(&r.indexes)
	}
	p.addRequest(p.now, r)
	return true
}

// buildBodySelection presumes that neighbors hold a body once it has had time to spread, or has failed to come.
func (p *pass) buildBodySelection(it *item, mayUsePartial bool) selection {
	return selection{mayPresume: it.failureCount > 0 || it.getAge(p.now) > bodySpreadTime, mayUsePartial: mayUsePartial}
}
