package survey

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/link"
	"marrowbasin.example/quorumcast/internal/overlay"
	"marrowbasin.example/quorumcast/internal/wire"
)

const (
	// A forwarder that is still pending at urgentRetryTime sends its receipt to detourFanOut leaves in each round,
	// and each of them to as many relays.
	detourFanOut = 2
	// detourCost is what a detour takes from its link's budget of answers, in proportion to its bytes.
	detourCost = 4
)

// sendDetours is the last resort of a forwarder whose only honest neighbors are leaves.
func (s *Surveyor) sendDetours(now time.Duration, current *session, receipt []byte) {
	if now-current.startedAt < urgentRetryTime {
		return
	}
	body := slices.Concat(encodeNonce(current.nonce), receipt)
	s.sendToRandomNeighbors(link.Message{Kind: KindDetour, Body: body}, func(l *link.Link) bool { return !overlay.IsRelay(l.Certificate().Link) })
}

// handleDetour passes on only a neighbor's own receipt. A leaf cannot verify it, since it does not know the order ID.
func (s *Surveyor) handleDetour(now time.Duration, from *link.Link, nonce uint64, receipt []byte) {
	if len(receipt) > maxReceiptSize || !s.getLinkState(from).answerBudget.Take(now, detourCost) {
		return
	}
	entry := Entry{Serial: from.Certificate().Serial, Certificate: from.Certificate().Encode(), Receipt: receipt}
	s.sendToRandomNeighbors(link.Message{Kind: KindDetouredReceipt, Body: entry.Append(encodeNonce(nonce))},
		func(l *link.Link) bool { return l != from && l.IsInitiator() })
}

// handleDetouredReceipt does not mute l for an invalid receipt, or an attacker could have any leaf muted.
func (s *Surveyor) handleDetouredReceipt(now time.Duration, l *link.Link, current *session, reader *wire.Reader) {
	if entry := ReadEntry(reader); reader.Err() == nil && s.takeUnsolicitedTurn(now, l, detourCost) {
		s.acceptEntry(now, current, entry)
	}
}

func (s *Surveyor) sendToRandomNeighbors(message link.Message, isEligible func(*link.Link) bool) {
	links := slices.DeleteFunc(slices.Collect(s.listNeighbors()), func(l *link.Link) bool { return !isEligible(l) })
	message.Unacknowledged = true
	for _, index := range s.config.Random.Perm(len(links))[:min(len(links), detourFanOut)] {
		s.sendMessage(links[index], message)
	}
}
