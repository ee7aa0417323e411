package checkpoint

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

// requestLifetime is how long a request for one proof waits until this peer has one.
const requestLifetime = 8 * time.Second

// subscriber is this peer's record of a neighbor as a receiver of proofs.
type subscriber struct {
	request    Request
	hasRequest bool
	// expiresAt ends a request without a stride.
	expiresAt time.Duration
	// heldTag names the checkpoint that it has, and heldAt is the issue time of its latest proof.
	heldTag uint32
	heldAt  time.Duration
	// sent is the latest proof that it was sent since its request, or the zero value.
	sent Proof
	// wasQuiet means that sent went out as a tick.
	wasQuiet bool
}

func (n *subscriber) accepts(now time.Duration, id WitnessID) bool {
	return (n.request.Stride > 0 || now < n.expiresAt) && slices.Contains(n.request.Witnesses, id)
}

func (s *Service) hasSubscriber(now time.Duration, id WitnessID) bool {
	for l, n := range s.subscribers.All() {
		if n.accepts(now, id) {
			return true
		} else if n.request.Stride == 0 && now >= n.expiresAt {
			s.subscribers.Delete(l)
		}
	}
	return false
}

func (s *Service) isFeeder() bool {
	for _, n := range s.subscribers.All() {
		if n.request.Stride > 0 {
			return true
		}
	}
	return s.config.IsCellBase
}

func (s *Service) handleRequest(now time.Duration, l *link.Link, n *neighbor, body []byte) error {
	request, err := DecodeRequest(body)
	// A retransmission can arrive after a few later requests.
	const reorderWindow = 16
	if err != nil || n.hasRequest && n.request.Version-request.Version < reorderWindow {
		return err
	}
	if request.Stride > 0 {
		request.Stride = max(request.Stride, selectStride(s.config.Endpoint.GetAccessEstimate()))
	}
	if len(request.Witnesses) == 0 {
		l.CancelKind(KindProof, link.MaxMessageSize)
	}
	n.subscriber = subscriber{
		request: request, hasRequest: true, expiresAt: now + requestLifetime, heldTag: request.HeldTag,
		heldAt: now - min(request.Age, MaxCurrentAge),
	}
	s.subscribers.Put(l, n)
	if proof, issuedAt := s.selectProof(now, &n.subscriber); proof.Checkpoint != nil && s.mayReply(now) {
		s.sendProof(now, l, &n.subscriber, proof, issuedAt)
	}
	s.wakeAt(now)
	return nil
}

// selectProof returns the best proof for a new request, or the zero value. One that needs only a tick counts as a stride newer.
func (s *Service) selectProof(now time.Duration, n *subscriber) (best Proof, bestIssuedAt time.Duration) {
	var bestScore time.Duration
	consider := func(proof Proof, issuedAt time.Duration) {
		if proof.Checkpoint == nil || !n.accepts(now, proof.Witness) || !s.isProofDue(n, proof, issuedAt, false) {
			return
		}
		score := issuedAt
		if proof.GetTag() == n.heldTag {
			score += s.getInterval()
		}
		if best.Checkpoint == nil || score > bestScore {
			best, bestIssuedAt, bestScore = proof, issuedAt, score
		}
	}
	if n.accepts(now, GetWitnessID(s.config.Certificate)) {
		if proof, isIssued := s.issueProof(now); isIssued { // A witness serves its own proofs, so that all witnesses are followed.
			consider(proof, s.issuer.getSlotStart(proof.GetSlot()))
			return best, bestIssuedAt
		}
	}
	for _, w := range s.streams {
		consider(w.satisfied, min(w.getIssueTime(w.satisfied), now))
	}
	return best, bestIssuedAt
}

// relayProof sends a satisfied proof to the neighbors to which it is due.
func (s *Service) relayProof(now time.Duration, proof Proof, issuedAt time.Duration) {
	for l, n := range s.subscribers.All() {
		if n.accepts(now, proof.Witness) && s.isProofDue(&n.subscriber, proof, issuedAt, n.wasQuiet) {
			s.sendProof(now, l, &n.subscriber, proof, issuedAt)
		}
	}
}

// isProofDue applies the stride of n. Strides are aligned to slot numbers, so that a path of relays adds no waiting time.
// If isChangeUrgent is set, a new checkpoint does not wait for the stride.
func (s *Service) isProofDue(n *subscriber, proof Proof, issuedAt time.Duration, isChangeUrgent bool) bool {
	stride := n.request.Stride
	switch {
	case n.sent.Checkpoint == nil:
		return issuedAt > n.heldAt+SlotDuration/2
	case n.sent.Witness != proof.Witness || n.sent.Run != proof.Run:
		// Another witness costs a whole checkpoint, so it only fills a gap.
		return issuedAt > n.heldAt+time.Duration(stride)*SlotDuration+SlotDuration/2
	}
	return proof.GetSlot()/stride > n.sent.GetSlot()/stride || isChangeUrgent && proof.Slot > n.sent.GetSlot()
}

func (s *Service) sendProof(now time.Duration, l *link.Link, n *subscriber, proof Proof, issuedAt time.Duration) {
	isTick, isSubscribed := n.heldTag == proof.GetTag(), n.request.Stride > 0
	message := link.Message{Priority: link.PriorityOrder, ExpiresAt: now + requestLifetime}
	if isTick {
		message.Kind, message.Body, message.Unacknowledged = KindTick, proof.GetTick().Encode(), !n.request.IsReliable || !isSubscribed
	} else {
		message.Kind, message.Body, message.Unacknowledged = KindProof, proof.Encode(), !isSubscribed
	}
	l.CancelKind(message.Kind, link.MaxMessageSize)
	l.Send(message)
	n.sent, n.heldTag, n.heldAt, n.expiresAt = proof, proof.GetTag(), issuedAt, now
	n.wasQuiet = proof.TickCount > 0 && len(proof.Prefixes) == 0 || isTick
}
