package cell

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"github.com/flynn/noise"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The layout of a broadcast: type, station count, packet number, an encrypted frame, and the base's signature.
const (
	headerSize = 8
	tagSize    = 16
	// maxPacketSize fills an MTU of 576.
	maxPacketSize = 548
	// maxShardLength leaves room for the longest header of a frame.
	maxShardLength = 446
	// sealOverhead is what a packet adds to its frame.
	sealOverhead = headerSize + tagSize + ed25519.SignatureSize

	maxEmptyBeaconSize = 8

	// maxBlockSize holds the largest order with its names.
	maxBlockSize = record.MaxPayloadSize + record.MaxEnvelopeSize + 8*maxNameCount + 16
	// maxBlockCount blocks can be repaired, and are tracked by a station.
	maxBlockCount = 512

	signatureContext = "quorumcast cell broadcast 1\x00"
)

// cellKey encrypts the broadcasts of one base.
type cellKey [32]byte

// packetHeader is the cleartext of a broadcast. A station without the key takes it as a hint.
type packetHeader struct {
	stationCount int
	number       uint64
}

func buildSignedMessage(network record.NetworkID, content []byte) []byte {
	return slices.Concat([]byte(signatureContext), network[:], content)
}

// sealPacket encrypts encodedFrame, and signs the result, since every station knows the key.
func sealPacket(network record.NetworkID, cipher noise.Cipher, signer ed25519.PrivateKey, header packetHeader, encodedFrame []byte) []byte {
	cleartext := binary.BigEndian.AppendUint64(nil, typeBroadcast<<56|uint64(header.stationCount)<<48|header.number)
	packet := cipher.Encrypt(append(make([]byte, 0, maxPacketSize), cleartext...), header.number, cleartext, encodedFrame)
	return append(packet, ed25519.Sign(signer, buildSignedMessage(network, packet))...)
}

// readPacketHeader reports whether packet has the type and the size of a broadcast.
func readPacketHeader(packet []byte) (header packetHeader, isValid bool) {
	if !IsBroadcast(packet) || len(packet) <= sealOverhead || len(packet) > maxPacketSize {
		return header, false
	}
	return packetHeader{int(packet[1]), binary.BigEndian.Uint64(packet) & (1<<48 - 1)}, true
}

// getPacketTag returns the end of a packet's signature, which only a receiver of the packet can know.
func getPacketTag(packet []byte) uint64 { return binary.BigEndian.Uint64(packet[len(packet)-16:]) }

// openPacket returns the frame in a packet that has passed readPacketHeader, or nil. The cheaper check goes first.
func openPacket(
	network record.NetworkID, cipher noise.Cipher, signer record.DeviceKey, verify record.SignatureVerifier, header packetHeader, packet []byte,
) []byte {
	content, signature := packet[:len(packet)-ed25519.SignatureSize], packet[len(packet)-ed25519.SignatureSize:]
	encodedFrame, err := cipher.Decrypt(nil, header.number, content[:headerSize], content[headerSize:])
	if err != nil || !verify(signer[:], buildSignedMessage(network, content), signature) {
		return nil
	}
	return encodedFrame
}

// class orders the blocks. A base sends the lowest class first, and in it the lowest number.
type class uint8

const (
	classLive      class = iota // new envelopes that target a station, and chain data
	classBacklog                // older such envelopes, and overdue repairs
	classOwnBody                // bodies that target a station
	classOther                  // envelopes that target none
	classOtherBody              // their bodies
	classCount
)

// frame is the content of a broadcast: a beacon, or a shard of a block.
type frame struct {
	// nextNumber is that of the next new block.
	nextNumber uint32
	// hasBacklog means that the base has more to send, and hasReplay that it has more for the stations that have joined.
	hasBacklog, hasReplay bool
	isBeacon              bool
	// number is that of the shard's block. In a beacon it is that of the oldest block that can be repaired.
	number uint32

	class class
	// isReplay marks a block that only the stations need that have joined lately.
	isReplay bool
	// size is that of the block. remainingCount further shards of it are scheduled.
	size, index, remainingCount int

	// proofKind is that of the checkpoint message in a beacon's data, or 0.
	proofKind wire.Kind
	data      []byte
}

func (f *frame) encode() []byte {
	encoded := []byte{wire.EncodeFlags(f.isBeacon, f.hasBacklog, f.hasReplay, f.isReplay) | byte(f.class)<<4}
	encoded = binary.AppendUvarint(binary.BigEndian.AppendUint32(encoded, f.nextNumber), uint64(f.nextNumber-f.number))
	if f.isBeacon {
		return append(append(encoded, byte(f.proofKind)), f.data...)
	}
	encoded = append(binary.AppendUvarint(encoded, uint64(f.size)), byte(f.index), byte(f.remainingCount))
	return append(encoded, f.data...)
}

func decodeFrame(encoded []byte) (f frame, err error) {
	reader := wire.NewReader(encoded)
	flags := reader.Byte()
	wire.NewReader([]byte{flags}).Flags(&f.isBeacon, &f.hasBacklog, &f.hasReplay, &f.isReplay)
	f.class, f.nextNumber = class(flags>>4), reader.Uint32()
	f.number = f.nextNumber - uint32(reader.Count(int(min(f.nextNumber, maxBlockCount))))
	if f.isBeacon {
		f.proofKind = wire.Kind(reader.Byte())
	} else {
		f.size, f.index, f.remainingCount = reader.Count(maxBlockSize), int(reader.Byte()), int(reader.Byte())
	}
	if f.data = reader.Rest(); f.class >= classCount || !f.isBeacon && !f.isValidShard() {
		reader.Fail()
	}
	return f, reader.Err()
}

func (f *frame) isValidShard() bool {
	if f.size == 0 || f.number == f.nextNumber {
		return false
	}
	code := selectCode(f.size)
	return f.index < code.TotalCount() && len(f.data) == code.ShardLength()
}
