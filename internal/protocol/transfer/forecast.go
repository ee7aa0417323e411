package transfer

import (
	"math"
	"time"
)

// During a burst on a slow downlink, the credit for bulk data is what keeps the forecast queue at its target.
// A longer queue delays every attempt for an envelope, and a shorter one lets the downlink idle after losses, so the
// target follows the slack of the live bodies. journal/queue-forecast.md has the measurements behind the constants.
const (
	// Most responses arrive within responseSpreadShare of the median response time, or the time of one packet.
	responseSpreadShare = 0.3
	// The target is minQueueSpreads times that spread, plus window.urgency times it or the plain queue target.
	minQueueSpreads = 0.3
	maxUrgency      = 2.2
	// A body is expected to take bodyTimeFactor times its transmit time. Below a slack of slackReserve, the urgency grows
	// in proportion, to zeroSlackUrgency. Bursts of loss raise both.
	bodyTimeFactor   = 1.5
	slackReserve     = 24 * time.Second
	zeroSlackUrgency = 2.4
	// Above savingUrgency, envelopes get fewer copies.
	savingUrgency = 0.5
	// A burst ends burstGap after its last order but one.
	burstGap = liveDeadline * 2 / 5
)

func (t *Transfer) getResponseSpread() time.Duration {
	packetTime := t.getAccess().Downlink.ComputeTransmitTime(typicalEnvelopeSize)
	return max(scaleDuration(t.ranking.getResponseTime(), responseSpreadShare), packetTime)
}

// computePendingShare returns the probability that a response to r that is not lost enters the queue after enqueuedUntil.
func (t *Transfer) computePendingShare(r *request, enqueuedUntil time.Duration) float64 {
	spread := t.getResponseSpread()
	latestAt := r.startedAt + t.ranking.getResponseTime() + t.getExcessDelay(r.source) + spread
	return min(max(float64(latestAt-enqueuedUntil)/float64(2*spread), 0), 1)
}

// estimatePendingCount returns the number of packets of requests that are expected to arrive yet, and their size.
// Unlike credit, that of a lost request falls to 0 as soon as the queue has passed the time of its response.
func (t *Transfer) estimatePendingCount(requests []*request) (packetCount, byteCount float64) {
	enqueuedUntil, _ := t.config.Endpoint.GetDownlinkProgress()
	for _, r := range requests {
		if r.isOverdue {
			continue
		}
		probability := min(r.probability, t.ranking.deliveryRate)
		if !r.isCutThrough {
			pending := probability * t.computePendingShare(r, enqueuedUntil)
			probability = pending / (pending + max(1-probability, minScore))
		}
		count := probability * float64(r.getOpenCount())
		packetCount, byteCount = packetCount+count, byteCount+count*float64(r.packetSize)
	}
	return packetCount, byteCount
}

// forecastCreditBytes returns the bytes that may be requested now for the queue to be at its target when they arrive.
func (p *pass) forecastCreditBytes() int {
	enqueuedUntil, availableAt := p.config.Endpoint.GetDownlinkProgress()
	downlink, arrivesAt := p.getAccess().Downlink, p.now+p.ranking.getResponseTime()
	byteCount := float64(p.computeBackgroundReserve(arrivesAt - enqueuedUntil))
	for _, n := range p.neighbors {
		_, pendingBytes := p.estimatePendingCount(n.requests)
		byteCount += pendingBytes
	}
	spread, urgency := p.getResponseSpread(), p.window.urgency
	if p.headers.hasPressing {
		urgency = 0
	}
	target := scaleDuration(spread, minQueueSpreads*float64(p.queueLimit)/float64(p.getQueueTarget())) +
		scaleDuration(max(spread, p.getQueueTarget()), urgency)
	return downlink.ComputeBytesIn(arrivesAt+target-availableAt) - int(byteCount)
}

// computeBackgroundReserve returns the bytes that are kept free for the pushes and offers of the given duration.
// They come at random, and the downlink idles whenever none does, so a live body may take the room of the first envelope.
func (p *pass) computeBackgroundReserve(duration time.Duration) int {
	byteCount := (p.getAccess().Downlink - p.getAvailableRate()).ComputeBytesIn(duration)
	if p.isOther || p.headers.missingBytes > 0 || len(p.missing.getQueue(stageLiveBody, false)) == 0 {
		return byteCount
	}
	return max(byteCount-typicalEnvelopeSize, 0)
}

// usesForecast reports whether a slow downlink is receiving a burst. Otherwise its queue delays no envelope, and the plain
// window does better with a false rate, or with a single source that pauses.
func (t *Transfer) usesForecast(now time.Duration) bool {
	orders := t.recent.orders
	isBurst := len(orders) > 1 && now < orders[1].verifiedAt+burstGap
	return t.getAccess().IsSlow() && (isBurst || len(t.missing.queues[stageLiveHeader]) > 0)
}

// computeUrgency returns 0 unless the downlink is slow, and a live body that can meet its deadline has little slack.
func (p *pass) computeUrgency() float64 {
	if !p.getAccess().IsSlow() {
		return 0
	}
	burstFactor := p.config.Endpoint.GetLossBurstFactor()
	reserve := scaleDuration(slackReserve, math.Sqrt(burstFactor))
	byteCount, slack := 0, reserve
	for _, it := range p.missing.queues[stageLiveBody] {
		if byteCount += it.order.Header().PayloadSize; it.body != nil {
			byteCount -= it.body.heldCount * it.body.shardLength
		}
		if timeLeft := p.getBodyDeadline(it) - p.now; timeLeft > 0 {
			slack = min(slack, timeLeft-scaleDuration(p.getAccess().Downlink.ComputeTransmitTime(byteCount), bodyTimeFactor))
		}
	}
	return min((1-slack.Seconds()/reserve.Seconds())*zeroSlackUrgency*burstFactor, maxUrgency)
}
