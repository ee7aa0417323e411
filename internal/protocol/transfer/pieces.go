package transfer

import (
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// In the last lastAttemptCount attempts before its deadline, the margin of a body goes before later bodies.
	lastAttemptCount = 3
	// A body is due for at least dueAttemptCount attempts before its deadline.
	dueAttemptCount = 6
	// For a body that is due, a source from which all missing pieces are awaited counts as 1+concentrationFactor times slower.
	concentrationFactor = 8
	// bodySpreadTime after its publication, most relays have a body.
	bodySpreadTime = 2 * time.Second
	// maxLivePieceCount limits one request for a live body, so that several sources share it.
	maxLivePieceCount = 10
	// spareMarginDivisor limits the margin for failed sources to that fraction of an attempt, or minSpareMargin.
	spareMarginDivisor = 8
	minSpareMargin     = 175 * time.Millisecond
	// A relay asks sources that are still receiving for cutThroughFactor times what it lacks, since each has few shards.
	cutThroughFactor = 3
)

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

// computeLargestExpectedCount returns the most pieces of it that are expected in time from one source.
func (it *item) computeLargestExpectedCount() (largestCount float64) {
	for _, h := range it.holders {
		count := 0.0
		for _, r := range it.requests {
			if r.source == h.neighbor && !r.isOverdue {
				count += r.probability * float64(r.getOpenCount())
			}
		}
		largestCount = max(largestCount, count)
	}
	return largestCount
}

// requestBody makes sure that the pieces which are expected complete the body of it. All bodies of the present
// backlog are due at its end, so a margin for one of them would only delay the others.
func (p *pass) requestBody(it *item) outcome {
	if it.body == nil {
		if result := p.startBody(it); it.body == nil {
			return result
		}
	}
	if p.getBodyDeadline(it) != p.missing.getBacklog(it).endsAt && p.isInLastAttempts(it) {
		return p.hedgeBody(it)
	}
	return p.requestPieces(it, 0)
}

// requestDueBody lets a body go ahead of those that have missed their deadline, as after an outage, and of old headers.
func (p *pass) requestDueBody(it *item) outcome {
	if !p.isBodyDue(it) {
		return outcomeCovered
	}
	return p.requestBody(it)
}

func (p *pass) isBodyDue(it *item) bool {
	return p.isDueWithin(it, max(scaleDuration(liveDeadline, precedenceShare), dueAttemptCount*p.GetAttemptTime()))
}

func (p *pass) isDueWithin(it *item, duration time.Duration) bool {
	timeLeft := p.getBodyDeadline(it) - p.now
	return it.isLive && timeLeft > 0 && timeLeft < duration
}

func (p *pass) isInLastAttempts(it *item) bool {
	return p.isDueWithin(it, scaleDuration(p.GetAttemptTime(), lastAttemptCount))
}

// hedgeBody requests further pieces until the body of it is as likely to complete as its deadline requires.
func (p *pass) hedgeBody(it *item) outcome {
	if it.body == nil {
		return outcomeCovered
	}
	copyTime := p.getAccess().Downlink.ComputeTransmitTime(it.body.shardLength)
	timeLeft := p.getBodyDeadline(it) - p.now
	if timeLeft < 0 {
		timeLeft = wire.Never
	}
	target := max(link.ComputeMissTarget(copyTime, p.GetAttemptTime(), timeLeft-p.getQueueTarget()), minMissTarget)
	return p.requestPieces(it, max(math.Sqrt2*math.Erfcinv(2*target), 0))
}

// requestPieces keeps as many pieces expected as the body of it lacks, plus deviationCount standard deviations.
func (p *pass) requestPieces(it *item, deviationCount float64) outcome {
	if p.now < it.readyAt {
		p.wakeAt(it.readyAt)
		return outcomeCovered
	}
	if it.isLive && p.countNeededPieces(it, it.computeDemand(), deviationCount*2/3) <= 0 {
		return outcomeCovered
	}
	for p.hasCredit() {
		d := it.computeDemand()
		neededCount := p.countNeededPieces(it, d, deviationCount)
		if neededCount <= 0 {
			break
		}
		if it.isLive && !p.hasInFlightRoom() || !p.addPieceRequest(it, neededCount, d) {
			return outcomeBlocked
		}
	}
	return outcomeCovered
}

// countNeededPieces returns the number of pieces for the body of it to expect beyond those of d.
func (p *pass) countNeededPieces(it *item, d demand, deviationCount float64) float64 {
	if !it.isLive { // Catch-up asks for each data shard once, which spares both ends the coding.
		return float64(it.countUnrequested())
	}
	missingCount := float64(it.body.getMissingCount())
	// While other bodies fill the time that a repair takes, a slow downlink gets no piece that could be a surplus one.
	if deviationCount == 0 && p.getAccess().IsSlow() && len(p.missing.queues[stageLiveBody]) > 1 {
		pendingCount, _ := p.estimatePendingCount(it.requests)
		return (missingCount-0.5)*p.ranking.deliveryRate - pendingCount
	}
	margin := deviationCount * math.Sqrt((missingCount+2)*(1-p.ranking.deliveryRate))
	if deviationCount > 0 && !p.getAccess().IsMetered && !(xSP && p.getAccess().IsSlow()) {
		// A lost request or a busy source costs a whole request, however few pieces are missing.
		spareCount := float64(min(maxLivePieceCount, it.body.dataCount))
		copyTime := p.getAccess().Downlink.ComputeTransmitTime(it.body.shardLength)
		margin += min(spareCount, max(p.GetAttemptTime()/spareMarginDivisor, minSpareMargin).Seconds()/copyTime.Seconds())
	}
	if p.isSpare && p.isInLastAttempts(it) { // The body must complete even if any one source has failed.
		margin += min(it.computeLargestExpectedCount(), missingCount+margin)
	}
	return missingCount + margin - 0.5 - d.expectedCount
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
	r.packetSize = n.link.ComputeWireSize(dataHeaderSize + computePieceLength(it.order.Header().Body, r.form))
	creditBytes := p.getCreditBytes()
	r.count = min(int(math.Ceil(neededCount/p.ranking.deliveryRate)), math.MaxUint8,
		divideRoundingUp(p.computeRoom(p.now, n), r.packetSize), 1+creditBytes/r.getPacketCredit())
	if it.isLive {
		r.count = min(r.count, maxLivePieceCount, p.computeSourceRoom(it, it.addHolder(n, claimNone)))
	} else {
		r.count = min(r.count, int(neededCount))
	}
	if p.isBodyDue(it) { // The pieces of one request are lost together.
		r.count = min(r.count, divideRoundingUp(body.getMissingCount(), 2))
	}
	if p.isOnProbation(p.now, it, n) || it.needsProbe(n) {
		r.count = min(r.count, 1)
	}
	if c.isPartial && isRelay {
		r.count = min(r.count, cutThroughRoom, divideRoundingUp(body.getMissingCount(), cutThroughFactor))
	}
	p.assignIndexes(r)
	if p.addRequest(p.now, r); it.isLive {
		p.recordInFlight(r)
	}
	return true
}

// buildBodySelection presumes that neighbors hold a body once it has had time to spread, or has failed to come.
func (p *pass) buildBodySelection(it *item, mayUsePartial bool) selection {
	return selection{
		mayPresume: it.failureCount > 0 || it.getAge(p.now) > bodySpreadTime, mayUsePartial: mayUsePartial,
		isDiverse: p.isBodyDue(it),
	}
}

// needsProbe reports whether n may be asked for only one piece of the live body of it. A slow neighbor that has not
// claimed a body seldom has it, and requests to it stay open for so long that they would displace those for its own.
func (it *item) needsProbe(n *neighbor) bool {
	h := it.findHolder(n)
	return it.stage == stageLiveBody && n.link.GetRemoteAccess().IsSlow() && (h == nil || h.claim == claimNone && !h.hasSentPieces)
}

// computeConcentration returns the open pieces of it from n, as a share of those that are missing.
func (it *item) computeConcentration(n *neighbor) (share float64) {
	for _, r := range it.requests {
		if r.source == n {
			share += float64(r.getOpenCount()) / float64(max(it.body.getMissingCount(), 1))
		}
	}
	return share
}
