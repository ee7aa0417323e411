package transfer

import (
	"math"
	"time"
)

func (t *Transfer) getResponseSpread() time.Duration {
	return max(scaleDuration(t.ranking.getResponseTime(), kSP), t.getAccess().Downlink.ComputeTransmitTime(typicalEnvelopeSize))
}

// computePendingShare returns the probability that a response to r, unless it is lost, has not arrived yet.
func (t *Transfer) computePendingShare(r *request) float64 {
	enqueuedUntil, _ := t.config.Endpoint.GetDownlinkProgress()
	spread := t.getResponseSpread()
	latestAt := r.startedAt + t.ranking.getResponseTime() + t.getExcessDelay(r.source) + spread
	return min(max(float64(latestAt-enqueuedUntil)/float64(2*spread), 0), 1)
}

func (t *Transfer) estimateLiveness(n *neighbor) float64 {
	if kC == 0 || !t.isForecast() {
		return 1
	}
	odds := 19.0
	if !n.hasDelivered {
		odds = 2.5
	}
	odds *= math.Pow(kC, float64(n.silentRoundCount))
	return odds / (1 + odds)
}

// estimateArrivalRate returns the probability that an open packet of r is still to arrive.
func (t *Transfer) estimateArrivalRate(r *request) float64 {
	if r.isOverdue {
		return 0
	}
	p := r.probability
	if r.isCutThrough {
		return p
	}
	p = min(p, t.ranking.deliveryRate*t.estimateLiveness(r.source))
	pendingShare := t.computePendingShare(r)
	return p * pendingShare / (p*pendingShare + 1 - min(p, 0.99))
}

func (p *pass) forecastRoom(target time.Duration) int {
	enqueuedUntil, busySince := p.config.Endpoint.GetDownlinkProgress()
	downlink, arrivesAt := p.getAccess().Downlink, p.now+p.ranking.getResponseTime()
	byteCount := float64((downlink - p.getAvailableRate()).ComputeBytesIn(arrivesAt - enqueuedUntil))
	for _, n := range p.neighbors {
		for _, r := range n.requests {
			byteCount += r.arrivalRate * float64(r.getOpenCount()*r.packetSize)
		}
	}
	return downlink.ComputeBytesIn(arrivesAt+target-busySince) - int(byteCount)
}

func (p *pass) updateForecast() {
	if !p.isForecast() {
		return
	}
	for _, n := range p.neighbors {
		for _, r := range n.requests {
			r.arrivalRate = p.estimateArrivalRate(r)
			if kD > 0 && !r.isOverdue {
				p.wakeAt(p.now + p.getResponseSpread()/2)
			}
		}
	}
	byteCount, slack := 0, time.Hour
	for _, it := range p.missing.queues[stageLiveBody] {
		if byteCount += it.order.Header().PayloadSize; it.body != nil {
			byteCount -= it.body.heldCount * it.body.shardLength
		}
		if timeLeft := p.getBodyDeadline(it) - p.now; timeLeft > 0 {
			slack = min(slack, timeLeft-scaleDuration(p.getAccess().Downlink.ComputeTransmitTime(byteCount), kRF))
		}
	}
	burstFactor := p.config.Endpoint.GetLossBurstFactor()
	reserve := kS * math.Sqrt(burstFactor)
	p.urgency = min(max(1-slack.Seconds()/reserve, 0)*kTD*burstFactor, 3)
if p.isQuiet() {
p.urgency = max(p.urgency, 2)
}
p.window.urgency = p.urgency
}

func (t *Transfer) isTardy(n *neighbor) bool { return t.getExcessDelay(n) > t.getResponseSpread() }

func (p *pass) isQuiet() bool {
	return len(p.missing.queues[stageLiveHeader]) == 0 && (len(p.recent.orders) == 0 || p.now > p.recent.orders[0].verifiedAt+liveDeadline/3)
}

func (t *Transfer) isForecast() bool { return kP > 0 && t.getAccess().IsSlow() }
