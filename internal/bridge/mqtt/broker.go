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
)

const (
	connectTimeout   = 10 * time.Second
	keepAliveSeconds = 30
)

var (
	// errBroker wraps the failures that a reconnection may resolve.
	errBroker       = errors.New("broker")
	errNoSubscriber = errors.New("no MQTT subscriber")
)

// brokerConnection is a connected client and the limits that its broker stated.
type brokerConnection struct {
	*paho.Client
	maxPacketSize     int64 // 0 if there is none
	isRetainAvailable bool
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
	if err != nil {
		return nil, err // Connect has closed the connection.
	}
	properties := response.Properties
	broker.isRetainAvailable = properties == nil || properties.RetainAvailable
	if properties != nil && properties.MaximumPacketSize != nil {
		broker.maxPacketSize = int64(*properties.MaximumPacketSize)
	}
	return broker, nil
}

// publishMessage returns errNoSubscriber if the broker accepted a message that matches no subscription, an
// errBroker if it is unknown whether the message arrived, and another error if the broker refused it.
func (b *brokerConnection) publishMessage(ctx context.Context, message *paho.Publish) error {
	// MQTT 5.0, 3.2.2.3.6, forbids a packet above the broker's limit, and the library does not check that.
	size, err := message.Packet().WriteTo(io.Discard)
	if err == nil && b.maxPacketSize > 0 && size > b.maxPacketSize {
		return fmt.Errorf("MQTT packet size %d exceeds the broker's limit of %d bytes", size, b.maxPacketSize)
	}
	switch response, err := b.Publish(ctx, message); {
	case response == nil:
		return fmt.Errorf("%w did not acknowledge a packet of %d bytes, which may have arrived: %w", errBroker, size, err)
	case response.ReasonCode == packets.PubackNoMatchingSubscribers:
		return errNoSubscriber
	case response.ReasonCode != packets.PubackSuccess:
		return fmt.Errorf("the broker refused a packet of %d bytes with MQTT reason code %#x", size, response.ReasonCode)
	}
	return nil
}
