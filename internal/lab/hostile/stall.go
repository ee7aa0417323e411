package hostile

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
)

const (
	// A withheld message is released after stallBaseDelay and stallTimeoutCount retransmission timeouts,
	// which is before the victim withdraws its listings, and so late that it is a duplicate.
	stallBaseDelay    = 1400 * time.Millisecond
	stallTimeoutCount = 6
	// maxWithheldCount limits the messages that wait on one link. Further ones are dropped.
	maxWithheldCount = 16
)

// stall announces each order to all honest neighbors at the moment of its publication, before any honest
// peer can, and then sends order data one message at a time.
type stall struct {
	*attacker
	publications publicationCursor
	queues       []*withheldQueue
}

type withheldQueue struct {
	link      *link.Link
	messages  []link.Message
	releaseAt time.Duration
}

func newStall(a *attacker) *stall { return &stall{attacker: a} }

func computeStallDelay(l *link.Link) time.Duration {
	return stallBaseDelay + stallTimeoutCount*l.RetransmitTimeout()
}

func (s *stall) filterOutgoing(now time.Duration, l *link.Link, message *link.Message) bool {
	if !carriesOrderData(message.Kind) && message.Kind != reconcile.KindAnswer || s.links.Get(l) == nil {
		return message.Kind != transfer.KindOffer || s.links.Get(l) == nil
	}
	message.ExpiresAt = 0
	index := slices.IndexFunc(s.queues, func(queue *withheldQueue) bool { return queue.link == l })
	if index < 0 {
		index, s.queues = len(s.queues), append(s.queues, &withheldQueue{link: l, releaseAt: now + computeStallDelay(l)})
	}
	queue := s.queues[index]
	if len(queue.messages) < maxWithheldCount {
		queue.messages = append(queue.messages, *message)
	}
	s.stepAt = min(s.stepAt, queue.releaseAt)
	return false
}

func (s *stall) runStep(now time.Duration) time.Duration {
	next := s.publications.visitNewOrders(now, s.fleetView, func(order *workload.Order) {
		for l := range s.links.All() {
			s.sendOffer(now, l, transfer.Offer{Prefix: order.ID.Prefix()})
		}
	})
	s.queues = slices.DeleteFunc(s.queues, func(queue *withheldQueue) bool {
		if now >= queue.releaseAt {
			s.sendMessage(queue.link, queue.messages[0])
			queue.messages, queue.releaseAt = queue.messages[1:], now+computeStallDelay(queue.link)
		}
		next = min(next, queue.releaseAt)
		return len(queue.messages) == 0 || !queue.link.IsOpen()
	})
	return next
}
