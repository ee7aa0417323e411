package cell

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The layout of a broadcast: type, station count, dial count, rate, packet number, an encrypted frame, and the base's signature.
const (
	headerSize = 9
	tagSize    = 16
	// maxPacketSize fills an MTU of 576.
	maxPacketSize = 548
	// maxShardLength leaves room for the longest header of a frame.
	maxShardLength = 446
	// sealOverhead is what a packet adds to its frame.
	sealOverhead = headerSize + tagSize + ed25519.SignatureSize
	// emptyBeaconSize is that of the packet of a base that has neither stations nor a proof.
	emptyBeaconSize = sealOverhead + 9

	// The rate is encoded in steps above minKbit.
	rateStepsPerDoubling = 16

	// maxBlockSize holds the largest order with its names.
	maxBlockSize = record.MaxPayloadSize + record.MaxEnvelopeSize + 8*maxNameCount + 16
	// maxBlockCount blocks can be repaired, and are tracked by a station.
	maxBlockCount = 512

	signatureContext = "quorumcast cell broadcast 1\x00"
	keyContext       = "quorumcast cell key 1"
	successorContext = "quorumcast cell successor 1"
)

// cellKey encrypts the broadcasts of one base.
type cellKey [32]byte

// newCipher returns AES-SIV (RFC 5297), which has no nonce. A base that is resumed from a snapshot of its memory repeats
// its key and its packet numbers, and then reveals only which packets are equal.
func (k cellKey) newCipher() *subtle.AESSIV {
	expandedKey, _ := hkdf.Expand(sha256.New, k[:], keyContext, subtle.AESSIVKeySize) // Both calls fail only for other sizes.
	cipher, _ := subtle.NewAESSIV(expandedKey)
	return cipher
}

// deriveSuccessor returns the key of the base's next run.
func (k cellKey) deriveSuccessor() cellKey {
	successor, _ := hkdf.Expand(sha256.New, k[:], successorContext, len(k)) // It fails only for other sizes.
	return cellKey(successor)
}

// packetHeader is the cleartext of a broadcast. A station without the key takes it as a hint.
type packetHeader struct {
	// dialCount is about the number of handshakes in the last dialMemory.
	stationCount, dialCount int
	rate                    link.Rate
	number                  uint64
}

func buildSignedMessage(network record.NetworkID, content []byte) []byte {
	return slices.Concat([]byte(signatureContext), network[:], content)
}

// sealPacket encrypts encodedFrame, and signs the result, since every station knows the key.
func sealPacket(network record.NetworkID, cipher *subtle.AESSIV, signer ed25519.PrivateKey, header packetHeader, encodedFrame []byte) []byte {
	cleartext := binary.BigEndian.AppendUint64([]byte{typeBroadcast}, header.number)
	rateStep := math.Round(rateStepsPerDoubling * math.Log2(header.rate.Kbit()/minKbit))
	cleartext[1], cleartext[2], cleartext[3] = byte(header.stationCount), byte(header.dialCount), byte(rateStep)
	ciphertext, _ := cipher.EncryptDeterministically(encodedFrame, cleartext) // It fails only for a length that overflows int.
	packet := append(append(make([]byte, 0, maxPacketSize), cleartext...), ciphertext...)
	return append(packet, ed25519.Sign(signer, buildSignedMessage(network, packet))...)
}

// readPacketHeader reports whether packet has the type and the size of a broadcast.
func readPacketHeader(packet []byte) (header packetHeader, isValid bool) {
	if !IsBroadcast(packet) || len(packet) <= sealOverhead || len(packet) > maxPacketSize {
		return header, false
	}
	rate := link.ConvertKbit(min(minKbit*math.Exp2(float64(packet[3])/rateStepsPerDoubling), maxKbit))
	return packetHeader{int(packet[1]), int(packet[2]), rate, binary.BigEndian.Uint64(packet[1:]) & (1<<40 - 1)}, true
}

// getPacketTag returns the end of a packet's signature, which only a receiver of the packet can know.
func getPacketTag(packet []byte) uint64 { return binary.BigEndian.Uint64(packet[len(packet)-16:]) }

// openPacket returns the frame in a packet that has passed readPacketHeader, or nil. The cheaper check goes first.
func openPacket(
	network record.NetworkID, cipher *subtle.AESSIV, signer record.DeviceKey, verify record.SignatureVerifier, packet []byte,
) []byte {
	content, signature := packet[:len(packet)-ed25519.SignatureSize], packet[len(packet)-ed25519.SignatureSize:]
	encodedFrame, err := cipher.DecryptDeterministically(content[headerSize:], content[:headerSize])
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
	// isOutdated means that a later block has a successor which this one does not name. The flags have no bit that a station
	// of the fourth release would ignore, so it is encoded as a redundant last byte of the varint before size.
	isOutdated bool
	// size is that of the block. remainingCount further shards of it are scheduled.
	size, index, remainingCount int

	allowance allowance // of a beacon
	// proofKind is that of the checkpoint message in a beacon's data, or 0.
	proofKind wire.Kind
	data      []byte
}

func (f *frame) encode() []byte {
	encoded := []byte{wire.EncodeFlags(f.isBeacon, f.hasBacklog, f.hasReplay, f.isReplay) | byte(f.class)<<4}
	encoded = binary.AppendUvarint(binary.BigEndian.AppendUint32(encoded, f.nextNumber), uint64(f.nextNumber-f.number))
	if f.isBeacon {
		return append(append(encoded, f.allowance.freePercent, f.allowance.joinerCount, byte(f.proofKind)), f.data...)
	}
	if f.isOutdated {
		encoded[len(encoded)-1] |= 0x80
		encoded = append(encoded, 0)
	}
	encoded = append(binary.AppendUvarint(encoded, uint64(f.size)), byte(f.index), byte(f.remainingCount))
	return append(encoded, f.data...)
}

func decodeFrame(encoded []byte) (f frame, err error) {
	reader := wire.NewReader(encoded)
	flags := reader.Byte()
	wire.NewReader([]byte{flags}).Flags(&f.isBeacon, &f.hasBacklog, &f.hasReplay, &f.isReplay)
	f.class, f.nextNumber = class(flags>>4), reader.Uint32()
	lengthBefore := reader.Len()
	distance := reader.Count(int(min(f.nextNumber, maxBlockCount)))
	f.number = f.nextNumber - uint32(distance)
	f.isOutdated = !f.isBeacon && lengthBefore-reader.Len() > len(binary.AppendUvarint(nil, uint64(distance)))
	if f.isBeacon {
		f.allowance, f.proofKind = readAllowance(reader), wire.Kind(reader.Byte())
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
