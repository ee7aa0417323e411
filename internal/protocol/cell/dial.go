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
	// A handshake and a join take about joinPacketCount packets of joinPacketSize at 20% loss.
	joinPacketCount, joinPacketSize = 11, 120
	// A dial sends two initiations, or three to a base that paces the dials, and waits for as long as a full queue delays a response.
	expectedRoundTrip  = 2 * time.Second
	retransmitDuration = 4 * time.Second
	dialTimeout        = 11 * time.Second
	// A lone station dials within minDialWindow. The window of a whole cell doubles with each failure, up to maxDialWindow.
	minDialWindow = 3 * time.Second
	maxDialWindow = 5 * time.Minute
	// The stations keep the share of the air time that joins take between minDialLoad and maxDialLoad.
	minDialLoad, maxDialLoad = 0.35, 0.6
	// A base that is heard is the last choice for failureSuspicion after maxFailureCount dials that have failed, or that it has
	// deferred. A full channel may be the cause.
	maxFailureCount  = 10
	failureSuspicion = 2 * time.Minute
	// It is at fault after maxJoinCount joins, unless it has served the station in between.
	maxJoinCount = 3
	// A fault makes a base the last choice for minSuspicion, and each further one for twice as long.
	minSuspicion = 10 * time.Minute
	maxSuspicion = 24 * time.Hour

	// dialToken is above the overlay's tokens. The index of the base is added to it.
	dialToken = 1 << 40
)

// baseEntry is what a station knows about one of its bases. Anybody on the channel can forge what it has heard.
type baseEntry struct {
	address                 netip.AddrPort
	heardAt                 time.Duration
	stationCount, dialCount int
	packetTag               uint64
	// provenAt is the arrival of its last packet that suggests a recent proof.
	provenAt time.Duration

	dialedAt                time.Duration
	failureCount, joinCount int
	suspectUntil, suspicion time.Duration
}

func (b *baseEntry) isHeard(now time.Duration) bool {
	return now < b.heardAt+deadSilence || b.stationCount == 0 && now < b.heardAt+standbySilence
}

// recordProof takes the size of a broadcast. Once stations have moved to a base that had a proof, its beacons cannot be told from shards.
func (b *baseEntry) recordProof(now time.Duration, packetSize int) {
	if packetSize > emptyBeaconSize && (b.stationCount == 0 || now < b.provenAt+standbySilence) {
		b.provenAt = now
	}
}

func (b *baseEntry) recordFault(now time.Duration) {
	b.suspicion = min(max(2*b.suspicion, minSuspicion), maxSuspicion)
	b.suspectUntil, b.failureCount, b.joinCount = now+b.suspicion, 0, 0
}

func (b *baseEntry) recordFailure(now time.Duration) {
	if b.failureCount++; b.failureCount == maxFailureCount {
		b.failureCount, b.suspectUntil = 0, max(b.suspectUntil, now+failureSuspicion)
	}
}

func (b *baseEntry) recordJoin(now time.Duration) {
	if b.failureCount, b.joinCount = 0, b.joinCount+1; b.joinCount == maxJoinCount {
		b.recordFault(now)
	}
}

// dialer is the state of a station's search for a base.
type dialer struct {
	bases     []*baseEntry
	isDialing bool
	// isDeferred means that dialAt is up to the base of a listener, which must not keep the station from another base.
	isDeferred bool
	// dialAt is wire.Never while the station is content with its base.
	dialAt, dialedAt, hastenedAt time.Duration
	failureCount                 int
}

// selectBase prefers the first base that has stations, so that a cell that has split merges again. A later one cannot
// take a station from a base that serves it. Of the suspect ones, and then of the silent ones, it returns each in turn.
func (s *Station) selectBase(now time.Duration) *baseEntry {
	const rankSuspect = 2
	getRank := func(b *baseEntry) int {
		isOwn := b == s.base && s.hasLiveBase(now)
		switch {
		case now < b.suspectUntil && isOwn:
			return rankSuspect
		case now < b.suspectUntil && b.isHeard(now):
			return rankSuspect + 1
		case isOwn || b.isHeard(now) && b.stationCount > 0:
			return 0
		case b.isHeard(now):
			return 1
		}
		return rankSuspect + 2 // A silent base can admit nobody.
	}
	return slices.MinFunc(s.dialer.bases, func(a, b *baseEntry) int {
		if rank := getRank(a); rank != getRank(b) || rank < rankSuspect {
			return cmp.Compare(rank, getRank(b))
		}
		return cmp.Compare(a.dialedAt, b.dialedAt)
	})
}

func computeJoinAirTime(rate link.Rate) time.Duration {
	return joinPacketCount * computeAirTime(rate, joinPacketSize)
}

// getDialLoad returns the share of the air time that joins at base have lately taken.
func (s *Station) getDialLoad(base *baseEntry) float64 {
	return float64(base.dialCount) * float64(computeJoinAirTime(s.rate)) / float64(dialMemory)
}

// getCellWindow returns the time over which the whole cell spreads its joins.
func (s *Station) getCellWindow() time.Duration {
	return max(time.Duration(float64(s.estimateStationCount())*float64(computeJoinAirTime(s.rate))/maxDialLoad), minDialWindow)
}

// scheduleDial draws the time of the next dial. isShared means that the whole cell dials, as a failure suggests too.
func (s *Station) scheduleDial(now time.Duration, isShared bool) {
	window := minDialWindow
	if failureCount := s.dialer.failureCount; isShared || failureCount > 0 {
		window = min(s.getCellWindow()<<min(max(failureCount-1, 0), 16), max(s.getCellWindow(), maxDialWindow))
	}
	s.dialer.dialAt, s.dialer.isDeferred = now+drawDelay(s.config.Random, window), false
	s.wakeAt(s.dialer.dialAt)
}

// hastenDial follows a broadcast by base. While few stations dial it, one that has failed may end its backoff.
func (s *Station) hastenDial(now time.Duration, base *baseEntry) {
	d := &s.dialer
	if d.dialAt == wire.Never || d.isDialing || s.applicant != nil || now < d.hastenedAt+beaconInterval*3/4 || base != s.selectBase(now) {
		return
	}
	load, window := s.getDialLoad(base), s.getCellWindow()
	switch d.hastenedAt = now; {
	case d.dialAt < now: // It has waited for this broadcast, like the whole cell.
		d.dialAt = now + drawDelay(s.config.Random, window)
		return
	case d.failureCount == 0 || load > minDialLoad || now < base.suspectUntil:
		return
	case base.dialCount <= 1 && base.stationCount > 0 && base.failureCount > 0: // Only loss can explain the failure.
		window = min(window, minDialWindow<<base.failureCount)
	default:
		window = time.Duration(float64(window) * max(load/minDialLoad, 0.3) / 2)
	}
	if delay := drawDelay(s.config.Random, window); delay < beaconInterval {
		d.dialAt = min(d.dialAt, now+delay)
	}
}

// dialBase keeps the present base until another has sent its welcome.
func (s *Station) dialBase(now time.Duration) {
	d, best := &s.dialer, s.selectBase(now)
	switch {
	case d.isDialing || s.applicant != nil:
		return
	case best == s.base && s.link != nil && s.hasLiveBase(now):
		d.dialAt, d.dialedAt = wire.Never, now
		return
	case best == s.base && s.listening.pending != nil && !s.listening.isAnswered: // The answer says when to dial.
		return
	case d.dialAt == wire.Never || d.isDeferred && (best != s.base || !s.hasLiveBase(now)):
		s.scheduleDial(now, true)
	}
	// A base that is not heard cannot admit the station. A rare dial only shows whether it runs.
	if !s.isDue(now, d.dialAt) || !best.isHeard(now) && !s.isDue(now, d.dialedAt+maxDialWindow) {
		return
	} else if best.isHeard(now) && s.config.Random.Float64()*s.getDialLoad(best) > maxDialLoad {
		best.recordFailure(now)
		s.scheduleDial(now, true)
		return
	}
	d.isDialing, d.dialedAt, best.dialedAt = true, now, now
	request := session.DialRequest{
		Address: best.address, Purpose: Purpose, Token: dialToken + uint64(slices.Index(d.bases, best)),
		Timeout: dialTimeout, RetransmitDuration: retransmitDuration, ExpectedRoundTrip: expectedRoundTrip,
	}
	if best.isHeard(now) {
		request.RetransmitDuration *= 2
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

// HandleDialFailed ignores the dials of other packages.
func (s *Station) HandleDialFailed(now time.Duration, request session.DialRequest, err error) {
	if base := s.dialer.endDial(request.Token); base != nil {
		s.config.Logger.Debug("base does not answer", "address", base.address, "error", err)
		s.recordFailure(now, base)
	}
}

func (s *Station) recordFailure(now time.Duration, base *baseEntry) {
	if base.isHeard(now) {
		base.recordFailure(now)
	}
	s.dialer.failureCount++
	s.scheduleDial(now, false)
}
