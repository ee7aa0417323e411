package survey

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A forwarder that is still pending at detourTime sends its receipt to detourFanOut further leaves in each round.
	// Each passes it to one relay, and to a second as long as its survey bytes stay under maxCarrierBytes.
	detourTime      = 38 * time.Second
	detourFanOut    = 2
	maxCarrierBytes = 1500
	// detourCost is what a detour takes from its link's budget of answers, in proportion to its bytes.
	detourCost = 4
)

// sendDetours is the last resort of a forwarder whose only honest neighbors are leaves.
func (s *Surveyor) sendDetours(now time.Duration, current *session, receipt []byte) {
	if now-current.startedAt < detourTime {
		return
	}
	leaves := slices.DeleteFunc(slices.Collect(s.listNeighbors()), func(l *link.Link) bool {
		return l.GetRemoteAccess().IsRelay || current.neighbors.Add(l).hasDetour
	})
	for _, index := range s.config.Random.Perm(len(leaves))[:min(len(leaves), detourFanOut)] {
		current.neighbors.Add(leaves[index]).hasDetour = true
		s.sendMessage(leaves[index], link.Message{Kind: KindDetour, Body: slices.Concat(encodeNonce(current.nonce), receipt)})
	}
}

// handleDetour passes on only a neighbor's own receipt. A leaf cannot verify it, since it does not know the order IDs.
func (s *Surveyor) handleDetour(now time.Duration, from *link.Link, nonce uint64, receipt []byte) {
	if len(receipt) > maxCarrierBytes || !s.getLinkState(from).answerBudget.Take(now, detourCost) {
		return
	}
	entry := Entry{Serial: from.Certificate().Serial, Certificate: from.Certificate().Encode(), Receipt: receipt}
	message, survey := link.Message{Kind: KindDetouredReceipt, Body: entry.Append(encodeNonce(nonce))}, s.getLeafSurvey(nonce)
	survey.wireBytes += from.ComputeWireSize(len(encodeNonce(nonce)) + len(receipt))
	ranked, _ := s.rankRecipients(survey)
	relays := slices.DeleteFunc(ranked, func(l *link.Link) bool { return l == from })
	for index, l := range relays[:min(len(relays), detourFanOut)] {
		if index == 0 || survey.wireBytes+l.ComputeWireSize(len(message.Body)) <= maxCarrierBytes {
			s.sendFromLeaf(survey, l, message)
		}
	}
}

// handleDetouredReceipt does not mute l for an invalid receipt, or an attacker could have any leaf muted.
func (s *Surveyor) handleDetouredReceipt(now time.Duration, l *link.Link, current *session, reader *wire.Reader) {
	if entry := ReadEntry(reader); reader.Err() == nil && s.takeUnsolicitedTurn(now, l, detourCost) {
		s.acceptEntry(now, current, entry)
	}
}
