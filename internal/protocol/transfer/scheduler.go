package transfer

import (
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// headerCreditFactor times the queue target is the credit of live headers, so that they never wait for bodies.
	headerCreditFactor = 2
	// maxLiveBodyAge is the age of an envelope above which a leaf fetches its body as catch-up.
	maxLiveBodyAge = 20 * time.Second
	// maxOldestFirstCount live headers are requested oldest first, and more newest first after an outage.
	maxOldestFirstCount = 6
	// Catch-up may use processorShare of one core for signatures, in bursts of verificationBurst.
	processorShare    = 0.92
	verificationBurst = 200 * time.Millisecond
	// maxOldHeaderCount limits the verified headers of catch-up that wait for their bodies.
	maxOldHeaderCount = 2048
	// maxRecentHeaderCount old headers, or old bodies, may go ahead of live bodies.
	maxRecentHeaderCount = 64
	// maxPartialBytes limits the incomplete bodies of catch-up. Live bodies may take as much again.
	maxPartialBytes = 4 << 20
	// maxBlockedCount bounds the search past items that no source can be asked for.
	maxBlockedCount = 1024
	// pollInterval is how often conditions without an event are checked: the disk, backoffs and budgets.
	pollInterval = 250 * time.Millisecond

	// Chance alone brings the score of an honest source down to fullYieldScore. See estimateYield.
	fullYieldScore = 0.25
	// minMissTarget bounds the redundancy of one attempt, since losses are not independent below it.
	minMissTarget = 0.003
)

// pass is one run of the scheduler over one queue.
type pass struct {
	*Transfer
	now time.Duration
	// queueLimit is the modeled queue at which the pass ends.
	queueLimit time.Duration
	// isUrgent selects the window of live envelopes, which no request for bulk data can fill.
	isUrgent bool
	// isSpare is set once every live body is covered, so that further margins delay none of them.
	isSpare bool
	// isOther selects the orders that do not target this peer.
	isOther bool
	headers headerLoad
}

// schedule derives all requests from the missing set. Every live header gets one source before any gets a second.
func (t *Transfer) schedule(now time.Duration) {
	t.retryPostponed(now)
	t.admitQueuedOffers(now)
	t.reviewBodies(now)
	t.scheduleAt = wire.Never
	if len(t.missing.queues[stageStalledBody]) > 0 {
		t.wakeAt(now + pollInterval)
	}
	for _, it := range t.missing.queues[stageWaiting] {
		t.wakeAt(it.readyAt)
	}
	t.dateNamedHeaders()
	t.weighEvidence()
	t.updateWindow(now)
	target := t.getQueueTarget()

	p := pass{Transfer: t, now: now, queueLimit: headerCreditFactor * target, isUrgent: true, headers: t.measureHeaderLoad(now)}
	p.window.urgency = p.computeUrgency()
	p.updatePushSuspension()
	p.serveChainItems()
	p.serveQueue(stageLiveHeader, p.requestEvidentHeader)
	p.serveQueue(stageLiveHeader, p.requestPlausibleHeader)
	p.serveQueue(stageLiveHeader, p.hedgeHeader)
	if !p.hasCredit() {
		p.wakeForCredit(p.queueLimit - 1)
	}
	p.queueLimit, p.isUrgent = target, false
	if p.hasBulkCredit() {
		p.serveQueue(stageLiveBody, p.requestDueBody)
	}
	hasBulkCredit := p.hasBulkCredit()
	if hasBulkCredit {
		p.serveRecentHeaders()
		p.serveRecentBodies()
		p.serveQueue(stageLiveBody, p.requestBody)
		p.isSpare = true
		p.serveQueue(stageLiveBody, p.hedgeBody)
		p.serveQueue(stageLiveHeader, p.requestHeader)
		p.serveCatchUp()
		p.serveOtherOrders()
		p.serveStalledBody()
	}
	if (!hasBulkCredit || !p.hasCredit()) && len(t.missing.byPrefix) > 0 {
		p.wakeForCredit(p.queueLimit / 2)
	}
	t.sendRequests(now)
}

// serveOtherOrders spends the credit that the own orders have left.
func (p *pass) serveOtherOrders() {
	p.isOther, p.isSpare = true, false
	hasBacklog := p.hasOtherBacklog()
	if hasBacklog {
		p.queueLimit = scaleDuration(p.queueLimit, otherQueueShare)
		ownCount := len(p.missing.getQueue(stageLiveHeader, false)) + len(p.missing.getQueue(stageLiveBody, false))
		if ownCount > 0 && p.window.awaitedBytes > 0 || p.estimateQueueDelay(p.now, p.queueLimit) > 2*p.queueLimit {
			p.wakeAt(p.now + p.queueLimit/2)
			return
		}
	}
	p.serveQueue(stageLiveHeader, p.requestPlausibleHeader)
	if !hasBacklog {
		p.serveQueue(stageLiveHeader, p.hedgeHeader)
	}
	p.serveQueue(stageLiveBody, p.requestDueBody)
	p.serveRecentHeaders()
	p.serveQueue(stageLiveBody, p.requestBody)
	p.isSpare = true
	p.serveQueue(stageLiveBody, p.hedgeBody)
	p.serveQueue(stageLiveHeader, p.requestHeader)
	p.serveCatchUp()
}

// hasBulkCredit reports whether half of the credit is free, so that one request asks for many packets.
// While an envelope is missing, it also requires a short queue, which lengthens each attempt. A slow downlink that
// is receiving orders cannot afford the queue that the batches would build.
func (p *pass) hasBulkCredit() bool {
	halfTarget := p.getQueueTarget() / 2
	if p.usesForecast(p.now) {
		return p.hasCredit() && p.window.queue.getDebt(p.now) <= halfTarget
	}
	return p.getCreditBytes() >= p.getCreditRate().ComputeBytesIn(halfTarget) &&
		(p.headers.missingBytes == 0 || p.estimateQueueDelay(p.now, 0) < halfTarget)
}

// outcome is the result of scheduling one item.
type outcome uint8

const (
	outcomeCovered outcome = iota // it needs no further request now
	outcomeBlocked                // it has no eligible source
	outcomeStop                   // neither it nor a later item can be requested
)

func (p *pass) serveQueue(s stage, serve func(*item) outcome) {
	blockedCount, queue := 0, p.missing.getQueue(s, p.isOther)
	// After an outage, only the newest orders are due, and the others may wait for them as successors.
	// After a start, all live orders are due, and a slow downlink would reach the oldest too late.
	isSlowStart := p.resumedAt < p.startedAt+liveDeadline && p.getAccess().IsSlow()
	isNewestFirst := s == stageLiveHeader && len(queue) > maxOldestFirstCount && p.now < p.resumedAt+liveDeadline && !isSlowStart
	for index, it := range queue {
		if isNewestFirst {
			it = queue[len(queue)-1-index]
		}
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
	queue, recentRank := p.missing.getQueue(stageOldHeader, p.isOther), maxLiveSpan.Milliseconds()-p.config.OrderSet.NewestIssuedAt()
	count := sort.Search(len(queue), func(index int) bool { return queue[index].rank > recentRank })
	for _, it := range queue[:count] {
		if count > maxRecentHeaderCount || !p.hasCredit() || p.requestOldHeader(it) == outcomeStop {
			return
		}
	}
}

// serveRecentBodies keeps a backlog of large live bodies from starving a smaller one whose header has come late.
func (p *pass) serveRecentBodies() {
	live, old := p.missing.getQueue(stageLiveBody, false), p.missing.getQueue(stageOldBody, false)
	if len(live) == 0 || len(old) > maxRecentHeaderCount {
		return
	}
	largest := slices.MaxFunc(live, func(x, y *item) int { return x.listing.PayloadSize - y.listing.PayloadSize })
	for _, it := range old {
		wasLive := it.addedAt-it.publishedAt < liveDeadline
		if wasLive && 2*it.listing.PayloadSize <= largest.listing.PayloadSize && p.hasCredit() {
			p.requestBody(it)
		}
	}
}

func (p *pass) serveCatchUp() {
	// A lossy tunnel carries far less than the downlink, so the credit that live bodies leave is not spare.
	yieldsTunnel := p.getAccess().IsTunneled && len(p.missing.getQueue(stageLiveBody, false)) > 0
	if yieldsTunnel || p.config.OrderSet.UnwrittenBytes() > orderset.MaxCatchUpBacklogBytes-maxPartialBytes {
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
	case it.listing != nil && it.listing.hasBody() && len(p.missing.getQueue(stageOldBody, p.isOther)) >= maxOldHeaderCount:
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

// estimateYield returns the probability that a packet which is requested from c arrives. A score rests on a few
// samples, so it only lowers the rate that all sources achieve. If all scores are low, the cause is probably
// an overloaded downlink, which more requests would make worse.
func (p *pass) estimateYield(c choice) float64 {
	return p.ranking.deliveryRate * min(c.probability/min(max(p.ranking.bestScore, minScore), fullYieldScore), 1)
}
