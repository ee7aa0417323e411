package cell

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A handshake, a join and the first digests take about joinPacketCount packets of joinPacketSize at 20% loss.
	joinPacketCount, joinPacketSize = 11, 110
	// A dial sends three initiations.
	dialTimeout       = 9 * time.Second
	expectedRoundTrip = 1800 * time.Millisecond
	// The first dial is within minDialWindow. Each failure quadruples the window, up to maxDialWindow or twice the
	// time that the cell needs to join.
	minDialWindow = 3 * time.Second
	maxDialWindow = 5 * time.Minute
	// A base that is heard is at fault after maxFailureCount dials or joins in vain.
	maxFailureCount = 6
	// A fault makes a base the last choice for minSuspicion, and each further one for twice as long.
	minSuspicion = 10 * time.Minute
	maxSuspicion = 24 * time.Hour

	// dialToken is above the overlay's tokens. The index of the base is added to it.
	dialToken = 1 << 40
)

// baseEntry is what a station knows about one of its bases. Anybody on the channel can forge what it has heard.
type baseEntry struct {
	address      netip.AddrPort
	heardAt      time.Duration
	stationCount int
	packetTag    uint64
	minDelay     time.Duration // includes the offset of the clocks

	dialedAt                time.Duration
	failureCount            int
	suspectUntil, suspicion time.Duration
}

func (b *baseEntry) isHeard(now time.Duration) bool {
	return now < b.heardAt+deadSilence || b.stationCount == 0 && now < b.heardAt+standbySilence
}

func (b *baseEntry) recordFault(now time.Duration) {
	b.suspicion = min(max(2*b.suspicion, minSuspicion), maxSuspicion)
	b.suspectUntil, b.failureCount = now+b.suspicion, 0
}

// dialer is the state of a station's search for a base.
type dialer struct {
	bases     []*baseEntry
	isDialing bool
	// dialAt is wire.Never while the station is content with its base.
	dialAt       time.Duration
	failureCount int
}

// selectBase prefers the base with the most stations, so that a cell that has split between two bases merges again.
// Of the silent ones, it returns each in turn.
func (s *Station) selectBase(now time.Duration) *baseEntry {
	getRank := func(b *baseEntry) (rank int) {
		switch {
		case now < b.suspectUntil && s.hasLiveBase(now) && b == s.base:
			return 1
		case now < b.suspectUntil && b.isHeard(now):
			return 2
		case now < b.suspectUntil:
			return 3
		case s.hasLiveBase(now) && b == s.base:
			return -1 - max(b.stationCount, 1)
		case b.isHeard(now):
			return -1 - b.stationCount
		}
		return 0
	}
	return slices.MinFunc(s.dialer.bases, func(a, b *baseEntry) int {
		if rank := getRank(a); rank != getRank(b) || rank < 0 {
			return cmp.Compare(rank, getRank(b))
		}
		return cmp.Compare(a.dialedAt, b.dialedAt)
	})
}

// computeJoinTime returns the air time that the joins of the whole cell take.
func (s *Station) computeJoinTime() time.Duration {
	return max(time.Duration(s.estimateStationCount()*joinPacketCount)*computeAirTime(s.rate, joinPacketSize), minDialWindow)
}

// scheduleDial spreads the dials over the time that the channel needs for them. isShared means that the whole cell dials.
func (s *Station) scheduleDial(now time.Duration, isShared bool) {
	window := min(minDialWindow<<min(2*s.dialer.failureCount, 16), max(2*s.computeJoinTime(), maxDialWindow))
	if isShared {
		window = max(window, s.computeJoinTime())
	}
	s.dialer.dialAt = now + drawDelay(s.config.Random, window)
	s.wakeAt(s.dialer.dialAt)
}

// hastenDial follows the first broadcast of a base that was silent.
func (s *Station) hastenDial(now time.Duration) {
	if d := &s.dialer; s.link == nil && d.failureCount > 1 {
		d.failureCount, d.dialAt = 1, min(d.dialAt, now+drawDelay(s.config.Random, s.computeJoinTime()))
	}
}

// dialBase keeps the present base until another has sent its welcome.
func (s *Station) dialBase(now time.Duration) {
	d, best := &s.dialer, s.selectBase(now)
	switch {
	case d.isDialing || s.applicant != nil:
		return
	case s.link != nil && best == s.base && (s.hasLiveBase(now) || len(d.bases) == 1):
		d.dialAt = wire.Never
		return
	case d.dialAt == wire.Never:
		s.scheduleDial(now, true)
	}
	if !s.isDue(now, d.dialAt) {
		return
	} else if now < s.budget.congestedUntil {
		s.scheduleDial(now, true)
		return
	}
	d.isDialing, best.dialedAt = true, now
	request := session.DialRequest{
		Address: best.address, Purpose: Purpose, Token: dialToken + uint64(slices.Index(d.bases, best)),
		Timeout: dialTimeout, ExpectedRoundTrip: expectedRoundTrip,
	}
	if err := s.config.Endpoint.Dial(now, request); err != nil {
		s.HandleDialFailed(now, request, err)
	}
}

// endDial returns the base that the dial with token was for, or nil.
func (d *dialer) endDial(token uint64) *baseEntry {
	if index := token - dialToken; index < uint64(len(d.bases)) {
		d.isDialing = false
		return d.bases[index]
	}
	return nil
}

func (s *Station) completeDial(l *link.Link) *baseEntry { return s.dialer.endDial(l.Token()) }

// HandleDialFailed ignores the dials of other packages.
func (s *Station) HandleDialFailed(now time.Duration, request session.DialRequest, err error) {
	if base := s.dialer.endDial(request.Token); base != nil {
		s.config.Logger.Debug("base does not answer", "address", base.address, "error", err)
		s.recordFailure(now, base)
	}
}

func (s *Station) recordFailure(now time.Duration, base *baseEntry) {
	if base.isHeard(now) {
		if base.failureCount++; base.failureCount == maxFailureCount {
			base.recordFault(now)
		}
	}
	s.dialer.failureCount++
	s.scheduleDial(now, false)
}
