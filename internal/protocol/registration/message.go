package registration

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The kinds of messages. They share the range of package witness, which carries them.
const (
	KindRequest = wire.KindWitness + 0xd // Request
	KindAnswer  = wire.KindWitness + 0xe // Answer
	KindPage    = wire.KindWitness + 0xf // Page
)

const (
	tokenContext = "quorumcast token 1\x00"
	// maxValue keeps the successor of a token from overflowing.
	maxValue = 1 << 62
	// MaxPageSize limits the tokens of a Page, in bytes. Their verification takes about 20 ms.
	MaxPageSize = 32 << 10
)

// Token is one registration of a serial number.
type Token struct {
	// Value exceeds that of every earlier token that the device knew.
	Value     int64
	Signature []byte
	// Certificate is the signer's, encoded. An Answer omits the one of the device that asked.
	Certificate []byte
}

func buildSignedMessage(network record.NetworkID, serial uint32, value int64) []byte {
	message := binary.BigEndian.AppendUint32(slices.Concat([]byte(tokenContext), network[:]), serial)
	return binary.BigEndian.AppendUint64(message, uint64(value))
}

func (t Token) appendTo(encoded []byte) []byte {
	return wire.AppendLengthPrefixed(append(binary.AppendUvarint(encoded, uint64(t.Value)), t.Signature...), t.Certificate)
}

func appendValues(encoded []byte, values ...int64) []byte {
	for _, value := range values {
		encoded = binary.AppendUvarint(encoded, uint64(value))
	}
	return encoded
}

func readValue(reader *wire.Reader) int64 {
	value := reader.Uvarint()
	if value > maxValue {
		reader.Fail()
	}
	return int64(value)
}

func readToken(reader *wire.Reader) Token {
	return Token{Value: readValue(reader), Signature: reader.Bytes(ed25519.SignatureSize), Certificate: reader.LengthPrefixed()}
}

// Request asks for a token that its sender does not know: one above Floor, other than Seen.
// With a Signature, it asks to store Value unless the witness has such a token, which is a compare-and-swap.
type Request struct {
	Nonce uint64
	// IsNamed means that the sender's configuration names the receiver, which is otherwise just a neighbor.
	IsNamed     bool
	Floor, Seen int64
	Value       int64
	Signature   []byte
}

// Encode returns the body of a message of KindRequest.
func (r Request) Encode() []byte {
	encoded := append(binary.BigEndian.AppendUint64(nil, r.Nonce), wire.EncodeFlags(r.IsNamed, r.Signature != nil, r.Seen != 0))
	if r.Seen != 0 {
		encoded = appendValues(encoded, r.Floor, r.Seen)
	}
	return append(appendValues(encoded, r.Value), r.Signature...)
}

// DecodeRequest is the inverse of Request.Encode. The result aliases body.
func DecodeRequest(body []byte) (r Request, err error) {
	reader, isSigned, hasSeen := wire.NewReader(body), false, false
	r.Nonce = reader.Uint64()
	if reader.Flags(&r.IsNamed, &isSigned, &hasSeen); hasSeen {
		if r.Floor, r.Seen = readValue(reader), readValue(reader); r.Seen == 0 {
			reader.Fail()
		}
	}
	if r.Value = readValue(reader); isSigned {
		r.Signature = reader.Bytes(ed25519.SignatureSize)
	}
	return r, reader.Finish()
}

// Status is the result of a Request. A receiver treats a value that it does not know like StatusUnavailable.
type Status uint8

// The values of Status.
const (
	// StatusUnavailable means that the witness cannot store a token now.
	StatusUnavailable Status = iota
	// StatusRead means that the witness has no later token, or else Answer.Later.
	StatusRead
	// StatusStored means that the token of the request is on the witness's disk.
	StatusStored
	// StatusRecovering means that the witness is new or has lost its disk, and has not copied the heads and tokens yet.
	StatusRecovering
	// StatusCapped means that the witness has a disk cap.
	StatusCapped
)

// IsRefusal reports whether s says nothing about the witness's tokens.
func (s Status) IsRefusal() bool { return s != StatusRead && s != StatusStored }

// Answer is the reply to the Request with the same Nonce.
type Answer struct {
	Nonce  uint64
	Status Status
	Later  *Token
}

// Encode returns the body of a message of KindAnswer.
func (a Answer) Encode() []byte {
	encoded := append(binary.BigEndian.AppendUint64(nil, a.Nonce), byte(a.Status))
	if a.Later != nil {
		encoded = a.Later.appendTo(encoded)
	}
	return encoded
}

// DecodeAnswer is the inverse of Answer.Encode. The result aliases body.
func DecodeAnswer(body []byte) (a Answer, err error) {
	reader := wire.NewReader(body)
	if a.Nonce, a.Status = reader.Uint64(), Status(reader.Byte()); reader.Len() > 0 {
		a.Later = new(readToken(reader))
	}
	return a, reader.Finish()
}

// Page is a part of a witness's table, or the request for it.
type Page struct {
	IsRequest, IsLast bool
	// FirstSerial is the lowest serial number that the page covers, and NextSerial that of the next page.
	FirstSerial, NextSerial uint32
	// SizeLimit is set in a request, and Tokens in its answer.
	SizeLimit int
	Tokens    []Token
}

// Encode returns the body of a message of KindPage.
func (p Page) Encode() []byte {
	encoded := binary.BigEndian.AppendUint32([]byte{wire.EncodeFlags(p.IsRequest, p.IsLast)}, p.FirstSerial)
	if p.IsRequest {
		return binary.AppendUvarint(encoded, uint64(p.SizeLimit))
	}
	encoded = binary.BigEndian.AppendUint32(encoded, p.NextSerial)
	for _, token := range p.Tokens {
		encoded = token.appendTo(encoded)
	}
	return encoded
}

// DecodePage is the inverse of Page.Encode. The result aliases body.
func DecodePage(body []byte) (p Page, err error) {
	reader := wire.NewReader(body)
	reader.Flags(&p.IsRequest, &p.IsLast)
	if p.FirstSerial = reader.Uint32(); p.IsRequest {
		p.SizeLimit = reader.Count(MaxPageSize)
		return p, reader.Finish()
	}
	if p.NextSerial = reader.Uint32(); !p.IsLast && p.NextSerial <= p.FirstSerial {
		reader.Fail()
	}
	for reader.Len() > 0 {
		p.Tokens = append(p.Tokens, readToken(reader))
	}
	return p, reader.Finish()
}
