package mqtt

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
)

const (
	// MQTT does not mark the last retained message, so the list ends after a pause of retainedQuietPeriod.
	retainedQuietPeriod = 200 * time.Millisecond
	// maxRetainedCount bounds the result of collectRetainedMessages.
	maxRetainedCount = 1 << 16
)

// retainedMessage has the properties of a marker or an order.
type retainedMessage struct {
	id     string
	expiry *uint32
}

// collectRetainedMessages returns, by topic, the retained messages with an idProperty that the broker sends in response to subscribe.
// A topic that is missing may still have one, since a broker may refuse the subscription or withhold messages.
func (b *brokerConnection) collectRetainedMessages(subscribe func() error) (map[string]retainedMessage, error) {
	var mutex sync.Mutex
	messages, isComplete := map[string]retainedMessage{}, false
	countMessages := func() int { mutex.Lock(); defer mutex.Unlock(); return len(messages) }
	defer func() { mutex.Lock(); defer mutex.Unlock(); isComplete = true }()
	defer b.AddOnPublishReceived(func(received paho.PublishReceived) (bool, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if message := received.Packet; !isComplete && message.Retain && message.Properties != nil && len(messages) < maxRetainedCount {
			if id := message.Properties.User.Get(idProperty); id != "" {
				messages[message.Topic] = retainedMessage{id, message.Properties.MessageExpiry}
			}
		}
		return true, nil
	})()
	if err := subscribe(); err != nil {
		return nil, err
	}
	for count := -1; count != countMessages(); time.Sleep(retainedQuietPeriod) {
		count = countMessages()
	}
	return messages, nil
}

// readRetainedIDs maps the topics below prefixes to the values of their markers.
func (b *brokerConnection) readRetainedIDs(prefixes ...string) (map[string]string, error) {
	var filters []string
	for _, prefix := range prefixes {
		filters = append(filters, prefix+"/#")
	}
	return b.readMatchingIDs(filters)
}

// readMatchingIDs maps the topics that match filters to the values of their markers.
func (b *brokerConnection) readMatchingIDs(filters []string) (map[string]string, error) {
	var request paho.Subscribe
	for _, filter := range filters {
		request.Subscriptions = append(request.Subscriptions, paho.SubscribeOptions{Topic: filter})
	}
	messages, err := b.collectRetainedMessages(func() error {
		ctx, cancel := context.WithTimeout(b.lifetime, responseTimeout)
		defer cancel()
		if response, err := b.Subscribe(ctx, &request); response == nil {
			return fmt.Errorf("%w did not answer the subscription to %q: %w", errBroker, filters, err)
		}
		return b.sendPing(responseTimeout)
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(b.lifetime, responseTimeout)
	defer cancel()
	if _, err := b.Unsubscribe(ctx, &paho.Unsubscribe{Topics: filters}); err != nil {
		return nil, fmt.Errorf("%w did not end the subscription to %q: %w", errBroker, filters, err)
	}
	ids := map[string]string{}
	for topic, message := range messages {
		ids[topic] = message.id
	}
	return ids, nil
}

// readRetainedOrders sends the SUBSCRIBE and the UNSUBSCRIBE of each topic in one write, and only once the broker has read all
// earlier data. The subscription therefore ends at once, even if this process stops. It returns only an errBroker.
func (b *brokerConnection) readRetainedOrders(topics []string) (map[string]retainedMessage, error) {
	return b.collectRetainedMessages(func() error {
		if err := b.sendPing(responseTimeout); err != nil { // The timeout below is too long for a connection that is dead already.
			return err
		}
		for _, topic := range topics {
			// The library has no request in progress, and ignores the responses to these packet identifiers.
			var request bytes.Buffer
			_, subscribeErr := (&packets.Subscribe{PacketID: math.MaxUint16, Subscriptions: []packets.SubOptions{{Topic: topic}}}).WriteTo(&request)
			_, unsubscribeErr := (&packets.Unsubscribe{PacketID: math.MaxUint16 - 1, Topics: []string{topic}}).WriteTo(&request)
			if err := errors.Join(subscribeErr, unsubscribeErr, writeAtomically(b.connection, request.Bytes())); err != nil {
				return fmt.Errorf("%w subscription to %q: %w", errBroker, topic, err)
			}
			if err := b.sendPing(computeTimeout(maxMessageSize)); err != nil {
				return err
			}
		}
		return nil
	})
}

// writeAtomically requires a connection from packets.NewThreadSafeConn.
func writeAtomically(connection net.Conn, data []byte) error {
	lock := connection.(sync.Locker)
	lock.Lock()
	defer lock.Unlock()
	_, err := connection.Write(data)
	return err
}
