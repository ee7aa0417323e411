package cell

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// A station's questions to its witnesses do not pass through the base. So the base states how much air time it leaves,
// and each station keeps to its part of that.
const (
	// The channel is planned up to targetLoad, and the stations get at least minFreeShare of it.
	targetLoad   = 0.85
	minFreeShare = 0.04
	// loadMemory is the time constant of the base's own load, and joinerMemory that of its count of new stations.
	loadMemory   = 8 * time.Second
	joinerMemory = 90 * time.Second
	// joinerShare of the free air time is only for the stations that have joined within startDuration, which may be starting.
	joinerShare   = 0.4
	startDuration = 2 * time.Minute

	// The stations that no base serves share unservedShare, and those that have yet to join dialingShare.
	unservedShare, dialingShare = 0.5, 0.15
	// minStationCount is assumed until a base states more.
	minStationCount = 20
	// After quickSilenceCount datagrams in vain, each further one costs silenceFactor times as much as the last, up to maxSilenceCost.
	quickSilenceCount = 3
	silenceFactor     = 1.25
	maxSilenceCost    = 6

	// A station may use burstBytes at once, and joinerBytes if no other station has joined lately.
	burstBytes  = 700
	joinerBytes = 3000
	// maxDebtTime limits how long a transfer on a link to a witness blocks further questions.
	maxDebtTime = 3 * time.Minute

	// A bounded wait may time out without air time once the station has sent unreachableSendCount datagrams to witnesses
	// without any answer, or maxWaitSendCount in all. The latter covers the links on which it fetches a rotation.
	unreachableSendCount, maxWaitSendCount = 8, 48
	// A listener that awaits the witnesses' heads sends firstSendCount datagrams after its answer, whatever its base allows.
	firstSendCount = 4
)

// allowance is what a base tells its stations about the channel.
type allowance struct {
	// freePercent is the air time that it leaves, and joinerCount about the number of stations that have joined lately.
	freePercent, joinerCount uint8
}

// decayingSum forgets its terms exponentially.
type decayingSum struct {
	value     float64
	updatedAt time.Duration
}

func (d *decayingSum) add(now, memory time.Duration, term float64) float64 {
	d.value, d.updatedAt = d.value/(1+float64(now-d.updatedAt)/float64(memory))+term, now
	return d.value
}

// recordLoad counts air time that the base has used or seen.
func (b *Base) recordLoad(now, airTime time.Duration) float64 {
	return b.load.add(now, loadMemory, float64(airTime)/float64(loadMemory))
}

func (b *Base) computeAllowance(now time.Duration) allowance {
	load := b.recordLoad(now, 0)
	if len(b.queue.isQueued) > 1 && !b.hasReplay() {
		load = 1
	}
	return allowance{uint8(100 * max(targetLoad-load, 0)), uint8(min(math.Ceil(b.joiners.add(now, joinerMemory, 0)), math.MaxUint8))}
}

// airBudget counts a station's air time, in seconds.
type airBudget struct {
	wire.Budget
	share float64
	// allowance is the latest of the base, which has admitted the station at joinedAt.
	allowance allowance
	joinedAt  time.Duration
	// heldAt is the last time of isFenceHeld, and heldJoinerCount the highest allowance.joinerCount until then.
	heldAt          time.Duration
	heldJoinerCount int
	// silenceCount counts the datagrams since the last one from a witness.
	silenceCount int
	isDialing    bool
}

// estimateStationCount returns the most stations that a base has stated, since those that have left it may be dialing.
func (s *Station) estimateStationCount() int { return max(minStationCount, s.peakStationCount) }

// updateBudget ignores the allowance of a base that has lost the station's trust, which could otherwise silence it.
func (s *Station) updateBudget(now time.Duration) {
	b, burst, stationCount := &s.budget, burstBytes, float64(s.estimateStationCount())
	if s.isFenceHeld(now) { // It shares its start with the stations that have joined since.
		b.heldAt, b.heldJoinerCount = now, max(b.heldJoinerCount, int(b.allowance.joinerCount))
	}
	wasDialing := b.isDialing
	b.isDialing = false
	switch {
	case s.hasLiveBase(now) && now < s.trustedUntil:
		freeShare, joinerCount := max(float64(b.allowance.freePercent)/100, minFreeShare), max(int(b.allowance.joinerCount), b.heldJoinerCount, 1)
		if b.share = freeShare * (1 - joinerShare) / float64(max(s.base.stationCount, 2)); now < max(b.joinedAt, b.heldAt)+startDuration {
			b.share += freeShare * joinerShare / float64(joinerCount)
			burst = joinerBytes / joinerCount / max(s.base.dialCount, 1)
		}
	case s.base == nil && s.isInFallback(now): // It has never learned the size of its cell.
		b.share = dialingShare / stationCount
	case s.isInFallback(now) || s.hasLiveBase(now) && now >= s.base.suspectUntil:
		b.share = unservedShare / stationCount
	default:
		b.share, b.isDialing, burst = dialingShare/stationCount, true, 0
	}
	b.SetLimits(now, wire.NewBudget(b.share, s.rate.ComputeTransmitTime(burst).Seconds()+4*packetOverhead.Seconds()))
	if b.isDialing && !wasDialing { // The whole cell may have come to this state, and its joins go first.
		b.Charge(now, max(b.Available(now), 0)+drawDelay(s.config.Random, computeAirTime(s.rate, maxPacketSize)).Seconds())
	}
}

// ObserveDatagram takes each unicast datagram that the peer sends to address, or receives from it.
func (s *Station) ObserveDatagram(now time.Duration, address netip.AddrPort, datagram []byte, isSent bool) {
	if !s.config.IsWitnessAddress(address) || slices.ContainsFunc(s.dialer.bases, func(b *baseEntry) bool { return b.address == address }) {
		return
	}
	if isSent {
		s.witnessSendTimes = append(s.witnessSendTimes[max(len(s.witnessSendTimes)-maxWaitSendCount+1, 0):], now)
	} else {
		s.witnessHeardAt = now
	}
	b, cost := &s.budget, computeAirTime(s.rate, len(datagram)).Seconds()
	if b.silenceCount++; !isSent {
		b.silenceCount, cost = 0, cost/(1-initialLossRate)
	}
	factor := 1.0
	for count := quickSilenceCount; count < b.silenceCount && factor < maxSilenceCost; count++ {
		factor *= silenceFactor
	}
	b.Charge(now, max(min(cost*factor, b.Available(now)+max(b.share*maxDebtTime.Seconds(), cost)), 0))
}

// isFenceHeld reports whether the fence waits for the replay. It would otherwise fetch each missing head from a witness.
func (s *Station) isFenceHeld(now time.Duration) bool {
	return (s.link == nil || s.catchUp.isReplaying || !s.catchUp.isReconciling) && now < s.trustedUntil && s.config.IsRecovering()
}

// GetAirTime returns the earliest time, not before now, at which the station may ask or visit a witness. The share
// may grow, so the result is at most one beaconInterval ahead.
func (s *Station) GetAirTime(now time.Duration) time.Duration {
	awaitsHeads := s.isListening(now) && s.config.Chain.IsComparing()
	if awaitsHeads && !s.isFenceHeld(now) && !s.hasSent(firstSendCount, s.listening.answeredAt) {
		return now
	}
	if s.isFenceHeld(now) || s.isYielding(now) {
		return now + time.Second
	}
	return min(s.budget.ReadyAt(now, 0), now+beaconInterval)
}

// IsAskingDeferred reports whether the station has no air time for its witnesses, and has asked them too rarely from since on
// to count them as unreachable. Its base controls the air time, so no bounded wait may time out meanwhile.
func (s *Station) IsAskingDeferred(now, since time.Duration) bool {
	if since == s.listenerLinkedAt { // That link ends no start or outage, whose wait has begun with the answer.
		return false
	}
	isUnreachable := s.hasSent(unreachableSendCount, max(since, s.witnessHeardAt))
	return s.GetAirTime(now) > now && !isUnreachable && !s.hasSent(maxWaitSendCount, since)
}

// hasSent reports whether the station has sent count datagrams to witnesses from since on.
func (s *Station) hasSent(count int, since time.Duration) bool {
	return len(s.witnessSendTimes) >= count && s.witnessSendTimes[len(s.witnessSendTimes)-count] >= since
}
