package transfer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/exp"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// typicalEnvelopeSize is the size on the wire of an envelope with a few hundred bytes of payload.
	typicalEnvelopeSize = 550
	// burstOrderInterval is that of the peak rate which the product is specified for: 50 orders a minute.
	burstOrderInterval = time.Minute / 50
	// pushDownlinkShare is the share of the downlink that pushes may take at that rate.
	pushDownlinkShare = 0.3
	// pushMissTarget is the accepted probability that all pushes of an order are lost on an unmetered link.
	pushMissTarget = 1e-5
	// minPushLinkCount neighbors push if the downlink allows, which hides a few droppers without a timeout.
	// A peer with a fast uplink chooses more, up to maxCandidateCount, because many others wait for it.
	minPushLinkCount = 4
	// maxMeteredPushCount limits the pushes where bytes cost money.
	maxMeteredPushCount = 2
	// maxBacklogPushCount limits them while each duplicate delays a body. See hasBodyBacklog.
	maxBacklogPushCount = 2
	// maxCandidateCount limits the neighbors that are asked for new orders which they have not offered.
	maxCandidateCount = 16
	// minOfferRate marks a relay that brings orders.
	minOfferRate = 0.3
	// standbyOfferRate makes a witness push to a slow peer only if its neighbors seem dead or useless.
	standbyOfferRate = 0.2
	// Below minPusherPresence, a second copy from a better pusher is worth more than a further pusher.
	minPusherPresence = 0.3
	// incumbentAdvantage keeps noise from changing subscriptions.
	incumbentAdvantage = 2
	// A hub has an order one hop before other relays, which matters if round trips are below maxHubRoundTrip.
	hubAdvantage    = 3
	maxHubRoundTrip = 250 * time.Millisecond
	// minReviewDelay limits the rate of the reviews that orders and timeouts cause.
	minReviewDelay = 500 * time.Millisecond

	// The median time of a response, apart from the queue of the downlink, is ranking.roundTrip times a factor.
	// Each response moves the factor by responseFactorStep. Unlike a mean, no slow minority can inflate it.
	initialResponseFactor = 1.2
	minResponseFactor     = 1
	maxResponseFactor     = 16
	responseFactorStep    = 1.04
	// timeoutFactor times that median covers jitter.
	timeoutFactor = 1.6
	// minRoundTrip covers timers and the processing at both ends.
	minRoundTrip = 20 * time.Millisecond
	// A round trip is a neighbor's claim. It delays other sources by at most this much.
	roundTripAllowance = 200 * time.Millisecond

	// initialDeliveryRate assumes the loss that the product is specified for.
	initialDeliveryRate = 0.8
	minDeliveryRate     = 0.4
	// deliverySampleCount is the number of recent packets that ranking.deliveryRate reflects.
	deliverySampleCount = 128
)

var rtCap = time.Duration(exp.Get("RTCAP", 100) * 1e9)

// ranking holds what this peer has learned about its sources as a whole.
type ranking struct {
	// candidates are the neighbors that may be asked for orders which they have not claimed.
	candidates []*neighbor
	bestScore  float64 // of the neighbors that have lately been heard
	// roundTrip is typical of the better links. A minority of neighbors can neither lengthen nor shorten it.
	roundTrip      time.Duration
	responseFactor float64
	// deliveryRate is the recent share of requested packets that arrived from sources which responded.
	deliveryRate        float64
	subscriptionVersion uint64
	isPushSuspended     bool // see updatePushSuspension
	reviewAt            time.Duration
}

func newRanking() ranking {
	return ranking{responseFactor: initialResponseFactor, deliveryRate: initialDeliveryRate, reviewAt: wire.Never}
}

func (r *ranking) addResponseSample(isAboveMedian bool) {
	if isAboveMedian {
		r.responseFactor = min(r.responseFactor*responseFactorStep, maxResponseFactor)
	} else {
		r.responseFactor = max(r.responseFactor/responseFactorStep, minResponseFactor)
	}
}

func (r *ranking) addDeliverySamples(arrivedCount, totalCount int) {
	gain := min(float64(totalCount)/deliverySampleCount, 1)
	r.deliveryRate = max(r.deliveryRate+gain*(float64(arrivedCount)/float64(totalCount)-r.deliveryRate), minDeliveryRate)
}

func (r *ranking) getResponseTime() time.Duration {
	return time.Duration(r.responseFactor * float64(max(r.roundTrip, minRoundTrip)))
}

// GetTimeout returns how long a typical source gets for a short response on an idle downlink.
func (t *Transfer) GetTimeout() time.Duration {
	return time.Duration(timeoutFactor * float64(t.ranking.getResponseTime()))
}

// computeTimeout is GetTimeout for n.
func (t *Transfer) computeTimeout(n *neighbor) time.Duration {
	return t.GetTimeout() + t.computeExtraRoundTrip(n)
}

func (t *Transfer) computeExtraRoundTrip(n *neighbor) time.Duration {
	return min(max(n.link.MinRoundTrip()-t.ranking.getResponseTime(), 0), roundTripAllowance)
}

// computePushWait returns by how much an offer may precede the push of the same order.
func (t *Transfer) computePushWait() time.Duration {
	return t.ranking.getResponseTime()*3/10 + t.getAccess().Downlink.ComputeTransmitTime(2*typicalEnvelopeSize)
}

// scheduleReview waits for the pushes of the current order.
func (t *Transfer) scheduleReview(now time.Duration) {
	t.ranking.reviewAt = min(t.ranking.reviewAt, now+minReviewDelay)
}

// reviewLinkChange follows the opening or the end of the link of n. A review sorts all neighbors, so a peer with many
// of them, which has enough sources meanwhile, merges the reviews for those that do not push.
func (t *Transfer) reviewLinkChange(now time.Duration, n *neighbor) {
	if len(t.neighbors) > 2*maxCandidateCount && len(t.ranking.candidates) >= maxCandidateCount && n.subscribedCopies == 0 {
		t.scheduleReview(now)
	} else {
		t.ranking.reviewAt = now
	}
}

// reviewSources updates the ranking, subscribes to the best neighbors, and unsubscribes from the others.
func (t *Transfer) reviewSources(now time.Duration) {
	r := &t.ranking
	r.reviewAt, r.roundTrip, r.bestScore = wire.Never, t.computeTypicalRoundTrip(), 0
	slices.SortStableFunc(t.neighbors, func(x, y *neighbor) int {
		return cmp.Compare(y.link.GetRemoteAccess().Uplink, x.link.GetRemoteAccess().Uplink)
	})
	t.chargeLatePushes(now)
	ranked := t.rankNeighbors(now)
	t.updateSubscriptions(now, ranked)
	ranked = slices.DeleteFunc(ranked, func(n *neighbor) bool { return !n.isSubscribable && n.subscribedCopies == 0 })
	r.candidates = append(r.candidates[:0], ranked[:min(len(ranked), maxCandidateCount)]...)
	for _, n := range t.neighbors {
		if n.link.LastHeard() >= now-t.GetAttemptTime() {
			r.bestScore = max(r.bestScore, n.getScore(now))
		}
		if n.isAhead && len(r.candidates) < 2*maxCandidateCount && !slices.Contains(r.candidates, n) {
			r.candidates = append(r.candidates, n)
		}
	}
	if len(t.missing.byPrefix) > 0 {
		t.wakeAt(now)
	}
}

// computeTypicalRoundTrip returns the lower tercile of the links that this peer chose, or of all if it chose none.
func (t *Transfer) computeTypicalRoundTrip() time.Duration {
	hasChosen := slices.ContainsFunc(t.neighbors, func(n *neighbor) bool { return n.link.IsInitiator() })
	roundTrips := make([]time.Duration, 0, 2*maxCandidateCount)
	for _, n := range t.neighbors {
		if n.link.IsInitiator() == hasChosen {
			roundTrips = append(roundTrips, max(n.link.MinRoundTrip(), n.link.RoundTrip()/4)) // A busy host delays all packets.
		}
	}
	if len(roundTrips) == 0 {
		return t.ranking.roundTrip
	}
	slices.Sort(roundTrips)
	if t.getAccess().Downlink.Kbit() < 15 {
		return min(roundTrips[len(roundTrips)/3], rtCap)
	}
	return roundTrips[len(roundTrips)/3]
}

// rankNeighbors returns the neighbors that may push, cheapest first.
func (t *Transfer) rankNeighbors(now time.Duration) []*neighbor {
	ranked := make([]*neighbor, 0, len(t.neighbors))
	for _, n := range t.neighbors {
		offerRate := n.getOfferRate()
		switch {
		case n.isSubscribable:
		case t.getAccess().IsSlow() && t.config.Witnesses.IsWorkingStandby(n.link):
			offerRate = standbyOfferRate
		case n.subscribedCopies > 0: // It is no longer a standby link.
			offerRate = minScore
		default:
			continue
		}
		n.pushCost = t.estimateCost(n, 0, t.getReliability(now, n)*offerRate)
		if n.link.GetRemoteAccess().IsHub && t.ranking.roundTrip < maxHubRoundTrip {
			n.pushCost /= hubAdvantage
		}
		if n.subscribedCopies > 0 || n.isSparePusher {
			n.pushCost /= incumbentAdvantage
		}
		ranked = append(ranked, n)
	}
	slices.SortStableFunc(ranked, func(x, y *neighbor) int { return cmp.Compare(x.pushCost, y.pushCost) })
	return ranked
}

// planPushes returns the number of neighbors that should push each envelope, and the number of copies in all.
func planPushes(access link.AccessEstimate, timeout time.Duration, lossRate float64) (linkCount, copyCount int) {
	copyTime := access.Downlink.ComputeTransmitTime(typicalEnvelopeSize)
	affordableCount := int(min(max(pushDownlinkShare*burstOrderInterval.Seconds()/copyTime.Seconds(), 1), math.MaxInt16))
	countCopies := func(missTarget float64) int {
		return int(max(math.Ceil(math.Log(missTarget)/math.Log(min(lossRate, 1-minDeliveryRate))), 1))
	}
	if access.IsMetered {
		linkCount = min(countCopies(link.ComputeMissTarget(copyTime, timeout, liveDeadline)), affordableCount, maxMeteredPushCount)
		if xMP && !access.IsSlow() {
			linkCount = min(4, affordableCount)
		}
		// On a path so long that few attempts fit before the deadline, the deadline outranks the bytes.
		copyCount = max(linkCount, min(countCopies(link.ComputeDeadlineMissTarget(timeout, liveDeadline)), affordableCount))
		return min(copyCount, minPushLinkCount), copyCount
	}
	linkCount = min(max(minPushLinkCount, int(3*math.Sqrt(access.Uplink.Kbit()/1000))), maxCandidateCount, affordableCount)
	return linkCount, min(max(countCopies(pushMissTarget), linkCount), affordableCount)
}

// updatePushSuspension stops the pushes while a full downlink has a backlog of envelopes. Pushes bring the newest
// orders, so they would take the time that the oldest need.
func (p *pass) updatePushSuspension() {
	r, attemptTime := &p.ranking, p.GetAttemptTime()
	backlogTime := p.getAccess().Downlink.ComputeTransmitTime(p.headers.missingBytes)
	busyTime := p.now - p.config.Endpoint.GetDownlinkIdleAt()
	if min(backlogTime, busyTime) > attemptTime/2 {
		p.window.backlogUntil = p.now + 2*attemptTime
	}
	isOverloaded := !xPS && backlogTime > attemptTime*4/5 && busyTime > attemptTime
	if isSuspended := isOverloaded || r.isPushSuspended && backlogTime > attemptTime/2; isSuspended != r.isPushSuspended {
		r.isPushSuspended, r.reviewAt = isSuspended, p.now
	}
}

// hasBodyBacklog reports whether live bodies need so much of a slow downlink that they may exceed liveDeadline.
func (t *Transfer) hasBodyBacklog() bool {
	bodies := t.missing.getQueue(stageLiveBody, false)
	return t.getAccess().IsSlow() && len(bodies) > 0 && t.missing.ownBacklog.endsAt > bodies[0].publishedAt+liveDeadline/2
}

func (t *Transfer) updateSubscriptions(now time.Duration, ranked []*neighbor) {
	linkCount, copyCount := planPushes(t.getAccess(), t.GetTimeout(), t.config.Endpoint.LossRate())
	if t.hasBodyBacklog() {
		linkCount, copyCount = min(linkCount, maxBacklogPushCount), min(copyCount, maxBacklogPushCount)
	}
	if xFP && t.hasBodyBacklog() {
		linkCount, copyCount = 1, 1
	}
	chosen := t.choosePushers(now, ranked, linkCount)
	spares := t.chooseSparePushers(ranked, chosen)
	for _, n := range ranked {
		copies, isSpare := 0, slices.Contains(spares, n) && !t.ranking.isPushSuspended
		if index := slices.Index(chosen, n); index >= 0 && !t.ranking.isPushSuspended {
			// The leaves come in addition to linkCount relays, which may use up copyCount.
			copies = min(max(divideRoundingUp(copyCount-index, len(chosen)), 1), MaxPushCopies)
		}
		if n.subscribedCopies == copies && n.isSparePusher == isSpare {
			continue
		}
		if n.subscribedCopies == 0 {
			n.subscribedAt = now
		}
		if n.subscribedCopies, n.isSparePusher = copies, isSpare; copies == 0 {
			n.pushesEndAt = now + 2*t.GetAttemptTime()
		}
		t.ranking.subscriptionVersion++
		body := Subscription{Version: t.ranking.subscriptionVersion, CopyCount: copies, IsSpare: isSpare}.Encode()
		n.link.Cancel(KindSubscription, 0)
		n.link.Send(link.Message{Kind: KindSubscription, Body: body, Copies: n.link.ComputeCopies(len(body))})
	}
}

// getMinOfferingCount returns the number of relays that must bring orders for a relay not to subscribe to leaf.
// A slow uplink has no room for spare copies.
func getMinOfferingCount(leaf *neighbor) int {
	if leaf.link.GetRemoteAccess().IsSlow() {
		return 1
	}
	return 2
}

// choosePushers returns up to linkCount of ranked. A subscription makes a leaf upload, so it is chosen only if
// there is no relay, or if this peer is a relay to which too few others bring orders, or that needs it to catch up.
// Each leaf that has proved to be upstream of this relay stays.
func (t *Transfer) choosePushers(now time.Duration, ranked []*neighbor, linkCount int) []*neighbor {
	var chosen []*neighbor
	var bestLeaf *neighbor
	offeringCount := 0
	for _, n := range ranked {
		if !n.link.GetRemoteAccess().IsRelay {
			bestLeaf = cmp.Or(bestLeaf, n)
			continue
		}
		if len(chosen) < linkCount && (len(chosen) == 0 || t.estimatePresence(now, n) > minPusherPresence) {
			chosen = append(chosen, n)
		}
		if n.getOfferRate() > minOfferRate {
			offeringCount++
		}
	}
	if leaf := t.findCatchUpLeaf(ranked); leaf != nil {
		chosen = append(chosen, leaf)
	} else if bestLeaf != nil && (len(chosen) == 0 || t.getAccess().IsRelay && offeringCount < getMinOfferingCount(bestLeaf)) {
		chosen = append(chosen, bestLeaf)
	}
	for _, n := range ranked {
		if n.isUpstreamLeaf() && !slices.Contains(chosen, n) {
			chosen = append(chosen, n)
		}
	}
	return chosen
}
