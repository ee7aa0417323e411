package cell

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// A station's questions to its witnesses are end to end, so no base can pace them. Each station limits them to a share of
// the air time, which follows the queue of the channel and the success of its own questions.
const (
	// The share rests at fairShare divided by the number of stations, and stays between minShare and maxShare.
	fairShare          = 0.7
	minShare, maxShare = 0.003, 0.4
	// The factors for a prompt answer, a question after two in vain, and a queue.
	answerFactor, silenceFactor, queueFactor = 1.25, 0.8, 0.6
	// minStationCount is assumed until a base states more.
	minStationCount = 20

	// A station may use burstBytes at once. For startDuration it may use startBytes, which cover a start at 20% loss.
	burstBytes    = 1000
	startBytes    = 5000
	startDuration = 2 * time.Minute
	// maxDebtTime limits how long a transfer on a link to a witness blocks further questions.
	maxDebtTime = 2 * time.Minute

	// A delay of congestionDelay, beyond the least of a broadcast or the usual of an answer, shows a queue for congestionMemory.
	congestionDelay  = 1200 * time.Millisecond
	congestionMemory = 2 * beaconInterval
	// The least delay rises by one part in delayDriftDivisor of the time, and is forgotten at an excess of maxQueueDelay.
	delayDriftDivisor = 2000
	maxQueueDelay     = 30 * time.Second
)

// airBudget counts air time in seconds.
type airBudget struct {
	wire.Budget
	share                                float64
	startedAt, reducedAt, congestedUntil time.Duration
	// askedAt is the time of the last datagram to a witness, and silenceCount counts those since the last answer.
	askedAt      time.Duration
	silenceCount int
}

// observeDelay returns the queueing delay of a broadcast that began to arrive at startedAt. Its packet number is the
// base's time in milliseconds. The call precedes the update of heardAt.
func (b *baseEntry) observeDelay(startedAt time.Duration, packetNumber uint64) time.Duration {
	delay := startedAt - time.Duration(packetNumber&(1<<40-1))*time.Millisecond
	b.minDelay += (startedAt - max(b.heardAt, startedAt-time.Hour)) / delayDriftDivisor
	if b.heardAt == wire.Past || delay < b.minDelay || delay > b.minDelay+maxQueueDelay {
		b.minDelay = delay
	}
	return delay - b.minDelay
}

// estimateStationCount returns the most stations that a base has stated, since those that have left it may be dialing.
func (s *Station) estimateStationCount() int { return max(minStationCount, s.peakStationCount) }

func (s *Station) getFairShare() float64 { return fairShare / float64(s.estimateStationCount()) }

// scaleShare multiplies the share by factor. A station that does not use its share returns to the fair one.
func (s *Station) scaleShare(now time.Duration, factor float64) {
	b, burst := &s.budget, burstBytes
	if now < b.startedAt+startDuration {
		burst = startBytes
	}
	// Most of these datagrams are small, so the overhead of each counts.
	const typicalSize = 250
	burstTime := computeAirTime(s.rate, typicalSize).Seconds() * float64(burst) / (typicalSize + ipOverhead)
	if b.share = min(max(b.share*factor, minShare), maxShare); now > b.askedAt+time.Minute && b.Available(now) > 0 {
		b.share = min(b.share, s.getFairShare())
	}
	b.SetLimits(now, wire.NewBudget(b.share, burstTime))
}

func (b *airBudget) charge(now time.Duration, seconds float64) {
	b.Charge(now, max(min(seconds, b.Available(now)+max(b.share*maxDebtTime.Seconds(), 1)), 0))
}

// observeQueue reduces the share at most once in the time that a queue takes to show that, and ends the savings.
func (s *Station) observeQueue(now time.Duration) {
	b := &s.budget
	if b.congestedUntil = now + congestionMemory; now > b.reducedAt+beaconInterval*3/4 {
		b.reducedAt = now
		s.scaleShare(now, queueFactor)
		b.charge(now, b.Available(now)+b.share*drawDelay(s.config.Random, beaconInterval).Seconds())
	}
}

// observeBroadcast lets the share recover while a witness is known to run. Every station sees the same queue.
func (s *Station) observeBroadcast(now, queueDelay time.Duration, hasProof bool) {
	b := &s.budget
	if queueDelay > congestionDelay {
		s.observeQueue(now)
	} else if b.congestedUntil = now; hasProof && b.share < s.getFairShare() {
		s.scaleShare(now, answerFactor)
	}
}

// ObserveDatagram takes each unicast datagram that the peer sends to address, or receives from it.
func (s *Station) ObserveDatagram(now time.Duration, address netip.AddrPort, datagram []byte, isSent bool) {
	if !s.config.IsWitnessAddress(address) || slices.ContainsFunc(s.dialer.bases, func(b *baseEntry) bool { return b.address == address }) {
		return
	}
	b := &s.budget
	b.charge(now, computeAirTime(s.rate, len(datagram)).Seconds())
	usualDelay := 2 * (transitTime + computeAirTime(s.rate, maxPacketSize/2))
	switch {
	case isSent && now > b.askedAt+usualDelay:
		if b.askedAt, b.silenceCount = now, b.silenceCount+1; b.silenceCount > 2 {
			s.scaleShare(now, silenceFactor)
		}
	case isSent || b.silenceCount == 0:
	case now > b.askedAt+usualDelay+congestionDelay:
		b.silenceCount = 0
		s.observeQueue(now)
	default:
		b.silenceCount = 0
		s.scaleShare(now, answerFactor)
	}
}

// GetAirTime returns the earliest time, not before now, at which the station may ask or visit a witness. A later call
// may return an earlier time, so the result is at most congestionMemory ahead.
func (s *Station) GetAirTime(now time.Duration) time.Duration {
	return min(s.budget.ReadyAt(now, 0), now+congestionMemory)
}
