package link

import (
	"math"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// An uplink that delivers busyShare of its pacing rate may be faster.
	busyShare = 0.8
	// Each such period in a row multiplies the pacing gain by gainStep, up to maxPacingGain.
	gainStep      = 1.4
	maxPacingGain = 4
	// A period ends with periodSampleCount acknowledgements of packets that were sent a round trip or more after its start.
	// Two suffice if one was delayed by less than a part in promptDivisor of that time.
	periodSampleCount = 8
	promptDivisor     = 16
)

// uplinkGrowth paces a backlogged sender above its estimate, and raises the estimate to the rate that then
// leaves the uplink. It counts sent bytes, since many packets are never acknowledged: a packet that arrives
// without delay shows that all earlier ones have left the modem's queue, or that it has dropped them.
type uplinkGrowth struct {
	gain, previousRate Rate
	// randomLossRate is the loss rate of a lightly used uplink. Any excess counts as overflow.
	randomLossRate float64

	// The current period.
	startedAt, minDelay    time.Duration
	sentBytes, sampleCount int
	loss                   lossEstimator
	// mayHideQueue is set by a sample of a new link on a slow uplink. Handshakes alone fill its queue, and if the least
	// delay of that link includes a full queue, no rate adds any delay.
	mayHideQueue bool
}

func newUplinkGrowth() uplinkGrowth {
	return uplinkGrowth{gain: 1, randomLossRate: new(lossEstimator).getRate(), minDelay: wire.Never}
}

func (a *access) getPacingRate() Rate {
	return uplinkUtilization * min(a.growth.gain*a.uplink.rate, a.uplink.limit)
}

// growUplink takes the queueing delay of an acknowledged packet of l that was sent at sentAt.
func (e *Endpoint) growUplink(now time.Duration, l *Link, sentAt, delay time.Duration) {
	a := &e.access
	g, span := &a.growth, sentAt-a.growth.startedAt
	if span < max(l.path.minRoundTrip, minWindowDuration) || !l.isRepresentative() {
		return
	}
	g.minDelay = min(g.minDelay, delay)
	g.mayHideQueue = g.mayHideQueue || e.isSlow() && a.uplink.isMeasured && now-l.openedAt < baseDelayPeriod
	if g.sampleCount++; g.sampleCount < periodSampleCount && (g.sampleCount < 2 || g.minDelay > span/promptDivisor) {
		return
	}
	pacingRate := a.getPacingRate()
	sendRate := min(computeRate(g.sentBytes, now-g.startedAt), pacingRate)
	if sendRate < a.uplink.rate/2 {
		g.randomLossRate = min(e.LossRate(), maxRandomLossRate)
	}
	periodLossRate := g.loss.getRate() - 0.4/math.Sqrt(float64(g.loss.total)+1) // less one standard deviation
	passedShare := min((1-max(periodLossRate, a.uplink.loss.getRate(), e.LossRate()))/(1-g.randomLossRate), 1)
	rate, gain := sendRate*Rate(passedShare*span.Seconds()/(span+g.minDelay).Seconds()), Rate(1)
	if rate > busyShare*pacingRate || rate > agreementRatio*a.uplink.rate {
		gain = min(gainStep*g.gain, maxPacingGain)
	} else { // the packets may have been sent late in the period
		rate /= 2
	}
	if g.mayHideQueue {
		gain = 1
	}
	lowerBound := min(rate, g.previousRate*Rate(passedShare)) // the losses of a period show only in the next
	*g = uplinkGrowth{gain: gain, previousRate: rate, randomLossRate: g.randomLossRate, startedAt: now, minDelay: wire.Never}
	e.recordLowerBound(now, &a.uplink, lowerBound, agreementRatio)
	e.pacer.SetLimits(now, newPacer(a.getPacingRate(), a.estimate.MTU))
}
