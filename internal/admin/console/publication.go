package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/internal/wait"
	"marrowbasin.example/quorumcast/record"
)

// publicationGracePeriod is how long after its deadline a signed proposal may still reach the peer.
// Later, the control room must be able to assume that it will not, and act otherwise.
const publicationGracePeriod = time.Minute

// runPublications keeps one goroutine for each publishing proposal, until ctx ends.
func (s *Server) runPublications(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	var running sync.Map
	for ctx.Err() == nil {
		s.mutex.Lock()
		changed := s.changed
		s.mutex.Unlock()
		for _, proposal := range s.selectProposals(StatePublishing) {
			if _, isRunning := running.LoadOrStore(proposal.ID, true); !isRunning {
				goroutines.Go(func() {
					defer running.Delete(proposal.ID)
					s.completePublication(ctx, proposal.ID)
				})
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(pollInterval):
		}
	}
}

// completePublication repeats until the proposal is published or has failed. The orders have IDs that exclude
// their signatures, so neither a repetition after a crash nor a second console can publish anything twice.
func (s *Server) completePublication(ctx context.Context, id string) {
	for {
		proposal, document, failure := s.loadProposal(id)
		if proposal.State != StatePublishing {
			return
		}
		var warnings []string
		if failure == nil {
			failure = s.storeOrders(ctx, document.Files(), proposal.Deadline.Add(publicationGracePeriod))
		}
		if failure == nil {
			warnings, failure = s.confirmOrders(ctx, document.Files())
		}
		if ctx.Err() != nil {
			return
		}
		proposal, err := s.updateProposal(id, func(c *change) error {
			switch {
			case failure == nil:
				c.State, c.Detail, c.Warnings = StatePublished, "", append(slices.Clip(c.Warnings), warnings...)
				if len(warnings) > 0 {
					c.Detail = warnings[0]
				} else if len(c.Signed) < c.Threshold {
					c.Detail = foreignPublicationDetail
				}
			case client.HasCode(failure, client.CodeRefused):
				c.State, c.Detail = StateFailed, failure.Error()
			case c.Detail != failure.Error() && (c.Detail == "" || time.Since(c.UpdatedAt.Time) > heartbeatInterval):
				c.kind, c.summary, c.Detail = "delayed", "is delayed: "+failure.Error(), failure.Error()
			}
			return nil
		})
		if s.SetProblem("record a publication", err); err == nil && proposal.State != StatePublishing || !wait.Sleep(ctx, pollInterval) {
			return
		}
	}
}

// forEachRequest is parallel.ForEach for the requests of one proposal. It always runs one, so that no proposal waits for
// another. Its further ones take turns with those of all proposals, so that many proposals do not flood the peer.
func (s *Server) forEachRequest(count int, request func(index int) error) error {
	ownSlot := make(chan struct{}, 1)
	var hasFailed atomic.Bool
	return parallel.ForEachWith(peerRequestCount, count, func(index int) error {
		select {
		case ownSlot <- struct{}{}:
			defer func() { <-ownSlot }()
		case s.sharedSlots <- struct{}{}:
			defer func() { <-s.sharedSlots }()
		}
		if hasFailed.Load() { // The timeouts of the waiting requests would add up.
			return nil
		}
		err := request(index)
		if err != nil {
			hasFailed.Store(true)
		}
		return err
	})
}

// listDelivered reports for each of files whether it is in the peer's log.
func (s *Server) listDelivered(ctx context.Context, files []*record.File) ([]bool, error) {
	isDelivered := make([]bool, len(files))
	return isDelivered, s.forEachRequest(len(files), func(index int) (err error) {
		isDelivered[index], err = s.isDelivered(ctx, record.OrderID(files[index].ID()))
		return err
	})
}

func (s *Server) isDelivered(ctx context.Context, id record.OrderID) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	_, err := s.peer.GetOrder(ctx, id.String())
	if client.HasCode(err, client.CodeNotFound) {
		return false, nil
	}
	return err == nil, err
}

// storeOrders hands files, the orders of one proposal, to the peer. Each waits for the signed orders that precede it.
// Its error has client.CodeRefused if a repetition cannot succeed.
func (s *Server) storeOrders(ctx context.Context, files []*record.File, deadline time.Time) error {
	isDelivered, err := s.listDelivered(ctx, files)
	if err != nil {
		return err
	}
	table, bySubject := &s.proposals.signedOrders, map[string]*orderQueue{}
	var queues []*orderQueue
	var delivered, missing []*signedOrder
	for index, file := range files {
		order := table.findOrder(file)
		if isDelivered[index] {
			delivered = append(delivered, order)
			continue
		} else if bySubject[order.Subject] == nil {
			bySubject[order.Subject] = &orderQueue{}
			queues = append(queues, bySubject[order.Subject])
		}
		bySubject[order.Subject].remaining = append(bySubject[order.Subject].remaining, &queuedOrder{signedOrder: order, file: file})
		missing = append(missing, order)
	}
	if table.detectLoss(missing); len(delivered) == 0 && time.Now().After(deadline) {
		// A peer relays an order that it cannot store, and another console can have published the same signatures.
		return client.NewError(client.CodeRefused, "the console's peer had not stored it by the deadline, so this console no longer tries; "+
			"stations may have got it all the same, so check 'quorumcast coverage' or the equipment before you draft it again")
	}
	if err := s.markDelivered(ctx, delivered); err != nil {
		return err
	}
	for _, queue := range queues {
		slices.SortFunc(queue.remaining, func(a, b *queuedOrder) int { return a.CompareSequence(b.RankedHeader) })
	}
	if err := s.drainQueues(ctx, queues, deadline); err != nil {
		return err
	}
	var refusals []error
	for _, queue := range queues {
		refusals = append(refusals, queue.refusals...)
	}
	if len(refusals) > 0 {
		return client.NewError(client.CodeRefused, "the peer has published %d of %d orders: %v", len(files)-len(refusals), len(files), refusals[0])
	}
	return nil
}

// markDelivered releases the orders that wait for orders, which an earlier attempt or another console has published.
func (s *Server) markDelivered(ctx context.Context, orders []*signedOrder) error {
	if orders = slices.DeleteFunc(orders, func(order *signedOrder) bool { return order.isStored.Load() }); len(orders) == 0 {
		return nil
	}
	effects, err := s.peer.GetEffects(ctx, slicesx.Map(orders, func(order *signedOrder) string { return order.Rank.ID.String() }))
	if err != nil {
		return err
	}
	for index, effect := range effects {
		orders[index].wasEffective.Store(effect.Status == "")
		s.proposals.signedOrders.markStored(orders[index])
	}
	return nil
}

// storeOrder returns either the peer's final refusal, or an error after which a repetition can succeed.
func (s *Server) storeOrder(ctx context.Context, order *record.File) (refusal, err error) {
	result, refusal := s.peer.Publish(ctx, order.Armor())
	if refusal == nil && result.SupersededBy == "" {
		s.proposals.signedOrders.findOrder(order).wasEffective.Store(true)
	}
	if refusal == nil || errors.Is(refusal, client.ErrUnavailable) || ctx.Err() != nil {
		return nil, cmp.Or(refusal, ctx.Err())
	}
	status, err := s.peer.GetStatus(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the peer's status after a refusal: %v", err) //nolint:errorlint // Its code must not pass for the refusal's.
	}
	now := time.Now()
	if !status.Evidence.LatestTime.IsZero() {
		now = status.Evidence.LatestTime.Time
	}
	if order.IssuedAt() > now.UnixMilli() {
		return nil, fmt.Errorf("order %.12s is dated %s, and is published once that time is near", order.ID(), client.NewTimestamp(order.IssuedAt()))
	} else if status.Generation < order.Generation() {
		return nil, fmt.Errorf("the peer has generation %d, and order %.12s needs %d", status.Generation, order.ID(), order.Generation())
	}
	return refusal, nil
}

// confirmOrders returns an error as storeOrders does. The warnings say why stations will not act on some of the orders.
func (s *Server) confirmOrders(ctx context.Context, files []*record.File) (warnings []string, err error) {
	ids := slicesx.Map(files, func(file *record.File) string { return file.ID().String() })
	statuses, err := s.peer.Confirm(ctx, ids)
	if err != nil {
		return nil, err
	}
	effects, err := s.peer.GetEffects(ctx, ids)
	if err != nil {
		return nil, err
	}
	for index, effect := range effects {
		if statuses[index] != client.StatusConfirmed && effect.Status != client.StatusUnavailable {
			return nil, fmt.Errorf("order %.12s is on this peer's disk and spreads, but is not confirmed (%s)", ids[index], statuses[index])
		}
		// A station runs a command that this console has published later after this order, and not instead of it.
		isFollowed := effect.Status == client.StatusOutranked && s.proposals.signedOrders.findOrder(files[index]).wasEffective.Load() &&
			s.loadValue(orderBucket, effect.SupersededBy) != nil
		if effect.Status == client.StatusUnavailable {
			return nil, client.NewError(client.CodeRefused, "stations cannot get order %.12s: %s", ids[index], effect.Reason)
		} else if effect.Status != "" && !isFollowed && !slices.Contains(ids, effect.SupersededBy) { // The signers saw how a batch's orders interact.
			warnings = append(warnings, fmt.Sprintf("order %.12s is %s, so stations may not act on it", ids[index], effect.Status))
		}
	}
	return warnings, nil
}

const foreignPublicationDetail = "it was signed and published elsewhere"

// detectForeignPublication notices that another console or a file has published all orders of a proposal, even of a withdrawn one.
func (s *Server) detectForeignPublication(ctx context.Context, id string) error {
	s.proposals.mutex.Lock()
	proposal, isKnown := s.proposals.byID[id]
	s.proposals.mutex.Unlock()
	if !isKnown || proposal.State == StatePublishing || proposal.State == StatePublished {
		return nil
	}
	_, document, err := s.loadProposal(id)
	if err != nil {
		return err
	}
	for _, files := range [][]*record.File{document.Files()[:1], document.Files()[1:]} { // Usually the first is missing.
		if isDelivered, err := s.listDelivered(ctx, files); err != nil || slices.Contains(isDelivered, false) {
			return err
		}
	}
	_, err = s.updateProposal(id, func(c *change) error {
		if c.State != StatePublishing && c.State != StatePublished {
			if c.State != StateOpen {
				c.Warnings = append(slices.Clip(c.Warnings), fmt.Sprintf("it was %s at this console, and has been published all the same", c.State))
			}
			c.State, c.Detail = StatePublishing, ""
		}
		return nil
	})
	return err
}
