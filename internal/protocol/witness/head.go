package witness

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
)

// statement is the chain head in the latest datagram of a witness. A link to it replaces that.
type statement struct {
	head                chain.Head
	hasHead             bool
	askedAt, answeredAt time.Duration
	// statedAt is the arrival of the first head of the current comparison.
	statedAt time.Duration
}

// GetWitnessContact describes the links to witnesses, and the answers of their addresses from since on.
func (s *Service) GetWitnessContact(since time.Duration) chain.WitnessContact {
	contacts, entries := s.listConfiguredContacts()
	if len(entries) == 0 {
		return chain.WitnessContact{}
	}
	bootstrap, _ := s.config.Overlay.ListContacts()
	isListed := slices.ContainsFunc(bootstrap, func(c overlay.Contact) bool { return c.IsOwn })
	result := chain.WitnessContact{IsConfigured: true, IsListed: isListed, WitnessCount: s.contacts.count(), IsBusy: s.start.busyUntil > since}
	for _, c := range contacts {
		if c.Link != nil && !slices.Contains(result.Links, c.Link) {
			result.Links = append(result.Links, c.Link)
		}
		result.HasPong = result.HasPong || s.config.Overlay.HasPongSince(c.Address, since)
	}
	for _, w := range s.contacts.list {
		if e := &w.exchange; e.hasHead && e.askedAt >= since {
			result.Statements = append(result.Statements, chain.Statement{Head: e.head, Witness: w.certificate})
		}
	}
	return result
}

// mayLackRevocation reports whether a witness claims an amendment that this peer lacks, which may revoke another witness.
// The claim is unproven, so it counts for fence.MaxWaitTime from the first one of a start.
func (s *Service) mayLackRevocation(now time.Duration) bool {
	st, chain := &s.start, s.config.Chain
	claimsAmendment := func(w *contact) bool {
		if w.Link != nil {
			return chain.LacksAmendmentsOfLink(w.Link)
		}
		return w.exchange.hasHead && chain.LacksAmendmentsOf(w.exchange.head)
	}
	if s.contacts.usesNeighbors() || s.contacts.count() < 2 || !slices.ContainsFunc(s.contacts.list, claimsAmendment) {
		return false
	}
	st.amendmentClaimedAt = min(st.amendmentClaimedAt, now)
	return now < st.amendmentClaimedAt+fence.MaxWaitTime
}

func (s *Service) needsHead() bool {
	isAwaiting, _ := s.config.Chain.IsAwaitingWitness()
	return isAwaiting
}

func (s *Service) lacksStatement(w *contact) bool {
	isAwaiting, startedAt := s.config.Chain.IsAwaitingWitness()
	return isAwaiting && (!w.exchange.hasHead || w.exchange.askedAt < startedAt)
}

func (s *Service) handleStatement(now time.Duration, w *contact, sent *sentRequest, head chain.Head) {
	if e := &w.exchange; w.Link == nil && (!e.hasHead || sent.sentAt >= e.askedAt) {
		if _, startedAt := s.config.Chain.IsAwaitingWitness(); !e.hasHead || e.askedAt < startedAt {
			e.statedAt = now
		}
		e.head, e.hasHead, e.askedAt = head, true, sent.sentAt
		s.config.Chain.HandleStatement(now)
	}
}

// askForHead asks witnesses until one has stated the chain head. It visits one whose head is ahead or has not sufficed,
// since a link brings the rotations, and the head once it is confirmed. While they are busy, the neighbors go first.
func (s *Service) askForHead(now time.Duration) {
	isAwaiting, startedAt := s.config.Chain.IsAwaitingWitness()
	if isAwaiting {
		// A neighbor on the LAN lowers the overlay's estimate until every dial of a distant witness times out.
		s.config.Overlay.RaiseRoundTrip(s.config.Chain.GetWitnessRoundTrip())
		s.selectForQuestion(now, demand{1, startedAt, maxStartRetryDelay, func(*contact) bool { return true }})
		s.wakeAt(now + maxStartRetryDelay)
	}
	for _, w := range s.contacts.list {
		e, visitAt := &w.exchange, now
		switch {
		case !e.hasHead || s.config.Chain.HasAllOf(e.head) && (!isAwaiting || e.askedAt < startedAt):
			continue
		case s.AreWitnessesBusy(now):
			visitAt = e.statedAt + busyTime
		case s.config.Chain.HasAllOf(e.head):
			visitAt = e.statedAt + minEscalationDelay
		}
		if now < visitAt {
			s.wakeAt(visitAt)
		} else {
			s.visit(now, w, s.start.maxRetryDelay)
		}
	}
}
