package checkpoint

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// standbyLinkCount links outlast one witness that fails or is hostile, and a burst of losses on one path.
	standbyLinkCount = 2
	// A slow peer keeps one more unless liveRelayShare of its neighbors, within these bounds, are relays that are up.
	liveRelayShare    = 2.0 / 3
	minLiveRelayCount = 3
	maxLiveRelayCount = 6
	// exposureDuration is how long a peer keeps them after its neighbors have last failed it.
	exposureDuration = 2 * time.Minute
	// maxStandbyDelay spreads the handshakes of the slow peers that become current together.
	maxStandbyDelay = 20 * time.Second
	// minProbeTimeout leaves time for a few repetitions of a probe on a full downlink.
	minProbeTimeout = 4 * time.Second
	// maxAttemptCount limits standbyLink.attemptCount, the exponent of a backoff.
	maxAttemptCount = 16
)

// standby is the state of a peer's standby links, on which witnesses name each new order. A slow peer always has
// them, because a handshake would take the time that it needs to repeat its requests. So does a peer on a long path.
// journal/standby-links.md and journal/random-fleets.md have the measurements.
type standby struct {
	// exposedUntil is exposureDuration after the neighbors have last withheld an order or the proofs.
	exposedUntil time.Duration
	// weakenedUntil is exposureDuration after a slow peer has last had too few live relays.
	weakenedUntil time.Duration
	// openAt is when a slow peer that is not exposed may open links, or wire.Never while it is not current.
	openAt time.Duration
}

// standbyLink is the state of one witness as a standby.
type standbyLink struct {
	// link is nil, or the link on which the witness has been asked for notices, or sends offers anyway.
	link *link.Link
	// expectedSince is the arrival of an order after which the link has not been heard, or wire.Never.
	expectedSince time.Duration
	// isProbed and isSilent are the two stages of that silence.
	isProbed, isSilent bool
	// attemptCount counts the dials and refusals since the last notice. A dial counts as a link until awaitedUntil.
	attemptCount          int
	awaitedUntil, retryAt time.Duration
	// isRequested means that the witness has been asked for notices on link.
	isRequested bool
	// isRefused means that even an open link is of no use until retryAt.
	isRefused bool
	// isWithholding means that the witness does not serve what it names on link.
	isWithholding bool
}

func (w *stream) isStandby() bool { return w.Link != nil && w.standby.link == w.Link }

func (w *stream) hasWorkingStandby() bool {
	return w.isStandby() && !w.standby.isSilent && !w.standby.isWithholding && w.Link.IsResponsive()
}

func (s *Service) findStandby(l *link.Link) *stream {
	if index := slices.IndexFunc(s.streams, func(w *stream) bool { return w.standby.link == l }); index >= 0 {
		return s.streams[index]
	}
	return nil
}

// IsUnsolicited reports whether a message must be ignored because l is only a standby link. Offers and digests would
// make a hostile witness a lying neighbor of every peer whose standby it is.
func (s *Service) IsUnsolicited(now time.Duration, l *link.Link, kind wire.Kind) bool {
	if kind != transfer.KindOffer && kind != reconcile.KindDigest {
		return false
	}
	w := s.findStandby(l)
	return w != nil && now >= w.visit.keptUntil && !s.config.Overlay.CarriesBroadcast(l) && s.config.Overlay.NeighborCount() > 0
}

// IsWorkingStandby reports whether l is a standby link that is not known to fail.
func (s *Service) IsWorkingStandby(l *link.Link) bool {
	w := s.findStandby(l)
	return w != nil && w.hasWorkingStandby()
}

// HasEnoughSources reports whether the standby links work, and a few neighbors are up.
func (s *Service) HasEnoughSources(now time.Duration) bool {
	return s.countStandbyLinks() >= standbyLinkCount && s.config.Transfer.CountLiveRelays(now) >= minLiveRelayCount
}

// countStandbyLinks returns the number of standby links that are not known to fail.
func (s *Service) countStandbyLinks() (count int) {
	for _, w := range s.streams {
		if w.hasWorkingStandby() {
			count++
		}
	}
	return count
}

// maintainStandbyLinks opens, tests and ends the standby links. A visit closes when IsBusy no longer reports it.
func (s *Service) maintainStandbyLinks(now time.Duration) {
	if s.config.Endpoint.GetAccessEstimate().IsSlow() && !s.isQuiet && s.lacksLiveRelays(now) {
		s.standby.weakenedUntil = now + exposureDuration
	}
	missingCount := s.countNeededStandbyLinks(now)
	for _, w := range s.streams {
		if w.isStandby() {
			s.requestNotices(w)
			s.testStandby(now, w)
		}
		if !w.isStandby() || missingCount == 0 {
			w.standby.link = nil
		} else if w.hasWorkingStandby() {
			missingCount--
		}
	}
	for _, w := range s.streams {
		if missingCount == 0 && !w.hasWorkingStandby() { // It has been replaced.
			w.standby.link = nil
		}
	}
	if missingCount > 0 {
		s.openStandbyLinks(now, missingCount)
	}
}

func (s *Service) lacksLiveRelays(now time.Duration) bool {
	neededCount := liveRelayShare * float64(s.config.Overlay.NeighborCount())
	if s.isSavingBytes(now) { // Dormant links are silent too.
		neededCount = 0
	}
	return s.config.Transfer.CountLiveRelays(now) < min(max(neededCount, minLiveRelayCount), maxLiveRelayCount)
}

func (s *Service) countNeededStandbyLinks(now time.Duration) int {
	switch {
	case !s.needsStandby(now):
		return 0
	case s.isDue(now, s.standby.weakenedUntil):
		return standbyLinkCount
	}
	return standbyLinkCount + 1
}

// needsStandby includes a witness, since the peers whose standby it is would wait for its own escape.
func (s *Service) needsStandby(now time.Duration) bool {
	access := s.config.Endpoint.GetAccessEstimate()
	return !s.directory.usesNeighbors &&
		(access.IsSlow() || s.directory.isListed && access.IsRelay || !s.isDue(now, s.standby.exposedUntil) || s.hasLongPath())
}

// hasLongPath reports whether the witnesses and all neighbors are at least overlay.StandbyRoundTrip away.
func (s *Service) hasLongPath() bool {
	if s.polling.roundTrip < overlay.StandbyRoundTrip {
		return false
	}
	for l := range s.config.Endpoint.Links() {
		if l.MinRoundTrip() < overlay.StandbyRoundTrip && s.config.Overlay.IsNeighbor(l) {
			return false
		}
	}
	return true
}

// scheduleStandby returns when links may be opened. Dead witnesses and missing headers cause no attempts.
func (s *Service) scheduleStandby(now time.Duration) time.Duration {
	b := &s.standby
	switch busyUntil := s.config.Witnesses.GetBusyTime(); {
	case now < busyUntil && !s.config.Endpoint.GetAccessEstimate().IsSlow(): // Its neighbors may have just started too.
		return busyUntil
	case now < max(b.exposedUntil, b.weakenedUntil) && now < s.findNewestIssueTime(now)+MaxCurrentAge:
		return now
	case !s.GetStatus(now).IsCurrent || s.config.Endpoint.IsRecoveringFromFade():
		b.openAt = wire.Never
	case b.openAt == wire.Never:
		b.openAt = now + time.Duration(s.config.Random.Int64N(int64(maxStandbyDelay)))
	}
	return b.openAt
}

// openStandbyLinks uses the links that exist, and dials further witnesses until count links are in use or awaited.
func (s *Service) openStandbyLinks(now time.Duration, count int) {
	rankCandidate := func(w *stream) int {
		switch {
		case w.Link != nil:
			return -2
		case now < w.standby.awaitedUntil:
			return -1
		}
		return w.standby.attemptCount
	}
	candidates := slices.Clone(s.streams)
	slices.SortStableFunc(candidates, func(a, b *stream) int {
		return cmp.Or(cmp.Compare(a.faultedAt, b.faultedAt), cmp.Compare(rankCandidate(a), rankCandidate(b)))
	})
	mayDial := s.isDue(now, s.scheduleStandby(now))
	for _, w := range candidates {
		isAvailable := mayDial || w.Link != nil && w.faultedAt == wire.Past
		if count > 0 && !w.isStandby() && isAvailable && s.isCredible(w) && s.acquireStandby(now, w) {
			count--
		}
	}
}

// acquireStandby takes the next step toward a standby link to w, and reports false if w has to wait for its backoff.
func (s *Service) acquireStandby(now time.Duration, w *stream) bool {
	b, timeout := &w.standby, 3*s.getTimeout(2*QuerySize)
	switch {
	case w.Link != nil && (!b.isRefused || now >= b.retryAt):
		*b = standbyLink{link: w.Link, expectedSince: wire.Never, attemptCount: b.attemptCount, awaitedUntil: now, retryAt: b.retryAt}
		s.requestNotices(w)
	case !s.isDue(now, b.awaitedUntil):
	case !s.isDue(now, b.retryAt):
		return false
	default:
		b.awaitedUntil, b.retryAt, b.isRefused = now+timeout, now+2*timeout, false
		if s.wakeAt(b.awaitedUntil); s.openVisit(now, w) {
			b.attemptCount = min(b.attemptCount+1, maxAttemptCount)
			b.retryAt = now + wire.AddJitter(s.config.Random, min(timeout<<b.attemptCount, s.getMaxPause()))
		}
	}
	return true
}

// requestNotices does so once on the standby link of w, as soon as that carries no offers.
func (s *Service) requestNotices(w *stream) {
	if !w.standby.isRequested && !s.config.Overlay.CarriesBroadcast(w.Link) {
		w.standby.isRequested = true
		w.Link.Send(link.Message{Kind: KindStandby, Copies: 1})
	}
}

func (s *Service) handleStandbyRefusal(now time.Duration, l *link.Link) {
	if w := s.findStandby(l); w != nil {
		w.standby.link, w.standby.isRefused = nil, true
		// It may have just started, and underestimate its uplink, whatever it has last claimed on l.
		w.standby.attemptCount = min(w.standby.attemptCount+1, maxAttemptCount)
		w.standby.retryAt = now + wire.AddJitter(s.config.Random, min(s.getMaxPause(), maxStandbyDelay<<w.standby.attemptCount))
		s.wakeAt(now)
	}
}

// expectNotices follows the arrival of a new order, or with a prefix of 0, the end of the proofs during a burst.
func (s *Service) expectNotices(now time.Duration, prefix uint64) {
	for _, w := range s.streams {
		if w.isStandby() && w.findNamedOrder(prefix) == nil {
			w.standby.expectedSince = min(w.standby.expectedSince, now)
		}
		if w.isStandby() && w.standby.isRequested && s.config.Transfer.IsSubscribed(w.Link) { // No neighbor pushes better.
			s.markExposed(now)
		}
	}
}

// testStandby probes a link that should have named an order. Nothing else would show that its witness has died.
func (s *Service) testStandby(now time.Duration, w *stream) {
	b := &w.standby
	if b.isWithholding = s.config.Transfer.IsWithholding(w.Link); b.isWithholding {
		w.faultedAt = now
	}
	if b.expectedSince == wire.Never || w.Link.LastHeard() >= b.expectedSince {
		b.expectedSince, b.isProbed, b.isSilent = wire.Never, false, false
		return
	}
	timeout := s.getTimeout(0)
	probeAt := b.expectedSince + computeNoticePeriod(s.config.Endpoint.GetAccessEstimate().Downlink) + timeout/2
	if s.isDue(now, probeAt) && !b.isProbed {
		b.isProbed = true
		w.Link.Probe()
	}
	// One probe in three is lost by chance. After a lone order, a metered peer waits until the link is unresponsive.
	b.isSilent = !s.isSavingBytes(now) && s.isDue(now, probeAt+max(timeout*3/2, minProbeTimeout))
}

// isSavingBytes reports whether this peer is metered, and has had at most one order in dormancyDelay.
func (s *Service) isSavingBytes(now time.Duration) bool {
	return s.config.Endpoint.GetAccessEstimate().IsMetered && len(s.listRecentPrefixes(now-dormancyDelay)) <= 1
}
