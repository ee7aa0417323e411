// Package mqtt forwards the orders of a consumer to an MQTT 5 broker.
package mqtt

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/eclipse/paho.golang/paho"

	"marrowbasin.example/quorumcast/client"
)

const (
	// The pause before a reconnection doubles between these limits.
	minReconnectDelay = 100 * time.Millisecond
	maxReconnectDelay = 5 * time.Second
	// maxEmptyTopicCount bounds bridge.emptyTopics, which is cleared at the limit.
	maxEmptyTopicCount = 4096
)

// Options describes the broker and the form of messages.
type Options struct {
	// Address is the broker's HOST:PORT.
	Address string
	// TLS is nil for plain TCP.
	TLS                *tls.Config
	ClientID           string
	Username, Password string
	// TopicPrefix and a slash precede the order's subject in the topic.
	TopicPrefix string
	// Raw sends the payload alone instead of the order as JSON.
	Raw bool
	// Retain makes the broker keep the current order of each subject.
	Retain bool
	Logger *slog.Logger
}

type bridge struct {
	consumer *client.Consumer
	options  Options
	// staleTopic, unless it is empty, may retain the predecessor of an order that the broker did not accept.
	staleTopic string
	// emptyTopics have no retained message, so that a retry need not delete it again.
	emptyTopics map[string]bool
}

// Run forwards orders with QoS 1 until ctx ends, and reconnects as needed. Forwarding proves no actuation, so its result
// is client.ResultNone. If an order may have reached nobody, the result is client.ResultFailed, with a request for a retry.
func Run(ctx context.Context, consumer *client.Consumer, options Options) error {
	if prefix := strings.ReplaceAll(options.TopicPrefix, "%", "_"); prefix == "" || escapeTopic(prefix) != prefix || !utf8.ValidString(prefix) {
		return fmt.Errorf("topic prefix %q must not be empty or contain '+', '#' or unprintable characters", options.TopicPrefix)
	}
	b := &bridge{consumer: consumer, options: options, emptyTopics: map[string]bool{}}
	for delay := minReconnectDelay; ; delay = min(2*delay, maxReconnectDelay) {
		startTime := time.Now()
		err := b.runConnection(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		} else if !errors.Is(err, errBroker) {
			return err
		}
		if time.Since(startTime) > connectTimeout+maxReconnectDelay {
			delay = minReconnectDelay
		}
		options.Logger.Warn("reconnecting to broker", "address", options.Address, "error", err)
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}

func (b *bridge) runConnection(parent context.Context) error {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	broker, err := connectBroker(ctx, b.options)
	if err != nil {
		return fmt.Errorf("%w connection: %w", errBroker, err)
	}
	defer func() { _ = broker.Disconnect(&paho.Disconnect{}) }() // The connection may be gone already.
	go func() {
		<-broker.Done()
		cancel(fmt.Errorf("%w connection lost", errBroker))
	}()
	b.options.Logger.Info("connected to broker", "address", b.options.Address)
	if b.options.Retain && !broker.isRetainAvailable {
		b.options.Logger.Warn("the broker does not support retained messages; forwarding without --retain")
	}
	for {
		if err := b.removeStaleMessage(ctx, broker); err != nil {
			return err
		}
		delivery, err := b.consumer.Next(ctx)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			return err
		}
		message, err := buildMessage(delivery, b.options)
		if err != nil {
			return err
		}
		acknowledgement := client.Acknowledgement{ID: delivery.ID}
		failure := b.forwardMessage(ctx, broker, message)
		if failure != nil { // also if the connection broke, since that is how some brokers refuse a message
			acknowledgement.Result, acknowledgement.Reason, acknowledgement.Retry = client.ResultFailed, failure.Error(), true
			b.options.Logger.Error("order was not forwarded", "order_id", delivery.ID, "topic", message.Topic, "reason", failure)
		}
		if err := b.consumer.Acknowledge(parent, acknowledgement); err != nil {
			return err
		} else if errors.Is(failure, errBroker) {
			return failure
		}
	}
}

// forwardMessage returns nil if the broker has a subscriber for message or retains it.
func (b *bridge) forwardMessage(ctx context.Context, broker *brokerConnection, message *paho.Publish) error {
	message.Retain = message.Retain && broker.isRetainAvailable
	err := broker.publishMessage(ctx, message)
	if !message.Retain {
		return err
	}
	if err != nil && !errors.Is(err, errNoSubscriber) {
		if !b.emptyTopics[message.Topic] || errors.Is(err, errBroker) {
			b.staleTopic = message.Topic
		}
		return err
	}
	delete(b.emptyTopics, message.Topic)
	// An empty message is never retained, and one with the minimum expiry is gone at once.
	if expiry := message.Properties.MessageExpiry; len(message.Payload) == 0 || expiry != nil && *expiry == 1 {
		return err
	}
	return nil
}

// removeStaleMessage returns only an errBroker. After a failure, the next retry of the order repeats the removal.
func (b *bridge) removeStaleMessage(ctx context.Context, broker *brokerConnection) error {
	topic := b.staleTopic
	if b.staleTopic = ""; topic == "" || !broker.isRetainAvailable {
		return nil
	}
	switch err := broker.publishMessage(ctx, buildRemoval(topic)); {
	case errors.Is(err, errBroker):
		return err
	case err == nil || errors.Is(err, errNoSubscriber):
		if len(b.emptyTopics) >= maxEmptyTopicCount {
			clear(b.emptyTopics)
		}
		b.emptyTopics[topic] = true
	default:
		b.options.Logger.Error("a superseded retained message was not deleted", "topic", topic, "reason", err)
	}
	return nil
}
