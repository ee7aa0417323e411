package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"
)

// AppliedOrder is the short form of an Acknowledgement with ResultApplied.
type AppliedOrder struct {
	ID      string `json:"id"`
	Attempt uint32 `json:"attempt"`
}

// NextRequest is the optional body of a request for the next order.
type NextRequest struct {
	// Applied are recorded first. They are on disk when the request succeeds, unless its result has Delivery.Unsynced.
	// An order that was not handed out is ignored.
	Applied []AppliedOrder `json:"applied"`
}

// queuedResult is an argument of QueueApplied that is not known to be on the daemon's disk.
type queuedResult struct {
	AppliedOrder
	opening opening
}

// QueueApplied is Acknowledge with ResultApplied, without the wait for the disk. Each call of Next or PollNext sends the result
// until the daemon has synced it, so that one sync serves many orders. Call one of those at once, or Flush.
//
// If this process and the daemon both end before that sync, the order counts as unacknowledged. After a crash of the
// daemon, up to 64 further setpoints get an Attempt of 2 although this is their first.
func (c *Consumer) QueueApplied(delivery Delivery) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queued = append(c.queued, queuedResult{AppliedOrder{delivery.ID, delivery.Attempt}, c.findOpening(delivery.ID)})
	delete(c.handouts, delivery.ID)
}

// listQueued discards the results of handouts that the daemon has lost with its store, and returns the others.
func (c *Consumer) listQueued(used opening) (applied []AppliedOrder) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queued = slices.DeleteFunc(c.queued, func(result queuedResult) bool { return result.opening != used })
	for _, result := range c.queued {
		applied = append(applied, result.AppliedOrder)
	}
	return applied
}

func (c *Consumer) removeQueued(applied ...AppliedOrder) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queued = slices.DeleteFunc(c.queued, func(result queuedResult) bool { return slices.Contains(applied, result.AppliedOrder) })
}

// discardQueued keeps a repetition from replacing a later attempt or result of the order id. It requires c.mutex.
func (c *Consumer) discardQueued(id string) {
	c.queued = slices.DeleteFunc(c.queued, func(result queuedResult) bool { return result.ID == id })
}

// Flush returns once the results of QueueApplied are on disk, even if another process has opened the consumer.
func (c *Consumer) Flush(ctx context.Context) error {
	var group errgroup.Group
	for _, applied := range c.listQueued(c.getOpening()) {
		group.Go(func() error { // Concurrent requests share their syncs.
			acknowledgement := Acknowledgement{ID: applied.ID, Attempt: applied.Attempt, Result: ResultApplied}
			err := c.Acknowledge(ctx, acknowledgement)
			if HasCode(err, CodeConsumerReplaced) {
				err = c.client.Call(ctx, http.MethodPost, c.path+"/ack", acknowledgement, nil)
			}
			if err != nil && !HasCode(err, CodeInvalidRequest) && !HasCode(err, CodeNotFound) { // With those, a restore has lost the handout.
				return fmt.Errorf("acknowledge order %s: %w", applied.ID, err)
			}
			c.removeQueued(applied)
			return nil
		})
	}
	return group.Wait()
}
