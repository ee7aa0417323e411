// Package mqtt forwards the orders of a consumer to an MQTT 5 broker, and keeps its topics at the consumer's cursors.
//
// The bridge is the only writer of its topics, and never reads the broker. docs/mqtt.md has the rules for subscribers.
package mqtt

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/eclipse/paho.golang/packets"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/bridge"
)

const (
	// The pause before a reconnection doubles between these limits.
	minReconnectDelay = 100 * time.Millisecond
	maxReconnectDelay = 5 * time.Second
	// A connection is stable once it has lasted so long that a second writer would have reconnected.
	stableDuration = connectTimeout + maxReconnectDelay
	// maxTakeoverCount is the number of consecutive unstable connections that another client may take over.
	// A single takeover can be the work of this bridge's own delayed CONNECT.
	maxTakeoverCount = 3
	// minResetInterval limits the repetitions at a broker that refuses messages by disconnecting.
	minResetInterval = 30 * time.Second
)

// Options describes the broker and the form of messages.
type Options struct {
	// Address is the broker's HOST:PORT.
	Address     string
	UsesTLS     bool
	Credentials Credentials
	// ClientID must not be empty, so that the broker closes an earlier connection before it serves the next (MQTT 5.0, 3.1.4).
	ClientID string
	// TopicPrefix and a slash precede the order's subject in the topic.
	TopicPrefix string
	// Raw sends the payload alone instead of the order as JSON.
	Raw bool
	// Retain makes the broker keep the setpoint at each cursor.
	// The consumer must then have client.ConsumerOptions.HasRetained.
	Retain bool
	// IsHistorian sends messages that outlast their orders. The consumer must then have client.ConsumerOptions.AllTargets.
	IsHistorian bool
	Logger      *slog.Logger
}

// Validate checks the topic prefix, and that the files of the credentials can be read.
func (o *Options) Validate() error {
	prefix := strings.ReplaceAll(o.TopicPrefix, "%", "_")
	if prefix == "" || escapeTopic(prefix) != prefix || !utf8.ValidString(prefix) {
		return fmt.Errorf("topic prefix %q must not be empty or contain '+', '#' or unprintable characters", o.TopicPrefix)
	}
	_, passwordErr := o.Credentials.readPassword()
	_, configErr := o.Credentials.loadTLSConfig()
	return cmp.Or(passwordErr, configErr)
}

// ExpandTopicPrefix replaces "{device}" in prefix with deviceName, as one topic level.
func ExpandTopicPrefix(prefix, deviceName string) string {
	return strings.ReplaceAll(prefix, "{device}", strings.ReplaceAll(escapeTopic(deviceName), "/", "%2F"))
}

// DeriveClientID returns an Options.ClientID in the form that every broker accepts (MQTT 5.0, 3.1.3.1).
// It names the topics and not the device, so a broker serves only one of two bridges that would write the same ones.
func DeriveClientID(topicPrefix string, subjectPatterns []string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", topicPrefix, slices.Sorted(slices.Values(subjectPatterns))))
	return fmt.Sprintf("qc%x", digest[:10])
}

// forwarder is the state that outlasts a connection.
type forwarder struct {
	bridge.Reporter
	options *Options
	// topics has an element for each subject of the consumer.
	topics map[string]*topicState
	// isResetDue means that topics describes an earlier connection. The reset waits until earliestResetTime.
	isResetDue        bool
	earliestResetTime time.Time
	reconnectDelay    time.Duration
	takeoverCount     int
}

// connectionError is the end of a connection, or the failure to make one. A reconnection may resolve it.
type connectionError struct {
	error
	// duration is 0 if there was no connection.
	duration time.Duration
	// wasDuringMessage means that the connection ended while a message was sent, or in response to it.
	wasDuringMessage bool
}

// Run forwards orders with QoS 1 until ctx ends, and reconnects as needed. Forwarding proves no actuation, so its result
// is client.ResultNone. If an order may have reached nobody, the result is client.ResultFailed, with a request for a retry.
// options must be valid.
func Run(ctx context.Context, consumer *client.Consumer, options Options) error {
	f := &forwarder{Reporter: bridge.Reporter{Consumer: consumer, Logger: options.Logger}, options: &options, topics: map[string]*topicState{}}
	for {
		err := f.runConnection(ctx)
		ending, isConnectionError := errors.AsType[connectionError](err)
		if ctx.Err() != nil || !isConnectionError {
			return cmp.Or(ctx.Err(), err)
		}
		if err := f.checkTakeover(ending); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-time.After(f.prepareReconnection(ending)):
		}
	}
}

func (f *forwarder) runConnection(ctx context.Context) error {
	// A process that was replaced must not take the client identifier from its successor.
	if err := f.Consumer.CheckEpoch(ctx); err != nil {
		return err
	}
	broker, err := connectBroker(ctx, f.options)
	if err != nil {
		return connectionError{error: err}
	}
	defer broker.disconnect()
	f.options.Logger.Info("connected to broker", "address", f.options.Address, "client_id", f.options.ClientID)
	if f.options.Retain && !broker.isRetainAvailable {
		f.options.Logger.Warn("the broker does not support retained messages; forwarding without --retain")
	}
	s, startTime := &session{forwarder: f, broker: broker}, time.Now()
	err = s.forwardOrders(ctx)
	duration := time.Since(startTime)
	if err = cmp.Or(f.FlushResults(ctx), err); broker.lifetime.Err() == nil || err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	return connectionError{context.Cause(broker.lifetime), duration, s.hasMessageEndedConnection}
}

// checkTakeover fails if another client keeps using the client identifier. Of two such bridges, the later one fails first.
func (f *forwarder) checkTakeover(ending connectionError) error {
	reason, hasReason := errors.AsType[reasonError](ending.error)
	if !hasReason || reason.code != packets.DisconnectSessionTakenOver || ending.duration > stableDuration {
		f.takeoverCount = 0
	} else if f.takeoverCount++; f.takeoverCount >= maxTakeoverCount {
		return fmt.Errorf("%w; %s", ending.error, f.describeSecondWriter())
	}
	return nil
}

func (f *forwarder) describeSecondWriter() string {
	return fmt.Sprintf("another bridge may use the client identifier %s and write to %s/; "+
		"give each its own --topic-prefix, such as 'quorumcast/{device}'", f.options.ClientID, f.options.TopicPrefix)
}

// prepareReconnection logs the end of a connection, and returns the delay before the next.
func (f *forwarder) prepareReconnection(ending connectionError) time.Duration {
	logger := f.options.Logger
	if errors.Is(ending.error, errClosed) && ending.duration > 0 && ending.duration < stableDuration && !ending.wasDuringMessage {
		logger = logger.With("hint", "if this recurs, "+f.describeSecondWriter()) // Not every broker names a takeover.
	}
	logger.Warn("reconnecting to broker", "address", f.options.Address, "error", ending.error)
	f.isResetDue = true
	if ending.wasDuringMessage { // The subject has a backoff of its own, and must not delay the others.
		return 0
	}
	f.earliestResetTime = time.Time{}
	if ending.duration == 0 { // The broker may return with other rights or limits.
		clear(f.topics)
	} else if ending.duration > stableDuration {
		f.reconnectDelay = 0
	}
	f.reconnectDelay = min(max(2*f.reconnectDelay, minReconnectDelay), maxReconnectDelay)
	return f.reconnectDelay
}
