package transfer

import "time"

// A body is requested no faster than its deadline requires, since small orders wait behind it in the modem's queue.
// journal/queue-limit.md has the measurements behind the constants.
const (
	// Urgency rises from 0 to 1 while the share of the downlink that the live bodies need rises from
	// relaxedLoad to urgentLoad. They should be complete lastAttemptCount attempts before their deadlines.
	relaxedLoad = 0.55
	urgentLoad  = 0.8
	// Above queueLimitFactor times the queue target, the window only keeps the downlink busy, whatever the urgency.
	queueLimitFactor = 1.5
	// Below that, it is larger, since lost requests and stalling sources can hold credit while the downlink idles.
	bodyWindowFactor   = 2.25
	urgentWindowFactor = 3
	urgentGain         = 1.7

	// burstOrderCount orders in half of liveDeadline make it likely that another follows before a queue has drained.
	// A slow peer then uses burstWindowFactor and burstGain instead of windowFactor and probeGain.
	burstOrderCount   = 5
	burstWindowFactor = 1.1
	burstGain         = 1
)

func (p *pass) isInBurst() bool {
	orders := p.recent.orders
	return len(orders) >= burstOrderCount && p.now-orders[burstOrderCount-1].verifiedAt < liveDeadline/2
}

// computeUrgency returns the urgency of the live bodies, and the last one that has any.
func (p *pass) computeUrgency() (urgency float64, last *item) {
	byteCount := 0
	for _, it := range p.missing.getQueue(stageLiveBody, p.isOther) {
		timeLeft := p.getBodyDeadline(it) - p.now
		if timeLeft <= 0 {
			continue
		}
		if byteCount += it.order.Header().PayloadSize; it.body != nil {
			byteCount -= it.body.heldCount * it.body.shardLength
		}
		timeLeft = max(timeLeft-lastAttemptCount*p.GetAttemptTime(), time.Millisecond)
		if load := p.getAccess().Downlink.ComputeTransmitTime(byteCount).Seconds() / timeLeft.Seconds(); load > relaxedLoad {
			urgency, last = max(urgency, min((load-relaxedLoad)/(urgentLoad-relaxedLoad), 1)), it
		}
	}
	return urgency, last
}

// serveUrgentBodies gives more credit to the bodies that need it, and to no later one.
func (p *pass) serveUrgentBodies() {
	urgency, last := p.computeUrgency()
	if last == nil || p.HasLiveBacklog(p.now) {
		return
	}
	defer p.applyUrgency(0)
	if p.applyUrgency(urgency); !p.hasBulkCredit() {
		return
	}
	p.serveQueue(stageLiveBody, func(it *item) outcome {
		switch {
		case compareRanks(it, last) > 0:
			return outcomeStop
		case p.getBodyDeadline(it) <= p.now:
			return outcomeCovered
		}
		return p.requestBody(it)
	})
}

// applyUrgency sets the size of the window and the gain of the pacing.
func (p *pass) applyUrgency(urgency float64) {
	w := &p.window
	w.factor, w.gain = windowFactor, probeGain
	if len(p.missing.getQueue(stageLiveBody, p.isOther)) == 0 {
		return
	}
	fullFactor, allowance := windowFactor, time.Duration(0)
	if p.getAccess().IsSlow() && p.isInBurst() {
		// Timestamps show a queue late, so a downlink that has had no gap counts as queued unless a body is urgent.
		fullFactor, allowance, w.gain = burstWindowFactor, scaleDuration(p.getQueueTarget(), 2*(1-urgency)), burstGain
	}
	w.gain += urgency * (urgentGain - w.gain)
	w.factor = bodyWindowFactor + urgency*(urgentWindowFactor-bodyWindowFactor)
	if p.estimateQueueDelay(p.now, allowance) > scaleDuration(p.getQueueTarget(), queueLimitFactor) {
		w.factor = fullFactor
	}
}
