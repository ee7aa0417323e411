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
	// Requests may take requestUplinkShare of the uplink, in bursts of one attempt.
	requestUplinkShare = 0.4

	// The credit rate is the downlink's estimate times a gain. probeGain lets an estimate grow while no queue shows.
	// Above the target, the gain of catch-up falls to minGain, which leaves the link to other programs.
	probeGain  = 1.25
	steadyGain = 0.97
	minGain    = 0.2
	// sharedGain is the share of catch-up while other programs compete for the downlink.
	sharedGain = 0.4
)

// window is the credit for the downlink, which all sources share. It models the queue that will stand when the
// responses to the requests so far arrive. A request takes credit for the bytes that it is expected to bring, and
// returns it when it is settled. Every byte that does arrive takes credit, requested or not.
type window struct {
	queue     timeBudget
	updatedAt time.Duration
	// receivedBytes is link.Endpoint.CountReceivedBytes at updatedAt, and returnedBytes the credit returned since.
	receivedBytes int64
	returnedBytes int
	// awaitedBytes is the credit that requests hold.
	awaitedBytes int
	// pushedAt is when the last useful push arrived.
	pushedAt time.Duration
	// uplink limits the requests themselves, which would otherwise time out in this peer's own queue.
	uplink timeBudget
	// verification limits the signature checks of catch-up.
	verification timeBudget
}

func (t *Transfer) getQueueTarget() time.Duration {
	return max(minQueueTarget, t.getAccess().Downlink.ComputeTransmitTime(queueTargetBytes), t.ranking.roundTrip/4)
}

// getCreditRate returns the rate at which the queue is taken to drain.
func (t *Transfer) getCreditRate() link.Rate {
	hasLiveOrders := len(t.missing.queues[stageLiveHeader])+len(t.missing.queues[stageLiveBody]) > 0
	gain := computeGain(t.config.Endpoint.GetDownlinkQueueDelay(), t.getQueueTarget(), hasLiveOrders)
	if t.config.Endpoint.IsDownlinkShared() && !t.hasLiveDeadline() {
		gain = sharedGain
	}
	return t.getAccess().Downlink * link.Rate(gain)
}

// hasLiveDeadline reports whether a live order was published while this peer ran. A relay treats somewhat older ones as live too.
func (t *Transfer) hasLiveDeadline() bool {
	isAfterStart := func(it *item) bool { return it.publishedAt > t.startedAt }
	return len(t.missing.queues[stageLiveHeader]) > 0 || slices.ContainsFunc(t.missing.queues[stageLiveBody], isAfterStart)
}

func computeGain(queueDelay, queueTarget time.Duration, hasLiveOrders bool) float64 {
	switch {
	case queueDelay == 0 && !hasLiveOrders:
		return probeGain
	case hasLiveOrders || queueDelay <= queueTarget:
		return steadyGain
	}
	return max(steadyGain*queueTarget.Seconds()/queueDelay.Seconds(), minGain)
}

func (t *Transfer) updateWindow(now time.Duration) {
	w, receivedBytes := &t.window, t.config.Endpoint.CountReceivedBytes()
	netBytes := int(min(receivedBytes-w.receivedBytes, 1<<30)) - w.returnedBytes
	w.queue.charge(w.updatedAt, t.getCreditRate().ComputeTransmitTime(netBytes))
	// More than a full queue cannot have arrived, unless the link is faster than its estimate.
	w.queue.spentUntil = min(w.queue.spentUntil, now+2*headerCreditFactor*t.getQueueTarget())
	// Bytes without credit are charged as they leave the queue, so their debt outlasts it. Once the downlink has been
	// idle, only awaited bytes may delay a live body. Catch-up keeps the debt, which limits its share, and so does
	// a slow downlink, where it leaves room for pushes.
	hasLiveBody := len(t.missing.queues[stageLiveBody]) > 0 && t.hasLiveDeadline()
	if hasLiveBody && !t.getAccess().IsSlow() && t.config.Endpoint.GetDownlinkIdleAt() > w.updatedAt {
		w.queue.spentUntil = min(w.queue.spentUntil, now+t.getCreditRate().ComputeTransmitTime(w.awaitedBytes))
	}
	w.updatedAt, w.receivedBytes, w.returnedBytes = now, receivedBytes, 0
}

func (t *Transfer) takeCredit(now time.Duration, byteCount int) {
	t.window.queue.charge(now, t.getCreditRate().ComputeTransmitTime(byteCount))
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
	byteLimit := p.getAccess().Downlink.ComputeBytesIn(2*p.ranking.roundTrip + p.queueLimit)
	return p.window.queue.getDebt(p.now) < p.queueLimit && p.window.awaitedBytes < byteLimit
}

// wakeForCredit sets the timer for when the modeled queue has fallen to queueTime. A settled request wakes
// the scheduler too.
func (p *pass) wakeForCredit(queueTime time.Duration) {
	p.wakeAt(max(p.window.queue.spentUntil-queueTime, p.now+p.getQueueTarget()/8))
}
