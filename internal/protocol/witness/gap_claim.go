package witness

import (
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/knowntime"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// gapClaimTimeout without a further refuting answer ends the suspension, and the sessions are discarded.
const gapClaimTimeout = 10 * time.Second

// gapClaim is a neighbor's answer to the probe that may show a resumed snapshot. Anyone can become a neighbor, so the
// earlier sessions are only suspended until the witnesses confirm or refute it.
//
// No packet on such a session can refute it: the remote peer may have been resumed too, or have kept the session.
type gapClaim struct {
	// resumedBy is known to be after the gap, so the links that were opened from then on are unaffected.
	resumedBy, receivedAt time.Duration
	// earlierTime was the known time at receivedAt.
	earlierTime decision.Time
	// hasOwnStep means that the device's own clocks have shown a gap too.
	hasOwnStep bool
	// refutingKeys are those of the witnesses whose clocks have agreed with earlierTime since receivedAt.
	refutingKeys []linkKey
	// expiresAt is gapClaimTimeout after receivedAt, or after the latest addition to refutingKeys.
	expiresAt time.Duration
}

// stopEarlierSessions ends the use of the nonces that a snapshot may contain. claim is nil if no neighbor has shown the gap.
func (s *Service) stopEarlierSessions(now time.Duration, claim *gapClaim) {
	endpoint := s.config.Endpoint
	s.endGapClaim(false)
	switch {
	case claim == nil:
		endpoint.DiscardSessions(now, wire.Never)
	case claim.hasOwnStep || s.contacts.usesNeighbors() || s.config.Overlay.IsConfined(): // The last two ask over their links.
		endpoint.DiscardSessions(now, claim.resumedBy)
	default:
		// A question to a witness would wait in its suspended link.
		endpoint.SuspendSessions(now, claim.resumedBy, func(l *link.Link) bool { return s.contacts.findByLink(l) == nil })
		s.start.gapClaim, claim.expiresAt = claim, now+gapClaimTimeout
	}
}

// compareGapClaim takes the clock that w has read between readAfter and now.
// A refutation needs a majority of the witnesses, since one may have been resumed with this machine.
func (s *Service) compareGapClaim(now time.Duration, w *contact, readAfter time.Duration, wallTime uint64) {
	claim := s.start.gapClaim
	if claim == nil || readAfter < claim.receivedAt || readAfter > now {
		return
	}
	reading, tolerance := int64(min(wallTime, math.MaxInt64)), knowntime.Tolerance.Milliseconds()
	minElapsed, maxElapsed := (readAfter - claim.receivedAt).Milliseconds(), (now - claim.receivedAt).Milliseconds()
	switch {
	case reading > claim.earlierTime.Latest+maxElapsed+tolerance:
		s.endGapClaim(false)
	case reading > claim.earlierTime.Latest+minElapsed+tolerance: // The round trip may or may not explain the lead.
	case reading >= claim.earlierTime.Earliest+minElapsed-tolerance && !slices.Contains(claim.refutingKeys, w.key):
		claim.refutingKeys, claim.expiresAt = append(claim.refutingKeys, w.key), now+gapClaimTimeout
		if len(claim.refutingKeys) >= fence.CountMajority(s.contacts.count()) {
			s.endGapClaim(true)
		}
	}
}

func (s *Service) advanceGapClaim(now time.Duration) {
	switch claim := s.start.gapClaim; {
	case claim == nil:
	case now >= claim.expiresAt || s.contacts.usesNeighbors():
		s.endGapClaim(false)
	default:
		s.wakeAt(claim.expiresAt)
	}
}

func (s *Service) endGapClaim(isRefuted bool) {
	if s.start.gapClaim != nil {
		s.start.gapClaim = nil
		s.config.Endpoint.EndSuspension(isRefuted)
		s.config.Logger.Info("checked a neighbor's clock that was ahead", "are_sessions_kept", isRefuted)
	}
}
