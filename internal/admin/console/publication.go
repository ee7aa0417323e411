package console

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

// publicationGracePeriod is how long after its deadline a signed proposal may still reach the peer.
// Later, the control room must be able to assume that it will not, and act otherwise.
const publicationGracePeriod = time.Minute

// runPublications keeps one goroutine for each proposal that is publishing, until ctx ends.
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
			warnings, failure = s.publishOrders(ctx, document.Files(), proposal.Deadline.Add(publicationGracePeriod))
		}
		if ctx.Err() != nil {
			return
		}
		proposal, err := s.updateProposal(id, func(c *change) error {
			switch {
			case failure == nil:
				c.State, c.Detail, c.Warnings = StatePublished, "", slices.Concat(c.Warnings, warnings)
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
		if s.SetProblem("record a publication", err); err == nil && proposal.State != StatePublishing || !Sleep(ctx, pollInterval) {
			return
		}
	}
}

// countDelivered returns the number of the first orders that are in the peer's log.
func (s *Server) countDelivered(ctx context.Context, files []*record.File) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	for index, file := range files {
		if _, err := s.peer.GetOrder(ctx, file.ID().String()); client.HasCode(err, client.CodeNotFound) {
			return index, nil
		} else if err != nil {
			return 0, err
		}
	}
	return len(files), nil
}

// publishOrders returns an error with client.CodeRefused if a repetition cannot succeed.
// The warnings say why stations will not act on some of the published orders.
func (s *Server) publishOrders(ctx context.Context, files []*record.File, deadline time.Time) (warnings []string, err error) {
	deliveredCount, err := s.countDelivered(ctx, files)
	if err != nil {
		return nil, err
	} else if deliveredCount == 0 && time.Now().After(deadline) {
		return nil, client.NewError(client.CodeRefused, "the peer or the console was down until after the deadline, so nothing was published")
	}
	var ids []string
	var refusal error
	for index, file := range files {
		if index >= deliveredCount {
			if _, err := s.peer.Publish(ctx, file.Armor()); errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
				return nil, err
			} else if err != nil { // As in 'publish', a refused order does not stop the others.
				refusal = err
				continue
			}
		}
		ids = append(ids, file.ID().String())
	}
	if refusal != nil {
		return nil, client.NewError(client.CodeRefused, "the peer has published %d of %d orders: %v", len(ids), len(files), refusal)
	}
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
		if effect.Status == client.StatusUnavailable {
			return nil, client.NewError(client.CodeRefused, "stations cannot get order %.12s: %s", ids[index], effect.Reason)
		} else if effect.Status != "" && !slices.Contains(ids, effect.SupersededBy) { // The signers saw how a batch's orders interact.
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
	if count, err := s.countDelivered(ctx, document.Files()); err != nil || count < len(document.Files()) {
		return err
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
