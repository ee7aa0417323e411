package link

import "time"

const (
	// queueWaitGain is the weight of one timestamp in waitFilter.wait. waitFilter.jitter reflects jitterSampleCount of them.
	queueWaitGain     = 0.35
	jitterSampleCount = 16
)

// waitFilter estimates the mean wait in the queue of the downlink, of which GetDownlinkQueueDelay is a lower bound.
// A timestamp shows the sum of that wait and the jitter, and only the jitter if its packet has found the queue empty.
// A false one cannot make the wait longer than the time for which the downlink has been busy.
type waitFilter struct {
	wait, jitter time.Duration
	sampleCount  int // of jitter
}

// recordQueueWait follows a timestamp in the packet that has just arrived. delay is its excess over the least of its link.
func (m *downlinkMeter) recordQueueWait(delay time.Duration) {
	f, busyTime := &m.filter, m.arrivedAt-m.transmitTime-m.idleAt
	if delay -= m.transmitTime; busyTime == 0 {
		f.sampleCount = min(f.sampleCount+1, jitterSampleCount)
		f.jitter += (delay - f.jitter) / time.Duration(f.sampleCount)
	}
	f.wait = max(min(f.wait+time.Duration(queueWaitGain*float64(delay-f.jitter-f.wait)), busyTime), 0)
}

// GetDownlinkProgress returns the time by which the packets that have left the queue of the downlink had entered it,
// and the time from which the downlink can carry the later ones.
func (e *Endpoint) GetDownlinkProgress() (enqueuedUntil, availableAt time.Duration) {
	m, idleAt := &e.downlink, e.GetDownlinkIdleAt()
	return max(m.arrivedAt-m.transmitTime-m.filter.wait, idleAt), max(m.arrivedAt, idleAt)
}

// recordLossRun follows a packet before which lostCount packets of its link are missing.
func (m *downlinkMeter) recordLossRun(lostCount uint64) {
	for index := range lostCount {
		m.lossRuns.addSample(index > 0, 2*lossSampleCount)
	}
}

// GetLossBurstFactor returns by which factor the runs of lost incoming packets are longer than with independent losses.
func (e *Endpoint) GetLossBurstFactor() float64 {
	return max((1-min(e.LossRate(), maxRandomLossRate))/(1-e.downlink.lossRuns.getRate()), 1)
}
