package mqtt

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/eclipse/paho.golang/packets"
)

// maxResponseSize bounds a packet from the broker, which sends the bridge no messages.
const maxResponseSize = 1 << 17

var errOldProtocol = errors.New("the broker answered in MQTT 3.1.1, and the bridge needs MQTT 5")

// reasonNames has the failure codes of MQTT 5.0, table 2-6.
var reasonNames = map[byte]string{
	0x00: "Normal disconnection", 0x80: "Unspecified error", 0x81: "Malformed packet", 0x82: "Protocol error",
	0x83: "Implementation specific error", 0x84: "Unsupported protocol version", 0x85: "Client identifier not valid",
	0x86: "Bad user name or password", 0x87: "Not authorized", 0x88: "Server unavailable", 0x89: "Server busy", 0x8A: "Banned",
	0x8B: "Server shutting down", 0x8C: "Bad authentication method", 0x8D: "Keep alive timeout", 0x8E: "Session taken over",
	0x90: "Topic name invalid", 0x91: "Packet identifier in use", 0x93: "Receive maximum exceeded", 0x95: "Packet too large",
	0x96: "Message rate too high", 0x97: "Quota exceeded", 0x98: "Administrative action", 0x99: "Payload format invalid",
	0x9A: "Retain not supported", 0x9B: "QoS not supported", 0x9C: "Use another server", 0x9D: "Server moved",
	0x9F: "Connection rate exceeded", 0xA0: "Maximum connect time",
}

// reasonError is the reason of a CONNACK, PUBACK or DISCONNECT.
type reasonError struct {
	code       byte
	properties *packets.Properties
}

func (e reasonError) Error() string {
	text := fmt.Sprintf("%s (MQTT reason code 0x%02X)", cmp.Or(reasonNames[e.code], "Unknown reason"), e.code)
	if e.properties.ReasonString != "" {
		text += fmt.Sprintf(": %.200q", e.properties.ReasonString)
	}
	if e.properties.ServerReference != "" {
		text += fmt.Sprintf(", use %.200q", e.properties.ServerReference)
	}
	return text
}

// readResponse returns the next CONNACK, PUBACK or PINGRESP. For a DISCONNECT it returns an error with the reason.
func readResponse(reader *bufio.Reader) (*packets.ControlPacket, error) {
	header, err := reader.ReadByte()
	if err != nil {
		return nil, err
	}
	packetType := header >> 4
	if !slices.Contains([]byte{packets.CONNACK, packets.PUBACK, packets.PINGRESP, packets.DISCONNECT}, packetType) {
		return nil, fmt.Errorf("the broker sent a packet that starts with 0x%02X, which is no MQTT response", header)
	}
	size, err := binary.ReadUvarint(reader)
	if err != nil || size > maxResponseSize {
		return nil, cmp.Or(err, fmt.Errorf("the broker sent a packet of %d bytes, limit %d", size, maxResponseSize))
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(reader, body); err != nil {
		return nil, err
	}
	if packetType == packets.CONNACK && size == 2 { // That of MQTT 5 also has the length of its properties.
		return nil, errOldProtocol
	} else if packetType == packets.DISCONNECT && size == 0 { // MQTT 5.0, 3.14.2.1, allows that, and the library does not.
		body = []byte{packets.DisconnectNormalDisconnection}
	}
	packet, err := packets.ReadPacket(bytes.NewReader(append(binary.AppendUvarint([]byte{header}, uint64(len(body))), body...)))
	if err != nil {
		return nil, fmt.Errorf("the broker sent a malformed packet of type %d: %s", packetType, err.Error())
	}
	if disconnect, isDisconnect := packet.Content.(*packets.Disconnect); isDisconnect {
		return nil, fmt.Errorf("the broker disconnected: %w", reasonError{disconnect.ReasonCode, disconnect.Properties})
	}
	return packet, nil
}

func encodePacket(packet io.WriterTo) ([]byte, error) {
	var buffer bytes.Buffer
	_, err := packet.WriteTo(&buffer)
	return buffer.Bytes(), err
}
