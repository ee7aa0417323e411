package witness

import (
	"slices"
	"time"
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

// refreshContestedSamples schedules a round for which no order waits.
func (s *Service) refreshContestedSamples(now time.Duration) {
	if c := &s.clock; !c.isAsking && c.isContested() {
		c.refreshAt = min(c.refreshAt, max(now, c.askedAt+contestedSampleMaxAge))
		s.wakeAt(c.refreshAt)
	}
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
