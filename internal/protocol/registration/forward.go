package registration

import (
	"encoding/binary"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// forwardFlag in the first byte of a message of KindPage marks a Forward.
const forwardFlag = 1 << 7

// Forward repeats one step of a device's registration at a witness of a later list, or answers that.
type Forward struct {
	IsAnswer      bool
	Serial, Nonce uint32
	// Value is that of the sender's token for Serial. It is 0 in an answer.
	Value int64
	// Token is the one to store, if any. In an answer it is the witness's previous one, if that is above the request's Value.
	Token *Token
}

// GetTokenValue returns 0 if f has no Token.
func (f Forward) GetTokenValue() int64 {
	if f.Token == nil {
		return 0
	}
	return f.Token.Value
}

// IsForward reports whether the body of a message of KindPage is a Forward instead of a Page.
func IsForward(body []byte) bool { return len(body) > 0 && body[0]&forwardFlag != 0 }

// Encode returns the body of a message of KindPage.
func (f Forward) Encode() []byte {
	encoded := binary.BigEndian.AppendUint32([]byte{forwardFlag | wire.EncodeFlags(f.IsAnswer, f.Token != nil)}, f.Serial)
	if encoded = appendValues(binary.BigEndian.AppendUint32(encoded, f.Nonce), f.Value); f.Token != nil {
		encoded = f.Token.appendTo(encoded)
	}
	return encoded
}

// DecodeForward is the inverse of Forward.Encode. The result aliases body.
func DecodeForward(body []byte) (f Forward, err error) {
	reader, hasToken := wire.NewReader(body), false
	reader.Flags(&f.IsAnswer, &hasToken)
	if f.Serial, f.Nonce, f.Value = reader.Uint32(), reader.Uint32(), readValue(reader); hasToken {
		f.Token = new(readToken(reader))
	}
	return f, reader.Finish()
}
