package cell

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// The stations together use witnessShare of the air time that the broadcasts leave for their questions to witnesses.
	witnessShare = 0.7
	// minStationCount is assumed until a base states more.
	minStationCount = 20
	// A station may use burstBytes at once. For startDuration it may use startBytes, which cover a start at 20% loss.
	burstBytes    = 1500
	startBytes    = 6000
	startDuration = 2 * time.Minute
	// maxDebtTime limits how long a transfer on a link to a witness blocks further questions.
	maxDebtTime = 3 * time.Minute
	// heardShare of the broadcasts is assumed to arrive.
	heardShare = 0.8

	// A broadcast that is delayed by congestionDelay more than the fastest shows a queue, and counts for congestionMemory.
	congestionDelay  = 1500 * time.Millisecond
	congestionMemory = 2 * beaconInterval
	// The least delay rises by one part in delayDriftDivisor of the time, and is forgotten at an excess of maxQueueDelay.
	delayDriftDivisor = 2000
	maxQueueDelay     = 30 * time.Second
)

// airBudget limits the air time, in seconds, of what a station exchanges with its witnesses.
type airBudget struct {
	wire.Budget
	// share is the part of the channel's time that the station earns.
	share                     float64
	startedAt, congestedUntil time.Duration
}

// observeDelay returns the queueing delay of a broadcast, whose packet number is the base's time in milliseconds.
// It precedes the update of heardAt.
func (b *baseEntry) observeDelay(now time.Duration, packetNumber uint64) time.Duration {
	delay := now - time.Duration(packetNumber&(1<<40-1))*time.Millisecond
	b.minDelay += (now - max(b.heardAt, now-time.Hour)) / delayDriftDivisor
	if b.heardAt == wire.Past || delay < b.minDelay || delay > b.minDelay+maxQueueDelay {
		b.minDelay = delay
	}
	return delay - b.minDelay
}

// estimateStationCount returns the most stations that a base has stated, since those that have left it may be dialing.
func (s *Station) estimateStationCount() int { return max(minStationCount, s.peakStationCount) }

func (s *Station) updateBudget(now time.Duration) {
	burst := burstBytes
	if now < s.budget.startedAt+startDuration {
		burst = startBytes
	}
	// Most of these datagrams are small, so the overhead of each counts.
	const typicalSize = 250
	burstTime := computeAirTime(s.rate, typicalSize).Seconds() * float64(burst) / (typicalSize + ipOverhead)
	s.budget.share = witnessShare / float64(s.estimateStationCount())
	s.budget.SetLimits(now, wire.NewBudget(s.budget.share, burstTime))
}

func (b *airBudget) charge(now time.Duration, seconds float64) {
	b.Charge(now, max(min(seconds, b.Available(now)+b.share*maxDebtTime.Seconds()), 0))
}

// observeBroadcast yields the air time of a broadcast. All stations see the same queue, and give up their savings if it is long.
func (s *Station) observeBroadcast(now time.Duration, size int, queueDelay time.Duration) {
	b := &s.budget
	b.charge(now, computeAirTime(s.rate, size).Seconds()/heardShare*b.share)
	if queueDelay > congestionDelay {
		b.congestedUntil = now + congestionMemory
		b.charge(now, max(b.Available(now), 0)+b.share*drawDelay(s.config.Random, congestionMemory).Seconds())
	} else {
		b.congestedUntil = now
	}
}

// ObserveDatagram takes each unicast datagram that the peer sends to address, or receives from it. A station counts a
// reply with its request, since a full queue hides the replies that it drops.
func (s *Station) ObserveDatagram(now time.Duration, address netip.AddrPort, datagram []byte, isSent bool) {
	if !s.config.IsWitnessAddress(address) || slices.ContainsFunc(s.dialer.bases, func(b *baseEntry) bool { return b.address == address }) {
		return
	}
	const replyWeight = 0.7
	weight := 1 - replyWeight
	if isSent {
		weight = 1 + replyWeight
	}
	s.budget.charge(now, weight*computeAirTime(s.rate, len(datagram)).Seconds())
}

// GetAirTime returns the earliest time, not before now, at which the station may ask or visit a witness.
func (s *Station) GetAirTime(now time.Duration) time.Duration { return s.budget.ReadyAt(now, 0) }
