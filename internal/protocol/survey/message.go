package survey

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The messages. Each body starts with the survey's 8-byte nonce.
const (
	// KindAnnounce offers a round to a forwarder.
	KindAnnounce = wire.KindSurvey + iota
	// KindFetch requests the newest round, and subscribes to announcements.
	KindFetch
	// KindRound is the operator's signed list of pending stations.
	KindRound
	// KindPoll asks a neighbor for its own receipt, and KindAnswer returns it.
	KindPoll
	KindAnswer
	// KindReceipts is a batch of verified receipts. The next batch waits for KindCredit.
	KindReceipts
	KindCredit
	// KindDetour gives a forwarder's own receipt to a leaf, which passes it on as KindDetouredReceipt.
	KindDetour
	KindDetouredReceipt
	// KindListRequest asks the sender of a poll to repeat it with the list of the orders.
	KindListRequest
	// KindHint tells a relay that a survey runs. The leaf that sends it fetches the rounds if the relay asks for one.
	KindHint
	// KindChange is a receipt that has settled since its poll. The poller holds it until a round asks for it.
	KindChange
)

// roundDomain separates the signature of a round from every other use of a device key.
const roundDomain = "quorumcast survey round 2\x00"

func encodeNonce(nonce uint64) []byte { return binary.BigEndian.AppendUint64(nil, nonce) }

// The flags of a poll.
const (
	flagUrgent = 1 << iota
	flagSpan
	// The remaining bits hold the pace.
	flagBitCount = iota
)

// poll is the content of a KindPoll message.
type poll struct {
	nonce uint64
	// If prefixes is nil, the orders are those in span, provided that the digest of their prefixes starts with checksum.
	prefixes prefixList
	span     span
	checksum [8]byte
	// isUrgent asks a leaf to answer the sender, whatever it has spent.
	isUrgent bool
	pace     pace
}

func (p poll) encode() []byte {
	flags := byte(p.pace) << flagBitCount
	if p.isUrgent {
		flags |= flagUrgent
	}
	if p.prefixes != nil {
		return p.prefixes.append(append(encodeNonce(p.nonce), flags))
	}
	return append(p.span.append(append(encodeNonce(p.nonce), flags|flagSpan)), p.checksum[:]...)
}

func readPoll(nonce uint64, reader *wire.Reader) poll {
	flags := reader.Byte()
	p := poll{nonce: nonce, isUrgent: flags&flagUrgent != 0, pace: pace(flags >> flagBitCount)}
	if flags&flagSpan == 0 {
		p.prefixes = readPrefixList(reader, reader.Len()/8)
	} else {
		p.span = readSpan(reader)
		copy(p.checksum[:], reader.Bytes(len(p.checksum)))
	}
	return p
}

// round is the content of a KindRound message.
type round struct {
	nonce  uint64
	number uint8
	orders Selection
	span   span
	// issuedAt is the start of the survey on the operator's clock, in Unix milliseconds, and elapsed the time since.
	issuedAt    int64
	elapsed     time.Duration
	certificate []byte
	pending     serialSet
	// encoded is the whole message.
	encoded []byte
}

// sign sets r.encoded.
func (r *round) sign(network record.NetworkID, key ed25519.PrivateKey) {
	content := binary.AppendUvarint(append(encodeNonce(r.nonce), r.number), uint64(len(r.orders.prefixes)))
	content = r.span.append(append(r.orders.prefixes.append(content), r.orders.idDigest[:]...))
	content = binary.AppendUvarint(binary.AppendUvarint(content, uint64(r.issuedAt)), uint64(r.elapsed.Milliseconds()))
	content = wire.AppendLengthPrefixed(wire.AppendLengthPrefixed(content, r.certificate), r.pending.encode())
	r.encoded = slices.Concat(content, ed25519.Sign(key, buildRoundMessage(network, content)))
}

func buildRoundMessage(network record.NetworkID, content []byte) []byte {
	hash := sha256.Sum256(content)
	return slices.Concat([]byte(roundDomain), network[:], hash[:])
}

// decodeRound retains encoded, and checks no signature.
func decodeRound(encoded []byte) (*round, error) {
	reader := wire.NewReader(encoded)
	r := &round{nonce: reader.Uint64(), number: reader.Byte(), encoded: encoded}
	r.orders.prefixes = readPrefixList(reader, reader.Count(MaxOrderCount))
	r.orders.prefixDigest = r.orders.prefixes.computeDigest()
	copy(r.orders.idDigest[:], reader.Bytes(len(r.orders.idDigest)))
	r.span, r.issuedAt = readSpan(reader), readMilliseconds(reader)
	r.elapsed = time.Duration(reader.Count(int(MaxDuration.Milliseconds()))) * time.Millisecond
	r.certificate = reader.LengthPrefixed()
	pending := reader.LengthPrefixed()
	reader.Bytes(ed25519.SignatureSize)
	err := reader.Finish()
	if err == nil {
		r.pending, err = decodeSerialSet(pending)
	}
	return r, err
}

func (r *round) isSignedBy(network record.NetworkID, key record.DeviceKey, verify record.SignatureVerifier) bool {
	content, signature := splitSignature(r.encoded)
	return verify(key[:], buildRoundMessage(network, content), signature)
}

// splitSignature requires at least ed25519.SignatureSize bytes.
func splitSignature(signed []byte) (content, signature []byte) {
	boundary := len(signed) - ed25519.SignatureSize
	return signed[:boundary], signed[boundary:]
}

// Entry is one receipt in a KindReceipts message.
type Entry struct {
	Serial uint32
	// Certificate is encoded. It is empty on the last hop, since the operator has the keys from its roster.
	Certificate []byte
	Receipt     []byte
}

// Append appends the encoding of e.
func (e Entry) Append(encoded []byte) []byte {
	encoded = binary.AppendUvarint(encoded, uint64(e.Serial))
	return wire.AppendLengthPrefixed(wire.AppendLengthPrefixed(encoded, e.Certificate), e.Receipt)
}

// ReadEntry reads the result of Entry.Append.
func ReadEntry(reader *wire.Reader) Entry {
	return Entry{Serial: uint32(reader.Uvarint()), Certificate: reader.LengthPrefixed(), Receipt: reader.LengthPrefixed()}
}

func (e Entry) getSize() int { return len(e.Certificate) + len(e.Receipt) }
