package witness

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// Orders that can expire wait for the clocks for clockHoldTime plus the time of clockHoldBytes, from a start,
	// a step of the wall clock, the end of an outage, or their arrival. That is at most maxClockHoldTime.
	clockHoldTime    = 10 * time.Second
	clockHoldBytes   = 8 << 10
	maxClockHoldTime = 20 * time.Second
	// arrivalHoldStep is the period whose arrivals share one hold.
	arrivalHoldStep = 250 * time.Millisecond
	// maxUrgentRetryDelay limits the backoff of the visits to witnesses while an order may be waiting.
	maxUrgentRetryDelay = 2 * time.Second
	// clockTolerance is the difference, in milliseconds, up to which two clocks agree.
	clockTolerance = 5000
	// maxClockSampleCount witnesses are asked if the clocks disagree.
	maxClockSampleCount = 4
	// The witnesses are asked again after about these intervals.
	agreedClockInterval   = 24 * time.Hour
	disputedClockInterval = time.Hour
)

// clockSample relates the wall clock of a witness to the core's monotonic time, in milliseconds.
type clockSample struct {
	witness linkKey
	address netip.AddrPort
	// offset is a lower bound. The true one is at most uncertainty higher.
	offset, uncertainty int64
	receivedAt          time.Duration
}

func (w *contact) isSourceOf(sample clockSample) bool {
	return sample.witness == w.key || sample.address == w.Address
}

// clock is what a peer knows about the time.
type clock struct {
	// ownOffset is that of the device's clock at resetAt, the start or its latest step.
	ownOffset int64
	resetAt   time.Duration
	samples   []clockSample
	// isAsking is true from askedAt until the samples since then suffice.
	isAsking           bool
	askedAt, refreshAt time.Duration
	// Every order that can expire waits for the current round until holdUntil and doubtUntil.
	// The latter follows doubtedAt, when an issue time was ahead of a clock.
	holdUntil, doubtedAt, doubtUntil time.Duration
	// isCertaintySought means that the latest round asks for certainClockCount clocks while orders wait for it.
	isCertaintySought bool
	// arrivalHolds are those that have not ended, oldest first.
	arrivalHolds []arrivalHold
	// thirdClockDelay is the least time between askedAt and a round that handleUnsampledWitness starts.
	thirdClockDelay time.Duration
	// wasOutvoted means that the last round has ended against the device's clock.
	wasOutvoted bool
	// reachedOffset is the result of findReachedOffset before the latest step, until a round ends, or else 0.
	// It stays a lower bound, since the monotonic clock only omits time.
	reachedOffset int64
}

// arrivalHold makes the orders that have arrived since arrivedAt wait for the current round.
type arrivalHold struct{ arrivedAt, until time.Duration }

func (c *clock) isHolding(now time.Duration) bool {
	return now < c.holdUntil || len(c.arrivalHolds) > 0
}

// isSet reports whether the clock has been set since its device started.
func (reference clockSample) isSet() bool {
	return reference.offset+reference.receivedAt.Milliseconds() >= minPlausibleTime
}

// countSetClocks counts those of listClocks that have been set. The others have no vote.
func (c *clock) countSetClocks(samples []clockSample) int {
	return len(slices.DeleteFunc(c.listClocks(samples), func(other clockSample) bool { return !other.isSet() }))
}

// listClocks returns the device's own clock and then samples.
func (c *clock) listClocks(samples []clockSample) []clockSample {
	return append([]clockSample{{offset: c.ownOffset, receivedAt: c.resetAt}}, samples...)
}

// listFreshSamples returns the samples of the current round.
func (c *clock) listFreshSamples() []clockSample {
	return slices.DeleteFunc(slices.Clone(c.samples), func(sample clockSample) bool { return sample.receivedAt < c.askedAt })
}

// readMedian returns the upper median of the clocks at the monotonic time at.
func (c *clock) readMedian(at time.Duration) int64 {
	clocks := c.listClocks(c.samples)
	slices.SortFunc(clocks, func(a, b clockSample) int { return cmp.Compare(a.offset, b.offset) })
	return clocks[len(clocks)/2].offset + at.Milliseconds()
}

func (reference clockSample) agreesWith(other clockSample) bool {
	return max(other.offset-reference.offset-reference.uncertainty, reference.offset-other.offset-other.uncertainty) <= clockTolerance
}

func (s *Service) readWallClock(now time.Duration) int64 {
	if s.config.WallClock == nil {
		return 0
	}
	return s.config.WallClock(now)
}

// resetClock discards the samples, since the monotonic clock does not count the time of a suspension.
func (s *Service) resetClock(now time.Duration) {
	s.clock = clock{ownOffset: s.readWallClock(now) - now.Milliseconds(), resetAt: now, holdUntil: wire.Past, doubtedAt: wire.Past, doubtUntil: wire.Past}
	s.holdForClocks(now)
}

// holdForClocks starts a round for which every order that can expire waits.
func (s *Service) holdForClocks(now time.Duration) {
	if s.config.WallClock == nil {
		return
	} else if !s.clock.isAsking || len(s.clock.samples) > 0 && now >= s.clock.holdUntil {
		s.startClockRound(now)
	}
	s.clock.holdUntil, s.clock.isCertaintySought = s.computeClockDeadline(now), s.clock.isCertaintySought || s.holdsExpiringOrder()
}

// startClockRound asks the witnesses at once. The earlier samples count until new ones replace them.
func (s *Service) startClockRound(now time.Duration) {
	c := &s.clock
	c.isAsking, c.askedAt, c.refreshAt = true, now, wire.Never
	c.isCertaintySought = c.isCertaintySought && c.isHolding(now)
	s.contacts.resetBackoff()
	s.wakeAt(now)
}

func (s *Service) computeClockDeadline(now time.Duration) time.Duration {
	transmitTime := s.config.Endpoint.GetAccessEstimate().Downlink.ComputeTransmitTime(clockHoldBytes)
	return now + min(clockHoldTime+transmitTime, maxClockHoldTime)
}

func (s *Service) hasClockStepped(now time.Duration) bool {
	step := s.readWallClock(now) - now.Milliseconds() - s.clock.ownOffset
	return s.config.WallClock != nil && max(step, -step) > clockTolerance
}

// CheckWallClock asks the witnesses again if the wall clock has stepped, as it does after a suspension.
func (s *Service) CheckWallClock(now time.Duration) {
	if s.hasClockStepped(now) {
		reachedOffset := s.findReachedOffset()
		s.recordClockStep(now)
		s.resetClock(now)
		s.clock.reachedOffset = reachedOffset
	}
}

// HandleWitnessRun asks again if the sample of a witness is older than runStartedAt, when it restarted or its clock stepped.
func (s *Service) HandleWitnessRun(now time.Duration, certificate *record.Certificate, runStartedAt time.Duration) {
	c := &s.clock
	isStale := func(sample clockSample) bool {
		return sample.witness == certificate.LinkKey && sample.receivedAt < runStartedAt
	}
	if slices.ContainsFunc(c.samples, isStale) && (!c.isAsking || c.askedAt < runStartedAt) {
		c.refreshAt = min(c.refreshAt, max(now, c.askedAt+clockHoldTime))
		s.wakeAt(c.refreshAt)
	}
	s.handleUnsampledWitness(now, certificate.LinkKey)
}

// isAgreedWith reports whether most of the clocks, and at least two and minCount, agree with reference.
func (c *clock) isAgreedWith(reference clockSample, samples []clockSample, minCount int) bool {
	agreeing := slices.DeleteFunc(c.listClocks(samples), func(other clockSample) bool { return !other.isSet() || !reference.agreesWith(other) })
	return isMajority(len(agreeing), c.countSetClocks(samples)) && len(agreeing) >= minCount
}

// hasAgreement reports whether isAgreedWith holds for one of the clocks.
func (c *clock) hasAgreement(samples []clockSample, minCount int) bool {
	return slices.ContainsFunc(c.listClocks(samples), func(reference clockSample) bool { return c.isAgreedWith(reference, samples, minCount) })
}

func isMajority(count, clockCount int) bool { return count >= 2 && 2*count > clockCount }

func (s *Service) advanceClock(now time.Duration) {
	c := &s.clock
	if s.config.WallClock == nil {
		return
	}
	if now >= c.refreshAt {
		c.isAsking, c.askedAt, c.refreshAt, c.isCertaintySought = true, now, wire.Never, false
	}
	if c.isAsking {
		s.requestTimes(now)
	}
	s.endClockHolds(now)
	s.saveDiscounts()
	s.wakeAt(c.refreshAt)
}

// endClockHolds releases the orders whose wait has timed out, or all once the round has ended.
func (s *Service) endClockHolds(now time.Duration) {
	c := &s.clock
	hasEnded := func(until time.Duration) bool {
		if c.isAsking && now < until {
			s.wakeAt(until)
			return false
		}
		s.config.OnEligibilityChanged()
		s.WakeWaiters(now)
		return true
	}
	wasHolding := max(c.holdUntil, c.doubtUntil) != wire.Past
	for _, until := range []*time.Duration{&c.holdUntil, &c.doubtUntil} {
		if *until != wire.Past && hasEnded(*until) {
			*until = wire.Past
		}
	}
	c.arrivalHolds = slices.DeleteFunc(c.arrivalHolds, func(hold arrivalHold) bool { return hasEnded(hold.until) })
	if wasHolding && now >= max(c.holdUntil, c.doubtUntil) {
		s.postdated.doubtedSubjects = nil
		s.reviewDiscounts(now)
	}
}

func (s *Service) requestTimes(now time.Duration) {
	c := &s.clock
	fresh := c.listFreshSamples()
	minAgreeingCount := 0
	if now < c.doubtUntil || c.isCertaintySought && c.isHolding(now) || s.isIssueTimeDoubtful(now, s.config.OrderSet.NewestIssuedAt()) {
		minAgreeingCount = certainClockCount
	}
	if deadline, isAwaited := s.findThirdClockDeadline(now); isAwaited {
		minAgreeingCount = certainClockCount
		s.wakeAt(deadline)
	}
	if deadline := s.computeClockDeadline(c.askedAt); c.wasOutvoted && now < deadline { // Fewer clocks withdraw no expiry.
		minAgreeingCount = certainClockCount
		s.wakeAt(deadline)
	}
	hasAgreement := c.hasAgreement(fresh, minAgreeingCount)
	if hasAgreement || len(fresh) >= max(1, min(maxClockSampleCount, s.contacts.count())) {
		interval := disputedClockInterval
		if c.samples = fresh; hasAgreement && !c.isContested() {
			interval = agreedClockInterval
		}
		c.isAsking, c.refreshAt, c.reachedOffset = false, now+wire.AddJitter(s.config.Random, interval), 0
		s.recordRoundResult()
		s.refreshAtNextExpiry(now)
		s.reviewDiscounts(now)
		if hasAgreement {
			s.config.Chain.HandleClocksAgreed(now)
			s.config.OnEligibilityChanged()
			s.WakeWaiters(now)
		}
		return
	}
	lacksSample := func(w *contact) bool {
		return !slices.ContainsFunc(fresh, w.isSourceOf)
	}
	maxRetryDelay := disputedClockInterval
	if now < c.doubtUntil || len(c.arrivalHolds) > 0 {
		maxRetryDelay = maxUrgentRetryDelay
	}
	for _, w := range s.acquireWitnesses(now, demand{1, c.askedAt, maxRetryDelay, lacksSample}) {
		if s.takeTurn(now, w.Link, &w.timeRequest) {
			w.areCorrectionsAwaited = true
			s.send(w.Link, link.Message{Kind: KindTimeRequest, Body: binary.BigEndian.AppendUint64(nil, uint64(now)), Unreliable: true})
		}
	}
}

func (s *Service) handleTimeRequest(now time.Duration, l *link.Link, body []byte) error {
	reader := wire.NewReader(body)
	reply := binary.BigEndian.AppendUint64(nil, reader.Uint64())
	if reader.Finish() == nil && s.config.WallClock != nil {
		reply = binary.BigEndian.AppendUint64(reply, uint64(s.readWallClock(now)))
		s.sendDiscounts(now, l)
		s.sendCorrections(now, l)
		l.Send(link.Message{Kind: KindTime, Body: reply, Unacknowledged: true})
	}
	return reader.Finish()
}

func (s *Service) handleTime(now time.Duration, l *link.Link, body []byte) error {
	reader, w, c := wire.NewReader(body), s.contacts.findByLink(l), &s.clock
	const maxWallTime = 1 << 48 // keeps every sum of times from overflowing
	sentAt, wallTime := time.Duration(reader.Uint64()), int64(min(reader.Uint64(), maxWallTime))
	if err := reader.Finish(); err != nil || w == nil || w.timeRequest.sentCount == 0 || sentAt < c.resetAt || sentAt < c.askedAt-maxClockHoldTime || sentAt > now {
		return err
	}
	w.timeRequest = request{}
	_, wasThirdAwaited := s.findThirdClockDeadline(now)
	c.samples = slices.DeleteFunc(c.samples, w.isSourceOf)
	uncertainty := min(now-sentAt, maxClockHoldTime).Milliseconds()
	c.samples = append(c.samples, clockSample{w.key, w.Address, wallTime - now.Milliseconds(), uncertainty, now})
	if c.isHolding(now) || wasThirdAwaited {
		s.config.OnEligibilityChanged()
		s.WakeWaiters(now)
	}
	s.wakeAt(now)
	return nil
}

// countClocks counts the clocks of the device and its witnesses whose reading at the monotonic time at is selected.
// isDecisive means that they are most of the clocks, and at least two.
func (s *Service) countClocks(now, at time.Duration, isSelected func(wallTime int64) bool) (count int, isDecisive bool) {
	c := &s.clock
	isSelectedHere := s.config.WallClock != nil && isSelected(s.readWallClock(now)-(now-at).Milliseconds())
	if isSelectedHere {
		count++
	}
	for _, sample := range c.samples {
		if isSelected(sample.offset + at.Milliseconds()) {
			count++
		}
	}
	return count, isMajority(count, c.countSetClocks(c.samples)) && (isSelectedHere || !s.contacts.usesNeighbors()) // Anyone can become a neighbor.
}
