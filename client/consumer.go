package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/osutil/graceful"
)

const (
	// handoutTimeout bounds how long Consumer.Next continues after its context has ended.
	handoutTimeout = 5 * time.Second
	// If a request for an order took over maxUncheckedAge, its response may have waited for a paused process.
	maxUncheckedAge = 100 * time.Millisecond
)

// Consumer is an open named durable consumer. It has one outstanding order at a
// time, so only one goroutine should call Next. Its methods wait while the daemon
// is down, until their context ends.
type Consumer struct {
	client *Client
	path   string
	epoch  uint64
	isNew  bool
}

// IsNew reports whether the name had no consumer before Client.OpenConsumer.
func (c *Consumer) IsNew() bool { return c.isNew }

// OpenConsumer creates the named consumer at the beginning of the log, or
// resumes it with the given options. Any process that opened it earlier gets
// CodeConsumerReplaced from then on. It waits while the daemon is down, and refuses one that is older than this package.
func (c *Client) OpenConsumer(ctx context.Context, name string, options ConsumerOptions) (*Consumer, error) {
	var status ConsumerStatus
	path, isNew := getConsumerPath(name), false
	err := c.retryWhileUnavailable(ctx, func() error {
		if err := c.checkConsumerSupport(ctx); err != nil {
			return err
		}
		if consumers, err := c.ListConsumers(ctx); err == nil { // An earlier iteration may have created it.
			isNew = isNew || !slices.ContainsFunc(consumers, func(other ConsumerStatus) bool { return other.Name == name })
		}
		return c.Call(ctx, http.MethodPut, path, options, &status)
	})
	if err != nil {
		return nil, err
	}
	return &Consumer{client: c, path: path, epoch: status.Epoch, isNew: isNew}, nil
}

// checkConsumerSupport detects a daemon that would hand out orders and then refuse their results, by an endpoint or a field that it lacks.
func (c *Client) checkConsumerSupport(ctx context.Context) error {
	path := getConsumerPath("any")
	if err := c.probeDaemon(ctx, http.MethodGet, path+"/subjects?subject=", nil); err != nil {
		return err
	}
	// The body has the newest fields. Every daemon refuses it, since Blocked requires Undelivered and ID is empty.
	return c.probeDaemon(ctx, http.MethodPost, path+"/ack", Acknowledgement{Blocked: true, Marker: 1})
}

// probeDaemon ignores a refusal of the request, unless the daemon is unavailable or lacks the endpoint or a field of body.
func (c *Client) probeDaemon(ctx context.Context, method, path string, body any) error {
	err := c.Call(ctx, method, path, body, nil)
	refusal, isRefusal := errors.AsType[*Error](err)
	if !isRefusal || errors.Is(err, ErrUnavailable) {
		return err
	}
	lacksEndpoint := refusal.Code == CodeNotFound && strings.HasPrefix(refusal.Message, "no endpoint")
	if lacksEndpoint || refusal.Code == CodeInvalidRequest && strings.Contains(refusal.Message, "unknown field") {
		return fmt.Errorf("the daemon in %s is older than this program and would refuse its results; upgrade and restart the daemon first", c.dataDirectory)
	}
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

// Next waits for the next order. Until that order is acknowledged, every call
// returns it again with a larger Attempt, unless it has been superseded or has
// expired in the meantime.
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
	for returnedID := ""; ; {
		var delivery Delivery
		startTime, err := time.Now(), ctx.Err()
		if err == nil {
			err = c.client.retryWhileUnavailable(ctx, func() error { return c.requestNext(ctx, extended, waitTime, busySubjects, &delivery) })
		}
		if err != nil {
			return Delivery{}, false, cmp.Or(ctx.Err(), err)
		} else if delivery.Attempt == 0 {
			return Delivery{}, false, ctx.Err()
		}
		// The log's flags ignore ConsumerOptions.Groups, so an order that is handed out again is accepted.
		mayBeStale := time.Since(startTime) > maxUncheckedAge
		isOutdated := mayBeStale && (delivery.ID != returnedID && c.isOutdated(extended, delivery) || c.isReplaced(extended))
		if !isOutdated && !errors.Is(ctx.Err(), context.Canceled) {
			return delivery, true, nil
		}
		returnedID = delivery.ID
		_ = c.Acknowledge(extended, Acknowledgement{ID: delivery.ID, Attempt: delivery.Attempt, Result: ResultUnstarted}) // After a failure, the attempt counts.
	}
}

// isReplaced reports whether another process has opened the consumer, and so may have got the same order.
func (c *Consumer) isReplaced(ctx context.Context) bool {
	return HasCode(c.CheckEpoch(ctx), CodeConsumerReplaced)
}

// isOutdated reports whether the order's flags may have changed since the daemon sent it.
func (c *Consumer) isOutdated(ctx context.Context, delivery Delivery) bool {
	var order Order
	err := c.client.retryWhileUnavailable(ctx, func() (err error) {
		order, err = c.client.GetOrder(ctx, delivery.ID)
		return err
	})
	return err != nil || order.Expired && !delivery.Expired || order.Superseded && !delivery.Superseded || order.Held != ""
}

// requestNext closes only its own direction of the connection when ctx ends, which makes the daemon answer at once.
func (c *Consumer) requestNext(ctx, extended context.Context, waitTime time.Duration, busySubjects []string, delivery *Delivery) error {
	stop := func() bool { return false }
	defer func() { stop() }()
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if connection, isUnix := info.Conn.(*net.UnixConn); isUnix {
			stop = context.AfterFunc(ctx, func() { _ = connection.CloseWrite() }) // The response may have closed it.
		}
	}}
	path := fmt.Sprintf("%s&wait_s=%.0f", c.buildPath("next"), math.Ceil(max(waitTime, 0).Seconds()))
	if len(busySubjects) > 0 {
		path += "&" + url.Values{"busy_subject": busySubjects}.Encode()
	}
	return c.client.Call(httptrace.WithClientTrace(extended, trace), http.MethodPost, path, nil, delivery)
}

// Acknowledge durably records the result and moves the consumer past the order.
// For an order that the consumer has already passed, it only updates the result.
func (c *Consumer) Acknowledge(ctx context.Context, acknowledgement Acknowledgement) error {
	return c.client.retryWhileUnavailable(ctx, func() error { return c.client.Call(ctx, http.MethodPost, c.buildPath("ack"), acknowledgement, nil) })
}

// ReportShutdown tells the daemon that this process will request no further order, so that a new
// name skips the one-shot commands of this consumer. It does not wait for a daemon that is down.
func (c *Consumer) ReportShutdown(ctx context.Context) error {
	return c.client.Call(ctx, http.MethodDelete, c.buildPath("process"), nil, nil)
}

func (c *Consumer) buildPath(operation string) string {
	return fmt.Sprintf("%s/%s?epoch=%d", c.path, operation, c.epoch)
}

func getConsumerPath(name string) string { return "/v1/consumers/" + url.PathEscape(name) }
