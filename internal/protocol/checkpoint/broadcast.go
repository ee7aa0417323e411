package checkpoint

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// In a radio cell, the base broadcasts the proofs that it has satisfied, and the stations subscribe to nothing.

const (
	// maxCellPollDelay spreads the queries of a cell whose base has stopped bringing proofs.
	maxCellPollDelay = 15 * time.Second
	// After maxAnchorRoundCount queries, proofs that a station still cannot use count against its base.
	maxAnchorRoundCount = 12
	// cellIntroductionPause separates a station's first queries to the witnesses that its base does not follow.
	cellIntroductionPause = 5 * time.Minute
)

// cellState is the state of a base or a station.
type cellState struct {
	// followed is the witness whose proofs a base broadcasts.
	followed *stream
	// isInFallback lets a station fetch from its witnesses.
	isInFallback bool
	// lacksAnchor selects the witnesses that may have signed a proof which a station could not use at unusableAt, or is nil.
	lacksAnchor          func(*stream) bool
	unusableAt, anchorAt time.Duration
	anchorRounds         rounds
}

// SelectBroadcastProof returns a recent satisfied proof of another witness. It keeps to one witness, whose ticks then suffice.
func (s *Service) SelectBroadcastProof(now time.Duration) (proof Proof, hasProof bool) {
	const tolerance = 3 * SlotDuration
	var best *stream
	bestScore := now - MaxCurrentAge
	for _, w := range s.streams {
		score := w.getIssueTime(w.satisfied)
		if w == s.cell.followed {
			score += tolerance
		}
		if score > bestScore {
			best, bestScore = w, score
		}
	}
	if s.cell.followed = best; best == nil {
		return Proof{}, false
	}
	return best.satisfied, true
}

// HandleBroadcast takes a proof or a tick that base has broadcast, and ignores other kinds. A proof by the base itself
// does not count, since it would let one peer hide an order.
func (s *Service) HandleBroadcast(now time.Duration, base *record.Certificate, kind wire.Kind, body []byte) error {
	s.CheckWallClock(now)
	resolve := s.resolveProof
	if kind == KindTick {
		resolve = s.resolveTick
	} else if kind != KindProof {
		return nil
	}
	w, proof, err := resolve(body)
	switch {
	case w == nil && kind == KindProof && err == nil: // It may be by a witness whose certificate this peer lacks.
		s.seekAnchor(now, func(w *stream) bool { return w.certificate == nil })
	case w == nil || witness.IsSameDevice(w.certificate, base):
	case !w.isAnchored || w.run != proof.Run || w.getIssueTime(proof) > now+SlotDuration/2:
		s.seekAnchor(now, func(other *stream) bool { return other == w })
	default:
		s.addProof(now, w, proof)
		if issuedAt := min(w.getIssueTime(proof), now); issuedAt > s.feed.relayedAt {
			s.feed.source, s.feed.relayedAt, s.cell.anchorRounds, s.cell.lacksAnchor = w, issuedAt, rounds{}, nil
		}
	}
	return err
}

// seekAnchor makes a station query the witnesses that lacksAnchor selects, until a broadcast proof is of use again.
func (s *Service) seekAnchor(now time.Duration, lacksAnchor func(*stream) bool) {
	if c := &s.cell; slices.ContainsFunc(s.streams, lacksAnchor) {
		if c.lacksAnchor == nil && c.anchorRounds.count == 0 {
			c.anchorAt = now + time.Duration(s.config.Random.Int64N(int64(maxCellPollDelay/2)))
		}
		c.lacksAnchor, c.unusableAt = lacksAnchor, now
		s.wakeAt(now)
	}
}

// IsAwaitingAnchor reports whether a station cannot date the proofs of its base yet, through no fault of that base.
func (s *Service) IsAwaitingAnchor(now time.Duration) bool {
	return s.cell.lacksAnchor != nil && now < s.cell.unusableAt+MaxCurrentAge && s.cell.anchorRounds.count < maxAnchorRoundCount
}

// IsCurrentByBroadcast reports whether the peer is current, and its base has brought a proof that could make it so.
func (s *Service) IsCurrentByBroadcast(now time.Duration) bool {
	return now <= s.feed.relayedAt+MaxCurrentAge && s.GetStatus(now).IsCurrent
}

// FindNewestProofTime returns when the newest known proof was issued, or wire.Past.
func (s *Service) FindNewestProofTime(now time.Duration) time.Duration {
	return s.findNewestIssueTime(now)
}

// HasUnsatisfiedProof reports whether a proof has lacked something for timeout, counted from since at the earliest.
func (s *Service) HasUnsatisfiedProof(now, since, timeout time.Duration) bool {
	return slices.ContainsFunc(s.streams, func(w *stream) bool {
		return len(w.pending) > 0 && now > max(w.pending[0].receivedAt, since)+timeout
	})
}

// SetCellFallback says whether a station fetches from its witnesses what their proofs cover.
func (s *Service) SetCellFallback(now time.Duration, isInFallback bool) {
	if s.cell.isInFallback != isInFallback {
		s.cell.isInFallback = isInFallback
		s.wakeAt(now)
	}
}

// handleStationTimer replaces the questions to neighbors. A station asks a witness only for its anchors and audits,
// and once it is no longer current.
func (s *Service) handleStationTimer(now time.Duration) {
	s.isQuiet = now > s.connectedAt+dormancyDelay && !s.hasAcceptedSince(now-dormancyDelay)
	c := &s.cell
	if c.lacksAnchor != nil && now < c.unusableAt+MaxCurrentAge && slices.ContainsFunc(s.streams, c.lacksAnchor) {
		if s.isDue(now, max(c.anchorAt, s.config.Overlay.GetAirTime(now))) && s.startRound(now, &c.anchorRounds, 2*SlotDuration) {
			s.sendQuery(now, s.selectWitness(c.lacksAnchor))
			c.lacksAnchor = func(*stream) bool { return false } // The next broadcast shows whether that has helped.
		}
	} else if s.isDue(now, s.config.Overlay.GetAirTime(now)) {
		s.pollWitnesses(now)
	}
	if s.cell.isInFallback && s.isDue(now, s.config.Overlay.GetAirTime(now)) {
		s.escape(now)
	}
}

// getStationPollAge returns the age of the newest proof at which a station asks a witness. It differs between stations.
func (s *Service) getStationPollAge() time.Duration {
	return MaxCurrentAge + SlotDuration + maxCellPollDelay*time.Duration(s.config.Certificate.DeviceKey[0])/256
}
