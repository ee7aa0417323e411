package chain

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// After each request that a link does not fill, its delay doubles from minAmendmentRetryDelay to maxPageRetryDelay.
const minAmendmentRetryDelay = 5 * time.Second

// amendmentSource is a link's position in the queue of links that have offered amendments. Small amendments come
// from every link at once, so that no link can delay a revocation. The others are fetched one at a time.
type amendmentSource struct {
	hasOffer          bool
	askAt, retryDelay time.Duration
}

func (a *amendmentSource) postpone(now time.Duration) {
	a.retryDelay = min(max(2*a.retryDelay, minAmendmentRetryDelay), maxPageRetryDelay)
	a.hasOffer, a.askAt = true, now+a.retryDelay
}

// requestAmendments asks a link once for each head that it announces, if that has amendments that this peer
// may lack. It waits while the chain is in doubt, since removed keys could have signed them.
func (s *Synchronizer) requestAmendments(l *link.Link, state *linkState) {
	if !state.needsAmendments || state.isBlocked || s.IsDeliveryHeld() {
		return
	}
	state.needsAmendments = s.hasOtherAmendments(state) &&
		!l.Send(link.Message{Kind: KindAmendmentRequest, Priority: link.PriorityControl, Body: s.amendments.encodePrefixes(state.head)})
	if state.needsAmendments {
		s.scheduleAt(s.now + minAmendmentRetryDelay)
	}
}

func (s *Synchronizer) hasOtherAmendments(state *linkState) bool {
	return state.head.Generation == s.chain.Generation() && state.head.AmendmentCount > 0 && state.head.AmendmentDigest != s.amendments.digest
}

// fetchOfferedAmendment keeps one KindAmendmentFetch outstanding, at the link that has waited longest.
func (s *Synchronizer) fetchOfferedAmendment() {
	fetch := &s.amendmentFetch
	if fetch.source != nil && s.now >= fetch.expiresAt {
		s.links.Get(fetch.source).amendmentSource.postpone(s.now)
		fetch.source = nil
	}
	if fetch.source != nil {
		s.scheduleAt(fetch.expiresAt)
		return
	}
	var source *link.Link
	askAt := wire.Never
	for l, state := range s.active.All() {
		if candidate := state.amendmentSource; candidate.hasOffer && candidate.askAt < askAt && !state.isBlocked && s.hasOtherAmendments(state) {
			source, askAt = l, candidate.askAt
		}
	}
	if s.now < askAt {
		s.scheduleAt(askAt)
	} else if !s.IsDeliveryHeld() {
		s.links.Get(source).amendmentSource.hasOffer = false
		source.Send(link.Message{Kind: KindAmendmentFetch, Priority: link.PriorityControl, Body: s.amendments.encodePrefixes(s.links.Get(source).head)})
		fetch.source, fetch.expiresAt = source, s.now+s.estimateResponseTime(source, maxResponseSize)+responseDuration
		s.scheduleAt(fetch.expiresAt)
	}
}

// IsAwaitingAmendments reports whether a link claims more amendments than this peer holds. They are requested
// only once delivery is no longer held. The claim is unproven, so it counts only for comparisonTimeout from then.
func (s *Synchronizer) IsAwaitingAmendments(now time.Duration) bool {
	if now >= s.heldAt+comparisonTimeout {
		return false
	}
	for _, state := range s.active.All() {
		if !state.isBlocked && s.claimsMoreAmendments(state) {
			return true
		}
	}
	return false
}

func (s *Synchronizer) claimsMoreAmendments(state *linkState) bool {
	return s.LacksAmendmentsOf(state.head)
}

// LacksAmendmentsOf reports whether head claims more amendments of the current generation than this peer holds.
func (s *Synchronizer) LacksAmendmentsOf(head Head) bool {
	return head.Generation == s.chain.Generation() && head.AmendmentCount > len(s.amendments.current)
}

// LacksAmendmentsOfLink is LacksAmendmentsOf for the head of the remote peer of l.
func (s *Synchronizer) LacksAmendmentsOfLink(l *link.Link) bool {
	state := s.links.Get(l)
	return state != nil && s.claimsMoreAmendments(state)
}

func (a *amendmentSet) encodePrefixes(receiver Head) (encoded []byte) {
	for index, held := range a.current {
		if index == maxAmendmentCount && !receiver.acceptsLongRequests {
			break
		}
		encoded = binary.BigEndian.AppendUint64(encoded, held.prefix)
	}
	return encoded
}

func decodePrefixes(encoded []byte, maxCount int) (prefixes []uint64, err error) {
	if len(encoded)%8 != 0 || len(encoded) > 8*maxCount {
		return nil, fmt.Errorf("%w: list of %d bytes, expected up to %d prefixes of 8", wire.ErrMalformed, len(encoded), maxCount)
	}
	for prefix := range slices.Chunk(encoded, 8) {
		prefixes = append(prefixes, binary.BigEndian.Uint64(prefix))
	}
	return prefixes, nil
}

// listMissingAmendments returns the encoded amendments that a request does not list, revocations first.
func (a *amendmentSet) listMissingAmendments(request []byte) (missing [][]byte, err error) {
	known, err := decodePrefixes(request, receivedLimitFactor*maxAmendmentCount)
	var supplements [][]byte
	for _, held := range a.current {
		switch {
		case err != nil || slices.Contains(known, held.prefix):
		case isSupplement(held.SignedAmendment):
			supplements = append(supplements, held.Encode())
		default:
			missing = append(missing, held.Encode())
		}
	}
	return append(missing, supplements...), err
}

// serveAmendments sends the small amendments that the link lacks, and offers the rest.
func (s *Synchronizer) serveAmendments(l *link.Link, state *linkState, body []byte) error {
	missing, err := s.amendments.listMissingAmendments(body)
	sentSize, hasRemainder := 0, false
	for _, encoded := range missing {
		if len(encoded) <= maxUnpacedSize && sentSize < maxResponseSize && state.servingBudget.Take(s.now, float64(len(encoded))) &&
			l.Send(link.Message{Kind: KindAmendment, Priority: link.PriorityControl, Body: encoded}) {
			sentSize += len(encoded)
		} else {
			hasRemainder = true
		}
	}
	if hasRemainder {
		l.Send(link.Message{Kind: KindAmendmentOffer, Priority: link.PriorityControl})
	}
	return err
}

// serveOfferedAmendment sends one amendment that the link lacks, or an empty answer. Over budget, it does not answer.
func (s *Synchronizer) serveOfferedAmendment(l *link.Link, state *linkState, body []byte) error {
	missing, err := s.amendments.listMissingAmendments(body)
	switch {
	case err != nil:
	case len(missing) == 0:
		l.Send(link.Message{Kind: KindFetchedAmendment, Priority: link.PriorityControl})
	case state.servingBudget.Take(s.now, float64(len(missing[0]))):
		l.Send(link.Message{Kind: KindFetchedAmendment, Priority: link.PriorityCatchUp, Body: missing[0]})
	}
	return err
}

func (s *Synchronizer) handleAmendment(state *linkState, body []byte) error {
	if state.isBlocked || s.IsDeliveryHeld() {
		state.needsAmendments = true
		return nil
	}
	previousDigest := s.amendments.revocationDigest
	_, err := s.acceptAmendment(body, false)
	if s.amendments.revocationDigest != previousDigest {
		state.claimedAt = s.now
	}
	return err
}

func (s *Synchronizer) handleAmendmentOffer(source *amendmentSource) {
	if !source.hasOffer {
		source.hasOffer, source.askAt = true, max(source.askAt, s.now)
	}
}

// handleFetchedAmendment also accepts late answers. A link that supplies a new amendment keeps its position in the queue.
func (s *Synchronizer) handleFetchedAmendment(l *link.Link, state *linkState, body []byte) error {
	if s.amendmentFetch.source == l {
		s.amendmentFetch.source = nil
	}
	if len(body) == 0 {
		return nil
	}
	previousCount := len(s.amendments.current)
	err := s.handleAmendment(state, body)
	if source := &state.amendmentSource; len(s.amendments.current) > previousCount {
		*source = amendmentSource{hasOffer: true, askAt: min(source.askAt, s.now)}
	} else {
		source.postpone(s.now)
	}
	return err
}

// HasOtherAmendments reports whether the head of l claims other revocations or supplements than this peer holds.
func (s *Synchronizer) HasOtherAmendments(l *link.Link) bool {
	state := s.links.Get(l)
	return state != nil && s.hasOtherAmendments(state)
}
