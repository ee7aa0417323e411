package witness

import (
	"slices"
	"time"
)

// Two clocks can be wrong alike, so two witnesses outvote the device's clock only while no third can be asked.

// lacksThirdClock reports whether two of samples alone outvote the device's clock, although it has further witnesses.
func (s *Service) lacksThirdClock(samples []clockSample) bool {
	c := &s.clock
	own := c.listClocks(nil)[0]
	return own.isSet() && len(samples) < min(maxClockSampleCount, s.contacts.count()) &&
		c.hasAgreement(samples, 0) && !c.hasAgreement(samples, certainClockCount) && !c.isAgreedWith(own, samples, 0)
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
