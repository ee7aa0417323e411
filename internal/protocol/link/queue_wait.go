package link

import "time"

const (
	// queueWaitGain is the weight of one timestamp in waitFilter.wait, and jitterGain that in waitFilter.jitter.
	queueWaitGain = 0.35
	jitterGain    = 1.0 / 16
)

// waitFilter estimates the mean wait in the queue of the downlink. GetDownlinkQueueDelay is a lower bound instead.
// A timestamp shows the sum of that wait and the jitter, and only the jitter if its packet has found the queue empty.
type waitFilter struct {
	wait, jitter      time.Duration
	jitterSampleCount int
	// runs has a sample for each lost packet, which is true if the next packet of its link was lost too.
	runs lossEstimator
}

// recordQueueWait follows a timestamp in the packet that has just arrived. delay is its excess over the least of its link.
func (m *downlinkMeter) recordQueueWait(delay time.Duration) {
	f, startedAt := &m.filter, m.arrivedAt-m.transmitTime
	delay -= m.transmitTime
	if startedAt == m.idleAt {
		f.jitterSampleCount = min(f.jitterSampleCount+1, 1/jitterGain)
		f.jitter += (delay - f.jitter) / time.Duration(f.jitterSampleCount)
	}
	f.wait += time.Duration(queueWaitGain * float64(delay-f.jitter-f.wait))
	f.wait = min(max(f.wait, 0), startedAt-m.idleAt)
}

// GetDownlinkProgress returns a time such that the packets which had entered the queue of the downlink by then have
// probably left it, and the time since which the downlink has been carrying the later ones.
func (e *Endpoint) GetDownlinkProgress() (enqueuedUntil, busySince time.Duration) {
	m, idleAt := &e.downlink, e.GetDownlinkIdleAt()
	return max(m.arrivedAt-m.transmitTime-m.filter.wait, idleAt), max(m.arrivedAt, idleAt)
}

func (f *waitFilter) recordGap(lostCount uint64) {
	for index := range lostCount {
		f.runs.addSample(index > 0, 2*lossSampleCount)
	}
}

// GetLossBurstFactor returns by which factor the runs of lost packets on the downlink are longer than independent losses make them.
func (e *Endpoint) GetLossBurstFactor() float64 {
	return max((1-min(e.LossRate(), maxRandomLossRate))/(1-e.downlink.filter.runs.getRate()), 1)
}
