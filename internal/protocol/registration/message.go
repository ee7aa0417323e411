package registration

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// KindPage is the kind of a Page and of a Forward. It shares the range of package witness, which carries it.
const KindPage = wire.KindWitness + 0xf

const (
	tokenContext = "quorumcast token 1\x00"
	// maxValue keeps the successor of a token from overflowing.
	maxValue = 1 << 62
	// MaxNoteSize limits Token.Note.
	MaxNoteSize = 512
	// MaxPageSize limits the tokens of a Page, in bytes. Their verification takes about 20 ms.
	MaxPageSize = 32 << 10
)

// Token is one registration of a serial number.
type Token struct {
	// Value exceeds that of every earlier token that the device knew.
	Value int64
	// Note is what the device leaves for its next disk. It is signed too.
	Note, Signature []byte
	// Certificate is the signer's, encoded. An Answer omits the one of the device that asked.
	Certificate []byte
}

// IsSignedMessage reports whether the argument of a record.SignatureVerifier comes from this package.
func IsSignedMessage(message []byte) bool { return bytes.HasPrefix(message, []byte(tokenContext)) }

func buildSignedMessage(network record.NetworkID, serial uint32, token Token) []byte {
	message := binary.BigEndian.AppendUint32(slices.Concat([]byte(tokenContext), network[:]), serial)
	return append(binary.BigEndian.AppendUint64(message, uint64(token.Value)), token.Note...)
}

func (t Token) getSize() int { return len(t.Note) + len(t.Signature) + len(t.Certificate) }

func (t Token) appendTo(encoded []byte) []byte {
	encoded = append(wire.AppendLengthPrefixed(appendValues(encoded, t.Value), t.Note), t.Signature...)
	return wire.AppendLengthPrefixed(encoded, t.Certificate)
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
	return Token{
		Value: readValue(reader), Note: reader.Bytes(reader.Count(MaxNoteSize)), Signature: reader.Bytes(ed25519.SignatureSize),
		Certificate: reader.LengthPrefixed(),
	}
}

// Request asks for a token that its sender does not know: one above Floor, other than Seen.
// With a Token, it asks to store that unless the witness has such a token, which is a compare-and-swap.
type Request struct {
	// Nonce identifies the step of the registration. It is not sent.
	Nonce       uint64
	Floor, Seen int64
	Token       *Token
	Handovers   *Handovers
	// List is the rank of the order that has made the receiver the sender's witness. It is zero for a configured one.
	List record.Rank
}

// Append appends the encoding of r.
func (r *Request) Append(encoded []byte) []byte {
	return appendOptional(appendValues(encoded, r.Floor, r.Seen), r.Token, r.Handovers, r.List)
}

// ReadRequest is the inverse of Request.Append. The result aliases the input of reader.
func ReadRequest(reader *wire.Reader) Request {
	r := Request{Floor: readValue(reader), Seen: readValue(reader)}
	r.Token, r.Handovers, r.List = readOptional(reader)
	return r
}

// appendOptional appends a byte of flags, and then each argument that is not nil or zero.
func appendOptional(encoded []byte, token *Token, handovers *Handovers, list record.Rank) []byte {
	hasList := list != record.Rank{}
	if encoded = append(encoded, wire.EncodeFlags(token != nil, handovers != nil, hasList)); token != nil {
		encoded = token.appendTo(encoded)
	}
	if handovers != nil {
		encoded = handovers.appendTo(encoded)
	}
	if hasList {
		encoded = append(appendValues(encoded, int64(list.Generation), list.Version), list.ID[:]...)
	}
	return encoded
}

func readOptional(reader *wire.Reader) (token *Token, handovers *Handovers, list record.Rank) {
	var hasToken, hasHandovers, hasList bool
	if reader.Flags(&hasToken, &hasHandovers, &hasList); hasToken {
		token = new(readToken(reader))
	}
	if hasHandovers {
		handovers = readHandovers(reader)
	}
	if hasList {
		list.Generation, list.Version = uint32(reader.Count(record.MaxGeneration)), readValue(reader)
		copy(list.ID[:], reader.Bytes(len(list.ID)))
	}
	return token, handovers, list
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
	// StatusCapped means that the witness has a disk cap, or is metered and does not serve the sender.
	StatusCapped
	// StatusUnknownDevice means that the witness stores no token because its own disk is unchecked, and that it has none of the sender.
	StatusUnknownDevice
)

// IsRefusal reports whether s says nothing about the witness's tokens.
func (s Status) IsRefusal() bool { return s != StatusRead && s != StatusStored }

// Answer is the reply to a Request.
type Answer struct {
	Status    Status
	Later     *Token
	Handovers *Handovers
}

// Append appends the encoding of a.
func (a *Answer) Append(encoded []byte) []byte {
	return appendOptional(append(encoded, byte(a.Status)), a.Later, a.Handovers, record.Rank{})
}

// ReadAnswer is the inverse of Answer.Append. The result aliases the input of reader.
func ReadAnswer(reader *wire.Reader) Answer {
	a := Answer{Status: Status(reader.Byte())}
	a.Later, a.Handovers, _ = readOptional(reader)
	return a
}

// Page is a part of a witness's table, or the request for it.
type Page struct {
	IsRequest, IsLast bool
	// IsHandover marks a page that nobody has requested, and the request that acknowledges it with its IsLast.
	// OrderID is that of the receiver's list. OmitsTokens means that the sender hands over only its heads.
	IsHandover, OmitsTokens bool
	OrderID                 record.OrderID
	// FirstSerial is the lowest serial number that the page covers, and NextSerial that of the next page.
	FirstSerial, NextSerial uint32
	// SizeLimit is set in a request, and Tokens in its answer.
	SizeLimit int
	Tokens    []Token
}

// Encode returns the body of a message of KindPage.
func (p Page) Encode() []byte {
	encoded := binary.BigEndian.AppendUint32([]byte{wire.EncodeFlags(p.IsRequest, p.IsLast, p.IsHandover, p.OmitsTokens)}, p.FirstSerial)
	if p.IsHandover {
		encoded = append(encoded, p.OrderID[:]...)
	}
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
	reader.Flags(&p.IsRequest, &p.IsLast, &p.IsHandover, &p.OmitsTokens)
	if p.FirstSerial = reader.Uint32(); p.IsHandover {
		copy(p.OrderID[:], reader.Bytes(len(p.OrderID)))
	}
	if p.IsRequest {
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
