package mqtt

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

const successfulConnack = "\x20\x03\x00\x00\x00"

// startScriptedBroker answers each packet with the next response, and then closes the connection.
func startScriptedBroker(t *testing.T, responses ...string) *Options {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		defer func() { _ = connection.Close() }()
		for _, response := range responses {
			if _, err := packets.ReadPacket(connection); err == nil {
				_, _ = io.WriteString(connection, response)
			}
		}
	}()
	return &Options{Address: listener.Addr().String(), ClientID: "test"}
}

func TestRefusedConnectionNamesItsCause(t *testing.T) {
	for response, expected := range map[string]string{
		"\x20\x02\x00\x01":                     "answered in MQTT 3.1.1",
		"":                                     "may speak only MQTT 3.1.1",
		"\x20\x03\x00\x84\x00":                 "Unsupported protocol version (MQTT reason code 0x84)",
		"\x20\x09\x00\x97\x06\x1f\x00\x03a\nb": `Quota exceeded (MQTT reason code 0x97): "a\nb"`,
		"\x20\x09\x00\x9d\x06\x1c\x00\x03new":  `Server moved (MQTT reason code 0x9D), use "new"`,
		"\x20\x05\x00\x00\x02\x24\x00":         "maximum QoS is 0",
		"\x20\xff\xff\xff\x7f":                 "a packet of 268435455 bytes",
		"SSH-2.0-OpenSSH\r\n":                  "no MQTT response",
	} {
		_, err := connectBroker(t.Context(), startScriptedBroker(t, response))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("response %q: error %v, expected %q", response, err, expected)
		}
	}
}

func TestFailedMessageNamesItsCauseAndWhetherItMayHaveArrived(t *testing.T) {
	for response, test := range map[string]struct {
		expected       string
		mayHaveArrived bool
	}{
		"\x40\x03\x00\x01\x10": {"no MQTT subscriber", false},
		"\x40\x03\x00\x01\x97": {"refused the message: Quota exceeded", false},
		"\x40\x02\x00\x02":     {"unexpected PUBACK with packet identifier 2", true},
		"\xe0\x01\x96":         {"disconnected: Message rate too high", true},
		"\xe0\x00":             {"disconnected: Normal disconnection", true},
		"":                     {"closed the connection without a reason", true},
	} {
		broker, err := connectBroker(t.Context(), startScriptedBroker(t, successfulConnack, response))
		if err != nil {
			t.Fatal(err)
		}
		err = broker.publishMessage(buildDeletion("topic"))
		broker.disconnect()
		if err == nil || !strings.Contains(err.Error(), test.expected) || errors.Is(err, errUnanswered) != test.mayHaveArrived {
			t.Errorf("response %q: error %v, expected %+v", response, err, test)
		}
	}
}

func TestMessageIsConfirmedAfterItsLastWait(t *testing.T) {
	const pingResponse = "\xd0\x00"
	broker, err := connectBroker(t.Context(), startScriptedBroker(t, successfulConnack, pingResponse, pingResponse))
	if err != nil {
		t.Fatal(err)
	}
	defer broker.disconnect()
	cancellation, message := errors.New("cancelled"), buildDeletion("topic")
	message.Payload = make([]byte, 2*minBytesPerSecond) // A ping precedes it.
	err = broker.publishConfirmedMessage(message, func() error {
		if broker.exchangeMutex.TryLock() {
			broker.exchangeMutex.Unlock()
			t.Error("a ping can come between the confirmation and the message")
		}
		return cancellation
	})
	if !errors.Is(err, errUnsent) || !errors.Is(err, cancellation) {
		t.Errorf("error %v, expected an unsent message", err)
	}
	if err := broker.sendPing(); err != nil {
		t.Errorf("error %v of the next ping, expected that no message has taken its response", err)
	}
}

func TestConnectionObeysTheBrokersKeepAlive(t *testing.T) {
	const connack, pingResponse = "\x20\x06\x00\x00\x03\x13\x00\x01", "\xd0\x00"
	broker, err := connectBroker(t.Context(), startScriptedBroker(t, connack, pingResponse, pingResponse, pingResponse))
	if err != nil {
		t.Fatal(err)
	}
	defer broker.disconnect()
	select {
	case <-broker.lifetime.Done():
	case <-time.After(keepAliveSeconds * time.Second):
		t.Error("the bridge has not sent three pings at a keep-alive of 1 s")
	}
}

func FuzzReadResponse(f *testing.F) {
	for _, seed := range []string{"\x20\x09\x00\x97\x06\x1f\x00\x03abc", "\x40\x03\x00\x01\x10", "\xe0\x01\x96", "\xd0\x00"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		packet, err := readResponse(bufio.NewReader(bytes.NewReader(data)))
		if (packet == nil) == (err == nil) || err != nil && err.Error() == "" {
			t.Errorf("packet %v, error %v, expected exactly one of them", packet, err)
		}
	})
}
