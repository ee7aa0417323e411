package actuator

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// catchUpTimeout limits decision.Evidence.IsCatchUpAwaited. The catch-up fetches the station's newest orders first.
	// It does not exceed the time for which a command waits for a lower order.
	catchUpTimeout = decision.LowerOrderTimeout
	// catchUpPollInterval applies during that wait, since the end of a catch-up causes no event.
	catchUpPollInterval = 100 * time.Millisecond
)

// updateCatchUpWait sets s.evidence.IsCatchUpAwaited. A witness confirms a start in one round trip, which is sooner than a
// neighbor supplies the cancellations of the outage. Without that confirmation, the start's wait has run for its whole length.
func (s *Set) updateCatchUpWait(previous *decision.Evidence) {
	evidence := &s.evidence
	if !previous.IsConfirmed {
		s.confirmedAt = s.now
	}
	isConfirmationRecent := evidence.IsConfirmed && s.now < max(evidence.StartWaitEndedAt, s.confirmedAt)+catchUpTimeout
	// After a late return of the uplink, the first answer releases the orders with an expiry.
	isTimeRecent := evidence.Time.IsKnown && evidence.TimeKnownAt > evidence.StartWaitEndedAt &&
		s.now < evidence.TimeKnownAt+catchUpTimeout
	evidence.IsCatchUpAwaited = !evidence.IsStartAwaited && (isConfirmationRecent || isTimeRecent) &&
		s.config.IsCatchingUp != nil && s.config.IsCatchingUp(s.now)
	s.isEvidenceChanged = s.isEvidenceChanged || evidence.IsCatchUpAwaited != previous.IsCatchUpAwaited
}

// getCatchUpPollTime returns wire.Never unless an order may wait for the catch-up.
func (s *Set) getCatchUpPollTime() time.Duration {
	if !s.evidence.IsCatchUpAwaited || !slices.ContainsFunc(s.actuators, func(a *actuator) bool { return len(a.watches) > 0 }) {
		return wire.Never
	}
	return s.now + catchUpPollInterval
}
