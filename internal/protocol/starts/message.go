// Package starts carries what a start needs from a witness in one request and one answer: the time, the chain head,
// a step of the registration, the comparison of a digest of the heads, and a checkpoint.
//
// Neither needs a session. A request has a MAC under the key that the two link keys agree on, so a witness checks it without
// a public-key operation. The key of an answer also depends on an ephemeral key of the station, so a copy of the station's
// link key cannot forge one. An open link carries the same messages without the MAC.
// journal/starts.md compares that with signatures over batches.
//
// The package does no I/O and is not safe for concurrent use.
package starts

import (
	"crypto/subtle"
	"encoding/binary"
	"time"

	"golang.org/x/crypto/blake2s"

	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The kinds of messages, which are also the first byte of a signal. They share the range of package witness.
const (
	KindCertificateRequest = wire.KindWitness + 0xb // a Tag and padding; only a signal
	// KindEscalation is only a signal: a Tag, and the certificate that was asked for. The Tag of a Request means that the
	// request needs its sender's certificate, or else a link.
	KindEscalation = wire.KindWitness + 0xc
	KindRequest    = wire.KindWitness + 0xd // Request
	KindAnswer     = wire.KindWitness + 0xe // Answer
)

const (
	macSize = 16
	// An answer is never larger than its request, which is padded to minRequestSize, plus checkpointSize for a checkpoint.
	minRequestSize = 80
	checkpointSize = 256
	// MaxDelay limits Answer.HeldFor and Answer.RetryAfter.
	MaxDelay = time.Minute
)

// Request asks a witness for its time, and for the parts that are set.
type Request struct {
	Nonce uint64
	// IsNamed means that the sender's configuration names the receiver, which is otherwise just a neighbor.
	IsNamed bool
	// IsUrgent means that the sender holds an order for want of the answer, or has a slow link.
	IsUrgent                   bool
	NeedsHead, NeedsCheckpoint bool
	Token                      *registration.Request
	Heads                      *heads.Digest
}

// Tag selects a Request among those of its sender.
type Tag uint32

// GetTag returns the tag of r's answers.
func (r *Request) GetTag() Tag { return Tag(r.Nonce) }

// GetSalt returns the salt of r.Heads.
func (r *Request) GetSalt() uint32 { return uint32(r.Nonce >> 32) }

// Encode returns the body of a message of KindRequest.
func (r *Request) Encode() []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, 2*minRequestSize), r.Nonce)
	encoded = append(encoded, wire.EncodeFlags(r.IsNamed, r.IsUrgent, r.NeedsHead, r.NeedsCheckpoint, r.Token != nil, r.Heads != nil))
	if r.Token != nil {
		encoded = r.Token.Append(encoded)
	}
	if r.Heads != nil {
		encoded = r.Heads.Append(encoded)
	}
	return encoded
}

// DecodeRequest is the inverse of Request.Encode. It ignores trailing bytes, and the result aliases body.
func DecodeRequest(body []byte) (r Request, err error) {
	reader, hasToken, hasHeads := wire.NewReader(body), false, false
	r.Nonce = reader.Uint64()
	if reader.Flags(&r.IsNamed, &r.IsUrgent, &r.NeedsHead, &r.NeedsCheckpoint, &hasToken, &hasHeads); hasToken {
		r.Token = new(registration.ReadRequest(reader))
	}
	if hasHeads {
		r.Heads = new(heads.ReadDigest(reader))
	}
	return r, reader.Err()
}

// Answer is the reply to a Request. A part that the witness cannot answer yet is not set.
type Answer struct {
	Tag Tag
	// RetryAfter, unless it is 0, means that the request is queued for about that time. Nothing else is set.
	RetryAfter time.Duration
	// IsBusy means that the next request would be queued too, or that its digest would be deferred.
	IsBusy bool
	// WallTime is the witness's clock in Unix milliseconds, at least HeldFor after the arrival of the request.
	WallTime uint64
	HeldFor  time.Duration
	// UnverifiedFor, unless it is 0, is the time since the witness has started with a clock that nothing synchronizes.
	UnverifiedFor time.Duration
	Heads         heads.Verdict
	// RecentHeads is the fingerprint that goes with heads.VerdictDeferred.
	RecentHeads uint64
	// Head is an encoded chain.Head, and Checkpoint an encoded checkpoint.Answer.
	Head, Checkpoint []byte
	Token            *registration.Answer
}

// Encode returns the body of a message of KindAnswer.
func (a *Answer) Encode() []byte {
	encoded := binary.BigEndian.AppendUint32(make([]byte, 0, minRequestSize), uint32(a.Tag))
	if encoded = appendDelay(encoded, a.RetryAfter); a.RetryAfter > 0 {
		return encoded
	}
	encoded = append(encoded, wire.EncodeFlags(a.IsBusy, a.Head != nil, a.Checkpoint != nil, a.Token != nil), byte(a.Heads))
	encoded = appendDelay(binary.AppendUvarint(encoded, a.WallTime), a.HeldFor)
	encoded = binary.AppendUvarint(encoded, uint64(a.UnverifiedFor/time.Second))
	for _, field := range [][]byte{a.Head, a.Checkpoint} {
		if field != nil {
			encoded = wire.AppendLengthPrefixed(encoded, field)
		}
	}
	if a.Token != nil {
		encoded = a.Token.Append(encoded)
	}
	if a.Heads == heads.VerdictDeferred {
		encoded = binary.BigEndian.AppendUint64(encoded, a.RecentHeads)
	}
	return encoded
}

// DecodeAnswer is the inverse of Answer.Encode. It ignores trailing bytes, and the result aliases body.
func DecodeAnswer(body []byte) (a Answer, err error) {
	reader, hasHead, hasCheckpoint, hasToken := wire.NewReader(body), false, false, false
	if a.Tag, a.RetryAfter = Tag(reader.Uint32()), readDelay(reader); a.RetryAfter > 0 {
		return a, reader.Err()
	}
	reader.Flags(&a.IsBusy, &hasHead, &hasCheckpoint, &hasToken)
	a.Heads, a.WallTime, a.HeldFor = heads.Verdict(reader.Byte()), reader.Uvarint(), readDelay(reader)
	if a.UnverifiedFor = time.Duration(reader.Count(1<<31-1)) * time.Second; hasHead {
		a.Head = reader.LengthPrefixed()
	}
	if hasCheckpoint {
		a.Checkpoint = reader.LengthPrefixed()
	}
	if hasToken {
		a.Token = new(registration.ReadAnswer(reader))
	}
	if a.Heads == heads.VerdictDeferred {
		a.RecentHeads = reader.Uint64()
	}
	return a, reader.Err()
}

func appendDelay(encoded []byte, delay time.Duration) []byte {
	return binary.AppendUvarint(encoded, uint64(min(delay, MaxDelay).Milliseconds()))
}

func readDelay(reader *wire.Reader) time.Duration {
	return time.Duration(reader.Count(int(MaxDelay.Milliseconds()))) * time.Millisecond
}

// Key authenticates datagrams between one certificate of a station and one witness. Requests, and answers with RetryAfter,
// use the shared key of the two link keys. Every other answer uses the answer key for Datagram.EphemeralKey.
type Key [32]byte

// computeMAC is keyed BLAKE2s-128. The kind, with which each message begins, separates the two directions.
func (k *Key) computeMAC(nonce uint64, message []byte) []byte {
	keyed, _ := blake2s.New128(k[:]) // The size of the key is valid.
	keyed.Write(binary.BigEndian.AppendUint64(nil, nonce))
	keyed.Write(message)
	return keyed.Sum(nil)
}

// IsAuthentic reports whether signal ends with the MAC for the request with the given nonce.
func (k *Key) IsAuthentic(nonce uint64, signal []byte) bool {
	end := len(signal) - macSize
	return end > 0 && subtle.ConstantTimeCompare(k.computeMAC(nonce, signal[:end]), signal[end:]) == 1
}

// SealRequest returns a signal. certificate is the sender's, encoded, or nil if the witness has a token with it.
func (k *Key) SealRequest(serial uint32, certificate []byte, ephemeralKey [32]byte, request *Request) []byte {
	signal := wire.AppendLengthPrefixed(binary.BigEndian.AppendUint32([]byte{byte(KindRequest)}, serial), certificate)
	signal, size := append(append(signal, ephemeralKey[:]...), request.Encode()...), minRequestSize
	if request.NeedsCheckpoint {
		size += checkpointSize
	}
	signal = append(signal, make([]byte, max(0, size-macSize-len(signal)))...)
	return append(signal, k.computeMAC(request.Nonce, signal)...)
}

// SealAnswer returns a signal.
func (k *Key) SealAnswer(nonce uint64, answer *Answer) []byte {
	signal := append([]byte{byte(KindAnswer)}, answer.Encode()...)
	return append(signal, k.computeMAC(nonce, signal)...)
}

// Datagram is the content of a signal of KindRequest.
type Datagram struct {
	Serial      uint32
	Certificate []byte
	// EphemeralKey is the public key that the station has generated for this start.
	EphemeralKey [32]byte
	Request
}

// DecodeDatagram does not check the MAC. The result aliases signal.
func DecodeDatagram(signal []byte) (d Datagram, err error) {
	reader := wire.NewReader(signal[:max(0, len(signal)-macSize)])
	reader.Byte()
	d.Serial, d.Certificate = reader.Uint32(), reader.LengthPrefixed()
	copy(d.EphemeralKey[:], reader.Bytes(len(d.EphemeralKey)))
	d.Request, err = DecodeRequest(reader.Rest())
	return d, err
}

// EncodeEscalation returns a signal.
func EncodeEscalation(tag Tag) []byte {
	return binary.BigEndian.AppendUint32([]byte{byte(KindEscalation)}, uint32(tag))
}

// EncodeCertificateRequest returns a signal that is as large as the largest answer.
func EncodeCertificateRequest(tag Tag) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{byte(KindCertificateRequest)}, uint32(tag)), make([]byte, record.MaxCertificateSize)...)
}

// ReadCertificate returns the encoded certificate in a signal of KindEscalation.
func ReadCertificate(signal []byte) []byte {
	return signal[min(len(signal), len(EncodeEscalation(0))):]
}

// ReadTag returns the tag of a signal of any kind but KindRequest.
func ReadTag(signal []byte) Tag {
	reader := wire.NewReader(signal)
	reader.Byte()
	return Tag(reader.Uint32())
}

// DecodeSealedAnswer does not check the MAC. The result aliases signal.
func DecodeSealedAnswer(signal []byte) (Answer, error) {
	return DecodeAnswer(signal[min(1, len(signal)):max(min(1, len(signal)), len(signal)-macSize)])
}
