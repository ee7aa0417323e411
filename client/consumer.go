package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
)

// Consumer is an open named durable consumer. It has one outstanding order at a
// time, so only one goroutine should call Next. Its methods wait while the daemon
// is down, until their context ends.
type Consumer struct {
	client *Client
	path   string
	epoch  uint64
}

// OpenConsumer creates the named consumer at the beginning of the log, or
// resumes it with the given options. Any process that opened it earlier gets
// CodeConsumerReplaced from then on. It waits while the daemon is down.
func (c *Client) OpenConsumer(ctx context.Context, name string, options ConsumerOptions) (*Consumer, error) {
	var status ConsumerStatus
	path := getConsumerPath(name)
	err := c.retryWhileUnavailable(ctx, func() error { return c.Call(ctx, http.MethodPut, path, options, &status) })
	if err != nil {
		return nil, err
	}
	return &Consumer{client: c, path: path, epoch: status.Epoch}, nil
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
	return c.Call(ctx, http.MethodPost, getConsumerPath(name)+"/ack", Acknowledgement{ID: id, Result: ResultDismissed}, nil)
}

// Next waits for the next order. Until that order is acknowledged, every call
// returns it again with a larger Attempt, unless it has been superseded or has
// expired in the meantime.
func (c *Consumer) Next(ctx context.Context) (Delivery, error) {
	var delivery Delivery
	for delivery.Attempt == 0 {
		if err := c.post(ctx, "next", nil, &delivery); err != nil {
			return Delivery{}, err
		}
	}
	return delivery, nil
}

// Acknowledge durably records the result and moves the consumer past the order.
// For an order that the consumer has already passed, it only updates the result.
func (c *Consumer) Acknowledge(ctx context.Context, acknowledgement Acknowledgement) error {
	return c.post(ctx, "ack", acknowledgement, nil)
}

func (c *Consumer) post(ctx context.Context, operation string, request, response any) error {
	path := fmt.Sprintf("%s/%s?epoch=%d", c.path, operation, c.epoch)
	return c.client.retryWhileUnavailable(ctx, func() error { return c.client.Call(ctx, http.MethodPost, path, request, response) })
}

func getConsumerPath(name string) string { return "/v1/consumers/" + url.PathEscape(name) }
