// Package mqtt forwards the orders of a consumer to an MQTT 5 broker.
package mqtt

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"marrowbasin.example/quorumcast/client"
)

const (
	connectTimeout   = 10 * time.Second
	keepAliveSeconds = 30
	// The pause before a reconnection doubles between these limits.
	minReconnectDelay = 100 * time.Millisecond
	maxReconnectDelay = 5 * time.Second
)

// errBroker wraps the failures that a reconnection may resolve.
var errBroker = errors.New("broker")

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

// Run forwards orders with QoS 1 until ctx ends, and reconnects as needed. An
// order is acknowledged only after the broker has acknowledged it. That proves
// no actuation, so the result is client.ResultNone, or client.ResultFailed if
// the broker can never accept the message, or had no subscriber and did not retain it.
func Run(ctx context.Context, consumer *client.Consumer, options Options) error {
	if prefix := strings.ReplaceAll(options.TopicPrefix, "%", "_"); prefix == "" || escapeTopic(prefix) != prefix || !utf8.ValidString(prefix) {
		return fmt.Errorf("topic prefix %q must not be empty or contain '+', '#' or unprintable characters", options.TopicPrefix)
	}
	for delay := minReconnectDelay; ; delay = min(2*delay, maxReconnectDelay) {
		startTime := time.Now()
		err := runConnection(ctx, consumer, options)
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

func runConnection(parent context.Context, consumer *client.Consumer, options Options) error {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	broker, err := connectBroker(ctx, options)
	if err != nil {
		return fmt.Errorf("%w connection: %w", errBroker, err)
	}
	defer func() { _ = broker.Disconnect(&paho.Disconnect{}) }() // The connection may be gone already.
	go func() {
		<-broker.Done()
		cancel(fmt.Errorf("%w connection lost", errBroker))
	}()
	options.Logger.Info("connected to broker", "address", options.Address)
	for {
		delivery, err := consumer.Next(ctx)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			return err
		}
		message, err := buildMessage(delivery, options)
		if err != nil {
			return err
		}
		failureReason, err := broker.publishMessage(ctx, message)
		if err != nil {
			return fmt.Errorf("%w did not accept order %s: %w", errBroker, delivery.ID, err)
		}
		acknowledgement := client.Acknowledgement{ID: delivery.ID}
		if failureReason != "" {
			acknowledgement.Result, acknowledgement.Reason = client.ResultFailed, failureReason+" for "+message.Topic
			options.Logger.Error("order was not forwarded", "order_id", delivery.ID, "topic", message.Topic, "reason", failureReason)
		}
		if err := consumer.Acknowledge(parent, acknowledgement); err != nil {
			return err
		}
	}
}

// brokerConnection is a connected client and the limit that its broker stated.
type brokerConnection struct {
	*paho.Client
	maxPacketSize int64 // 0 if there is none
}

// publishMessage returns an error if another attempt may succeed. Otherwise it returns the reason for which the
// message reaches nobody, if there is one: repeating such a message would block all later orders.
func (b *brokerConnection) publishMessage(ctx context.Context, message *paho.Publish) (failureReason string, err error) {
	// MQTT 5.0, 3.2.2.3.6, forbids a packet above the broker's limit, and the library does not check that.
	size, err := message.Packet().WriteTo(io.Discard)
	if err == nil && b.maxPacketSize > 0 && size > b.maxPacketSize {
		return fmt.Sprintf("MQTT packet size %d exceeds the broker's limit of %d bytes", size, b.maxPacketSize), nil
	}
	response, err := b.Publish(ctx, message)
	if response == nil {
		return "", err
	}
	switch response.ReasonCode {
	case packets.PubackTopicNameInvalid, packets.PubackPayloadFormatInvalid:
		return fmt.Sprintf("MQTT reason code %#x", response.ReasonCode), nil
	case packets.PubackNoMatchingSubscribers:
		if !message.Retain || len(message.Payload) == 0 { // An empty message is never retained (3.3.1.3).
			return "no MQTT subscriber", nil
		}
	}
	return "", err
}

func connectBroker(ctx context.Context, options Options) (*brokerConnection, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	dial := new(net.Dialer).DialContext
	if options.TLS != nil {
		dial = (&tls.Dialer{Config: options.TLS}).DialContext
	}
	connection, err := dial(ctx, "tcp", options.Address)
	if err != nil {
		return nil, err
	}
	broker := &brokerConnection{Client: paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(connection)})}
	response, err := broker.Connect(ctx, &paho.Connect{
		ClientID: options.ClientID, CleanStart: true, KeepAlive: keepAliveSeconds,
		Username: options.Username, UsernameFlag: options.Username != "",
		Password: []byte(options.Password), PasswordFlag: options.Password != "",
	})
	if err != nil && response != nil {
		err = fmt.Errorf("%w: %s", err, (&packets.Connack{ReasonCode: response.ReasonCode}).Reason())
	}
	if err == nil && response.Properties != nil && response.Properties.MaximumPacketSize != nil {
		broker.maxPacketSize = int64(*response.Properties.MaximumPacketSize)
	}
	return broker, err // Connect closes the connection on failure.
}

func buildMessage(delivery client.Delivery, options Options) (*paho.Publish, error) {
	message := &paho.Publish{
		QoS:     1,
		Topic:   options.TopicPrefix + "/" + escapeTopic(delivery.Subject),
		Retain:  options.Retain && !delivery.OneShot && !delivery.Superseded,
		Payload: delivery.Payload,
		Properties: &paho.PublishProperties{User: paho.UserProperties{
			{Key: "id", Value: delivery.ID},
			{Key: "attempt", Value: strconv.FormatUint(uint64(delivery.Attempt), 10)},
		}},
	}
	if options.Raw {
		return message, nil
	}
	var err error
	message.Properties.ContentType = "application/json"
	message.Payload, err = json.Marshal(delivery)
	return message, err
}

// escapeTopic percent-encodes '%', the wildcards and the unprintable characters,
// for which a broker may close the connection. Slashes remain level separators.
func escapeTopic(subject string) string {
	var topic strings.Builder
	for _, character := range subject {
		if unicode.IsPrint(character) && !strings.ContainsRune("%+#", character) {
			topic.WriteRune(character)
			continue
		}
		for _, encoded := range []byte(string(character)) {
			fmt.Fprintf(&topic, "%%%02X", encoded)
		}
	}
	return topic.String()
}
