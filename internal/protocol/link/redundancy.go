package link

import (
	"math"
	"time"
)

const (
	// linkTimePrice is the number of seconds of waiting that one second of a link's time is worth.
	linkTimePrice = 2.5
	// deadlineMissTarget is the accepted probability that all attempts before a deadline fail. It is for one
	// order at one peer, so it has to be small against the size of a fleet.
	deadlineMissTarget = 1e-6
	// maxAttemptCount bounds the attempts over which deadlineMissTarget is divided.
	maxAttemptCount = 16
	// maxCopies limits the extra transmissions of one message. Further ones would fall into the same burst of losses.
	maxCopies = 2
)

// ComputeMissTarget is the only rule for redundancy. It returns the probability of failure to which the copies,
// sources or parity pieces of one attempt should reduce it. One more of them takes copyTime of a link, a failure
// costs timeout, and timeLeft remains until the deadline.
//
// A copy is sent if it saves more time than it takes. Besides, the attempts that fit before the deadline must not
// all fail, and each takes twice as much of that burden as the one before, because few transfers reach it.
func ComputeMissTarget(copyTime, timeout, timeLeft time.Duration) float64 {
	return min(linkTimePrice*copyTime.Seconds()/timeout.Seconds(), ComputeDeadlineMissTarget(timeout, timeLeft))
}

// ComputeDeadlineMissTarget returns the part of ComputeMissTarget that the deadline requires, whatever a copy costs.
func ComputeDeadlineMissTarget(timeout, timeLeft time.Duration) float64 {
	attemptCount := min(max(timeLeft.Seconds()/timeout.Seconds(), 1), maxAttemptCount)
	return math.Pow(deadlineMissTarget, 1/(math.Exp2(attemptCount)-1))
}

// ComputeCopies returns Message.Copies for a message of bodySize bytes that the remote peer waits for.
func (l *Link) ComputeCopies(bodySize int) int {
	rate := min(l.endpoint.GetAccessEstimate().Uplink, l.GetRemoteAccess().Downlink)
	timeout := l.RetransmitTimeout()
	target := ComputeMissTarget(rate.ComputeTransmitTime(l.ComputeWireSize(bodySize)), timeout, maxAttemptCount*timeout)
	lossRate, copies := l.endpoint.LossRate(), 0
	for missRate := lossRate; missRate > target && copies < maxCopies; missRate *= lossRate {
		copies++
	}
	return copies
}
