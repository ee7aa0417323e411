package mqtt

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"marrowbasin.example/quorumcast/record"
)

const (
	connectTimeout   = 10 * time.Second
	responseTimeout  = 10 * time.Second
	keepAliveSeconds = 30
	// A large packet extends responseTimeout by its transfer time at minBytesPerSecond. The keep-alive ends a dead connection sooner.
	minBytesPerSecond = 1000
	// A payload above largePayloadSize follows a ping, so that its longer timeout does not apply to a connection that is dead already.
	largePayloadSize = minBytesPerSecond
	// maxMessageSize bounds an order as JSON, with its topic and properties.
	maxMessageSize = 2 * record.MaxPayloadSize
)

var (
	// errBroker wraps the failures that a reconnection may resolve.
	errBroker       = errors.New("broker")
	errNoSubscriber = errors.New("no MQTT subscriber")
	// errRefused wraps a PUBACK with a failure code. It is also an errBroker if the connection has ended after that.
	errRefused = errors.New("the broker refused a packet")
	// errNotAccepted wraps a failure between the dial and the CONNACK.
	errNotAccepted = errors.New("not accepted")
)

// brokerConnection is a connected client and the limits that its broker stated.
type brokerConnection struct {
	*paho.Client
	connection net.Conn
	pinger     pinger
	// lifetime ends with the connection. A stop signal does not end it, so that an exchange that has begun can finish.
	lifetime          context.Context
	maxPacketSize     int64 // 0 if there is none
	isRetainAvailable bool
	// publishFailure is the errBroker of a message, after which the connection must not get another order.
	publishFailure error
}

// pinger signals each PINGRESP.
type pinger struct {
	*paho.DefaultPinger
	responses chan struct{}
}

// PingResp implements paho.Pinger.
func (p pinger) PingResp() {
	p.DefaultPinger.PingResp()
	select {
	case p.responses <- struct{}{}:
	default:
	}
}

// dialBroker returns a connection that discards its unsent data when it is closed, or when the process ends.
// Otherwise the kernel would go on retransmitting an order, which could arrive after its successor.
func dialBroker(ctx context.Context, options Options) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", options.Address)
	if err != nil {
		return nil, err
	}
	if err = connection.(*net.TCPConn).SetLinger(0); err == nil && options.TLS != nil {
		config := options.TLS.Clone()
		config.ServerName, _, _ = net.SplitHostPort(options.Address) // DialContext has accepted it.
		secured := tls.Client(connection, config)
		connection, err = secured, secured.HandshakeContext(ctx)
	}
	if err != nil {
		_ = connection.Close() // No order was written.
		return nil, err
	}
	return connection, nil
}

// connectBroker sets no will if that is nil.
func connectBroker(ctx context.Context, options Options, will *paho.Publish) (*brokerConnection, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection, err := dialBroker(ctx, options)
	if err != nil {
		return nil, err
	}
	broker := &brokerConnection{connection: packets.NewThreadSafeConn(connection), pinger: pinger{paho.NewDefaultPinger(), make(chan struct{}, 1)}}
	broker.Client = paho.NewClient(paho.ClientConfig{Conn: broker.connection, PingHandler: broker.pinger, PacketTimeout: computeTimeout(maxMessageSize)})
	request := &paho.Connect{
		ClientID: options.ClientID, CleanStart: true, KeepAlive: keepAliveSeconds,
		Username: options.Username, UsernameFlag: options.Username != "",
		Password: []byte(options.Password), PasswordFlag: options.Password != "",
	}
	if will != nil {
		request.WillMessage = &paho.WillMessage{Topic: will.Topic, Payload: will.Payload, QoS: will.QoS, Retain: will.Retain}
		request.WillProperties = &paho.WillProperties{User: will.Properties.User}
	}
	response, err := broker.Connect(ctx, request)
	if err != nil && response != nil {
		err = fmt.Errorf("%w: %s", err, (&packets.Connack{ReasonCode: response.ReasonCode}).Reason())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNotAccepted, err) // Connect has closed the connection.
	}
	properties := response.Properties
	broker.isRetainAvailable = properties == nil || properties.RetainAvailable
	if properties != nil && properties.MaximumPacketSize != nil {
		broker.maxPacketSize = int64(*properties.MaximumPacketSize)
	}
	lifetime, endLifetime := context.WithCancelCause(context.Background())
	go func() {
		<-broker.Done()
		endLifetime(fmt.Errorf("%w connection lost", errBroker))
	}()
	broker.lifetime = lifetime
	return broker, nil
}

// computeTimeout returns how long a response may take if size bytes precede it in either direction.
func computeTimeout(size int64) time.Duration {
	return responseTimeout + time.Duration(size)*time.Second/minBytesPerSecond
}

// sendPing returns an errBroker unless the broker answers. The connection to a host that is down looks intact until then.
func (b *brokerConnection) sendPing(timeout time.Duration) error {
	select {
	case <-b.pinger.responses:
	default:
	}
	if _, err := packets.NewControlPacket(packets.PINGREQ).WriteTo(b.connection); err != nil {
		return fmt.Errorf("%w connection lost: %w", errBroker, err)
	}
	select {
	case <-b.pinger.responses:
		return nil
	case <-b.lifetime.Done():
		return context.Cause(b.lifetime)
	case <-time.After(timeout):
		return fmt.Errorf("%w did not answer a ping within %s", errBroker, timeout)
	}
}

// publishMessage returns errNoSubscriber if the broker accepted a message that matches no subscription, an
// errBroker if the connection has failed, and another error if the broker refused it. After an errBroker that is no errRefused, the message may have arrived.
func (b *brokerConnection) publishMessage(message *paho.Publish) error {
	// MQTT 5.0, 3.2.2.3.6, forbids a packet above the broker's limit, and the library does not check that.
	size, err := message.Packet().WriteTo(io.Discard)
	if err == nil && b.maxPacketSize > 0 && size > b.maxPacketSize {
		return fmt.Errorf("MQTT packet size %d exceeds the broker's limit of %d bytes", size, b.maxPacketSize)
	}
	ctx, cancel := context.WithTimeout(b.lifetime, computeTimeout(size))
	defer cancel()
	switch response, err := b.Publish(ctx, message); {
	case response == nil:
		b.publishFailure = fmt.Errorf("%w did not acknowledge a packet of %d bytes, which may have arrived: %w", errBroker, size, err)
		return b.publishFailure
	case response.ReasonCode == packets.PubackNoMatchingSubscribers:
		return errNoSubscriber
	case response.ReasonCode != packets.PubackSuccess:
		err := fmt.Errorf("%w of %d bytes with MQTT reason code %#x", errRefused, size, response.ReasonCode)
		// Mosquitto with max_queued_messages 0 closes the connection after a refusal.
		if pingErr := b.sendPing(responseTimeout); pingErr != nil {
			b.publishFailure = fmt.Errorf("%w; %w", err, pingErr)
			return b.publishFailure
		}
		return err
	}
	return nil
}

// isUnanswered reports whether err, from publishMessage, leaves it unknown whether the broker has accepted the message.
func isUnanswered(err error) bool { return errors.Is(err, errBroker) && !errors.Is(err, errRefused) }
