package witness

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// maxAwaitedCount limits the devices in a refusal, and so the size of a cycle that is detected.
const maxAwaitedCount = 128

func getKeyPrefix(key linkKey) uint64 { return binary.BigEndian.Uint64(key[:]) }

// sendRefusal names the witnesses of this recovering peer, and those for which they wait in turn. The repeated requests
// carry these names around a cycle of peers that wait for each other.
func (s *Service) sendRefusal(now time.Duration, l *link.Link, c *client) {
	if !s.admitListing(now, c, &ListingRequest{}) {
		return
	}
	var awaited []uint64
	for _, w := range s.contacts.list {
		if w.name != "" {
			awaited = append(append(awaited, getKeyPrefix(w.key)), s.recovery.refusals[w.key]...)
		}
	}
	slices.Sort(awaited)
	awaited = slices.Compact(awaited)
	var body []byte
	for _, prefix := range awaited[:min(len(awaited), maxAwaitedCount)] {
		body = binary.BigEndian.AppendUint64(body, prefix)
	}
	c.listingBudget.Charge(now, listingRequestCost)
	s.listingDebtBytes += len(body)
	l.Send(link.Message{Kind: KindRefusal, Body: body, Unacknowledged: true})
}

func (s *Service) handleRefusal(l *link.Link, body []byte) error {
	w := s.contacts.findByLink(l)
	if w == nil || !s.IsRecovering() {
		return nil
	}
	var awaited []uint64
	reader := wire.NewReader(body)
	for reader.Len() > 0 && len(awaited) < maxAwaitedCount {
		awaited = append(awaited, reader.Uint64())
	}
	if s.recovery.refusals == nil {
		s.recovery.refusals = map[linkKey][]uint64{}
	}
	s.recovery.refusals[w.key] = awaited
	return reader.Finish()
}

// isWaitingFor reports whether this peer would have recovered, but for witnesses that wait for the remote end of l.
// A witness that lies about that achieves no more than with an empty listing.
func (s *Service) isWaitingFor(now time.Duration, l *link.Link) bool {
	prefix, waitingCount, heldCount := getKeyPrefix(l.Certificate().LinkKey), 0, 0
	isWaiting := func(w *contact) bool { return slices.Contains(s.recovery.refusals[w.key], prefix) }
	if !slices.ContainsFunc(s.contacts.list, isWaiting) {
		return false
	}
	for _, w := range s.contacts.listDistinct() {
		if isWaiting(w) {
			waitingCount++
		} else if a := s.snapshot.findAnswer(w.key); a != nil && s.isAnswerHeld(a) {
			heldCount++
		}
	}
	return waitingCount+heldCount >= s.contacts.count() && s.config.IsCaughtUp(now)
}
