package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"
)

// QueuedResult is the short form of an Acknowledgement in a NextRequest.
type QueuedResult struct {
	ID      string `json:"id"`
	Attempt uint32 `json:"attempt"`
	Value   string `json:"value,omitempty"`
}

// NextRequest is the optional body of a request for the next order.
type NextRequest struct {
	// These acknowledgements, with ResultApplied, ResultNone and ResultRunning, are recorded first. They are on disk when
	// the request succeeds, unless its result has Delivery.Unsynced. An order that was not handed out is ignored.
	Applied   []QueuedResult `json:"applied,omitempty"`
	Forwarded []QueuedResult `json:"forwarded,omitempty"`
	Running   []QueuedResult `json:"running,omitempty"`
}

// requestList is one field of a NextRequest.
type requestList struct {
	result   Result
	elements *[]QueuedResult
}

func (r *NextRequest) getLists() []requestList {
	return []requestList{{ResultRunning, &r.Running}, {ResultNone, &r.Forwarded}, {ResultApplied, &r.Applied}}
}

// ListAcknowledgements returns the elements of r in their long form.
func (r *NextRequest) ListAcknowledgements() (acknowledgements []Acknowledgement) {
	for _, list := range r.getLists() {
		for _, queued := range *list.elements {
			acknowledgements = append(acknowledgements, Acknowledgement{ID: queued.ID, Attempt: queued.Attempt, Result: list.result, Value: queued.Value})
		}
	}
	return acknowledgements
}

func buildNextRequest(acknowledgements []Acknowledgement) (request NextRequest) {
	for _, list := range request.getLists() {
		for _, queued := range acknowledgements {
			if queued.Result == list.result { // The cut keeps the request small, and a value that is too long recognizable.
				*list.elements = append(*list.elements, QueuedResult{queued.ID, queued.Attempt, queued.Value[:min(len(queued.Value), MaxValueSize+1)]})
			}
		}
	}
	return request
}

// maxNextRequestSize is the daemon's limit of the body of a request for the next order.
const maxNextRequestSize = 16 << 10

func isTooLargeForNextRequest(acknowledgements []Acknowledgement) bool {
	encoded, _ := json.Marshal(buildNextRequest(acknowledgements)) // Its fields are numbers and strings.
	return len(encoded) > maxNextRequestSize
}

// queuedResult is an argument of QueueResult that is not known to be on the daemon's disk.
type queuedResult struct {
	Acknowledgement
	opening opening
}

// QueueApplied is Acknowledge with ResultApplied, without the wait for the disk. Each call of Next or PollNext sends the result
// until the daemon has synced it, so that one sync serves many orders. Call one of those at once, or Flush.
//
// If this process and the daemon both end before that sync, the order counts as unacknowledged. After a crash of the
// daemon, up to 64 further setpoints get an Attempt of 2 although this is their first.
func (c *Consumer) QueueApplied(delivery Delivery) {
	c.QueueResult(Acknowledgement{ID: delivery.ID, Attempt: delivery.Attempt, Result: ResultApplied})
}

// QueueResult is QueueApplied for ResultApplied with a value, ResultNone and ResultRunning. It returns false, and does
// nothing, for any other result and without an Attempt. Those need Acknowledge.
func (c *Consumer) QueueResult(acknowledgement Acknowledgement) (isQueued bool) {
	if acknowledgement.Attempt == 0 || !slices.Contains([]Result{ResultApplied, ResultNone, ResultRunning}, acknowledgement.Result) {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.discardQueued(acknowledgement.ID)
	if c.queued = append(c.queued, queuedResult{acknowledgement, c.findOpening(acknowledgement.ID)}); acknowledgement.Result != ResultRunning {
		delete(c.handouts, acknowledgement.ID)
	}
	return true
}

// listQueued discards the results of handouts that the daemon has lost with its store, and returns the others.
func (c *Consumer) listQueued(used opening) (acknowledgements []Acknowledgement) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queued = slices.DeleteFunc(c.queued, func(result queuedResult) bool { return result.opening != used })
	for _, result := range c.queued {
		acknowledgements = append(acknowledgements, result.Acknowledgement)
	}
	return acknowledgements
}

func (c *Consumer) removeQueued(synced ...Acknowledgement) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queued = slices.DeleteFunc(c.queued, func(result queuedResult) bool { return slices.Contains(synced, result.Acknowledgement) })
}

// discardQueued keeps a repetition from replacing a later attempt or result of the order id. It requires c.mutex.
func (c *Consumer) discardQueued(id string) {
	c.queued = slices.DeleteFunc(c.queued, func(result queuedResult) bool { return result.ID == id })
}

// Flush returns once the queued results are on disk. Those with ResultApplied are recorded even if another process has opened the consumer.
func (c *Consumer) Flush(ctx context.Context) error {
	var group errgroup.Group
	group.Go(func() error { return c.sendUnstarted(ctx) })
	for _, acknowledgement := range c.listQueued(c.getOpening()) {
		group.Go(func() error { // Concurrent requests share their syncs.
			err := c.Acknowledge(ctx, acknowledgement)
			if HasCode(err, CodeConsumerReplaced) && acknowledgement.Result == ResultApplied {
				err = c.client.Call(ctx, http.MethodPost, c.path+"/ack", acknowledgement, nil)
			}
			if err != nil && !HasCode(err, CodeInvalidRequest) && !HasCode(err, CodeNotFound) { // With those, a restore has lost the handout.
				return fmt.Errorf("acknowledge order %s: %w", acknowledgement.ID, err)
			}
			c.removeQueued(acknowledgement)
			return nil
		})
	}
	return group.Wait()
}
