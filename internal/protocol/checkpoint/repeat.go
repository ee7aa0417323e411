package checkpoint

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// KindRepeat asks the feeder for its latest proof. The body is the age of the sender's own (1, in ageUnit).
const KindRepeat = wire.KindCheckpoint + 0x0f

// CleartextKinds need no link authentication: a tick verifies against a signed checkpoint,
// and KindRepeat changes no subscription.
var CleartextKinds = []wire.Kind{KindTick, KindRepeat}

// repeatRoundCount rounds of a quiet peer go only to its feeder.
const repeatRoundCount = 2

// isRepeatRound reports whether the current round of the feed presumes that a tick was lost by chance.
func (s *Service) isRepeatRound(now time.Duration) bool {
	return (s.isQuiet || s.isSavingBytes(now)) && s.feed.rounds.count <= repeatRoundCount
}

// getRepeatTimeout returns the least duration of the next round of the feed, which covers the jitter of the feeder.
// It is 0 unless standby links name each order meanwhile. The direct query to a witness does not wait for it.
func (s *Service) getRepeatTimeout(now time.Duration) time.Duration {
	f := &s.feed
	if f.link == nil || f.rounds.count >= repeatRoundCount || !s.isSavingBytes(now) || s.countStandbyLinks() < standbyLinkCount {
		return 0
	}
	return min(f.link.RetransmitTimeout(), time.Duration(2+f.rounds.count)*SlotDuration)
}

// requestRepeat asks l for a lost tick in half the bytes of a Request. It reports false if a Request is needed.
// Its copies are cheaper than the next steps, which fetch whole proofs.
// A slow peer without standby links has time for only one round before them.
func (s *Service) requestRepeat(now time.Duration, l *link.Link) bool {
	f := &s.feed
	if l != f.link || !s.isRepeatRound(now) {
		return false
	}
	copyCount := 0
	if f.rounds.count == repeatRoundCount {
		copyCount = 2
	} else if s.config.Endpoint.GetAccessEstimate().IsSlow() && s.countStandbyLinks() < standbyLinkCount {
		copyCount = 1
	}
	return l.Send(link.Message{
		Kind: KindRepeat, Priority: link.PriorityOrder, Body: []byte{byte(min(now-f.relayedAt, MaxAge) / ageUnit)},
		Unacknowledged: true, Copies: copyCount, ExpiresAt: now + requestLifetime,
	})
}

func (s *Service) handleRepeat(now time.Duration, l *link.Link, n *subscriber, body []byte) error {
	reader := wire.NewReader(body)
	age := time.Duration(reader.Byte()) * ageUnit
	if err := reader.Finish(); err != nil || n.request.Stride == 0 {
		return err
	}
	requester := subscriber{request: n.request, heldTag: n.heldTag, heldAt: now - min(age, MaxCurrentAge)}
	if proof, issuedAt := s.selectProof(now, &requester); proof.Checkpoint != nil && s.mayReply(now) {
		s.sendProof(now, l, n, proof, issuedAt)
	}
	return nil
}
