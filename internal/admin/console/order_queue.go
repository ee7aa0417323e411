package console

import (
	"context"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/record"
)

// unreportedWaitDuration is how long a proposal waits for another one before that is reported as a delay.
const unreportedWaitDuration = 10 * time.Second

// orderQueue has the orders of one subject in one proposal.
type orderQueue struct {
	// remaining is sorted by CompareSequence.
	remaining []*queuedOrder
	// refused has the order of each element of refusals.
	refused  []*record.File
	refusals []error
}

type queuedOrder struct {
	*signedOrder
	file *record.File
	// predecessor is the order for which it last waited, or nil.
	predecessor *signedOrder
}

// drainQueues returns nil once each order of queues is stored or refused. No worker waits for a predecessor,
// because two proposals can precede each other in different subjects.
func (s *Server) drainQueues(ctx context.Context, queues []*orderQueue, deadline time.Time) error {
	var timeout <-chan time.Time
	for {
		changed := s.proposals.signedOrders.getChangeSignal()
		if err := s.forEachRequest(len(queues), func(index int) error { return s.storeDueOrders(ctx, queues[index]) }); err != nil {
			return err
		}
		queues = slices.DeleteFunc(slices.Clone(queues), func(queue *orderQueue) bool { return len(queue.remaining) == 0 })
		if len(queues) == 0 {
			return nil
		} else if timeout == nil {
			timeout = time.After(min(unreportedWaitDuration, time.Until(deadline)))
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout:
			order := queues[0].remaining[0]
			return fmt.Errorf("order %.12s waits for order %.12s of proposal %.12s, which has its subject and may share a station",
				order.Rank.ID, order.predecessor.Rank.ID, order.predecessor.proposalID)
		}
	}
}

// storeDueOrders leaves only the orders in queue.remaining that wait for a predecessor.
func (s *Server) storeDueOrders(ctx context.Context, queue *orderQueue) error {
	var waiting []*queuedOrder
	for _, order := range queue.remaining {
		if order.predecessor != nil && order.predecessor.isPending() {
			waiting = append(waiting, order)
			continue
		}
		refusal := drafting.CheckDependencies(order.file, queue.refused, s.options.GetRoster())
		if order.predecessor = nil; refusal == nil {
			var err error
			if refusal, err = s.storeInSequence(ctx, order); err != nil {
				return err
			}
		}
		if refusal != nil {
			queue.refused, queue.refusals = append(queue.refused, order.file), append(queue.refusals, refusal)
			s.proposals.signedOrders.markRefused(order.signedOrder)
		} else if order.predecessor != nil {
			waiting = append(waiting, order)
		}
	}
	queue.remaining = waiting
	return nil
}

// storeInSequence is storeOrder, unless it sets order.predecessor. It refuses an order that an unpublished one supersedes.
func (s *Server) storeInSequence(ctx context.Context, order *queuedOrder) (refusal, err error) {
	table := &s.proposals.signedOrders
	for {
		added := table.getAdditionSignal()
		predecessor := table.findPredecessor(order.signedOrder, s.options.GetRoster())
		if predecessor == nil {
			requestCtx, cancel := context.WithCancel(ctx)
			go s.cancelForPredecessor(requestCtx, cancel, order.signedOrder, added)
			refusal, err = s.storeOrder(requestCtx, order.file)
			isAbandoned := err != nil && requestCtx.Err() != nil && ctx.Err() == nil
			if cancel(); isAbandoned {
				continue
			} else if refusal == nil && err == nil {
				table.markStored(order.signedOrder)
			}
			return refusal, err
		} else if !predecessor.isRefused.Load() || !predecessor.Supersedes(order.RankedHeader) {
			order.predecessor = predecessor
			return nil, nil
		}
		// A proposal can fail after some of its orders are stored, and another console can publish it.
		if isStored, err := s.isDelivered(ctx, predecessor.Rank.ID); err != nil {
			return nil, err
		} else if !isStored {
			return fmt.Errorf("%w: %s of proposal %.12s", drafting.ErrOmitted, predecessor.Rank.ID, predecessor.proposalID), nil
		}
		table.markStored(predecessor)
	}
}

// cancelForPredecessor calls cancel if order gets a predecessor, such as its cancellation, before ctx ends.
func (s *Server) cancelForPredecessor(ctx context.Context, cancel context.CancelFunc, order *signedOrder, added <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-added:
		}
		if added = s.proposals.signedOrders.getAdditionSignal(); s.proposals.signedOrders.findPredecessor(order, s.options.GetRoster()) != nil {
			cancel()
		}
	}
}
