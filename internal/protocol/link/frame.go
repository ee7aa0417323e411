package link

import (
	"encoding/binary"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// A packet's plaintext is a sequence of frames. A first byte of kindTrainRequest or more starts
// a message frame and is the message's kind.
const (
	// framePadding extends to the end of the packet.
	framePadding         = 0x00
	frameAcknowledgement = 0x01
	framePing            = 0x02
	frameClose           = 0x03
	frameFragment        = 0x04
	// frameUnacknowledged wraps a message frame that does not ask for an acknowledgement.
	frameUnacknowledged = 0x05
	// frameTimestamp holds the send time of a packet without an acknowledgement, which implies it.
	frameTimestamp   = 0x06
	frameClaim       = 0x07
	frameTrain       = 0x08
	frameEchoRequest = 0x09
	frameEcho        = 0x0a
	frameBlackHole   = 0x0b
	frameSilenceEnd  = 0x0c
)

// The kinds of the messages that links exchange among themselves.
const (
	kindTrainRequest   wire.Kind = 0x0d
	kindSilenceRequest wire.Kind = 0x0e
	// kindFrame holds a frame that was queued before the path MTU shrank.
	kindFrame wire.Kind = 0x0f
)

const (
	// The overheads allow for message numbers of 6 bytes, which is 2^42 messages on one link.
	maxMessageFrameOverhead  = 1 + 2 + 6
	maxFragmentFrameOverhead = 1 + 1 + 6 + 3 + 2 + 2
	// shortFrameOverhead is that of an unacknowledged message below 8 KiB, at most.
	shortFrameOverhead = 1 + 1 + 2
	timestampFrameSize = 1 + 2
	// minFragmentStride bounds the number of fragments of one message.
	minFragmentStride = 256
	// maxFragmentStride also bounds the packets of a link whose ends both state a larger MTU.
	maxFragmentStride = 1 << 14

	// timestampUnit is the resolution of the times in an acknowledgement.
	timestampUnit = time.Millisecond
)

// appendFrame appends the encoding of a message or fragment frame.
func appendFrame(encoded []byte, f *frame) []byte {
	if f.unacknowledged {
		encoded = append(encoded, frameUnacknowledged)
	}
	switch {
	case f.stride > 0:
		encoded = append(encoded, frameFragment, byte(f.encodedKind))
		for _, field := range [...]uint64{f.number, uint64(f.messageSize), uint64(f.stride), uint64(f.index)} {
			encoded = binary.AppendUvarint(encoded, field)
		}
	case f.number == 0:
		encoded = binary.AppendUvarint(append(encoded, byte(f.encodedKind)), uint64(f.getDataSize())<<1)
	default:
		encoded = binary.AppendUvarint(append(encoded, byte(f.encodedKind)), uint64(f.getDataSize())<<1|1)
		encoded = binary.AppendUvarint(encoded, f.number)
	}
	return append(append(encoded, f.body...), f.tail...)
}

// readMessageFrame reads the fields after the kind. number is 0 for an unreliable message.
func readMessageFrame(reader *wire.Reader) (number uint64, body []byte) {
	field := reader.Count(2*MaxMessageSize + 1)
	if field&1 == 1 {
		number = reader.Uvarint()
	}
	return number, reader.Bytes(field >> 1)
}

type fragment struct {
	kind                       wire.Kind
	number                     uint64
	messageSize, stride, index int
	data                       []byte
}

func readFragmentFrame(reader *wire.Reader) fragment {
	f := fragment{
		kind: wire.Kind(reader.Byte()), number: reader.Uvarint(), messageSize: reader.Count(MaxMessageSize),
		stride: reader.Count(maxFragmentStride), index: reader.Count(MaxMessageSize / minFragmentStride),
	}
	remainingSize := f.messageSize - f.index*f.stride
	if f.stride < minFragmentStride || remainingSize <= 0 {
		reader.Fail()
	}
	f.data = reader.Bytes(min(f.stride, remainingSize))
	return f
}

// acknowledgement reports the largest packet number received, and which of its predecessors were received.
type acknowledgement struct {
	largest uint64
	// arrival is the receiver's clock when largest arrived, in timestampUnit, modulo 2^16. Only its changes matter.
	arrival uint16
	delay   time.Duration // from that arrival until the acknowledgement was sent
	bitmap  []byte        // bit i is packet largest-1-i
}

func (a *acknowledgement) contains(number uint64) bool {
	if number >= a.largest {
		return number == a.largest
	}
	bit := a.largest - 1 - number
	return bit < uint64(8*len(a.bitmap)) && a.bitmap[bit/8]>>(bit%8)&1 == 1
}

func appendAcknowledgementFrame(encoded []byte, a acknowledgement) []byte {
	encoded = binary.AppendUvarint(append(encoded, frameAcknowledgement), a.largest)
	encoded = binary.BigEndian.AppendUint16(encoded, a.arrival)
	encoded = binary.AppendUvarint(encoded, uint64(a.delay/timestampUnit))
	return wire.AppendLengthPrefixed(encoded, a.bitmap)
}

func readAcknowledgementFrame(reader *wire.Reader) acknowledgement {
	return acknowledgement{
		largest: reader.Uvarint(), arrival: reader.Uint16(),
		delay: time.Duration(min(reader.Uvarint(), 1<<32)) * timestampUnit, bitmap: reader.LengthPrefixed(),
	}
}

func convertToTimestamp(instant time.Duration) uint16 { return uint16(instant / timestampUnit) }
