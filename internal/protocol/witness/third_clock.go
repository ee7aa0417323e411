package witness

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// Two clocks can be wrong alike, so two witnesses outvote the device's clock only while no third can be asked.

// contestedSampleMaxAge is the age from which an order that can expire renews samples for which isContested holds.
const contestedSampleMaxAge = time.Minute

// isOutvotedWithoutCertainty reports whether at least minSetCount of samples are set and can decide without the device's clock,
// which may be unset, although fewer than certainClockCount agree.
func (c *clock) isOutvotedWithoutCertainty(samples []clockSample, minSetCount int) bool {
	setSamples := slices.DeleteFunc(slices.Clone(samples), func(sample clockSample) bool { return !sample.isSet() })
	return len(setSamples) >= minSetCount && !c.hasAgreement(samples, certainClockCount) && !c.isAgreedWith(c.listClocks(nil)[0], samples, 0)
}

// lacksThirdClock reports whether two of samples can outvote the device's clock, although it has further witnesses.
func (s *Service) lacksThirdClock(samples []clockSample) bool {
	return len(samples) < min(maxClockSampleCount, s.contacts.count()) && s.clock.isOutvotedWithoutCertainty(samples, 2)
}

// isContested reports whether two witnesses alone outvote a third, which takes a device whose clock is not set.
// If the device polls only that third, no checkpoint shows a correction of the two.
func (c *clock) isContested() bool {
	return c.hasAgreement(c.samples, 0) && c.isOutvotedWithoutCertainty(c.samples, certainClockCount)
}

// refreshContestedSamples schedules a round for the monotonic time at. No order waits for it.
func (s *Service) refreshContestedSamples(at time.Duration) {
	if c := &s.clock; !c.isAsking && c.isContested() {
		c.refreshAt = min(c.refreshAt, max(at, c.askedAt+contestedSampleMaxAge))
		s.wakeAt(c.refreshAt)
	}
}

// refreshAtNextExpiry calls refreshContestedSamples for the time at which the fastest clock reaches the expiry of a further order.
func (s *Service) refreshAtNextExpiry(now time.Duration) {
	c := &s.clock
	if !c.isContested() {
		return
	}
	fastest := slices.MaxFunc(c.samples, func(a, b clockSample) int { return cmp.Compare(a.offset, b.offset) })
	targets := s.config.Certificate.ListTargets()
	delay := disputedClockInterval.Milliseconds() * 2 // This is later than the regular round.
	for entry := range s.config.OrderSet.Index().Descending(orderset.Range{To: orderset.MaxKey}) {
		if remaining := entry.ExpiresAt - fastest.offset - now.Milliseconds(); entry.ExpiresAt != 0 && remaining > 0 && entry.Targets.Matches(targets) {
			delay = min(delay, remaining)
		}
	}
	s.refreshContestedSamples(now + time.Duration(delay)*time.Millisecond)
}

// isDeniedByStaleSample reports whether isContested holds, and a sample that has not reached expiresAt is too old to deny that expiry.
// A round that its witness does not answer leaves it so.
func (c *clock) isDeniedByStaleSample(now time.Duration, expiresAt int64) bool {
	return c.isContested() && slices.ContainsFunc(c.samples, func(sample clockSample) bool {
		return now >= sample.receivedAt+contestedSampleMaxAge && sample.offset+now.Milliseconds() < expiresAt
	})
}

// EstimateDeliveryTime is EstimateWallTime, but unknown while isContested holds and orders wait for a round, or that is overdue.
func (s *Service) EstimateDeliveryTime(now time.Duration) (unixMilliseconds int64, isKnown bool) {
	if c := &s.clock; c.isAsking && (now < c.holdUntil || now >= c.askedAt+clockHoldTime) && c.isContested() {
		return 0, false
	}
	return s.EstimateWallTime(now)
}

// RenewClocks precedes the handout of an order. If one witness calls that expired and two old samples outvote it,
// it starts a round and returns true. AssessExpiry then holds the order until the round ends or times out.
func (s *Service) RenewClocks(now time.Duration, expiresAt int64) (isAwaited bool) {
	if c := &s.clock; now < c.askedAt+contestedSampleMaxAge || !c.isContested() || !s.IsExpiredByAnyClock(now, &orderset.Entry{ExpiresAt: expiresAt}) {
		return false
	}
	s.holdForClocks(now)
	return true
}

// findThirdClockDeadline returns until when the current round waits for a third clock, if it does.
func (s *Service) findThirdClockDeadline(now time.Duration) (deadline time.Duration, isAwaited bool) {
	if !s.clock.isAsking {
		return 0, false
	}
	fresh := s.clock.listFreshSamples()
	if !s.lacksThirdClock(fresh) {
		return 0, false
	}
	deadline = s.computeClockDeadline(fresh[len(fresh)-1].receivedAt)
	return deadline, now < deadline
}

// handleUnsampledWitness repeats a round that has ended without a third clock. The delay doubles, since a witness
// whose checkpoints arrive through a relay may stay out of reach.
func (s *Service) handleUnsampledWitness(now time.Duration, key linkKey) {
	c := &s.clock
	isSampled := slices.ContainsFunc(c.samples, func(sample clockSample) bool { return sample.witness == key })
	if !c.isAsking && !isSampled && s.lacksThirdClock(c.samples) {
		c.refreshAt = min(c.refreshAt, max(now, c.askedAt+c.thirdClockDelay))
		s.wakeAt(c.refreshAt)
	}
}

// recordRoundResult follows the end of a round.
func (s *Service) recordRoundResult() {
	c := &s.clock
	own := c.listClocks(nil)[0]
	c.wasOutvoted = own.isSet() && !c.isAgreedWith(own, c.samples, 0)
	if s.lacksThirdClock(c.samples) {
		c.thirdClockDelay = min(max(2*c.thirdClockDelay, clockHoldTime), disputedClockInterval)
	} else {
		c.thirdClockDelay = 0
	}
}
