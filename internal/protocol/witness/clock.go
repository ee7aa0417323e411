package witness

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// Orders that can expire wait for the clocks for clockHoldTime plus the time of clockHoldBytes, from a start,
	// a step of the wall clock, or the end of an outage. That is at most maxClockHoldTime.
	clockHoldTime    = 10 * time.Second
	clockHoldBytes   = 8 << 10
	maxClockHoldTime = 20 * time.Second
	// clockTolerance is the difference, in milliseconds, up to which two clocks agree.
	clockTolerance = 5000
	// maxClockSampleCount witnesses are asked if the clocks disagree.
	maxClockSampleCount = 3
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
	ownOffset int64
	samples   []clockSample
	// isAsking is true from askedAt until the samples since then suffice.
	isAsking                      bool
	askedAt, refreshAt, holdUntil time.Duration
}

func (s *Service) readWallClock(now time.Duration) int64 {
	if s.config.WallClock == nil {
		return 0
	}
	return s.config.WallClock(now)
}

// resetClock discards the samples, since the monotonic clock does not count the time of a suspension.
func (s *Service) resetClock(now time.Duration) {
	s.clock = clock{ownOffset: s.readWallClock(now) - now.Milliseconds(), refreshAt: now, holdUntil: wire.Past}
	s.extendClockHold(now)
}

func (s *Service) extendClockHold(now time.Duration) {
	if len(s.clock.samples) == 0 {
		transmitTime := s.config.Endpoint.GetAccessEstimate().Downlink.ComputeTransmitTime(clockHoldBytes)
		s.clock.holdUntil = now + min(clockHoldTime+transmitTime, maxClockHoldTime)
	}
}

func (s *Service) hasClockStepped(now time.Duration) bool {
	step := s.readWallClock(now) - now.Milliseconds() - s.clock.ownOffset
	return s.config.WallClock != nil && max(step, -step) > clockTolerance
}

// CheckWallClock asks the witnesses again if the wall clock has stepped, as it does after a suspension.
func (s *Service) CheckWallClock(now time.Duration) {
	if s.hasClockStepped(now) {
		s.resetClock(now)
		s.contacts.resetBackoff()
		s.wakeAt(now)
	}
}

// hasAgreement reports whether most of the clocks, and at least two, agree with one of them.
func (c *clock) hasAgreement(samples []clockSample) bool {
	clocks := append([]clockSample{{offset: c.ownOffset}}, samples...)
	return slices.ContainsFunc(clocks, func(reference clockSample) bool {
		agreeingCount := 0
		for _, other := range clocks {
			if max(other.offset-reference.offset-reference.uncertainty, reference.offset-other.offset-other.uncertainty) <= clockTolerance {
				agreeingCount++
			}
		}
		return isMajority(agreeingCount, len(clocks))
	})
}

func isMajority(count, clockCount int) bool { return count >= 2 && 2*count > clockCount }

func (s *Service) advanceClock(now time.Duration) {
	c := &s.clock
	if s.config.WallClock == nil {
		return
	}
	if now >= c.refreshAt {
		c.isAsking, c.askedAt, c.refreshAt = true, now, wire.Never
	}
	if c.isAsking {
		s.requestTimes(now)
	}
	if c.holdUntil != wire.Past && (now >= c.holdUntil || !c.isAsking) {
		c.holdUntil = wire.Past
		s.config.OnEligibilityChanged()
	}
	if c.holdUntil != wire.Past {
		s.wakeAt(c.holdUntil)
	}
	s.wakeAt(c.refreshAt)
}

func (s *Service) requestTimes(now time.Duration) {
	c := &s.clock
	fresh := slices.DeleteFunc(slices.Clone(c.samples), func(sample clockSample) bool { return sample.receivedAt < c.askedAt })
	hasAgreement := c.hasAgreement(fresh)
	if hasAgreement || len(fresh) >= max(1, min(maxClockSampleCount, s.contacts.count())) {
		interval := disputedClockInterval
		if hasAgreement {
			interval = agreedClockInterval
		}
		c.samples, c.isAsking, c.refreshAt = fresh, false, now+wire.AddJitter(s.config.Random, interval)
		return
	}
	lacksSample := func(w *contact) bool {
		return !slices.ContainsFunc(fresh, w.isSourceOf)
	}
	for _, w := range s.acquireWitnesses(now, demand{1, c.askedAt, disputedClockInterval, lacksSample}) {
		if s.takeTurn(now, w.Link, &w.timeRequest) {
			s.send(w.Link, link.Message{Kind: KindTimeRequest, Body: binary.BigEndian.AppendUint64(nil, uint64(now)), Unreliable: true})
		}
	}
}

func (s *Service) handleTimeRequest(now time.Duration, l *link.Link, body []byte) error {
	reader := wire.NewReader(body)
	reply := binary.BigEndian.AppendUint64(nil, reader.Uint64())
	if reader.Finish() == nil && s.config.WallClock != nil {
		reply = binary.BigEndian.AppendUint64(reply, uint64(s.readWallClock(now)))
		l.Send(link.Message{Kind: KindTime, Body: reply, Unacknowledged: true})
	}
	return reader.Finish()
}

func (s *Service) handleTime(now time.Duration, l *link.Link, body []byte) error {
	reader, w, c := wire.NewReader(body), s.contacts.findByLink(l), &s.clock
	const maxWallTime = 1 << 48 // keeps every sum of times from overflowing
	sentAt, wallTime := time.Duration(reader.Uint64()), int64(min(reader.Uint64(), maxWallTime))
	if err := reader.Finish(); err != nil || w == nil || w.timeRequest.sentCount == 0 || sentAt < c.askedAt || sentAt > now {
		return err
	}
	w.timeRequest = request{}
	c.samples = slices.DeleteFunc(c.samples, w.isSourceOf)
	uncertainty := min(now-sentAt, maxClockHoldTime).Milliseconds()
	c.samples = append(c.samples, clockSample{w.key, w.Address, wallTime - now.Milliseconds(), uncertainty, now})
	s.wakeAt(now)
	return nil
}

// AssessExpiry says whether most of the clocks of the device and its witnesses, and at least two, have reached
// expiresAt, or that they are still awaited.
func (s *Service) AssessExpiry(now time.Duration, expiresAt int64) (expiry eligibility.Expiry, isAwaited bool) {
	if expiresAt == 0 || s.config.WallClock == nil {
		return eligibility.ExpiryNotReached, false
	} else if s.hasClockStepped(now) || now < s.clock.holdUntil {
		return eligibility.ExpiryUnknown, true
	}
	c, reachedCount := &s.clock, 0
	isReachedHere := s.readWallClock(now) >= expiresAt
	if isReachedHere {
		reachedCount++
	}
	for _, sample := range c.samples {
		if sample.offset+now.Milliseconds() >= expiresAt {
			reachedCount++
		}
	}
	switch clockCount := len(c.samples) + 1; {
	case isMajority(reachedCount, clockCount) && (isReachedHere || !s.contacts.usesNeighbors()): // Anyone can become a neighbor.
		return eligibility.ExpiryReached, false
	case isMajority(clockCount-reachedCount, clockCount):
		return eligibility.ExpiryNotReached, false
	}
	return eligibility.ExpiryUnknown, false
}
