package transfer

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// initialScore is that of a neighbor which has not been asked yet. A lower score returns to it with the time
	// constant scoreRecoveryTime, so that a burst of losses excludes nobody for good.
	initialScore      = 0.5
	scoreRecoveryTime = time.Minute
	minScore          = 0.01
	// scoreGain is the weight of one request or push in a score.
	scoreGain = 0.3
	// A neighbor's claims are credible while its score is above credibleShare of the best one.
	credibleShare = 0.3
	// initialOfferRate counts as one sample in getOfferRate.
	initialOfferRate = 0.7
	// presumedShare is the probability that a neighbor holds an order which it has not offered, if it usually does.
	presumedShare = 0.8
	// unresponsiveShare lowers the score of a link whose packets have lately gone unanswered.
	unresponsiveShare = 0.1
	// uplinkSharingFactor is the assumed number of clients that use the uplink of a source at once.
	uplinkSharingFactor = 8
	// riskFactor weights the pieces that are awaited from one source, which are lost together, and its excess delay,
	// which causes duplicates.
	riskFactor = 3
	// failureCostFactor weights the time that a failed request for a live envelope costs.
	failureCostFactor = 2
	// leafPenalty makes a neighbor that does not offer to relay the last resort.
	leafPenalty = 10 * time.Second
	// minFreeSourceProbability is that of an honest source after chance losses, and above that of one after two failures.
	minFreeSourceProbability = 0.25
	// maxSourceRequests limits the open requests to one neighbor.
	maxSourceRequests = 256
)

// source is this peer's record of a neighbor as a source of orders.
type source struct {
	// score is the recent share of requested or subscribed data that arrived in time, as of scoredAt.
	score    float64
	scoredAt time.Duration
	// offerHistory has a bit for each of the last offerSampleCount new orders that it has offered, newest lowest.
	offerHistory     uint64
	offerSampleCount int
	// firstDeliveries has such a bit for each order that has shown it to be upstream. See isUpstreamLeaf.
	firstDeliveries uint64
	// offerPackets limits its packets with offers since its last delivery. The last came at offerArrivedAt.
	offerPackets   timeBudget
	offerArrivedAt time.Duration
	isAhead        bool
	holderCounts   [claimCount]int
	// Of the orders that it listed, provenCount proved real, and refusedCount were refused without a signature check.
	provenCount, refusedCount int
	// unverifiedCount counts the items whose creator it is.
	unverifiedCount int
	// otherOfferCount counts those with item.isOtherOffer instead.
	otherOfferCount   int
	marksIgnoredUntil time.Duration
	falseOffers       timeBudget
	queuedOffers      []queuedOffer
	// hasDelivered is set once requested or subscribed data has arrived from it.
	hasDelivered bool
	// hasRequestedRenewal is set once KindQuotaRenewal has been queued for it.
	hasRequestedRenewal bool
	// isDoubted is set from the withdrawal of its listings until one proves real.
	isDoubted bool
	// isDemoted is set once refusedCount has exceeded provenCount.
	isDemoted bool
	// hasSentTruePieces is set once a piece from it has had a valid proof, or been part of a body that matched its hash.
	hasSentTruePieces bool

	requests     []*request // in the order of their tags
	unsentCount  int        // the last of requests
	awaitedBytes int        // of requests that are not overdue
	pacing       timeBudget // of its responses to this downlink
	lastTag      uint16
	progressAt   [link.PriorityCatchUp + 1]time.Duration // of the last response, by priority
	// silentRoundCount counts the consecutive rounds of requests without a response. The last ended at silentAt.
	silentRoundCount int
	silentAt         time.Duration
	// awaitedSince is the time of the first request since its last delivery, or wire.Never.
	awaitedSince time.Duration
	// The requests up to penalizedSentAt share the fate of the last one that lowered the score.
	penalizedSentAt time.Duration
	responses       responseTimer
	// speculation limits the uplink time of requests for orders that no credible neighbor claims.
	speculation timeBudget

	// subscribedCopies is what this peer has asked it to push.
	subscribedCopies int
	isSparePusher    bool
	subscribedAt     time.Duration
	// pushesEndAt is when the pushes of an ended subscription have arrived.
	pushesEndAt time.Duration
	// duplicateCredit is the number of useless envelopes that subscriptions and requests explain.
	duplicateCredit     int
	duplicateCreditedAt time.Duration
	// explainedPieceCount is the same for pieces.
	explainedPieceCount int64
	refusals            timeBudget
}

func newSource(now time.Duration) source {
	return source{
		score: initialScore, scoredAt: now, pushesEndAt: now, marksIgnoredUntil: now,
		penalizedSentAt: now - 1, awaitedSince: wire.Never,
	}
}

func (s *source) mayPush(now time.Duration) bool {
	return s.subscribedCopies > 0 || s.isSparePusher || now < s.pushesEndAt
}

func (s *source) getScore(now time.Duration) float64 {
	if s.score >= initialScore {
		return s.score
	}
	elapsed := float64(now - s.scoredAt)
	return s.score + (initialScore-s.score)*elapsed/(elapsed+float64(scoreRecoveryTime))
}

// addSample records that the share deliveredShare of a request or push has arrived in time.
func (s *source) addSample(now time.Duration, deliveredShare float64) {
	score := s.getScore(now)
	s.score, s.scoredAt = max(score+scoreGain*(deliveredShare-score), minScore), now
}

// recordDelivery notes that requested or subscribed data has arrived.
func (s *source) recordDelivery() {
	s.hasDelivered = true
	s.silentRoundCount, s.awaitedSince, s.offerPackets = 0, wire.Never, timeBudget{}
}

func (s *source) getOfferRate() float64 {
	sampleCount := min(s.offerSampleCount, offerRateOrderCount)
	offerCount := bits.OnesCount64(s.offerHistory & (1<<sampleCount - 1))
	return (float64(offerCount) + initialOfferRate) / float64(sampleCount+1)
}

// GetOfferRate returns the share of recent orders that the neighbor at l has offered.
func (t *Transfer) GetOfferRate(l *link.Link) float64 {
	if n := t.byLink.Get(l); n != nil {
		return n.getOfferRate()
	}
	return 0
}

// HasOfferedRecentOrder reports whether the neighbor at l has offered any of the orders that its offer rate reflects.
func (t *Transfer) HasOfferedRecentOrder(l *link.Link) bool {
	n := t.byLink.Get(l)
	return n != nil && n.offerHistory&(1<<offerRateOrderCount-1) != 0
}

// getReliability returns the probability that n answers a request for an order that it holds.
func (t *Transfer) getReliability(now time.Duration, n *neighbor) float64 {
	return t.estimatePresence(now, n) * n.getScore(now)
}

// isAnswering reports whether it has delivered since its last failure.
func (s *source) isAnswering() bool { return s.hasDelivered && s.silentRoundCount == 0 }

// isCredible reports whether it is known to exist, or is claimed by a neighbor that delivers.
func (t *Transfer) isCredible(now time.Duration, it *item) bool {
	if it.order != nil {
		return true
	}
	for _, h := range it.holders {
		isProvenLister := h.claim == claimListing && h.neighbor.provenCount > 0
		isRefuted := h.claim == claimListing && h.neighbor.isDoubted || h.neighbor.hasFalseOffers(now)
		isTrusted := !isRefuted && h.neighbor.getScore(now) >= credibleShare*t.ranking.bestScore
		if isProvenLister || h.claim != claimNone && isTrusted {
			return true
		}
	}
	// A comparison counts a listed order as known, so a second holder never lists it, and only remains ahead.
	return it.listing != nil && slices.ContainsFunc(t.ranking.candidates, func(n *neighbor) bool {
		h := it.findHolder(n)
		return n.isAhead && !n.isDemoted && (h == nil || h.claim == claimNone && h.failureCount < withheldFailureCount)
	})
}

// estimateCost is the only ranking of sources. It returns the expected seconds until n has delivered awaitedBytes
// and one more packet, which each attempt does with the given probability.
func (t *Transfer) estimateCost(n *neighbor, awaitedBytes int, probability float64) float64 {
	remote := n.link.GetRemoteAccess()
	duration := max(n.link.MinRoundTrip(), t.ranking.roundTrip) +
		remote.Uplink.ComputeTransmitTime(uplinkSharingFactor*(awaitedBytes+typicalEnvelopeSize)) +
		t.getAccess().Downlink.ComputeTransmitTime(awaitedBytes) + scaleDuration(t.getExcessDelay(n), riskFactor)
	if !remote.IsRelay {
		duration += leafPenalty
	}
	return duration.Seconds() / probability
}

// choice is a source for the next request of an item.
type choice struct {
	neighbor *neighbor
	// probability is that of the arrival of each requested packet.
	probability float64
	isPartial   bool
	cost        float64
}

// selection says which sources a request may use.
type selection struct {
	mayPresume    bool // neighbors that have not claimed the order
	mayUsePartial bool // neighbors that are still receiving the body
	isSpeculative bool
	isDiverse     bool // there is no time for the failure of a source of many pieces
}

// selectSource returns the cheapest source that may be asked for it now. Its neighbor is nil if there is none.
func (t *Transfer) selectSource(now time.Duration, it *item, allowed selection) choice {
	best := choice{cost: math.Inf(1)}
	consider := func(h *holder) {
		if now < h.retryAt || !it.isLive && h.neighbor.paysForUpload() && t.hasFreeSource(now, it, h.neighbor, allowed) ||
			allowed.isSpeculative && h.neighbor.speculation.getDebt(now) > 0 {
			return
		}
		c := t.evaluateSource(now, it, h)
		if allowed.isDiverse {
			c.cost *= 1 + concentrationFactor*it.computeConcentration(h.neighbor)
		}
		if c.cost < best.cost && t.isEligible(now, it, h, allowed) {
			best = c
		}
	}
	for index := range it.holders {
		consider(&it.holders[index])
	}
	for _, n := range t.ranking.candidates {
		if allowed.mayPresume && it.findHolder(n) == nil {
			consider(&holder{neighbor: n, retryAt: now})
		}
	}
	return best
}

func (n *neighbor) paysForUpload() bool {
	return n.link.GetRemoteAccess().IsMetered && !n.link.IsLocal()
}

// hasFreeSource reports whether catch-up should wait for an unmetered neighbor, even one that is busy, instead of
// requesting it from metered. That neighbor must be at least as fast, and must be delivering.
func (t *Transfer) hasFreeSource(now time.Duration, it *item, metered *neighbor, allowed selection) bool {
	minRate := min(metered.link.GetRemoteAccess().Uplink, t.getAccess().Downlink)
	return slices.ContainsFunc(t.ranking.candidates, func(n *neighbor) bool {
		h := it.findHolder(n)
		if h == nil {
			h = &holder{neighbor: n}
		}
		return !n.paysForUpload() && n.link.GetRemoteAccess().Uplink >= minRate && n.silentRoundCount < minSilentRounds &&
			!h.isPartial && (h.claim != claimNone || allowed.mayPresume) &&
			t.evaluateSource(now, it, h).probability >= minFreeSourceProbability
	})
}

func (t *Transfer) evaluateSource(now time.Duration, it *item, h *holder) choice {
	n := h.neighbor
	probability := t.getReliability(now, n) / float64(1+h.failureCount)
	switch {
	case h.claim != claimNone:
	case it.listing != nil && it.listing.IssuedAt < t.config.OrderSet.WindowStart(): // Few peers keep this head.
		probability = 0
	case n.isAhead && !n.isDemoted && !it.isLive:
		probability *= presumedShare
	case it.isNew || it.order != nil:
		probability *= presumedShare * n.getOfferRate()
	default:
		probability = 0
	}
	c := choice{neighbor: n, probability: probability, isPartial: h.isPartial && it.order != nil}
	c.cost = t.estimateCost(n, n.awaitedBytes, probability)
	if it.stage == stageLiveHeader { // A failure costs an attempt, which is far longer than a response on a full downlink.
		attemptTime := t.GetAttemptTime() + t.config.Endpoint.GetDownlinkQueueDelay()
		c.cost += failureCostFactor * attemptTime.Seconds() * (1/probability - 1)
	}
	if it.stage == stageLiveBody {
		c.cost += t.estimateBodyDelay(it, n).Seconds() / max(probability, minScore)
	}
	if h.isWitness && it.order == nil {
		c.cost /= witnessAdvantage
	}
	if it.body != nil && it.body.form != FormProvenShards && now < t.disputedUntil && !n.hasSentTruePieces {
		c.cost *= unprovenCostFactor
	}
	return c
}

// estimateBodyDelay returns what a request for the live body of it adds to estimateCost: the risk of depending on n,
// and the time for which an average piece waits at its uplink.
func (t *Transfer) estimateBodyDelay(it *item, n *neighbor) time.Duration {
	delay := (riskFactor - 1) * t.getAccess().Downlink.ComputeTransmitTime(n.awaitedBytes)
	if it.body == nil {
		return delay
	}
	byteCount := min(maxLivePieceCount/2, it.body.getMissingCount()) * it.body.shardLength
	return delay + n.link.GetRemoteAccess().Uplink.ComputeTransmitTime(uplinkSharingFactor*byteCount)
}

// isEligible reports whether the neighbor of h, whose backoff has ended, may get another request for it.
func (t *Transfer) isEligible(now time.Duration, it *item, h *holder, allowed selection) bool {
	n := h.neighbor
	switch {
	case len(n.requests) >= maxSourceRequests, !n.link.IsOpen():
		return false
	case h.claim == claimNone && !allowed.mayPresume, h.isPartial && !allowed.mayUsePartial:
		return false
	case t.isOnProbation(now, it, n) && slices.ContainsFunc(n.requests, (*request).isAwaitingPieces):
		return false
	case it.needsProbe(n) && it.isRequestedFrom(n), t.computeSourceRoom(it, h) < minSourceRoom:
		return false
	case it.order == nil && !it.isChainData() && t.config.IsBlocked(n.link):
		return false
	}
	for _, r := range it.requests {
		if r.source == n && r.excludesSource(t.forwardsBodies()) {
			return false
		}
	}
	return t.computeRoom(now, n) > 0 || it.stage == stageLiveHeader && n.silentRoundCount == 0
}

// excludesSource reports whether r keeps its source from getting another request for the same item. A relay asks
// each source that is still receiving once in a timeout, which spreads its requests over all of them.
func (r *request) excludesSource(isRelay bool) bool {
	if r.isCutThrough && isRelay {
		return !r.isOverdue
	}
	return r.isOverdue && !r.isDistant || !r.form.IsBody()
}

// computeRoom returns the further bytes that may be awaited from n: its share of what fits one timeout.
// Continued silence halves that in each round, in case it is this peer's own downlink that drops the responses.
func (t *Transfer) computeRoom(now time.Duration, n *neighbor) int {
	rate := min(n.link.GetRemoteAccess().Uplink, t.getAccess().Downlink)
	duration := max(t.computeTimeout(n), 2*n.link.MinRoundTrip(), rate.ComputeTransmitTime(2*queueTargetBytes))
	limit := rate.ComputeBytesIn(duration + t.getQueueTarget())
	// A leaf is asked only for a body that it has published. Its silence means that another relay has had its turn.
	bodyCount := len(t.missing.queues[stageLiveBody]) + len(t.missing.queues[stageStalledBody])
	if t.getAccess().IsRelay && !n.link.GetRemoteAccess().IsRelay && bodyCount > 0 {
		return 2*limit - n.countOpenBytes()
	}
	limit >>= max(n.silentRoundCount-minSilentRounds, 0)
	return int(min(n.getScore(now)/max(t.ranking.bestScore, minScore), 1)*float64(limit)) + 1 - n.countOpenBytes()
}

// countOpenBytes returns the bytes that n is expected to send, in time or, if it is distant and has claimed them, later.
func (n *neighbor) countOpenBytes() int {
	byteCount := n.awaitedBytes
	for _, r := range n.requests {
		if !r.isOverdue {
			break
		}
		if r.isDistant && !r.isCutThrough && !r.isPresumed {
			byteCount += r.getOpenCount() * r.packetSize
		}
	}
	return byteCount
}
