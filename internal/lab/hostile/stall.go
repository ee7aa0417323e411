package hostile

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
)

const (
	// Withheld messages follow each other after stallBaseDelay and stallTimeoutCount retransmission timeouts,
	// which is before the victim withdraws its listings, and so late that each is a duplicate.
	stallBaseDelay    = 1400 * time.Millisecond
	stallTimeoutCount = 6
	// maxWithheldCount limits the messages that wait on one link. Further ones are dropped.
	maxWithheldCount = 16
	// A response that waits for lifetimePercent of the lifetime of its request still counts as in time.
	lifetimePercent = 80
	// One victim in serialVictimInterval gets everything one message at a time.
	serialVictimInterval = 3
)

// stall announces each order to all honest neighbors at the moment of its publication, before any honest peer can.
// It serves in two modes. A slow victim, and any catch-up, gets each response just before its timeout, which keeps the
// attacker's rank and lengthens the timeouts. Live orders on fast links go one message at a time, and the excess is dropped.
type stall struct {
	*attacker
	publications publicationCursor
	queue        delayQueue
}

func (s *stall) handleLinkUp(now time.Duration, state *linkState) {
	s.offerRecentOrders(now, state.link, 0)
}

func (s *stall) filterOutgoing(now time.Duration, l *link.Link, message *link.Message) bool {
	state := s.links.Get(l)
	switch {
	case state == nil:
		return true
	case !carriesOrderData(message.Kind) && message.Kind != reconcile.KindAnswer && message.Kind != heads.KindPage:
		return message.Kind != transfer.KindOffer
	case s.selectMode(state, serialVictimInterval) != 0 && message.ExpiresAt != 0 &&
		(l.GetRemoteAccess().IsSlow() || s.isCatchUp(now, message)):
		s.queue.addMessage(now, (message.ExpiresAt-now)*lifetimePercent/100, s.attacker, l, *message)
	default:
		interval := stallBaseDelay + stallTimeoutCount*l.RetransmitTimeout()
		if holdTime := max(state.dueAt-now, 0) + interval; holdTime <= maxWithheldCount*interval {
			state.dueAt = now + holdTime
			s.queue.addMessage(now, holdTime, s.attacker, l, *message)
		}
	}
	return false
}

// isCatchUp is false for a live order, even if the victim knows it only from a listing and requests it as catch-up.
func (s *stall) isCatchUp(now time.Duration, message *link.Message) bool {
	return message.Priority == link.PriorityCatchUp && !slices.ContainsFunc(s.listLiveOrders(now), func(order workload.Order) bool {
		return order.ID.Prefix() == message.OrderPrefix
	})
}

func (s *stall) runStep(now time.Duration) time.Duration {
	nextAt := s.publications.visitNewOrders(now, s.fleetView, func(order *workload.Order) {
		for l := range s.links.All() {
			s.sendOffer(now, l, transfer.Offer{Prefix: order.ID.Prefix()})
		}
	})
	return min(nextAt, s.queue.releaseMessages(now, s.attacker))
}
