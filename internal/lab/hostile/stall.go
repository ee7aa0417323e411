package hostile

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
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
	announcedCount int
	queues         []*withheldQueue
}

type withheldQueue struct {
	link      *link.Link
	messages  []link.Message
	releaseAt time.Duration
}

func newStall(a *attacker) *stall { return &stall{attacker: a, announcedCount: -1} }

func computeStallDelay(l *link.Link) time.Duration {
	return stallBaseDelay + stallTimeoutCount*l.RetransmitTimeout()
}

func (s *stall) filterOutgoing(now time.Duration, l *link.Link, message *link.Message) bool {
	if !carriesOrderData(message.Kind) || s.links.Get(l) == nil {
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
	next := s.announceOrders(now)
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

// announceOrders announces the orders published since the last call, and returns the time of the next.
func (s *stall) announceOrders(now time.Duration) time.Duration {
	publishedCount := s.countPublishedOrders(now)
	if s.announcedCount < 0 {
		s.announcedCount = max(s.countPublishedOrders(now-time.Second), s.plan.HistoryCount)
	}
	for ; s.announcedCount < publishedCount; s.announcedCount++ {
		if order := &s.workload.Orders[s.announcedCount]; order.Verified != nil {
			for l := range s.links.All() {
				s.sendOffer(now, l, order)
			}
		}
	}
	if publishedCount == len(s.plan.Orders) {
		return wire.Never
	}
	return s.timeZero + s.plan.Orders[publishedCount].At
}

// sendOffer offers order in as many packets as the victim tolerates.
func (s *stall) sendOffer(now time.Duration, l *link.Link, order *workload.Order) {
	message, interval := buildOffer(order), transfer.ComputeOfferPeriod(l.GetRemoteAccess().Downlink)*2/3
	if interval > l.MinRoundTrip()/2 {
		message.Delay = interval - now%interval
	}
	s.sendMessage(l, message)
}
