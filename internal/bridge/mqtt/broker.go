package mqtt

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

const (
	connectTimeout   = 10 * time.Second
	responseTimeout  = 10 * time.Second
	keepAliveSeconds = 30
	// A large packet extends responseTimeout by its transfer time at minBytesPerSecond.
	minBytesPerSecond = 1000
)

var (
	// errNoSubscriber means that the broker has accepted a message that matches no subscription. A broker need not say so.
	errNoSubscriber = errors.New("no MQTT subscriber")
	// errUnsent wraps the end of a connection before a message has entered it.
	errUnsent = errors.New("the message was not sent")
	// errUnanswered wraps the end of a connection after that. Some brokers refuse a message in this way.
	errUnanswered = errors.New("the message may have arrived")
	// errClosed is the end of a connection without a DISCONNECT.
	errClosed = errors.New("the broker closed the connection without a reason")
)

// brokerConnection is a client that only publishes, and has one request outstanding at a time.
type brokerConnection struct {
	connection net.Conn
	// lifetime ends with the connection. A stop signal does not end it, so that an exchange that has begun can finish.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	// responses is unbuffered, so that a response is received before a later disconnection ends lifetime.
	responses chan *packets.ControlPacket
	// exchangeMutex is held from a request until its response.
	exchangeMutex     sync.Mutex
	packetID          uint16
	maxPacketSize     int64 // 0 if there is none
	isRetainAvailable bool
}

// dialBroker returns a connection that discards its unsent data when it is closed, or when the process ends.
// Otherwise the kernel would go on retransmitting an order, which could arrive after its successor.
func dialBroker(ctx context.Context, options *Options) (net.Conn, error) {
	config, err := options.Credentials.loadTLSConfig()
	if err != nil {
		return nil, err
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", options.Address)
	if err != nil {
		return nil, err
	}
	if err = connection.(*net.TCPConn).SetLinger(0); err == nil && options.UsesTLS {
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

// connectBroker returns a connection that the caller must end with disconnect.
func connectBroker(ctx context.Context, options *Options) (*brokerConnection, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	password, err := options.Credentials.readPassword()
	if err != nil {
		return nil, err
	}
	connection, err := dialBroker(ctx, options)
	if err != nil {
		return nil, err
	}
	b := &brokerConnection{connection: connection, responses: make(chan *packets.ControlPacket)}
	b.lifetime, b.endLifetime = context.WithCancelCause(context.Background())
	context.AfterFunc(b.lifetime, func() { _ = connection.Close() })
	defer context.AfterFunc(ctx, func() { b.endLifetime(fmt.Errorf("no answer to CONNECT: %w", ctx.Err())) })()
	go b.readResponses()
	if err := b.startSession(options, password); err != nil {
		b.endLifetime(err)
		return nil, err
	}
	return b, nil
}

func (b *brokerConnection) startSession(options *Options, password []byte) error {
	username := options.Credentials.Username
	request, err := encodePacket(&packets.Connect{
		ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: options.ClientID, CleanStart: true, KeepAlive: keepAliveSeconds,
		Username: username, UsernameFlag: username != "", Password: password, PasswordFlag: len(password) > 0,
	})
	if err != nil {
		return err
	}
	response, err := b.exchangePacket(request, packets.CONNACK, 0)
	if errors.Is(err, errClosed) {
		return fmt.Errorf("%w; it may speak only MQTT 3.1.1, or need mqtts:// or a client certificate", err)
	} else if err != nil {
		return err
	}
	acknowledgement := response.Content.(*packets.Connack)
	properties := acknowledgement.Properties
	if acknowledgement.ReasonCode != packets.ConnackSuccess {
		return fmt.Errorf("the broker refused the connection: %w", reasonError{acknowledgement.ReasonCode, properties})
	} else if properties.MaximumQOS != nil && *properties.MaximumQOS == 0 {
		return errors.New("the broker's maximum QoS is 0, and the bridge needs QoS 1")
	}
	b.isRetainAvailable = properties.RetainAvailable == nil || *properties.RetainAvailable != 0
	if properties.MaximumPacketSize != nil {
		b.maxPacketSize = int64(*properties.MaximumPacketSize)
	}
	keepAlive := keepAliveSeconds * time.Second
	if properties.ServerKeepAlive != nil && *properties.ServerKeepAlive != 0 {
		keepAlive = min(keepAlive, time.Duration(*properties.ServerKeepAlive)*time.Second)
	}
	go b.sendPeriodicPings(keepAlive / 2)
	return nil
}

func (b *brokerConnection) readResponses() {
	for reader := bufio.NewReader(b.connection); b.lifetime.Err() == nil; {
		switch response, err := readResponse(reader); {
		case errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET):
			b.endLifetime(errClosed)
		case err != nil:
			b.endLifetime(err)
		default:
			select {
			case b.responses <- response:
			case <-b.lifetime.Done():
			}
		}
	}
}

func (b *brokerConnection) sendPeriodicPings(interval time.Duration) {
	for ticks := time.Tick(interval); ; {
		select {
		case <-ticks:
			_ = b.sendPing() // A failure ends b.lifetime.
		case <-b.lifetime.Done():
			return
		}
	}
}

// exchangePacket returns the response, or ends the connection and returns the cause of that.
func (b *brokerConnection) exchangePacket(request []byte, responseType byte, packetID uint16) (*packets.ControlPacket, error) {
	b.exchangeMutex.Lock()
	defer b.exchangeMutex.Unlock()
	return b.exchangeLockedPacket(request, responseType, packetID)
}

// exchangeLockedPacket is exchangePacket for a caller that holds b.exchangeMutex.
func (b *brokerConnection) exchangeLockedPacket(request []byte, responseType byte, packetID uint16) (*packets.ControlPacket, error) {
	timeout := responseTimeout + time.Duration(len(request)/minBytesPerSecond)*time.Second
	defer time.AfterFunc(timeout, func() { b.endLifetime(fmt.Errorf("the broker did not answer within %s", timeout)) }).Stop()
	_, _ = b.connection.Write(request) // After a failure, readResponses fails too, and may have the broker's reason.
	select {
	case response := <-b.responses:
		if response.Type == responseType && response.PacketID() == packetID {
			return response, nil
		}
		err := fmt.Errorf("the broker sent an unexpected %s with packet identifier %d", response.PacketType(), response.PacketID())
		b.endLifetime(err)
		return nil, err
	case <-b.lifetime.Done():
		return nil, context.Cause(b.lifetime)
	}
}

// sendPing fails unless the broker answers. The connection to a host that is down looks intact until then.
func (b *brokerConnection) sendPing() error {
	_, err := b.exchangePacket([]byte{packets.PINGREQ << 4, 0}, packets.PINGRESP, 0)
	return err
}

// publishMessage sends message with QoS 1. After any error other than errUnanswered, no subscriber has got it.
func (b *brokerConnection) publishMessage(message *packets.Publish) error {
	return b.publishConfirmedMessage(message, func() error { return nil })
}

// publishConfirmedMessage is publishMessage, and calls confirm after its last wait. That may update message, or refuse it.
func (b *brokerConnection) publishConfirmedMessage(message *packets.Publish, confirm func() error) error {
	b.packetID = max(b.packetID+1, 1)
	message.QoS, message.PacketID = 1, b.packetID
	request, err := encodePacket(message)
	switch {
	case err != nil:
		return err
	case b.maxPacketSize > 0 && int64(len(request)) > b.maxPacketSize: // MQTT 5.0, 3.2.2.3.6
		return fmt.Errorf("MQTT packet size %d exceeds the broker's limit of %d bytes", len(request), b.maxPacketSize)
	case len(request) > minBytesPerSecond: // The longer timeout must not apply to a connection that is dead already.
		_ = b.sendPing()
	}
	response, err := b.exchangeMessage(message, confirm)
	if err != nil {
		return err
	}
	acknowledgement := response.Content.(*packets.Puback)
	if acknowledgement.ReasonCode == packets.PubackNoMatchingSubscribers {
		return errNoSubscriber
	} else if acknowledgement.ReasonCode < packets.PubackUnspecifiedError {
		return nil
	}
	_ = b.sendPing() // Some brokers close the connection after a refusal, and the next message must not enter it.
	return fmt.Errorf("the broker refused the message: %w", reasonError{acknowledgement.ReasonCode, acknowledgement.Properties})
}

// exchangeMessage waits for a periodic ping before it calls confirm.
func (b *brokerConnection) exchangeMessage(message *packets.Publish, confirm func() error) (*packets.ControlPacket, error) {
	b.exchangeMutex.Lock()
	defer b.exchangeMutex.Unlock()
	if err := cmp.Or(confirm(), context.Cause(b.lifetime)); err != nil {
		return nil, fmt.Errorf("%w: %w", errUnsent, err)
	}
	request, err := encodePacket(message)
	if err != nil {
		return nil, err
	}
	response, err := b.exchangeLockedPacket(request, packets.PUBACK, message.PacketID)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnanswered, err)
	}
	return response, nil
}

// disconnect closes the connection before it returns, so that nothing of it can follow the next one.
func (b *brokerConnection) disconnect() {
	// The connection may be gone already, and every message is either acknowledged or abandoned.
	_ = b.connection.SetWriteDeadline(time.Now().Add(time.Second))
	_, _ = b.connection.Write([]byte{packets.DISCONNECT << 4, 0})
	b.endLifetime(net.ErrClosed)
	_ = b.connection.Close()
}
