package survey

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// A leaf tells relays of a survey by hints, and forwards it only if one of them then asks for a round.
const (
	// hintDelay after its first poll, a leaf tells up to maxHintCount random relays, if they have not polled it.
	// A relay with an honest relay as a neighbor has joined by then. Up to half as many hints are acknowledged.
	hintDelay    = lateJoinTime + 2*minRoundInterval
	maxHintCount = 4
	// A relay that seems to depend on the leaf is told at once, and again after dependenceDelay. It may only then have
	// shown its need, by fetching the surveyed order.
	dependenceDelay = 8 * time.Second
	// Such a relay keeps the hint, and checks every standbyInterval whether it needs the leaf.
	standbyInterval = 2 * minRoundInterval
	flagStandby     = 1
)

// hints is the part of a leafSurvey that lets a survey reach a relay whose only honest neighbors are leaves.
type hints struct {
	// hintAt is 0 before the first poll, and wire.Never once the random hints are sent.
	// dependenceAt is the time of the next search for dependent relays, or 0.
	hintAt, dependenceAt time.Duration
	// sourceSerials lists the neighbors that have shown that they take part in the survey.
	sourceSerials, hintedSerials, dependentSerials []uint32
	// isRequested means that a hinted relay has asked for a round, so this leaf forwards the survey.
	isRequested bool
}

func containsLink(serials []uint32, l *link.Link) bool {
	return slices.Contains(serials, l.Certificate().Serial)
}

func appendLink(serials []uint32, l *link.Link) []uint32 {
	if containsLink(serials, l) {
		return serials
	}
	return appendBounded(serials, l.Certificate().Serial, maxRecipientCount)
}

// recordSource follows a poll or an announcement at a leaf that does not forward the survey.
func (s *Surveyor) recordSource(now time.Duration, survey *leafSurvey, source *link.Link) {
	if survey.sourceSerials = appendLink(survey.sourceSerials, source); survey.dependenceAt == 0 {
		survey.dependenceAt = now + dependenceDelay
		s.leafAt = min(s.leafAt, survey.dependenceAt)
		s.hintDependents(survey)
	}
}

func (s *Surveyor) hintDependents(survey *leafSurvey) {
	for l := range s.listNeighbors() {
		// A sole source has the survey by another path.
		isSoleSource := len(survey.sourceSerials) == 1 && containsLink(survey.sourceSerials, l)
		if s.config.IsNeighbor(l) && l.IsResponsive() && s.config.MayBeOnlyPath(l) && !isSoleSource && !containsLink(survey.dependentSerials, l) {
			survey.dependentSerials, survey.hintedSerials = appendLink(survey.dependentSerials, l), appendLink(survey.hintedSerials, l)
			s.sendMessage(l, link.Message{Kind: KindHint, Body: append(encodeNonce(survey.nonce), flagStandby)})
		}
	}
}

// sendDueHints returns the time of the next call.
func (s *Surveyor) sendDueHints(now time.Duration, survey *leafSurvey) time.Duration {
	if survey.dependenceAt != 0 && now >= survey.dependenceAt {
		survey.dependenceAt = 0
		if s.hintDependents(survey); s.isForwarder() { // It may have become one since the last poll.
			s.joinSurvey(now, survey)
		}
	}
	if survey.hintAt != 0 && now >= survey.hintAt {
		survey.hintAt = wire.Never
		relays := slices.DeleteFunc(slices.Collect(s.listNeighbors()), func(l *link.Link) bool {
			return !l.GetRemoteAccess().IsRelay || containsLink(survey.sourceSerials, l) || containsLink(survey.hintedSerials, l)
		})
		message := link.Message{Kind: KindHint, Body: encodeNonce(survey.nonce), Unacknowledged: len(relays) > maxHintCount/2}
		for _, index := range s.config.Random.Perm(len(relays))[:min(len(relays), maxHintCount)] {
			if size := relays[index].ComputeWireSize(len(message.Body)); survey.wireBytes+size <= maxCarrierBytes {
				survey.wireBytes, survey.hintedSerials = survey.wireBytes+size, appendLink(survey.hintedSerials, relays[index])
				s.sendMessage(relays[index], message)
			}
		}
	}
	return min(cmp.Or(survey.dependenceAt, wire.Never), cmp.Or(survey.hintAt, wire.Never))
}

// standby is a hint that a relay keeps, because its other paths may fail.
type standby struct {
	nonce   uint64
	checkAt time.Duration
}

// handleHint makes no offer of a known survey, for which the leaf would otherwise count as a route.
func (s *Surveyor) handleHint(now time.Duration, l *link.Link, nonce uint64, isStandby bool) {
	switch {
	case !s.getAccess().IsRelay:
	case s.findRecord(nonce) == nil:
		s.handleOffer(now, l, nonce, 0)
	case isStandby:
		state := s.getLinkState(l)
		state.standbys = appendBounded(state.standbys, standby{nonce, now + standbyInterval/2}, maxSessionCount)
		s.leafAt = min(s.leafAt, now+standbyInterval/2)
	}
}

// reviewStandbys asks a leaf to forward a survey if this relay's rounds have stopped, or its receipts do not arrive.
// It returns the time of the next call.
func (s *Surveyor) reviewStandbys(now time.Duration, l *link.Link, state *linkState) time.Duration {
	nextAt := wire.Never
	var kept []standby
	for _, held := range state.standbys {
		current := s.findSession(held.nonce)
		switch {
		case now < held.checkAt:
		case current == nil:
			continue
		case len(current.pending) > 0 && (current.feedbackTime == 0 || current.hasLostReceipts || now-current.roundAt > maxRoundInterval):
			s.sendMessage(l, link.Message{Kind: KindFetch, Body: encodeNonce(held.nonce)})
			continue
		default:
			held.checkAt = now + standbyInterval
		}
		kept, nextAt = append(kept, held), min(nextAt, held.checkAt)
	}
	state.standbys = kept
	return nextAt
}

// handleHintedFetch joins the survey. Its first round is then announced to l.
func (s *Surveyor) handleHintedFetch(now time.Duration, l *link.Link, nonce uint64) {
	if survey := s.findLeafSurvey(nonce); survey != nil && !survey.isRequested && containsLink(survey.hintedSerials, l) {
		survey.isRequested = true
		s.joinSurvey(now, survey)
	}
}

func (s *Surveyor) joinSurvey(now time.Duration, survey *leafSurvey) {
	for l := range s.listNeighbors() {
		if containsLink(survey.sourceSerials, l) {
			s.handleOffer(now, l, survey.nonce, 0)
		}
	}
}

// isForwarding reports whether this peer fetches the rounds of a survey.
func (s *Surveyor) isForwarding(nonce uint64) bool {
	survey := s.findLeafSurvey(nonce)
	return survey != nil && survey.isRequested || s.isForwarder()
}
