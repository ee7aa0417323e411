package checkpoint

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// activeLinkCount links of a metered peer keep their NAT mappings at all times.
	activeLinkCount = 6
	// provenLinkCount of those must have offered an order before the others become dormant.
	provenLinkCount = 2
	// dormancyDelay without an order or an outage lets the other links become dormant.
	dormancyDelay = 2 * time.Minute
	// burstOrderCount new orders within burstWindow are a burst.
	burstOrderCount = 3
	burstWindow     = 30 * time.Second
)

// updateDormancy saves a metered peer the keep-alives of its least useful links, for as long as proofs show that
// it misses nothing.
func (s *Service) updateDormancy(now time.Duration) {
	s.isQuiet = now > s.connectedAt+dormancyDelay && !s.hasAcceptedSince(now-dormancyDelay)
	s.isAlert = !s.config.Endpoint.GetAccessEstimate().IsSlow() && len(s.listRecentPrefixes(now-burstWindow)) >= burstOrderCount
	if !s.config.Endpoint.GetAccessEstimate().IsMetered {
		return
	}
	isServed := s.feed.link != nil && s.feed.source != nil && s.feed.rounds.count < unservedRoundCount-1 &&
		len(s.feed.source.pending) == 0
	links := slices.Collect(s.config.Endpoint.Links())
	computeValue := func(l *link.Link) float64 {
		if l == s.feed.link || s.findStandby(l) != nil || s.config.Transfer.IsSubscribed(l) {
			return 2
		}
		return s.config.Transfer.GetOfferRate(l)
	}
	slices.SortStableFunc(links, func(a, b *link.Link) int { return cmp.Compare(computeValue(b), computeValue(a)) })
	allowsDormancy := s.isQuiet && isServed && s.canRelyOn(links[:min(activeLinkCount, len(links))])
	for index, l := range links {
		l.SetDormant(allowsDormancy && index >= activeLinkCount)
	}
}

// canRelyOn reports whether activeLinks can be expected to announce the next order. Before any order, they are a
// random choice that may have no honest neighbor. The standby links of a slow peer name each order.
func (s *Service) canRelyOn(activeLinks []*link.Link) bool {
	if s.config.Endpoint.GetAccessEstimate().IsSlow() {
		return true
	}
	provenCount := 0
	for _, l := range activeLinks {
		if s.config.Transfer.HasOfferedRecentOrder(l) {
			provenCount++
		}
	}
	return provenCount >= provenLinkCount
}
