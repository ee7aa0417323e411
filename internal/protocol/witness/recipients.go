package witness

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
)

// SetRecipients names the witnesses of other devices that need this peer's heads. The overlay must have their addresses among
// its bootstrap peers. They get no tokens: a station may join their group later, so such a copy could not confirm its start.
func (s *Service) SetRecipients(now time.Duration, list []Candidate) {
	previous := s.recipients
	s.recipients = nil
	for _, update := range list {
		index := slices.IndexFunc(previous, func(c *candidate) bool {
			return c.Fingerprint == update.Fingerprint && slices.Equal(c.Addresses, update.Addresses)
		})
		if index >= 0 {
			s.recipients = append(s.recipients, previous[index])
		} else {
			s.recipients = append(s.recipients, &candidate{Candidate: update})
		}
		s.wakeAt(now)
	}
}

func (s *Service) advanceRecipients(now time.Duration) {
	if len(s.recipients) == 0 {
		return
	} else if !s.CanServe() { // This peer's own copy is incomplete.
		s.wakeAt(now + handoverPollInterval)
		return
	}
	configured, _ := s.config.Overlay.ListContacts()
	for _, c := range s.recipients {
		if s.findCandidateLink(c, configured); !c.handover.hasHeads {
			s.advanceRecipient(now, c)
		}
	}
}

func (s *Service) advanceRecipient(now time.Duration, c *candidate) {
	h, comparer, maxDelay := &c.handover, s.config.Heads, s.getMoveRetryDelay()
	// One of this peer's own witnesses compares the heads routinely, and its link may carry the comparison of a fence.
	isOwnWitness := c.link != nil && s.contacts.findByLink(c.link) != nil
	isComparing := c.link != nil && h.comparedLink == c.link
	retryAt := c.attempts.getRetryTime(maxDelay)
	switch {
	case isOwnWitness || isComparing && comparer.HasRemoteAllHeads(c.link):
		h.hasHeads = true
		comparer.RequestComparison() // That with a recipient must not postpone the next one with a witness.
		s.config.OnHandedOver(c.Fingerprint)
		return
	case isComparing && comparer.IsBusy(now, c.link):
	case now < retryAt:
		s.wakeAt(retryAt)
		if retryAt >= now+candidateLinkRetention {
			return
		}
	case c.link == nil:
		for _, address := range c.Addresses {
			s.config.Overlay.VisitContact(now, address)
		}
		c.attempts.addFailure(now, s.config.Random, 2, maxDelay)
	default:
		// Only a peer that has been named as a witness keeps the heads of all targets.
		request := starts.Request{Nonce: s.config.Random.Uint64(), IsNamed: true}
		s.send(c.link, link.Message{Kind: starts.KindRequest, Body: request.Encode(), Unacknowledged: true})
		h.comparedLink = c.link
		comparer.Compare(now, c.link, comparer.GetRoutineScope(now, true))
		c.attempts.addFailure(now, s.config.Random, 2, maxDelay)
	}
	c.keptUntil = now + candidateLinkRetention
	s.wakeAt(now + handoverPollInterval)
}
