package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/internal/wait"
	"marrowbasin.example/quorumcast/record"
)

// publicationGracePeriod is how long after its deadline a signed proposal may still reach the peer.
// Later, the control room must be able to assume that it will not, and act otherwise.
const publicationGracePeriod = time.Minute

// runPublications keeps one goroutine for each proposal that is due or stored, until ctx ends.
func (s *Server) runPublications(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	var running, stored sync.Map // running has the context.CancelFunc of each goroutine.
	isStored := func(id string) bool { _, isStored := stored.Load(id); return isStored }
	progress := make(chan struct{}, 1)
	for ctx.Err() == nil {
		s.mutex.Lock()
		changed := s.changed
		s.mutex.Unlock()
		dueIDs := s.listDuePublications(isStored)
		for id, cancel := range running.Range {
			if !isStored(id.(string)) && !slices.Contains(dueIDs, id.(string)) { // It now follows another proposal, such as its cancellation.
				cancel.(context.CancelFunc)()
			}
		}
		for _, id := range dueIDs {
			publicationCtx, cancel := context.WithCancel(ctx)
			if _, isRunning := running.LoadOrStore(id, cancel); isRunning {
				cancel()
				continue
			}
			goroutines.Go(func() {
				defer wait.Notify(progress)
				defer running.Delete(id)
				defer stored.Delete(id)
				defer cancel()
				s.completePublication(publicationCtx, id, func() {
					stored.Store(id, true)
					wait.Notify(progress)
				})
			})
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-progress:
		case <-time.After(pollInterval):
		}
	}
}

// listDuePublications returns the publishing proposals that the peer has not stored, except those that follow another
// one in a common subject.
func (s *Server) listDuePublications(isStored func(id string) bool) (ids []string) {
	s.proposals.mutex.Lock()
	defer s.proposals.mutex.Unlock()
	proposals := s.proposals.listProposals(func(proposal Proposal) bool { return proposal.State == StatePublishing && !isStored(proposal.ID) })
	slices.Reverse(proposals)
	firstIDs := map[string]string{}
	for _, proposal := range proposals {
		for subject := range s.proposals.versions[proposal.ID] {
			if firstID, isFound := firstIDs[subject]; !isFound || s.proposals.precedes(proposal.ID, firstID, subject) {
				firstIDs[subject] = proposal.ID
			}
		}
	}
	for _, proposal := range proposals {
		isDue := true
		for subject := range s.proposals.versions[proposal.ID] {
			isDue = isDue && firstIDs[subject] == proposal.ID
		}
		if isDue {
			ids = append(ids, proposal.ID)
		}
	}
	if len(ids) == 0 && len(proposals) > 0 { // Batches can precede each other in different subjects.
		return []string{proposals[0].ID}
	}
	return ids
}

// precedes reports whether the orders of subject in proposal id are published before those in otherID. The highest
// setpoint or tombstone goes first, so that no station acts on what it supersedes. Commands follow by ascending
// version, since a station skips one that a later command has overtaken.
func (t *proposalTable) precedes(id, otherID, subject string) bool {
	hasCommand, version, otherVersion := t.commandSubjects[id][subject], t.versions[id][subject], t.versions[otherID][subject]
	switch {
	case hasCommand != t.commandSubjects[otherID][subject]:
		return !hasCommand
	case hasCommand:
		return version < otherVersion
	}
	return version > otherVersion
}

// completePublication repeats until the proposal is published or has failed. The orders have IDs that exclude
// their signatures, so neither a repetition after a crash nor a second console can publish anything twice.
// It calls onStored once the peer has all orders.
func (s *Server) completePublication(ctx context.Context, id string, onStored func()) {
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
			warnings, failure = s.confirmOrders(ctx, document.Files(), onStored)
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

// listDelivered reports for each of files whether it is in the peer's log.
func (s *Server) listDelivered(ctx context.Context, files []*record.File) ([]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	isDelivered := make([]bool, len(files))
	return isDelivered, parallel.ForEachWith(peerRequestCount, len(files), func(index int) error {
		_, err := s.peer.GetOrder(ctx, files[index].ID().String())
		if isDelivered[index] = err == nil; client.HasCode(err, client.CodeNotFound) {
			return nil
		}
		return err
	})
}

// storeOrders hands the orders of each subject to the peer in sequence. Its error has client.CodeRefused if a repetition cannot succeed.
func (s *Server) storeOrders(ctx context.Context, files []*record.File, deadline time.Time) error {
	isDelivered, err := s.listDelivered(ctx, files)
	if err != nil {
		return err
	} else if !slices.Contains(isDelivered, true) && time.Now().After(deadline) {
		// A peer relays an order that it cannot store, and another console can have published the same signatures.
		return client.NewError(client.CodeRefused, "the console's peer had not stored it by the deadline, so this console no longer tries; "+
			"stations may have got it all the same, so check 'quorumcast coverage' or the equipment before you draft it again")
	}
	indexesBySubject, refusals := map[string][]int{}, make([]error, len(files))
	for index, file := range files {
		if subject := file.Header().Subject; !isDelivered[index] {
			indexesBySubject[subject] = append(indexesBySubject[subject], index)
		}
	}
	sequences := slices.SortedFunc(maps.Values(indexesBySubject), slices.Compare)
	if err := parallel.ForEachWith(peerRequestCount, len(sequences), func(sequenceIndex int) error {
		var unpublished []*record.File
		for _, index := range sequences[sequenceIndex] {
			if refusals[index] = drafting.CheckDependencies(files[index], unpublished); refusals[index] == nil {
				var err error
				if refusals[index], err = s.storeOrder(ctx, files[index]); err != nil {
					return err
				}
			}
			if refusals[index] != nil {
				unpublished = append(unpublished, files[index])
			}
		}
		return nil
	}); err != nil {
		return err
	}
	if refusals = slices.DeleteFunc(refusals, func(err error) bool { return err == nil }); len(refusals) > 0 {
		return client.NewError(client.CodeRefused, "the peer has published %d of %d orders: %v", len(files)-len(refusals), len(files), refusals[0])
	}
	return nil
}

// storeOrder returns either the peer's final refusal, or an error after which a repetition can succeed.
func (s *Server) storeOrder(ctx context.Context, order *record.File) (refusal, err error) {
	_, refusal = s.peer.Publish(ctx, order.Armor())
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
func (s *Server) confirmOrders(ctx context.Context, files []*record.File, onStored func()) (warnings []string, err error) {
	ids := slicesx.Map(files, func(file *record.File) string { return file.ID().String() })
	firstEffects, err := s.peer.GetEffects(ctx, ids)
	if err != nil {
		return nil, err
	}
	onStored()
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
		isFollowed := effect.Status == client.StatusOutranked && firstEffects[index].Status == "" && s.loadValue(orderBucket, effect.SupersededBy) != nil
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
