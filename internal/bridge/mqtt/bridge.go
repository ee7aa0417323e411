// Package mqtt forwards the orders of a consumer to an MQTT 5 broker.
package mqtt

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/bridge"
)

const (
	// The pause before a reconnection doubles between these limits.
	minReconnectDelay = 100 * time.Millisecond
	maxReconnectDelay = 5 * time.Second
)

// Options describes the broker and the form of messages.
type Options struct {
	// Peer is the daemon of the consumer.
	Peer *client.Client
	// Address is the broker's HOST:PORT.
	Address string
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// ClientID must not be empty, so that the broker closes an earlier connection before it serves the next (MQTT 5.0, 3.1.4).
	ClientID string
	// ConsumerID is the result of DeriveClientID. It names the count of commands, which must outlast a change of ClientID.
	ConsumerID         string
	Username, Password string
	// TopicPrefix and a slash precede the order's subject in the topic.
	TopicPrefix string
	// Raw sends the payload alone instead of the order as JSON.
	Raw bool
	// Retain makes the broker keep the current order of each subject.
	Retain bool
	Logger *slog.Logger
}

type forwarder struct {
	consumer *client.Consumer
	options  Options
	// forwardedSubjects have a setpoint that this process forwarded without retaining it.
	forwardedSubjects map[string]bool
	// These cover readMarkers, readOtherMarkers, publishMarker and updateRetainedMarkers.
	markerSubscriptionRefusal, otherSubscriptionRefusal, markerRefusal, orderSubscriptionRefusal refusalDetector
	markerRetryDelay                                                                             time.Duration
	// willRefusal covers a CONNECT with a will. Another is tried once a marker was stored, or a CONNECT without a will has failed too.
	willRefusal refusalDetector
	// isMarkerDenied means that the broker has refused a marker and then disconnected. That lasts until errMarkerRetry, or until a stable connection ends.
	isMarkerDenied bool
	// lastCommandMarker is that of the last forwarded command.
	lastCommandMarker uint64
	// repairBackoffs has the subjects during whose last repair the connection ended.
	repairBackoffs map[string]repairBackoff
	// hasRepairFailed means that the last connection ended in that way.
	hasRepairFailed bool
}

// session is the forwarder during one connection.
type session struct {
	*forwarder
	broker      *brokerConnection
	isRetaining bool
	usesMarkers bool
	// markerRetryTime is zero unless a suspected refusal keeps this connection from using markers.
	markerRetryTime time.Time
	// connectionID is the value of the connection's will.
	connectionID uint64
	// hasLeftovers means that the broker retains orders although this bridge does not, as after a change of its options.
	hasLeftovers bool
	// markers maps the topic of a marker to its value. A marker that is missing says nothing.
	markers map[string]string
	// doubtfulSubjects have a setpoint that is not retained, and that the broker may have lost.
	doubtfulSubjects map[string]bool
	// repetitionBackoffs has the subjects whose last repetition was refused or had no subscriber.
	repetitionBackoffs map[string]repairBackoff
	// checkedSubjects had a retained setpoint for which the bridge has asked whether a one-shot command followed it.
	checkedSubjects map[string]bool
	// emptiedSubjects has the subjects whose marker this connection has written. The value is true after a deletion.
	emptiedSubjects map[string]bool
	// readSubjects have a topic that updateRetainedMarkers has read.
	readSubjects map[string]bool
	// hasDeletionNoSubscriber means that the broker had no subscriber for the last deletion.
	hasDeletionNoSubscriber bool
	// revision is that of the last client.SubjectList with which the broker agrees.
	revision   string
	repairTime time.Time
	// storedCommandMarker is the command marker that this connection has read, or 0.
	storedCommandMarker uint64
	// otherMarkers has the markers of other bridges, by the last level of their topic and by topic.
	otherMarkers map[string]map[string]string
	// repeatedIDs has, by subject, the repetitions that are checked at recheckTime. That happens once in a connection, and after each retry.
	repeatedIDs map[string]string
	recheckTime time.Time
	isRechecked bool
}

// DeriveClientID returns an Options.ClientID for one consumer of one device, in the form that every broker accepts (MQTT 5.0, 3.1.3.1).
func DeriveClientID(deviceKey []byte, consumerName string) string {
	digest := sha256.Sum256(slices.Concat(deviceKey, []byte(consumerName)))
	return fmt.Sprintf("qc%x", digest[:10])
}

// Run forwards orders with QoS 1 until ctx ends, and reconnects as needed. Forwarding proves no actuation, so its result
// is client.ResultNone. If an order may have reached nobody, the result is client.ResultFailed, with a request for a retry.
func Run(ctx context.Context, consumer *client.Consumer, options Options) error {
	if prefix := strings.ReplaceAll(options.TopicPrefix, "%", "_"); prefix == "" || escapeTopic(prefix) != prefix || !utf8.ValidString(prefix) {
		return fmt.Errorf("topic prefix %q must not be empty or contain '+', '#' or unprintable characters", options.TopicPrefix)
	}
	b := &forwarder{consumer: consumer, options: options, forwardedSubjects: map[string]bool{}, repairBackoffs: map[string]repairBackoff{}}
	if err := b.loadLastCommandMarker(ctx); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	for delay := minReconnectDelay; ; delay = min(2*delay, maxReconnectDelay) {
		startTime, wasMarkerDenied := time.Now(), b.isMarkerDenied
		err := b.runConnection(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		} else if !errors.Is(err, errBroker) {
			return err
		}
		isStable := time.Since(startTime) > connectTimeout+maxReconnectDelay
		if isStable { // If each connection tried again, two refusals could end alternate ones forever.
			b.isMarkerDenied = b.isMarkerDenied && !wasMarkerDenied
			b.orderSubscriptionRefusal.allowRetry()
		}
		// After errRefused the broker is reachable, and the refused request has a backoff of its own.
		if isStable || errors.Is(err, errMarkerRetry) || errors.Is(err, errRefused) {
			delay = minReconnectDelay
		}
		options.Logger.Warn("reconnecting to broker", "address", options.Address, "error", err)
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}

func (b *forwarder) runConnection(parent context.Context) error {
	// A process that was replaced must not take the client identifier from its successor.
	if err := b.consumer.CheckEpoch(parent); err != nil {
		return err
	}
	connectionID := b.generateConnectionID()
	will := b.buildWill(connectionID)
	broker, err := connectBroker(parent, b.options, will)
	if isRejected := errors.Is(err, errNotAccepted); will == nil && isRejected {
		b.willRefusal.allowRetry()
	} else if will != nil && (err == nil || isRejected) {
		b.willRefusal.recordRequest(err == nil)
	}
	if err != nil {
		return fmt.Errorf("%w connection: %w", errBroker, err)
	}
	defer func() {
		_ = broker.Disconnect(&paho.Disconnect{ReasonCode: packets.DisconnectDisconnectWithWillMessage})
	}() // The connection may be gone already.
	s := &session{forwarder: b, broker: broker, connectionID: connectionID, isRetaining: b.options.Retain && broker.isRetainAvailable,
		markers: map[string]string{}, doubtfulSubjects: map[string]bool{}, checkedSubjects: map[string]bool{}, repeatedIDs: map[string]string{},
		emptiedSubjects: map[string]bool{}, readSubjects: map[string]bool{}, repetitionBackoffs: map[string]repairBackoff{}}
	if err := s.readBrokerState(parent); err != nil {
		return err
	}
	b.options.Logger.Info("connected to broker", "address", b.options.Address)
	if b.options.Retain && !s.isRetaining {
		b.options.Logger.Warn("the broker does not support retained messages; forwarding without --retain")
	}
	if b.hasRepairFailed { // The broker may refuse many topics by disconnecting, so new orders go first.
		s.repairTime, b.hasRepairFailed = time.Now().Add(repairInterval), false
	}
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	defer context.AfterFunc(broker.lifetime, cancel)()
	for err == nil {
		if err = s.repairBroker(ctx); err == nil {
			err = s.handleNextOrder(parent, ctx)
		}
	}
	if errors.Is(err, context.Canceled) {
		return cmp.Or(context.Cause(broker.lifetime), err)
	}
	return err
}

// readBrokerState finds out from the markers which order of each subject the broker has got last.
func (s *session) readBrokerState(ctx context.Context) error {
	s.usesMarkers = s.broker.isRetainAvailable && !s.isMarkerDenied && !s.markerSubscriptionRefusal.isRefused() && s.markerRefusal.startConnection()
	s.scheduleMarkerRetry()
	if s.broker.isRetainAvailable && s.markerSubscriptionRefusal.startConnection() {
		if err := s.readMarkers(slices.Compact([]string{s.buildRetainedMarkerPrefix(), s.buildCommandMarkerPrefix(), s.buildMarkerPrefix()})...); err != nil {
			return err
		}
	}
	s.hasLeftovers = !s.isRetaining && s.hasRetainedOrder()
	list, err := s.consumer.ListSubjects(ctx, "")
	if err == nil {
		err = s.checkCommands(ctx, list.MarkedCommands)
	}
	if err != nil || s.isRetaining {
		return err
	}
	if err := s.findDoubtfulSubjects(list.Subjects); err != nil || len(s.doubtfulSubjects) == 0 {
		return err
	}
	return s.readOtherMarkers()
}

// handleNextOrder waits for an order until ctx ends or a repair is due. Its acknowledgement outlasts parent.
func (s *session) handleNextOrder(parent, ctx context.Context) error {
	if err := cmp.Or(s.broker.publishFailure, s.checkMarkerRetry(false)); err != nil {
		return err
	}
	waitTime := time.Minute
	if s.isRetaining || s.hasLeftovers || len(s.doubtfulSubjects)+len(s.repeatedIDs) > 0 {
		waitTime = time.Until(s.repairTime)
	}
	if !s.markerRetryTime.IsZero() {
		waitTime = min(waitTime, time.Until(s.markerRetryTime))
	}
	delivery, isFound, err := s.consumer.PollNext(ctx, waitTime)
	if !isFound {
		return err
	}
	acknowledgement, failure := s.attemptDelivery(ctx, delivery)
	if err := bridge.AcknowledgeOrder(parent, s.consumer, acknowledgement, s.options.Logger); err != nil || !errors.Is(failure, errBroker) {
		return err
	}
	return failure
}

func (s *session) attemptDelivery(ctx context.Context, delivery client.Delivery) (client.Acknowledgement, error) {
	receiveTime := time.Now()
	if delivery.OneShot { // It is not sent twice, so it must not enter a dead connection.
		s.hasDeletionNoSubscriber = false
		err := s.checkMarkerRetry(true)
		if err == nil {
			err = s.broker.sendPing(responseTimeout)
		}
		if err == nil && !s.isRepairDeferred(delivery.Subject) { // After a refusal, the command fails instead of blocking others.
			err = s.recordRepairFailure(delivery.Subject, s.removeSetpointForCommand(ctx, delivery))
			err = cmp.Or(err, s.broker.publishFailure) // The marker of the deletion can end the connection too.
		}
		if err != nil || delivery.ExpiresInSeconds != nil && *delivery.ExpiresInSeconds > 0 && computeRemainingLifetime(delivery, receiveTime) <= 0 {
			return client.Acknowledgement{ID: delivery.ID, Attempt: delivery.Attempt, Result: client.ResultUnstarted}, err
		}
	} else if len(delivery.Payload) > largePayloadSize {
		if err := s.broker.sendPing(responseTimeout); err != nil {
			return client.Acknowledgement{ID: delivery.ID, Attempt: delivery.Attempt, Result: client.ResultUnstarted}, err
		}
	}
	// The order also fails if the connection broke, since that is how some brokers refuse a message.
	if failure := s.forwardOrder(delivery, receiveTime); failure != nil {
		s.options.Logger.Error("order was not forwarded", "order_id", delivery.ID, "topic", buildTopic(s.options.TopicPrefix, delivery.Subject), "reason", failure)
		if retainedID, isKnown := s.getRetainedID(delivery.Subject); !delivery.OneShot && (retainedID != "" || !isKnown) {
			s.repairTime, s.revision = time.Time{}, ""
		}
		return client.Acknowledgement{ID: delivery.ID, Attempt: delivery.Attempt, Result: client.ResultFailed, Reason: failure.Error(),
			Retry: true, Undelivered: !isUnanswered(failure)}, failure
	}
	acknowledgement := client.Acknowledgement{ID: delivery.ID}
	if delivery.OneShot {
		acknowledgement.Marker = s.writeCommandMarker(delivery)
	} else if !s.isRetaining && !delivery.Superseded && s.mayUseMarkers() {
		acknowledgement.Marker = 1 // Any value sets client.SubjectStatus.Marked.
	}
	return acknowledgement, nil
}

// forwardOrder returns nil if the broker has a subscriber for the order or retains it.
func (s *session) forwardOrder(delivery client.Delivery, receiveTime time.Time) error {
	message, err := buildMessage(delivery, receiveTime, s.options)
	if err != nil {
		return err
	}
	message.Retain = message.Retain && s.isRetaining
	if err := s.removeRetainedPredecessor(delivery); err != nil {
		return err
	}
	// Another bridge's read of this topic counts as a subscriber for a moment, so a command needs one for two consecutive messages.
	// A broker may forward no deletion at all, which an empty message that is not retained rules out.
	if delivery.OneShot && s.hasDeletionNoSubscriber {
		probe := buildRemoval(message.Topic)
		probe.Retain = false
		if err := s.broker.publishMessage(probe); errors.Is(err, errNoSubscriber) || errors.Is(err, errBroker) {
			return err
		}
	}
	if message.Retain {
		if err := s.removeEmptyMarker(delivery.Subject); err != nil {
			return err
		}
	}
	if err = s.broker.publishMessage(message); err == nil && !s.isRetaining && !delivery.OneShot && !delivery.Superseded {
		s.writeMarker(delivery)
	}
	if !message.Retain || err != nil && !errors.Is(err, errNoSubscriber) {
		return err
	}
	s.writeRetainedMarker(delivery.Subject, delivery.ID, message.Properties.MessageExpiry)
	// An empty message is never retained, and one with the minimum expiry is gone at once.
	if expiry := message.Properties.MessageExpiry; len(message.Payload) == 0 || expiry != nil && *expiry == 1 {
		return err
	}
	return nil
}
