package console

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

const (
	orderJob = "follow the peer's log"
	// orderCursorKey has the peer's cursor of the last order.delivered event. It is empty, but not nil, at the start of the log.
	orderCursorKey = "order_cursor"
	// logReplacedAtKey has the time at which the console last found that the peer had a new log.
	logReplacedAtKey = "log_replaced_at"
	// knownVersionsPrefix and a proposal's ID have the highest published version of each of its subjects at its creation, as JSON.
	knownVersionsPrefix = "known_versions/"
	// maxDeliveryBatchCount is the number of orders that can share a transaction.
	maxDeliveryBatchCount = 128
)

// prepareOrderCursor makes a new console start at the end of the peer's log, which may hold years of orders.
func (s *Server) prepareOrderCursor(ctx context.Context) error {
	if s.LoadState(orderCursorKey) != nil {
		return nil
	}
	status, err := s.peer.GetStatus(ctx)
	if err != nil {
		return err
	}
	return s.EmitWithState(orderCursorKey, []byte(status.Cursor))
}

// followOrders emits an event for each order of the peer's log, once. After a wipe of the peer, it starts again.
func (s *Server) followOrders(ctx context.Context) error {
	orders := make(chan client.Order, maxDeliveryBatchCount)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(orders)
		for order, err := range s.peer.FollowOrders(ctx, string(s.LoadState(orderCursorKey))) {
			if err != nil {
				return err
			}
			select {
			case orders <- order:
			case <-ctx.Done():
			}
		}
		return nil
	})
	group.Go(func() error {
		for first := range orders {
			batch := []client.Order{first}
			for range len(orders) {
				batch = append(batch, <-orders)
			}
			if err := s.emitDeliveries(ctx, batch); err != nil {
				return err
			}
			s.SetProblem(orderJob, nil)
		}
		return nil
	})
	if err := group.Wait(); !client.HasCode(err, client.CodeCursorMismatch) {
		return err
	}
	return s.EmitWithStates("", map[string][]byte{orderCursorKey: {}, logReplacedAtKey: []byte(time.Now().Format(time.RFC3339Nano))})
}

func (s *Server) emitDeliveries(ctx context.Context, orders []client.Order) (err error) {
	if err := s.refreshChain(ctx); err != nil {
		return err
	}
	events, proposalIDs := make([]Event, len(orders)), map[string]bool{}
	for index, order := range orders {
		delivery := Delivery{Order: order, Proposal: string(s.loadValue(orderBucket, order.ID))}
		if delivery.Signers, err = ReadSigners(ctx, s.peer, s.chain.Load(), order.ID); err != nil {
			return err
		}
		events[index] = Event{Type: "order.delivered", Summary: fmt.Sprintf("Order %.12s for %s", order.ID, order.Subject), Data: delivery}
		proposalIDs[delivery.Proposal] = true
		if err := s.warnOfDelivery(delivery); err != nil {
			return err
		}
	}
	for id := range proposalIDs {
		if err := s.detectForeignPublication(ctx, id); err != nil {
			return err
		}
	}
	return s.EmitWithState(orderCursorKey, []byte(orders[len(orders)-1].Cursor), events...)
}

// warnOfDelivery tells the signers of open proposals that the order which they were shown as replaced may be outdated.
func (s *Server) warnOfDelivery(delivery Delivery) error {
	s.proposals.mutex.Lock()
	defer s.proposals.mutex.Unlock()
	order := delivery.Order
	warning := fmt.Sprintf("order %.12s of subject %q has been published since the proposal: %.60q", order.ID, order.Subject, order.Payload)
	var changes []*change
	for id, versions := range s.proposals.versions {
		if proposal := s.proposals.byID[id]; versions[order.Subject] != 0 && id != delivery.Proposal && proposal.State == StateOpen &&
			s.isPublishedSince(&order, &proposal) && !slices.Contains(proposal.Warnings, warning) {
			proposal.Warnings = append(slices.Clip(proposal.Warnings), warning)
			changes = append(changes, &change{Proposal: proposal, kind: "updated", summary: warning})
		}
	}
	if changes == nil {
		return nil
	}
	return s.saveChanges(changes...)
}

// isPublishedSince reports whether the peer lacked order when proposal was created. A new log has new delivery times,
// so the versions decide for a proposal that precedes it.
func (s *Server) isPublishedSince(order *client.Order, proposal *Proposal) bool {
	var logReplacedAt time.Time
	if !order.DeliveredAt.After(proposal.CreatedAt.Time) {
		return false
	} else if logReplacedAt.UnmarshalText(s.LoadState(logReplacedAtKey)) != nil || logReplacedAt.Before(proposal.CreatedAt.Time) {
		return true
	}
	var knownVersions map[string]int64
	_ = json.Unmarshal(s.LoadState(knownVersionsPrefix+proposal.ID), &knownVersions) // Without them, every order gets a warning.
	return order.Generation >= proposal.Generation && order.Version > knownVersions[order.Subject]
}

// ReadSigners returns the names of an order's signers, or an empty list if peer no longer has a valid record of it.
func ReadSigners(ctx context.Context, peer *client.Client, chain *record.Chain, id string) ([]string, error) {
	text, err := peer.GetOrderRecord(ctx, id)
	if client.HasCode(err, client.CodeNotFound) {
		return []string{}, nil
	} else if err != nil {
		if order, orderErr := peer.GetOrder(ctx, id); orderErr == nil && order.Abandoned {
			return []string{}, nil
		}
		return nil, err
	}
	file, err := record.ParseFile(text)
	if err != nil {
		return nil, err
	}
	quorums, err := chain.ListQuorums(file)
	if err != nil {
		return nil, err
	}
	return record.ListNames(quorums[0].Signed), nil
}
