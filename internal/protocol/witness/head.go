package witness

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
)

// maxHeadRetryDelay is the longest delay between two attempts to reach a witness while delivery waits for its head.
const maxHeadRetryDelay = time.Second

// GetWitnessContact describes the links to witnesses, and the answers of their addresses from since on.
func (s *Service) GetWitnessContact(since time.Duration) chain.WitnessContact {
	contacts, usesNeighbors := s.ListContacts()
	if usesNeighbors {
		return chain.WitnessContact{}
	}
	bootstrap, _ := s.config.Overlay.ListContacts()
	isListed := slices.ContainsFunc(bootstrap, func(c overlay.Contact) bool { return c.IsOwn })
	result := chain.WitnessContact{IsConfigured: true, IsListed: isListed, WitnessCount: s.contacts.count()}
	for _, c := range contacts {
		if c.Link != nil && !slices.Contains(result.Links, c.Link) {
			result.Links = append(result.Links, c.Link)
		}
		result.HasPong = result.HasPong || s.config.Overlay.HasPongSince(c.Address, since)
	}
	return result
}

func (s *Service) needsHead() bool {
	isAwaiting, _ := s.config.Chain.IsAwaitingWitness()
	return isAwaiting
}

// advanceHeadComparison keeps links to witnesses open until one has stated its chain head, which the handshake carries.
func (s *Service) advanceHeadComparison(now time.Duration) {
	if isAwaiting, startedAt := s.config.Chain.IsAwaitingWitness(); isAwaiting {
		// A neighbor on the LAN lowers the overlay's estimate until every dial of a distant witness times out.
		s.config.Overlay.RaiseRoundTrip(s.config.Chain.GetWitnessRoundTrip())
		s.acquireWitnesses(now, demand{count: 1, progressAt: startedAt, maxRetryDelay: maxHeadRetryDelay, isEligible: func(*contact) bool { return true }})
		s.wakeAt(now + maxHeadRetryDelay)
	}
}
