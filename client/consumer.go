package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/osutil/graceful"
)

// handoutTimeout bounds how long Consumer.Next continues after its context has ended.
const handoutTimeout = 5 * time.Second

// Consumer is an open named durable consumer. It has one outstanding order at a time, so only one goroutine should
// call Next. Its methods wait while the daemon is down, until their context ends. If the daemon returns with an empty
// or older store, they open the consumer again.
type Consumer struct {
	client *Client
	// poller has the connection of requestNext, which no other request may share.
	poller  *Client
	path    string
	options ConsumerOptions

	// reopenMutex serializes calls of reopen, and guards isReopenUnconfirmed.
	reopenMutex sync.Mutex
	// isReopenUnconfirmed follows a failed request of reopen, which may have begun a new epoch all the same.
	isReopenUnconfirmed bool
	// mutex guards the fields below, and is not held during requests.
	mutex   sync.Mutex
	opening opening
	// handouts has the orders without a final acknowledgement, by ID. It holds at most one for each subject.
	handouts map[string]handout
	queued   []queuedResult
	// unstarted is the argument of returnHandout until the daemon has recorded it.
	unstarted *Acknowledgement
}

// opening identifies one successful request to open the consumer. The epoch alone can repeat after a loss of the store.
type opening struct {
	epoch       uint64
	reopenCount int
}

type handout struct {
	subject string
	opening opening
	// requestedAt is the time of the request that returned the order, and confirmedAt that of the last one which showed
	// that it holds. lifetimeSeconds is the ExpiresInSeconds of that answer.
	requestedAt, confirmedAt time.Time
	lifetimeSeconds          *float64
}

// HasRetained reports whether this or an earlier opening of the consumer had ConsumerOptions.HasRetained.
func (c *Consumer) HasRetained() bool { return c.options.HasRetained }

// OpenConsumer creates the named consumer, or resumes it with the given options. Any process that opened it earlier gets
// CodeConsumerReplaced from then on. It waits while the daemon is down, and refuses one that is older than this package.
func (c *Client) OpenConsumer(ctx context.Context, name string, options ConsumerOptions) (*Consumer, error) {
	var status ConsumerStatus
	path := getConsumerPath(name)
	err := c.retryWhileUnavailable(ctx, func() error {
		if err := c.checkConsumerSupport(ctx); err != nil {
			return err
		}
		consumers, err := c.ListConsumers(ctx)
		if err != nil {
			return err
		}
		options.HasRetained = options.HasRetained ||
			slices.ContainsFunc(consumers, func(other ConsumerStatus) bool { return other.Name == name && other.Options.HasRetained })
		return c.Call(ctx, http.MethodPut, path, options, &status)
	})
	if err != nil {
		return nil, err
	}
	return &Consumer{
		client: c, poller: New(c.dataDirectory), path: path, options: options, opening: opening{epoch: status.Epoch}, handouts: map[string]handout{},
	}, nil
}

// checkConsumerSupport detects a daemon whose deliveries have no rank, by an endpoint that it lacks.
func (c *Client) checkConsumerSupport(ctx context.Context) error {
	err := c.Call(ctx, http.MethodGet, "/v1/heads?subject=", nil, nil) // No order has this subject.
	if HasCode(err, CodeNotFound) {
		return fmt.Errorf("the daemon in %s is older than this program; upgrade and restart the daemon first", c.dataDirectory)
	}
	return err
}

// retryRequest repeats request while the daemon is down, and after opening a consumer that the daemon has lost.
func (c *Consumer) retryRequest(ctx context.Context, request func(opening) error) error {
	return c.client.retryWhileUnavailable(ctx, func() error {
		used := c.getOpening()
		err := request(used)
		refusal, isRefusal := errors.AsType[*Error](err)
		isLost := isRefusal && (refusal.Reopen || refusal.Code == CodeConsumerReplaced && c.mayHaveReplaced(used))
		if !isLost {
			return err
		}
		if err := c.reopen(ctx, used); err != nil {
			return err
		}
		return request(c.getOpening())
	})
}

func (c *Consumer) getOpening() opening {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.opening
}

// mayHaveReplaced waits for a call of reopen that is in progress, and reports whether this process may have replaced used.
func (c *Consumer) mayHaveReplaced(used opening) bool {
	c.reopenMutex.Lock()
	defer c.reopenMutex.Unlock()
	return c.isReopenUnconfirmed || c.getOpening() != used
}

// reopen replaces the opening lost, unless another goroutine has done so.
func (c *Consumer) reopen(ctx context.Context, lost opening) error {
	c.reopenMutex.Lock()
	defer c.reopenMutex.Unlock()
	if c.getOpening() != lost {
		return nil
	}
	options := c.options
	options.StartAtEnd = false // The consumer is not new, so it must not ignore the orders that it has missed.
	var status ConsumerStatus
	err := c.client.Call(ctx, http.MethodPut, c.path, options, &status)
	if c.isReopenUnconfirmed = err != nil; err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.opening = opening{status.Epoch, lost.reopenCount + 1}
	return nil
}

// ListConsumers returns every consumer, sorted by name.
func (c *Client) ListConsumers(ctx context.Context) (consumers []ConsumerStatus, err error) {
	err = c.Call(ctx, http.MethodGet, "/v1/consumers", nil, &consumers)
	return consumers, err
}

// DeleteConsumer discards the named consumer's position and results.
func (c *Client) DeleteConsumer(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodDelete, getConsumerPath(name), nil, nil)
}

// DismissOrder acknowledges an UnresolvedOrder of the named consumer with ResultDismissed.
func (c *Client) DismissOrder(ctx context.Context, name, id string) error {
	return c.ReportResult(ctx, name, Acknowledgement{ID: id, Result: ResultDismissed})
}

// ReportResult acknowledges an order for the named consumer without opening it, as the subscriber of a bridge does.
func (c *Client) ReportResult(ctx context.Context, name string, acknowledgement Acknowledgement) error {
	return c.Call(ctx, http.MethodPost, getConsumerPath(name)+"/ack", acknowledgement, nil)
}

// Next waits for the next order. Until a setpoint is acknowledged, every call returns it again with a larger Attempt,
// unless it has been superseded or has expired. A command is returned once, except with OneShotRetryAlways.
//
// The order holds when Next returns. After any wait before its effect, call CheckHandout.
//
// The daemon may be handing out an order when ctx ends, so Next then waits up to 5 s for its answer. After
// a deadline it returns that order. After a cancellation it acknowledges it with ResultUnstarted.
func (c *Consumer) Next(ctx context.Context) (Delivery, error) {
	for {
		if delivery, isFound, err := c.PollNext(ctx, time.Minute); isFound || err != nil {
			return delivery, err
		}
	}
}

// PollNext is Next, but returns false if the daemon has had no order for waitTime, rounded up to seconds.
// Unlike a deadline of ctx, waitTime never abandons a handout, however long the daemon takes to save it.
// The orders of busySubjects wait at the daemon, as if those subjects had an order with ResultRunning.
func (c *Consumer) PollNext(ctx context.Context, waitTime time.Duration, busySubjects ...string) (Delivery, bool, error) {
	extended, cancel := graceful.ExtendContext(ctx, handoutTimeout)
	defer cancel()
	for {
		var delivery Delivery
		err := cmp.Or(ctx.Err(), c.sendUnstarted(ctx))
		if err == nil {
			err = c.retryRequest(ctx, func(used opening) (err error) {
				requestedAt := time.Now()
				if delivery, err = c.requestDelivery(ctx, extended, used, waitTime, busySubjects); delivery.Attempt != 0 {
					c.recordHandout(&delivery, used, requestedAt)
				}
				return err
			})
		}
		if err != nil {
			return Delivery{}, false, cmp.Or(ctx.Err(), err)
		} else if delivery.Attempt == 0 {
			return Delivery{}, false, ctx.Err()
		}
		check, checkErr := c.CheckHandout(extended, &delivery)
		if check.State == HandoutValid && !errors.Is(ctx.Err(), context.Canceled) {
			return delivery, true, nil
		}
		if err := cmp.Or(checkErr, c.returnHandout(extended, &delivery)); err != nil {
			return Delivery{}, false, cmp.Or(ctx.Err(), err)
		}
	}
}

// requestDelivery sends the queued results in a request that does not wait, so that their confirmation does not either.
func (c *Consumer) requestDelivery(ctx, extended context.Context, used opening, waitTime time.Duration, busySubjects []string) (Delivery, error) {
	if queued := c.listQueued(used); isTooLargeForNextRequest(queued) {
		if err := c.Flush(extended); err != nil {
			return Delivery{}, err
		}
	} else if len(queued) > 0 {
		delivery, err := c.requestNext(ctx, extended, c.buildNextPath(used, 0, busySubjects), buildNextRequest(queued))
		if err == nil && !delivery.Unsynced {
			c.removeQueued(queued...)
		}
		if err != nil || delivery.Attempt != 0 || ctx.Err() != nil {
			return delivery, err
		}
	}
	return c.requestNext(ctx, extended, c.buildNextPath(used, waitTime, busySubjects), nil)
}

// requestNext closes only its own direction of the connection when ctx ends, which makes the daemon answer at once.
func (c *Consumer) requestNext(ctx, extended context.Context, path string, request any) (delivery Delivery, err error) {
	stop := func() bool { return true }
	defer func() {
		if !stop() {
			c.poller.transport.CloseIdleConnections()
		}
	}()
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if connection, isUnix := info.Conn.(*net.UnixConn); isUnix {
			stop()                                                                // The transport has replaced a connection that the daemon had closed.
			stop = context.AfterFunc(ctx, func() { _ = connection.CloseWrite() }) // The response may have closed it.
		}
	}}
	err = c.poller.Call(httptrace.WithClientTrace(extended, trace), http.MethodPost, path, request, &delivery)
	return delivery, err
}

func (c *Consumer) buildNextPath(used opening, waitTime time.Duration, busySubjects []string) string {
	path := fmt.Sprintf("%s&wait_s=%.0f", c.buildPath("next", used), math.Ceil(max(waitTime, 0).Seconds()))
	if len(busySubjects) > 0 {
		path += "&" + url.Values{"busy_subject": busySubjects}.Encode()
	}
	return path
}

func (c *Consumer) recordHandout(delivery *Delivery, used opening, requestedAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.handouts, func(_ string, earlier handout) bool { return earlier.subject == delivery.Subject })
	c.handouts[delivery.ID] = handout{delivery.Subject, used, requestedAt, requestedAt, delivery.ExpiresInSeconds}
	c.discardQueued(delivery.ID)
}

// findOpening returns the opening in which the order id was handed out, or else the present one. It requires c.mutex.
func (c *Consumer) findOpening(id string) opening {
	if handed, isHandedOut := c.handouts[id]; isHandedOut {
		return handed.opening
	}
	return c.opening
}

// Acknowledge durably records the result of an order. It discards the result of a handout that the daemon has lost
// with its store: the fence then repeats a setpoint, and reports a command.
func (c *Consumer) Acknowledge(ctx context.Context, acknowledgement Acknowledgement) error {
	c.mutex.Lock()
	handed := c.handouts[acknowledgement.ID]
	handedIn := c.findOpening(acknowledgement.ID)
	c.mutex.Unlock()
	err := c.retryRequest(ctx, func(used opening) error {
		if used != handedIn {
			return nil
		}
		return c.client.Call(ctx, http.MethodPost, c.buildPath("ack", used), acknowledgement, nil)
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isFinal := acknowledgement.Result != ResultRunning && acknowledgement.Result != ResultObserved; err == nil && isFinal && c.handouts[acknowledgement.ID].requestedAt.Equal(handed.requestedAt) {
		delete(c.handouts, acknowledgement.ID)
		c.discardQueued(acknowledgement.ID)
	}
	return err
}

// ReportShutdown tells the daemon that this process will request no further order. No decision depends on it.
func (c *Consumer) ReportShutdown(ctx context.Context) error {
	return c.client.Call(ctx, http.MethodDelete, c.buildPath("process", c.getOpening()), nil, nil)
}

func (c *Consumer) buildPath(operation string, used opening) string {
	return fmt.Sprintf("%s/%s?epoch=%d", c.path, operation, used.epoch)
}

func getConsumerPath(name string) string { return "/v1/consumers/" + url.PathEscape(name) }
