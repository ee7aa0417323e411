package transfer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// The queue that requested data may build on the downlink is the longest of minQueueTarget, the time of
	// queueTargetBytes and a quarter of a round trip. It covers late requests, and delays a small order.
	minQueueTarget   = 100 * time.Millisecond
	queueTargetBytes = 1200
	// The window is windowFactor times a response time and the queue target, since lost packets hold credit longer.
	windowFactor = 1.5
	// Links that open behind a queue take it for their round trip, and a window of that size would keep it full. So the window
	// of live envelopes is at most busyWindow once a slow downlink has been busy for minBusyTime. If that is too little,
	// the downlink becomes idle, which lifts the limit.
	busyWindow  = 2500 * time.Millisecond
	minBusyTime = time.Second
	// Background traffic is averaged over backgroundAttemptCount attempts, and leaves at least minAvailableShare.
	backgroundAttemptCount = 2
	minAvailableShare      = 0.5
	// Requests may take requestUplinkShare of the uplink, in bursts of one attempt.
	requestUplinkShare = 0.4

	// Requests are paced at the available rate times a gain. probeGain fills the window, and lets an estimate grow.
	// Live orders on a slow downlink have slowGain. Above the target, the gain of catch-up falls to minGain,
	// which leaves the link to other programs.
	probeGain = 1.25
	slowGain  = 1.5
	minGain   = 0.2
	// sharedGain is the share of catch-up while other programs compete for the downlink.
	sharedGain = 0.4
)

// window is the credit for the downlink, which all sources share. A request holds credit for the bytes that it is
// expected to bring, until they arrive or time out. So a queue on the downlink stops further requests.
type window struct {
	// awaitedBytes is the credit that requests hold.
	awaitedBytes int
	inFlight     inFlightLog
	// queue paces the requests, so that the responses to a whole window do not arrive at once.
	queue timeBudget
	// backgroundRate is the recent rate of the bytes that arrive without credit, as of updatedAt.
	backgroundRate link.Rate
	updatedAt      time.Duration
	// accountedBytes is link.Endpoint.CountReceivedBytes at updatedAt, plus what has arrived with credit since.
	accountedBytes int64
	// pushedAt is when the last useful push arrived.
	pushedAt time.Duration
	// drainedUntil is when the latest response that has arrived probably entered the queue of the downlink.
	drainedUntil time.Duration
	// backlogUntil is two attempts after live envelopes have last waited for a full downlink.
	backlogUntil time.Duration
	// urgency is pass.computeUrgency as of the last pass.
	urgency float64
	// hedges limits the requests for live envelopes that are already being requested.
	hedges timeBudget
	// uplink limits the requests themselves, which would otherwise time out in this peer's own queue.
	uplink timeBudget
	// verification limits the signature checks of catch-up.
	verification timeBudget
}

func (t *Transfer) getQueueTarget() time.Duration {
	return max(minQueueTarget, t.getAccess().Downlink.ComputeTransmitTime(queueTargetBytes), t.ranking.roundTrip/4)
}

// getCreditRate returns the rate at which bulk data is requested.
func (t *Transfer) getCreditRate() link.Rate {
	hasLiveOrders := len(t.missing.queues[stageLiveHeader])+len(t.missing.queues[stageLiveBody]) > 0
	gain := probeGain
	if hasLiveOrders && t.getAccess().IsSlow() { // The forecast limits the queue, and the pacing only spreads the responses.
		gain = slowGain + t.window.urgency/2
	}
	if queueDelay := t.config.Endpoint.GetDownlinkQueueDelay(); !hasLiveOrders && queueDelay > t.getQueueTarget() {
		gain = max(t.getQueueTarget().Seconds()/queueDelay.Seconds(), minGain)
	}
	isShared, factor := t.config.Endpoint.IsDownlinkShared(), t.config.Endpoint.GetYieldFactor()
	if (isShared || factor < 1) && !t.hasLiveDeadline() {
		if isShared {
			gain = sharedGain
		}
		gain *= factor
	}
	return t.getAvailableRate() * link.Rate(gain)
}

// getAvailableRate returns the part of the downlink that pushes and other background traffic leave.
func (t *Transfer) getAvailableRate() link.Rate {
	downlink := t.getAccess().Downlink
	return min(max(downlink-t.window.backgroundRate, link.Rate(minAvailableShare)*downlink), downlink)
}

// estimateQueueDelay returns how long the packet that is now arriving may have been in the queue of the downlink.
// Without the forecast, that rests on a lower bound, which understates it by up to allowance.
func (t *Transfer) estimateQueueDelay(now, allowance time.Duration) time.Duration {
	if t.usesForecast(now) {
		enqueuedUntil, _ := t.config.Endpoint.GetDownlinkProgress()
		return now - min(max(enqueuedUntil, t.window.drainedUntil), now)
	}
	drainedUntil := min(max(t.config.Endpoint.GetDownlinkIdleAt(), t.window.drainedUntil), now)
	return min(now-drainedUntil, t.config.Endpoint.GetDownlinkQueueDelay()+allowance)
}

// hasLiveDeadline reports whether a live order was published while this peer ran. A relay treats somewhat older ones as live too.
func (t *Transfer) hasLiveDeadline() bool {
	isAfterStart := func(it *item) bool { return it.publishedAt > t.startedAt }
	return len(t.missing.queues[stageLiveHeader]) > 0 || slices.ContainsFunc(t.missing.queues[stageLiveBody], isAfterStart)
}

func (t *Transfer) updateWindow(now time.Duration) {
	w, receivedBytes := &t.window, t.config.Endpoint.CountReceivedBytes()
	period := backgroundAttemptCount * t.GetAttemptTime().Seconds()
	byteCount := float64(w.backgroundRate)*period + float64(receivedBytes-w.accountedBytes)
	w.backgroundRate = link.Rate(byteCount / (period + (now - w.updatedAt).Seconds()))
	w.updatedAt, w.accountedBytes = now, receivedBytes
	t.expireInFlight(now)
}

// paceRequest reserves the time of the downlink that the open packets of r are expected to take.
func (t *Transfer) paceRequest(now time.Duration, r *request) {
	byteCount, rate := r.getOpenCount()*r.getPacketCredit(), t.getCreditRate()
	if r.getPriority() == link.PriorityOrder {
		rate = t.getAccess().Downlink
	}
	t.window.queue.charge(now, rate.ComputeTransmitTime(byteCount))
	// Requests from before a fade are restarted without a check of the credit.
	t.window.queue.spentUntil = min(t.window.queue.spentUntil, now+scaleDuration(t.getQueueTarget(), 1/minGain))
}

func (t *Transfer) chargeUplink(now time.Duration, byteCount int) {
	t.window.uplink.charge(now, (t.getAccess().Uplink * requestUplinkShare).ComputeTransmitTime(byteCount))
}

// hasCredit reports whether both the rate and the amount of the open requests allow one more.
func (p *pass) hasCredit() bool {
	if p.isUrgent && p.window.awaitedBytes == 0 {
		return true
	}
	if p.window.uplink.getDebt(p.now) > p.GetTimeout()+p.queueLimit {
		return false
	}
	return p.getCreditBytes() > 0
}

// getCreditBytes returns the bytes that both the pacing and the window allow.
func (p *pass) getCreditBytes() int {
	// The bound keeps a queue that timestamps fail to show from enlarging the window.
	responseTime := min(p.ranking.getResponseTime(), 2*max(p.ranking.roundTrip, minRoundTrip))
	if p.isUrgent {
		duration := scaleDuration(responseTime+p.getQueueTarget(), windowFactor)
		if p.getAccess().IsSlow() && p.now-p.config.Endpoint.GetDownlinkIdleAt() > minBusyTime {
			duration = min(duration, busyWindow)
		}
		return p.getAccess().Downlink.ComputeBytesIn(duration) - p.headers.awaitedBytes
	}
	byteLimit := p.getAvailableRate().ComputeBytesIn(scaleDuration(responseTime+p.queueLimit, windowFactor)) - p.window.awaitedBytes
	if p.usesForecast(p.now) {
		byteLimit = p.forecastCreditBytes()
	}
	// Missing envelopes go first. They may be invented, so they cannot keep an idle downlink from bulk data.
	if p.now-p.config.Endpoint.GetDownlinkIdleAt() > p.queueLimit || p.window.awaitedBytes > p.headers.awaitedBytes {
		byteLimit -= p.headers.missingBytes
	}
	return min(byteLimit, p.getCreditRate().ComputeBytesIn(p.queueLimit-p.window.queue.getDebt(p.now)))
}

// wakeForCredit sets the timer for when the modeled queue has fallen to queueTime. A settled request wakes
// the scheduler too.
func (p *pass) wakeForCredit(queueTime time.Duration) {
	p.wakeAt(max(p.window.queue.spentUntil-queueTime, p.now+p.getQueueTarget()/8))
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(factor * float64(duration))
}
