package transfer

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// timedRequestCount is the number of recent requests to a source whose responses are timed even after they have closed.
	timedRequestCount = 8
	// responseTimeGain is the weight of one response in responseTimer.mean.
	responseTimeGain = 0.4
	// Timestamps typically understate a standing queue by hiddenQueueFactor times its target.
	hiddenQueueFactor = 1.5
	// A source is prompt up to promptFactor times the response time of the fastest, plus roundTripAllowance.
	promptFactor = 1.4
)

// responseTimer measures how long one source takes to respond, apart from the queue of the downlink.
type responseTimer struct {
	// startTimes holds request.startedAt by tag, or wire.Never once the response has been timed.
	startTimes [timedRequestCount]time.Duration
	// mean is 0 before the first sample.
	mean, sampledAt time.Duration
}

// getExcessDelay returns by how much n is expected to respond later than a typical source. An old measurement fades.
func (t *Transfer) getExcessDelay(n *neighbor) time.Duration {
	excess := max(n.responses.mean-t.ranking.getResponseTime(), 0)
	return time.Duration(float64(excess) / (1 + max(t.heardAt-n.responses.sampledAt, 0).Seconds()/scoreRecoveryTime.Seconds()))
}

func (t *Transfer) measureResponseTime(now, startedAt time.Duration) time.Duration {
	return max(now-startedAt-t.estimateQueueDelay(now, scaleDuration(t.getQueueTarget(), hiddenQueueFactor)), 1)
}

// timeResponse follows the first packet for r. Only prompt sources adapt the timeout, so that even a majority of
// stalling ones cannot lengthen it.
func (t *Transfer) timeResponse(now time.Duration, r *request) {
	n, duration := r.source, t.measureResponseTime(now, r.startedAt)
	if n.lastTag-r.tag < timedRequestCount {
		n.responses.startTimes[r.tag%timedRequestCount] = wire.Never
	}
	t.addResponseTime(now, n, duration)
}

// timeLateResponse follows any packet with the given tag. It may be useless or false, so it counts only against n.
func (t *Transfer) timeLateResponse(now time.Duration, n *neighbor, tag uint16) {
	if kZ > 0 && t.getAccess().IsSlow() && tag != 0 {
		eu, _ := t.config.Endpoint.GetDownlinkProgress()
		println("ARR", t.config.Serial, n.link.Certificate().Name, tag, now/time.Millisecond, eu/time.Millisecond)
	}
	startedAt := &n.responses.startTimes[tag%timedRequestCount]
	if tag == 0 || n.lastTag-tag >= timedRequestCount || *startedAt == wire.Never {
		return
	}
	if duration := t.measureResponseTime(now, *startedAt); duration > t.getPromptLimit() {
		t.addResponseTime(now, n, duration)
	}
	*startedAt = wire.Never
}

func (t *Transfer) addResponseTime(now time.Duration, n *neighbor, duration time.Duration) {
	timer := &n.responses
	duration = min(duration, 4*t.GetAttemptTime())
	if timer.mean == 0 {
		timer.mean = max(duration, t.ranking.getResponseTime())
	}
	timer.mean += time.Duration(responseTimeGain * float64(duration-timer.mean))
	timer.sampledAt = now
	if timer.mean <= t.getPromptLimit() {
		t.ranking.addResponseSample(duration > t.ranking.getResponseTime()+t.computeExtraRoundTrip(n))
	}
}

// getPromptLimit returns the longest response time of a prompt source.
func (t *Transfer) getPromptLimit() time.Duration {
	fastest := MaxLifetime
	for _, n := range t.ranking.candidates {
		if n.responses.mean > 0 {
			fastest = min(fastest, n.responses.mean)
		}
	}
	if fastest == MaxLifetime {
		fastest = t.ranking.getResponseTime()
	}
	return scaleDuration(max(fastest, t.ranking.roundTrip), promptFactor) + roundTripAllowance
}
