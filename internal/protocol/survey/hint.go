package survey

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// hintDelay after its first poll, a leaf tells up to maxHintCount random relays of a survey, if they have not polled it.
	// A relay with an honest relay as a neighbor has joined by then.
	hintDelay    = lateJoinTime + 2*minRoundInterval
	maxHintCount = 4
)

// hints lets a survey reach a relay whose only honest neighbors are leaves.
type hints struct {
	// hintAt is 0 before the first poll, and wire.Never once the hints are sent.
	hintAt                       time.Duration
	pollerSerials, hintedSerials []uint32
	// isRequested means that a hinted relay has asked for a round, so this leaf forwards the survey.
	isRequested bool
}

func (s *Surveyor) scheduleHints(now time.Duration, survey *leafSurvey, poller *link.Link) {
	if serial := poller.Certificate().Serial; !slices.Contains(survey.pollerSerials, serial) {
		survey.pollerSerials = appendBounded(survey.pollerSerials, serial, maxRecipientCount)
	}
	if survey.hintAt == 0 {
		survey.hintAt = now + hintDelay
		s.hintAt = min(s.hintAt, survey.hintAt)
	}
}

func (s *Surveyor) sendDueHints(now time.Duration) {
	s.hintAt = wire.Never
	for _, survey := range s.leafSurveys {
		if survey.hintAt == 0 {
			continue
		} else if now >= survey.hintAt {
			s.sendHints(survey)
		}
		s.hintAt = min(s.hintAt, survey.hintAt)
	}
}

func (s *Surveyor) sendHints(survey *leafSurvey) {
	survey.hintAt = wire.Never
	relays := slices.DeleteFunc(slices.Collect(s.listNeighbors()), func(l *link.Link) bool {
		return !l.GetRemoteAccess().IsRelay || slices.Contains(survey.pollerSerials, l.Certificate().Serial)
	})
	message := link.Message{Kind: KindHint, Body: encodeNonce(survey.nonce), Unacknowledged: true}
	for _, index := range s.config.Random.Perm(len(relays))[:min(len(relays), maxHintCount)] {
		message.Copies = maxHintCount/min(len(relays), maxHintCount) - 1 // Fewer relays share the same number of packets.
		for message.Copies > 0 && survey.wireBytes+len(relays)*computeSentSize(relays[index], message) > maxCarrierBytes {
			message.Copies--
		}
		if size := computeSentSize(relays[index], message); survey.wireBytes+size <= maxCarrierBytes {
			survey.wireBytes, survey.hintedSerials = survey.wireBytes+size, append(survey.hintedSerials, relays[index].Certificate().Serial)
			s.sendMessage(relays[index], message)
		}
	}
}

// handleHint ignores a known survey, for which the leaf would otherwise count as a route.
func (s *Surveyor) handleHint(now time.Duration, l *link.Link, nonce uint64) {
	if s.findRecord(nonce) == nil && s.getAccess().IsRelay {
		s.handleOffer(now, l, nonce, 0)
	}
}

// handleHintedFetch joins the survey through its pollers. Its first round is then announced to l.
func (s *Surveyor) handleHintedFetch(now time.Duration, l *link.Link, nonce uint64) {
	index := slices.IndexFunc(s.leafSurveys, func(survey *leafSurvey) bool {
		return survey.nonce == nonce && !survey.isRequested && slices.Contains(survey.hintedSerials, l.Certificate().Serial)
	})
	if index < 0 {
		return
	}
	survey := s.leafSurveys[index]
	survey.isRequested = true
	for neighbor := range s.listNeighbors() {
		if slices.Contains(survey.pollerSerials, neighbor.Certificate().Serial) {
			s.handleOffer(now, neighbor, nonce, 0)
		}
	}
}

func (s *Surveyor) isForwardingOnRequest(nonce uint64) bool {
	return slices.ContainsFunc(s.leafSurveys, func(survey *leafSurvey) bool { return survey.nonce == nonce && survey.isRequested })
}
