package witness

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// HandleExpiringOrder makes a new order that can expire wait for new samples, unless the present ones are corroborated.
func (s *Service) HandleExpiringOrder(now time.Duration, header *record.Header, origin orderset.Origin) {
	c := &s.clock
	if s.config.WallClock == nil {
		return
	}
	s.refreshContestedSamples(now)
	if origin != orderset.OriginCatchUp && c.isCorroborated(now, c.samples, header.IssuedAt, header.ExpiresAt) {
		return
	}
	// Any other order needs a third clock. One wait for it suffices, since that witness may be down.
	needsThirdClock := !c.isCertaintySought && s.contacts.count() > len(c.samples) && !c.hasAgreement(c.samples, certainClockCount)
	if !needsThirdClock && c.isAgreedWith(clockSample{offset: c.ownOffset}, c.samples, 0) {
		return
	}
	if now >= c.askedAt+clockHoldTime {
		s.startClockRound(now)
	}
	if needsThirdClock {
		c.isAsking, c.isCertaintySought = true, true
	}
	if count := len(c.arrivalHolds); c.isAsking && (count == 0 || now >= c.arrivalHolds[count-1].arrivedAt+arrivalHoldStep) {
		c.arrivalHolds = append(c.arrivalHolds, arrivalHold{now, s.computeClockDeadline(now)})
		s.wakeAt(now)
	}
}

// isCorroborated reports whether samples agree, and the clocks are within the lifetime of an order that has come live.
// That order corroborates them, so it needs no third clock, and devices without a clock need not all ask.
func (c *clock) isCorroborated(now time.Duration, samples []clockSample, issuedAt, expiresAt int64) bool {
	median := c.readMedian(now)
	return c.hasAgreement(samples, 0) && median >= issuedAt-record.MaxClockSkew.Milliseconds() && median < expiresAt
}

// isHeld reports whether entry waits for the current round. A live order waits only until the first clocks agree,
// even if other orders keep the round open for a third.
func (c *clock) isHeld(now time.Duration, entry *orderset.Entry) bool {
	samples := c.samples
	if now < c.holdUntil {
		samples = c.listFreshSamples()
	} else if len(c.arrivalHolds) == 0 || !entry.IsAcceptedSinceStart || entry.ArrivedAt < c.arrivalHolds[0].arrivedAt.Milliseconds() {
		return false
	}
	return !hasArrivedLive(entry) || entry.ArrivedAt < c.resetAt.Milliseconds() || !c.isCorroborated(now, samples, entry.IssuedAt, entry.ExpiresAt)
}

// holdsExpiringOrder reports whether the clocks decide the expiry of a held order, since no later issue time does.
func (s *Service) holdsExpiringOrder() bool {
	expiredUntil := s.config.OrderSet.NewestIssuedAt() - record.MaxClockSkew.Milliseconds()
	for entry := range s.config.OrderSet.Index().Descending(orderset.Range{To: orderset.MaxKey}) {
		if entry.ExpiresAt != 0 && entry.ExpiresAt > expiredUntil {
			return true
		}
	}
	return false
}

// EstimateWallTime returns the latest Unix time, in milliseconds, that AssessExpiry takes as reached.
// It is unknown while the clocks do not agree.
func (s *Service) EstimateWallTime(now time.Duration) (unixMilliseconds int64, isKnown bool) {
	c := &s.clock
	if s.hasClockStepped(now) || !c.hasAgreement(c.samples, 0) {
		return 0, false
	}
	readings := []int64{s.readWallClock(now)}
	for _, sample := range c.samples {
		readings = append(readings, sample.offset+now.Milliseconds())
	}
	for _, reading := range readings {
		if _, isReached := s.countClocks(now, now, func(wallTime int64) bool { return wallTime >= reading }); isReached {
			unixMilliseconds, isKnown = max(unixMilliseconds, reading), true
		}
	}
	return unixMilliseconds, isKnown
}

// AssessExpiry says whether most of the clocks of the device and its witnesses, and at least two, have reached
// entry.ExpiresAt, or that they are still awaited. Half suffice if the device's own clock is among them.
func (s *Service) AssessExpiry(now time.Duration, entry *orderset.Entry) (expiry eligibility.Expiry, isAwaited bool) {
	if entry.ExpiresAt == 0 || s.config.WallClock == nil {
		return eligibility.ExpiryNotReached, false
	}
	c := &s.clock
	if c.isHeld(now, entry) || now < c.doubtUntil || s.hasClockStepped(now) {
		return eligibility.ExpiryUnknown, true
	}
	reachedCount, _ := s.countClocks(now, now, func(wallTime int64) bool { return wallTime >= entry.ExpiresAt })
	isReachedHere := s.readWallClock(now) >= entry.ExpiresAt
	isReached := s.isReachedByEnough(reachedCount, isReachedHere)
	_, isThirdAwaited := s.findThirdClockDeadline(now)
	switch clockCount := c.countSetClocks(c.samples); {
	case isThirdAwaited && isReached != isReachedHere:
		return eligibility.ExpiryUnknown, true
	case isReached:
		return eligibility.ExpiryReached, false
	case isMajority(clockCount-reachedCount, clockCount) && (reachedCount == 0 || !c.isDeniedByStaleSample(now, entry.ExpiresAt)):
		return eligibility.ExpiryNotReached, false
	case c.reachedOffset+now.Milliseconds() >= entry.ExpiresAt:
		return eligibility.ExpiryReached, false
	}
	return eligibility.ExpiryUnknown, false
}

// isReachedByEnough reports whether a time counts as reached if reachedCount clocks have reached it, with or without the device's own.
func (s *Service) isReachedByEnough(reachedCount int, includesOwn bool) bool {
	clockCount := s.clock.countSetClocks(s.clock.samples)
	if includesOwn {
		return reachedCount >= 2 && 2*reachedCount >= clockCount
	}
	return isMajority(reachedCount, clockCount) && !s.contacts.usesNeighbors()
}

// findReachedOffset returns the highest offset from the monotonic time that isReachedByEnough accepts, and at least clock.reachedOffset.
func (s *Service) findReachedOffset() int64 {
	c := &s.clock
	offset := c.reachedOffset
	for _, candidate := range c.listClocks(c.samples) {
		reached := slices.DeleteFunc(c.listClocks(c.samples), func(other clockSample) bool { return other.offset < candidate.offset })
		if s.isReachedByEnough(len(reached), c.ownOffset >= candidate.offset) {
			offset = max(offset, candidate.offset)
		}
	}
	return offset
}

// IsExpiredByAnyClock reports whether the clock of the device or of a witness has reached the expiry time of entry, which must have one.
func (s *Service) IsExpiredByAnyClock(now time.Duration, entry *orderset.Entry) bool {
	reachedCount, _ := s.countClocks(now, now, func(wallTime int64) bool { return wallTime >= entry.ExpiresAt })
	return reachedCount > 0
}

// IsNewestTimeOutvoted reports whether the newest issue time, which is the reading of one clock, is past entry.ExpiresAt,
// while most of the clocks, and at least certainClockCount that agree, are within entry's lifetime.
func (s *Service) IsNewestTimeOutvoted(now time.Duration, entry *orderset.Entry) bool {
	if entry.ExpiresAt == 0 || s.config.OrderSet.NewestIssuedAt() < entry.ExpiresAt {
		return false
	}
	count, isDecisive := s.CountClocksInLifetime(now, entry)
	return isDecisive && count >= certainClockCount && s.clock.hasAgreement(s.clock.samples, certainClockCount)
}

// CountClocksInLifetime counts the clocks between entry's issue time and expiry. isDecisive means most clocks, and at least two.
func (s *Service) CountClocksInLifetime(now time.Duration, entry *orderset.Entry) (count int, isDecisive bool) {
	return s.countClocks(now, now, func(wallTime int64) bool {
		return entry.IssuedAt-record.MaxClockSkew.Milliseconds() <= wallTime && wallTime < entry.ExpiresAt
	})
}

// IsCertainlyBefore reports whether certainClockCount clocks agree, and no known clock has reached expiresAt.
func (s *Service) IsCertainlyBefore(now time.Duration, expiresAt int64) bool {
	reachedCount, _ := s.countClocks(now, now, func(wallTime int64) bool { return wallTime >= expiresAt })
	return reachedCount == 0 && !s.hasClockStepped(now) && s.clock.hasAgreement(s.clock.samples, certainClockCount)
}
